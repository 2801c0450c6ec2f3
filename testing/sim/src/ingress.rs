//! The way of a request from the host that it enters to the guest, as the real ingress goes it but
//! without HTTP.

use std::any::Any;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use roost_node::{
    Access, GuestConnections, Lane, Node, REQUEST_DEADLINE, Route, RouteError, RoutedCall,
};
use roost_types::{CallError, Code, Epoch, Instant, Name, Result};

use crate::connections::Purpose;
use crate::costs;
use crate::cpu::charge;
use crate::guest::{Connection, SimGuest, Work};
use crate::oracle::CallId;
use crate::world::Host;

/// How often a request that is past its deadline checks that an answer could still come.
const OVERDUE_CHECK: Duration = Duration::from_millis(500);

/// A request for a machine's address.
#[derive(Clone)]
pub struct Request {
    pub call: CallId,
    pub name: Name,
    pub work: Work,
}

/// Takes a request in at `host`, and returns the epoch that answered it.
pub async fn enter(
    host: Arc<Host>,
    node: &Node,
    request: Request,
    arrived: Instant,
) -> Result<Epoch> {
    let (name, deadline) = (request.name.clone(), arrived + REQUEST_DEADLINE);
    charge(costs::INGRESS);
    if host.env.now() >= deadline {
        return Err(Code::Unavailable.because("the request waited too long for this host"));
    }
    node.check_pace()?;
    let mut routed = RoutedRequest { host, node, request, deadline };
    node.dispatch(&name, deadline, &mut routed).await.inspect(|_| node.note_answer(&name, arrived))
}

struct RoutedRequest<'a> {
    host: Arc<Host>,
    node: &'a Node,
    request: Request,
    deadline: Instant,
}

impl RoutedCall for RoutedRequest<'_> {
    type Output = Epoch;

    async fn here(&mut self) -> Result<Epoch, RouteError> {
        visit(&self.host, self.node, &self.request, self.deadline).await
    }

    async fn there(&mut self, route: Route) -> Result<Epoch, RouteError> {
        let (to, onward) = route.via.map_or((route.owner, None), |via| (via, Some(route.owner)));
        forward(self.host.clone(), to, onward, self.request.clone(), self.deadline).await
    }

    fn may_repeat(&self) -> bool {
        self.request.work.is_read()
    }
}

/// Hands a request to `to`, which serves it or passes it `onward`. The wait outlasts the deadline
/// for as long as that host shows that it is there, if the request has reached its guest. The oracle
/// says whether it has, in place of the receipt that a real owner sends.
fn forward(
    host: Arc<Host>,
    to: SocketAddr,
    onward: Option<SocketAddr>,
    request: Request,
    deadline: Instant,
) -> BoxFuture<'static, Result<Epoch, RouteError>> {
    let call = request.call;
    let serve = move |host: Arc<Host>, node: Node, deadline| async move {
        match onward {
            Some(owner) => forward(host, owner, None, request, deadline).await,
            None if host.env.now() >= deadline => Err(too_late().into()),
            None => visit(&host, &node, &request, deadline).await,
        }
    };
    Box::pin(async move {
        let given_up = async {
            host.env.sleep_until(deadline).await;
            while host.port.hears_from(to) && host.port.world.oracle().has_reached_guest(call) {
                host.env.sleep(OVERDUE_CHECK).await;
            }
        };
        let mut so_far = CallError::NotDelivered;
        let outcome = tokio::select! {
            biased;
            outcome = host.port.exchange(to, Purpose::Forward, deadline, &mut so_far, serve) => Some(outcome),
            () = given_up => None,
        };
        outcome.unwrap_or(Err(so_far)).map_err(|error| match error {
            CallError::NotDelivered => RouteError::Unreachable,
            CallError::Unanswered => RouteError::Unanswered,
        })?
    })
}

fn too_late() -> roost_types::Error {
    Code::Unavailable.because("the guest could not be reached in time")
}

/// The connections to a Linux guest's server. Other guests need none.
type Connections = GuestConnections<(), Connection>;

async fn visit(
    host: &Host,
    node: &Node,
    request: &Request,
    deadline: Instant,
) -> Result<Epoch, RouteError> {
    let access = Access::of_operator(deadline);
    let pass = node.admit(&request.name, access).await?;
    let (pass, mut ticket) = node.await_turn(&request.name, pass, Lane::SERVERS).await?;
    let guest: Arc<dyn Any + Send + Sync> = pass.guest().clone();
    let guest = guest.downcast::<SimGuest>().expect("a simulated host has simulated guests");
    if !guest.is_alive() {
        return Err(RouteError::Later(Code::Unavailable.because("the guest takes no connection")));
    }
    let kept = host.port.world.setup.has_linux_guests.then(|| pass.attachment::<Connections>());
    let mut connection = Connection::default();
    if let Some(kept) = &kept {
        // A real guest that has ended refuses the connection.
        let connect = async {
            tokio::select! {
                biased;
                () = pass.closed() => Err(RouteError::Later(too_late())),
                connection = guest.open_connection() => Ok(connection),
            }
        };
        let taken = host.env.timeout_at(deadline, kept.take_or((), connect)).await;
        (connection, _) = taken.map_err(|_| RouteError::Failed(too_late()))??;
        charge(costs::linux::DELIVERY);
    }
    ticket.mark_delivered();
    if host.env.now() >= deadline {
        return Err(RouteError::Failed(too_late()));
    }
    charge(costs::DELIVERY);
    let answered = async {
        let done = guest.handle(&mut connection, request.call, request.work).await?;
        pass.cleared().await.ok().map(|()| done)
    };
    let done = tokio::select! {
        biased;
        done = answered => done,
        () = pass.expired(|| false) => None,
        () = pass.evicted(&ticket) => None,
    };
    let done = done.ok_or_else(|| pass.unanswered())?;
    ticket.mark_answered();
    if let Some(kept) = &kept {
        kept.put(&host.env, (), connection, pass.guest().idle_connection_limit());
    }
    host.port.world.oracle().answer_released(done, pass.epoch());
    Ok(pass.epoch())
}

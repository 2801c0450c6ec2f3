//! The owner's part: wake the machine, hand the request to its guest, and let the answer out.
//!
//! Each lot of the answer is cleared after the guest has produced it and before it leaves, so a host
//! that has lost its lease or the machine says nothing more for it.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_node::{Admission, Node, Permit, RouteError, Wake};
use roost_peer::{Broken, Content, Piece, RequestBody};
use roost_types::{Code, Env, Instant, Task};
use tokio::sync::Semaphore;

use super::agent;
use super::http1::Head;
use super::link::{Failure, Link};
use super::ticket::{Answer, Framing, Receipt, Ticket};

/// How many requests a guest may have without having begun their answers. The rest wait here,
/// where their deadlines still count.
const MAX_UNANSWERED: usize = 128;
const MAX_IDLE_LINKS: usize = 64;
/// The first and the longest pause before a port that took no connection is tried again.
const KNOCK_AFTER: Duration = Duration::from_millis(2);
const KNOCK_EVERY: Duration = Duration::from_millis(50);

/// The kept connections to one guest. They go when it does.
struct Links {
    idle: Mutex<Vec<IdleLink>>,
    turns: Semaphore,
}

struct IdleLink {
    port: Option<u16>,
    link: Link,
    /// Closes it if it stays here too long.
    expiry: Option<(Instant, Task)>,
}

impl Links {
    fn take(&self, port: Option<u16>) -> Option<Link> {
        let mut idle = self.idle.lock();
        let newest = idle.iter().rposition(|idle| idle.port == port)?;
        Some(idle.remove(newest).link)
    }

    fn keep(self: &Arc<Self>, env: &Env, pass: &Permit, port: Option<u16>, link: Link) {
        let Some(link) = link.into_idle() else { return };
        let expiry = pass.guest().idle_connection_limit().map(|limit| {
            let at = env.now() + limit;
            let (due, links) = (env.sleep_until(at), Arc::downgrade(self));
            let expire = async move {
                due.await;
                let is_due = |idle: &IdleLink| idle.expiry.as_ref().is_some_and(|it| it.0 <= at);
                links.upgrade().inspect(|links| links.idle.lock().retain(|idle| !is_due(idle)));
            };
            (at, env.spawn_owned(expire))
        });
        let mut idle = self.idle.lock();
        if idle.len() < MAX_IDLE_LINKS {
            idle.push(IdleLink { port, link, expiry });
        }
    }
}

impl Default for Links {
    fn default() -> Self {
        Self { idle: Mutex::default(), turns: Semaphore::new(MAX_UNANSWERED) }
    }
}

/// Gets the guest's answer to a request, if this host owns the machine.
pub async fn visit(
    env: &Env,
    node: &Node,
    ticket: &Ticket,
    body: &RequestBody,
    deadline: Instant,
) -> Result<Answer, RouteError> {
    let admission = Admission { deadline, port: ticket.port, credential: ticket.credential };
    let mut pass = node.admit(&ticket.machine, admission).await?;
    let (mut admitted, mut wake_time, mut first_wake) = (env.now(), pass.wake_time(), None);
    let mut pause = KNOCK_AFTER;
    let (mut link, head) = loop {
        let why = match ask(env, &pass, ticket, body, deadline).await? {
            Ok(asked) => break asked,
            Err(NotListening(why)) => why,
        };
        // Only this loop tries again, since only here is it known what the request has waited for.
        if env.now() + 2 * pause >= deadline || !body.is_intact() {
            let why = format!("the guest takes no connection: {why}");
            return Err(RouteError::Failed(Code::Unavailable.because(why)));
        }
        first_wake = first_wake.or(Some(pass.wake()).filter(|wake| *wake != Wake::None));
        // The guest may have crashed, and then the next pass is for another.
        drop(pass);
        env.sleep(pause).await;
        pause = KNOCK_EVERY.min(2 * pause);
        pass = node.admit(&ticket.machine, admission).await?;
        wake_time += pass.wake_time();
        admitted = admitted + pass.wake_time();
    };
    match head.switches {
        Some(true) if ticket.framing == Framing::Tunnel => pass.linger(),
        Some(_) => return Err(interrupted("the guest switched protocols unasked")),
        None => {}
    }
    tracing::debug!(request = %ticket.id, machine = %ticket.machine, "the guest answered");
    let receipt = Receipt {
        head: head.bytes,
        host: pass.host().clone(),
        epoch: pass.epoch(),
        wake: first_wake.unwrap_or_else(|| pass.wake()),
        wake_time,
        guest_time: env.now() - admitted,
    };
    let content = match link.take_whole() {
        Some(body) => {
            pass.attachment::<Links>().keep(env, &pass, ticket.port, link);
            Content::Whole(body)
        }
        None => {
            let outflow = Outflow { env: env.clone(), pass, port: ticket.port, link: Some(link) };
            Content::Stream(stream::try_unfold(outflow, Outflow::next).boxed())
        }
    };
    Ok(Answer { receipt, content })
}

/// Why a guest took no connection. The request has not reached it.
struct NotListening(String);

/// The head of the answer, and the link that it came on. All that the link has read is cleared.
async fn ask(
    env: &Env,
    pass: &Permit,
    ticket: &Ticket,
    body: &RequestBody,
    deadline: Instant,
) -> Result<Result<(Link, Head), NotListening>, RouteError> {
    let links = pass.attachment::<Links>();
    let _turn = env.timeout_at(deadline, links.turns.acquire()).await.map_err(|_| {
        RouteError::Failed(Code::Overloaded.because("the guest is busy with other requests"))
    })?;
    loop {
        let kept = links.take(ticket.port);
        let is_new = kept.is_none();
        let mut link = match kept {
            Some(link) => link,
            None => {
                let stream = env.timeout_at(deadline, pass.guest().connect(ticket.port)).await;
                match stream.map_err(|_| too_late())? {
                    Ok(stream) => Link::new(stream),
                    Err(error) => return Ok(Err(NotListening(error.to_string()))),
                }
            }
        };
        let head = agent::with_environment(ticket, pass.environment());
        let within = deadline - env.now();
        if within.is_zero() {
            return Err(too_late());
        }
        let is_unread = link.is_unread();
        let answered = async {
            let head = link.send(head, ticket.framing, body.offer(), within).await?;
            pass.cleared().await.map(|()| head).map_err(|_| Failure::Unanswered)
        };
        let outcome = tokio::select! {
            biased;
            outcome = answered => outcome,
            () = pass.hopeless(is_unread) => Err(Failure::Unanswered),
        };
        match outcome {
            Ok(head) => return Ok(Ok((link, head))),
            Err(Failure::NotDelivered) if !is_new => {}
            Err(Failure::NotDelivered) => return Ok(Err(NotListening("it hung up".into()))),
            Err(Failure::Unanswered) => return Err(RouteError::Unanswered),
            Err(Failure::Unreadable(why)) => return Err(interrupted(why)),
        }
    }
}

fn too_late() -> RouteError {
    RouteError::Failed(Code::Unavailable.because("the guest could not be reached in time"))
}

fn interrupted(why: impl Display) -> RouteError {
    RouteError::Failed(Code::Interrupted.because(why))
}

/// The rest of an answer. While it lives, the machine stays awake.
struct Outflow {
    env: Env,
    pass: Permit,
    port: Option<u16>,
    link: Option<Link>,
}

impl Outflow {
    async fn next(mut self) -> Result<Option<(Piece, Self)>, Broken> {
        let Some(link) = &mut self.link else { return Ok(None) };
        let piece = tokio::select! {
            biased;
            piece = link.next() => piece?,
            () = self.pass.closed() => return Err(Broken),
        };
        // Now, because a reader that knows the length will not ask for the end.
        if let Some(link) = self.link.take_if(|link| link.is_done()) {
            self.pass.attachment::<Links>().keep(&self.env, &self.pass, self.port, link);
        }
        self.pass.cleared().await.map_err(|_| Broken)?;
        Ok(piece.map(|piece| (piece, self)))
    }
}

//! The owner's part: wake the machine, hand the request to its guest, and sign the answer's head.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use http::header::UPGRADE;
use http::{HeaderValue, Response, StatusCode, Version};
use hyper::body::Incoming;
use parking_lot::Mutex;
use roost_model::{CallError, Code, Env, Instant, Task};
use roost_node::{Admission, Bounce, Node, Pass};
use roost_wire::{Link, Parcel};
use tokio::sync::Semaphore;

use super::agent;
use super::headers::{self, EPOCH, OWNER, SERVER_TIMING, WAKE};
use super::release::Answer;
use super::ticket::Ticket;

/// How many requests a guest may have without having begun their answers. The rest wait here,
/// where their deadlines still count.
const MAX_UNANSWERED: usize = 128;
const MAX_IDLE_LINKS: usize = 64;
/// How often a request that is past its deadline checks that an answer could still be released.
const OVERDUE_CHECK: Duration = Duration::from_millis(500);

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
}

impl Default for Links {
    fn default() -> Self {
        Self { idle: Mutex::default(), turns: Semaphore::new(MAX_UNANSWERED) }
    }
}

/// Gets the guest's answer to `parcel`, if this host owns the machine.
pub async fn visit(
    env: &Env,
    node: &Node,
    ticket: &Ticket,
    parcel: &Parcel,
    deadline: Instant,
) -> Result<Answer, Bounce> {
    let admission = Admission { deadline, public_only: ticket.public_only };
    let pass = node.admit(&ticket.machine, admission).await?;
    let admitted = env.now();
    let links = pass.attachment::<Links>();
    let _turn = env.timeout_at(deadline, links.turns.acquire()).await.map_err(|_| {
        Bounce::Failed(Code::Overloaded.because("the guest is busy with other requests"))
    })?;
    let mut response = loop {
        let (mut link, is_new) = link(env, &pass, &links, ticket.port, deadline).await?;
        if env.now() >= deadline {
            return Err(too_late());
        }
        let answered = async {
            let mut request = parcel.request();
            if ticket.port == agent::PORT {
                agent::add_environment(&mut request, pass.environment());
            }
            let response = link.send(request).await?;
            pass.cleared().await.map(|()| response).map_err(|_| CallError::Unanswered)
        };
        let outcome = tokio::select! {
            biased;
            outcome = answered => outcome,
            () = hopeless(env, &pass, deadline) => Err(CallError::Unanswered),
        };
        match outcome {
            Ok(response) => {
                keep(env, &pass, &links, ticket.port, link);
                break response;
            }
            Err(CallError::NotDelivered) if !is_new => {}
            Err(CallError::NotDelivered) => return Err(not_listening("it hung up")),
            Err(CallError::Unanswered) => return Err(Bounce::Unanswered),
        }
    };
    sign(&mut response, parcel, &pass, env.now() - admitted)?;
    tracing::debug!(request = %ticket.id, machine = %ticket.machine, "the guest answered");
    Ok(Answer { response, pass: Some(pass) })
}

fn too_late() -> Bounce {
    Bounce::Failed(Code::Unavailable.because("the guest could not be reached in time"))
}

fn not_listening(why: impl Display) -> Bounce {
    Bounce::Later(Code::Unavailable.because(format!("the guest takes no connection: {why}")))
}

/// A connection to the guest, and whether it is a new one.
async fn link(
    env: &Env,
    pass: &Pass,
    links: &Links,
    port: Option<u16>,
    deadline: Instant,
) -> Result<(Link, bool), Bounce> {
    if let Some(link) = links.take(port) {
        return Ok((link, false));
    }
    let stream =
        env.timeout_at(deadline, pass.guest().connect(port)).await.map_err(|_| too_late())?;
    let link = Link::open(stream.map_err(not_listening)?).await;
    Ok((link.map_err(not_listening)?, true))
}

fn keep(env: &Env, pass: &Pass, links: &Arc<Links>, port: Option<u16>, link: Link) {
    let kept = Arc::downgrade(links);
    let limit = pass.guest().idle_connection_limit().map(|limit| (env.clone(), limit));
    link.when_free(move |link| {
        let Some(links) = kept.upgrade() else { return };
        let expiry = limit.map(|(env, limit)| {
            let at = env.now() + limit;
            let due = env.sleep_until(at);
            let expire = async move {
                due.await;
                let is_due = |idle: &IdleLink| idle.expiry.as_ref().is_some_and(|it| it.0 <= at);
                kept.upgrade().inspect(|links| links.idle.lock().retain(|idle| !is_due(idle)));
            };
            (at, env.spawn_owned(expire))
        });
        let mut idle = links.idle.lock();
        if idle.len() < MAX_IDLE_LINKS {
            idle.push(IdleLink { port, link, expiry });
        }
    });
}

/// A guest may think for as long as it likes, but its client is not kept past the deadline for an
/// answer that could not be released.
async fn hopeless(env: &Env, pass: &Pass, deadline: Instant) {
    let overdue = async {
        env.sleep_until(deadline).await;
        while pass.is_clear() {
            env.sleep(OVERDUE_CHECK).await;
        }
    };
    tokio::select! {
        biased;
        () = pass.closed() => {}
        () = overdue => {}
    }
}

/// Replaces whatever the guest said in Roost's name with the truth.
fn sign(
    response: &mut Response<Incoming>,
    parcel: &Parcel,
    pass: &Pass,
    in_guest: Duration,
) -> Result<(), Bounce> {
    let switches = response.status() == StatusCode::SWITCHING_PROTOCOLS;
    *response.version_mut() = Version::HTTP_11;
    // It means nothing, and the guest can make it as long as a head.
    response.extensions_mut().remove::<hyper::ext::ReasonPhrase>();
    let head = response.headers_mut();
    if switches && !(parcel.headers.contains_key(UPGRADE) && headers::is_websocket(head)) {
        return Err(Bounce::Failed(
            Code::Interrupted.because("the guest switched protocols unasked"),
        ));
    }
    headers::strip(head, switches);
    headers::check_answer(head).map_err(Bounce::Failed)?;
    let (wake, guest) = (milliseconds(pass.wake_time()), milliseconds(in_guest));
    let timing = format!("wake;dur={wake}, guest;dur={guest}");
    head.insert(OWNER, pass.host().as_str().try_into().expect("a host's name is checked"));
    head.insert(EPOCH, pass.epoch().0.into());
    head.insert(WAKE, HeaderValue::from_static(pass.wake().as_str()));
    head.insert(SERVER_TIMING, timing.try_into().expect("it is ASCII"));
    Ok(())
}

/// A duration as `Server-Timing` writes it.
pub fn milliseconds(duration: Duration) -> impl Display {
    let micros = duration.as_micros() as u64;
    std::fmt::from_fn(move |f| write!(f, "{}.{:03}", micros / 1000, micros % 1000))
}

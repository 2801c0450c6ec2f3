//! Carries out the router's actions: the waiting, the lookups and the attempts.

use std::sync::Arc;
use std::time::Duration;

use roost_gossip::Status;
use roost_types::{IncarnationId, Instant, LogName, Name, Result};

use super::router::{Action, Event, Hop, Router};
use super::view::{FailureDetector, HostView};
use super::{RouteError, RoutedCall};
use crate::Node;
use crate::local::LocalIncarnation;

/// How long a forward may go unanswered before the owner's lease is looked at.
const SUSPECT_AFTER: Duration = Duration::from_millis(500);
/// How often to look again while a forward stays unanswered and gossip finds nothing wrong.
const SUSPECT_AGAIN_EVERY: Duration = Duration::from_secs(10);
/// A host that ends its own lease still answers what it was asked, within this time.
pub(crate) const LAST_ANSWERS: Duration = Duration::from_secs(1);

impl Node {
    /// Makes `call` at the owner of `name`, having the machine taken over first if it has none.
    ///
    /// No attempt is begun after `deadline`.
    pub async fn dispatch<C: RoutedCall>(
        &self,
        name: &Name,
        deadline: Instant,
        call: &mut C,
    ) -> Result<C::Output> {
        let mut router = Router::new(name, deadline, call.needs_slot());
        let (mut local, mut event) = (self.local(), Event::Ready);
        loop {
            event = match router.step(&HostView(&local), event) {
                Action::Attempt(hop) => match attempt(&local, hop, call).await {
                    Ok(output) => return Ok(output),
                    Err(route_error) => {
                        Event::Bounced { route_error, may_repeat: call.may_repeat() }
                    }
                },
                Action::LookUp => {
                    let log = LogName::machine(name);
                    Event::LookedUp(local.look_up(&log, deadline).await.map(|record| {
                        (record.row(&log), record.machine().and_then(|it| it.owner.clone()))
                    }))
                }
                Action::Sleep(until) => {
                    local.env.sleep_until(until).await;
                    Event::Ready
                }
                Action::AwaitDetector => {
                    local.await_verdict().await;
                    Event::Ready
                }
                Action::AwaitOwnLease(until) => {
                    local.await_lease(until).await;
                    Event::Ready
                }
                Action::StartOver => {
                    local = self.local();
                    Event::Ready
                }
                Action::Fail(error) => return Err(error),
            };
        }
    }
}

/// Makes one attempt, and tells the failure detector whether the other host answered.
async fn attempt<C: RoutedCall>(
    local: &Arc<LocalIncarnation>,
    hop: Hop,
    call: &mut C,
) -> Result<C::Output, RouteError> {
    let Some(route) = hop.route() else { return call.here().await };
    let outcome = local.unless_ended(route.incarnation, call.there(route)).await;
    match &outcome {
        Err(RouteError::Unreachable | RouteError::Unanswered) => {
            HostView(local).failed_to_reach(route.incarnation)
        }
        _ => HostView(local).reached(route.incarnation, route.via),
    }
    outcome
}

impl LocalIncarnation {
    /// Waits for a forward to `peer` for as long as its lease lasts.
    pub async fn unless_ended<T>(
        self: &Arc<Self>,
        peer: IncarnationId,
        forward: impl Future<Output = Result<T, RouteError>>,
    ) -> Result<T, RouteError> {
        let ended = async {
            let mut suspect_at = self.env.now();
            let status = || self.gossip().member(peer).map(|member| member.status);
            let mut is_doubted = false;
            loop {
                if is_doubted || self.is_silent(peer) {
                    self.await_verdict().await;
                } else {
                    self.env.sleep(SUSPECT_AFTER).await;
                }
                // Most hosts of a large fleet watch no lease, and have only gossip to go by.
                is_doubted = status() != Some(Status::Alive);
                match status() {
                    _ if self.gossip().has_ended(peer) => break,
                    Some(Status::Alive) if self.env.now() < suspect_at => continue,
                    Some(Status::Dead) => self.failed_to_reach(peer),
                    _ => self.suspect(peer),
                }
                suspect_at = self.env.now() + SUSPECT_AGAIN_EVERY;
            }
            if self.gossip().member(peer).is_some_and(|member| member.summary.draining) {
                self.env.sleep(LAST_ANSWERS).await;
            }
        };
        tokio::select! {
            biased;
            outcome = forward => outcome,
            () = ended => Err(RouteError::Unanswered),
        }
    }
}

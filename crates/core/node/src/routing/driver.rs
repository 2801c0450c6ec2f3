//! Carries out the router's actions: the waiting, the lookups and the attempts.

use std::sync::Arc;
use std::time::Duration;

use roost_gossip::Status;
use roost_types::{Instant, LogName, Name, Result, RunId};

use super::router::{Action, Event, Hop, Router};
use super::view::{FailureDetector, HostView};
use super::{Bounce, RoutedCall};
use crate::Node;
use crate::this_run::ThisRun;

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
        let (mut run, mut event) = (self.this_run(), Event::Ready);
        loop {
            event = match router.step(&HostView(&run), event) {
                Action::Attempt(hop) => match attempt(&run, hop, call).await {
                    Ok(output) => return Ok(output),
                    Err(bounce) => Event::Bounced { bounce, may_repeat: call.may_repeat() },
                },
                Action::LookUp => {
                    let log = LogName::machine(name);
                    Event::LookedUp(run.look_up(&log, deadline).await.map(|record| {
                        (record.row(&log), record.machine().and_then(|it| it.owner.clone()))
                    }))
                }
                Action::Sleep(until) => {
                    run.env.sleep_until(until).await;
                    Event::Ready
                }
                Action::AwaitDetector => {
                    run.await_verdict().await;
                    Event::Ready
                }
                Action::AwaitOwnLease(until) => {
                    run.await_lease(until).await;
                    Event::Ready
                }
                Action::StartOver => {
                    run = self.this_run();
                    Event::Ready
                }
                Action::Fail(error) => return Err(error),
            };
        }
    }
}

/// Makes one attempt, and tells the failure detector whether the other host answered.
async fn attempt<C: RoutedCall>(
    run: &Arc<ThisRun>,
    hop: Hop,
    call: &mut C,
) -> Result<C::Output, Bounce> {
    let Some(route) = hop.route() else { return call.here().await };
    let outcome = run.unless_ended(route.run, call.there(route)).await;
    match &outcome {
        Err(Bounce::Unreachable | Bounce::Unanswered) => HostView(run).failed_to_reach(route.run),
        _ => HostView(run).reached(route.run, route.via),
    }
    outcome
}

impl ThisRun {
    /// Waits for a forward to `peer` for as long as its lease lasts.
    pub async fn unless_ended<T>(
        self: &Arc<Self>,
        peer: RunId,
        forward: impl Future<Output = Result<T, Bounce>>,
    ) -> Result<T, Bounce> {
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
            () = ended => Err(Bounce::Unanswered),
        }
    }
}

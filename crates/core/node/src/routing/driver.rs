//! Carries out the router's actions: the waiting, the lookups and the attempts.

use std::sync::Arc;

use roost_types::{Code, Incarnation, Instant, LogName, Name, Result, Row};

use super::router::{Action, Event, Hop, Router};
use super::view::HostView;
use super::{RoutedCall, search};
use crate::calls::RouteError;
use crate::local::LocalIncarnation;

/// Makes `call` at the owner of `name`. `current` gives this host's incarnation, which may change
/// on the way.
pub(crate) async fn route<C: RoutedCall>(
    current: impl Fn() -> Arc<LocalIncarnation>,
    name: &Name,
    deadline: Instant,
    call: &mut C,
) -> Result<C::Output> {
    let mut router = Router::new(name, deadline, call.needs_slot());
    router.is_command = call.is_command();
    let (mut local, mut event) = (current(), Event::Ready);
    loop {
        event = match router.step(&HostView(&local), event) {
            Action::Attempt(hop) => match attempt(&local, hop, call).await {
                Ok(output) => return Ok(output),
                Err(error) => Event::AttemptFailed { error, may_repeat: call.may_repeat() },
            },
            Action::LookUp => Event::LookedUp(look_up(&local, name, deadline).await),
            Action::Sleep(until) => {
                local.env.sleep_until(until).await;
                Event::Ready
            }
            Action::AwaitNews(peer) => {
                local.detector.await_news(peer).await;
                // An incarnation that has ended makes no more searches, and hears no verdict.
                local = current();
                Event::Ready
            }
            Action::AwaitOwnLease(until) => {
                local.machines.await_lease(until).await;
                Event::Ready
            }
            Action::StartOver => {
                local = current();
                Event::Ready
            }
            Action::Fail(error) => return Err(error),
        };
    }
}

/// Reads a machine's row and its owner from the bucket, unless the lease of the owner that the replica
/// names ends first. The call can then go straight to a taker, which reads the record anyway.
async fn look_up(
    local: &Arc<LocalIncarnation>,
    name: &Name,
    deadline: Instant,
) -> Result<(Row, Option<Incarnation>)> {
    let (log, has_ended) = (LogName::machine(name), |id| local.gossip().has_ended(id));
    let owner = local.gossip().get(&log).and_then(|row| row.machine()?.owner);
    let orphaned = async {
        let owner = owner.filter(|&id| !has_ended(id))?;
        while !has_ended(owner) {
            local.detector.await_news(owner).await;
        }
        Some(Code::Unavailable.because(format!("the host of machine {name} has gone")))
    };
    let record = tokio::select! {
        biased;
        record = local.replica.look_up(&log, deadline) => record?,
        Some(error) = orphaned => return Err(error),
    };
    Ok((record.row(&log), record.machine().and_then(|it| it.owner.clone())))
}

/// Makes one attempt, and notes whether the other host answered.
async fn attempt<C: RoutedCall>(
    local: &Arc<LocalIncarnation>,
    hop: Hop,
    call: &mut C,
) -> Result<C::Output, RouteError> {
    call.prepare(hop.route().map_or(local.id(), |route| route.incarnation)).await?;
    let Some(route) = hop.route() else { return call.here().await };
    let outcome = tokio::select! {
        biased;
        outcome = local.detector.unless_ended(route.incarnation, call.there(route)) => outcome,
        // The other side keeps its leases, so nothing else would end this wait before its deadline.
        () = local.host.roll_caller.await_cut_from(route.via.unwrap_or(route.owner)) => {
            Err(RouteError::Unanswered)
        }
    };
    search::note(local, route, search::is_answer(&outcome) || call.has_heard_host());
    outcome
}

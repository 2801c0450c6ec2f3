//! Keeps this host's [`Reachability`] up to date, and makes the searches that it asks for.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use futures::future::{FusedFuture, FutureExt};
use parking_lot::{Mutex, MutexGuard};
use roost_gossip::Status;
use roost_types::tuning::MAX_DIAL_STRETCH;
use roost_types::{Incarnation, Instant};

use super::reachability::{Reach, Reachability};
use crate::calls::{Answer, Call, Route, RouteError};
use crate::handler::call_on;
use crate::local::LocalIncarnation;
use crate::tuning::routing::{ASK_RELAY_AFTER, PING_TIMEOUT, RELAY_AFTER};

/// What the routed calls of one incarnation share.
#[derive(Default)]
pub(crate) struct Searches {
    reachability: Mutex<Reachability>,
}

/// Says what a call for the peer at the end of `direct` should do, and begins a search if due.
pub(super) fn reach(local: &Arc<LocalIncarnation>, direct: Route, status: Status) -> Reach {
    let now = local.env.now();
    let (reach, must_search) = reviewed(local, now).ask(direct.incarnation, status, now);
    if must_search {
        // A host that has left has no incarnation any more, and still forwards its clients' calls.
        local.host.parts.env.spawn(search(local.clone(), direct));
    }
    match reach {
        // A relay that has left the fleet is about to exit, with whatever it is passing on.
        Reach::Open(Some(relay)) if !relays(local, direct).contains(&relay) => {
            local.searches.reachability.lock().missed(direct.incarnation, now);
            Reach::Missing
        }
        reach => reach,
    }
}

fn reviewed(local: &LocalIncarnation, now: Instant) -> MutexGuard<'_, Reachability> {
    let mut reachability = local.searches.reachability.lock();
    if reachability.is_review_due(now) {
        reachability.review(&local.gossip().statuses(), now);
    }
    reachability
}

/// Notes whether the peer at the end of `route` answered, and tells the failure detector.
pub(super) fn note(local: &LocalIncarnation, route: Route, has_answered: bool) {
    let (peer, now) = (route.incarnation, local.env.now());
    if has_answered {
        local.searches.reachability.lock().found(peer, route.via, now);
        local.detector.reached(peer);
    } else {
        local.searches.reachability.lock().missed(peer, now);
        local.detector.failed_to_reach(peer);
    }
}

pub(super) fn is_answer<T>(outcome: &Result<T, RouteError>) -> bool {
    !matches!(outcome, Err(RouteError::Unreachable | RouteError::Unanswered))
}

/// Pings a peer directly, and through a relay too if it does not answer that at once.
async fn search(local: Arc<LocalIncarnation>, direct: Route) {
    metrics::counter!("roost_peer_searches_total").increment(1);
    let deadline = local.env.now() + PING_TIMEOUT * local.env.stretch().min(MAX_DIAL_STRETCH);
    let ping = async |route| {
        let outcome = local.peers.call(route, Call::Ping, deadline).await;
        is_answer(&outcome).then_some((route, outcome))
    };
    let relayed = async {
        local.env.sleep(RELAY_AFTER).await;
        ping(through_a_relay(&local, direct)?).await
    };
    let answered = tokio::select! {
        biased;
        Some(answered) = ping(direct) => Some(answered),
        Some(answered) = relayed => Some(answered),
        else => None,
    };
    match answered {
        // A successor cannot serve the peer's calls, and would read the bucket for each of them.
        Some((_, Err(RouteError::Moved(_)))) => {
            local.searches.reachability.lock().replaced(direct.incarnation, local.env.now());
        }
        Some((route, outcome)) => {
            note(&local, route, is_answer(&outcome));
            local.detector.announce_news(direct.incarnation);
        }
        None => local.detector.failed_to_reach(direct.incarnation),
    }
    local.searches.reachability.lock().end_search(direct.incarnation);
}

/// Asks `host` a question that has no effect, and asks through a relay too if no answer comes soon.
pub(crate) async fn ask(
    local: &Arc<LocalIncarnation>,
    host: &Incarnation,
    question: Call,
    deadline: Instant,
) -> Result<Answer, RouteError> {
    let mut direct = pin!(call_on(local, host, question.clone(), deadline).fuse());
    let failure = match local.env.timeout(ASK_RELAY_AFTER, &mut direct).await {
        Ok(outcome) if is_answer(&outcome) => return outcome,
        Ok(failure) => failure,
        Err(_) => Err(RouteError::Unanswered),
    };
    let relayed = async {
        let route = through_a_relay(local, Route::to(host))?;
        let answer = local.peers.call(route, question, deadline);
        local.detector.unless_ended(host.id, answer).await.ok()
    };
    tokio::select! {
        biased;
        Ok(answer) = &mut direct, if !direct.is_terminated() => Ok(answer),
        Some(answer) = relayed => Ok(answer),
        else => failure,
    }
}

/// The same way through one of the [`relays`], chosen at random.
fn through_a_relay(local: &LocalIncarnation, direct: Route) -> Option<Route> {
    let relays = relays(local, direct);
    let chosen = (local.env.random() as usize).checked_rem(relays.len())?;
    Some(Route { via: Some(relays[chosen]), ..direct })
}

/// The hosts that could pass a call on to the end of `direct`.
fn relays(local: &LocalIncarnation, direct: Route) -> Vec<SocketAddr> {
    let (members, ends) = (local.gossip().members(), [direct.incarnation, local.id()]);
    let reachability = local.searches.reachability.lock();
    let alive =
        members.into_iter().filter(|it| it.status == Status::Alive).map(|it| it.incarnation);
    let able = alive.filter(|it| !ends.contains(&it.id) && !reachability.is_lost(it.id));
    able.map(|it| it.address).collect()
}

//! What hosts ask of each other, besides gossip and forwarded requests.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_types::codec::Format;
use roost_types::{
    CallError, Code, Drivers, Epoch, IncarnationId, Instant, Life, LogName, Name, Service, TraceId,
};
use serde::{Deserialize, Serialize};

use crate::REQUEST_DEADLINE;
use crate::local::LocalIncarnation;
use crate::machine::{Command, Epochs, Report};
use crate::recent::Recent;
use crate::routing::{Route, RouteError, RoutedCall};

/// How much earlier than its caller a host gives up, so that its reason gets back in time.
const WAY_BACK: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    /// Has the machine's owner, or its next owner, do something.
    Command {
        name: Name,
        order: Command,
        if_epoch: Option<Epoch>,
        life: Option<Life>,
        attempt: Option<Attempt>,
    },
    /// Asks the owner about a machine. Nobody becomes the owner for this.
    Status {
        name: Name,
    },
    Drain(bool),
    Ping,
    Console {
        name: Name,
        life: Life,
    },
    /// Asks an incarnation whether it has a slot to give.
    Vacancy,
    /// Tells one of a lease's watchers that its holder does not answer.
    Watch(IncarnationId),
}

/// Tells one try at a client's call from the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub call: u64,
    /// How many tries before this one got no answer, and may yet arrive.
    pub unanswered: u32,
    /// The last epoch in which it may act: the next after the one that its sender knows. A host that
    /// gets the machine any later may do so after another has answered the call.
    pub last_epoch: Option<Epoch>,
}

/// For calls that have been tried again, [`Attempt::unanswered`] of the latest try. It is kept until
/// the earlier ones are past their deadline.
pub(crate) type Repeats = Recent<u64, u32, { REQUEST_DEADLINE.as_secs() + 1 }>;

impl Call {
    /// An order for one incarnation, in whatever epoch, that no [`RoutedCommand`] will try again.
    pub fn order(name: &Name, order: Command) -> Self {
        Self::Command { name: name.clone(), order, if_epoch: None, life: None, attempt: None }
    }

    fn machine(&self) -> Option<&Name> {
        match self {
            Self::Command { name, .. } | Self::Status { name } | Self::Console { name, .. } => {
                Some(name)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Report(Box<Report>),
    /// The order is not finished, but data is moving. Giving it again waits on.
    Working,
    Done,
    /// Whether its lease is live.
    Pong(bool),
    Console(Vec<u8>),
    /// What it can run, if it has a slot to give.
    Vacancy(Option<Drivers>),
    /// Its lease is live, and it does not hold the machine.
    NotHere,
}

#[derive(Serialize, Deserialize)]
struct Request {
    /// The client's request that this is done for, if any.
    trace: Option<TraceId>,
    /// Only this incarnation may act on it. Its caller goes elsewhere once that has ended, and the next run
    /// at the same address must not then carry out a copy that was held up on the way.
    to: IncarnationId,
    pass_on_to: Option<SocketAddr>,
    call: Call,
}

#[derive(Serialize, Deserialize)]
struct Response(Result<Answer, RouteError>);

impl Format for Request {
    const NAME: &'static str = "a call between hosts";
    const VERSION: u8 = 4;
}

impl Format for Response {
    const NAME: &'static str = "an answer between hosts";
    const VERSION: u8 = 4;
}

/// Answers a call from another host.
pub(crate) async fn answer(
    local: &Arc<LocalIncarnation>,
    request: &[u8],
    deadline: Instant,
) -> Bytes {
    let outcome = match Request::decode(request) {
        Ok(request @ Request { trace: Some(id), .. }) => {
            let (machine, relays) = (request.call.machine().cloned(), request.pass_on_to.is_some());
            let outcome = id.follow(carry_out(local, request, deadline)).await;
            let (machine, route_error) =
                (machine.as_ref().map(Name::as_str), outcome.as_ref().err());
            tracing::debug!(request = %id, machine, relays, ?route_error, "answered another host");
            outcome
        }
        Ok(request) => carry_out(local, request, deadline).await,
        Err(error) => Err(RouteError::Failed(Code::Unavailable.because(error))),
    };
    Response(outcome).encode().into()
}

async fn carry_out(
    local: &Arc<LocalIncarnation>,
    Request { to, pass_on_to, call, .. }: Request,
    deadline: Instant,
) -> Result<Answer, RouteError> {
    match pass_on_to {
        Some(owner) => {
            local.call(Route { owner, via: None, incarnation: to }, call, deadline).await
        }
        None if to == local.id() => local.execute(call, deadline - WAY_BACK).await,
        None => Err(RouteError::Moved(None)),
    }
}

impl LocalIncarnation {
    /// Makes a call on another host.
    pub async fn call(
        &self,
        route: Route,
        call: Call,
        deadline: Instant,
    ) -> Result<Answer, RouteError> {
        let (trace, pass_on_to) = (TraceId::current(), route.via.map(|_| route.owner));
        let request = Request { trace, to: route.incarnation, pass_on_to, call }.encode().into();
        let to = route.via.unwrap_or(route.owner);
        match self.host.parts.network.call(to, Service::Node, request, deadline).await {
            Ok(response) => match Response::decode(&response) {
                Ok(Response(outcome)) => outcome,
                Err(error) => Err(RouteError::Failed(Code::Interrupted.because(error))),
            },
            Err(CallError::NotDelivered) => Err(RouteError::Unreachable),
            Err(CallError::Unanswered) => Err(RouteError::Unanswered),
        }
    }

    /// Makes a call on `peer`, which may be this host.
    pub async fn call_on(
        self: &Arc<Self>,
        peer: &roost_types::Incarnation,
        call: Call,
        deadline: Instant,
    ) -> Result<Answer, RouteError> {
        if peer.id == self.id() {
            return self.execute(call, deadline).await;
        }
        self.unless_ended(peer.id, self.call(Route::to(peer), call, deadline)).await
    }

    /// Whether a later try has come first. The client may have its answer, and have moved on.
    fn is_overtaken(&self, Attempt { call, unanswered, .. }: Attempt) -> bool {
        let now = self.env.now();
        let latest = self.repeats.get(&call, now).unwrap_or(0);
        if unanswered > latest {
            self.repeats.note(call, unanswered, now);
        }
        unanswered < latest
    }

    /// Carries out a call on this host.
    pub async fn execute(
        self: &Arc<Self>,
        call: Call,
        deadline: Instant,
    ) -> Result<Answer, RouteError> {
        match call {
            Call::Command { attempt: Some(attempt), .. } if self.is_overtaken(attempt) => {
                Err(RouteError::Moved(None))
            }
            Call::Command { name, order, if_epoch, life, attempt } => {
                let last = attempt.and_then(|attempt| attempt.last_epoch);
                self.order(&name, order, Epochs { only: if_epoch, last, life }, deadline).await
            }
            Call::Status { name } => {
                let report = self.machines.report(&name);
                let answer = report.map_or(Answer::NotHere, |it| Answer::Report(Box::new(it)));
                self.lease.is_live().then_some(answer).ok_or(RouteError::Moved(None))
            }
            Call::Console { name, life } => {
                let console = self.machines.console(&name, life).filter(|_| self.lease.is_live());
                console.map(Answer::Console).ok_or(RouteError::Moved(None))
            }
            Call::Drain(draining) => {
                self.machines.set_draining(draining);
                self.advertise();
                Ok(Answer::Done)
            }
            Call::Vacancy => Ok(Answer::Vacancy(self.machines.vacancy())),
            Call::Watch(peer) => {
                self.suspect(peer);
                Ok(Answer::Done)
            }
            Call::Ping => Ok(Answer::Pong(self.lease.is_live())),
        }
    }
}

/// An order on its way to a machine's owner.
pub(crate) struct RoutedCommand<'a> {
    pub node: &'a crate::Node,
    pub name: &'a Name,
    pub order: &'a Command,
    pub if_epoch: Option<Epoch>,
    pub life: Option<Life>,
    pub deadline: Instant,
    pub attempt: Attempt,
}

impl RoutedCommand<'_> {
    fn call(&self, last_epoch: Option<Epoch>) -> Call {
        let (name, order) = (self.name.clone(), self.order.clone());
        Call::Command {
            name,
            order,
            if_epoch: self.if_epoch,
            life: self.life,
            attempt: Some(Attempt { last_epoch, ..self.attempt }),
        }
    }
}

impl RoutedCall for RoutedCommand<'_> {
    type Output = Answer;

    async fn here(&mut self) -> Result<Answer, RouteError> {
        self.node.local().execute(self.call(None), self.deadline).await
    }

    async fn there(&mut self, route: Route) -> Result<Answer, RouteError> {
        let local = self.node.local();
        let row = local.gossip().get(&LogName::machine(self.name));
        let last_epoch = row.and_then(|row| Some(row.machine()?.epoch.next()));
        let outcome = local.call(route, self.call(last_epoch), self.deadline).await;
        self.attempt.unanswered += u32::from(matches!(outcome, Err(RouteError::Unanswered)));
        outcome
    }

    /// A second try under a new epoch would be told that it changed nothing, which may be untrue.
    fn may_repeat(&self) -> bool {
        self.order.may_repeat() && self.if_epoch.is_none()
    }

    fn needs_slot(&self) -> bool {
        self.order.needs_slot(self.if_epoch)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use roost_types::{MachineRow, Position, Row, Settings, Value};

    use super::*;
    use crate::machine::{Create, Detail, Offer};

    /// The largest call and the largest answer.
    fn samples() -> [Vec<u8>; 2] {
        let (name, settings, epoch) = ("vole".parse().unwrap(), Settings::default(), Epoch(3));
        let machine =
            MachineRow { epoch, owner: Some(IncarnationId(7)), settings: settings.clone() };
        let (key, value) = (LogName::machine(&name), Value::Machine(machine));
        let row = Row { key, stamp: Position::default(), value };
        let detail = Detail::Profile(Arc::default());
        let life = Some(Life(epoch));
        let report = Report {
            row,
            epoch,
            life,
            host: "host".parse().ok(),
            is_awake: true,
            was_suspended: false,
            detail,
        };
        let request = roost_fence::record::RequestId([1; 16]);
        let create =
            Create { request, call: 1, life, settings, profile: Arc::default(), forked: None };
        let attempt = Some(Attempt { call: 1, unanswered: 2, last_epoch: Some(epoch) });
        let offer = Offer { create, since: Position::default() };
        let call = Call::Command {
            name,
            order: Command::Create(offer.into()),
            if_epoch: Some(epoch),
            life,
            attempt,
        };
        [
            Request {
                trace: None,
                to: IncarnationId(7),
                pass_on_to: "10.0.0.1:7".parse().ok(),
                call,
            }
            .encode(),
            Response(Ok(Answer::Report(report.into()))).encode(),
        ]
    }

    fn is_refused_or_read_whole<T: Format>(bytes: &[u8]) -> bool {
        let Ok(bytes) = T::decode(bytes).map(|value| value.encode()) else { return true };
        T::decode(&bytes).is_ok_and(|again| again.encode() == bytes)
    }

    proptest! {
        #[test]
        fn junk_and_mutations_from_a_peer_never_panic(
            junk in vec(prop_oneof![0..16u8, any::<u8>()], 0..100),
            damage in vec((any::<prop::sample::Index>(), prop_oneof![0..16u8, any::<u8>()]), 1..4),
        ) {
            let mut samples = samples();
            for bytes in &mut samples {
                damage.iter().for_each(|(at, byte)| *at.get_mut(bytes) = *byte);
            }
            for bytes in samples.iter().chain([&[&[Request::VERSION], &junk[..]].concat()]) {
                prop_assert!(is_refused_or_read_whole::<Request>(bytes));
                prop_assert!(is_refused_or_read_whole::<Response>(bytes));
            }
        }
    }

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<Request>("call", Kept::Sent);
        check_format::<Response>("call-answer", Kept::Sent);
    }
}

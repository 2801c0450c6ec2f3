//! The calls that hosts make on each other, and their answers.

use std::net::SocketAddr;

use bytes::Bytes;
use roost_chunks::{Hash, PackRead};
use roost_fence::record::Origin;
use roost_fence::wakes::Wake;
use roost_types::codec::Versions;
use roost_types::egress::Refusals;
use roost_types::{Drivers, Epoch, IncarnationId, Instant, Life, Name, ProjectId, TraceId, Zone};
use serde::{Deserialize, Serialize};

use super::command::{Command, Force, ImageEntry, Report};
use super::route::RouteError;
use crate::deliveries::Backlog;
use crate::event_log::{Batch, EventFilter, Span};
use crate::recent::Recent;
use crate::tuning::routing::REMEMBER_ATTEMPTS_FOR;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    /// Has the machine's owner, or its next owner, do something.
    Command {
        name: Name,
        command: Command,
        if_epoch: Option<Epoch>,
        life: Option<Life>,
        attempt: Option<AttemptId>,
    },
    /// Asks the owner about a machine. Nobody becomes the owner for this.
    Status { name: Name },
    /// Tells a host to begin or to stop draining.
    Drain(bool),
    /// Asks whether a host's lease is live.
    Ping,
    /// Asks the owner for what a machine has printed.
    Console { name: Name, life: Life },
    /// Asks an incarnation whether it has a slot to give.
    Vacancy,
    /// Asks the home of a shared pack for some of its bytes.
    ReadPack(PackRead),
    /// Retired: no host sends this. It keeps the numbers of the later calls.
    FetchAhead { name: Name },
    /// In place of `Command`, for one that may drop files which the guest has not synced, or that
    /// comes from a project.
    Forced {
        name: Name,
        command: Command,
        if_epoch: Option<Epoch>,
        life: Option<Life>,
        attempt: Option<AttemptId>,
        force: Force,
        project: Option<ProjectId>,
    },
    /// Asks the home of a share whether it is open, by a read that begins after this has come. The answer
    /// is `Done` if so.
    CheckShare { origin: Origin, image: Option<ImageEntry> },
    /// Asks the owner what a machine uses.
    Usage { name: Name, life: Life },
    /// Asks the owner for the last lines that a machine has printed, with their dates.
    ConsoleLines { name: Name, life: Life },
    /// Has a host that is about to be offered a machine find a place for it, and borrow its working set
    /// from its owner's cache. For a machine that is about to run there, it borrows all the memory.
    Borrow { name: Name, wants_all: bool },
    /// Asks for those of these chunks that a host has in its cache. The answer is a `Pack`.
    Lend(Vec<Hash>),
    /// Asks the owner which outbound traffic a machine has been refused.
    Refusals { name: Name, life: Life },
    /// Asks whether the fleet has room to lose each zone. Only `roost doctor` does.
    Zones,
    /// Tells a host that the secret with this hash may have changed, or that any may.
    SecretChanged(Option<u8>),
    /// Asks a host what has happened to its machines.
    Events(Box<EventFilter>, Span),
    /// Has a host read a project's webhooks again, or the operator's.
    ReadWebhooks(Option<Name>),
    /// Asks what it has yet to deliver to one of those.
    WebhookBacklog(Option<Name>, Name),
    /// Has a host check the tokens that it knows of this project against the bucket.
    ReadTokens(Name),
    /// Asks an incarnation how many slots it has to give.
    FreeSlots,
    /// Tells a host that a client has cancelled the call with this hash.
    Cancelled([u8; 16]),
    /// Asks which hosts have lately lost their leases.
    Absences,
    /// Tells a witness of this incarnation of one of its wakes.
    Woken(IncarnationId, Wake),
    /// Asks a host for some changed pages of a guest that it has offered. New in format 7.
    ReadSuperseded(PagesWanted),
}

/// The next of the pages that a superseded guest has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PagesWanted {
    pub name: Name,
    pub epoch: Epoch,
    /// Counts its memory, its device state and its root disk from 0.
    pub space: usize,
    /// How many of that space's have been read.
    pub skip: usize,
}

/// The slots that one host has to give, or that several have.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FreeSlots {
    /// Those that a new machine could have now.
    pub now: usize,
    /// Also those that births have taken but may give back, and those of a host that is being restarted.
    pub soon: usize,
}

/// What a machine uses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// The CPU time of its guest's process, if it has one.
    pub cpu_ms: u64,
    /// That process's resident memory.
    pub memory_bytes: u64,
    /// The data on its root disk, as that was last saved.
    pub disk_bytes: u64,
}

/// A lease that ended so lately that its host's events would still be kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KnownAbsence {
    pub holder: roost_types::Incarnation,
    /// When that was first heard of.
    pub unix_ms: u64,
    /// Whether its host is known to have exited, or to be back.
    pub is_accounted_for: bool,
}

/// A zone that has live hosts, and what its loss would leave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneRoom {
    /// Its name.
    pub zone: Zone,
    /// How many live hosts it has.
    pub hosts: u32,
    /// How many machines those own.
    pub machines: u64,
    /// How many slots would be free once the other hosts had taken its machines, the orphans and those
    /// of draining hosts. Below zero, so many machines would have no host.
    pub spare_slots: i64,
}

/// Tells one attempt at a client's call from the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AttemptId {
    pub call: u64,
    /// How many attempts were sent before this one. Any of them may yet arrive.
    pub number: u32,
    /// The last epoch in which it may act: the next after the one that its sender knows. A host
    /// that gets the machine any later may do so after another has answered the call.
    pub last_epoch: Option<Epoch>,
}

impl AttemptId {
    /// The attempt that overtakes this one.
    pub fn next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }
}

/// For each call that has been tried again, [`AttemptId::number`] of its latest attempt.
pub(crate) struct LatestAttempts(Recent<u64, u32>);

impl LatestAttempts {
    pub fn new() -> Self {
        Self(Recent::new(REMEMBER_ATTEMPTS_FOR))
    }

    /// Whether a later attempt has come first. The client may have its answer and have moved on, so
    /// this one must have no effect.
    pub fn is_overtaken(&self, AttemptId { call, number, .. }: AttemptId, now: Instant) -> bool {
        let latest = self.0.get(&call, now).unwrap_or(0);
        if number > latest {
            self.0.insert(call, number, now);
        }
        number < latest
    }
}

impl Call {
    /// A command for one incarnation, in whatever epoch, that is never tried again.
    pub fn command(name: &Name, command: Command) -> Self {
        Self::Command { name: name.clone(), command, if_epoch: None, life: None, attempt: None }
    }

    pub fn machine(&self) -> Option<&Name> {
        match self {
            Self::Command { name, .. } | Self::Forced { name, .. } => Some(name),
            Self::Status { name } | Self::Console { name, .. } => Some(name),
            Self::Usage { name, .. } | Self::ConsoleLines { name, .. } => Some(name),
            Self::Refusals { name, .. } => Some(name),
            _ => None,
        }
    }

    pub fn project(&self) -> Option<ProjectId> {
        if let Self::Forced { project, .. } = self { *project } else { None }
    }

    pub fn force(&self) -> Force {
        if let Self::Forced { force, .. } = self { *force } else { Force::Never }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Report(Box<Report>),
    /// The command is not finished, but data is moving. The caller sends it again to go on waiting.
    Working,
    Done,
    /// Whether the host's lease is live.
    Pong(bool),
    Console(Vec<u8>),
    /// What the host can run, if it has a slot to give.
    Vacancy(Option<Drivers>),
    /// The host's lease is live, and it does not hold the machine.
    NotHere,
    /// The bytes of a pack, or None if the caller should read the bucket itself.
    Pack(Option<Bytes>),
    /// In place of `Working`, for a client's call. Its time counts from when its data last moved.
    Progressed {
        ago_ms: u32,
    },
    Usage(Usage),
    ConsoleLines(Vec<(u64, String)>),
    Refusals(Refusals),
    Zones(Vec<ZoneRoom>),
    Events(Batch),
    Backlog(Backlog),
    FreeSlots(FreeSlots),
    Absences(Vec<KnownAbsence>),
    /// Each page's number and bytes. A page of zeros has none.
    Pages(Vec<(u64, Bytes)>),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    /// The client's request that this is done for, if any.
    pub trace: Option<TraceId>,
    /// Only this incarnation may act on it. Its caller goes elsewhere once that has ended, and the
    /// next incarnation at the same address must not then carry out a copy that was held up on the
    /// way.
    pub to: IncarnationId,
    /// The address of that incarnation, if the receiver is only to relay the call.
    pub pass_on_to: Option<SocketAddr>,
    pub call: Call,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Response(pub Result<Answer, RouteError>);

impl Request {
    pub const VERSIONS: Versions =
        Versions { name: "a call between hosts", untagged: None, tagged: 9 };
}

impl Response {
    pub const VERSIONS: Versions =
        Versions { name: "an answer between hosts", untagged: None, tagged: 8 };
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use roost_types::{FleetFormat, Formats, LogName, MachineRow, Position, Row, Settings, Value};
    use serde::de::DeserializeOwned;

    use super::*;
    use crate::calls::{Create, Detail, Offer};

    /// The largest call and the largest answer.
    fn samples(format: FleetFormat) -> [Vec<u8>; 2] {
        let (name, settings, epoch) = ("vole".parse().unwrap(), Settings::default(), Epoch(3));
        let machine = MachineRow::new(epoch, Some(IncarnationId(7)), settings.clone(), None);
        let (key, value) = (LogName::machine(&name), Value::Machine(machine));
        let row = Row { key, stamp: Position::default(), value };
        let detail = Detail::Profile(Arc::default());
        let life = Some(Life(epoch));
        let report = Report::new(row, epoch, life, "host".parse().ok(), true, false, false, detail);
        let request = roost_fence::record::RequestId([1; 16]);
        let create = Create::new(request, 1, life, settings, Arc::default(), None);
        let attempt = Some(AttemptId { call: 1, number: 2, last_epoch: Some(epoch) });
        let offer = Offer { create, since: Position::default() };
        let call = Call::Command {
            name,
            command: Command::Create(offer.into()),
            if_epoch: Some(epoch),
            life,
            attempt,
        };
        let pass_on_to = "10.0.0.1:7".parse().ok();
        let request = Request { trace: None, to: IncarnationId(7), pass_on_to, call };
        let response = Response(Ok(Answer::Report(report.into())));
        [Request::VERSIONS.encode(&request, format), Response::VERSIONS.encode(&response, format)]
            .map(Result::unwrap)
    }

    #[test]
    fn an_attempt_is_overtaken_only_once_a_later_one_at_its_call_has_come() {
        let (latest, now) = (LatestAttempts::new(), Instant::default());
        let first = AttemptId { call: 1, number: 0, last_epoch: None };
        let arrivals = [first, first.next(), first, AttemptId { call: 2, ..first }];
        assert_eq!(arrivals.map(|it| latest.is_overtaken(it, now)), [false, false, true, false]);
    }

    fn is_refused_or_read_whole<T: Serialize + DeserializeOwned>(
        of: Versions,
        bytes: &[u8],
    ) -> bool {
        let formats = Formats::up_to(FleetFormat::NEWEST);
        let rewrite = |bytes: &[u8]| {
            of.encode(&of.decode::<T>(bytes, &formats).ok()?, formats.current()).ok()
        };
        rewrite(bytes).is_none_or(|bytes| rewrite(&bytes) == Some(bytes))
    }

    proptest! {
        #[test]
        fn junk_and_mutations_from_a_peer_never_panic(
            junk in vec(prop_oneof![0..16u8, any::<u8>()], 0..100),
            damage in vec((any::<prop::sample::Index>(), prop_oneof![0..16u8, any::<u8>()]), 1..4),
        ) {
            let mut samples = samples(FleetFormat::NEWEST).to_vec();
            for bytes in &mut samples {
                damage.iter().for_each(|(at, byte)| *at.get_mut(bytes) = *byte);
            }
            samples.push([&[Request::VERSIONS.tagged], &junk[..]].concat());
            for bytes in &samples {
                prop_assert!(is_refused_or_read_whole::<Request>(Request::VERSIONS, bytes));
                prop_assert!(is_refused_or_read_whole::<Response>(Response::VERSIONS, bytes));
            }
        }
    }

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_tagged, check_tagged_fields};

        check_tagged::<Request>("call", Kept::Sent, Request::VERSIONS);
        check_tagged::<Response>("call-answer", Kept::Sent, Response::VERSIONS);
        check_tagged_fields::<Create>();
        check_tagged_fields::<Report>();
        check_tagged_fields::<crate::calls::Superseded>();
        check_tagged_fields::<roost_types::Update>();
    }
}

//! A host whose lease was ended claims one machine again, and keeps its guest if it may.
//!
//! The host has taken a new lease, which stays live. A rival may claim the machine for as long as
//! the log names the old lease as its owner. It may write to the volume's log until the host has
//! claimed that, which is more than a taker can do, and so covers whatever else may free a volume.

use stateright::{Model, Property};

/// The model, with the rule that is taken out.
#[derive(Clone, Copy, Debug)]
pub struct Reclaim(pub Option<Rule>);

/// One rule of the second claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The host claims the machine, and does not merely read that nobody else has.
    ClaimTheMachine,
    /// It claims the volume too, before the guest answers.
    ClaimTheVolume,
    /// It claims at the position after its own last entry, and not after whatever is the tail.
    ClaimAtOwnPosition,
    /// It first sends a commit that is in doubt again, since the guest has seen that write.
    SettleDoubts,
    /// It reads a refused write back, since its own earlier copy may be what is in the way.
    ReadBack,
}

/// No other host has written to either log, or can answer, while the guest answers.
pub const MEMORY_IS_CURRENT: &str = "the memory that is kept is current";
/// The volume holds the write that the guest has seen, and holds it once.
pub const VOLUME_MATCHES_MEMORY: &str = "the volume matches the memory";
/// The guest is killed only if another host has written.
pub const NO_NEEDLESS_KILL: &str = "no guest is killed needlessly";

/// One of the two logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Log {
    /// The machine's, which is claimed first.
    Machine,
    /// The volume's.
    Volume,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Commit,
    Claim,
    Rival,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// The host is about to write this entry at this position.
    Writing(Log, Entry, usize),
    Answering,
    Killed,
}

/// The state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The entries after the last that the host knows to have landed.
    logs: [Vec<Entry>; 2],
    /// Whether a commit to each log was in doubt when the lease ended.
    had_doubt: [bool; 2],
    /// A copy of a write that may yet land in each log, and its position.
    late: [Option<(Entry, usize)>; 2],
    phase: Phase,
}

/// Something that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The host's next write is answered.
    Write,
    /// It times out, and will be sent again.
    TimeOut,
    /// A write that timed out lands.
    LandsLate(Log),
    /// Another host writes a fence entry.
    RivalWrites(Log),
}

impl Reclaim {
    fn upholds(&self, rule: Rule) -> bool {
        self.0 != Some(rule)
    }

    fn begin(&self, log: Log, had_doubt: [bool; 2]) -> Phase {
        let settles = had_doubt[log as usize] && self.upholds(Rule::SettleDoubts);
        Phase::Writing(log, if settles { Entry::Commit } else { Entry::Claim }, 0)
    }

    fn write(&self, state: &mut State) -> Option<Phase> {
        let Phase::Writing(log, entry, position) = state.phase else { return None };
        let entries = &mut state.logs[log as usize];
        let only_reads =
            (log, entry) == (Log::Machine, Entry::Claim) && !self.upholds(Rule::ClaimTheMachine);
        match entries.get(position) {
            None if only_reads => {}
            None => entries.push(entry),
            Some(&found) if found == entry && self.upholds(Rule::ReadBack) => {}
            Some(_) if self.upholds(Rule::ClaimAtOwnPosition) => return Some(Phase::Killed),
            Some(_) => return Some(Phase::Writing(log, entry, entries.len())),
        }
        Some(match (log, entry) {
            (_, Entry::Commit) => Phase::Writing(log, Entry::Claim, position + 1),
            (Log::Machine, _) if self.upholds(Rule::ClaimTheVolume) => {
                self.begin(Log::Volume, state.had_doubt)
            }
            _ => Phase::Answering,
        })
    }
}

impl State {
    fn has_rival(&self) -> bool {
        self.logs.iter().any(|log| log.contains(&Entry::Rival))
    }
}

impl Model for Reclaim {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        let doubts = [[false, false], [false, true], [true, false], [true, true]];
        let state = |had_doubt: [bool; 2]| State {
            logs: Default::default(),
            had_doubt,
            late: had_doubt.map(|is_in_doubt| is_in_doubt.then_some((Entry::Commit, 0))),
            phase: self.begin(Log::Machine, had_doubt),
        };
        doubts.map(state).into()
    }

    fn actions(&self, _: &State, events: &mut Vec<Event>) {
        events.extend([Event::Write, Event::TimeOut]);
        for log in [Log::Machine, Log::Volume] {
            events.extend([Event::LandsLate(log), Event::RivalWrites(log)]);
        }
    }

    fn next_state(&self, state: &State, event: Event) -> Option<State> {
        let mut next = state.clone();
        match (event, state.phase) {
            (Event::Write, _) => next.phase = self.write(&mut next)?,
            (Event::TimeOut, Phase::Writing(log, entry, position)) => {
                next.late[log as usize] = Some((entry, position));
            }
            (Event::TimeOut, _) => return None,
            (Event::LandsLate(log), _) => {
                let (entry, position) = next.late[log as usize].take()?;
                let entries = &mut next.logs[log as usize];
                (entries.len() == position).then(|| entries.push(entry))?;
            }
            (Event::RivalWrites(log), _) => {
                let entries = &mut next.logs[log as usize];
                let is_unclaimed = entries.iter().all(|&entry| entry == Entry::Commit);
                is_unclaimed.then(|| entries.push(Entry::Rival))?;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(MEMORY_IS_CURRENT, |_, state: &State| {
                state.phase != Phase::Answering || !state.has_rival()
            }),
            Property::always(VOLUME_MATCHES_MEMORY, |_, state: &State| {
                let volume = Log::Volume as usize;
                let commits = state.logs[volume].iter().filter(|&&it| it == Entry::Commit).count();
                state.phase != Phase::Answering || commits == usize::from(state.had_doubt[volume])
            }),
            Property::always(NO_NEEDLESS_KILL, |_, state: &State| {
                state.phase != Phase::Killed || state.has_rival()
            }),
            Property::sometimes("a guest carries on after two doubts", |_, state: &State| {
                state.phase == Phase::Answering && state.had_doubt == [true, true]
            }),
            Property::sometimes("a guest is killed for its volume alone", |_, state: &State| {
                state.phase == Phase::Killed && state.logs[0].contains(&Entry::Claim)
            }),
        ]
    }
}

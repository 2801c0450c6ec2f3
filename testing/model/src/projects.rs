//! A project's delete, against the calls that make things in it. This models
//! `roost_node::{api::projects::lives, project_checks}`.
//!
//! It stands apart from the rest of the crate. Nobody has to take any step, so a crash, a pause and a late
//! write need no events of their own.

use stateright::{Model, Property};

/// A rule of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A create takes the delete's mark off the project's record.
    CreateClearsMark,
    /// A delete takes the position of a birth that is pending.
    DeleteAbortsBirths,
    /// A delete writes the record of a secret even if that is empty.
    DeleteRewritesRecords,
    /// A delete that has had no answer to its mark draws another.
    RepeatDrawsNewMark,
}

/// One search.
pub struct World {
    /// The rule that is taken out.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Open,
    /// With the mark's number.
    Marked(usize),
    Closing,
    Deleted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Birth {
    #[default]
    Unasked,
    Pending,
    Landed,
    Aborted,
}

/// What a host does next, with the mark or the version that it has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Next {
    WriteIntent,
    KeepProject,
    WriteBirth,
    ReadSecret,
    CheckProject(u8),
    WriteSecret(u8),
    MarkUnanswered,
    Mark,
    ListIndex(usize),
    Close(usize),
    EmptySecret,
    FreeName,
    #[default]
    Done,
}

/// The bucket, and what each host does next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    stage: Stage,
    birth: Birth,
    has_secret: bool,
    secret_version: u8,
    hosts: [Next; 4],
}

impl World {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn step(&self, state: &mut State, host: usize) -> Option<Next> {
        let is_closed = matches!(state.stage, Stage::Closing | Stage::Deleted);
        Some(match state.hosts[host] {
            Next::WriteIntent => {
                state.birth = Birth::Pending;
                Next::KeepProject
            }
            Next::KeepProject if !is_closed => {
                if self.has(Rule::CreateClearsMark) {
                    state.stage = Stage::Open;
                }
                Next::WriteBirth
            }
            Next::WriteBirth if state.birth == Birth::Pending => {
                state.birth = Birth::Landed;
                Next::Done
            }
            Next::ReadSecret => Next::CheckProject(state.secret_version),
            Next::CheckProject(version) if !is_closed => Next::WriteSecret(version),
            Next::WriteSecret(version) if version == state.secret_version => {
                (state.has_secret, state.secret_version) = (true, version + 1);
                Next::Done
            }
            next @ (Next::MarkUnanswered | Next::Mark) if !is_closed => {
                let is_new = next == Next::Mark && self.has(Rule::RepeatDrawsNewMark);
                let drawn = 2 * host + usize::from(is_new);
                let mark = if let Stage::Marked(mark) = state.stage { mark } else { drawn };
                state.stage = Stage::Marked(mark);
                if next == Next::Mark { Next::ListIndex(mark) } else { Next::Mark }
            }
            Next::ListIndex(mark) if state.birth != Birth::Landed => {
                if state.birth == Birth::Pending && self.has(Rule::DeleteAbortsBirths) {
                    state.birth = Birth::Aborted;
                }
                Next::Close(mark)
            }
            Next::Close(mark) if state.stage == Stage::Marked(mark) => {
                state.stage = Stage::Closing;
                Next::EmptySecret
            }
            Next::EmptySecret => {
                if state.has_secret || self.has(Rule::DeleteRewritesRecords) {
                    (state.has_secret, state.secret_version) = (false, state.secret_version + 1);
                }
                Next::FreeName
            }
            Next::FreeName => {
                state.stage = Stage::Deleted;
                Next::Done
            }
            _ => return None,
        })
    }
}

impl Model for World {
    type State = State;
    type Action = usize;

    fn init_states(&self) -> Vec<State> {
        let hosts = |last| [Next::WriteIntent, Next::ReadSecret, Next::Mark, last];
        let state = |last| State { hosts: hosts(last), ..State::default() };
        vec![state(Next::Mark), state(Next::MarkUnanswered)]
    }

    fn actions(&self, state: &State, hosts: &mut Vec<usize>) {
        hosts.extend(0..state.hosts.len());
    }

    fn next_state(&self, state: &State, host: usize) -> Option<State> {
        let mut state = state.clone();
        state.hosts[host] = self.step(&mut state, host)?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a deleted project has nothing", |_, it: &State| {
                it.stage != Stage::Deleted || it.birth != Birth::Landed && !it.has_secret
            }),
            Property::sometimes("a delete overtakes a create", |_, it: &State| {
                (it.stage, it.birth) == (Stage::Deleted, Birth::Aborted)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use stateright::Checker;

    use super::*;

    #[test]
    fn a_deleted_project_has_nothing_however_late_a_write_lands() {
        World { without: None }.checker().spawn_bfs().join().assert_properties();
    }

    #[test]
    fn each_rule_for_deleting_a_project_is_needed() {
        for rule in [
            Rule::CreateClearsMark,
            Rule::DeleteAbortsBirths,
            Rule::DeleteRewritesRecords,
            Rule::RepeatDrawsNewMark,
        ] {
            let search = World { without: Some(rule) }.checker().spawn_bfs().join();
            search.assert_any_discovery("a deleted project has nothing");
        }
    }
}

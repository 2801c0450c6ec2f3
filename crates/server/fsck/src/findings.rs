//! What can be wrong, in words for an operator: the fact, what it means, and what to do.

use roost_fence::FenceError;
use roost_fence::record::Record;
use roost_types::codec::DecodeError;
use roost_types::{Epoch, LogName};

const PUT_BACK: &str = "Put the objects back from a copy made while no host was running";

/// Something wrong with a log whose last entry can be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Problem {
    /// The space that is damaged, and what the check of its chunks found.
    Chunks(String, roost_chunks::Problem),
    /// The key that its intent record should have.
    NoIntent(String),
    /// The generation that has no fence entry.
    NoFence(u32),
    /// Why one of its earlier fence entries cannot be read.
    UnreadableFence(String),
    /// Why its closing mark cannot be right.
    ClosingMark(String),
    /// The key that its pin should have, if that is known.
    NoPin(Option<String>),
    /// A deleted ancestor through which it inherits, and the key of the pin that this must keep.
    NoAncestorsPin(LogName, String),
    /// An ancestor whose record lacks the share through which it inherits.
    NoShare(LogName),
    /// Its volume, and what shows that the volume lacks entries.
    VolumeBehind(LogName, String),
    /// Its volume, and the later epoch in which it wrote to that.
    MachineBehind(LogName, Epoch),
}

impl Problem {
    /// Whether a later look has found this again. A guest that overwrites lost pages changes how
    /// many a pack lacks, and a checkpoint or a restore changes which space needs it.
    pub fn is_same_as(&self, other: &Self) -> bool {
        use roost_chunks::Problem::{Damaged, Missing};
        match (self, other) {
            (
                Self::Chunks(_, Missing { pack: one, .. } | Damaged { pack: one, .. }),
                Self::Chunks(_, Missing { pack: other, .. } | Damaged { pack: other, .. }),
            ) => one == other,
            _ => self == other,
        }
    }
}

/// The checkpoint that `space` is of, if any.
fn checkpoint_of(space: &str) -> Option<&str> {
    space.strip_prefix("checkpoint ")?.split(' ').next()
}

/// The findings for the `problems` of `log`, whose last entry is `record`.
pub fn explain(log: &LogName, record: Option<&Record>, problems: Vec<Problem>) -> Vec<String> {
    let checkpoints = record.and_then(Record::machine).map_or(&[][..], |it| &it.checkpoints);
    let is_damaged = |id: &str| {
        let is_in_it = |space: &str| checkpoint_of(space) == Some(id);
        problems.iter().any(|it| matches!(it, Problem::Chunks(space, _) if is_in_it(space)))
    };
    let last_sound = checkpoints.iter().rfind(|checkpoint| !is_damaged(&checkpoint.id));
    let or_restore = last_sound.map_or_else(String::new, |checkpoint| {
        format!(", or restore a checkpoint that has no problem (the last is {})", checkpoint.id)
    });
    let explain = |problem| match problem {
        Problem::Chunks(space, found) if checkpoint_of(&space).is_some() => format!(
            "{log}, {space}: {found}. Those pages are lost. Do not restore or fork that checkpoint. \
             {PUT_BACK}, or delete the checkpoint."
        ),
        Problem::ClosingMark(why) => format!(
            "{log}: {why}. It names an entry that the log has not reached, so the machine cannot be \
             forked. If the log has lost its end, put that back. Otherwise delete the mark."
        ),
        Problem::Chunks(space, found) => format!(
            "{log}, {space}: {found}. Those pages are lost, and no guest is given wrong ones in \
             their place. {PUT_BACK}{or_restore}, or delete it."
        ),
        Problem::NoIntent(key) => format!(
            "{log} is not in the index, so a new fleet may not list it, and its space may never be \
             collected. Write an object that holds the word `born` at {key}."
        ),
        Problem::NoFence(generation) => format!(
            "{log} has lost the entry that ended generation {generation:08x}, so an old owner that \
             was paused is not fenced off. Its data is not affected. Put that entry back, or restart \
             every host that has been running since."
        ),
        Problem::UnreadableFence(why) => format!(
            "{log}: {why}. Its pages are not affected. Do not delete that entry, since it still \
             fences off an old owner. Put it back from a copy, or delete {log} itself."
        ),
        Problem::NoPin(key) => format!(
            "{log} reads its parent's packs, but has no pin on them, so they may be collected. {}.",
            key.map_or("Copy its data out".into(), |key| format!("Write an empty object at {key}"))
        ),
        Problem::NoAncestorsPin(ancestor, key) => format!(
            "{log} inherits packs through {ancestor}, which was deleted and has no pin on them, so \
             they may be collected. Write an empty object at {key}."
        ),
        Problem::NoShare(ancestor) => format!(
            "{log} inherits packs that {ancestor} has no record of keeping for it, so they may be \
             collected. If that log has lost its end, put it back. Otherwise export {log} now, \
             delete it, and import it."
        ),
        Problem::VolumeBehind(volume, evidence) => format!(
            "{volume}, which {log} uses, has lost data: {evidence}. Hosts refuse to start the \
             machine. {PUT_BACK}, or delete both."
        ),
        Problem::MachineBehind(volume, epoch) => format!(
            "{log} has lost data: its log ends before epoch {epoch}, in which it had {volume}. \
             {PUT_BACK}, or delete the machine."
        ),
    };
    problems.into_iter().map(explain).collect()
}

/// The finding for a log whose end cannot be read or is missing.
pub fn unusable(log: &LogName, error: &FenceError) -> String {
    match error {
        FenceError::Unreadable {
            cause: DecodeError::Version { .. } | DecodeError::UnknownField { .. },
            ..
        } => format!(
            "{log}: {error}. Hosts of this version leave it alone. Use the version that wrote it."
        ),
        FenceError::Incomplete { .. } => format!(
            "{error}. Objects were deleted, or this is a copy that was made while hosts were \
             running. Hosts refuse to serve what is left. {PUT_BACK}, or delete it. If the API \
             does not know it, revoke the tokens that name it, which would open the next machine of \
             its name, and delete the object named here."
        ),
        _ => format!("{log}: {error}. No host can take it over. {PUT_BACK}, or delete it."),
    }
}

/// The finding for an object whose key Roost never writes.
pub fn foreign(key: &str) -> String {
    format!(
        "{key} is not Roost's, but is among its objects, where it may hold up collection. Delete \
         it, once you have written any pin or intent record that another finding asks for."
    )
}

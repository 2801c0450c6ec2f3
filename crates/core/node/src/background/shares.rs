//! Releases the packs that a living machine or its volume keeps for its forks (a share) once no fork
//! pins them, and narrows or removes a fork's pin as it uses fewer of its parent's packs. Garbage
//! collection can then delete them. A fork whose siblings have yet to be made keeps its pin for them.
//! Each round also frees what was kept for superseded guests.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use roost_fence::FenceError;
use roost_fence::index::Intent;
use roost_fence::record::{Birth, LastSibling, Origin, Record};
use roost_store::Class;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Kind, LogName, Name, Position};

use crate::calls::{Answer, Command, ForkCleanup};
use crate::gc::collect_ancestors;
use crate::local::LocalIncarnation;
use crate::machine::Preconditions;
use crate::tuning::background::{SHARE_ROUND, SHARE_ROUND_PER_SHARE, SHARES_AT_ONCE};

/// For the forks whose pins this host has narrowed, which life each is and how many packs it lists.
type Narrowed = BTreeMap<LogName, (Birth, usize)>;

/// Whether each set of forks that a round has looked at is unfinished.
type Sets = BTreeMap<(LastSibling, Position), bool>;

/// The log of a `machine` that this host owns, or that of its volume.
struct OwnLog<'a> {
    local: &'a Arc<LocalIncarnation>,
    machine: &'a Name,
    log: LogName,
    /// A committed record that may be out of date, which is safe because all that is concluded from it
    /// stays true.
    record: Arc<Record>,
}

impl<'a> OwnLog<'a> {
    fn all_of(local: &'a Arc<LocalIncarnation>, machine: &'a Name) -> Vec<Self> {
        let Some(record) = local.machines.record(machine) else { return Vec::new() };
        let name = record.machine().and_then(|it| it.settings.volume.as_ref());
        let of_volume = name.and_then(|name| {
            let last = local.machines.record_of_volume(machine)?;
            // The name may have passed to another machine meanwhile.
            let is_its = Some(last.volume()?.holder.as_ref()?.birth) == record.birth();
            is_its.then(|| (LogName::volume(name), last))
        });
        let logs = [(LogName::machine(machine), record)].into_iter().chain(of_volume);
        logs.map(|(log, record)| Self { local, machine, log, record }).collect()
    }

    fn birth(&self) -> Birth {
        self.record.birth().expect("what a host owns lives")
    }

    /// Its last commit, if this host still has it.
    fn latest(&self) -> Option<Arc<Record>> {
        let record = match self.log.kind {
            Kind::Volume => self.local.machines.record_of_volume(self.machine),
            _ => self.local.machines.record(self.machine),
        };
        record.filter(|it| it.birth() == Some(self.birth()))
    }

    async fn commit(&self, mut step: ForkCleanup) -> bool {
        if self.log.kind == Kind::Volume {
            step = ForkCleanup::OfVolume(self.birth(), step.into());
        }
        let (command, deadline) =
            (Command::ForkCleanup(step), self.local.env.now() + REQUEST_DEADLINE);
        let machines = &self.local.machines;
        let outcome =
            machines.send_command(self.machine, command, Preconditions::default(), deadline);
        matches!(outcome.await, Ok(Answer::Report(_)))
    }
}

pub async fn release_unused(local: Arc<LocalIncarnation>) {
    let (mut pause, mut narrowed) = (SHARE_ROUND.start, Narrowed::new());
    loop {
        local.env.sleep_coarsely(local.env.jitter(pause)).await;
        let (mut shares, mut has_dropped) = (0, false);
        let (mut before, mut sets) = (std::mem::take(&mut narrowed), Sets::new());
        for name in local.machines.due_for_fork_cleanup() {
            tokio::task::coop::consume_budget().await;
            for own in OwnLog::all_of(&local, &name) {
                let log = &own.log;
                shares += own.record.shares().len() as u32;
                match tidy(&own, &mut sets).await {
                    Ok(dropped) => has_dropped |= dropped,
                    Err(error) => tracing::debug!(%log, %error, "cannot look at its forks"),
                }
                match narrow_pin(&own, before.remove(log)).await {
                    Ok(listed) => narrowed.extend(listed.map(|listed| (own.log, listed))),
                    Err(error) => tracing::debug!(%log, %error, "cannot narrow its pin"),
                }
            }
        }
        expire(&local).await;
        // Where forks come and go, shares would pile up during a long pause.
        let rest = SHARE_ROUND_PER_SHARE * if has_dropped { 0 } else { shares };
        pause = rest.clamp(SHARE_ROUND.start, SHARE_ROUND.end);
    }
}

/// Has machines let go of what they have kept for superseded guests for long enough.
async fn expire(local: &LocalIncarnation) {
    let LocalIncarnation { env, machines, host, .. } = local;
    for name in machines.due_to_expire(host.parts.bucket.unix_time_ms()) {
        let (preconditions, deadline) = (Preconditions::default(), env.now() + REQUEST_DEADLINE);
        let _ = machines.send_command(&name, Command::Expire, preconditions, deadline).await;
    }
}

/// Releases what one log no longer needs, and returns whether that included a share.
async fn tidy(own: &OwnLog<'_>, sets: &mut Sets) -> Result<bool, FenceError> {
    let OwnLog { local, log, record, .. } = own;
    let ids = |record: &Record, open: bool| -> Vec<Position> {
        record.shares().iter().filter(|share| share.open == open).map(|share| share.id).collect()
    };
    let unused = unpinned(local, log, ids(record, true)).await;
    if !unused.is_empty() {
        own.commit(ForkCleanup::CloseShares(unused)).await;
    }
    // Only a listing made after a share was closed shows every pin that it will ever have.
    let mut has_dropped = false;
    if let Some(latest) = own.latest()
        && let closed = ids(&latest, false)
        && !closed.is_empty()
    {
        local.fence.mark_closed(log, &latest).await?;
        let unused = unpinned(local, log, closed).await;
        has_dropped = !unused.is_empty() && own.commit(ForkCleanup::DropShares(unused)).await;
    }
    if let Some(origin) = record.origin()
        && !record.inherits(log)
        && !awaits_siblings(own, origin, sets).await?
    {
        local.fence.unpin(origin, log, own.birth()).await?;
        own.commit(ForkCleanup::ForgetOrigin(own.birth().position)).await;
    }
    Ok(has_dropped)
}

/// Whether a repeat of the call that made a fork has more to make from its `origin`, and still can.
async fn awaits_siblings(
    own: &OwnLog<'_>,
    origin: &Origin,
    sets: &mut Sets,
) -> Result<bool, FenceError> {
    let Some(last) = own.record.machine().and_then(|it| it.last_sibling.as_deref()) else {
        return Ok(false);
    };
    let (set, fence) = ((last.clone(), origin.share), &own.local.fence);
    if let Some(&is_unfinished) = sets.get(&set) {
        return Ok(is_unfinished);
    }
    let is_born = match fence.log(LogName::machine(&last.name)).tail(Class::Background).await {
        Err(error) if error.is_damage() => true,
        tail => tail?.is_some_and(|tail| tail.record.epoch > last.after),
    };
    let is_unfinished = !is_born && fence.is_open(origin, Class::Background).await?;
    sets.insert(set, is_unfinished);
    Ok(is_unfinished)
}

/// Has a fork's pin list only the packs that the fork still reads, unless it `listed` those last time.
/// They only ever get fewer, so their number tells.
async fn narrow_pin(
    own: &OwnLog<'_>,
    listed: Option<(Birth, usize)>,
) -> Result<Option<(Birth, usize)>, FenceError> {
    let OwnLog { local, log, record, .. } = own;
    let origin = record.origin().filter(|origin| origin.parent.kind == log.kind);
    let Some(origin) = origin else { return Ok(None) };
    // A living parent keeps its share whole, so the write would be wasted. A row in another epoch may
    // be of a later machine with the parent's name. A volume's row does not tell its lives apart.
    let parents_epoch =
        local.gossip().get(&origin.parent).and_then(|row| Some(row.machine()?.epoch));
    if record.machine().is_some_and(|machine| parents_epoch == machine.receipt.parent_epoch) {
        return Ok(listed);
    }
    let Some(packs) = record.inherited_packs(log) else { return Ok(listed) };
    let now = Some((own.birth(), packs.len()));
    if now != listed && local.fence.narrow_own_pin(origin, log, own.birth(), packs).await? {
        let parent = Intent { log: origin.parent.clone(), position: origin.parent_birth };
        collect_ancestors(&local.env, &local.fence, parent);
    }
    Ok(now)
}

/// Those of the `shares` of `log` that are found to have no pin, in order. It stops at a failure.
async fn unpinned(local: &LocalIncarnation, log: &LogName, shares: Vec<Position>) -> Vec<Position> {
    let look = |share| async move { (share, local.fence.is_pinned(log, share).await) };
    let mut looks = stream::iter(shares).map(look).buffered(SHARES_AT_ONCE);
    let mut unpinned = Vec::new();
    while let Some((share, is_pinned)) = looks.next().await {
        match is_pinned {
            Ok(is_pinned) => unpinned.extend((!is_pinned).then_some(share)),
            Err(error) => {
                tracing::debug!(%log, %error, "cannot look at its forks");
                break;
            }
        }
    }
    unpinned
}

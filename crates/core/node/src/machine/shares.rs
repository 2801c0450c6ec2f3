//! Opening and closing the shares in a machine's or a volume's record. There is no I/O here.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_fence::fork::share_of_packs;
use roost_fence::log::Writer;
use roost_fence::record::{Birth, Machine, Origin, Share, Volume};
use roost_fence::volume_copy::VolumeCopy;
use roost_types::{Code, Name, Position, Result};

use crate::calls::ForkCleanup;
use crate::tuning::machine::MAX_SHARES;

/// The shares that must stay open, because their forks cannot have pinned them yet. Clones share it.
#[derive(Clone, Default)]
pub(super) struct AwaitedShares(Arc<Mutex<Vec<Weak<Position>>>>);

impl AwaitedShares {
    /// Has a `share` awaited until what this returns is dropped.
    pub fn hold(&self, share: Position) -> Arc<Position> {
        let (hold, mut holds) = (Arc::new(share), self.0.lock());
        holds.retain(|it| it.strong_count() > 0);
        holds.push(Arc::downgrade(&hold));
        hold
    }

    /// Keeps a `step` from closing any of them.
    pub fn spare_in(&self, step: &mut ForkCleanup) {
        if let ForkCleanup::CloseShares(ids) = step {
            let held = Vec::from_iter(self.0.lock().iter().filter_map(|it| Some(*it.upgrade()?)));
            ids.retain(|id| !held.contains(id));
        }
    }
}

/// The open one among `shares` that keeps what `new` would, or else `new` if there is room for it.
pub(super) fn choose(shares: &[Share], new: Share) -> Result<Share> {
    let is_same = |old: &&Share| old.open && old.packs == new.packs && old.inherits == new.inherits;
    match shares.iter().find(is_same) {
        Some(same) => Ok(same.clone()),
        None if shares.len() < MAX_SHARES => Ok(new),
        None => {
            let why = format!("a machine's forks may come from {MAX_SHARES} different moments");
            Err(Code::Unprocessable.because(why))
        }
    }
}

/// Adds a `chosen` share, unless it is there, to the `shares` of what had its `birth` in `writer`'s log.
pub(super) fn open(
    shares: &mut Vec<Share>,
    chosen: Share,
    birth: Birth,
    writer: &Writer,
) -> Origin {
    let parent = writer.log().name().clone();
    let origin = Origin { parent, parent_birth: birth.position, share: chosen.id };
    if !shares.contains(&chosen) {
        shares.push(chosen);
    }
    origin
}

/// Keeps the contents of `volume`, which `writer` is about to commit, for a copy.
pub(super) fn copy_of(volume: &mut Volume, writer: &Writer) -> Result<VolumeCopy> {
    let (log, position) = (writer.log().name(), writer.last().next());
    let new = share_of_packs(volume.data.packs(), volume.birth, log, position);
    let chosen = choose(&volume.shares, new)?;
    let origin = open(&mut volume.shares, chosen, volume.birth, writer);
    let Volume { size_mib, writes, .. } = *volume;
    Ok(VolumeCopy { size_mib, data: volume.data.clone(), writes, origin })
}

pub(super) fn check_has_volume(machine: &Machine, name: &Name) -> Result<()> {
    let why = || format!("machine {name} has no volume to copy, so fork it without `volume`");
    machine.settings.volume.as_ref().map(drop).ok_or_else(|| Code::Unprocessable.because(why()))
}

pub(super) fn clean_up(
    step: &ForkCleanup,
    birth: Birth,
    shares: &mut Vec<Share>,
    origin: &mut Option<Origin>,
) {
    match step {
        ForkCleanup::CloseShares(ids) => {
            shares.iter_mut().for_each(|it| it.open &= !ids.contains(&it.id));
        }
        ForkCleanup::DropShares(ids) => shares.retain(|it| !ids.contains(&it.id)),
        ForkCleanup::ForgetOrigin(of) => drop(origin.take_if(|_| birth.position == *of)),
        ForkCleanup::CloseShare(_) | ForkCleanup::DropShare(_) | ForkCleanup::OfVolume(..) => {}
    }
}

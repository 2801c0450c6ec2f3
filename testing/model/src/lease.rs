//! `roost_fence::{lease, watch, takeover}`: one lease, its holder, its crash monitor, whoever
//! watches it, and what listings and gossip say of it.
//!
//! Every time is a countdown in ticks, and an ETag is only "still the latest or not". So a lease
//! has few states however often it is renewed.

use crate::{Safeguard, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    state: LeaseState,
    /// For how many more ticks its holder relies on it.
    live_for: u8,
    holder: Holder,
    /// The version that a watcher has in hand.
    watch: Option<Watch>,
    /// The listing that a watcher may count its term from.
    listing: Option<Listing>,
    /// Whether gossip says that it has ended. A listing that lacks it is enough to start that.
    is_rumoured_ended: bool,
    /// Whether its holder's process is gone. A renewal that it had sent may still land.
    has_exited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum LeaseState {
    Held,
    Revoked,
    Ended,
    /// Deleted, which every reader takes for ended.
    Removed,
}

/// A renewal carries what is left of a term counted from before it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Holder {
    Idle,
    Sent(u8),
    Landed(u8),
    Resigning,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Watch {
    ticks_to_wait: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Listing {
    ticks_to_wait: u8,
    is_answered: bool,
    /// Whether the version that it showed is still the latest.
    is_current: bool,
}

/// Something that happens to a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    SendRenewal,
    RenewalLands,
    HearAnswer,
    /// The holder reads the lease back, which gains it no time.
    LoseAnswer,
    StopToResign,
    ResignationLands,
    Look,
    Revoke,
    End,
    SendListing,
    ListingAnswered,
    /// A listing lacks the lease, whatever its standing, and gossip spreads that.
    Rumour,
    Remove,
    Exit,
    MonitorEnds,
}

impl Event {
    /// What its holder and its watchers do.
    pub const USUAL: [Self; 9] = [
        Self::SendRenewal,
        Self::RenewalLands,
        Self::HearAnswer,
        Self::LoseAnswer,
        Self::StopToResign,
        Self::ResignationLands,
        Self::Look,
        Self::Revoke,
        Self::End,
    ];
    /// The other ways in which hosts come to act on its end.
    pub const SHORTCUTS: [Self; 6] = [
        Self::SendListing,
        Self::ListingAnswered,
        Self::Rumour,
        Self::Remove,
        Self::Exit,
        Self::MonitorEnds,
    ];
}

impl Lease {
    pub fn new(term: u8) -> Self {
        Self {
            state: LeaseState::Held,
            live_for: term,
            holder: Holder::Idle,
            watch: None,
            listing: None,
            is_rumoured_ended: false,
            has_exited: false,
        }
    }

    /// The worst that wrong clocks can do: others find it ended while its holder relies on it.
    pub fn worthless() -> Self {
        Self { state: LeaseState::Ended, ..Self::new(1) }
    }

    pub fn is_live(&self) -> bool {
        self.live_for > 0 && !self.has_exited
    }

    /// What a read of the lease shows.
    pub fn has_ended(&self) -> bool {
        matches!(self.state, LeaseState::Ended | LeaseState::Removed)
    }

    /// Whether a host would act on its end. With `rule` upheld, it has read the lease itself.
    pub fn counts_as_ended(&self, world: &World, rule: Safeguard) -> bool {
        self.has_ended() || self.is_rumoured_ended && !world.upholds(rule)
    }

    pub fn tick(&mut self) {
        self.live_for = self.live_for.saturating_sub(1);
        if let Holder::Sent(left) | Holder::Landed(left) = &mut self.holder {
            *left = left.saturating_sub(1);
        }
        if let Some(watch) = &mut self.watch {
            watch.ticks_to_wait = watch.ticks_to_wait.saturating_sub(1);
        }
        if let Some(listing) = &mut self.listing {
            listing.ticks_to_wait = listing.ticks_to_wait.saturating_sub(1);
        }
    }

    /// None if `event` cannot happen now.
    pub fn apply(&mut self, world: &World, term: u8, event: Event) -> Option<()> {
        let is_held = self.state == LeaseState::Held;
        match (event, self.holder) {
            (Event::SendRenewal, Holder::Idle) if !self.has_exited => {
                self.holder = Holder::Sent(term)
            }
            (Event::RenewalLands, Holder::Sent(left))
                if is_held || !world.upholds(Safeguard::ConditionalRenewal) =>
            {
                self.holder = Holder::Landed(left);
                self.write(world, LeaseState::Held);
            }
            (Event::HearAnswer, Holder::Landed(left)) => {
                self.live_for = if world.upholds(Safeguard::CountFromSend) { left } else { term };
                self.holder = Holder::Idle;
            }
            (Event::LoseAnswer, Holder::Landed(_)) => self.holder = Holder::Idle,
            (Event::StopToResign, Holder::Idle) => {
                self.holder = Holder::Resigning;
                if world.upholds(Safeguard::StopBeforeResigning) {
                    self.live_for = 0;
                }
            }
            (Event::ResignationLands, Holder::Resigning) if self.state != LeaseState::Removed => {
                self.write(world, LeaseState::Ended)
            }
            (Event::Look, _) if self.watch.is_none() && !self.has_ended() => {
                let waits = is_held || world.upholds(Safeguard::WaitOutRevocation);
                let compares = world.upholds(Safeguard::ListedVersionMatches);
                let listing =
                    self.listing.take().filter(|it| it.is_answered && (it.is_current || !compares));
                let left = listing.map_or(term, |listing| listing.ticks_to_wait);
                self.watch = Some(Watch { ticks_to_wait: if waits { left } else { 0 } });
            }
            (Event::Revoke, _) if is_held => self.write(world, LeaseState::Revoked),
            (Event::End, _) if self.watch?.ticks_to_wait == 0 => {
                self.write(world, LeaseState::Ended)
            }
            _ => return self.apply_shortcut(world, term, event),
        }
        Some(())
    }

    fn apply_shortcut(&mut self, world: &World, term: u8, event: Event) -> Option<()> {
        match event {
            Event::SendListing if self.listing.is_none() && !self.has_ended() => {
                self.listing =
                    Some(Listing { ticks_to_wait: term, is_answered: false, is_current: false });
            }
            Event::ListingAnswered => {
                let listing = self.listing.as_mut().filter(|listing| !listing.is_answered)?;
                (listing.is_answered, listing.is_current) = (true, true);
                if world.upholds(Safeguard::CountFromListingsAnswer) {
                    listing.ticks_to_wait = term;
                }
            }
            Event::Rumour if !self.is_rumoured_ended => self.is_rumoured_ended = true,
            Event::Remove if self.counts_as_ended(world, Safeguard::RemoverReadsTheLease) => {
                self.write(world, LeaseState::Removed);
            }
            Event::Exit if !self.has_exited => self.has_exited = true,
            Event::MonitorEnds
                if !self.has_ended()
                    && (self.has_exited || !world.upholds(Safeguard::MonitorAwaitsExit)) =>
            {
                self.write(world, LeaseState::Ended);
            }
            _ => return None,
        }
        Some(())
    }

    /// A new version. The watcher's `If-Match` can only fail now, so it has to look again.
    fn write(&mut self, world: &World, state: LeaseState) {
        self.state = state;
        if let Some(listing) = &mut self.listing {
            listing.is_current = false;
        }
        if world.upholds(Safeguard::ConditionalEnding) {
            self.watch = None;
        }
    }
}

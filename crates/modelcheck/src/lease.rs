//! `roost_fence::lease` and `watch`: one lease, its holder, and whoever watches it.
//!
//! Every time is a countdown in ticks, and an ETag is only "still the latest or not". So a lease
//! has few states however often it is renewed.

use crate::{Safeguard, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    standing: Standing,
    /// For how many more ticks its holder relies on it.
    live_for: u8,
    holder: Holder,
    /// The version that a watcher has in hand.
    watch: Option<Watch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Standing {
    Held,
    Revoked,
    Ended,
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
}

impl Event {
    pub const ALL: [Self; 9] = [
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
}

impl Lease {
    pub fn new(term: u8) -> Self {
        Self { standing: Standing::Held, live_for: term, holder: Holder::Idle, watch: None }
    }

    /// The worst that wrong clocks can do: others find it ended while its holder relies on it.
    pub fn worthless() -> Self {
        Self { standing: Standing::Ended, ..Self::new(1) }
    }

    pub fn is_live(&self) -> bool {
        self.live_for > 0
    }

    pub fn has_ended(&self) -> bool {
        self.standing == Standing::Ended
    }

    pub fn tick(&mut self) {
        self.live_for = self.live_for.saturating_sub(1);
        if let Holder::Sent(left) | Holder::Landed(left) = &mut self.holder {
            *left = left.saturating_sub(1);
        }
        if let Some(watch) = &mut self.watch {
            watch.ticks_to_wait = watch.ticks_to_wait.saturating_sub(1);
        }
    }

    /// None if `event` cannot happen now.
    pub fn apply(&mut self, world: &World, term: u8, event: Event) -> Option<()> {
        let is_held = self.standing == Standing::Held;
        match (event, self.holder) {
            (Event::SendRenewal, Holder::Idle) => self.holder = Holder::Sent(term),
            (Event::RenewalLands, Holder::Sent(left))
                if is_held || !world.upholds(Safeguard::ConditionalRenewal) =>
            {
                self.holder = Holder::Landed(left);
                self.write(world, Standing::Held);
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
            (Event::ResignationLands, Holder::Resigning) => self.write(world, Standing::Ended),
            (Event::Look, _) if self.watch.is_none() && !self.has_ended() => {
                let waits = is_held || world.upholds(Safeguard::WaitOutRevocation);
                self.watch = Some(Watch { ticks_to_wait: if waits { term } else { 0 } });
            }
            (Event::Revoke, _) if is_held => self.write(world, Standing::Revoked),
            (Event::End, _) if self.watch?.ticks_to_wait == 0 => self.write(world, Standing::Ended),
            _ => return None,
        }
        Some(())
    }

    /// A new version. The watcher's `If-Match` can only fail now, so it has to look again.
    fn write(&mut self, world: &World, standing: Standing) {
        self.standing = standing;
        if world.upholds(Safeguard::ConditionalEnding) {
            self.watch = None;
        }
    }
}

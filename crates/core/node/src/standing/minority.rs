//! Decides that clients should go to other hosts: a strictly larger group cannot reach this one, and is
//! alive at this moment. This module does no I/O.
//!
//! That is not the decision to resign. A resignation moves machines, so it needs a group with room, and is
//! slow to be taken back. This moves only clients, so room does not count, and it must end as soon as
//! the larger group falls silent, or a balancer would be left with no host.

use std::collections::BTreeMap;

use roost_fence::lease::LeaseRecord;
use roost_types::{IncarnationId, Instant};

use super::Standing;
use super::cut_off::CutOff;
use super::roll_call::RollCall;
use crate::tuning::standing::{GROUP_IS_SHOWN_EVERY, WRITE_MAY_BE_LATE_BY};

/// What a host knows of larger groups, whatever room they have.
#[derive(Default)]
pub(super) struct Minority {
    cut_off: CutOff,
    /// The number of each unreached host's lease, when it was last read.
    numbers: BTreeMap<IncarnationId, u64>,
    last_write: Option<Write>,
}

/// The latest write that has been seen of a lease which shows a larger group.
struct Write {
    holder: IncarnationId,
    next_due: Instant,
    /// Whether the next is known to be missing. Only a read can tell, so a slow bucket does not.
    is_last: bool,
}

impl Minority {
    pub fn holds(&self) -> bool {
        self.cut_off.standing() == Standing::CutOff
            && self.last_write.as_ref().is_some_and(|write| !write.is_last)
    }

    /// Takes in the state of the roll call, and returns the leases to read in this round.
    pub fn on_round(
        &mut self,
        now: Instant,
        roll_call: &RollCall,
        is_searching: bool,
    ) -> Vec<IncarnationId> {
        self.cut_off.on_round(now, roll_call);
        if roll_call.is_in_majority() {
            *self = Self::default();
            return Vec::new();
        }
        let unreached = roll_call.unreached();
        self.numbers.retain(|id, _| unreached.binary_search(id).is_ok());
        let mut leases = Vec::new();
        if is_searching {
            leases = self.cut_off.leases_to_read(roll_call);
        }
        if self.cut_off.standing() == Standing::CutOff
            && let Some(Write { holder, next_due, .. }) = self.last_write
        {
            leases.push(holder);
            // If only the caller has died, the next in order calls the roll in its place.
            leases.extend(unreached.iter().find(|&&id| id != holder).filter(|_| now > next_due));
        }
        leases
    }

    /// Takes in the lease of `holder`, or None if it has ended, from a read that `began` then.
    pub fn on_lease(
        &mut self,
        began: Instant,
        now: Instant,
        roll_call: &RollCall,
        holder: IncarnationId,
        lease: Option<&LeaseRecord>,
    ) {
        let group = lease.and_then(|it| it.group.or(it.full_group));
        self.cut_off.on_lease(now, roll_call, holder, group);
        if let Some(lease) = lease
            && self.numbers.insert(holder, lease.number).is_some_and(|it| it != lease.number)
            && group.is_some_and(|it| roll_call.is_outnumbered_by(it.size))
        {
            let next_due = now + lease.renewal_interval().min(GROUP_IS_SHOWN_EVERY);
            self.last_write = Some(Write { holder, next_due, is_last: false });
        } else if let Some(write) = self.last_write.as_mut().filter(|it| it.holder == holder) {
            write.is_last = began >= write.next_due + WRITE_MAY_BE_LATE_BY;
        }
    }
}

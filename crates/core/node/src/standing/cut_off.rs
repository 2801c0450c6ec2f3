//! Decides that a strictly larger group lives, and cannot reach this host. This module does no I/O.
//!
//! A roll call cannot tell that: the hosts that do not answer may be dead, or each alone. So a host
//! that is in no majority reads their leases, in which each caller shows the size of its group.
//! A group counts only once its lease has been seen to show a *new* call, which proves it alive.
//!
//! ```text
//!            in no majority           a larger group           it has lasted
//! Settled ─────────────────► Doubting ─────────────► Outnumbered ───────────► CutOff
//!    ▲                        │   ▲                       │                      │
//!    └────────────────────────┘   └───────────────────────┴──────────────────────┘
//!      in a majority, from any       the group is gone, in reach, or no larger
//! ```

use std::collections::BTreeMap;

use roost_fence::lease::Group;
use roost_types::{IncarnationId, Instant};

use super::Standing;
use super::roll_call::RollCall;
use crate::tuning::standing::{FORGET_GROUP_AFTER, OUTNUMBERED_FOR};

/// What a host knows of the groups that it is not in. It is None while the host is in a majority.
#[derive(Clone, Default)]
pub(super) struct CutOff(Option<Doubt>);

#[derive(Clone)]
struct Doubt {
    since: Instant,
    /// The call that each unreached host's lease showed when it was last read.
    calls: BTreeMap<IncarnationId, u32>,
    /// The host whose lease last showed a larger group. It is read again and again.
    lead: Option<IncarnationId>,
    /// How far the search for such a host has got among the unreached.
    searched: usize,
    larger: Option<LargerGroup>,
}

#[derive(Clone, Copy)]
struct LargerGroup {
    size: u32,
    first_seen: Instant,
    last_seen: Instant,
    has_lasted: bool,
}

impl CutOff {
    pub fn standing(&self) -> Standing {
        match self.0.as_ref().and_then(|doubt| doubt.larger) {
            None => Standing::Good,
            Some(LargerGroup { has_lasted: false, .. }) => Standing::Outnumbered,
            Some(LargerGroup { has_lasted: true, .. }) => Standing::CutOff,
        }
    }

    /// Takes in the state of the roll call, once in each round.
    pub fn on_round(&mut self, now: Instant, roll_call: &RollCall) {
        if roll_call.is_in_majority() {
            self.0 = None;
            return;
        }
        let doubt = self.0.get_or_insert_with(|| Doubt {
            since: now,
            calls: BTreeMap::new(),
            lead: None,
            searched: 0,
            larger: None,
        });
        doubt.larger.take_if(|larger| {
            now - larger.last_seen > FORGET_GROUP_AFTER || !roll_call.is_outnumbered_by(larger.size)
        });
    }

    /// The leases to read after a call, which are two at most. The first of the unreached hosts is
    /// the caller of its group, and most often that is the group to look for.
    pub fn leases_to_read(&mut self, roll_call: &RollCall) -> Vec<IncarnationId> {
        let Some(doubt) = &mut self.0 else { return Vec::new() };
        let unreached = roll_call.unreached();
        let is_unreached = |id: &IncarnationId| unreached.binary_search(id).is_ok();
        doubt.calls.retain(|id, _| is_unreached(id));
        let other = doubt.lead.filter(is_unreached).or_else(|| {
            doubt.searched += 1;
            Some(unreached[doubt.searched.checked_rem(unreached.len())?])
        });
        let mut leases: Vec<_> = unreached.first().copied().into_iter().chain(other).collect();
        leases.dedup();
        leases
    }

    /// Takes in the group that the lease of `holder` shows.
    pub fn on_lease(
        &mut self,
        now: Instant,
        roll_call: &RollCall,
        holder: IncarnationId,
        group: Option<Group>,
    ) {
        let Some(doubt) = &mut self.0 else { return };
        let is_new = group.is_some_and(|group| {
            doubt.calls.insert(holder, group.call).is_some_and(|before| before != group.call)
        });
        let Some(Group { size, .. }) = group.filter(|it| roll_call.is_outnumbered_by(it.size))
        else {
            // Once a host has resigned, one poor count does not bring it back to resign again.
            if doubt.lead.take_if(|lead| *lead == holder).is_some() {
                doubt.larger.take_if(|larger| !larger.has_lasted);
            }
            return;
        };
        doubt.lead.get_or_insert(holder);
        if is_new {
            doubt.lead = Some(holder);
            let first_seen = doubt.larger.map_or(now, |larger| larger.first_seen);
            let (shortest, longest) = OUTNUMBERED_FOR.into_inner();
            let has_lasted =
                now - first_seen >= (first_seen - doubt.since).clamp(shortest, longest);
            doubt.larger = Some(LargerGroup { size, first_seen, last_seen: now, has_lasted });
        }
    }
}

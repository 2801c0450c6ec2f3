//! Whether any host may still accept the tokens of a project that has been deleted.
//!
//! A host that answers has checked them against the bucket. For any other, its lease shows for how
//! long it may go on trusting its replica.

use std::future::ready;
use std::time::Duration;

use futures::{StreamExt, stream};
use roost_fence::lease::LeaseRecord;
use roost_fence::tuning::MAX_RECORDED_RIDE_OUT;
use roost_store::Class;
use roost_types::{Code, IncarnationId, Name, Result};

use super::Node;
use crate::calls::Call;
use crate::handler::call_on;
use crate::tuning::api::{STATUS_TIMEOUT, TOKEN_TRUST, revocation_known_within};
use crate::tuning::events::{CLOCK_SKEW_MS, HOSTS_ASKED_AT_ONCE};

fn after(unix_ms: u64, span: Duration) -> u64 {
    unix_ms + span.as_millis() as u64
}

#[roost_types::boxed]
impl Node {
    /// Refuses for as long as some host may accept a token of the project that was deleted at that date.
    pub(super) async fn check_revocations_are_known(
        &self,
        name: &Name,
        freed_unix_ms: u64,
    ) -> Result<()> {
        let latest_unix_ms = after(freed_unix_ms, revocation_known_within(MAX_RECORDED_RIDE_OUT));
        if latest_unix_ms <= self.unix_time_ms() {
            return Ok(());
        }
        let local = self.local();
        let leases = self.in_time(local.membership.list_leases(Class::Waiting)).await?;
        let known_at = |id| async move {
            if self.has_read_tokens(id, name).await {
                return 0;
            }
            match self.in_time(self.host.fence.read_lease(id, Class::Waiting)).await {
                Ok(lease) => lease.map_or(0, |it| self.trust_ends(&it.record, freed_unix_ms)),
                Err(_) => latest_unix_ms,
            }
        };
        let hosts = stream::iter(Vec::from_iter(leases.keys().copied()));
        let dates = hosts.map(known_at).buffer_unordered(HOSTS_ASKED_AT_ONCE);
        let known_unix_ms = dates.fold(0, |latest: u64, date| ready(latest.max(date))).await;
        match known_unix_ms.saturating_sub(self.unix_time_ms()).div_ceil(1000) {
            0 => Ok(()),
            left_s => Err(Code::Unavailable.because(format!(
                "some host may not know yet that the last project {name} was deleted; its name is \
                 free in {left_s} s at the latest"
            ))),
        }
    }

    /// Whether the incarnation `id` has now checked the tokens of the project `name`.
    async fn has_read_tokens(&self, id: IncarnationId, name: &Name) -> bool {
        let (local, gossip) = (self.local(), &self.host.gossip);
        let Some(member) = gossip.member(id).filter(|_| !gossip.has_ended(id)) else {
            return false;
        };
        let deadline = self.deadline().min(self.env().now() + STATUS_TIMEOUT);
        let call = Call::ReadTokens(name.clone());
        let asking = Box::pin(call_on(&local, &member.incarnation, call, deadline));
        self.env().timeout_at(deadline, asking).await.is_ok_and(|answer| answer.is_ok())
    }

    /// From which date the holder of `lease` refuses a token that was revoked before `revoked_unix_ms`.
    fn trust_ends(&self, lease: &LeaseRecord, revoked_unix_ms: u64) -> u64 {
        let while_held = after(revoked_unix_ms, revocation_known_within(lease.ride_out()));
        // A successor has a lease of its own, and is asked in its own name.
        let is_replaced = || self.local().membership.successor(&lease.incarnation).is_some();
        match lease.ended_unix_ms {
            None => while_held,
            Some(_) if lease.is_last || is_replaced() => 0,
            Some(ended_unix_ms) => {
                while_held.min(after(ended_unix_ms + CLOCK_SKEW_MS, TOKEN_TRUST))
            }
        }
    }
}

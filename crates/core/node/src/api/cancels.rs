//! Bringing a client's cancel to whichever host serves its call. A call is known by a hash.

use super::Node;
use crate::calls::Call;

#[roost_types::boxed]
impl Node {
    /// Tells the hosts that can be reached that `call` is cancelled.
    pub async fn announce_cancel(&self, call: [u8; 16]) {
        self.host.cancels.note(call, self.env().now());
        self.tell_peers(Call::Cancelled(call)).await;
    }

    /// Completes once `call` is cancelled. If no earlier call can have had its hash, a cancel that has
    /// overtaken it counts too.
    pub fn until_cancelled(
        &self,
        call: [u8; 16],
        is_unique: bool,
    ) -> impl Future<Output = ()> + use<> {
        let (host, now) = (self.host.clone(), self.env().now());
        async move { host.cancels.until(call, (!is_unique).then_some(now), now).await }
    }
}

//! A call's way through the limiter, for one attempt after another.

use roost_types::Instant;

use crate::call::Call;
use crate::limiter::{Priority, Scope};
use crate::tuning::SLOW_CALL;
use crate::{Bucket, Permit, Work};

/// What a call keeps between its attempts.
pub(crate) struct Admission {
    /// Its position under the rate limits.
    priority: Priority,
    /// Its room on the link, if it is a transfer.
    room: Option<Permit>,
    /// Until when it may queue and be retried. The wait for room on the link does not count.
    pub deadline: Instant,
}

/// What an attempt holds of its folder's limit and the host's.
pub(crate) type Permits = [Option<Permit>; 2];

#[roost_types::boxed]
impl Admission {
    pub fn new(bucket: &Bucket, call: Call<'_>) -> Self {
        let priority = bucket.limiter().next_priority(call.queueing_class());
        Self { priority, room: None, deadline: bucket.env.now() + call.max_wait() }
    }

    /// Waits until the next attempt may be sent. None if it is shed. A call waits for its own
    /// folder first, so that it holds nothing meanwhile which other folders' calls need.
    pub async fn admit(&mut self, bucket: &Bucket, call: Call<'_>) -> Option<Permits> {
        let of_folder = self.pass(Scope::Folder(call.folder), bucket, call).await?;
        if let Some(work) = call.work().filter(|_| self.room.is_none()) {
            let (limiter, queued) = (bucket.limiter(), bucket.env.now());
            let priority = Priority { class: call.class, ..self.priority };
            self.room = Some(limiter.admit_at(priority, work, call.size_bytes).await);
            // This one was made before the link proved narrow, and will hold up the lease. So the link
            // is left free for a renewal first.
            let is_too_large = |max_bytes| call.size_bytes > 2 * max_bytes;
            if work == Work::Upload && limiter.max_upload_bytes().is_some_and(is_too_large) {
                bucket.env.sleep(SLOW_CALL).await;
            }
            self.deadline = self.deadline + (bucket.env.now() - queued);
        }
        Some([of_folder, self.pass(Scope::Host, bucket, call).await?])
    }

    async fn pass(&self, scope: Scope, bucket: &Bucket, call: Call<'_>) -> Option<Option<Permit>> {
        let (env, meter) = (&bucket.env, bucket.meters.of(call.operation, call.class));
        let (queued, admitted) = (env.now(), bucket.limiter().admit_call(scope, self.priority));
        let permit = env.timeout_at(self.deadline, admitted).await.ok().and_then(Result::ok);
        meter.queued_us.increment((env.now() - queued).as_micros() as u64);
        meter.shed.increment(permit.is_none().into());
        permit
    }

    /// Has the next attempt queue for room on the link again.
    pub fn queue_again(&mut self) {
        self.room = None;
    }

    /// Gives up the room of a transfer that the store has turned away, which says nothing of the link.
    pub fn leave_link(&mut self) {
        if let Some(mut room) = self.room.take() {
            room.shrink_to(0);
        }
    }
}

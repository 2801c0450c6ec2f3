//! The pool of idle connections to one guest, and the limit on its concurrent requests.

use roost_node::{GuestQueue, MAX_GUEST_CONCURRENCY, Permit, QueueTicket, Standing};
use roost_types::{Env, Instant, Result};
use tokio::sync::Notify;

use super::agent;
use super::forward::RequestHead;
use super::kept::KeptConnections;
use crate::tuning::{EVICTION_INTERVAL, MAX_INPUT_CONCURRENCY};

/// The idle connections to one guest. They are dropped when the guest is.
pub struct GuestPool {
    pub connections: KeptConnections,
    agent: Lane,
    /// Input waits until its command reads it, so it must not shut out the signal that would end that.
    agent_input: Lane,
    /// An upload waits for as long as its client likes.
    agent_uploads: Lane,
    /// A command waits only briefly for its reader to come back, so that must not queue behind new commands.
    agent_readers: Lane,
    with_token: Lane,
    without_token: Lane,
}

/// The way in for one kind of a guest's requests. A long poll counts against the bound for as long as it
/// likes, so strangers must not share a lane with the machine's owner, nor a server with the agent.
pub struct Lane {
    queue: GuestQueue,
    /// The requests that the guest has wait on this, oldest first.
    eviction: Notify,
}

impl Lane {
    /// Waits until the guest may be given another request.
    ///
    /// Writes to a stalled volume would fill the lane, and shut out the requests that need no
    /// bucket. The host cannot tell the two apart, so each newcomer then evicts the oldest.
    pub async fn admit<'a>(
        &'a self,
        env: &'a Env,
        permit: &'a Permit,
        port: Option<u16>,
        deadline: Instant,
    ) -> Result<QueueTicket<'a>> {
        let evict = async {
            loop {
                if permit.is_volume_stalled() && self.queue.is_full() {
                    self.eviction.notify_one();
                }
                env.sleep(EVICTION_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            admitted = self.queue.admit(env, permit, port, deadline) => admitted,
            never = evict => never,
        }
    }

    /// Completes when a request that the guest has must make room for another.
    pub async fn evicted(&self, permit: &Permit) {
        loop {
            self.eviction.notified().await;
            if permit.is_volume_stalled() {
                return;
            }
        }
    }
}

impl GuestPool {
    pub fn lane(&self, request: &RequestHead, standing: Standing) -> &Lane {
        match (request.port, standing) {
            (_, Standing::Stranger) => &self.without_token,
            (agent::PORT, _) if agent::is_input(request) => &self.agent_input,
            (agent::PORT, _) if agent::is_upload(request) => &self.agent_uploads,
            (agent::PORT, _) if agent::is_readers(request) => &self.agent_readers,
            (agent::PORT, _) => &self.agent,
            _ => &self.with_token,
        }
    }
}

impl Default for GuestPool {
    fn default() -> Self {
        let lane = |bound| Lane { queue: GuestQueue::new(bound), eviction: Notify::new() };
        Self {
            connections: KeptConnections::default(),
            agent: lane(MAX_GUEST_CONCURRENCY),
            agent_input: lane(MAX_INPUT_CONCURRENCY),
            agent_uploads: lane(MAX_GUEST_CONCURRENCY),
            agent_readers: lane(MAX_GUEST_CONCURRENCY),
            with_token: lane(MAX_GUEST_CONCURRENCY),
            without_token: lane(MAX_GUEST_CONCURRENCY),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use roost_node::{Credential, GuestActivity, GuestGauge, REQUEST_DEADLINE};
    use roost_types::TokioTimeRuntime;

    use super::super::forward::Framing;
    use super::*;

    /// A guest that has no limit but the bounds.
    struct Opaque;

    impl GuestGauge for Opaque {
        fn cpus(&self) -> Option<u32> {
            None
        }

        fn cpu_time(&self) -> Duration {
            Duration::ZERO
        }

        fn activity(&self) -> GuestActivity {
            GuestActivity::Busy
        }
    }

    #[tokio::test]
    async fn calls_that_wait_for_commands_or_for_bodies_leave_room_for_those_that_end_them() {
        let (env, pool) = (Env::new(TokioTimeRuntime::seeded(0)), GuestPool::default());
        let enter = |line: &str| {
            let request = RequestHead {
                id: roost_types::TraceId(0),
                machine: "vole".parse().unwrap(),
                port: agent::PORT,
                credential: Credential::Operator,
                bytes: format!("{line} HTTP/1.1\r\n\r\n").into(),
                framing: Framing::Chunked,
                conditions: Default::default(),
            };
            let (queue, deadline) =
                (&pool.lane(&request, Standing::Holder).queue, env.now() + REQUEST_DEADLINE);
            let ticket = queue.admit(&env, &Opaque, request.port, deadline).now_or_never();
            ticket.map(std::mem::forget).is_some()
        };
        assert!((0..roost_agent::MAX_RUNNING).all(|_| enter("POST /process.Process/SendInput")));
        for call in ["SendInput", "StreamInput", "CloseStdin"] {
            while enter(&format!("POST /process.Process/{call}")) {}
        }
        assert!(enter("POST /files"));
        while enter("POST /files?path=a") {}
        for call in ["Start", "SendSignal", "Acknowledge"] {
            assert!(enter(&format!("POST /process.Process/{call}")));
        }
        assert!(enter("GET /files?path=a"));
        while enter("POST /process.Process/Start") {}
        assert!(
            enter("POST /process.Process/Connect") && enter("POST /process.Process/Acknowledge")
        );
    }
}

//! The pool of idle connections to one guest, and the limit on its concurrent requests.

use roost_node::{Credential, GuestQueue, MAX_GUEST_CONCURRENCY, Permit};
use roost_types::Env;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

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
    with_token: Lane,
    without_token: Lane,
}

/// The limit on one kind of a guest's requests. A long poll keeps its place for as long as it
/// likes, so strangers must not share a limit with the machine's owner, nor a server with the agent.
pub struct Lane {
    /// The requests that wait for a place or for a connection.
    pub queue: GuestQueue,
    /// A request holds one of these until its response begins.
    concurrency: Semaphore,
    /// The requests that the guest has wait on this, oldest first.
    eviction: Notify,
}

impl Lane {
    /// Waits until the guest may be given another request.
    ///
    /// Writes to a stalled volume would fill the limit, and shut out the requests that need no
    /// bucket. The host cannot tell the two apart, so each newcomer then evicts the oldest.
    pub async fn admit(&self, env: &Env, permit: &Permit) -> SemaphorePermit<'_> {
        let evict = async {
            loop {
                if permit.is_volume_stalled() {
                    self.eviction.notify_one();
                }
                env.sleep(EVICTION_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            admitted = self.concurrency.acquire() => admitted.expect("it is never closed"),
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
    pub fn lane(&self, request: &RequestHead) -> &Lane {
        match (request.port, request.credential) {
            (_, Credential::None) => &self.without_token,
            (agent::PORT, _) if agent::is_input(request) => &self.agent_input,
            (agent::PORT, _) if agent::is_upload(request) => &self.agent_uploads,
            (agent::PORT, _) => &self.agent,
            _ => &self.with_token,
        }
    }
}

impl Default for GuestPool {
    fn default() -> Self {
        let lane = |places| Lane {
            queue: GuestQueue::default(),
            concurrency: Semaphore::new(places),
            eviction: Notify::new(),
        };
        Self {
            connections: KeptConnections::default(),
            agent: lane(MAX_GUEST_CONCURRENCY),
            agent_input: lane(MAX_INPUT_CONCURRENCY),
            agent_uploads: lane(MAX_GUEST_CONCURRENCY),
            with_token: lane(MAX_GUEST_CONCURRENCY),
            without_token: lane(MAX_GUEST_CONCURRENCY),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::forward::Framing;
    use super::*;

    #[test]
    fn calls_that_wait_for_commands_or_for_bodies_leave_room_for_those_that_end_them() {
        let pool = GuestPool::default();
        let enter = |line: &str| {
            let request = RequestHead {
                id: roost_types::TraceId(0),
                machine: "vole".parse().unwrap(),
                port: agent::PORT,
                credential: Credential::Operator,
                bytes: format!("{line} HTTP/1.1\r\n\r\n").into(),
                framing: Framing::Chunked,
            };
            pool.lane(&request).concurrency.try_acquire().map(SemaphorePermit::forget).is_ok()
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
    }
}

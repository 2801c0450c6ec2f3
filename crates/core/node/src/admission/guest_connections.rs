//! The connections to one guest that carry no request just now.
//!
//! A new connection costs many servers more than a request does, since they start a thread for it.
//! So a connection that comes free goes to a request that still waits for one of its kind. A server that is
//! slow to accept then works a backlog off over the few connections that it has. One that accepts
//! readily gets all that are asked for, so no long poll keeps another request waiting.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_types::{Env, Instant, Task};
use tokio::sync::oneshot;

use crate::tuning::admission::MAX_GUEST_CONCURRENCY;

/// A guest's free connections, and the requests that wait for one. `K` is a connection's kind, such
/// as its port and protocol.
pub struct GuestConnections<K, C>(Arc<Mutex<State<K, C>>>);

struct State<K, C> {
    idle: Vec<Idle<K, C>>,
    /// What each request that is trying to connect needs, oldest first.
    connecting: VecDeque<(K, oneshot::Sender<C>)>,
}

struct Idle<K, C> {
    kind: K,
    connection: C,
    /// When the connection has been idle for too long, and the task that then closes it.
    expiry: Option<(Instant, Task)>,
}

impl<K: Copy + Eq + Send + 'static, C: Send + 'static> GuestConnections<K, C> {
    /// Gives a connection of this `kind`, and whether it is new. It does `connect` only if none is idle,
    /// and gives that up if one comes free first.
    pub async fn take_or<E>(
        &self,
        kind: K,
        connect: impl Future<Output = Result<C, E>>,
    ) -> Result<(C, bool), E> {
        let freed = {
            let mut state = self.0.lock();
            if let Some(newest) = state.idle.iter().rposition(|idle| idle.kind == kind) {
                return Ok((state.idle.remove(newest).connection, false));
            }
            let (sender, freed) = oneshot::channel();
            state.connecting.retain(|(_, sender)| !sender.is_closed());
            state.connecting.push_back((kind, sender));
            freed
        };
        tokio::select! {
            biased;
            Ok(connection) = freed => Ok((connection, false)),
            connection = connect => Ok((connection?, true)),
        }
    }

    /// Takes back a connection that has come free, and closes it once it has been idle for `limit`.
    pub fn put(&self, env: &Env, kind: K, connection: C, limit: Option<Duration>) {
        let mut state = self.0.lock();
        let Some(connection) = state.pass_on(kind, connection) else { return };
        if state.idle.len() == MAX_GUEST_CONCURRENCY / 2 {
            state.idle.remove(0);
        }
        let expiry = limit.map(|limit| self.expiry_at(env, env.now() + limit));
        state.idle.push(Idle { kind, connection, expiry });
    }

    /// Closes the idle connections that are `unwanted`.
    pub fn close_idle(&self, unwanted: impl Fn(K, &C) -> bool) {
        self.0.lock().idle.retain(|idle| !unwanted(idle.kind, &idle.connection));
    }

    fn expiry_at(&self, env: &Env, at: Instant) -> (Instant, Task) {
        let (due, state) = (env.sleep_until(at), Arc::downgrade(&self.0));
        let expire = async move {
            due.await;
            let is_due = |idle: &Idle<K, C>| idle.expiry.as_ref().is_some_and(|it| it.0 <= at);
            state.upgrade().inspect(|state| state.lock().idle.retain(|idle| !is_due(idle)));
        };
        (at, env.spawn_owned(expire))
    }
}

impl<K: Eq, C> State<K, C> {
    /// Gives `connection` to a request that waits, or else returns it. The oldest request is left to
    /// finish its handshake. Otherwise a server that answers quickly could never get more connections.
    fn pass_on(&mut self, kind: K, mut connection: C) -> Option<C> {
        loop {
            self.connecting.retain(|(_, sender)| !sender.is_closed());
            let second =
                (0..self.connecting.len()).filter(|&at| self.connecting[at].0 == kind).nth(1);
            let Some((_, sender)) = second.and_then(|at| self.connecting.remove(at)) else {
                return Some(connection);
            };
            connection = sender.send(connection).err()?;
        }
    }
}

impl<K, C> Default for GuestConnections<K, C> {
    fn default() -> Self {
        Self(Arc::new(State { idle: Vec::new(), connecting: VecDeque::new() }.into()))
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use roost_types::TokioTimeRuntime;

    use super::*;

    #[tokio::test]
    async fn a_freed_connection_goes_to_the_oldest_request_that_waits_behind_a_handshake() {
        let (env, connections) =
            (Env::new(TokioTimeRuntime::seeded(0)), GuestConnections::default());
        let mut requests = Vec::from([80, 81, 81, 80, 80, 80].map(|port| {
            let mut request = Box::pin(connections.take_or::<()>(port, pending()));
            assert!((&mut request).now_or_never().is_none());
            request
        }));
        drop(requests.remove(3));
        connections.put(&env, 80, "freed", None);
        let got: Vec<_> = requests.iter_mut().map(FutureExt::now_or_never).collect();
        assert_eq!(got, [None, None, None, Some(Ok(("freed", false))), None]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_is_used_again_only_within_its_limit() {
        let (env, connections) =
            (Env::new(TokioTimeRuntime::seeded(0)), GuestConnections::default());
        for (idle_s, expected) in [(1, ("kept", false)), (3, ("new", true))] {
            connections.put(&env, 80, "kept", Some(Duration::from_secs(2)));
            env.sleep(Duration::from_secs(idle_s)).await;
            assert_eq!(connections.take_or::<()>(80, ready(Ok("new"))).await, Ok(expected));
        }
    }
}

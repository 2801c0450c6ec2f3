//! Chooses the host that each request enters at, as a load balancer would.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use rand::seq::IteratorRandom;
use roost_client::{Answer, CallError, Client, Request};

use crate::history::{Recorder, Role};

/// How long [`Balancer::call`] goes on retrying.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// Long enough past Roost's 10 s to tell an answer that is late from one that never comes.
const RECORDED_TIMEOUT: Duration = Duration::from_secs(13);

/// What the balancer has been told of a host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HostState {
    Up,
    /// It got SIGSTOP. The open loop still goes there, to be answered when it is continued. The
    /// closed loop seldom does, or its clients would be stuck just when they have most to see.
    Stopped,
    Down,
}

/// A client of each host. Clones share the hosts' states, which may change under a running load.
#[derive(Clone)]
pub struct Balancer {
    pub recorder: Recorder,
    clients: Arc<[Client]>,
    states: Arc<RwLock<Vec<HostState>>>,
}

impl Balancer {
    /// A balancer for a benchmark, which leaves the open loop's requests out of the history.
    pub fn new(clients: &[Client]) -> Self {
        assert!(!clients.is_empty(), "requests need a host to enter at");
        let states = Arc::new(RwLock::new(vec![HostState::Up; clients.len()]));
        Self { recorder: Recorder::default(), clients: clients.into(), states }
    }

    /// A balancer that records every request.
    pub fn recorded(clients: &[Client], recorder: &Recorder) -> Self {
        let observed = |it: &Client| {
            it.with_timeout(RECORDED_TIMEOUT).with_observer(recorder.observer(Role::Load, false))
        };
        let clients: Vec<_> = clients.iter().map(observed).collect();
        Self { recorder: recorder.clone(), ..Self::new(&clients) }
    }

    /// The same hosts over new connections, so that a thread's answers need not cross to another.
    pub fn with_own_connections(&self) -> Self {
        // Once a socket is dropped nobody watches it, so it must send no more.
        let own = |it: &Client| it.with_resets().with_connections_of(&Client::new(it.addr()));
        Self { clients: self.clients.iter().map(own).collect(), ..self.clone() }
    }

    pub fn clients(&self) -> &[Client] {
        &self.clients
    }

    pub fn count(&self) -> usize {
        self.clients.len()
    }

    pub fn name(&self, host: usize) -> String {
        self.recorder.host_name(self.clients[host].addr())
    }

    pub fn set(&self, host: usize, state: HostState) {
        self.states.write()[host] = state;
    }

    pub fn is_up(&self, host: usize) -> bool {
        self.states.read()[host] == HostState::Up
    }

    /// A random one of the `wanted` hosts. Nearly all are wanted as a rule, so it guesses first.
    fn choose(&self, wanted: impl Fn(usize, HostState) -> bool) -> Option<usize> {
        let (states, guess) = (self.states.read(), rand::random_range(0..self.count()));
        let wanted = |host: &usize| wanted(*host, states[*host]);
        Some(guess)
            .filter(wanted)
            .or_else(|| (0..states.len()).filter(wanted).choose(&mut rand::rng()))
    }

    /// A client for the open loop: of a host that is not down, and if possible not of `failed`.
    pub fn any_but(&self, failed: Option<SocketAddr>) -> &Client {
        let is_other = |host: usize| Some(self.clients[host].addr()) != failed;
        let host = self.choose(|host, state| state != HostState::Down && is_other(host));
        let host = host.or_else(|| self.choose(|_, state| state != HostState::Down));
        &self.clients[host.unwrap_or_else(|| rand::random_range(0..self.count()))]
    }

    /// A client for the closed loop: of a host that is up, or now and then of one that is stopped.
    pub fn any(&self, role: Role) -> Client {
        let risk_it = rand::random_ratio(1, 20);
        let host = self
            .choose(|_, state| state == HostState::Up || risk_it && state == HostState::Stopped);
        self.client(host.unwrap_or_else(|| rand::random_range(0..self.count())), role)
    }

    /// A client of `host` whose requests are recorded.
    pub fn client(&self, host: usize, role: Role) -> Client {
        self.clients[host].with_observer(self.recorder.observer(role, false))
    }

    /// Like [`Self::any`], without a token.
    pub fn anonymous(&self) -> Client {
        let observer = self.recorder.observer(Role::Other, true);
        self.any(Role::Other).without_token().with_observer(observer)
    }

    /// Retries a call that sets a run up or tidies after it, and tells `on_retry` each time. On a
    /// retry, the status `done_before` means that an earlier attempt took effect.
    pub async fn call(
        &self,
        request: &Request,
        done_before: Option<u16>,
        on_retry: impl Fn(),
    ) -> anyhow::Result<Answer> {
        let (started, mut retried) = (Instant::now(), false);
        loop {
            match self.any_but(None).call(request).await {
                Ok(answer) => return Ok(answer),
                Err(CallError::Refused(answer))
                    if retried && done_before == Some(answer.status.as_u16()) =>
                {
                    return Ok(*answer);
                }
                Err(error) if error.is_retryable() && started.elapsed() < CALL_TIMEOUT => {
                    on_retry()
                }
                Err(error) => anyhow::bail!("{} {} failed: {error}", request.method, request.path),
            }
            retried = true;
            tokio::time::sleep(Duration::from_millis(rand::random_range(100..500))).await;
        }
    }
}

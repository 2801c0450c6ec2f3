//! One machine of the load, and one request to it through all its retries.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roost_client::{Answer, Attempt, Client, Failure, Socket, Wake};
use tokio_util::task::TaskTracker;

use super::guest::{Guest, Plan};
use super::judge::Judge;
use super::sockets::Place;
use super::workload::Workload;
use crate::generator::Balancer;
use crate::history::{Exchange, Role};

/// A request is served or refused within this long.
pub(super) const DELIVERY_LIMIT: Duration = Duration::from_secs(10);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);
/// A failed connection is retried elsewhere at once, and after that at this pace.
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub(super) struct Machine {
    pub name: String,
    pub has_volume: bool,
    pub state: Mutex<State>,
    pub judge: Judge,
}

pub(super) struct State {
    pub guest: Box<dyn Guest>,
    /// The host that answered last, or else the one that it was created on.
    pub owner: Option<String>,
    /// The pages of memory that were written since it last woke.
    pub dirty: HashSet<u32>,
}

/// All the attempts at one request.
pub(super) struct Attempts {
    pub first_sent: Instant,
    pub refusals: Vec<Refusal>,
    pub served: Option<Success>,
}

/// An attempt that was not served.
pub(super) struct Refusal {
    pub entry: SocketAddr,
    pub sent: Instant,
    pub label: String,
    /// The host's reason and the request's id, or how the connection failed.
    pub words: String,
    pub took: Duration,
    /// How much of that passed before it was sent.
    pub connecting: Duration,
    /// How long the host says that it had the request.
    pub held: Option<Duration>,
}

impl Refusal {
    /// Where the time went, if it took longer than is promised.
    pub fn overdue(&self) -> Option<&'static str> {
        match self.held {
            _ if self.took <= DELIVERY_LIMIT => None,
            _ if self.took - self.connecting <= DELIVERY_LIMIT => Some("connecting"),
            Some(held) if held <= DELIVERY_LIMIT => Some("in transit or unread"),
            Some(_) => Some("in the host"),
            None => Some("unanswered"),
        }
    }
}

pub(super) struct Success {
    pub sent: Instant,
    pub done: Instant,
    pub entry: SocketAddr,
    pub answer: Answer,
    pub wake: Wake,
    pub changed_pages: u64,
}

impl Machine {
    /// The next request of the load.
    pub fn plan(&self, load: &Workload, waking: bool) -> Plan {
        let repairs = self.judge.repairs();
        self.state.lock().guest.plan(load, waking, repairs)
    }

    /// Sends a request when it is due, and again until it is served or `timeout` has passed.
    /// An attempt that gets no answer leaves a task in `tasks`, which learns when it arrived.
    pub async fn send(
        self: &Arc<Self>,
        mut plan: Plan,
        (balancer, tasks, mut place): (&Balancer, &TaskTracker, Option<Place<'_>>),
        due: Instant,
        timeout: Duration,
        retry_pause: Option<Duration>,
    ) -> Attempts {
        let mut attempts = Attempts { first_sent: due, refusals: Vec::new(), served: None };
        let mut failed = None;
        loop {
            let (client, request) = (balancer.any_but(failed), (plan.attempt)(&self.name));
            let began_us = self.begin(balancer);
            while Instant::now() < due {
                tokio::task::yield_now().await;
            }
            let sent = Instant::now();
            let (outcome, extras) = client.send_with_extras(&request).await;
            let (done, entry) = (Instant::now(), client.addr());
            let attempt = Attempt { entry, request: &request, sent, done, outcome: &outcome };
            let exchange = exchange(balancer, attempt);
            match extras.unanswered {
                None => self.judge.end(began_us, exchange),
                Some(socket) => {
                    tasks.spawn(self.clone().follow(balancer.clone(), began_us, exchange, socket));
                }
            }
            if failed.is_none() {
                attempts.first_sent = sent;
            }
            let outcome = match outcome {
                Ok(answer) if answer.status.is_success() => {
                    let wake = answer.wake().unwrap_or(Wake::None);
                    let changed_pages = self.state.lock().note(&answer, wake, plan);
                    let success = Success { sent, done, entry, answer, wake, changed_pages };
                    return Attempts { served: Some(success), ..attempts };
                }
                outcome => outcome,
            };
            if outcome.as_ref().is_err_and(Failure::is_for_want_of_descriptors) {
                // Each host's connections have stayed as many as they were at their most.
                balancer.clients().iter().for_each(Client::close_spares);
            }
            attempts.refusals.push(Refusal {
                entry,
                sent,
                label: label(&outcome),
                words: outcome.as_ref().map_or_else(Failure::to_string, words),
                took: done - sent,
                connecting: extras.connecting,
                held: outcome.as_ref().ok().and_then(held),
            });
            let pause = match &outcome {
                Ok(answer) if !answer.is_retryable() => return attempts,
                Ok(answer) => retry_pause.unwrap_or_else(|| {
                    answer.retry_after().unwrap_or_default().clamp(RETRY_PAUSE, MAX_RETRY_AFTER)
                }),
                Err(_) if failed.is_none() => Duration::ZERO,
                Err(_) => retry_pause.unwrap_or(RETRY_PAUSE),
            };
            if done + pause > due + timeout {
                return attempts;
            } else if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            if let Some(place) = place.as_mut().filter(|_| failed.is_none())
                && !place.begin_retries().await
            {
                return attempts;
            }
            failed = Some(entry);
        }
    }

    /// Tells the checker that a request is about to be sent, and gives the time for [`Judge::end`].
    pub fn begin(&self, balancer: &Balancer) -> u64 {
        let now_us = balancer.recorder.now_us();
        self.judge.begin(now_us);
        now_us
    }

    /// For the checker, a request that got no answer is in flight until its arrival has a bound.
    async fn follow(
        self: Arc<Self>,
        balancer: Balancer,
        began_us: u64,
        exchange: Exchange,
        socket: Socket,
    ) {
        let (by, how) = socket.hang_up().await;
        let arrived_by = Some((balancer.recorder.time_us(by), how));
        self.judge.end(began_us, Exchange { arrived_by, ..exchange });
    }
}

/// An attempt in the checker's terms.
pub(super) fn exchange(balancer: &Balancer, attempt: Attempt<'_>) -> Exchange {
    balancer.recorder.exchange(attempt, Role::Load, attempt.entry.to_string())
}

impl State {
    /// Gives the number of pages that the next sleep must upload because of this request alone.
    fn note(&mut self, answer: &Answer, wake: Wake, plan: Plan) -> u64 {
        if self.owner.as_deref() != answer.host() {
            self.owner = answer.host().map(str::to_owned);
        }
        if wake != Wake::None {
            self.dirty = HashSet::new();
        }
        let before = self.dirty.len();
        self.dirty.extend(plan.written_pages);
        (self.dirty.len() - before) as u64
    }
}

fn held(answer: &Answer) -> Option<Duration> {
    let (_, ms) = answer.server_timing().find(|(step, _)| *step == "total")?;
    Duration::try_from_secs_f64(ms / 1e3).ok()
}

/// What an answer says of itself, under the id that finds it in the hosts' logs.
pub(super) fn words(answer: &Answer) -> String {
    let id = answer.header("roost-request-id").unwrap_or("no id");
    let header = |name| answer.header(name).unwrap_or_default();
    match answer.error() {
        Some(error) => format!("{id}: {}", error.message),
        None => {
            let [host, wake, timing] = ["roost-host", "roost-wake", "server-timing"].map(header);
            format!("{id}: {host}, {wake}: {timing}")
        }
    }
}

fn label(result: &Result<Answer, Failure>) -> String {
    match result {
        Ok(answer) => format!(
            "{} {}",
            answer.status.as_u16(),
            answer.error_code().unwrap_or("from the guest")
        ),
        Err(Failure::NeverSent(_)) => "no connection".into(),
        Err(Failure::NoAnswer(_)) => "no answer".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_refusal_is_put_down_to_where_the_time_went() {
        let overdue = |took, connecting, held: Option<u64>| {
            let [took, connecting] = [took, connecting].map(Duration::from_millis);
            let held = held.map(Duration::from_millis);
            let (entry, sent) = (([127, 0, 0, 1], 0).into(), Instant::now());
            let (label, words) = Default::default();
            Refusal { entry, sent, label, words, took, connecting, held }.overdue()
        };
        assert_eq!(overdue(9_900, 0, Some(9_000)), None);
        assert_eq!(overdue(10_050, 1_020, Some(9_000)), Some("connecting"));
        assert_eq!(overdue(15_000, 2, Some(9_000)), Some("in transit or unread"));
        assert_eq!(overdue(15_000, 1_020, Some(13_900)), Some("in the host"));
        assert_eq!(overdue(30_000, 2, None), Some("unanswered"));
    }
}

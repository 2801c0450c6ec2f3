//! One machine of the load, and one request to it through all its retries.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;

use super::entries::OwnEntries;
use super::ledger::{DELIVERY_LIMIT, Ledger, Outcome, Reply};
use super::tally::Findings;
use super::working_set::WorkingSet;
use super::workload::Workload;
use roost_client::probe::{SEED_LIMIT, Space, Work, Write};
use roost_client::{Answer, Client, Failure, Request, Wake};

const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);
/// A failed connection is retried elsewhere at once, and after that at this pace.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// The most that one request writes to repair the ledger's knowledge, or a booted machine's data.
const MAX_REPAIR_PAGES: u64 = 512;

pub(super) struct Machine {
    pub name: String,
    pub state: Mutex<State>,
}

pub(super) struct State {
    pub working_set: WorkingSet,
    pub ledger: Ledger,
    pub findings: Findings,
    /// The host that answered last, or else the one that it was created on.
    pub owner: Option<String>,
    /// Written since it last woke.
    dirty: HashSet<(Space, u32)>,
    /// Data still to be written again after a boot.
    refill: Vec<Write>,
}

/// A request's whole story.
pub(super) struct Exchange {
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
    pub entry: Client,
    pub answer: Answer,
    pub wake: Wake,
    pub changed_pages: u64,
}

impl Machine {
    pub fn new(
        name: String,
        owner: Option<String>,
        working_set: WorkingSet,
        ledger: Ledger,
    ) -> Self {
        let (findings, dirty, refill) = Default::default();
        Self {
            name,
            state: Mutex::new(State { working_set, ledger, findings, owner, dirty, refill }),
        }
    }

    /// The next request of the load. After a fault it also rewrites pages, so that later answers
    /// can be checked and the working set is data again.
    pub fn plan(&self, load: &Workload, waking: bool) -> Work {
        let (rng, state) = (&mut rand::rng(), &mut *self.state.lock());
        let set = &mut state.working_set;
        let mut work = if waking { set.wake(load, rng) } else { set.touch(load, rng) };
        if state.ledger.take_lost_memory() {
            state.refill = set.fill(load, MAX_REPAIR_PAGES);
        }
        let mut room = MAX_REPAIR_PAGES;
        while room > 0
            && let Some(write) = state.refill.pop()
        {
            room = room.saturating_sub(write.count);
            work.write.push(write);
        }
        let rewrite = |page| Write { space: Space::Memory, page, count: 1, seed: 0 };
        work.write.extend(state.ledger.unsure_memory().take(room as usize).map(rewrite));
        work
    }

    /// Sends `work` when it is due, and again until it is served or patience runs out.
    pub async fn exchange(
        &self,
        mut work: Work,
        entries: &OwnEntries,
        due: Instant,
        patience: Duration,
    ) -> Exchange {
        let mut exchange = Exchange { first_sent: due, refusals: Vec::new(), served: None };
        let mut failed = None;
        loop {
            // Fresh for a retry too, so that no two writes are alike.
            work.write
                .iter_mut()
                .for_each(|write| write.seed = rand::rng().random_range(0..SEED_LIMIT));
            let (entry, request) = (entries.any_but(failed), Request::work(&self.name, &work));
            let ticket = self.state.lock().ledger.begin(Instant::now());
            while Instant::now() < due {
                tokio::task::yield_now().await;
            }
            let sent = Instant::now();
            let (result, connecting) = entry.send_timed(&request).await;
            let done = Instant::now();
            if failed.is_none() {
                exchange.first_sent = sent;
            }
            if result.as_ref().is_err_and(Failure::is_for_want_of_descriptors) {
                entries.close_spares();
            }
            let pause = {
                let state = &mut *self.state.lock();
                let outcome = judge(&result).unwrap_or_else(|problem| {
                    state.findings.wrong(&self.name, problem);
                    Outcome::MayHaveEffect
                });
                if let (Outcome::Answered(reply), Ok(answer)) = (&outcome, &result) {
                    let (wake, changed_pages) =
                        (answer.wake().unwrap_or(Wake::None), state.note(reply, &work));
                    state.ledger.finish(ticket, work, outcome, done, &mut state.findings);
                    let served = result.ok().map(|answer| Success {
                        sent,
                        done,
                        entry,
                        answer,
                        wake,
                        changed_pages,
                    });
                    return Exchange { served, ..exchange };
                }
                state.ledger.finish(ticket, work.clone(), outcome, done, &mut state.findings);
                exchange.refusals.push(Refusal {
                    entry: entry.addr(),
                    sent,
                    label: label(&result),
                    words: result.as_ref().map_or_else(Failure::to_string, words),
                    took: done - sent,
                    connecting,
                    held: result.as_ref().ok().and_then(held),
                });
                match &result {
                    Ok(answer) if !answer.is_retryable() => return exchange,
                    Ok(answer) => {
                        answer.retry_after().unwrap_or_default().clamp(RETRY_PAUSE, MAX_RETRY_AFTER)
                    }
                    Err(_) if failed.is_none() => Duration::ZERO,
                    Err(_) => RETRY_PAUSE,
                }
            };
            if done + pause > due + patience {
                return exchange;
            } else if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            failed = Some(entry.addr());
        }
    }
}

impl State {
    /// Gives the number of pages that the next sleep must upload because of this request alone.
    fn note(&mut self, reply: &Reply, work: &Work) -> u64 {
        if self.owner.as_ref() != Some(&reply.host) {
            self.owner = Some(reply.host.clone());
        }
        if reply.woke {
            self.dirty = HashSet::new();
        }
        let before = self.dirty.len();
        for write in work.write.iter().filter(|write| write.space != Space::Volume) {
            self.dirty.extend(
                (write.page..write.page + write.count).map(|page| (write.space, page as u32)),
            );
        }
        (self.dirty.len() - before) as u64
    }
}

/// What an attempt means for the ledger, or what is wrong with it on its face.
fn judge(result: &Result<Answer, Failure>) -> Result<Outcome, String> {
    let answer = match result {
        Ok(answer) => answer,
        Err(Failure::NeverSent(_)) => return Ok(Outcome::NoEffect),
        Err(Failure::NoAnswer(_)) => return Ok(Outcome::MayHaveEffect),
    };
    if answer.is_retryable() {
        return match (answer.retry_after(), answer.status.as_u16()) {
            (Some(pause), 503) if pause <= MAX_RETRY_AFTER => Ok(Outcome::NoEffect),
            (Some(pause), _) if pause <= MAX_RETRY_AFTER => Ok(Outcome::MayHaveEffect),
            (pause, _) => Err(format!("Retry-After is {pause:?} in {answer}")),
        };
    }
    match (answer.status.as_u16(), answer.json(), answer.host(), answer.epoch(), answer.wake()) {
        (200, Ok(status), Some(host), Some(epoch), Some(wake)) => Ok(Outcome::Answered(Reply {
            status,
            host: host.into(),
            epoch,
            woke: wake != Wake::None,
        })),
        (200, Ok(_), ..) => Err(format!("a Roost header is missing from {:?}", answer.headers)),
        _ => Err(format!("answered {answer}")),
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

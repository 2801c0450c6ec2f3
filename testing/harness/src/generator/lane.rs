//! One thread of the generator: its timer, its connections and its tally.
//!
//! Lanes share the machines, and each sends a Poisson stream. Such streams add up to one, so the
//! load is the same however many lanes there are.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;
use rand_distr::Exp1;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::entries::OwnEntries;
use super::machine::Exchange;
use super::tally::{Intent, Sample, Served, Tally, host_number};
use super::timeline::Timeline;
use super::timer::Timer;
use super::{Schedule, Shared};
use roost_client::Wake;
use roost_client::probe::Space;

/// Each request in flight holds a socket. Past this a request waits for one, and that is part of its wait.
const MAX_IN_FLIGHT: usize = 16_384;

pub(super) struct Lane {
    shared: Arc<Shared>,
    entries: OwnEntries,
    schedule: Schedule,
    tally: Mutex<Tally>,
    tasks: TaskTracker,
    sockets: Semaphore,
}

impl Lane {
    /// Blocks until the schedule is over, or stopped, and every request has ended.
    pub fn run(
        shared: Arc<Shared>,
        schedule: Schedule,
        stop: &CancellationToken,
    ) -> io::Result<Tally> {
        let entries = OwnEntries::new(&shared.entries);
        let lane = Arc::new(Self {
            sockets: Semaphore::new(MAX_IN_FLIGHT / shared.load.threads),
            shared,
            entries,
            schedule,
            tally: Mutex::default(),
            tasks: TaskTracker::new(),
        });
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let paced = async { tokio::try_join!(lane.pace(), lane.herd()) };
            let paced = stop.run_until_cancelled(paced).await;
            lane.tasks.close();
            lane.tasks.wait().await;
            paced.transpose()?;
            Ok(std::mem::take(&mut *lane.tally.lock()))
        })
    }

    async fn pace(self: &Arc<Self>) -> io::Result<()> {
        let (load, timer) = (&self.shared.load, Timer::new()?);
        let mean_gap_s = load.threads as f64 / load.requests_per_s;
        let (mut due, end) = (self.schedule.start, self.schedule.end());
        loop {
            due += Duration::from_secs_f64(mean_gap_s * rand::rng().sample::<f64, _>(Exp1));
            if due >= end {
                return timer.sleep_until(end).await;
            }
            timer.sleep_until(due - load.spin).await?;
            self.launch(
                if rand::random_bool(load.wake_share) { Intent::Wake } else { Intent::Touch },
                due,
            );
            // A generator that has fallen behind must still read its answers.
            tokio::task::coop::consume_budget().await;
        }
    }

    async fn herd(self: &Arc<Self>) -> io::Result<()> {
        if self.schedule.herd > 0 {
            let due = self.schedule.measured_from() + self.schedule.duration / 2;
            Timer::new()?.sleep_until(due).await?;
            (0..self.schedule.herd).for_each(|_| self.launch(Intent::Herd, due));
        }
        Ok(())
    }

    fn launch(self: &Arc<Self>, intent: Intent, due: Instant) {
        let machine = {
            let (mut picker, now, rng) =
                (self.shared.picker.lock(), Instant::now(), &mut rand::rng());
            if intent == Intent::Touch { picker.awake(now, rng) } else { picker.sleeper(now, rng) }
        };
        match machine {
            Some(machine) => _ = self.tasks.spawn(self.clone().request(machine, intent, due)),
            None if due < self.schedule.measured_from() => {}
            None => {
                self.tally.lock().unplaced += 1;
                self.shared.timeline.get().inspect(|it| it.note(due, "unplaced", Duration::ZERO));
            }
        }
    }

    async fn request(self: Arc<Self>, index: usize, mut intent: Intent, due: Instant) {
        let Shared { load, machines, picker, .. } = &*self.shared;
        let Some(_socket) = self.socket(due).await else {
            picker.lock().finished(index, false, Instant::now());
            self.shared.timeline.get().inspect(|it| it.note(due, "generator:full", due.elapsed()));
            let unsent = Exchange { first_sent: due, refusals: Vec::new(), served: None };
            return self.record(intent, due, None, &unsent);
        };
        let machine = &machines[index];
        let waking = intent != Intent::Touch;
        let work = machine.plan(load, waking);
        if work.write.iter().any(|write| write.space == Space::Volume) {
            intent = Intent::VolumeWrite;
        }
        let owner = machine.state.lock().owner.clone();
        let exchange = machine.exchange(work, &self.entries, due, load.patience).await;
        if let Some(timeline) = self.shared.timeline.get() {
            timeline.tell(&machine.name, owner.as_deref(), due, &exchange);
        }
        let awake = picker.lock().finished(index, exchange.served.is_some(), Instant::now());
        if let Some(success) = &exchange.served
            && (self.schedule.measured_from()..self.schedule.end()).contains(&success.done)
        {
            let mut tally = self.tally.lock();
            tally.answered += 1;
            // Requests that share a wake all say that they waited for it; only the first caused it.
            tally.woken += u64::from(waking && success.wake != Wake::None);
            tally.changed_pages += success.changed_pages;
            tally.awake_s += awake.as_secs_f64();
        }
        self.record(intent, due, owner, &exchange);
    }

    /// None if the request's patience runs out first.
    async fn socket(&self, due: Instant) -> Option<SemaphorePermit<'_>> {
        if let Ok(socket) = self.sockets.try_acquire() {
            return Some(socket);
        }
        let give_up_at = due + self.shared.load.patience;
        tokio::time::timeout_at(give_up_at.into(), self.sockets.acquire()).await.ok()?.ok()
    }

    fn record(&self, intent: Intent, due: Instant, owner: Option<String>, exchange: &Exchange) {
        let progress = &self.shared.progress;
        progress.done.fetch_add(1, Relaxed);
        progress.refused.fetch_add(exchange.refusals.len() as u64, Relaxed);
        let Some(since_start) = due.checked_duration_since(self.schedule.measured_from()) else {
            return;
        };
        if let Some(timeline) = self.shared.timeline.get() {
            note(timeline, intent, due, owner.as_deref(), exchange);
        }
        let micros = |time: Duration| u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        let tally = &mut *self.tally.lock();
        for refusal in &exchange.refusals {
            tally.refusals.entry(refusal.label.clone()).or_default().push(micros(refusal.took));
        }
        let served = exchange.served.as_ref().map(|success| {
            let steps = tally.steps.entry(success.wake).or_default();
            // A volume write waits for the bucket, and would drown the rest.
            for (step, ms) in
                success.answer.server_timing().filter(|_| intent != Intent::VolumeWrite)
            {
                steps.entry(step.to_owned()).or_default().push((ms * 1e3) as u32);
            }
            let host = success.answer.host().unwrap_or_default();
            Served {
                wait_us: micros(success.done - due),
                wake: success.wake,
                host: host_number(&mut tally.hosts, host),
                forwarded: self
                    .shared
                    .entry_names
                    .get(&success.entry.addr())
                    .map(|entry| entry != host),
            }
        });
        let owner = owner.map(|owner| host_number(&mut tally.hosts, &owner));
        let (due_ms, late_us) = (since_start.as_millis() as u32, micros(exchange.first_sent - due));
        tally.samples.push(Sample { due_ms, late_us, intent, owner, served });
    }
}

/// Each request is in one series of waits: by its wake, unless it wrote a volume, found its machine
/// on another host than before, or was never served. The other series have a prefix.
fn note(timeline: &Timeline, intent: Intent, due: Instant, owner: Option<&str>, story: &Exchange) {
    timeline.note(due, "generator:late", story.first_sent - due);
    for refusal in &story.refusals {
        timeline.note(due, &format!("refused:{}", refusal.label), refusal.took);
        if let Some(held) = refusal.held {
            timeline.note(due, "host:held-to-refuse", held);
        }
        if let Some(place) = refusal.overdue() {
            timeline.note(due, &format!("overdue:{place}"), refusal.took);
        }
    }
    let Some(success) = &story.served else { return timeline.note(due, "never", due.elapsed()) };
    let series = match success.wake {
        _ if owner.is_some() && owner != success.answer.host() => "moved",
        Wake::None if intent == Intent::VolumeWrite => "volume",
        Wake::None => "none",
        Wake::Warm => "warm",
        Wake::Cold => "cold",
        Wake::Boot => "boot",
    };
    timeline.note(due, series, success.done - due);
    for (step, ms) in success.answer.server_timing().filter(|_| series == "warm") {
        timeline.note(due, &format!("warm:{step}"), Duration::from_micros((ms * 1e3) as u64));
    }
}

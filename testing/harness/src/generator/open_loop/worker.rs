//! One thread of the generator: its timer, its connections and its measurements.
//!
//! Workers share the machines, and each sends a Poisson stream. Such streams add up to one, so the
//! load is the same however many workers there are.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;
use rand_distr::Exp1;
use roost_client::Wake;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::machine::{Attempts, Machine};
use super::measurements::{Intent, Measurements, Sample, Served, host_number};
use super::sockets::Sockets;
use super::timeline::Timeline;
use super::timer::Timer;
use super::{Schedule, Shared};
use crate::generator::Balancer;

pub(super) struct Worker {
    shared: Arc<Shared>,
    balancer: Balancer,
    schedule: Schedule,
    measurements: Mutex<Measurements>,
    tasks: TaskTracker,
    sockets: Sockets,
}

impl Worker {
    /// Blocks until the schedule is over, or stopped, and every request has ended.
    pub fn run(
        shared: Arc<Shared>,
        schedule: Schedule,
        stop: &CancellationToken,
    ) -> io::Result<Measurements> {
        let balancer = shared.balancer.with_own_connections();
        let worker = Arc::new(Self {
            sockets: Sockets::new(shared.load.threads),
            shared,
            balancer,
            schedule,
            measurements: Mutex::default(),
            tasks: TaskTracker::new(),
        });
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let paced = async { tokio::try_join!(worker.pace(), worker.herd()) };
            let paced = stop.run_until_cancelled(paced).await;
            worker.tasks.close();
            worker.tasks.wait().await;
            paced.transpose()?;
            Ok(std::mem::take(&mut *worker.measurements.lock()))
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
                self.measurements.lock().unplaced += 1;
                self.shared.timeline.get().inspect(|it| it.note(due, "unplaced", Duration::ZERO));
            }
        }
    }

    async fn request(self: Arc<Self>, index: usize, mut intent: Intent, due: Instant) {
        let Shared { load, machines, picker, .. } = &*self.shared;
        let machine = &machines[index];
        let Some(place) = self.sockets.place(due + load.timeout).await else {
            picker.lock().finished(index, false, Instant::now());
            self.shared.timeline.get().inspect(|it| it.note(due, "generator:full", due.elapsed()));
            let unsent = Attempts { first_sent: due, refusals: Vec::new(), served: None };
            return self.record(machine, intent, due, None, &unsent);
        };
        let waking = intent != Intent::Touch;
        let plan = machine.plan(load, waking);
        if plan.writes_volume {
            intent = Intent::VolumeWrite;
        }
        let owner = machine.state.lock().owner.clone();
        let through = (&self.balancer, &self.tasks, Some(place));
        let attempts = machine.send(plan, through, due, load.timeout, load.retry_pause).await;
        if let Some(timeline) = self.shared.timeline.get() {
            timeline.tell(&machine.name, owner.as_deref(), due, &attempts);
        }
        let awake = picker.lock().finished(index, attempts.served.is_some(), Instant::now());
        if let Some(success) = &attempts.served
            && (self.schedule.measured_from()..self.schedule.end()).contains(&success.done)
        {
            let mut measurements = self.measurements.lock();
            measurements.answered += 1;
            // Requests that share a wake all say that they waited for it; only the first caused it.
            measurements.woken += u64::from(waking && success.wake != Wake::None);
            measurements.changed_pages += success.changed_pages;
            measurements.awake_s += awake.as_secs_f64();
        }
        self.record(machine, intent, due, owner, &attempts);
    }

    fn record(
        &self,
        machine: &Machine,
        intent: Intent,
        due: Instant,
        owner: Option<String>,
        attempts: &Attempts,
    ) {
        let progress = &self.shared.progress;
        progress.done.fetch_add(1, Relaxed);
        progress.refused.fetch_add(attempts.refusals.len() as u64, Relaxed);
        let Some(since_start) = due.checked_duration_since(self.schedule.measured_from()) else {
            return;
        };
        if let Some(timeline) = self.shared.timeline.get() {
            note(timeline, machine, intent, due, owner.as_deref(), attempts);
        }
        let micros = |time: Duration| u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        let measurements = &mut *self.measurements.lock();
        for refusal in &attempts.refusals {
            measurements
                .refusals
                .entry(refusal.label.clone())
                .or_default()
                .push(micros(refusal.took));
        }
        let served = attempts.served.as_ref().map(|success| {
            let steps = measurements.steps.entry(success.wake).or_default();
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
                host: host_number(&mut measurements.hosts, host),
                forwarded: self.shared.entry_names.get(&success.entry).map(|entry| entry != host),
            }
        });
        let owner = owner.map(|owner| host_number(&mut measurements.hosts, &owner));
        let (due_ms, late_us) = (since_start.as_millis() as u32, micros(attempts.first_sent - due));
        measurements.samples.push(Sample { due_ms, late_us, intent, owner, served });
    }
}

/// Each request is in one series of waits: by its wake, unless it wrote a volume, found its machine
/// on another host than before, or was never served. Those last two name the host that the machine
/// had, after an `@`. The other series have a prefix, but for `stranded`, which counts again
/// those that were never served although they wrote no volume. Each wake is also in a `way`, which
/// names the address at which it entered and the host that answered.
///
/// A request to a machine with a volume may wait for the bucket inside the guest, long after it was
/// delivered. The series that this may affect are kept apart, by a `+volume`.
fn note(
    timeline: &Timeline,
    machine: &Machine,
    intent: Intent,
    due: Instant,
    owner: Option<&str>,
    attempts: &Attempts,
) {
    let volume = if machine.has_volume { "+volume" } else { "" };
    timeline.note(due, "generator:late", attempts.first_sent - due);
    for refusal in &attempts.refusals {
        timeline.note(refusal.sent, &format!("refused:{}{volume}", refusal.label), refusal.took);
        if let Some(held) = refusal.held {
            timeline.note(refusal.sent, &format!("host:held-to-refuse{volume}"), held);
        }
        if let Some(place) = refusal.overdue() {
            timeline.note(refusal.sent, &format!("overdue:{place}{volume}"), refusal.took);
        }
    }
    let at_owner = |series| format!("{series}@{}", owner.unwrap_or_default());
    let Some(success) = &attempts.served else {
        if intent != Intent::VolumeWrite {
            let series = if intent == Intent::Touch { "stranded" } else { "stranded wake" };
            timeline.note(due, series, due.elapsed());
        }
        return timeline.note(due, &at_owner("never"), due.elapsed());
    };
    let series = match success.wake {
        _ if owner.is_some() && owner != success.answer.host() => &at_owner("moved"),
        Wake::None if intent == Intent::VolumeWrite => "volume",
        Wake::None if machine.has_volume => "none+volume",
        Wake::None => "none",
        Wake::Hot => "hot",
        Wake::Warm => "warm",
        Wake::Cold => "cold",
        Wake::Boot => "boot",
    };
    timeline.note(due, series, success.done - due);
    if success.wake != Wake::None {
        let (entry, host) = (&success.entry, success.answer.host().unwrap_or_default());
        timeline.note(due, &format!("way:{entry} {host}"), success.done - due);
    }
    timeline.note(success.sent, &format!("attempt:served{volume}"), success.done - success.sent);
    timeline.note(success.done, "count:answered", Duration::ZERO);
    if success.wake == Wake::Boot {
        timeline.note(due, "count:booted", Duration::ZERO);
    }
    if !attempts.refusals.is_empty() {
        timeline.note(due, "count:retried", Duration::ZERO);
    }
    for (step, ms) in success.answer.server_timing().filter(|_| series == "warm") {
        timeline.note(due, &format!("warm:{step}"), Duration::from_micros((ms * 1e3) as u64));
    }
}

//! The computers that hosts run on and the servers that hold the bucket, if they have limits.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roost_fence::lease::TERM;
use roost_fence::tuning::{MAX_UNWITNESSED_RIDE_OUT, recorded_ride_out};
use roost_types::tuning::SHORT_PAUSE;

use crate::costs;
use crate::cpu::{Computer, TIME_SLICE, spend};
use crate::executor::{Executor, Process};
use crate::oracle::Trouble;
use crate::world::{Host, SERVING_THREADS, World};

/// How often a write of a lease may wait for a core.
const WAITS_PER_WRITE: u32 = 4;

/// How much a fleet has to run on. Without this, work takes no time.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// How many computers the hosts are dealt to, in turn.
    pub computers: usize,
    /// The cores of each.
    pub cores: usize,
    /// How many servers share the bucket's keys. The leases have one more to themselves.
    pub bucket_servers: usize,
}

/// How a hypervisor deals out a computer's time. Each span is between half and one and a half times this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bursts {
    /// For how long it runs.
    pub runs_ms: u64,
    /// For how long it then stands still, with its kernel and so its network.
    pub withheld_ms: u64,
}

/// The computers and servers of one simulation.
#[derive(Default)]
pub struct Equipment {
    pub computers: Vec<Computer>,
    /// When each server of the bucket will have served all that it has been sent.
    servers: Mutex<Vec<Duration>>,
}

impl Equipment {
    pub fn new(executor: &Executor, hardware: Hardware) -> Self {
        let computer = |_| Computer::new(executor.clone(), hardware.cores);
        let servers = vec![Duration::ZERO; hardware.bucket_servers + 1].into();
        Self { computers: (0..hardware.computers).map(computer).collect(), servers }
    }

    /// Queues a call at the server of `key`, and says when it will have been served.
    pub fn queue_call(&self, key: &str, bytes: u64, now: Duration) -> Option<Duration> {
        let mut servers = self.servers.lock();
        let (leases, data) = servers.split_first_mut()?;
        let mut hasher = DefaultHasher::new();
        key.split('/').take(2).for_each(|directory| directory.hash(&mut hasher));
        let index = hasher.finish() as usize % data.len();
        let free_at = if key.starts_with("leases/") { leases } else { &mut data[index] };
        *free_at = now.max(*free_at) + costs::bucket_service(bytes);
        Some(*free_at)
    }
}

impl World {
    /// The computers, if the fleet has [`Hardware`].
    pub fn computers(&self) -> &[Computer] {
        &self.equipment.computers
    }

    /// The computer of the host at `address`.
    pub(crate) fn computer_at(&self, address: SocketAddr) -> Option<&Computer> {
        let IpAddr::V4(ip) = address.ip() else { return None };
        let number = (ip.to_bits() & 0xff_ffff) as usize;
        self.computers().get(number.checked_rem(self.computers().len())?)
    }

    /// The same process, but with tasks that run on `count` new threads of its computer. If hosts
    /// have priority, those get it after waiting for `max_wait`.
    pub(crate) fn on_threads(
        &self,
        process: &Process,
        address: SocketAddr,
        count: usize,
        max_wait: Duration,
    ) -> Process {
        let max_wait = self.setup.has_priority.then_some(max_wait);
        match self.computer_at(address) {
            Some(computer) => process.on_threads(
                (0..count).map(|_| computer.thread().waiting_at_most(max_wait)),
                &self.process,
            ),
            None => process.clone(),
        }
    }

    /// Has a process beside the host at `address`, such as a guest, run for `cost`.
    pub(crate) async fn compute_beside(&self, address: SocketAddr, cost: Duration) {
        let Some(mut thread) = self.computer_at(address).map(Computer::thread) else { return };
        let (is_done, done) = tokio::sync::oneshot::channel::<()>();
        self.spawn(async move {
            thread.compute(cost).await;
            drop(is_done);
        });
        let _ = done.await;
    }

    /// Has `threads` spin on the computer of `host` for `length`.
    pub async fn starve(&self, host: &Host, threads: usize, length: Duration) {
        let Some(computer) = self.computer_at(host.address()) else { return };
        tracing::info!(name = %host.name, threads, "starving a computer");
        let end = self.now() + length;
        let spinners = (0..threads).map(|_| {
            let (mut thread, clock) = (computer.thread(), self.executor.clone());
            self.process.run(async move {
                while clock.now() < end {
                    thread.compute(TIME_SLICE).await;
                }
            })
        });
        tokio::select! {
            biased;
            _ = futures::future::join_all(spinners) => {}
            never = self.excuse_hosts_on(computer) => match never {},
        }
    }

    /// Has a hypervisor withhold the time of the computer of `host` in `bursts`, for `length`.
    pub async fn withhold(&self, host: &Host, bursts: Bursts, length: Duration) {
        let Some(computer) = self.computer_at(host.address()) else { return };
        tracing::info!(name = %host.name, ?bursts, "withholding a computer's time");
        let end = self.now() + length;
        let about = |ms: u64| self.chance.millis(ms / 2..ms * 3 / 2);
        let withholding = async {
            while self.now() < end {
                computer.withhold(about(bursts.withheld_ms)).await;
                self.executor.sleep(about(bursts.runs_ms)).await;
            }
        };
        tokio::select! {
            biased;
            () = withholding => {}
            never = self.excuse_hosts_on(computer) => match never {},
        }
    }

    /// How long it is until the kernel at `address` can acknowledge a packet.
    pub(crate) fn withheld_for(&self, address: SocketAddr) -> Duration {
        self.computer_at(address).map_or(Duration::ZERO, Computer::withheld_for)
    }

    /// Tells the oracle which hosts are on `computer`, where a thread now has to wait for a core.
    async fn excuse_hosts_on(&self, computer: &Computer) -> Infallible {
        // Without priority, a host that needs its whole ride-out for one write is as good as stopped.
        let ride_out = recorded_ride_out(self.setup.ride_out).min(MAX_UNWITNESSED_RIDE_OUT);
        let cores = self.setup.hardware.map_or(1, |hardware| hardware.cores) as u32;
        let is_on_it = |host: &Arc<Host>| {
            self.computer_at(host.address()).is_some_and(|it| std::ptr::eq(it, computer))
        };
        let mut troubles = BTreeMap::new();
        loop {
            let wait = TIME_SLICE * computer.waiting() as u32 / cores;
            let is_stopped = !self.setup.has_priority && wait * WAITS_PER_WRITE >= ride_out;
            let trouble = if is_stopped { Trouble::Paused } else { Trouble::Starved };
            for id in self.hosts().into_iter().filter(is_on_it).map(|host| host.process.id()) {
                let slower = (!self.setup.has_priority && wait * WAITS_PER_WRITE >= TERM)
                    .then_some(Trouble::SlowerThanATerm(id));
                for it in slower.into_iter().chain([trouble(id)]) {
                    troubles.entry(it).or_insert_with(|| self.trouble(it));
                }
            }
            self.executor.sleep(SHORT_PAUSE).await;
        }
    }

    /// Keeps so many of its own tasks ready at `host`, for `length`, that any other waits `delay`
    /// for each turn. They are polled all the while, as requests and wakes would be.
    pub async fn swamp(&self, host: &Host, delay: Duration, length: Duration) {
        let _trouble = self.trouble(Trouble::Starved(host.process.id()));
        self.swamp_unexcused(host, delay, length).await;
    }

    /// The same, but the oracle is not told, as when a fleet's own work is too much for its cores.
    pub async fn swamp_unexcused(&self, host: &Host, delay: Duration, length: Duration) {
        let count = delay.div_duration_f64(TIME_SLICE) as usize * SERVING_THREADS;
        let work = || async {
            loop {
                spend(TIME_SLICE).await;
            }
        };
        let _tasks: Vec<_> = (0..count).map(|_| host.env.spawn_owned(work())).collect();
        self.executor.sleep(length).await;
    }

    /// As SIGSTOP of every server of the bucket for `length`: calls wait, and are then served.
    pub async fn freeze_bucket(&self, length: Duration) {
        let (_trouble, thaw) = (self.trouble(Trouble::Bucket(None)), self.now() + length);
        assert!(self.setup.hardware.is_some(), "only a bucket with servers can be frozen");
        for free_at in self.equipment.servers.lock().iter_mut() {
            *free_at = thaw.max(*free_at);
        }
        self.executor.sleep_until(thaw).await;
    }
}

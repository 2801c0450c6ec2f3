//! Faults of hosts and guests.

use std::os::fd::OwnedFd;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use roost_client::probe::Status;
use roost_client::{Method, Request};
use roost_launcher::Signal;
use rustix::process::{Pid, PidfdFlags, pidfd_open, pidfd_send_signal};
use tokio::time::{Instant, sleep};

use super::family::{Family, parent_of};
use crate::checker::Promise;
use crate::generator::HostState;
use crate::history::{Entry, Fault, FaultKind, Role};
use crate::nemesis::Rig;

/// What a load balancer would give requests that it had already sent on their way.
const CLOSING_TIME: Duration = Duration::from_millis(300);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(90);
const GUEST_DEATH_TIMEOUT: Duration = Duration::from_secs(5);

/// The ways for a host to be killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// Its own process alone, so that its children can tell of it.
    Crash,
    /// With all its descendants, so that only its silence tells.
    PowerCut,
    /// Its own process, while its descendants are stopped. They find out once it is back.
    Unnoticed,
}

impl Death {
    pub fn by(seed: u64) -> Self {
        if seed.is_multiple_of(2) { Self::PowerCut } else { Self::Crash }
    }
}

impl Rig {
    /// [`Self::die`] in a power cut, after which survivors must wait for a lease to run out.
    pub async fn crash<T>(
        &self,
        hosts: &[usize],
        down: Duration,
        meanwhile: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        self.die(hosts, Death::PowerCut, down, meanwhile).await
    }

    /// Kills `hosts`, does `meanwhile`, and starts them again once they have been `down` that long.
    pub(super) async fn die<T>(
        &self,
        hosts: &[usize],
        death: Death,
        down: Duration,
        meanwhile: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let mut turns = Vec::new();
        for host in hosts {
            turns.push(self.host_turns[*host].lock().await);
        }
        let family = self.family(hosts);
        let (start_us, back) = (self.recorder.now_us(), Instant::now() + down);
        hosts.iter().for_each(|host| self.balancer.set(*host, HostState::Down));
        if death != Death::Crash {
            hosts.iter().for_each(|host| self.fleet.signal(*host, Signal::STOP));
            family.signal(if death == Death::PowerCut { Signal::KILL } else { Signal::STOP });
        }
        join_all(hosts.iter().map(|host| self.fleet.kill(*host))).await;
        let note = format!("kill -9: {death:?}");
        self.recorder.fault(FaultKind::Kill, self.names(hosts), start_us, &note);
        let revived = async {
            let result = meanwhile.await;
            tokio::time::sleep_until(back).await;
            try_join_all(hosts.iter().map(|host| self.revive(*host))).await?;
            result
        };
        match death {
            Death::Crash => tokio::join!(revived, self.expect_dead(&family)).0,
            Death::PowerCut => revived.await,
            Death::Unnoticed => {
                let result = revived.await;
                family.signal(Signal::CONT);
                self.expect_dead(&family).await;
                result
            }
        }
    }

    fn family(&self, hosts: &[usize]) -> Family {
        Family::below(&Vec::from_iter(hosts.iter().filter_map(|host| self.fleet.pid(*host))))
    }

    async fn expect_dead(&self, family: &Family) {
        let began = Instant::now();
        while !family.living().is_empty() && began.elapsed() < GUEST_DEATH_TIMEOUT {
            sleep(Duration::from_millis(50)).await;
        }
        let living = family.living();
        let detail = format!("of a killed host's descendants, these live on: {living:?}");
        self.recorder.find(Promise::GuestsDie, living.is_empty(), detail);
    }

    pub(super) async fn kill_children(&self, host: usize) -> anyhow::Result<()> {
        let _turn = self.host_turns[host].lock().await;
        let (family, start_us) = (self.family(&[host]), self.recorder.now_us());
        family.signal(Signal::KILL);
        self.recorder.fault(FaultKind::KillGuest, self.names(&[host]), start_us, "all children");
        Ok(())
    }

    /// The first of `hosts` comes back under a new name.
    pub(super) async fn crash_and_wipe(
        &self,
        hosts: &[usize],
        down: Duration,
        seed: u64,
    ) -> anyhow::Result<()> {
        let wipe = async {
            for host in hosts {
                // Another fault may be at work on the same files.
                let _ = tokio::task::block_in_place(|| self.fleet.wipe_cache(*host));
            }
            self.fleet.rename(hosts[0], &format!("host-{}-{:03x}", hosts[0], seed % 4096));
            Ok(())
        };
        self.die(hosts, Death::by(seed), down, wipe).await
    }

    pub(super) async fn pause(
        &self,
        host: usize,
        lasts: Duration,
        childless: bool,
    ) -> anyhow::Result<()> {
        let _turn = self.host_turns[host].lock().await;
        let start_us = self.recorder.now_us();
        self.balancer.set(host, HostState::Stopped);
        self.fleet.signal(host, Signal::STOP);
        if childless {
            self.family(&[host]).signal(Signal::KILL);
        }
        sleep(lasts).await;
        self.fleet.signal(host, Signal::CONT);
        self.balancer.set(host, HostState::Up);
        self.recorder.fault(FaultKind::Pause, self.names(&[host]), start_us, "SIGSTOP");
        // A pause alone excuses no loss on a host that has kept its machines.
        if childless {
            let hosts = self.names(&[host]);
            self.recorder.fault(FaultKind::KillGuest, hosts, start_us, "all children");
        }
        Ok(())
    }

    /// A host that wakes just as its lease is ended meets races that a long pause never does.
    pub(super) async fn stutter(
        &self,
        host: usize,
        lasts: Duration,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let began = Instant::now();
        while began.elapsed() < lasts {
            self.pause(host, Duration::from_millis(rng.random_range(1_000..4_000)), false).await?;
            sleep(Duration::from_millis(rng.random_range(0..1_000))).await;
        }
        Ok(())
    }

    pub(super) async fn terminate(&self, host: usize) -> anyhow::Result<()> {
        let _turn = self.host_turns[host].lock().await;
        self.balancer.set(host, HostState::Down);
        sleep(CLOSING_TIME).await;
        let (start_us, names) = (self.recorder.now_us(), self.names(&[host]));
        let status = self.fleet.terminate(host, HANDOVER_TIMEOUT).await;
        let detail = format!("{names:?} after SIGTERM: {status:?}");
        self.recorder.find(Promise::Drain, status.is_some_and(|it| it.code().is_some()), detail);
        self.recorder.fault(FaultKind::Terminate, names, start_us, "SIGTERM");
        self.revive(host).await
    }

    /// Keeps a host drained for as long as `meanwhile` takes.
    pub async fn drain<T>(
        &self,
        host: usize,
        meanwhile: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        let _turn = self.host_turns[host].lock().await;
        let (start_us, names) = (self.recorder.now_us(), self.names(&[host]));
        let path = format!("/v1/hosts/{}/drain", names[0]);
        let _ = self.balancer.any(Role::Other).send(&Request::api(Method::POST, &path)).await;
        let result = meanwhile.await;
        let (undo, began) = (Request::api(Method::DELETE, &path), Instant::now());
        while self
            .balancer
            .client(host, Role::Other)
            .call(&undo)
            .await
            .is_err_and(|it| it.is_retryable())
            && began.elapsed() < HANDOVER_TIMEOUT
        {
            sleep(Duration::from_millis(500)).await;
        }
        self.recorder.fault(FaultKind::Drain, names, start_us, "drain");
        Ok(result)
    }

    /// A guest that has just answered: its machine's name, and its process.
    fn busy_guest(&self) -> Option<(String, OwnedFd)> {
        let recent: Vec<Status> = self.recorder.read(|history| {
            let answers = history.exchanges.iter().rev().take(20).filter_map(|it| it.success());
            answers.filter_map(|answer| serde_json::from_str(&answer.body).ok()).collect()
        });
        let Status { name, pid, .. } = recent.choose(&mut rand::rng()).cloned()?;
        let process = pidfd_open(Pid::from_raw(pid.try_into().ok()?)?, PidfdFlags::empty()).ok()?;
        // The id is only the guest's word. Nothing is signalled that is not below one of our hosts.
        let hosts: Vec<_> = self.hosts().iter().filter_map(|it| self.fleet.pid(*it)).collect();
        let mut ancestors = std::iter::successors(parent_of(pid), |pid| parent_of(*pid));
        ancestors.any(|ancestor| hosts.contains(&ancestor)).then_some((name, process))
    }

    fn record_guest_fault(&self, kind: FaultKind, name: String, start_us: u64, signal: &str) {
        let (end_us, note) = (self.recorder.now_us(), format!("{signal} {name}"));
        let (hosts, machine) = (Vec::new(), Some(name));
        self.recorder.add(Entry::Fault(Fault { start_us, end_us, kind, hosts, machine, note }));
    }

    /// Kills, four times a second, a guest that has just answered.
    pub(super) async fn kill_guests(&self, lasts: Duration) -> anyhow::Result<()> {
        let began = Instant::now();
        while began.elapsed() < lasts {
            sleep(Duration::from_millis(250)).await;
            let start_us = self.recorder.now_us();
            if let Some((name, process)) = self.busy_guest()
                && pidfd_send_signal(process, Signal::KILL).is_ok()
            {
                self.record_guest_fault(FaultKind::KillGuest, name, start_us, "kill -9");
            }
        }
        Ok(())
    }

    /// Stops eight guests that have just answered, one after another and each for `lasts`.
    pub(super) async fn stop_guests(&self, lasts: Duration) -> anyhow::Result<()> {
        let stop = async |turn: u32| {
            sleep(Duration::from_millis(250) * turn).await;
            let (start_us, (name, process)) = (self.recorder.now_us(), self.busy_guest()?);
            pidfd_send_signal(&process, Signal::STOP).ok()?;
            sleep(lasts).await;
            // It may have been deleted or restored meanwhile.
            let _ = pidfd_send_signal(&process, Signal::CONT);
            self.record_guest_fault(FaultKind::StopGuest, name, start_us, "SIGSTOP");
            Some(())
        };
        join_all((0..8).map(stop)).await;
        Ok(())
    }
}

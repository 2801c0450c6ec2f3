//! The nemesis: the faults that a trial injects. Each records itself, and is undone before it
//! returns.

mod caches;
mod family;
mod links;
mod namespaces;
mod processes;
mod proxy;
mod rig;
mod schedule;

use std::time::Duration;

use clap::ValueEnum;
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::sleep;

pub use links::between;
pub use namespaces::Namespaces;
use processes::Death;
pub use proxy::{Mode, Proxy};
pub use rig::Rig;
pub use schedule::schedule;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Harm {
    /// kill -9 of a host's own process; it comes back with its cache
    Kill,
    /// kill -9 of a host and all its descendants at once; it comes back with its cache
    PowerCut,
    /// Either kill; it comes back under a new name, with no cache
    KillAndWipe,
    /// Either kill; it comes back with an older, damaged cache
    KillAndSpoil,
    /// Either kill, of every host; all come back with no cache
    KillFleet,
    /// kill -9 of a host whose descendants are stopped until it has come back
    KillAndStopChildren,
    /// kill -9 of all that descends from a running host
    KillChildren,
    /// The same, to a host that is stopped past its lease
    PauseAndKillChildren,
    /// SIGSTOP, past the lease
    Pause,
    /// SIGSTOP again and again, each time for about as long as a lease
    Stutter,
    /// SIGTERM; the host comes back
    Terminate,
    /// A drain, later called off
    Drain,
    /// kill -9 of busy guests
    KillGuests,
    /// SIGSTOP of guests, for longer than a save waits for them
    StopGuests,
    /// A running host's cache is deleted
    CacheWipe,
    /// Files in a running host's cache are overwritten, cut short or deleted
    CacheDamage,
    /// A running host's cache is put back as it was some seconds ago
    CacheRollback,
    /// A running host's cache has no space left
    CacheFull,
    /// Two halves lose each other
    SplitEven,
    /// A third of the hosts lose the rest
    SplitUneven,
    /// A third of the hosts hear the rest, and are not heard
    SplitOneWay,
    /// Some hosts lose each other, and all still reach one in between
    SplitPartial,
    /// One host loses its peers, and keeps the bucket
    CutFromPeers,
    /// One host loses the bucket, and keeps its peers
    CutFromBucket,
    /// One host loses both, and keeps its clients
    CutFromBoth,
    /// One host's calls reach the bucket many seconds late
    LateWrites,
    /// One host's calls reach the bucket, and the answers are lost
    LostAnswers,
    /// One host can renew its lease, and cannot write as much as a page
    BigWritesFail,
    /// Every host's calls are delayed, unanswered or cut off, for moments at a time
    FlakyLinks,
    /// SIGSTOP of the bucket
    BucketPause,
    /// kill -9 of the bucket
    BucketKill,
    /// The bucket answers SlowDown and has little bandwidth
    BucketThrottle,
}

impl Harm {
    /// Those that are done to a host's processes or its files, and not to a network.
    pub const OF_PROCESSES: &[Self] = &[
        Self::Kill,
        Self::PowerCut,
        Self::KillAndWipe,
        Self::KillChildren,
        Self::PauseAndKillChildren,
        Self::Pause,
        Self::Stutter,
        Self::Terminate,
        Self::Drain,
        Self::CacheWipe,
        Self::BucketPause,
    ];

    pub fn needs_namespaces(self) -> bool {
        use Harm::*;
        let splits = [SplitEven, SplitUneven, SplitOneWay, SplitPartial];
        splits.contains(&self) || [CutFromPeers, CutFromBoth, CacheFull].contains(&self)
    }

    pub fn name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }
}

/// One fault, decided to the last detail.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Injection {
    pub harm: Harm,
    /// From the start of its episode.
    pub after: Duration,
    pub lasts: Duration,
    /// Every host. The first is the victim, and a split divides them in this order.
    pub hosts: Vec<usize>,
    pub seed: u64,
}

/// Faults that overlap, and the calm that follows them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Episode {
    pub injections: Vec<Injection>,
    pub calm: Duration,
}

impl Rig {
    pub async fn play(&self, episode: &Episode) -> anyhow::Result<()> {
        try_join_all(episode.injections.iter().map(|injection| self.inject(injection))).await?;
        sleep(episode.calm).await;
        Ok(())
    }

    /// Does one harm to `victim` now, and undoes it after `lasts`.
    pub async fn harm(&self, harm: Harm, victim: usize, lasts: Duration) -> anyhow::Result<()> {
        let mut hosts = self.hosts();
        hosts.swap(0, victim);
        self.inject(&Injection { harm, after: Duration::ZERO, lasts, hosts, seed: 0 }).await
    }

    async fn inject(&self, injection: &Injection) -> anyhow::Result<()> {
        let Injection { harm, after, lasts, ref hosts, seed } = *injection;
        let (victim, mut rng) = (hosts[0], StdRng::seed_from_u64(seed));
        sleep(after).await;
        let (name, seconds) = (harm.name(), lasts.as_secs_f64());
        self.recorder.say(format_args!("{name} for {seconds:.1} s, hosts in the order {hosts:?}"));
        let apart = |count| {
            let (few, rest) = hosts.split_at(count);
            between(few, rest)
        };
        let third = (hosts.len() / 3).max(1);
        match harm {
            Harm::Kill => self.die(&[victim], Death::Crash, lasts, async { Ok(()) }).await,
            Harm::PowerCut => self.crash(&[victim], lasts, async { Ok(()) }).await,
            Harm::KillAndWipe => self.crash_and_wipe(&[victim], lasts, seed).await,
            Harm::KillAndSpoil => {
                self.crash_and_spoil(victim, Death::by(seed), lasts, &mut rng).await
            }
            Harm::KillFleet => self.crash_and_wipe(&self.hosts(), lasts / 8, seed).await,
            Harm::KillAndStopChildren => {
                self.die(&[victim], Death::Unnoticed, lasts / 2, async { Ok(()) }).await
            }
            Harm::KillChildren => self.kill_children(victim).await,
            Harm::PauseAndKillChildren => self.pause(victim, lasts, true).await,
            Harm::Pause => self.pause(victim, lasts, false).await,
            Harm::Stutter => self.stutter(victim, lasts, &mut rng).await,
            Harm::Terminate => self.terminate(victim).await,
            Harm::Drain => self.drain(victim, sleep(lasts)).await,
            Harm::KillGuests => self.kill_guests(lasts).await,
            Harm::StopGuests => self.stop_guests(lasts).await,
            Harm::CacheWipe => self.wipe_cache(victim),
            Harm::CacheDamage => self.damage_cache(victim, &mut rng),
            Harm::CacheRollback => self.roll_back_cache(victim, lasts).await,
            Harm::CacheFull => self.fill_cache(Self::fillable(victim), lasts).await,
            Harm::SplitEven => self.split(&name, &apart(hosts.len() / 2), sleep(lasts)).await,
            Harm::SplitUneven => self.split(&name, &apart(third), sleep(lasts)).await,
            Harm::CutFromPeers => self.split(&name, &apart(1), sleep(lasts)).await,
            Harm::SplitOneWay => {
                let mut links = apart(third);
                links.retain(|(from, _)| hosts[..third].contains(from));
                self.split(&name, &links, sleep(lasts)).await
            }
            Harm::SplitPartial => {
                let links = between(&hosts[..third], &hosts[third + 1..]);
                self.split(&name, &links, sleep(lasts)).await
            }
            Harm::CutFromBucket => self.tamper(&name, victim, Mode::Cut, sleep(lasts)).await,
            Harm::LateWrites => self.tamper(&name, victim, Mode::Hold, sleep(lasts)).await,
            Harm::LostAnswers => self.tamper(&name, victim, Mode::Mute, sleep(lasts)).await,
            Harm::BigWritesFail => self.tamper(&name, victim, Mode::Narrow, sleep(lasts)).await,
            Harm::FlakyLinks => self.flicker(lasts, &mut rng).await,
            Harm::CutFromBoth => {
                let from_bucket = self.tamper(&name, victim, Mode::Cut, sleep(lasts));
                self.split(&name, &apart(1), from_bucket).await?
            }
            Harm::BucketPause => self.pause_bucket(lasts).await,
            Harm::BucketKill => self.kill_bucket(lasts).await,
            Harm::BucketThrottle => {
                self.throttle_bucket(&["--max-rps=60", "--max-mib-s=4"], sleep(lasts)).await
            }
        }
    }
}

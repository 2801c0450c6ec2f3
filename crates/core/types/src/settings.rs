//! A machine's settings, and changes to them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::egress::{Domain, Egress, Headers};
use crate::{Code, Encrypted, Name, Pairs, Profile, Result, Schedule, Sketch, tagged};

/// A machine's settings. Their [`Shape`] is that of its next boot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings {
    /// What it runs.
    pub image: Name,
    /// The size of its memory.
    pub memory_mib: u32,
    /// The size of its root disk.
    pub disk_mib: u32,
    /// How many processors it has. A `probe` has only one, whatever this says.
    pub cpus: u32,
    /// How long it stays awake with nothing to do; 0 for ever.
    pub idle_timeout_ms: u64,
    /// Whether its process is kept, frozen, once it is idle, if its host has room.
    // Off by default for a probe, and on for Linux. In one run each, emulated Linux guests woke in
    // a median of 69 ms with it and 581 ms without. A probe resumes about as fast as it would thaw,
    // so it would keep a process for little; its gain was not measured. Turn it on for a probe to
    // test pausing without QEMU. See "Measured" in journal/decisions/paused.md.
    pub pause: bool,
    /// The volume attached to it.
    pub volume: Option<Name>,
    /// Whether its default port, and its `public_ports`, answer without a token.
    // Off by default. It lets browsers and webhooks, which have no token, reach the machine; there
    // is no gain in speed to measure. It is off because anyone could then use the machine and keep
    // it awake. Turn it on for a service that is meant for strangers, or that checks its callers
    // itself. The journal has no entry on this default; journal/decisions/strangers.md has what a
    // host does about callers with no token.
    pub public: bool,
    /// The ports that `public` opens besides the default one.
    pub public_ports: Ports,
    /// The port that its plain address reaches. A `probe` has only one, whatever this says.
    pub port: u16,
    /// Whether its guest may open connections to the internet.
    // Off by default, except through E2B's API. It lets a guest fetch packages and call other
    // services; there is no gain in speed to measure. It is off because a guest's code is not
    // trusted, and without it no packet of the guest's reaches the host's kernel. Turn it on for a
    // machine whose work needs the internet. See "Network" in journal/decisions/linux-guests.md.
    pub outbound: bool,
    /// A summary of its [`crate::Profile`].
    pub sketch: Sketch,
}

impl Settings {
    /// The image that is built into Roost.
    pub const PROBE_IMAGE: &str = "probe";
    /// The port that a machine's plain address reaches, unless it was given another.
    pub const DEFAULT_PORT: u16 = 8080;
    /// Where a Linux guest's agent listens. Reaching it always takes a token.
    pub const AGENT_PORT: u16 = 49983;
    /// The sizes that memory may have.
    pub const MEMORY_MIB: RangeInclusive<u32> = 1..=64 << 10;
    /// The sizes that a root disk or a volume may have.
    pub const DISK_MIB: RangeInclusive<u32> = 1..=1 << 20;
    /// How many processors a machine may have.
    pub const CPUS: RangeInclusive<u32> = 1..=32;
    /// How many `public_ports` there may be. Every host's replica holds them.
    pub const MAX_PUBLIC_PORTS: usize = 64;

    /// The least memory with which Linux boots on one processor. Each further one takes 1 MiB.
    pub const MIN_LINUX_MEMORY_MIB: u32 = 96;
    /// The smallest volume on which ext4 has a journal, without which a crash corrupts it.
    pub const MIN_LINUX_VOLUME_MIB: u32 = 8;

    /// Refuses sizes and ports that are out of range.
    pub fn validate(&self) -> Result<()> {
        let listed = self.public_ports.listed();
        if listed.len() > Self::MAX_PUBLIC_PORTS {
            let why = format!("public_ports may have {} ports", Self::MAX_PUBLIC_PORTS);
            return Err(Code::BadRequest.because(why));
        }
        for &port in listed.iter().chain([&self.port]) {
            if port == Self::AGENT_PORT {
                return Err(Code::BadRequest.because(format!("port {port} is the agent's")));
            }
            Self::validate_size("port", port.into(), 1..=u16::MAX.into())?;
        }
        Self::validate_size("cpus", self.cpus, Self::CPUS)?;
        Self::validate_size("memory_mib", self.memory_mib, Self::MEMORY_MIB)?;
        Self::validate_size("disk_mib", self.disk_mib, Self::DISK_MIB)
    }

    /// Refuses memory that is too small for its image to boot.
    pub fn check_memory(&self) -> Result<()> {
        let (cpus, least_mib) = (self.cpus, Self::MIN_LINUX_MEMORY_MIB - 1 + self.cpus);
        if self.needs() == Drivers::LINUX && self.memory_mib < least_mib {
            let why =
                format!("with cpus of {cpus}, Linux needs a memory_mib of {least_mib} or more");
            return Err(Code::Unprocessable.because(why));
        }
        Ok(())
    }

    /// Refuses a volume that is too small for its image to use safely.
    pub fn check_volume(&self, size_mib: u32) -> Result<()> {
        let least_mib = Self::MIN_LINUX_VOLUME_MIB;
        if self.needs() == Drivers::LINUX && size_mib < least_mib {
            let why = format!("a Linux machine needs a volume of {least_mib} MiB or more");
            return Err(Code::Unprocessable.because(why));
        }
        Ok(())
    }

    /// Refuses a `size` outside `range`, naming the `field` that it came from.
    pub fn validate_size(field: &str, size: u32, range: RangeInclusive<u32>) -> Result<()> {
        if range.contains(&size) {
            return Ok(());
        }
        let (least, most) = range.into_inner();
        Err(Code::BadRequest.because(format!("{field} must be from {least} to {most}, not {size}")))
    }

    /// The virtual hardware that it boots with.
    pub fn shape(&self) -> Shape {
        Shape { memory_mib: self.memory_mib, disk_mib: self.disk_mib, cpus: self.cpus }
    }

    /// The same settings on other hardware.
    pub fn with_shape(self, Shape { memory_mib, disk_mib, cpus }: Shape) -> Self {
        Self { memory_mib, disk_mib, cpus, ..self }
    }

    /// Whether `port`, or else the default one, answers without a token.
    pub fn is_public_on(&self, port: Option<u16>) -> bool {
        let port = port.unwrap_or(self.port);
        let is_open = port == self.port
            || self.public_ports == Ports::All
            || self.public_ports.listed().contains(&port);
        self.public && is_open && port != Self::AGENT_PORT
    }

    /// What a host must have to run it.
    pub fn needs(&self) -> Drivers {
        if self.image.as_str() == Self::PROBE_IMAGE { Drivers::NONE } else { Drivers::LINUX }
    }

    /// Whether machines of an image pause unless they ask not to. A probe resumes as fast as it
    /// would thaw.
    pub fn pauses_by_default(image: &Name) -> bool {
        image.as_str() != Self::PROBE_IMAGE
    }

    /// How long the machine stays awake with nothing to do, unless that is for ever.
    pub fn idle_timeout(&self) -> Option<Duration> {
        (self.idle_timeout_ms > 0).then(|| Duration::from_millis(self.idle_timeout_ms))
    }
}

/// The virtual hardware that a guest boots with, and keeps for as long as its memory lives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The size of its memory.
    pub memory_mib: u32,
    /// The size of its root disk.
    pub disk_mib: u32,
    /// How many processors it has.
    pub cpus: u32,
}

tagged! {
    /// A change to a machine's settings. What is `None` stays as it is.
    #[derive(Clone, Debug, Default)]
    #[allow(missing_docs, reason = "the fields are those of `Settings`")]
    pub struct Update {
        pub memory_mib: Option<u32>,
        pub disk_mib: Option<u32>,
        pub cpus: Option<u32>,
        pub idle_timeout_ms: Option<u64>,
        pub pause: Option<bool>,
        pub public: Option<bool>,
        pub public_ports: Option<Ports>,
        pub outbound: Option<bool>,
    } tagged {
        /// Replaces all its labels.
        required labels: Option<Pairs>,
        /// Replaces all its rules for outbound traffic.
        required egress: Option<Egress>,
        /// Replaces its schedule.
        required wake_every_s: Option<u32>,
        /// Replaces [`Profile::sleep_while_waiting`].
        required sleep_while_waiting: Option<bool>,
        /// Replaces only the headers of its rules. An owner that cannot read this refuses the whole change.
        required egress_headers: Option<BTreeMap<Domain, Headers>>,
        /// Replaces all the variables that its commands get. New in format 7.
        required environment: Option<BTreeMap<String, Encrypted>>,
        /// Says that the caller of a fork has been told that the machine went back at this date. An owner
        /// that does not know this field has counted the fork's share as such.
        ignorable told_of_loss_at_unix_ms: Option<u64>,
    }
}

impl Update {
    /// Refuses values that no machine may have.
    pub fn validate(&self) -> Result<()> {
        self.labels.as_ref().map_or(Ok(()), Profile::validate_labels)?;
        self.wake_every_s.map_or(Ok(()), Schedule::validate)?;
        self.over(Settings::default()).validate()
    }

    /// What becomes of a machine's settings, unless its disk would shrink or it could not boot.
    pub fn apply(&self, old: &Settings) -> Result<Settings> {
        if self.disk_mib.is_some_and(|mib| mib < old.disk_mib) {
            let why = format!("a root disk can only grow, and this one has {} MiB", old.disk_mib);
            return Err(Code::Unprocessable.because(why));
        }
        let has_rules = self.egress.as_ref().is_some_and(|rules| !rules.is_empty());
        if has_rules && self.outbound.is_none() && !old.outbound {
            return Err(Code::Unprocessable.because(Egress::NEEDS_OUTBOUND));
        }
        let new = self.over(old.clone());
        if (new.memory_mib, new.cpus) != (old.memory_mib, old.cpus) {
            new.check_memory()?;
        }
        Ok(new)
    }

    /// These values, and `rest` for the others.
    fn over(&self, rest: Settings) -> Settings {
        Settings {
            memory_mib: self.memory_mib.unwrap_or(rest.memory_mib),
            disk_mib: self.disk_mib.unwrap_or(rest.disk_mib),
            cpus: self.cpus.unwrap_or(rest.cpus),
            idle_timeout_ms: self.idle_timeout_ms.unwrap_or(rest.idle_timeout_ms),
            pause: self.pause.unwrap_or(rest.pause),
            public: self.public.unwrap_or(rest.public),
            public_ports: self.public_ports.clone().unwrap_or(rest.public_ports),
            outbound: self.outbound.unwrap_or(rest.outbound),
            sketch: self.labels.as_ref().map_or(rest.sketch, Sketch::of_labels),
            ..rest
        }
    }
}

/// A set of a guest's ports.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ports {
    /// These, in ascending order.
    Listed(Box<[u16]>),
    /// Every port, as E2B has it for a public sandbox.
    All,
}

impl Ports {
    /// The ports that are named one by one.
    pub fn listed(&self) -> &[u16] {
        match self {
            Self::Listed(ports) => ports,
            Self::All => &[],
        }
    }
}

impl Default for Ports {
    fn default() -> Self {
        Self::Listed(Box::default())
    }
}

impl FromIterator<u16> for Ports {
    fn from_iter<I: IntoIterator<Item = u16>>(ports: I) -> Self {
        Self::Listed(BTreeSet::from_iter(ports).into_iter().collect())
    }
}

/// A set of drivers, besides the probe's, which every host has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drivers(u8);

impl Drivers {
    /// Only the probe's.
    pub const NONE: Self = Self(0);
    /// Linux microVMs.
    pub const LINUX: Self = Self(1);

    /// Whether it has all of `needed`.
    pub fn covers(self, needed: Self) -> bool {
        self.0 & needed.0 == needed.0
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            image: Self::PROBE_IMAGE.parse().expect("the name is a DNS label"),
            memory_mib: 64,
            disk_mib: 64,
            cpus: 1,
            idle_timeout_ms: 30_000,
            pause: false,
            volume: None,
            public: false,
            public_ports: Ports::default(),
            port: Self::DEFAULT_PORT,
            outbound: false,
            sketch: Sketch::default(),
        }
    }
}

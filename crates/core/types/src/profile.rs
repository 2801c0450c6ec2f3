//! What a machine's owner knows of it and the replica does not: too large to copy to every host, or
//! changed too often.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::egress::Egress;
use crate::{Code, Encrypted, Name, PackedMap, Result, Schedule, tagged};

/// Names and their values.
pub type Pairs = BTreeMap<String, String>;

tagged! {
    /// A machine's labels, environment, timeout and service. They are in every entry of its log.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Profile {
        /// What it was made for.
        pub purpose: Purpose,
        /// When it was asked for, by the bucket's clock.
        pub created_unix_ms: u64,
        /// Whatever its creator wants to find it by.
        pub labels: PackedMap,
        /// These variables are given to every command that is run in it.
        pub environment: PackedMap,
        /// It is not put to sleep for idleness before this, and then `on_timeout` happens.
        pub timeout_unix_ms: Option<u64>,
        /// What happens at its timeout.
        pub on_timeout: OnTimeout,
        /// A shell command that a Linux guest runs at every boot, and again whenever it fails.
        pub service: Option<String>,
    } tagged {
        /// Whose it is, unless it is the operator's. That never changes, and its forks inherit it.
        required project: Option<Name>,
        /// Its rules for outbound traffic, if it has any. Its forks inherit them.
        required egress: Option<Arc<Egress>>,
        /// The period of its [`Schedule`], or 0 if it has none. Its forks inherit it.
        required wake_every_s: u32,
        /// More of its environment. From format 6, all new variables are here.
        required encrypted_environment: PackedMap<Encrypted>,
        /// Whether it is paused while it only waits on its connections, which are then kept. Its forks
        /// inherit it.
        // Off by default. It frees the processor and most of the memory of a guest that waits for a model or
        // a person. It is off because each pause is a write to the bucket, a paused guest sends no heartbeats,
        // and a guest with it can keep itself awake by working. Turn it on for an agent that runs inside its
        // machine. See journal/decisions/sleeping-while-waiting.md.
        required sleep_while_waiting: bool,
        /// What has been asked of its service, besides the command that it has now.
        ignorable service_counts: ServiceCounts,
    }
}

/// Counts the calls that a service's command does not show. A guest is saved with the counts that it has
/// acted on, so it acts once on each, however long it has slept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceCounts {
    /// How often a service was removed or replaced.
    pub stops: u64,
    /// How often one was set to the command that it had.
    pub repeats: u64,
}

impl ServiceCounts {
    /// Counts a call that gives the service `new` in place of `old`.
    pub fn count(&mut self, old: Option<&str>, new: Option<&str>) {
        match old {
            None => {}
            _ if old == new => self.repeats += 1,
            _ => self.stops += 1,
        }
    }
}

/// What a machine was made for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It has no special purpose, and came through Roost's own API.
    #[default]
    General,
    /// It is an E2B sandbox, which gets a timeout whenever a client connects.
    Sandbox,
    /// It stays asleep as a copy of another machine, in order to be forked.
    SnapshotOf(Name),
    /// It is a sandbox that was made from this snapshot, or a fork of one that was.
    SandboxFrom(Name),
}

impl Purpose {
    /// Whether it is an E2B sandbox, whatever it was made from.
    pub fn is_sandbox(&self) -> bool {
        matches!(self, Self::Sandbox | Self::SandboxFrom(_))
    }
}

/// What happens to a machine at its timeout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnTimeout {
    /// It goes to sleep as soon as nothing keeps it awake.
    #[default]
    Sleep,
    /// It is deleted, whatever it is doing.
    Delete,
}

impl Profile {
    /// The most that labels may hold, and the most that an environment may.
    const MAX_PAIRS_BYTES: usize = 16 << 10;
    /// The most characters in a service's command.
    pub const MAX_SERVICE_CHARS: usize = 1024;

    /// Refuses a service's command that is too long, or that no shell could be given.
    pub fn validate_service(command: &str) -> Result<()> {
        let most = Self::MAX_SERVICE_CHARS;
        if (1..=most).contains(&command.chars().count()) && !command.contains('\0') {
            return Ok(());
        }
        let why = format!("a service's command must have 1 to {most} characters, and no NUL");
        Err(Code::BadRequest.because(why))
    }

    /// Refuses labels that are too large, or that a filter of the form `key=value` could not name.
    /// E2B's metadata may have any keys.
    pub fn validate_labels(labels: &Pairs) -> Result<()> {
        Self::validate_size("labels", &labels.into())?;
        if labels.keys().any(|key| key.is_empty() || key.contains('=')) {
            return Err(Code::BadRequest.because("a label's key must not be empty, or have a `=`"));
        }
        Ok(())
    }

    fn validate_size(what: &str, pairs: &PackedMap) -> Result<()> {
        Self::validate_lengths(what, pairs.pairs().map(|(name, value)| (name, value.len())))
    }

    fn validate_lengths<'a>(
        what: &str,
        lengths: impl Iterator<Item = (&'a str, usize)>,
    ) -> Result<()> {
        let bytes: usize = lengths.map(|(name, value_bytes)| name.len() + value_bytes + 2).sum();
        if bytes > Self::MAX_PAIRS_BYTES {
            let most = Self::MAX_PAIRS_BYTES;
            return Err(Code::TooLarge.because(format!("{what} may hold {most} bytes")));
        }
        Ok(())
    }

    /// Refuses what is too large to be written at every sleep, or could not be given to a command.
    pub fn validate(&self) -> Result<()> {
        self.service.as_deref().map_or(Ok(()), Self::validate_service)?;
        Schedule::validate(self.wake_every_s)?;
        Self::validate_size("metadata", &self.labels)?;
        let plain = self.environment.pairs().map(|(name, value)| (name, value.len()));
        let encrypted =
            self.encrypted_environment.entries().map(|(name, it)| (name, it.text_bytes()));
        Self::validate_lengths("the environment", plain.chain(encrypted))?;
        Self::validate_variables(self.environment.pairs())
    }

    /// Refuses an environment that is too large, or that could not be given to a command.
    pub fn validate_environment(environment: &Pairs) -> Result<()> {
        Self { environment: environment.into(), ..Self::default() }.validate()
    }

    /// Refuses variables that could not be given to a command.
    pub fn validate_variables<'a>(mut all: impl Iterator<Item = (&'a str, &'a str)>) -> Result<()> {
        let is_unfit = |(name, value): &(&str, &str)| {
            name.is_empty() || name.contains(['=', '\0']) || value.contains('\0')
        };
        match all.find(is_unfit) {
            Some((name, _)) => {
                Err(Code::BadRequest.because(format!("{name:?} is not fit for an environment")))
            }
            None => Ok(()),
        }
    }

    /// The ids of the data keys that parts of it are encrypted under.
    pub fn data_keys(&self) -> impl Iterator<Item = u64> {
        let headers = self.egress.iter().flat_map(|it| it.headers.values()).flatten();
        let variables = self.encrypted_environment.entries().map(|(_, value)| value.key());
        headers.map(|(_, value)| value.key()).chain(variables)
    }

    /// What the replica is told of it.
    pub fn sketch(&self) -> Sketch {
        match &self.purpose {
            Purpose::SnapshotOf(parent) => Sketch::of_snapshots(Some(parent)),
            _ => Sketch::of_labels(self.labels.pairs()),
        }
    }
}

/// A Bloom filter of a machine's labels. A search reads only the rows whose sketches may match,
/// and asks an owner only if such a row lacks its labels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sketch(u64);

impl Sketch {
    /// This bit marks a snapshot. No label sets it, so it has no false positives.
    const SNAPSHOT: u64 = 1 << 63;
    const BITS_PER_LABEL: usize = 5;

    /// The sketch of a machine that has all of `labels`.
    pub fn of_labels<S: AsRef<str>>(labels: impl IntoIterator<Item = (S, S)>) -> Self {
        let each =
            labels.into_iter().map(|(name, value)| Self::bits(name.as_ref(), value.as_ref()));
        Self(each.fold(0, |all, bits| all | bits))
    }

    /// The sketch of a snapshot, and of one of `parent` if that is given.
    pub fn of_snapshots(parent: Option<&Name>) -> Self {
        Self(Self::SNAPSHOT | parent.map_or(0, |parent| Self::bits("", parent.as_str())))
    }

    /// The same with one more label, of which this is a hash.
    pub fn with_hash(self, hash: u64) -> Self {
        Self(self.0 | Self::bits_of(&hash.to_le_bytes()))
    }

    /// False only if the machine lacks what `wanted` stands for. Snapshots match only snapshots.
    pub fn may_match(self, wanted: Self) -> bool {
        self.0 & (wanted.0 | Self::SNAPSHOT) == wanted.0
    }

    /// Whether it is a snapshot's, which says nothing of that snapshot's labels.
    pub fn is_of_snapshot(self) -> bool {
        self.0 & Self::SNAPSHOT != 0
    }

    fn bits(name: &str, value: &str) -> u64 {
        let hash = blake3::hash(&[name.as_bytes(), b"\0", value.as_bytes()].concat());
        Self::bits_of(hash.as_bytes())
    }

    fn bits_of(hash: &[u8]) -> u64 {
        hash[..Self::BITS_PER_LABEL].iter().fold(0, |bits, byte| bits | 1 << (byte % 63))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn labels(machine: u32) -> Pairs {
        let label = |name: &str| (name.to_owned(), machine.to_string());
        Pairs::from(["user", "task", "branch", "commit"].map(label))
    }

    #[test]
    fn a_sketch_never_hides_a_match_and_rules_out_nearly_all_others() {
        let sketches: Vec<_> = (0..10_000).map(|n| Sketch::of_labels(&labels(n))).collect();
        let mut asked = 0;
        for (machine, sketch) in (0..100).zip(&sketches) {
            let wanted = Sketch::of_labels(&labels(machine).split_off("user"));
            assert!(sketch.may_match(wanted));
            asked += sketches.iter().filter(|other| other.may_match(wanted)).count() - 1;
        }
        println!("{asked} needless questions in 100 searches of 10,000 machines");
        assert!(asked < 5_000);
    }

    #[test]
    fn snapshots_and_other_machines_are_never_taken_for_each_other() {
        let snapshot = Sketch::of_snapshots(Some(&"vole".parse().unwrap()));
        assert!(snapshot.may_match(Sketch::of_snapshots(None)));
        assert!(!snapshot.may_match(Sketch::default()));
        assert!(!Sketch::of_labels(&labels(1)).may_match(Sketch::of_snapshots(None)));
    }
}

//! Named models of processor, for guests under KVM.
//!
//! A guest that is given the host's own processor sees every change of kernel or microcode, and its saved
//! memory is then of no use. One that is given a versioned model sees the same on every host that can run it.

mod naming;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use anyhow::ensure;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::naming::names_for_own_processor;

/// Nesting and performance counters would each let a guest reach much more of KVM's code.
pub const CONFINED: &str = "vmx=off,svm=off,pmu=off";
const COUNTER: &str = "tsc-frequency=";
/// QEMU says one of these of a model that it will never run here.
const REFUSALS: [&str; 4] = ["doesn't support", "unable to find CPU model", "not found", "TSC"];

/// What `--cpu-model` asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CpuChoice {
    /// The fleet's model. This is the default, but only asking for it makes an older fleet name one.
    Fleet,
    /// The host's own processor, with whatever features it has just now.
    Host,
    /// This model, whatever the fleet has. It also becomes that of a fleet which has yet to name one.
    Named(CpuModel),
}

impl std::str::FromStr for CpuChoice {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        match text {
            "fleet" => Ok(Self::Fleet),
            "host" => Ok(Self::Host),
            model => model.parse().map(Self::Named),
        }
    }
}

/// A model as QEMU's `-cpu` takes it: a name with a version, and perhaps some features.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CpuModel(&'static str);

/// Each model that has been named, of which a fleet has very few.
static NAMED: Mutex<Vec<CpuModel>> = Mutex::new(Vec::new());

impl std::str::FromStr for CpuModel {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let is_word = |it: &str| {
            !it.is_empty() && it.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it))
        };
        let mut parts = text.split(',');
        let name = parts.next().and_then(|it| it.rsplit_once("-v"));
        ensure!(
            name.is_some_and(|(name, version)| is_word(name) && version.parse::<u8>().is_ok()),
            "expected a model with its version, such as EPYC-Milan-v2; `qemu-system-x86_64 -cpu help` lists them"
        );
        for part in parts {
            ensure!(
                part.strip_prefix(['+', '-']).is_some_and(is_word)
                    || counter_mhz_in(part).is_some(),
                "after the model may come +FEATURE, -FEATURE and {COUNTER}HERTZ, but not {part:?}"
            );
        }
        let mut named = NAMED.lock();
        Ok(named.iter().copied().find(|it| it.0 == text).unwrap_or_else(|| {
            let new = Self(text.to_owned().leak());
            named.push(new);
            new
        }))
    }
}

impl Serialize for CpuModel {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(self.0)
    }
}

impl<'de> Deserialize<'de> for CpuModel {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
    }
}

fn counter_mhz_in(part: &str) -> Option<u16> {
    let hertz: u64 = part.strip_prefix(COUNTER)?.parse().ok()?;
    u16::try_from(hertz / 1_000_000).ok().filter(|mhz| *mhz > 0)
}

impl CpuModel {
    pub(crate) fn as_str(self) -> &'static str {
        self.0
    }

    /// The rate that it gives the time-stamp counter, unless that is the host's.
    pub(crate) fn counter_mhz(self) -> Option<u16> {
        self.0.rsplit(',').find_map(counter_mhz_in)
    }

    /// What follows `-cpu`, for a guest with so many `cpus`. QEMU lets a `+` or a `-` beat all that follows,
    /// so those are spelt out.
    ///
    /// Without `enforce`, it would leave out the features that a host lacks. But it gives several processors
    /// `cmp-legacy` unasked, and would refuse them where the host lacks that. Those rely on [`Refusals`].
    pub(crate) fn argument(self, cpus: u32) -> String {
        let enforce = if cpus == 1 { "enforce=on," } else { "" };
        let spell_out = |part: &str| match part.split_at(1) {
            ("+", feature) => format!("{feature}=on,"),
            ("-", feature) => format!("{feature}=off,"),
            _ => format!("{part},"),
        };
        format!("{}{enforce}{CONFINED}", String::from_iter(self.0.split(',').map(spell_out)))
    }
}

/// What each version of QEMU has said against the models that it was asked about.
#[derive(Default)]
pub struct Refusals(Mutex<BTreeMap<Question, Option<String>>>);

type Question = (CpuModel, (u16, u16));

impl Refusals {
    /// Why this `version` of QEMU cannot run `model` here, if that is so. It blocks for some 30 ms, unless
    /// it has been asked before.
    pub fn of(
        &self,
        model: CpuModel,
        qemu: &Path,
        version: (u16, u16),
    ) -> io::Result<Option<String>> {
        if let Some(known) = self.0.lock().get(&(model, version)) {
            return Ok(known.clone());
        }
        let output = ask_qemu(qemu, &["-monitor", "stdio", "-cpu", &model.argument(1)], "quit\n")?;
        let complaint =
            Vec::from_iter(String::from_utf8_lossy(&output.stderr).lines().take(8)).join(" | ");
        if !output.status.success() && !REFUSALS.iter().any(|it| complaint.contains(it)) {
            return Err(io::Error::other(format!(
                "cannot try the processor {}: {complaint}",
                model.0
            )));
        }
        let refusal = (!output.status.success())
            .then(|| format!("this host cannot run the processor {}: {complaint}", model.0));
        Ok(self.0.lock().entry((model, version)).or_insert(refusal).clone())
    }
}

/// Gives a few kilobytes of `input` to a QEMU under KVM that runs no guest, and waits for its end.
fn ask_qemu(qemu: &Path, arguments: &[&str], input: &str) -> io::Result<Output> {
    let idle = "-S -nodefaults -no-user-config -display none -machine microvm -accel kvm";
    let mut command = Command::new(qemu);
    command.args(idle.split(' ')).args(arguments).env_clear();
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // This fails if QEMU has refused already.
    let mut monitor = child.stdin.take().expect("it is piped");
    let _ = monitor.write_all(input.as_bytes());
    child.wait_with_output()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_model_has_a_version_and_cannot_turn_nesting_on() {
        for bad in [
            "",
            "host",
            "EPYC-Milan",
            "-v1",
            "EPYC-v1,",
            "EPYC-v1,enforce=off",
            "EPYC-v1,+a b",
            "EPYC-v1,tsc-frequency=2",
        ] {
            assert!(bad.parse::<CpuModel>().is_err(), "{bad}");
        }
        let model: CpuModel =
            "EPYC-Milan-v2,+svm,-sse4.2,tsc-frequency=2500000000".parse().unwrap();
        assert_eq!(model.counter_mhz(), Some(2500));
        let spelt = "EPYC-Milan-v2,svm=on,sse4.2=off,tsc-frequency=2500000000,enforce=on,vmx=off,svm=off,pmu=off";
        assert_eq!(model.argument(1), spelt);
    }
}

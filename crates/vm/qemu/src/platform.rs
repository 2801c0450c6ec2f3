//! What this host can run: its QEMU, and its processor.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use roost_types::Platform;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::cpu_model::{CpuModel, Refusals, names_for_own_processor};
use crate::limits::Limits;
use crate::sys::timestamp_counter;

const PROGRAM: &str = "qemu-system-x86_64";
/// The first that can take `/dev/kvm` as a descriptor.
const OLDEST_MAJOR: u16 = 9;

/// How guests' instructions are run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Accel {
    /// KVM, if it proves able to boot a guest's kernel; otherwise emulation
    Auto,
    /// KVM
    Kvm,
    /// Software emulation
    Tcg,
    /// KVM, if it proves able to boot a guest's kernel; otherwise no guest is run
    #[default]
    #[value(skip)]
    ProvenKvm,
}

impl Accel {
    /// Emulation isolates nothing, so it has to be asked for.
    pub fn may_emulate(self) -> bool {
        matches!(self, Self::Auto | Self::Tcg)
    }
}

/// Whether the process `host` has a QEMU that emulates. A host of any release can be asked so.
pub fn is_emulating(host: u32) -> std::io::Result<bool> {
    let parent = format!("\nPPid:\t{host}\n");
    Ok(std::fs::read_dir("/proc")?.flatten().any(|process| {
        let has = |file, text: &str| {
            let bytes = std::fs::read(process.path().join(file)).unwrap_or_default();
            memchr::memmem::find(&bytes, text.as_bytes()).is_some()
        };
        has("status", &parent) && has("cmdline", "\0-accel\0tcg")
    }))
}

/// What is installed here.
pub struct Installed {
    pub program: PathBuf,
    qemu: Mutex<Release>,
    /// A hash of the processor's model and features.
    processor: [u8; 4],
    /// Who made it. A guest sees that, whatever its model.
    vendor: String,
    refusals: Refusals,
    pub counter_khz: u32,
    /// Whether KVM is worth a try.
    pub may_have_kvm: bool,
    /// What each QEMU is held to.
    pub limits: Limits,
}

/// QEMU's program, as it was when it was last asked for its version.
#[derive(Clone, Copy)]
struct Release {
    file: FileId,
    version: (u16, u16),
}

/// A device, an inode and its time of change.
type FileId = (u64, u64, i64, i64);

fn file_id(path: &Path) -> std::io::Result<FileId> {
    path.metadata().map(|it| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec()))
}

impl Release {
    fn ask(program: &Path) -> anyhow::Result<Self> {
        // This comes first, so that a program that is replaced meanwhile is asked again.
        let file = file_id(program)?;
        let output = std::process::Command::new(program).arg("--version").output()?;
        let version = parse_version(&String::from_utf8_lossy(&output.stdout))
            .with_context(|| format!("{PROGRAM} does not tell its version"))?;
        ensure!(version.0 >= OLDEST_MAJOR, "QEMU {} is older than {OLDEST_MAJOR}", version.0);
        Ok(Self { file, version })
    }
}

impl Installed {
    /// This blocks for some 30 ms.
    pub fn find(limits: Limits) -> anyhow::Result<Self> {
        let path = std::env::var_os("PATH").unwrap_or_default();
        let program = std::env::split_paths(&path)
            .find_map(|directory| directory.join(PROGRAM).canonicalize().ok())
            .with_context(|| format!("{PROGRAM} is not installed"))?;
        ensure!(program.starts_with("/usr"), "{PROGRAM} must be installed under /usr");
        let began = read_clocks().context("Linux guests need an x86-64 host")?;
        let qemu = Mutex::new(Release::ask(&program)?);
        std::thread::sleep(Duration::from_millis(10));
        let ended = read_clocks().unwrap_or(began);
        let counter_khz = (ended.1 - began.1) as f64 / (ended.0 - began.0).as_secs_f64() / 1e3;

        let cpuinfo = first_processor()?;
        let line = |name| cpuinfo.lines().find(|line| line.starts_with(name)).unwrap_or_default();
        let processor = short_hash([line("model name"), line("flags")]);
        let (vendor, refusals) = (line("vendor_id").into(), Refusals::default());
        let may_have_kvm = line("flags").split(' ').any(|flag| matches!(flag, "vmx" | "svm"))
            && std::fs::File::options().read(true).write(true).open("/dev/kvm").is_ok();
        Ok(Self {
            program,
            qemu,
            processor,
            vendor,
            refusals,
            counter_khz: counter_khz as u32,
            may_have_kvm,
            limits,
        })
    }

    /// QEMU's major and minor version, as last seen.
    pub fn version(&self) -> (u16, u16) {
        self.qemu.lock().version
    }

    /// The same, after asking again if the program has been replaced. If not, this takes some
    /// microseconds.
    pub async fn current_version(&self) -> anyhow::Result<(u16, u16)> {
        let known = *self.qemu.lock();
        if file_id(&self.program)? == known.file {
            return Ok(known.version);
        }
        let program = self.program.clone();
        let release = tokio::task::spawn_blocking(move || Release::ask(&program)).await??;
        if std::mem::replace(&mut *self.qemu.lock(), release).version != release.version {
            tracing::warn!(version = ?release.version, "QEMU has been replaced by another version");
        }
        Ok(release.version)
    }

    /// Why KVM cannot run `model` here, if that is so. This blocks the first time.
    pub fn refusal_of(&self, model: CpuModel) -> std::io::Result<Option<String>> {
        self.refusals.of(model, &self.program, self.version())
    }

    /// The first of a fleet's `models` that KVM can run here. This blocks.
    pub fn first_runnable(&self, models: &[String]) -> std::io::Result<Option<CpuModel>> {
        self.first_of(models.iter().filter_map(|it| it.parse().ok()))
    }

    /// A model that has this processor's features. This blocks.
    pub fn own_model(&self) -> std::io::Result<CpuModel> {
        let model = self.first_of(names_for_own_processor(&self.program)?)?;
        model.ok_or_else(|| std::io::Error::other("KVM refuses the model that is closest to it"))
    }

    fn first_of(
        &self,
        models: impl IntoIterator<Item = CpuModel>,
    ) -> std::io::Result<Option<CpuModel>> {
        for model in models {
            match self.refusal_of(model)? {
                Some(refusal) => tracing::warn!("{refusal}"),
                None => return Ok(Some(model)),
            }
        }
        Ok(None)
    }

    /// What a guest that boots here runs on. Its `model` counts only under KVM.
    pub fn platform(&self, under_kvm: bool, model: Option<CpuModel>) -> Platform {
        let model = model.filter(|_| under_kvm);
        let processor = model.map_or(self.processor, |it| short_hash([&self.vendor, it.as_str()]));
        let own_mhz = ((self.counter_khz + 500) / 1000) as u16;
        let counter_mhz = model.and_then(CpuModel::counter_mhz).unwrap_or(own_mhz);
        Platform {
            qemu: self.version(),
            kvm_processor: under_kvm.then_some(processor),
            counter_mhz,
        }
    }
}

fn short_hash(texts: [&str; 2]) -> [u8; 4] {
    *blake3::hash(texts.concat().as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn first_processor() -> std::io::Result<String> {
    use std::io::BufRead;
    let lines = std::io::BufReader::new(std::fs::File::open("/proc/cpuinfo")?).lines();
    let first = lines.take_while(|line| !line.as_ref().is_ok_and(String::is_empty));
    first.map(|line| line.map(|line| line + "\n")).collect()
}

/// How many processors this host may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The clock and the counter at one moment: of several tries, the one least interrupted.
fn read_clocks() -> Option<(Duration, u64)> {
    // The usual steady clock runs several percent off while a time daemon slews it.
    let now = || Duration::try_from(clock_gettime(ClockId::MonotonicRaw)).unwrap_or_default();
    let tries = (0..8).map(|_| {
        let (before, counter) = (now(), timestamp_counter()?);
        Some((now() - before, before, counter))
    });
    tries.min()?.map(|(_, time, counter)| (time, counter))
}

fn parse_version(text: &str) -> Option<(u16, u16)> {
    let mut numbers = text.strip_prefix("QEMU emulator version ")?.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}

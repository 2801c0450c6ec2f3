//! `roost doctor`: would a host run here?
//!
//! Wherever it can, a check does the very thing that a host does, and not something like it.

mod processor;
mod zones;

use std::cell::Cell;
use std::fmt::Display;
use std::fs::File;
use std::net::{SocketAddr, UdpSocket};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use clap::builder::BoolishValueParser;
use roost_driver::ProbeDriver;
use roost_fence::fleet::{FleetError, FleetRecord};
use roost_fence::{Fence, FenceError};
use roost_qemu::{Accel, Policy, QemuDriver};
use roost_store::{
    Bucket, Class, Condition, ConditionsError, ETag, KeySource, Keys, Part, StoreError,
};
use roost_types::{Env, FleetFormat, IncarnationId, SystemRuntime};

use crate::process::args::{Args as HostArgs, Secrets, check_advertised, resolve};
use crate::process::cluster_key::ClusterKey;
use crate::process::descriptors::{max_client_connections, raise_descriptor_limit};
use crate::process::liveness_thread::hasten_this_thread;
use crate::process::plaintext;
use crate::tuning::{BUCKET_STARTUP_TIMEOUT, EXPECTED_DESCRIPTORS, SLOW_WRITE, TIMED_WRITES};

/// The flags of `roost doctor`: those of `roost host`, so one environment serves both.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Run it as the host's user, with the host's environment. What is not given \
                        is not checked.\nIt exits with 1 if a host could not run."
)]
pub struct Args {
    /// Where the host would serve the API and every machine's address
    #[arg(long, env = "ROOST_LISTEN", value_name = "ADDR", value_parser = resolve)]
    listen: Option<SocketAddr>,
    /// Its certificate chain, if it would serve HTTPS
    #[arg(long, env = "ROOST_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, env = "ROOST_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// A balancer or a tunnel encrypts all that would reach it
    #[arg(long, env = "ROOST_ENCRYPTED_ELSEWHERE", value_parser = BoolishValueParser::new())]
    encrypted_elsewhere: bool,
    /// Where it would listen for other hosts
    #[arg(long, env = "ROOST_PEER_LISTEN", value_name = "ADDR", value_parser = resolve)]
    peer_listen: Option<SocketAddr>,
    /// Where other hosts would reach it
    #[arg(long, env = "ROOST_PEER_ADVERTISE", value_name = "ADDR", value_parser = resolve)]
    peer_advertise: Option<SocketAddr>,
    /// The fleet's bucket. A few small objects are written under selftest/, and removed
    #[arg(long, env = "ROOST_BUCKET", value_name = "s3://BUCKET[/PREFIX]")]
    bucket: Option<String>,
    /// The object store, if it is not Amazon's
    #[arg(long, env = "ROOST_BUCKET_ENDPOINT", value_name = "URL")]
    bucket_endpoint: Option<String>,
    /// Where it would keep its cache
    #[arg(long, env = "ROOST_CACHE", value_name = "DIR")]
    cache: Option<PathBuf>,
    /// The most that the cache may hold [default: half of the disk's free space]
    #[arg(long, env = "ROOST_CACHE_MIB", value_name = "N")]
    cache_mib: Option<NonZero<u32>>,
    /// The newest format that it would read or write
    #[arg(long, env = "ROOST_MAX_FORMAT", value_name = "N", default_value_t = FleetFormat::NEWEST)]
    max_format: FleetFormat,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Fine,
    Skipped,
    /// A host runs, but not as well as it could.
    Weak,
    Broken,
}

struct Finding {
    verdict: Verdict,
    what: String,
    fix: Option<String>,
}

impl Verdict {
    fn because(self, what: impl Display) -> Finding {
        Finding { verdict: self, what: format!("{what:#}"), fix: None }
    }
}

impl Finding {
    fn fix(self, how: impl Display) -> Self {
        Self { fix: Some(how.to_string()), ..self }
    }
}

use Verdict::{Broken, Fine, Skipped, Weak};

/// Prints a line for each check, and fails if a host could not run.
pub fn run(args: Args) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let mut broken = 0;
    let mut tell = |subject: &str, Finding { verdict, what, fix }| {
        let mark = match verdict {
            Fine => "ok",
            Skipped => "-",
            Weak => "warn",
            Broken => "FAIL",
        };
        println!("{mark:<4}  {subject:<10}  {what}");
        fix.iter().for_each(|fix| println!("{:18}fix: {fix}", ""));
        broken += usize::from(verdict == Broken);
    };
    let without = |flag: &str| Skipped.because(format!("give {flag} to have it checked"));

    tell("kernel", runtime.block_on(kernel()));
    tell("QEMU", qemu());
    tell("open files", descriptors());
    tell("priority", priority());
    tell("settings", settings());
    tell("port", args.listen.map_or_else(|| without("--listen"), client_port));
    // A host has both at once.
    let _taken = args.listen.map(roost_peer::socket::listen);
    if let Some((chain, key)) = args.tls_cert.zip(args.tls_key) {
        tell("HTTPS", certificate(chain, key));
    } else if let Some(listen) = args.listen {
        tell("HTTPS", without_certificate(listen, args.encrypted_elsewhere));
    }
    let peer = args.peer_listen.map(|listen| peer_port(listen, args.peer_advertise));
    tell("peer port", peer.unwrap_or_else(|| without("--peer-listen")));
    let folder = args
        .cache
        .as_deref()
        .map(|folder| cache(folder, args.cache_mib.map_or(0, |mib| mib.get().into())));
    tell("cache", folder.unwrap_or_else(|| without("--cache")));
    match &args.bucket {
        Some(url) => {
            tell("secrets", secrets());
            tell("keys", runtime.block_on(bucket_keys()));
            let checks = bucket(url, args.bucket_endpoint.as_deref(), args.max_format);
            let finding = runtime.block_on(checks);
            let is_usable = matches!(finding.verdict, Fine | Weak);
            tell("bucket", finding);
            if is_usable {
                tell("zones", runtime.block_on(zones::check(url, args.bucket_endpoint.as_deref())));
                let checks = processor::check(url, args.bucket_endpoint.as_deref());
                tell("processor", runtime.block_on(checks));
            }
        }
        None => tell("bucket", without("--bucket")),
    }
    ensure!(broken == 0, "a host cannot run here: {broken} of the checks failed");
    Ok(())
}

/// Gives a host's own parser whichever of its variables are set.
fn settings() -> Finding {
    let host = <HostArgs as clap::Args>::augment_args(clap::Command::new("host"));
    let lenient =
        host.mut_args(|flag| flag.required(false).requires(clap::builder::Resettable::Reset));
    match lenient.try_get_matches_from(["host"]) {
        Ok(_) => Fine.because("a host would accept those that its environment has"),
        Err(error) => {
            let error = error.to_string();
            let why = error.lines().next().unwrap_or_default().trim_start_matches("error: ");
            Broken.because(why).fix("`roost host --help` names the variable of each flag")
        }
    }
}

async fn kernel() -> Finding {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    match ProbeDriver::new().await {
        Ok(_) => Fine.because(format!("Linux {release} has started a guest and read its memory")),
        Err(error) => Broken.because(format!("on Linux {release}, {error}")).fix(
            "use Linux 6.7 or later, with `sysctl kernel.yama.ptrace_scope=1`; a container must \
             allow userfaultfd and process_vm_readv",
        ),
    }
}

/// A host without it runs probes, and is given no Linux machine.
fn qemu() -> Finding {
    if let Err(error) = QemuDriver::new(Accel::Auto, Policy::default().into()) {
        return Weak.because(format!("Linux guests cannot run here: {error:#}")).fix(
            "install QEMU 9 or later (on Debian 12: `apt install -t bookworm-backports \
             qemu-system-x86`), and let the host's user open /dev/fuse and make user namespaces",
        );
    }
    // A value that a host would refuse is reported with the other settings.
    if let Some(model) = std::env::var("ROOST_CPU_MODEL").ok().and_then(|it| it.parse().ok())
        && let Err(error) =
            QemuDriver::with(Accel::Auto, Some(model), Default::default(), Default::default())
    {
        return Weak
            .because(format!("Linux guests cannot run here: {error:#}"))
            .fix("set ROOST_CPU_MODEL to a model that every host can run");
    }
    let accel = std::env::var("ROOST_ACCEL").ok();
    let accel = accel.and_then(|it| clap::ValueEnum::from_str(&it, false).ok());
    match File::options().read(true).write(true).open("/dev/kvm") {
        Ok(_) => Fine.because("it and its jail are fit; a host tries KVM at its first boot"),
        Err(error) => without_kvm(accel.unwrap_or_default(), error),
    }
}

fn without_kvm(accel: Accel, error: impl Display) -> Finding {
    let outcome = match accel.may_emulate() {
        false => "cannot run here, since ROOST_ACCEL does not ask for emulation",
        true => "will be emulated, and slow",
    };
    Weak.because(format!("Linux guests {outcome}: /dev/kvm: {error}"))
        .fix("use a computer with KVM, and put the host's user in the group kvm")
}

fn descriptors() -> Finding {
    match raise_descriptor_limit() {
        limit @ EXPECTED_DESCRIPTORS.. => Fine.because(format!("a host may have {limit}")),
        limit => Weak
            .because(format!(
                "a host may have only {limit}, and so {} clients",
                max_client_connections(limit)
            ))
            .fix("set LimitNOFILE=262144 in its systemd unit, or raise `ulimit -Hn`"),
    }
}

fn priority() -> Finding {
    match std::thread::spawn(hasten_this_thread).join().expect("it only makes system calls") {
        Ok(()) => Fine.because("a host may favour the thread that keeps its lease"),
        Err(error) => Weak
            .because(format!("a host that is starved of CPU may lose its lease: {error}"))
            .fix("add CAP_SYS_NICE to AmbientCapabilities in its systemd unit"),
    }
}

fn client_port(address: SocketAddr) -> Finding {
    match roost_peer::socket::listen(address) {
        Ok(_) => Fine.because(format!("{address} is free")),
        Err(error) => cannot_listen(address, &error),
    }
}

fn certificate(chain: PathBuf, key: PathBuf) -> Finding {
    match roost_listener::tls::acceptor(&Env::new(SystemRuntime::current()), chain, key) {
        Ok(_) => Fine.because("the certificate and its key can be read, and fit"),
        Err(error) => Broken
            .because(error)
            .fix("both must be PEM files that the host's user can read, and not only root"),
    }
}

fn without_certificate(listen: SocketAddr, is_encrypted_elsewhere: bool) -> Finding {
    match plaintext::check(listen) {
        Ok(()) => Fine.because(format!("it is off, and only this computer reaches {listen}")),
        Err(_) if is_encrypted_elsewhere => Fine.because("it is off, and something else encrypts"),
        Err(error) => Broken.because(error),
    }
}

fn peer_port(address: SocketAddr, advertised: Option<SocketAddr>) -> Finding {
    if let Err(error) = roost_peer::socket::listen(address).and_then(|_| UdpSocket::bind(address)) {
        return cannot_listen(address, &error);
    }
    match check_advertised(address, advertised) {
        Ok(()) => Fine.because(format!("{address} is free, on TCP and UDP")),
        Err(error) => Broken.because(error),
    }
}

fn cannot_listen(address: SocketAddr, error: &std::io::Error) -> Finding {
    let finding = Broken.because(format!("cannot listen on {address}: {error}"));
    match error.kind() {
        std::io::ErrorKind::AddrInUse => finding.fix(format!(
            "choose another port, unless this host is running already; \
             `ss -lntup sport = :{}` tells who has it",
            address.port()
        )),
        std::io::ErrorKind::PermissionDenied => {
            finding.fix("choose a port above 1023, or set AmbientCapabilities=CAP_NET_BIND_SERVICE")
        }
        _ => finding.fix("choose an address that `ip address` lists"),
    }
}

/// It leaves the cache as it is, since a host may be using it. A cache of the default size wants
/// nothing, because it makes do with what is free.
fn cache(folder: &Path, wanted_mib: u64) -> Finding {
    // A host makes the folder, and any above it.
    let nearest =
        folder.ancestors().find(|it| it.symlink_metadata().is_ok()).unwrap_or(Path::new("."));
    let free_mib = tempfile::tempfile_in(nearest)
        .and_then(|_| Ok(rustix::fs::statvfs(nearest)?))
        .map(|disk| (disk.f_bavail * disk.f_frsize) >> 20);
    match free_mib {
        Err(error) => Broken
            .because(format!("cannot write in {}: {error}", nearest.display()))
            .fix("give the host's user a folder of its own, and name it with --cache"),
        Ok(free_mib) if free_mib < wanted_mib => Weak
            .because(format!("{free_mib} MiB are free, and the cache may grow to {wanted_mib}"))
            .fix("lower --cache-mib, unless the cache is what has filled the disk"),
        Ok(free_mib) => Fine.because(format!("{} has {free_mib} MiB free", nearest.display())),
    }
}

fn secrets() -> Finding {
    match Secrets::from_environment() {
        Ok(_) => Fine.because("all are set"),
        Err(error) => Broken.because(error).fix(
            "`roost host --help` lists them; `openssl rand -hex 32` makes a good key or token",
        ),
    }
}

async fn fetched_keys() -> Result<Keys, String> {
    let keys = Keys::of_process().map_err(|error| error.to_string())?;
    keys.check().await.map(|()| keys)
}

async fn bucket_keys() -> Finding {
    match fetched_keys().await.as_ref().map(Keys::source) {
        Ok(source @ KeySource::Environment { are_temporary: true }) => Weak
            .because(format!("from {source}, which will expire and cannot be renewed there"))
            .fix("use a role, or put them in a file and name it in AWS_SHARED_CREDENTIALS_FILE"),
        Ok(source @ KeySource::Environment { .. }) => Fine.because(format!("from {source}")),
        Ok(source) => Fine.because(format!("from {source}, and renewed while the host runs")),
        Err(why) => Broken.because(why),
    }
}

async fn bucket(url: &str, endpoint: Option<&str>, max_format: FleetFormat) -> Finding {
    if fetched_keys().await.is_err() {
        return Skipped.because("it cannot be checked without its keys");
    }
    let env = Env::new(SystemRuntime::current()).with_max_format(max_format);
    match roost_store::connect(&env, url, endpoint) {
        Ok(backend) => examine_bucket(&env, Bucket::new(env.clone(), backend), url).await,
        Err(error) => Broken.because(error),
    }
}

async fn check_fleet(
    fence: &Fence,
    url: &str,
    fingerprints: impl Fn(&str) -> Vec<String>,
) -> Result<Option<FleetRecord>, FleetError> {
    fence.check_prefix(url).await?;
    fence.check_fleet(fingerprints).await
}

async fn examine_bucket(env: &Env, bucket: Bucket, url: &str) -> Finding {
    let key = format!("selftest/{:016x}", env.random());
    let (cluster_key, is_fleet_read) = (ClusterKey::from_environment().ok(), Cell::new(false));
    let examined = async {
        // These errors say what to do. Without a key, which is reported apart, the rest is checked.
        let fence = Fence::new(env.clone(), bucket.clone());
        let keys = match &cluster_key {
            Some(key) => Some(key.for_joining(&fence).await.unwrap_or(key.tidy())),
            None => None,
        };
        let fingerprints = |id: &str| keys.iter().flat_map(|keys| keys.fingerprints(id)).collect();
        let fleet = check_fleet(&fence, url, fingerprints).await;
        is_fleet_read.set(fleet.is_ok());
        let format = fleet.as_ref().ok().and_then(|fleet| Some(fleet.as_ref()?.format));
        // If it is the bucket that failed, the checks below say more about why.
        if let Some(refusal) = fleet.err().filter(|error| !error.is_transient()) {
            return Err(Broken.because(refusal));
        }
        examine_conditions(&bucket, &key).await?;
        check_listing(&bucket, &key).await.map_err(|error| {
            Broken
                .because(format!("it cannot be listed, or hides what is missing: {error}"))
                .fix("allow s3:ListBucket on the whole bucket, with no condition")
        })?;
        let unreadable = |what: &str, error: &dyn Display| {
            Broken.because(format!("{what} cannot be read: {error}")).fix(
                "allow s3:GetObject and s3:ListBucket on the whole prefix, and kms:Decrypt with \
                 the key that wrote it",
            )
        };
        let leases = fence.leases(Class::Waiting).await;
        let leases = leases.map_err(|error| unreadable("leases/", &error))?;
        // A policy may allow the listing and not the read. With no lease, any key shows that.
        let lease = leases.first().copied().unwrap_or(IncarnationId(0));
        if let Err(FenceError::Store(error)) = fence.read_lease(lease, Class::Waiting).await {
            return Err(unreadable("leases/", &error));
        }
        if !is_fleet_read.get() {
            match check_fleet(&fence, url, fingerprints).await {
                Err(error) if error.is_transient() => return Err(unreadable("fleet.json", &error)),
                fleet => fleet.map_err(|refusal| Broken.because(refusal))?,
            };
        }
        examine_writes(&bucket).await?;
        if let Some(format) = format.filter(|format| *format < FleetFormat::OLDEST) {
            return Err(Weak
                .because(format!(
                    "the fleet has format {format}, whose hosts this build cannot join"
                ))
                .fix(
                    "stop every old host first. The first new one then raises the format for good",
                ));
        }
        time_writes(env, &bucket, &key).await.map_err(unavailable)
    };
    let mut examined = std::pin::pin!(examined);
    let outcome = match env.timeout(BUCKET_STARTUP_TIMEOUT, &mut examined).await {
        // A bucket that has answered may only be slow, and each call has a limit of its own.
        Err(_) if is_fleet_read.get() => Ok(examined.await),
        outcome => outcome,
    };
    match outcome {
        Ok(Ok(write)) if write > SLOW_WRITE => Weak
            .because(format!("a write takes {write:.0?}, so leases may lapse"))
            .fix("use a bucket in the hosts' own region"),
        Ok(Ok(write)) => Fine.because(format!("conditional writes work, and take {write:.0?}")),
        Ok(Err(finding)) => finding,
        Err(_) => Broken
            .because(format!("it did not answer in {BUCKET_STARTUP_TIMEOUT:?}"))
            .fix("check --bucket-endpoint, the credentials, and the firewall between"),
    }
}

/// If the test cannot be made though a write succeeds, the endpoint and the keys are not to blame.
async fn examine_conditions(bucket: &Bucket, key: &str) -> Result<(), Finding> {
    let Err(error) = bucket.test_conditions().await else { return Ok(()) };
    if matches!(error, ConditionsError::Unavailable(_))
        && bucket.put(key, Vec::new(), Condition::None, Class::Waiting).await.is_ok()
        && let Err(error) = bucket.delete(&[key.into()], Class::Waiting).await
    {
        return Err(Broken
            .because(format!("objects can be written, but not deleted: {error}"))
            .fix("allow s3:DeleteObject on the whole prefix"));
    }
    Err(Broken.because(error))
}

async fn check_listing(bucket: &Bucket, missing_key: &str) -> Result<(), StoreError> {
    bucket.list("selftest/", None, Class::Waiting).await?;
    match bucket.get(missing_key, Part::Whole, Class::Waiting).await {
        Ok(_) | Err(StoreError::NotFound) => Ok(()),
        Err(error) => Err(error),
    }
}

fn unavailable(error: StoreError) -> Finding {
    Broken.because(ConditionsError::Unavailable(error))
}

/// Checks that a host may write what it must, and that a spoilt write would be refused.
async fn examine_writes(bucket: &Bucket) -> Result<(), Finding> {
    for (what, key) in [
        ("fleet.json", roost_fence::fleet::KEY),
        ("leases/", &format!("leases/{}", IncarnationId(0))),
    ] {
        check_writable(bucket, key).await.map_err(|error| {
            Broken
                .because(format!("{what} cannot be written: {error}"))
                .fix("allow s3:PutObject on the whole prefix")
        })?;
    }
    if bucket.accepts_spoilt_uploads().await.map_err(unavailable)? {
        return Err(Weak
            .because("it ignores checksums, so hosts have to read every write back")
            .fix("use a store that verifies x-amz-checksum-crc32 or Content-MD5"));
    }
    Ok(())
}

/// Writes `key` on a condition that cannot hold, so running hosts see nothing. A store checks the
/// caller's rights first. The body is what the key holds already, in case that store is wrong.
async fn check_writable(bucket: &Bucket, key: &str) -> Result<(), StoreError> {
    let body = match bucket.get(key, Part::Whole, Class::Waiting).await {
        Err(StoreError::NotFound) => Vec::new(),
        found => vec![found?.bytes],
    };
    let never = Condition::Matches(ETag(format!("\"{:032x}\"", 0)));
    match bucket.put(key, body, never, Class::Waiting).await {
        Err(StoreError::Refused) => Ok(()),
        outcome => outcome.map(drop),
    }
}

/// The median time of a small write.
async fn time_writes(env: &Env, bucket: &Bucket, key: &str) -> Result<Duration, StoreError> {
    let mut times = Vec::new();
    for _ in 0..TIMED_WRITES {
        let began = env.now();
        bucket.put(key, vec!["timed".into()], Condition::None, Class::Waiting).await?;
        times.push(env.now() - began);
    }
    bucket.delete(&[key.to_owned()], Class::Waiting).await?;
    times.sort();
    Ok(times[TIMED_WRITES / 2])
}

#[cfg(test)]
mod tests {
    use roost_store::fake::{FakeBackend, Leg};
    use roost_store::{Backend, MemoryBackend};
    use roost_types::TokioTimeRuntime;

    use super::*;

    #[test]
    fn a_host_that_is_told_to_use_kvm_is_promised_no_emulation() {
        assert!(without_kvm(Accel::Kvm, "denied").what.contains("cannot run"));
        assert!(without_kvm(Accel::Auto, "denied").what.contains("emulated"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_bucket_is_called_slow_and_left_empty() {
        let (env, objects) = (Env::new(TokioTimeRuntime::seeded(1)), MemoryBackend::default());
        let store = FakeBackend::new(&env, &objects);
        store
            .set_latency(|leg, _, _| Duration::from_millis(if leg == Leg::Out { 1400 } else { 0 }));
        let finding = examine_bucket(&env, store.bucket(), "s3://roost").await;
        assert!(finding.what.contains("leases may lapse"), "{}", finding.what);
        assert_eq!(objects.list("", None).await.unwrap().objects, []);
    }
}

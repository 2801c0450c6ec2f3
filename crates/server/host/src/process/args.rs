//! The host's flags, and its secrets.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::builder::BoolishValueParser;
use roost_types::tuning::MAX_RIDE_OUT;
use roost_types::{FleetFormat, HostName, Name, Zone};

use super::cluster_key::ClusterKey;
use crate::auth::Tokens;

/// A sandbox's token follows from the operator's, so its holder can test guesses at leisure.
const ADVISED_TOKEN_BYTES: usize = 24;

const SECRETS_HELP: &str = "\
Secrets come from the environment:
  AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY  for the bucket, unless a role or a file gives its keys
  ROOST_TOKEN             the operator's token
  ROOST_TOKEN_ALSO        while that is rotated: the other one to accept
  ROOST_CLUSTER_KEY       32 characters or more, the same on every host
  ROOST_CLUSTER_KEY_ALSO  while the key is rotated: other keys to accept, one on each line";

/// The flags of `roost host`.
#[derive(Debug, clap::Args)]
#[command(after_help = SECRETS_HELP)]
pub struct Args {
    /// What to call this host; it may come back under the same name or a new one
    #[arg(long, env = "ROOST_NAME")]
    pub(crate) name: HostName,
    /// What this host may fail together with, such as its availability zone or its rack
    // None by default, since only the operator knows. With it, a lost zone's leases all end in one term,
    // and shared packs do not cross zones. Set it wherever a fleet spans zones. See
    // journal/decisions/zones.md.
    #[arg(long, env = "ROOST_ZONE", value_name = "NAME")]
    pub(crate) zone: Option<Zone>,
    /// Where to serve the API and every machine's address
    #[arg(long, env = "ROOST_LISTEN", value_name = "ADDR", value_parser = resolve)]
    pub(crate) listen: SocketAddr,
    /// Where to serve /metrics, /healthz and /settled, in plain HTTP and with no token. --listen then has no /metrics
    // Off by default. It spares a scraper the operator's token; there is no gain in speed to
    // measure. It is off because only the operator knows a private address. Set it wherever another computer
    // reads the metrics. See journal/decisions/audit-and-admin-port.md.
    #[arg(long, env = "ROOST_ADMIN_LISTEN", value_name = "ADDR", value_parser = resolve)]
    pub(crate) admin_listen: Option<SocketAddr>,
    /// Serve HTTPS, and only that, with this PEM chain for *.<domain>; it is read again every 2 s
    // Off by default. It keeps tokens and data from travelling in the clear; what it costs was not
    // measured. It is off because it needs a wildcard certificate, which only the operator can get.
    // Turn it on unless a load balancer ends TLS and the network behind that is trusted. The
    // journal has no entry on this default; journal/bugs/P08-tls-cut-chain-and-http-1-0.md has how
    // the files are read, and SECURITY.md how to set it up.
    #[arg(long, env = "ROOST_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    pub(crate) tls_cert: Option<PathBuf>,
    /// The PEM private key of --tls-cert
    #[arg(long, env = "ROOST_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    pub(crate) tls_key: Option<PathBuf>,
    /// Serve plain HTTP at an address other than loopback, since a balancer or a tunnel encrypts all that reaches it
    // Off by default. It lets a host with no certificate serve other computers; there is no gain in
    // speed to measure. It is off because tokens could otherwise cross the internet in the clear. Turn it on
    // if a firewall lets only such a balancer in. See journal/bugs/S1824-tokens-in-the-clear.md.
    #[arg(long, env = "ROOST_ENCRYPTED_ELSEWHERE", value_parser = BoolishValueParser::new())]
    pub(crate) encrypted_elsewhere: bool,
    /// The load balancers whose X-Forwarded-For, -Host and -Proto are passed on to guests
    // Empty by default. It lets a guest learn the address and the scheme of a client behind a balancer;
    // there is no gain in speed to measure. It is off because whoever is in these ranges can pose as any
    // client. Name the balancers' own addresses. See journal/decisions/reaching-a-machine.md.
    #[arg(long, env = "ROOST_TRUSTED_PROXIES", value_name = "CIDR", value_delimiter = ',')]
    pub(crate) trusted_proxies: Vec<ipnet::IpNet>,
    /// The load balancers whose connections begin with a header of the PROXY protocol, version 1 or 2. The
    /// audit log and guests are given the client's address from that
    // Empty by default. It gives the true address behind a balancer that passes TCP on; there is no gain in
    // speed to measure. It is off because whoever is in these ranges can pose as any client, and cannot connect
    // without the header. Name the balancers' own addresses. See journal/decisions/audit-and-admin-port.md.
    #[arg(long, env = "ROOST_PROXY_PROTOCOL_FROM", value_name = "CIDR", value_delimiter = ',')]
    pub(crate) proxy_protocol_from: Vec<ipnet::IpNet>,
    /// Where to listen for other hosts, on TCP and UDP
    #[arg(long, env = "ROOST_PEER_LISTEN", value_name = "ADDR", value_parser = resolve)]
    pub(crate) peer_listen: SocketAddr,
    /// Where other hosts reach this one [default: --peer-listen]
    #[arg(long, env = "ROOST_PEER_ADVERTISE", value_name = "ADDR", value_parser = resolve)]
    pub(crate) peer_advertise: Option<SocketAddr>,
    /// The fleet's bucket, through which its hosts also find each other
    #[arg(long, env = "ROOST_BUCKET", value_name = "s3://BUCKET[/PREFIX]")]
    pub(crate) bucket: String,
    /// The object store, if it is not Amazon's
    #[arg(long, env = "ROOST_BUCKET_ENDPOINT", value_name = "URL")]
    pub(crate) bucket_endpoint: Option<String>,
    /// The only place where this host keeps files; it may be deleted at any time
    #[arg(long, env = "ROOST_CACHE", value_name = "DIR")]
    pub(crate) cache: PathBuf,
    /// The most that the cache may hold [default: half of the disk's free space, and it shrinks as
    /// that does]
    #[arg(long, env = "ROOST_CACHE_MIB", value_name = "N")]
    pub(crate) cache_mib: Option<NonZero<u32>>,
    /// A page is erased from the cache within this time of its last use, and so of its machine's
    /// deletion
    #[arg(
        long,
        env = "ROOST_CACHE_KEEP_S",
        value_name = "N",
        default_value_t = roost_chunks::DEFAULT_CACHE_KEEP.as_secs(),
        value_parser = clap::value_parser!(u64).range(super::cache::KEEP_S)
    )]
    pub(crate) cache_keep_s: u64,
    /// A machine's address is <name>.<domain>
    #[arg(long, env = "ROOST_DOMAIN", default_value = "localhost", value_parser = domain)]
    pub(crate) domain: String,
    /// How many machines this host may own, awake or asleep
    #[arg(long, env = "ROOST_SLOTS", value_name = "N", default_value_t = 1000)]
    pub(crate) slots: u32,
    /// The most memory that paused guests may keep; 0 for none [default: a quarter of the computer's]
    #[arg(long, env = "ROOST_PAUSED_MIB", value_name = "N")]
    pub(crate) paused_mib: Option<u32>,
    /// For how many seconds this host's lease lasts without the bucket, at most 55. While it has peers, it
    /// answers through an outage that is about an eighth shorter. If it dies together with all the peers
    /// that watch it, its machines wait about as long [default: 35 while a peer in another --zone
    /// watches it, and otherwise 6]
    #[arg(long, env = "ROOST_RIDE_OUT_S", value_name = "N", value_parser = ride_out_s())]
    pub(crate) ride_out_s: Option<u64>,
    /// For how many seconds a host that is leaving goes on forwarding after /healthz has turned 503, at
    /// most 3600. Allow the time that your load balancer takes to notice
    // 0 by default. It keeps a balancer from sending clients to a closed port. It is off because the right
    // time depends on the balancer, and it makes each restart that much longer. Set it behind any balancer
    // that learns of a restart only from /healthz. See journal/decisions/lingering.md.
    #[arg(long, env = "ROOST_LINGER_S", value_name = "N", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=crate::tuning::MAX_LINGER.as_secs()))]
    pub(crate) linger_s: u64,
    /// Exit at most this many seconds after SIGTERM, from 5 to 86400. Give it a little less than your
    /// supervisor waits. Requests are cut off halfway, and guests that have not paused by three quarters
    /// lose their memory [default: no limit]
    // No limit by default. It lets a host save what it can before a supervisor kills it; there is no gain in
    // speed to measure. It is off because without it a host never gives up a guest's memory. Set it wherever
    // a host is killed after a time, as in Kubernetes or on a spot instance. See journal/decisions/paced-moves.md.
    #[arg(long, env = "ROOST_EXIT_WITHIN_S", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u64).range(5..=86_400))]
    pub(crate) exit_within_s: Option<u64>,
    /// The newest format to read or write. While one host has this, the fleet's format stays at or
    /// below it, so that an upgrade can still be rolled back
    // By default it holds nothing back. Setting it gains the choice to roll an upgrade back, which
    // is not a thing to measure. It is off because a fleet that is left at an old format is refused
    // two releases later. Set it to the fleet's format before an upgrade that you may want to undo,
    // and remove it afterwards. See "The format" in journal/decisions/fleet-record.md.
    #[arg(long, env = "ROOST_MAX_FORMAT", value_name = "N", default_value_t = FleetFormat::NEWEST)]
    pub(crate) max_format: FleetFormat,
    /// How Linux guests are run. Emulation does not isolate them [default: KVM if it works, and otherwise not at all]
    #[arg(long, env = "ROOST_ACCEL")]
    pub(crate) accel: Option<roost_qemu::Accel>,
    /// The processor that guests under KVM boot on: `fleet`, `host`, or a model such as EPYC-Milan-v2 [default: the fleet's, if it has one]
    #[arg(long, env = "ROOST_CPU_MODEL", value_name = "MODEL")]
    pub(crate) cpu_model: Option<roost_qemu::CpuChoice>,
    #[command(flatten)]
    pub(crate) guest_rates: roost_qemu::Rates,
    /// Private ranges that machines with outbound network may reach, besides the internet
    // Empty by default. It lets guests reach a private service, such as a package mirror; no gain
    // was measured. It is off because private ranges hold the hosts, the bucket and the cloud's own
    // services, and it opens a range to every machine that has `outbound`. Name the narrowest range
    // that guests need. See journal/bugs/S11a-cloud-addresses.md.
    #[arg(long, env = "ROOST_OUTBOUND_ALLOW", value_name = "CIDR", value_delimiter = ',')]
    pub(crate) outbound_allow: Vec<ipnet::Ipv4Net>,
    /// A registry that images may be pulled from though its address is private or loopback, and over
    /// plain HTTP too. Any other must be public, with TLS
    // Empty by default. It lets a fleet use a registry of its own; there is no gain in speed to measure.
    // It is off because whoever may pull could otherwise make a host call its own network. Name each
    // server that the registry sends clients to, too. See journal/decisions/image-builds.md.
    #[arg(long, env = "ROOST_REGISTRY_ALLOW", value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = roost_image::allowed_registry)]
    pub(crate) registry_allow: Vec<String>,
    /// How many threads serve requests [default: 2, or 1 on a single core]
    #[arg(long, env = "ROOST_THREADS", value_name = "N")]
    pub(crate) threads: Option<NonZero<u8>>,
    /// How many blank `probe` guests to keep started, so that a wake need not wait for one
    #[arg(long, env = "ROOST_SPARE_GUESTS", value_name = "N", default_value_t = 8)]
    pub(crate) spare_guests: u8,
    /// Only for a host to give to the binary that replaces it
    #[arg(long, env = "ROOST_RESTART_STEP", hide = true)]
    pub(super) restart_step: Option<super::in_place::Step>,
}

/// Refuses a peer address that would mean "yourself" to every other host.
pub fn check_advertised(listen: SocketAddr, advertise: Option<SocketAddr>) -> anyhow::Result<()> {
    let address = advertise.unwrap_or(listen);
    ensure!(
        !address.ip().is_unspecified() && advertise.is_none_or(|it| it.port() != 0),
        "other hosts cannot reach this one at {address}: give --peer-advertise an address that they can"
    );
    Ok(())
}

/// `IP:PORT` or `NAME:PORT`. IPv4 is preferred, so that every host makes the same of `localhost`.
pub fn resolve(text: &str) -> anyhow::Result<SocketAddr> {
    match text.to_socket_addrs() {
        Ok(found) => found.min_by_key(SocketAddr::is_ipv6).context("the name has no address"),
        Err(error) => bail!("{error}; expected IP:PORT or NAME:PORT"),
    }
}

/// Parses `--ride-out-s`.
pub fn ride_out_s() -> clap::builder::RangedU64ValueParser {
    clap::value_parser!(u64).range(..=MAX_RIDE_OUT.as_secs())
}

fn domain(text: &str) -> anyhow::Result<String> {
    let domain = text.trim_end_matches('.').to_ascii_lowercase();
    let is_valid = domain.split('.').all(|label| label.parse::<Name>().is_ok());
    ensure!(is_valid, "expected a DNS name with no port, such as example.com");
    Ok(domain)
}

/// What a host must be told in its environment. There are no defaults.
pub struct Secrets {
    pub key: ClusterKey,
    pub tokens: Tokens,
}

impl Secrets {
    /// Reads them, and names the first that is missing or unfit.
    pub fn from_environment() -> anyhow::Result<Self> {
        let (key, given) = (ClusterKey::from_environment()?, secret("ROOST_CLUSTER_KEY")?);
        let also = std::env::var("ROOST_CLUSTER_KEY_ALSO").unwrap_or_default();
        let also: Vec<_> = also.lines().collect();
        let operator = secret("ROOST_TOKEN")?;
        if operator.len() < ADVISED_TOKEN_BYTES {
            tracing::warn!("ROOST_TOKEN is short enough to be guessed; try `openssl rand -hex 32`");
        }
        let mut tokens = Tokens::new(&operator, &given, &also);
        if let Ok(other) = secret("ROOST_TOKEN_ALSO") {
            tokens = tokens.also_accepting(&other);
        }
        Ok(Self { key, tokens })
    }
}

/// A variable that must be set.
pub fn secret(variable: &str) -> anyhow::Result<String> {
    let value = std::env::var(variable).ok().filter(|value| !value.is_empty());
    value.with_context(|| format!("{variable} is not set, and a host does not start without it"))
}

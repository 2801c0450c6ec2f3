//! `roost dev`: a bucket and a few hosts on this computer, each its own process.

mod discovery;
mod fleet;
mod home;
mod process;

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub use self::discovery::DevFleet;
use self::fleet::{Fleet, say};
use self::home::Home;
use crate::tuning::{POLL_INTERVAL, PORT_TIMEOUT};

const DEFAULT_DIR: &str = ".roost";

const HOSTS_HELP: &str = "\
The hosts also take every ROOST_<FLAG> of `roost host` from the environment, such as
ROOST_OUTBOUND_ALLOW. Their names, addresses, bucket and caches are chosen for them.";

/// The flags of `roost dev`.
#[derive(clap::Args)]
#[command(after_help = HOSTS_HELP)]
pub struct Args {
    /// How many hosts to start
    #[arg(long, env = "ROOST_HOSTS", value_name = "N", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1000))]
    hosts: u16,
    /// Where the bucket, the caches, the logs and the secrets are kept
    #[arg(long, env = "ROOST_DIR", default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// The first host's port; host n listens on this plus n
    #[arg(long, env = "ROOST_PORT", default_value_t = 7070)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// For how many seconds a host keeps answering while the bucket is away [default: a host's]
    #[arg(long, env = "ROOST_RIDE_OUT_S", value_name = "N", value_parser = roost_host::ride_out_s())]
    ride_out_s: Option<u64>,
    /// The most memory that each host's paused guests may keep; 0 for none [default: a host's]
    #[arg(long, env = "ROOST_PAUSED_MIB", value_name = "N")]
    paused_mib: Option<u32>,
    /// How the hosts run Linux guests
    #[arg(long, env = "ROOST_ACCEL", default_value = "auto")]
    accel: roost_qemu::Accel,
}

impl Args {
    /// The flags that are passed on to every host.
    fn host_flags(&self) -> Vec<String> {
        let ride_out = self.ride_out_s.map(|seconds| format!("--ride-out-s={seconds}"));
        let paused = self.paused_mib.map(|mib| format!("--paused-mib={mib}"));
        let accel = self.accel.to_possible_value();
        let accel = accel.map(|accel| format!("--accel={}", accel.get_name()));
        [ride_out, paused, accel].into_iter().flatten().collect()
    }
}

/// Runs a fleet until Ctrl-C.
pub fn run(args: Args) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    ensure!(
        std::env::var_os("ROOST_TLS_CERT").is_none(),
        "`roost dev` serves plain HTTP, to this computer only: unset ROOST_TLS_CERT, or use `roost host`"
    );
    let mut stop = StopSignals::listen()?;
    let home = Home::claim(&args.dir)?;
    let given_token = std::env::var("ROOST_TOKEN").ok().filter(|token| !token.is_empty());
    // The token is also a key for E2B's tools, so it has the shape that they expect.
    let token = given_token.clone().map_or_else(|| home.secret("token", "e2b_"), Ok)?;
    let addresses = addresses(&args).await?;
    let mut fleet = tokio::select! {
        fleet = Fleet::start(&home, &addresses, &token, args.host_flags()) => fleet?,
        () = stop.next() => return Ok(()),
    };

    let urls = fleet.hosts.iter().map(|host| host.url.clone()).collect();
    // A token that came from outside may guard more than this fleet, so it stays off the screen.
    let shown_token = if given_token.is_some() { "$ROOST_TOKEN" } else { &token };
    let (welcome, bucket) = (welcome(&home, &fleet, shown_token), fleet.destination.clone());
    let registration = DevFleet { dir: home.path.clone(), urls, token, bucket }.register();
    if let Err(error) = &registration {
        tracing::warn!("other commands will need ROOST_URL and ROOST_TOKEN: {error:#}");
    }
    say(&welcome);

    let outcome = tokio::select! {
        outcome = fleet.watch() => outcome,
        () = stop.next() => Ok(()),
    };
    drop(registration);
    say("Putting the machines to sleep. Ctrl-C again stops at once, and loses unsaved memory.");
    tokio::select! {
        stopped = fleet.shut_down() => {
            outcome.and(stopped.context("some machines may have lost unsaved state"))
        }
        () = stop.interrupt() => bail!("stopped before every machine was asleep"),
    }
}

/// Where the hosts are to listen.
async fn addresses(args: &Args) -> anyhow::Result<Vec<SocketAddr>> {
    let (mut addresses, give_up) = (Vec::new(), Instant::now() + PORT_TIMEOUT);
    for index in 0..args.hosts {
        let port = args.port.checked_add(index).context("--port plus --hosts is past 65535")?;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        // The ports are tried now, or another fleet's host on one of them could pass for this
        // fleet's.
        while let Err(error) = TcpListener::bind(address) {
            ensure!(
                error.kind() == io::ErrorKind::AddrInUse && Instant::now() < give_up,
                "cannot listen on port {port}; choose another --port: {error}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        addresses.push(address);
    }
    Ok(addresses)
}

/// The `curl` lines name the machine in a header, as `*.localhost` does not resolve everywhere. The
/// idempotency key lets the first be run twice.
fn welcome(home: &Home, Fleet { hosts, .. }: &Fleet, token: &str) -> String {
    let mut text = format!("Roost is running. Its files are in {}\n\n", home.path.display());
    for host in hosts {
        text += &format!("  {}  {}  pid {}\n", host.name, host.url, host.pid());
    }
    let (first, last) = (&hosts[0].url, &hosts[hosts.len() - 1].url);
    let domain = std::env::var("ROOST_DOMAIN").unwrap_or_else(|_| "localhost".into());
    text + &format!(
        r#"
Create a machine on one host, then wake it through any other:

  curl {first}/v1/machines -H "Authorization: Bearer {token}" -H "Idempotency-Key: hello" -H "Content-Type: application/json" -d '{{"name":"hello"}}'
  curl -i -X POST {last}/count -H "Host: hello.{domain}" -H "Roost-Token: {token}"

`roost ls` and the other commands find this fleet by themselves. Ctrl-C stops it."#
    )
}

/// Ctrl-C, `kill`, and the terminal closing.
struct StopSignals([Signal; 3]);

impl StopSignals {
    fn listen() -> io::Result<Self> {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let [interrupt, terminate, hangup] = kinds.map(signal);
        Ok(Self([interrupt?, terminate?, hangup?]))
    }

    /// Waits for Ctrl-C only. A closing terminal may send its signal twice, which is no request to
    /// hurry.
    async fn interrupt(&mut self) {
        self.0[0].recv().await;
    }

    async fn next(&mut self) {
        let [interrupt, terminate, hangup] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    }
}

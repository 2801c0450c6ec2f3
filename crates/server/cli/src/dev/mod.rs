//! `roost dev`: a bucket and a few hosts on this computer, each its own process.

mod discovery;
mod home;

use std::collections::HashSet;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;

use anyhow::{Context, bail};
use roost_launcher::{Fleet, FleetSpec, Member};
use tokio::signal::unix::{Signal, SignalKind, signal};

pub use self::discovery::DevFleet;
use self::home::Home;
use crate::tuning::{POLL_INTERVAL, SHUTDOWN_TIMEOUT};

/// The flags of `roost dev`.
#[derive(clap::Args)]
pub struct Args {
    /// How many hosts to start
    #[arg(long, env = "ROOST_HOSTS", value_name = "N", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1000))]
    hosts: u16,
    /// Where the bucket, the caches, the logs and the secrets are kept
    #[arg(long, env = "ROOST_DIR", default_value = ".roost")]
    dir: PathBuf,
    /// The first host's port; host n listens on this plus n
    #[arg(long, env = "ROOST_PORT", default_value_t = 7070)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
}

/// Runs a fleet until Ctrl-C.
pub fn run(args: Args) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    let mut stop = StopSignals::listen()?;
    let home = Home::claim(&args.dir)?;
    let given_token = std::env::var("ROOST_TOKEN").ok().filter(|token| !token.is_empty());
    let spec = plan(&args, &home, given_token.clone())?;
    let token = spec.token.clone();
    let fleet = tokio::select! {
        fleet = Fleet::start(spec) => fleet?,
        () = stop.next() => return Ok(()),
    };

    let urls: Vec<_> =
        fleet.clients().iter().map(|host| format!("http://{}", host.addr())).collect();
    // A token that came from outside may guard more than this fleet, so it stays off the screen.
    let shown_token = if given_token.is_some() { "$ROOST_TOKEN" } else { &token };
    let welcome = welcome(&fleet, &urls, shown_token);
    let (endpoint, url) = fleet.bucket_location();
    let keys = (fleet.spec().access_key_id.clone(), fleet.spec().secret_access_key.clone());
    let bucket = roost_image::Destination { url, endpoint: Some(endpoint), keys: Some(keys) };
    let registration = DevFleet { dir: home.path.clone(), urls, token, bucket }.register();
    if let Err(error) = &registration {
        tracing::warn!("other commands will need ROOST_URL and ROOST_TOKEN: {error:#}");
    }
    say(&welcome);

    let outcome = tokio::select! {
        outcome = watch(&fleet) => outcome,
        () = stop.next() => Ok(()),
    };
    drop(registration);
    say("Putting the machines to sleep. Ctrl-C again stops at once, and loses unsaved memory.");
    tokio::select! {
        stopped = fleet.shut_down(SHUTDOWN_TIMEOUT) => {
            outcome.and(stopped.context("some machines may have lost unsaved state"))
        }
        () = stop.interrupt() => bail!("stopped before every machine was asleep"),
    }
}

fn plan(args: &Args, home: &Home, token: Option<String>) -> anyhow::Result<FleetSpec> {
    let mut spec = FleetSpec::new(std::env::current_exe()?, args.hosts.into());
    spec.dir = Some(home.path.clone());
    // The token is also a key for E2B's tools, so it has the shape that they expect.
    spec.token = token.map_or_else(|| home.secret("token", "e2b_"), Ok)?;
    spec.cluster_key = home.secret("cluster-key", "")?;
    spec.secret_access_key = home.secret("bucket-secret", "")?;
    for (index, host) in (0..).zip(&mut spec.hosts) {
        let port = args.port.checked_add(index).context("--port plus --hosts is past 65535")?;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        // The ports are tried now, or another fleet's host on one of them could pass for this
        // fleet's.
        TcpListener::bind(address)
            .with_context(|| format!("cannot listen on port {port}; choose another --port"))?;
        host.process.listen = Some(address);
    }
    Ok(spec)
}

/// The `curl` lines name the machine in a header, as `*.localhost` does not resolve everywhere. The
/// idempotency key lets the first be run twice.
fn welcome(fleet: &Fleet, urls: &[String], token: &str) -> String {
    let mut text = format!("Roost is running. Its files are in {}\n\n", fleet.dir().display());
    for (host, url) in urls.iter().enumerate() {
        let pid = fleet.pid(host).unwrap_or_default();
        text += &format!("  {}  {url}  pid {pid}\n", fleet.name(host));
    }
    let (first, last) = (&urls[0], &urls[urls.len() - 1]);
    text + &format!(
        r#"
Create a machine on one host, then wake it through any other:

  curl {first}/v1/machines -H "Authorization: Bearer {token}" -H "Idempotency-Key: hello" -H "Content-Type: application/json" -d '{{"name":"hello"}}'
  curl -i -X POST {last}/count -H "Host: hello.localhost" -H "Roost-Token: {token}"

`roost ls` and the other commands find this fleet by themselves. Ctrl-C stops it."#
    )
}

/// Reports each process that ends. The fleet carries on without a host, since killing one is what
/// people try first, but not without its bucket or all its hosts.
async fn watch(fleet: &Fleet) -> anyhow::Result<()> {
    let mut ended = HashSet::new();
    while ended.len() < fleet.host_count() {
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Some(status) = fleet.exit_status(Member::Bucket) {
            bail!("the bucket ended ({status}); see {}", fleet.log_path(Member::Bucket).display());
        }
        for host in 0..fleet.host_count() {
            if let Some(status) = fleet.exit_status(host)
                && ended.insert(host)
            {
                let (name, log) = (fleet.name(host), fleet.log_path(host));
                say(&format!("{name} ended ({status}); its log is {}", log.display()));
            }
        }
    }
    bail!("every host has ended")
}

/// Prints a line. Unlike `println!`, this survives a closed terminal, after which the machines must
/// still be saved.
fn say(text: &str) {
    let _ = writeln!(io::stdout(), "{text}");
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

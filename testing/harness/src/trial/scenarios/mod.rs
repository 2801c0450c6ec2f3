//! What a trial puts the fleet through. Every scenario ends with the same final reads, and every
//! history is checked against all the promises; a named scenario adds pass conditions of its own.

mod breakages;
mod figures;
mod observe;
mod safeguards;
mod stampede;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use roost_client::Client;
use tokio::time::sleep;

use crate::generator::Balancer;
use crate::generator::closed_loop::{Mix, Traffic, build_image, final_reads};
use crate::history::{Entry, FaultKind, Header, Recorder, VERSION};
use crate::nemesis::{Harm, Namespaces, Rig, schedule};
use crate::trial::Args;

/// For the clients to have something to lose before the first fault.
const WARM_UP: Duration = Duration::from_secs(5);

/// What to put the fleet through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// Every kind of fault, singly and overlapping, in an order that the seed decides
    Mixed,
    /// A host dies while its survivors' views differ for 60 s
    TwoRescuers,
    /// A host with 1,000 machines dies, and all are asked for at once through a limited bucket
    Stampede,
    /// The same, asking for half: the other half must not be read
    HalfStampede,
    /// The bucket is away for 60 s
    BucketOutage,
    /// An even split, then an uneven one
    Partition,
    /// A drain, then SIGTERM for every host in turn
    RollingRestart,
    /// Root disks that no client flushes for 75 s, and that one host cannot; then a crash
    Unflushed,
    /// Linux guests too, under the faults of processes. Needs QEMU, and what builds an image
    Linux,
    /// Benchmark: from kill -9 to the answer
    Failover,
    /// Benchmark: the CPUs oversubscribed, and no fault
    BusyCpus,
    /// Needs the fence: rival creates, and a dead host's writes that land after its rescue
    LateWrites,
    /// Needs the lease check: an owner that was replaced still hears from clients
    StaleOwner,
    /// Needs the durable acknowledgement: hosts die just after volume writes
    CrashAfterAck,
}

impl Scenario {
    fn name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }

    fn default_hosts(self) -> u8 {
        match self {
            Self::Mixed | Self::Partition => 6,
            Self::Failover | Self::BusyCpus => 8,
            Self::Linux => 4,
            _ => 5,
        }
    }

    /// The clients that run beside the reference load; none if the scenario brings all its own
    /// traffic.
    fn mix(self, args: &Args) -> Option<Mix> {
        match self {
            Self::Stampede | Self::HalfStampede => None,
            Self::Failover | Self::BusyCpus => Some(Mix::LoadOnly),
            Self::Mixed | Self::LateWrites | Self::RollingRestart => Some(Mix::Everything),
            Self::Linux => Some(Mix::Linux(args.linux_machines)),
            _ => Some(Mix::FixedMachines),
        }
    }

    fn tampers(self) -> bool {
        use Scenario::{CrashAfterAck, LateWrites, Mixed, StaleOwner, Unflushed};
        matches!(self, Mixed | Unflushed | LateWrites | StaleOwner | CrashAfterAck)
    }
}

pub async fn run(
    args: &Args,
    seed: u64,
    out: &Path,
    namespaces: Option<Namespaces>,
    recorder: &Recorder,
) -> anyhow::Result<()> {
    if !args.addresses.is_empty() {
        return on_given_hosts(args, recorder).await;
    }
    let scenario = args.scenario;
    let hosts = args.hosts.unwrap_or(scenario.default_hosts()).into();
    let usual =
        if scenario == Scenario::Linux { Harm::OF_PROCESSES } else { Harm::value_variants() };
    let asked = if args.faults.is_empty() { usual } else { &args.faults };
    let (harms, impossible): (Vec<_>, Vec<_>) =
        asked.iter().partition(|harm| namespaces.is_some() || !harm.needs_namespaces());
    let left_out =
        impossible.into_iter().filter(|_| scenario == Scenario::Mixed).map(|harm: Harm| {
            format!("{}: it needs namespaces, and unshare, nsenter, ip and nft", harm.name())
        });
    let (name, scale) = (scenario.name(), args.scale);
    let title =
        format!("roost-test trial --scenario {name} --seed {seed} --hosts {hosts} --scale {scale}");
    recorder.say(&title);
    recorder.add(Entry::Header(Header {
        version: VERSION,
        title,
        roomy: true,
        left_out: left_out.collect(),
    }));

    let rig =
        Rig::start(&args.binary.path()?, hosts, scenario.tampers(), out, namespaces, recorder)
            .await?;
    if scenario == Scenario::Linux {
        build_image(&rig).await?;
    }
    let trial = async {
        let traffic = match scenario.mix(args) {
            Some(mix) => Some(
                Traffic::start(&rig.balancer, "", scale, mix, Some(&rig.fleet.spec().binary))
                    .await?,
            ),
            None => None,
        };
        sleep(WARM_UP).await;
        let played = play(&rig, args, seed, &harms).await;
        if let Some(traffic) = traffic {
            traffic.stop().await?;
        }
        played?;
        final_reads(&rig.balancer).await;
        anyhow::Ok(())
    };
    tokio::select! {
        ended = trial => ended?,
        error = rig.supervise() => return Err(error),
    }
    rig.finish().await
}

async fn play(rig: &Rig, args: &Args, seed: u64, harms: &[Harm]) -> anyhow::Result<()> {
    let hosts = rig.hosts().len();
    let victim = (seed % hosts as u64) as usize;
    match args.scenario {
        Scenario::Mixed | Scenario::Linux => {
            for episode in schedule(seed, harms, hosts, args.rounds) {
                rig.play(&episode).await?;
            }
            Ok(())
        }
        Scenario::TwoRescuers => breakages::two_rescuers(rig, victim).await,
        Scenario::Stampede => stampede::whole(rig, victim, args.scale).await,
        Scenario::HalfStampede => stampede::half(rig, victim, args.scale).await,
        Scenario::BucketOutage => breakages::bucket_outage(rig, seed).await,
        Scenario::Partition => breakages::partition(rig, victim).await,
        Scenario::RollingRestart => breakages::rolling_restart(rig, victim).await,
        Scenario::Unflushed => safeguards::unflushed(rig, victim).await,
        Scenario::Failover => figures::failover(rig, victim).await,
        Scenario::BusyCpus => figures::busy_cpus(rig, Duration::from_secs(args.seconds)).await,
        Scenario::LateWrites => safeguards::late_writes(rig, victim).await,
        Scenario::StaleOwner => safeguards::stale_owner(rig, victim).await,
        Scenario::CrashAfterAck => safeguards::crash_after_ack(rig, victim).await,
    }
}

/// Runs only the clients. Nothing is known of the faults, so they excuse all that they could.
async fn on_given_hosts(args: &Args, recorder: &Recorder) -> anyhow::Result<()> {
    let title =
        format!("roost-test trial on {} given hosts, for {} s", args.addresses.len(), args.seconds);
    let left_out = vec!["faults and `roost fsck`: the fleet is not the trial's own".to_owned()];
    recorder.add(Entry::Header(Header { version: VERSION, title, roomy: false, left_out }));
    let token = std::env::var("ROOST_TOKEN").context("--addresses needs ROOST_TOKEN")?;
    let client = |addr: &_| Client::new(*addr).with_token(&token).with_domain(&args.domain);
    let clients: Vec<_> = args.addresses.iter().map(client).collect();
    for client in &clients {
        ensure!(client.is_healthy().await, "no healthy host at {}", client.addr());
    }
    let balancer = Balancer::recorded(&clients, recorder);
    let prefix = format!("t{:06x}-", rand::random_range(0..1 << 24));
    let traffic = Traffic::start(&balancer, &prefix, args.scale, Mix::Everything, None).await?;
    let start_us = recorder.now_us();
    recorder.say(format_args!("running; inject faults for the next {} s", args.seconds));
    sleep(Duration::from_secs(args.seconds)).await;
    recorder.fault(FaultKind::Unknown, Vec::new(), start_us, "faults from outside");
    traffic.stop().await?;
    final_reads(&balancer).await;
    recorder
        .say(format_args!("the machines and volumes whose names begin {prefix} can be deleted"));
    Ok(())
}

//! Prints how soon the machines of hosts that are cut off answer from the other side, what that
//! costs in calls on leases, and how often hosts resign needlessly when packets are lost.
//! `journal/decisions/resigning.md` explains the columns.

use std::time::Duration;

use clap::Parser;
use futures::future::join_all;
use roost_sim::{Ask, Chance, NetworkFault, Setup, Trouble, Work, World, name, ways};
use roost_types::{LogName, Settings};

const LENGTH: Duration = Duration::from_secs(20);

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 40)]
    hosts: usize,
    /// How many of them are cut off from the rest
    #[arg(long, default_value_t = 4)]
    cut: usize,
    /// The share of all packets that is lost
    #[arg(long, default_value_t = 0)]
    loss_percent: u64,
    #[arg(long, default_value_t = 3)]
    seeds: u64,
}

fn main() {
    let args = Args::parse();
    for seed in 0..args.seeds {
        let setup =
            Setup { hosts: args.hosts, hiccup_percent: 0, is_measured: true, ..Setup::default() };
        let outcome = World::run(Chance::new(seed), setup, async |world| {
            world.gather().await;
            measure(&world, &args).await;
        });
        assert_eq!(outcome.violation, None);
    }
}

async fn measure(world: &World, args: &Args) {
    let names: Vec<_> = (0..5 * args.hosts).map(|number| name(format!("m{number}"))).collect();
    let settings =
        Settings { memory_mib: 8, disk_mib: 8, idle_timeout_ms: 0, ..Settings::default() };
    let make = async |name| {
        let create = Ask::Create { settings: settings.clone(), is_named: true };
        world.call(create.of(name)).await.expect("nothing is wrong yet");
        world.call(Ask::Request(Work::Count).of(name)).await.expect("nothing is wrong yet");
    };
    for batch in names.chunks(100) {
        join_all(batch.iter().map(&make)).await;
    }
    world.pass_ms(5000).await;

    let hosts = world.hosts();
    let (few, rest) = hosts.split_at(args.cut);
    let is_cut_off = |name: &&_| {
        let oracle = world.oracle();
        let owner = oracle.tail(&LogName::machine(name)).and_then(|it| it.machine()?.owner.clone());
        owner.is_some_and(|owner| few.iter().any(|host| host.name == owner.host))
    };
    let asked: Vec<_> = names.iter().filter(is_cut_off).take(200).collect();
    let calls = || world.oracle().counted("calls on leases");
    let (began, calls_before, _busy) = (world.now(), calls(), world.trouble(Trouble::Shortage));
    let _cut = world.break_network(NetworkFault::Cut([ways(few, rest), ways(rest, few)].concat()));
    let _loss =
        world.break_network(NetworkFault::Lossy { percent: args.loss_percent, delay_ms: 1 });
    let insist = async |(number, name): (usize, &&_)| {
        let (entry, count) = (&rest[number % rest.len()], Ask::Request(Work::Count).of(name));
        while world.now() - began < LENGTH && world.call_at(entry, count.clone()).await.is_err() {
            world.pass_ms(500).await;
        }
        world.now() - began
    };
    let waits = join_all(asked.iter().enumerate().map(insist));
    let cost = async {
        world.executor.sleep(LENGTH).await;
        calls() - calls_before
    };
    let (mut waits, calls) = futures::join!(waits, cost);
    waits.sort();
    let [median, slowest] = [waits.get(waits.len() / 2), waits.last()]
        .map(|wait| wait.copied().unwrap_or_default().as_secs_f64());
    let [resigned, ended] =
        ["leases resigned", "leases ended"].map(|what| world.oracle().counted(what));
    println!(
        "median {median:.1} s, slowest {slowest:.1} s, {calls} calls on leases, {resigned} \
         resigned, {ended} ended"
    );
}

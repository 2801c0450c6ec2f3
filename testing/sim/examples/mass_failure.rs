//! A large fleet of whole hosts under load loses one host, a tenth, or all. Prints what requests
//! waited, and what was asked of the bucket in each second.
//!
//! The simulated bucket never runs short, so the calls show what the hosts *would* ask of one.

use std::sync::Arc;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use futures::future::join_all;
use parking_lot::Mutex;
use roost_sim::{Ask, Chance, Host, Setup, Trouble, Work, World, name};
use roost_types::{LogName, Name, Settings};

const SECOND: Duration = Duration::from_secs(1);
/// Two scans of the index.
const SETTLE_MS: u64 = 45_000;

#[derive(Parser)]
struct Args {
    #[arg(value_enum)]
    lose: Loss,
    #[arg(long, default_value_t = 400)]
    hosts: usize,
    #[arg(long, default_value_t = 18_000)]
    machines: usize,
    /// For the lost hosts' machines. The others get none.
    #[arg(long, default_value_t = 1000)]
    requests_per_s: u64,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Loss {
    One,
    Tenth,
    /// They start again at once, with nothing.
    All,
}

fn main() {
    let args = Args::parse();
    let setup = Setup { hosts: args.hosts, hiccup_percent: 0, ..Setup::default() };
    let outcome = World::run(Chance::new(args.seed), setup, async |world| {
        world.gather().await;
        let mut names = populate(&world, args.machines).await;
        world.pass_ms(SETTLE_MS).await;
        let mut lost = world.hosts();
        lost.truncate(match args.lose {
            Loss::One => 1,
            Loss::Tenth => args.hosts / 10,
            Loss::All => args.hosts,
        });
        names.retain(|name| is_on(&world, name, &lost));
        let _late_answers_are_measured = world.trouble(Trouble::Shortage);
        for host in &lost {
            world.kill(host);
            if args.lose == Loss::All {
                world.restart(host);
            }
        }
        let (mut waits, ()) = futures::join!(ask(&world, &names, &args), watch(&world, &args));
        waits.sort_unstable();
        let [p50, p99, most] = [50, 99, 100].map(|p| waits[(waits.len() - 1) * p / 100]);
        println!("{} requests: p50 {p50:.2?}, p99 {p99:.2?}, slowest {most:.2?}", waits.len());
    });
    assert_eq!(outcome.violation, None);
}

async fn populate(world: &World, count: usize) -> Vec<Name> {
    let names: Vec<_> = (0..count).map(|number| name(format!("m{number}"))).collect();
    let settings = Settings { memory_mib: 8, disk_mib: 8, ..Settings::default() };
    let create = Ask::Create { settings, is_named: true };
    for batch in names.chunks(1000) {
        let made = join_all(batch.iter().map(|name| world.call(create.clone().of(name)))).await;
        assert!(made.iter().all(Result::is_ok));
    }
    names
}

fn is_on(world: &World, name: &Name, hosts: &[Arc<Host>]) -> bool {
    let oracle = world.oracle();
    let owner = oracle.tail(&LogName::machine(name)).and_then(|it| it.machine()?.owner.as_ref());
    hosts.iter().any(|host| owner.is_some_and(|incarnation| incarnation.host == host.name))
}

/// Each request's wait, through its retries.
async fn ask(world: &World, names: &[Name], args: &Args) -> Vec<Duration> {
    let (waits, count) = (Arc::new(Mutex::new(Vec::new())), args.requests_per_s * args.seconds);
    for _ in 0..count {
        world.executor.sleep(SECOND / args.requests_per_s as u32).await;
        let name = &names[world.chance.within(0..names.len() as u64) as usize];
        let (call, client, waits) =
            (Ask::Request(Work::Read).of(name), world.clone(), waits.clone());
        world.spawn(async move {
            let due = client.now();
            while client.call(call.clone()).await.is_err() {
                client.executor.sleep(SECOND).await;
            }
            waits.lock().push(client.now() - due);
        });
    }
    let is_done = world.until(60 * SECOND, || waits.lock().len() as u64 == count).await;
    assert!(is_done, "some requests were never served");
    std::mem::take(&mut waits.lock())
}

async fn watch(world: &World, args: &Args) {
    let counts = ["calls on leases", "other calls", "leases ended", "rescues"];
    let read = || counts.map(|what| world.oracle().counted(what));
    println!(
        "second {} {:>16}",
        counts.map(|what| format!("{what:>16}")).concat(),
        "fewest listed"
    );
    let mut before = read();
    for second in 1..=args.seconds {
        world.executor.sleep(SECOND).await;
        let now = read();
        let gains = now.iter().zip(before).map(|(now, before)| format!("{:16}", now - before));
        let listed = |host: &Arc<Host>| host.node().map_or(0, |node| node.replica().0);
        let fewest = world.hosts().iter().map(listed).min().unwrap_or(0);
        println!("{second:6} {} {fewest:16}", gains.collect::<String>());
        before = now;
    }
}

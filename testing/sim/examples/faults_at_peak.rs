//! Prints what each of a list of faults costs a fleet at its peak load, as a table in Markdown.
//! `journal/decisions/simulated-cpu.md` explains the columns.

use std::time::Duration;

use clap::Parser;
use roost_sim::peak::{Fault, Report, Scenario, Second, Traffic, fleet};
use roost_sim::{Bursts, Hardware, Setup};

/// With the system's allocator, 400 hosts spend a third of their time in `malloc`.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const HEADER: &str = "\
| fault | leases taken: victims', others'; resigned | memories lost | never served, wasted | refusals (502s) | refusal p99, slowest \
| p99: calm wakes | victims | other wakes | wakes from 20 s on: victims', others' | wakes 15 s after \
| p99 of all: usual, troubled | usual after | CPU %: calm, most \
| bucket calls/s: calm, most | gossip kB/s: calm, most \
| it took | moved once, twice, thrice | CPU spread 30 s after |";

#[derive(Parser)]
struct Args {
    /// The rows to run [default: all]
    rows: Vec<String>,
    #[arg(long, default_value_t = 100)]
    hosts: usize,
    /// The reference load has 450, which take longer to set up and get no more requests
    #[arg(long, default_value_t = 100)]
    machines_per_host: usize,
    /// The cores of each computer
    #[arg(long, default_value_t = 8)]
    cores: usize,
    /// How long the load goes on after a fault
    #[arg(long, default_value_t = 30)]
    aftermath_s: u64,
    /// Every host's `--ride-out-s`, in place of the row's own
    #[arg(long)]
    ride_out_s: Option<u64>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Also print each second
    #[arg(long)]
    timeline: bool,
}

fn scenarios(args: &Args) -> Vec<(&'static str, Scenario)> {
    let mut setup = fleet(args.hosts);
    setup.hardware.iter_mut().for_each(|hardware| hardware.cores = args.cores);
    let scenario = |fault, victims, length_s| Scenario {
        setup: setup.clone(),
        machines_per_host: args.machines_per_host,
        fault,
        victims,
        length: Duration::from_secs(length_s),
        aftermath: Duration::from_secs(args.aftermath_s),
        traffic: Traffic::Reference,
        load_percent: 100,
        popular_per_s: 0,
    };
    let withheld =
        |runs_ms, withheld_ms| scenario(Fault::Withhold(Bursts { runs_ms, withheld_ms }), 0, 30);
    let two_cores = Some(Hardware { computers: 1, cores: 2, bucket_servers: 2 });
    let crowded = Scenario {
        setup: Setup { hardware: two_cores, ..fleet(48) },
        load_percent: 24,
        ..scenario(Fault::Cut, 17, 22)
    };
    let riding_out = Setup { ride_out: roost_types::tuning::MAX_RIDE_OUT, ..setup.clone() };
    let linux =
        || Scenario { aftermath: Duration::from_secs(args.aftermath_s), ..Scenario::linux(6) };
    let busy = |fault, length_s| Scenario::busy_linux(fault, Duration::from_secs(length_s));
    vec![
        ("none", scenario(Fault::None, 0, 0)),
        ("freeze-5", scenario(Fault::Freeze, 0, 5)),
        ("freeze-10", scenario(Fault::Freeze, 0, 10)),
        ("freeze-45", Scenario { setup: riding_out.clone(), ..scenario(Fault::Freeze, 0, 45) }),
        ("freeze-90", scenario(Fault::Freeze, 0, 90)),
        ("freeze-90-riding", Scenario { setup: riding_out, ..scenario(Fault::Freeze, 0, 90) }),
        ("even-split", scenario(Fault::Cut, args.hosts / 2, 60)),
        ("tenth-cut", scenario(Fault::Cut, args.hosts / 10, 60)),
        ("one-lost", scenario(Fault::Lose, 1, 0)),
        ("tenth-lost", scenario(Fault::Lose, args.hosts / 10, 0)),
        ("wiped", scenario(Fault::Wipe, 0, 0)),
        ("starved", scenario(Fault::Starve, 0, 60)),
        ("two-cores", crowded),
        ("withheld-half", withheld(300, 300)),
        ("withheld-most", withheld(40, 360)),
        ("third-lost", scenario(Fault::Lose, args.hosts / 3, 0)),
        ("busy-none", busy(Fault::None, 60)),
        ("busy-roll", busy(Fault::Roll, 130)),
        ("busy-roll-settled", busy(Fault::RollSettled, 130)),
        ("busy-kill", busy(Fault::Kill, 0)),
        ("busy-zone", busy(Fault::LoseComputer, 0)),
        ("busy-outage", busy(Fault::Freeze, 30)),
        ("busy-wipe", busy(Fault::Wipe, 0)),
        ("busy-surge", busy(Fault::Surge, 15)),
        ("linux-lost", linux()),
        ("linux-popular-lost", Scenario { popular_per_s: 50, ..linux() }),
        ("linux-busy-lost", Scenario { load_percent: 60, ..linux() }),
        ("linux-busy-third-lost", Scenario { load_percent: 60, victims: 2, ..linux() }),
        ("linux-half-full-lost", Scenario { load_percent: 100, ..linux() }),
        ("linux-full", Scenario { load_percent: 150, fault: Fault::None, ..linux() }),
        (
            "linux-overloaded",
            Scenario { load_percent: 300, machines_per_host: 200, fault: Fault::None, ..linux() },
        ),
    ]
}

fn main() {
    let args = Args::parse();
    if std::env::var_os("ROOST_LOG").is_some() {
        roost_sim::print_logs();
    }
    println!("{HEADER}\n{}|", "| --- ".repeat(HEADER.matches('|').count() - 1));
    for (name, mut scenario) in scenarios(&args) {
        if let Some(seconds) = args.ride_out_s {
            scenario.setup.ride_out = Duration::from_secs(seconds);
            scenario.setup.has_ride_out_flag = true;
        }
        if args.rows.is_empty() || args.rows.iter().any(|row| row == name) {
            let report = scenario.run(args.seed);
            match &report.violation {
                Some(violation) => println!("| {name} | {violation} |"),
                None => println!("| {name} | {} |", cells(&report).join(" | ")),
            }
            for (index, second) in report.seconds.iter().enumerate().filter(|_| args.timeline) {
                println!("{:4} {second:.2?}", index as i64 - CALM_S as i64);
            }
        }
    }
}

/// How many of a report's seconds are before the fault.
const CALM_S: usize = 5;

fn cells(report: &Report) -> Vec<String> {
    let calm_and_most = |figure: fn(&Second) -> f64| {
        let (calm, rest) = report.seconds.split_at(CALM_S);
        let calm = calm.iter().map(figure).sum::<f64>() / CALM_S as f64;
        format!("{calm:.0}, {:.0}", rest.iter().map(figure).fold(0.0, f64::max))
    };
    vec![
        format!("{}, {}; {}", report.victims_robbed, report.others_robbed, report.resignations),
        report.memories_lost.to_string(),
        format!("{}, {}", report.unserved, report.wasted),
        format!("{} ({})", report.refusals, report.in_doubt),
        format!("{}, {}", time(report.refusal_p99), time(report.slowest_refusal)),
        time(report.calm_p99),
        time(report.victims_p99),
        time(report.others_p99),
        format!("{}, {}", time(report.lasting_p99.0), time(report.lasting_p99.1)),
        time(report.recovered_p99),
        format!("{}, {}", time(report.usual_p99), time(report.all_p99)),
        time(report.usual_after),
        calm_and_most(|second| 100.0 * second.cpu),
        calm_and_most(|second| (second.lease_calls + second.other_calls) as f64),
        calm_and_most(|second| second.gossip_bytes as f64 / 1000.0),
        time(report.fault_took),
        format!("{:?}", report.moved),
        report.cpu_spread_after.map_or("-".into(), |it| format!("{:.0}", 100.0 * it)),
    ]
}

fn time(duration: Duration) -> String {
    match duration {
        Duration::ZERO => "-".into(),
        Duration::MAX => "never".into(),
        _ if duration.as_secs() == 0 => format!("{:.0} ms", duration.as_secs_f64() * 1000.0),
        _ => format!("{:.1} s", duration.as_secs_f64()),
    }
}

//! The `roost-test` command.

use std::process::ExitCode;

use clap::Parser;
use roost_harness::{bench, soak, trial};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The generator allocates on many threads, and its delays would count as the fleet's.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs fleets of Roost under load and faults, and checks every answer.
#[derive(Parser)]
#[command(name = "roost-test", version, max_term_width = 100)]
enum Command {
    /// Run the reference load, check every answer, and report waits and costs
    Bench(Box<bench::Args>),
    /// Run a fleet under load and faults, and check the record against every promise
    Trial(Box<trial::Args>),
    Soak(soak::Args),
}

fn main() -> ExitCode {
    // A run that has lost one of its tasks must not be judged as if it were whole.
    if !cfg!(debug_assertions) {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            std::process::abort();
        }));
    }
    grow_descriptor_table();
    let outcome = match Command::parse() {
        Command::Bench(args) => bench::run(*args),
        Command::Trial(args) => trial::run(*args),
        Command::Soak(args) => soak::run(args),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// While a fleet is held up, an open loop has thousands of connections waiting. Growing the table
/// once there are threads would stall the generator for tens of milliseconds, and spoil the waits.
fn grow_descriptor_table() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If either fails, the table grows on demand.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let highest = maximum.unwrap_or(u64::MAX).min(16_384).saturating_sub(1);
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32));
}

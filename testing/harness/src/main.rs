//! The `roost-test` command.

use std::process::ExitCode;

use clap::Parser;
use roost_harness::{bench, soak, trial};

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

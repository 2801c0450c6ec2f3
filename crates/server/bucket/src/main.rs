//! `roost bucket` alone, so that this crate's tests have a process to kill.

use clap::Parser;

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    bucket: roost_bucket::Args,
}

fn main() -> anyhow::Result<()> {
    roost_bucket::run(Cli::parse().bucket)
}

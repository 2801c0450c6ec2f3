//! Logs go to standard error, so that standard output holds only what a command was asked for.

use std::io::IsTerminal;

use anyhow::Context;
use tracing_subscriber::EnvFilter;

/// How much to log, and in what form.
#[derive(clap::Args)]
#[group(id = "logs")]
#[command(next_help_heading = "Logs")]
pub struct Args {
    /// What to log: a level, or a list such as `warn,roost_node=debug`
    #[arg(long = "log", id = "log", env = "ROOST_LOG", global = true, value_name = "FILTER")]
    #[arg(default_value = "warn,roost=info")]
    filter: String,
    /// How to write each line
    #[arg(long = "log-format", id = "log-format", env = "ROOST_LOG_FORMAT", global = true)]
    #[arg(value_name = "FORMAT", default_value = "text")]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

/// Installs the process's logger. Call it once.
pub fn start(args: &Args) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(&args.filter)
        .with_context(|| format!("`{}` is not a log filter", args.filter))?;
    // It warns of every file operation that a guest's QEMU tries and has no need of.
    let filter = filter.add_directive("fuser=error".parse()?);
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    match args.format {
        Format::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
        Format::Json => logger.json().flatten_event(true).init(),
    }
    Ok(())
}

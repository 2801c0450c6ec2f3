//! Logs go to standard error, so that standard output holds only what a command was asked for.

mod queue;

use std::io::IsTerminal;

use anyhow::{Context, ensure};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use self::queue::Queue;

const DEFAULT_FILTER: &str = "warn,roost=info";

/// How much to log, and in what form.
#[derive(clap::Args)]
#[group(id = "logs")]
#[command(next_help_heading = "Logs")]
pub struct Args {
    /// What to log: a level, or a list such as `warn,roost_node=debug`
    #[arg(long = "log", id = "log", env = "ROOST_LOG", global = true, value_name = "FILTER")]
    #[arg(default_value = DEFAULT_FILTER)]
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

/// Installs the process's logger. Call it once, and call what it returns to write the last lines.
///
/// Unless they go to a file, a server's lines wait in a [`Queue`].
pub fn start(args: &Args, is_server: bool) -> anyhow::Result<impl Fn() + use<>> {
    let filter = parse_filter(&args.filter)
        .with_context(|| format!("`{}` is not a log filter (--log, ROOST_LOG)", args.filter))?;
    // It warns of every file operation that a guest's QEMU tries and has no need of, and calls it
    // an error to answer a QEMU that has just been killed.
    let filter = filter.add_directive("fuser=error".parse()?);
    let filter = filter.add_directive("fuser::reply=off".parse()?);
    // It warns of the answer to each PING that the listener writes past it.
    let filter = filter.add_directive("h2::proto::ping_pong=error".parse()?);
    let is_file = std::fs::metadata("/proc/self/fd/2").is_ok_and(|it| it.is_file());
    let queue = (is_server && !is_file).then(|| Queue::start(std::io::stderr())).transpose()?;
    let writer =
        queue.clone().map_or_else(|| BoxMakeWriter::new(std::io::stderr), BoxMakeWriter::new);
    // Reporting a closed standard error on standard error would panic.
    let logger = tracing_subscriber::fmt().log_internal_errors(false);
    let logger = logger.with_env_filter(filter).with_writer(writer);
    match args.format {
        Format::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
        Format::Json => logger.json().flatten_event(true).init(),
    }
    Ok(move || queue.iter().for_each(Queue::flush))
}

/// The library takes any word that is no level for a module's name, and silences every module that a
/// filter does not name. So here a lone word must be a level, and other modules keep their warnings.
fn parse_filter(text: &str) -> anyhow::Result<EnvFilter> {
    let text = if text.trim().is_empty() { DEFAULT_FILTER } else { text };
    let mut filter = EnvFilter::new("warn");
    for directive in text.split(',').map(str::trim).filter(|it| !it.is_empty()) {
        let level = directive.rsplit_once('=').map_or(directive, |(_, level)| level);
        ensure!(
            !level.is_empty() && level.parse::<LevelFilter>().is_ok(),
            "`{level}` is none of the levels off, error, warn, info, debug and trace"
        );
        filter = filter.add_directive(directive.parse()?);
    }
    Ok(filter)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_slip_in_a_filter_silences_the_log() {
        let parsed = |text| parse_filter(text).map(|filter| filter.to_string()).ok();
        for wrong in ["warning", "info # usual", "\"info\"", "warn,roost", "roost=", "roost=all"] {
            assert_eq!(parsed(wrong), None, "{wrong}");
        }
        for (text, meant) in [
            (" ", "roost=info,warn"),
            ("INFO ", "info"),
            ("error, roost=debug,", "roost=debug,error"),
            ("rost=debug", "rost=debug,warn"),
            ("off", "off"),
        ] {
            assert_eq!(parsed(text).unwrap(), meant);
        }
    }
}

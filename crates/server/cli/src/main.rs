//! The `roost` command: every program of the system, and a client for its API, in one binary.

mod allocator;
mod client;
mod dev;
mod environment;
mod logs;
mod tuning;
mod variables;

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// A fleet manager for suspendable microVMs, with no central control service.
///
/// Start with `roost dev`, which runs a small fleet on this computer.
#[derive(Parser)]
#[command(name = "roost", version, max_term_width = 100)]
struct Cli {
    #[command(flatten)]
    logs: logs::Args,
    #[command(subcommand)]
    command: Command,
}

impl Cli {
    /// Every command, with its flags and their variables.
    fn tree() -> clap::Command {
        variables::fill_in(Self::command(), "roost")
    }
}

#[derive(Subcommand)]
enum Command {
    /// Run a small fleet on this computer, until Ctrl-C
    Dev(dev::Args),
    Bucket(roost_bucket::Args),
    /// Run one host of a fleet
    Host(roost_host::Args),
    /// Check that this computer can run a host, and say how to fix what is wrong; or time a running fleet
    Doctor {
        #[command(flatten)]
        host: roost_host::doctor::Args,
        #[command(flatten)]
        check: client::doctor::FleetCheck,
    },
    /// Look at a fleet's record in its bucket, or replace a lost cluster key
    #[command(subcommand)]
    Fleet(roost_host::fleet::Command),
    Fsck(roost_fsck::Args),
    Export(roost_backup::ExportArgs),
    Import(roost_backup::ImportArgs),
    #[command(flatten)]
    Call(client::Call),
    /// Print a shell's completion script
    Completions {
        /// Which shell
        shell: clap_complete::Shell,
    },
}

#[cfg(not(panic = "unwind"))]
compile_error!("a panic over one guest's bytes can be contained only in a build that unwinds");

fn main() -> ExitCode {
    if !cfg!(debug_assertions) {
        roost_driver::panics::abort_unless_contained();
    }
    // The helper programs are this same binary, so they are recognised before any flag, thread or
    // log exists.
    roost_host::main_if_crash_monitor();
    roost_qemu::main_if_jailer();
    roost_image::main_if_unpacker();

    #[allow(unsafe_code)]
    // SAFETY: no thread has been started yet.
    let tidied = unsafe { environment::tidy() };

    #[cfg(feature = "test-hooks")]
    roost_test_hooks::install();

    let mut tree = Cli::tree();
    let given = tree.get_matches_mut();
    let cli = Cli::from_arg_matches(&given).unwrap_or_else(|error| error.format(&mut tree).exit());
    let checked = variables::check_unread(&tree, &given, |it| std::env::var_os(it).is_some());
    let checked = checked.map(|all| all.iter().for_each(|it| eprintln!("warning: {it}")));
    match tidied.and(checked).and_then(|()| run(cli)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(cli: Cli) -> anyhow::Result<()> {
    let is_server = matches!(cli.command, Command::Host(_) | Command::Bucket(_));
    let flush_log = logs::start(&cli.logs, is_server)?;
    let outcome = dispatch(cli.command, &flush_log);
    flush_log();
    outcome
}

fn dispatch(command: Command, flush_log: &dyn Fn()) -> anyhow::Result<()> {
    match command {
        Command::Dev(args) => dev::run(args),
        Command::Bucket(args) => roost_bucket::run(args),
        Command::Host(args) => roost_host::run(args, flush_log),
        Command::Doctor { check, .. } if check.fleet => client::doctor::check_fleet(check),
        Command::Doctor { host, .. } => roost_host::doctor::run(host),
        Command::Fleet(command) => roost_host::fleet::run(command),
        Command::Fsck(args) => roost_fsck::run(args),
        Command::Export(args) => roost_backup::export(args),
        Command::Import(args) => roost_backup::import(args),
        Command::Call(call) => client::run(call),
        Command::Completions { shell } => {
            let mut command = Cli::tree();
            // The generator panics if it cannot write, as into a pipe that has been closed.
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut command, "roost", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
    }
}

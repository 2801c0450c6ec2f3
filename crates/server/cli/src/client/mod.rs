//! The commands that call a running fleet's API.

mod api;
pub mod doctor;
mod egress;
pub mod entrance;
mod events;
mod guest;
mod hosts;
mod image_builds;
mod images;
mod links;
mod machines;
mod mcp;
mod projects;
mod proxy;
mod secrets;
mod ssh;
mod table;
mod tokens;
mod tunnel;
mod volumes;
mod webhooks;

use clap::builder::BoolishValueParser;
use clap::{ArgMatches, Args, FromArgMatches, Subcommand};
use roost_types::{HostName, Name};

use self::api::Api;
use self::table::Output;

/// A command that calls the API, with the flags that all such commands share.
pub struct Call {
    flags: Flags,
    command: Command,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Fleet")]
struct Flags {
    /// Any host's address, or several with commas between [default: a running `roost dev`].
    /// The token comes from ROOST_TOKEN
    #[arg(long, env = "ROOST_URL", global = true, value_delimiter = ',')]
    url: Vec<String>,
    /// For an https:// URL, trust the authorities in this PEM file and not the system's
    #[arg(long, env = "ROOST_CA_CERT", global = true, value_name = "FILE")]
    ca_cert: Option<std::path::PathBuf>,
    /// Print JSON, not text
    #[arg(long, env = "ROOST_JSON", global = true, value_parser = yes_or_no())]
    json: bool,
    /// How long to keep trying while the fleet says to try again
    #[arg(long, env = "ROOST_RETRY_S", global = true, value_name = "N", default_value_t = 30)]
    retry_s: u32,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a machine; it boots at its first request
    Create(machines::Create),
    /// List the machines
    #[command(alias = "list")]
    Ls(machines::Filter),
    /// Show one machine
    Show {
        /// The machine's name
        machine: Name,
    },
    /// Change a machine's settings; its sizes take effect at its next boot, as after `roost reboot`
    Update {
        /// The machine's name
        machine: Name,
        #[command(flatten)]
        settings: machines::Changeable,
    },
    /// Print the end of a machine's console, since it came to its present host
    Logs {
        /// The machine's name
        machine: Name,
    },
    /// Run a command in a Linux machine, and exit as it does
    Exec(guest::exec::Exec),
    /// List the commands that a Linux machine is running, and the last that have ended
    Ps {
        /// The machine's name
        machine: Name,
    },
    /// Kill one of those commands, with all that it has started
    Kill {
        /// The machine's name
        machine: Name,
        /// The command's process id
        pid: u32,
    },
    /// Open a shell in a Linux machine
    Shell(guest::exec::Shell),
    /// Copy files to or from a Linux machine
    Cp(guest::copy::Copy),
    /// Log in to a Linux machine with OpenSSH's client; its image needs no sshd, and you need no key
    Ssh(ssh::Ssh),
    /// Print the settings with which ssh, scp, rsync, git and editors reach machines as NAME.roost
    SshConfig {
        /// Only for this machine, which is then reached by its plain name too
        machine: Option<Name>,
    },
    /// Connect standard input and output to a Linux machine's SSH server, as a ProxyCommand
    SshProxy {
        /// The machine's name
        #[arg(value_parser = ssh::machine)]
        machine: Name,
    },
    /// Reach a TCP port of a machine, from a port here or on standard input and output
    Proxy(proxy::Proxy),
    /// Print a link that opens a machine's private port in a browser
    Url(links::Url),
    /// Serve the Model Context Protocol on standard input and output, so that a model can use machines
    Mcp,
    /// Put a machine to sleep, with its memory and disks in the bucket
    Suspend {
        /// The machine's name
        machine: Name,
    },
    /// Wake a machine without sending it a request
    Wake {
        /// The machine's name
        machine: Name,
    },
    /// Make a machine's root disk durable
    Flush {
        /// The machine's name
        machine: Name,
    },
    /// End a machine's guest; it keeps its disks, and boots at its next request
    Reboot {
        /// The machine's name
        machine: Name,
        #[command(flatten)]
        force: machines::Force,
    },
    /// Delete machines; their volumes are kept
    #[command(alias = "delete")]
    Rm {
        /// The machines' names
        #[arg(required = true)]
        machines: Vec<Name>,
        #[command(flatten)]
        force: machines::Force,
    },
    /// Set, show and remove the command that a Linux machine keeps running
    #[command(subcommand)]
    Service(machines::Service),
    /// Set and show where a machine may connect, and see what it has been refused
    #[command(subcommand)]
    Egress(egress::Egress),
    /// Create, list and delete secrets: keys that guests use through `--header`, and never hold
    #[command(subcommand)]
    Secret(secrets::Secret),
    /// Create, list and delete a machine's checkpoints
    #[command(subcommand)]
    Checkpoint(machines::Checkpoint),
    /// Take a machine back to a checkpoint; its volume stays as it is
    ///
    /// Its memory goes back too, unless the volume has been written since. It then boots.
    Restore {
        /// The machine's name
        machine: Name,
        /// The checkpoint's id
        checkpoint: Name,
        #[command(flatten)]
        force: machines::Force,
    },
    /// Make a new machine as a copy of another
    ///
    /// It has the other's memory too. If the other has a volume, that takes --volume, or else it boots.
    Fork(machines::Fork),
    /// Create, list and delete volumes: disks that keep every acknowledged write
    #[command(subcommand)]
    Volume(volumes::Volume),
    /// Create, list and delete projects: parts of the fleet with their own tokens and quotas
    #[command(subcommand)]
    Project(projects::Project),
    /// Show what projects have used, for billing
    Usage(projects::Usage),
    /// List or follow what happens to machines: creates, wakes, sleeps, failovers and deletes
    Events(events::Events),
    /// Create, list and delete the webhooks to which those events are posted
    #[command(subcommand)]
    Webhook(webhooks::Webhook),
    /// Make, list and revoke tokens that are good only for some machines, or for one project
    #[command(subcommand)]
    Token(tokens::Token),
    /// Pull, build, import, list and delete the images that Linux machines start from
    #[command(subcommand)]
    Image(images::Image),
    /// List the hosts, as one of them sees the fleet
    Hosts,
    /// Move a host's machines away, with their memory, and give it no more
    Drain {
        /// The host's name
        host: HostName,
        /// Let the host take machines again
        #[arg(long, env = "ROOST_UNDO", value_parser = yes_or_no())]
        undo: bool,
    },
}

// The shared flags are added by hand, because clap's own way would give them to `host` and `bucket`
// too.
impl Subcommand for Call {
    fn augment_subcommands(parent: clap::Command) -> clap::Command {
        Command::augment_subcommands(parent).mut_subcommands(|command| {
            if Self::has_subcommand(command.get_name()) {
                Flags::augment_args(command)
            } else {
                command
            }
        })
    }

    fn augment_subcommands_for_update(parent: clap::Command) -> clap::Command {
        Self::augment_subcommands(parent)
    }

    fn has_subcommand(name: &str) -> bool {
        Command::has_subcommand(name)
    }
}

impl FromArgMatches for Call {
    fn from_arg_matches(parent: &ArgMatches) -> Result<Self, clap::Error> {
        let command = Command::from_arg_matches(parent)?;
        let own = parent.subcommand().map_or(parent, |(_, own)| own);
        Ok(Self { flags: Flags::from_arg_matches(own)?, command })
    }

    fn update_from_arg_matches(&mut self, parent: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(parent).map(|call| *self = call)
    }
}

/// Finds the fleet and runs one command on it.
pub fn run(Call { flags, command }: Call) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let command = match command {
            // Some images are made with the bucket's keys, and no host.
            Command::Image(command) => return images::run(&flags, command).await,
            Command::Ssh(command) => return ssh::ssh(&flags, command),
            Command::SshConfig { machine } => return ssh::config(&flags, machine),
            command => command,
        };
        let api = Api::find(&flags.url, flags.ca_cert.as_deref(), flags.retry_s)?;
        dispatch(&api, Output { json: flags.json }, command).await
    });
    // A read of standard input cannot be cancelled, and may never end.
    runtime.shutdown_background();
    outcome
}

async fn dispatch(api: &Api, output: Output, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(create) => machines::create(api, output, create).await,
        Command::Ls(filter) => machines::list(api, output, filter).await,
        Command::Show { machine } => machines::show(api, output, &machine).await,
        Command::Update { machine, settings } => {
            machines::update(api, output, &machine, settings).await
        }
        Command::Logs { machine } => machines::logs(api, output, &machine).await,
        Command::Exec(exec) => guest::exec::exec(api, exec).await,
        Command::Ps { machine } => machines::processes(api, output, &machine).await,
        Command::Kill { machine, pid } => machines::kill(api, output, &machine, pid).await,
        Command::Shell(shell) => guest::exec::shell(api, shell).await,
        Command::Cp(copy) => guest::copy::copy(api, copy).await,
        Command::SshProxy { machine } => guest::ssh_proxy::ssh_proxy(api, machine).await,
        Command::Proxy(flags) => proxy::proxy(api, output, flags).await,
        Command::Url(url) => links::url(api, output, url).await,
        Command::Mcp => mcp::serve(api).await,
        Command::Suspend { machine } => {
            machines::save(api, output, &machine, "suspend", "is asleep").await
        }
        Command::Wake { machine } => machines::wake(api, output, &machine).await,
        Command::Flush { machine } => {
            machines::save(api, output, &machine, "flush", "has its root disk in the bucket").await
        }
        Command::Reboot { machine, force } => machines::reboot(api, output, &machine, force).await,
        Command::Rm { machines, force } => machines::remove(api, output, &machines, force).await,
        Command::Service(command) => machines::service(api, output, command).await,
        Command::Egress(command) => egress::run(api, output, command).await,
        Command::Secret(command) => secrets::run(api, output, command).await,
        Command::Checkpoint(command) => machines::checkpoint(api, output, command).await,
        Command::Restore { machine, checkpoint, force } => {
            machines::restore(api, output, &machine, &checkpoint, force).await
        }
        Command::Fork(fork) => machines::fork(api, output, fork).await,
        Command::Volume(command) => volumes::run(api, output, command).await,
        Command::Project(command) => projects::run(api, output, command).await,
        Command::Usage(usage) => projects::usage(api, output, usage).await,
        Command::Events(asked) => events::run(api, output, asked).await,
        Command::Webhook(command) => webhooks::run(api, output, command).await,
        Command::Token(command) => tokens::run(api, output, command).await,
        Command::Image(_) | Command::Ssh(_) | Command::SshConfig { .. } => {
            unreachable!("it finds its own fleet")
        }
        Command::Hosts => hosts::list(api, output).await,
        Command::Drain { host, undo } => hosts::drain(api, output, &host, undo).await,
    }
}

/// Lets a switch's variable be `1` or `yes` as well as `true`.
fn yes_or_no() -> BoolishValueParser {
    BoolishValueParser::new()
}

//! `roost exec` and `roost shell`.

use anyhow::bail;
use roost_agent::protocol::process::{
    End, Event, EventMessage, KEEP_AWAKE, Program, Reading, Start, Terminal, Which,
};
use roost_types::{Name, Pairs};

use super::session::{START, Session};
use super::{Agent, harmless, terminal};
use crate::client::api::Api;
use crate::client::yes_or_no;

/// The flags of `roost shell`, which `roost exec` has too.
#[derive(clap::Args)]
pub struct Shell {
    /// The machine's name
    machine: Name,
    /// Who to run as [default: the image's USER, or user, or root in an image with neither]
    #[arg(long, short)]
    user: Option<String>,
    /// Where to start [default: the image's WORKDIR, or the user's home]
    #[arg(long, value_name = "DIR")]
    cwd: Option<String>,
    /// A variable to set; may be repeated
    #[arg(long, short, value_name = "NAME=VALUE", value_parser = variable)]
    env: Vec<(String, String)>,
}

/// The flags of `roost exec`.
#[derive(clap::Args)]
pub struct Exec {
    #[command(flatten)]
    place: Shell,
    /// Print the command's process id and leave it running; it sleeps and wakes with the machine
    #[arg(long, short, env = "ROOST_DETACH", value_parser = yes_or_no())]
    detach: bool,
    /// Keep the machine awake until the command exits, even with no client attached
    // Off by default. It lets a job go on while nobody calls its machine; no gain was measured. It
    // is off because a machine that is awake holds its memory and uses CPU, for ever if the command
    // never exits. Turn it on for a build or a batch job that is left with --detach. See
    // journal/bugs/P01-left-asleep.md.
    #[arg(long, value_parser = yes_or_no())]
    keep_awake: bool,
    /// Attach to a command that was started earlier, and get the output that was missed
    #[arg(long, env = "ROOST_ATTACH", value_name = "PID", conflicts_with_all = ["command", "detach"])]
    attach: Option<u32>,
    /// How many bytes of that command's output to leave out [default: those known to have arrived]
    #[arg(long, env = "ROOST_OFFSET", value_name = "BYTES", requires = "attach")]
    offset: Option<u64>,
    /// Carry on for the `exec` with this number, which it prints when a suspend ends it
    #[arg(long, value_name = "CLIENT", requires = "attach")]
    replace: Option<u64>,
    /// The program and its arguments
    #[arg(trailing_var_arg = true, required_unless_present = "attach")]
    command: Vec<String>,
}

fn variable(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("it has no `=`")?;
    Ok((name.into(), value.into()))
}

impl Shell {
    /// The tag tells the command from one that has its process id after the machine went back.
    fn start(&self, words: &[String], pty: Option<Terminal>) -> (Start, Which) {
        let (cmd, args) = words.split_first().expect("there is a program");
        let envs: Pairs = self.env.iter().cloned().collect();
        let process = Program { cmd: cmd.clone(), args: args.into(), envs, cwd: self.cwd.clone() };
        let tag = format!("roost-{:016x}", rand::random::<u64>());
        let reading = Reading::Acknowledged;
        (
            Start {
                process,
                pty,
                tag: Some(tag.clone()),
                stdin: Some(true),
                reading,
                ..Start::default()
            },
            Which::Tag(tag),
        )
    }

    async fn agent<'a>(&self, api: &'a Api) -> anyhow::Result<Agent<'a>> {
        Agent::find(api, self.machine.clone(), self.user.clone()).await
    }
}

/// Runs a command, and exits as it does.
pub async fn exec(api: &Api, exec: Exec) -> anyhow::Result<()> {
    let agent = exec.place.agent(api).await?;
    if let Some(pid) = exec.attach {
        exit_as(
            Session::new(agent, Which::Pid(pid), false).attach(exec.offset, exec.replace).await?,
        );
    }
    let (mut start, which) = exec.place.start(&exec.command, None);
    if exec.keep_awake {
        start.process.envs.insert(KEEP_AWAKE.into(), "1".into());
    }
    if !exec.detach {
        exit_as(Session::new(agent, which, false).start(start).await?);
    }
    (start.stdin, start.reading) = (Some(false), Reading::Detached);
    match agent.stream(START, &start).await?.0.next().await.map_err(harmless)? {
        Some(EventMessage { event: Event::Start { pid, .. } }) => println!("{pid}"),
        _ => bail!("the agent did not say that the command has started"),
    }
    Ok(())
}

/// Runs the user's shell, on a terminal if this is run on one, and exits as it does.
pub async fn shell(api: &Api, shell: Shell) -> anyhow::Result<()> {
    let (agent, pty) = (shell.agent(api).await?, terminal::terminal());
    let words = ["/bin/sh", "-c", r#"exec "${SHELL:-/bin/sh}" -l"#].map(String::from);
    let (mut start, which) = shell.start(&words, pty);
    if let Ok(kind) = std::env::var("TERM") {
        start.process.envs.entry("TERM".into()).or_insert(kind);
    }
    exit_as(Session::new(agent, which, pty.is_some()).start(start).await?)
}

fn exit_as(end: End) -> ! {
    std::process::exit(end.shell_code())
}

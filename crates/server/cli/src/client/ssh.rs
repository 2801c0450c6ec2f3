//! `roost ssh` and `roost ssh-config`, which have OpenSSH's client connect through `roost ssh-proxy`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, ensure};
use roost_agent::protocol::USUAL_SSH_USER;
use roost_types::Name;
use serde_json::{Map, json};

use super::api::named;
use super::table::Output;
use super::{Flags, yes_or_no};

/// What makes a machine's name into one that no other server of its user's has.
const SUFFIX: &str = ".roost";

/// The flags of `roost ssh`.
#[derive(clap::Args)]
pub struct Ssh {
    /// The machine's name, or USER@NAME
    #[arg(value_name = "MACHINE", value_parser = login)]
    login: (Option<String>, Name),
    /// Who to log in as [default: the image's USER, or user, or root in an image with neither]
    #[arg(long, short)]
    user: Option<String>,
    /// Give the command a terminal
    #[arg(long, short, env = "ROOST_TTY", value_parser = yes_or_no())]
    tty: bool,
    /// A setting of OpenSSH's, as in 'LocalForward 3000 localhost:3000'; may be repeated
    #[arg(long, short, env = "ROOST_OPTION", value_name = "SETTING")]
    option: Vec<String>,
    /// What the user's shell is to run; as with ssh, its words are joined with spaces [default: a login]
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

/// A machine's name, as OpenSSH knows it.
pub fn machine(host: &str) -> roost_types::Result<Name> {
    host.strip_suffix(SUFFIX).unwrap_or(host).parse()
}

fn login(text: &str) -> roost_types::Result<(Option<String>, Name)> {
    let (user, host) =
        text.rsplit_once('@').map_or((None, text), |(user, host)| (Some(user), host));
    Ok((user.map(String::from), machine(host)?))
}

/// Becomes OpenSSH's client.
pub(super) fn ssh(flags: &Flags, ssh: Ssh) -> anyhow::Result<()> {
    let Ssh { login: (named_user, machine), user, tty, option, command } = ssh;
    let mut client = Command::new("ssh");
    if let Some(user) = named_user.or(user) {
        client.args(["-l", &user]);
    }
    // The first value that OpenSSH is given for a setting counts.
    let own = settings(flags)?.map(|(name, value)| format!("{name} {value}"));
    for setting in option.iter().chain(&own) {
        client.args(["-o", setting]);
    }
    client.args(tty.then_some("-t")).arg("--").arg(format!("{machine}{SUFFIX}")).args(command);
    Err(client.exec()).context("cannot run ssh; install OpenSSH's client, or use `roost shell`")
}

/// Prints what belongs in `~/.ssh/config`.
pub(super) fn config(flags: &Flags, machine: Option<Name>) -> anyhow::Result<()> {
    let hosts = machine.map_or(format!("*{SUFFIX}"), |name| format!("{name}{SUFFIX} {name}"));
    let settings = settings(flags)?;
    let lines = settings.iter().map(|(name, value)| format!("\n    {name} {value}"));
    // The file that this is added to may have no newline at its end.
    let text = format!("\nHost {hosts}{}", String::from_iter(lines));
    let fields = settings.into_iter().chain([("Host", hosts)]);
    let fields = Map::from_iter(fields.map(|(name, value)| (name.into(), value.into())));
    Output { json: flags.json }.say(&json!(fields), text)
}

fn settings(flags: &Flags) -> anyhow::Result<[(&'static str, String); 6]> {
    Ok([
        ("ProxyCommand", proxy_command(flags)?),
        ("User", USUAL_SSH_USER.into()),
        // The fleet vouches for the machine, whose host key is new at each connection.
        ("StrictHostKeyChecking", "no".into()),
        ("UserKnownHostsFile", "/dev/null".into()),
        ("GlobalKnownHostsFile", "/dev/null".into()),
        ("LogLevel", "ERROR".into()),
    ])
}

/// It names the fleet, but leaves the token to the environment, since a file of settings is no secret.
fn proxy_command(flags: &Flags) -> anyhow::Result<String> {
    let mut words = vec![std::env::current_exe()?.into_os_string(), "ssh-proxy".into()];
    words.extend(named(&flags.url).into_iter().map(|url| format!("--url={url}").into()));
    if let Some(file) = &flags.ca_cert {
        words.extend(["--ca-cert".into(), std::path::absolute(file)?.into()]);
    }
    words.push(format!("--retry-s={}", flags.retry_s).into());
    let words: anyhow::Result<Vec<_>> = words.iter().map(quoted).collect();
    Ok(words?.join(" ") + " %h")
}

/// `word`, as it comes through OpenSSH's own replacements and then a shell.
fn quoted(word: &OsString) -> anyhow::Result<String> {
    let text = word.to_string_lossy();
    ensure!(*word == *text && !text.contains(char::is_control), "OpenSSH cannot be given {word:?}");
    let is_plain = text.chars().all(|it| it.is_ascii_alphanumeric() || "/.:=_-".contains(it));
    let escaped = text.replace('\'', r"'\''").replace('%', "%%");
    Ok(if is_plain { escaped } else { format!("'{escaped}'") })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_stays_one_word_of_the_proxy_command_whatever_it_holds() {
        assert_eq!(quoted(&"/usr/bin/roost".into()).unwrap(), "/usr/bin/roost");
        assert_eq!(quoted(&"/it's 100%h $(x)".into()).unwrap(), r"'/it'\''s 100%%h $(x)'");
        assert!(quoted(&"/a\nLocalCommand b".into()).is_err());
    }
}

//! Gives every flag a variable.
//!
//! A variable outlives the command that it was set for. A host's `ROOST_LISTEN` must not open a port for
//! `roost proxy`, nor a `ROOST_FORCE` that was meant for `rm` cut a reboot short. So a flag that says what
//! one call is to do names `ROOST_<FLAG>` only if no other command does. A flag that names none gets
//! `ROOST_<COMMAND>_<FLAG>` here.

use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};

fn variable_for(words: &str) -> String {
    words.to_uppercase().replace(['-', ' '], "_")
}

/// Gives a variable to each flag that has none, in the command that `words` run and in those under it.
pub fn fill_in(command: Command, words: &str) -> Command {
    let fill = |flag: Arg| match flag.get_long().filter(|_| flag.get_env().is_none()) {
        Some(long) => {
            let variable: &str = variable_for(&format!("{words} {long}")).leak();
            flag.env(variable)
        }
        None => flag,
    };
    command.mut_args(fill).mut_subcommands(|child| {
        let words = format!("{words} {}", child.get_name());
        fill_in(child, &words)
    })
}

fn is_read_under(command: &Command, variable: &str) -> bool {
    command.get_arguments().filter_map(Arg::get_env).any(|it| it == variable)
        || command.get_subcommands().any(|it| is_read_under(it, variable))
}

/// Looks for variables that are set, that no command reads, and that look as if they were meant for a flag
/// which the command that was `given` lacks. Returns a warning for each that is for a switch.
///
/// A value may be a limit, as `ROOST_DENY` is, and the call would do more without it. So that is an error.
pub fn check_unread(
    tree: &Command,
    mut given: &ArgMatches,
    is_set: impl Fn(&str) -> bool,
) -> anyhow::Result<Vec<String>> {
    let (mut command, mut warnings) = (tree, Vec::new());
    while let Some((name, rest)) = given.subcommand() {
        (command, given) = (command.find_subcommand(name).expect("it has been parsed"), rest);
    }
    for flag in command.get_arguments() {
        let Some((long, own)) = flag.get_long().zip(flag.get_env()) else { continue };
        let variable = variable_for(&format!("roost {long}"));
        if !is_set(&variable)
            || is_read_under(tree, &variable)
            || given.value_source(flag.get_id().as_str()) > Some(ValueSource::DefaultValue)
        {
            continue;
        }
        let own = own.display();
        let said = format!("this command does not read {variable}; use --{long} or {own} instead");
        anyhow::ensure!(!flag.get_action().takes_values(), said);
        warnings.push(said);
    }
    Ok(warnings)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::Cli;

    /// Every flag of these is `ROOST_<FLAG>`. `doctor` checks a host's settings.
    const SERVERS: [&str; 4] = ["roost host", "roost bucket", "roost dev", "roost doctor"];
    /// These say which fleet is meant, how to reach it and how to print, and mean the same everywhere.
    const SETTINGS: [&str; 17] = [
        "url",
        "ca-cert",
        "retry-s",
        "json",
        "log",
        "log-format",
        "bucket",
        "bucket-endpoint",
        "max-format",
        "accel",
        "cpu-model",
        "backup-endpoint",
        "backup-region",
        "mirror",
        "downloads",
        "username",
        "registry",
    ];

    #[test]
    fn no_flag_for_one_call_reads_a_variable_that_a_host_or_another_command_reads() {
        Cli::tree().debug_assert();
        let mut readers = BTreeMap::<String, Vec<String>>::new();
        let mut commands = vec![("roost".to_owned(), Cli::tree())];
        while let Some((path, command)) = commands.pop() {
            for flag in command.get_arguments() {
                let Some(long) = flag.get_long() else { continue };
                let variable = flag.get_env().unwrap().to_str().unwrap();
                let is_own = variable == variable_for(&format!("{path} {long}"));
                let is_plain = variable == variable_for(&format!("roost {long}"));
                assert!(is_plain || is_own && !SERVERS.contains(&&*path), "{path} --{long}");
                if !(is_plain && SETTINGS.contains(&long)) {
                    readers.entry(variable.to_owned()).or_default().push(path.clone());
                }
            }
            let children = command.get_subcommands();
            commands.extend(children.map(|it| (format!("{path} {}", it.get_name()), it.clone())));
        }
        readers
            .retain(|_, paths| paths.len() > 1 && paths.iter().any(|it| !SERVERS.contains(&&**it)));
        assert!(readers.is_empty(), "take `env` from the clients' flags: {readers:#?}");
    }

    fn check(set: &str, words: &str) -> anyhow::Result<Vec<String>> {
        let given = Cli::tree().get_matches_from(words.split(' '));
        check_unread(&Cli::tree(), &given, |it| it == set)
    }

    #[test]
    fn a_variable_that_does_nothing_is_pointed_out_unless_it_is_another_commands() {
        assert!(check("ROOST_FORCE", "roost rm vole").unwrap()[0].contains("ROOST_RM_FORCE"));
        assert!(check("ROOST_FORCE", "roost ls").unwrap().is_empty());
        assert!(check("ROOST_LISTEN", "roost proxy vole 80").unwrap().is_empty());
    }

    /// S1930.
    #[test]
    fn a_call_is_refused_rather_than_made_without_the_limit_in_an_unread_variable() {
        for (variable, words, flag) in [
            ("ROOST_ALLOW", "roost create vole", "--allow a.test"),
            ("ROOST_PROJECT", "roost ls", "--project acme"),
            ("ROOST_MAX_MACHINES", "roost project create acme", "--max-machines 1"),
            ("ROOST_EXPIRES_IN_S", "roost url vole", "--expires-in-s 60"),
        ] {
            assert!(check(variable, words).unwrap_err().to_string().contains(variable));
            assert!(check(variable, &format!("{words} {flag}")).unwrap().is_empty());
        }
    }
}

//! The program that every Linux guest has in `/.roost`. The host supplies it at each boot.
//! The name of the link through which it is run says what it is to be.

use std::ffi::{CString, OsStr};
use std::path::PathBuf;
use std::process::ExitCode;

use roost_init::defaults::Defaults;
use roost_init::programs::{
    AGENT, ARCHIVE, ENTRYPOINT, IN_RAM_DISK, INIT, SET_DEFAULTS, SSH_SERVER, YIELD_USER,
};

fn main() -> ExitCode {
    let mut arguments = std::env::args_os();
    let path = PathBuf::from(arguments.next().unwrap_or_default());
    let done = match path.file_name().and_then(OsStr::to_str) {
        Some(name @ (IN_RAM_DISK | INIT)) if std::process::id() == 1 => {
            show_as(INIT);
            roost_init::main(name == IN_RAM_DISK)
        }
        Some(AGENT) => {
            show_as(AGENT);
            roost_agent::run().map(drop).map_err(Into::into)
        }
        Some(ENTRYPOINT) => Err(Defaults::read().exec_entrypoint(arguments.collect())),
        Some(SET_DEFAULTS) => Defaults::replace(&arguments.next().unwrap_or_default()),
        Some(YIELD_USER) => roost_agent::yielding::run(arguments.next().as_deref()),
        Some(ARCHIVE) => {
            let words = Vec::from_iter(arguments.map(|it| it.to_string_lossy().into_owned()));
            roost_agent::archive::run(&Vec::from_iter(words.iter().map(String::as_str)))
        }
        Some(SSH_SERVER) => roost_agent::ssh::run(arguments.next().as_deref()),
        _ => Err(anyhow::anyhow!("this is started by a guest's kernel, and not by hand")),
    };
    let Err(error) = done else { return ExitCode::SUCCESS };
    eprintln!("{}: {error:#}", path.display());
    ExitCode::FAILURE
}

/// `ps` would otherwise show the name of the file that the process was started from.
fn show_as(name: &str) {
    let _ = CString::new(name).map(|name| rustix::thread::set_name(&name));
}

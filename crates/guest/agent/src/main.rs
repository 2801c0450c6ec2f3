//! The program that every Linux guest has in `/.roost`. It is static, so it asks nothing of the image.
//! The name of the link through which it is run says what it is to be.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::ExitCode;

use roost_init::defaults::Defaults;
use roost_init::programs::{
    AGENT, ARCHIVE, ENTRYPOINT, INIT, SET_DEFAULTS, SSH_SERVER, YIELD_USER,
};

fn main() -> ExitCode {
    let mut arguments = std::env::args_os();
    let path = PathBuf::from(arguments.next().unwrap_or_default());
    let done = match path.file_name().and_then(OsStr::to_str) {
        Some(INIT) if std::process::id() == 1 => roost_init::main(),
        Some(AGENT) => roost_agent::run().map(drop).map_err(Into::into),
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

//! The programs that every image has in [`HOME`].

use std::borrow::Cow;
use std::path::Path;

use crate::HOME;

/// The one file that holds Roost's code. The programs below are links to it.
pub const FILE: &str = "roost";
/// The first process.
pub const INIT: &str = "guest-init";
/// What runs commands and moves files.
pub const AGENT: &str = "guest-agent";
/// Runs the image's `ENTRYPOINT` and `CMD`.
pub const ENTRYPOINT: &str = "entrypoint";
/// Replaces the image's [`Defaults`](crate::defaults::Defaults), for a step of a build.
pub const SET_DEFAULTS: &str = "set-defaults";
/// Has the account `user` give way to one that a step of a build makes.
pub const YIELD_USER: &str = "yield-user";
/// Copies files, for a step of a build.
pub const ARCHIVE: &str = "archive";
/// Serves one SSH connection.
pub const SSH_SERVER: &str = "guest-ssh";
/// All the links.
pub const LINKS: [&str; 7] =
    [INIT, AGENT, ENTRYPOINT, SET_DEFAULTS, YIELD_USER, ARCHIVE, SSH_SERVER];

/// E2B's SDKs start every command with the first of these, and a service is started with the second.
const SHELLS: [&str; 2] = ["/bin/bash", "/bin/sh"];

/// `program`, unless it is a shell that the image lacks. Then it is Roost's own copy of that.
pub fn or_own_shell(program: &str) -> Cow<'_, str> {
    match SHELLS.contains(&program) && !Path::new(program).exists() {
        true => format!("{HOME}{program}").into(),
        false => program.into(),
    }
}

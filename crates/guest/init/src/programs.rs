//! The programs that every guest has in [`HOME`].

use std::borrow::Cow;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::Context;
use rustix::mount::{MountFlags, mount_bind, mount_remount};

use crate::HOME;

/// The one file that holds Roost's code. The programs below are links to it.
pub const FILE: &str = "roost";
/// The name of that file in the initial RAM disk, where the kernel starts it.
pub const IN_RAM_DISK: &str = "init";
/// The program that is running, wherever that came from.
pub(crate) const RUNNING: &str = "/proc/self/exe";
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

/// Mounts the running program over the image's own, and gives it all its links.
pub(crate) fn install() -> anyhow::Result<()> {
    let (home, file) = (Path::new(HOME), Path::new(HOME).join(FILE));
    let mount = || {
        if !file.exists() {
            fs::create_dir_all(home).and_then(|()| File::create(&file))?;
        }
        mount_bind(RUNNING, &file)?;
        io::Result::Ok(mount_remount(&file, MountFlags::BIND | MountFlags::RDONLY, c"")?)
    };
    mount().with_context(|| format!("cannot mount {}", file.display()))?;
    for link in LINKS.map(|name| home.join(name)) {
        if !fs::read_link(&link).is_ok_and(|target| target == Path::new(FILE)) {
            let _ = fs::remove_file(&link);
            symlink(FILE, &link).with_context(|| format!("cannot make {}", link.display()))?;
        }
    }
    Ok(())
}

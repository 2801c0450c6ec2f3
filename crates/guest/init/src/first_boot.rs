//! Adds what a root filesystem from elsewhere lacks. This happens once, while the image is made.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt, chown, symlink};
use std::path::Path;

use anyhow::Context;

use crate::accounts::Accounts;
use crate::defaults::Defaults;
use crate::protocol::HOST;
use crate::{HOME, USER, hosts, modules, programs, report, volume};

/// Takes every step that it can, since an image that is odd in one way still needs the others.
pub fn prepare_image() -> anyhow::Result<()> {
    let done = Path::new(HOME).join("prepared");
    if done.exists() {
        return Ok(());
    }
    let accounts = || add_accounts().context("cannot add the accounts");
    let defaults = || Defaults::read().prepare();
    for step in [add_directories, add_system_files, accounts, modules::link, defaults] {
        step().unwrap_or_else(|error| report(format_args!("roost-init: {error:#}")));
    }
    Ok(fs::write(done, "")?)
}

fn add_directories() -> anyhow::Result<()> {
    for directory in ["/etc", "/root", "/tmp", volume::MOUNT_POINT] {
        fs::create_dir_all(directory).context(directory)?;
    }
    Ok(fs::set_permissions("/tmp", Permissions::from_mode(0o1777))?)
}

fn add_system_files() -> anyhow::Result<()> {
    let links = [
        (hosts::PATH, hosts::IN_MEMORY),
        ("/etc/hostname", "/proc/sys/kernel/hostname"),
        ("/etc/mtab", "/proc/self/mounts"),
    ];
    for (link, target) in links {
        let _ = fs::remove_file(link);
        symlink(target, link).context(link)?;
    }
    let _ = fs::remove_file("/etc/resolv.conf");
    fs::write("/etc/resolv.conf", format!("nameserver {HOST}\n")).context("/etc/resolv.conf")
}

fn add_accounts() -> io::Result<()> {
    let shell = if Path::new("/bin/bash").exists() { "/bin/bash" } else { "/bin/sh" };
    let shell = programs::or_own_shell(shell);
    let accounts = Accounts::read();
    for (name, id, home) in [("root", 0, "/root"), (USER, accounts.free_id(), "/home/user")] {
        if !accounts.has_user(name) {
            let group = accounts.group_id(name);
            let gid = group.unwrap_or(id);
            append("/etc/passwd", 0o644, &format!("{name}:x:{id}:{gid}::{home}:{shell}\n"))?;
            append("/etc/shadow", 0o600, &format!("{name}:*:::::::\n"))?;
            if group.is_none() {
                append("/etc/group", 0o644, &format!("{name}:x:{gid}:\n"))?;
            }
        }
    }
    // `useradd` makes no home unless it is told to. A home elsewhere may be missing on purpose.
    if let Some(user) = Accounts::read().user(Some(USER))
        && (!accounts.has_user(USER) || user.home.starts_with("/home") && !user.home.exists())
    {
        fs::create_dir_all(&user.home)?;
        chown(&user.home, Some(user.uid), Some(user.gid))?;
    }
    fs::create_dir_all("/etc/sudoers.d")?;
    fs::write("/etc/sudoers.d/roost", format!("{USER} ALL=(ALL) NOPASSWD: ALL\n"))
}

/// Adds `line` to a file, whose last line may lack its newline. A new file gets `mode`.
fn append(path: &str, mode: u32, line: &str) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).mode(mode).open(path)?;
    let is_unended = fs::read(path)?.last().is_some_and(|last| *last != b'\n');
    write!(file, "{}{line}", if is_unended { "\n" } else { "" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_account_gets_a_line_of_its_own() {
        for before in ["app:x", "app:x\n"] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, before).unwrap();
            append(file.path().to_str().unwrap(), 0o644, "user:x\n").unwrap();
            assert_eq!(fs::read_to_string(&file).unwrap(), "app:x\nuser:x\n");
        }
    }
}

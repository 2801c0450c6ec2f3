//! Adds what a root filesystem from elsewhere lacks. This happens once, while the image is made.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use crate::accounts::Accounts;
use crate::defaults::{Defaults, PROFILE_SCRIPT};
use crate::protocol::HOST;
use crate::setup::carry_on;
use crate::{USER, hosts, modules, programs, volume};

/// It is written last. Since format 7 it lists the files that were made from nothing.
const PREPARED: &str = "/.roost/prepared";
/// What init may add, with the directories above each.
const ADDED: [&str; 13] = [
    "/etc/group",
    "/etc/hostname",
    hosts::PATH,
    "/etc/mtab",
    "/etc/passwd",
    "/etc/resolv.conf",
    "/etc/shadow",
    "/etc/sudoers.d/roost",
    "/home/user",
    "/root",
    "/tmp",
    volume::MOUNT_POINT,
    PROFILE_SCRIPT,
];
/// These are not the image's own, whoever made them: mount points, and a script that each step writes again.
const ALWAYS_ADDED: [&str; 6] = ["/dev", "/lost+found", "/proc", "/run", "/sys", PROFILE_SCRIPT];

/// A root filesystem that has never been booted.
pub(crate) struct Unprepared {
    missing: Vec<PathBuf>,
}

/// A file's mode, its owner, its group, and its contents or its target.
#[derive(PartialEq, Serialize, Deserialize)]
struct Description(u32, u32, u32, Vec<u8>);

impl Description {
    fn of(path: &Path) -> Option<Self> {
        let file = fs::symlink_metadata(path).ok()?;
        let contents = match file.is_file() {
            true => fs::read(path).ok()?,
            false => fs::read_link(path).unwrap_or_default().into_os_string().into_vec(),
        };
        Some(Self(file.mode(), file.uid(), file.gid(), contents))
    }
}

impl Unprepared {
    /// This comes before any change to the filesystem.
    pub(crate) fn find() -> Option<Self> {
        (!Path::new(PREPARED).exists()).then(|| {
            let added =
                Vec::from_iter(ADDED.map(Into::into).into_iter().chain([modules::usual_place()]));
            let paths = added.iter().flat_map(|it: &PathBuf| it.ancestors());
            let missing = paths.filter(|it| fs::symlink_metadata(it).is_err());
            Self { missing: missing.map(Into::into).collect() }
        })
    }

    /// Takes every step that it can, since an image that is odd in one way still needs the others.
    pub(crate) fn prepare(self) -> anyhow::Result<()> {
        carry_on(add_directories());
        carry_on(add_system_files());
        carry_on(add_accounts().context("cannot add the accounts"));
        carry_on(Defaults::read().make_directory());
        let describe = |path: PathBuf| Description::of(&path).map(|it| (path, it));
        let added = BTreeMap::from_iter(self.missing.into_iter().filter_map(describe));
        Ok(fs::write(PREPARED, serde_json::to_vec(&added)?)?)
    }
}

/// The paths that only Roost has put in this root filesystem, and that nobody has changed since. Its
/// directories may have others' files in them.
pub fn untouched_additions() -> Vec<PathBuf> {
    let json = fs::read(PREPARED).unwrap_or_default();
    let added: BTreeMap<PathBuf, Description> = serde_json::from_slice(&json).unwrap_or_default();
    let untouched =
        added.into_iter().filter(|(path, was)| Description::of(path).as_ref() == Some(was));
    untouched.map(|(path, _)| path).chain(ALWAYS_ADDED.map(Into::into)).collect()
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

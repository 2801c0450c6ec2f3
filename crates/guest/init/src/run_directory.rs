//! `/run`. It is in memory, so a boot finds no stale lock in it. But servers expect their directories
//! there, which Docker gives them from the image and systemd from `tmpfiles.d`. Init does both.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::accounts::Accounts;
use crate::tuning::MAX_RUN_DIRECTORIES;

const RUN: &str = "/run";
/// What the steps of a build have made, which they did in memory.
const FROM_BUILD: &str = "/.roost/run.json";
/// A directory that the image has keeps its owner and mode against these, as in Docker.
const PACKAGES_RULES: &str = "/usr/lib/tmpfiles.d";
/// These come last, and so win.
const ADMINISTRATORS_RULES: &str = "/etc/tmpfiles.d";

/// A directory to be made.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    path: PathBuf,
    mode: u32,
    uid: u32,
    gid: u32,
}

/// `/run` and the directories that are in it now, each before those in it.
pub fn list() -> Vec<Directory> {
    let (mut found, mut unread) = (Vec::new(), vec![PathBuf::from(RUN)]);
    // Every account must reach `/etc/hosts`, which is kept there.
    let top = fs::metadata(RUN).ok().filter(|it| it.is_dir()).map(|it| Directory {
        path: RUN.into(),
        mode: it.mode() | 0o111,
        uid: it.uid(),
        gid: it.gid(),
    });
    while let Some(parent) = unread.pop() {
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        let entries = entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?)));
        let room = MAX_RUN_DIRECTORIES - found.len();
        for (path, it) in entries.filter(|(_, it)| it.is_dir()).take(room) {
            unread.push(path.clone());
            found.push(Directory { path, mode: it.mode(), uid: it.uid(), gid: it.gid() });
        }
    }
    top.into_iter().chain(found).collect()
}

/// Has every later boot make the directories that are there now.
pub fn keep() -> io::Result<()> {
    fs::write(FROM_BUILD, serde_json::to_vec(&list())?)
}

/// Fills a new `/run`, which hides the directories `on_disk`.
pub fn fill(on_disk: Vec<Directory>) {
    let lock = Directory { path: "/run/lock".into(), mode: 0o1777, uid: 0, gid: 0 };
    let from_build = fs::read(FROM_BUILD).ok().and_then(|it| serde_json::from_slice(&it).ok());
    let accounts = Accounts::read();
    let all = [
        vec![lock],
        rules(PACKAGES_RULES, &accounts),
        on_disk,
        from_build.unwrap_or_default(),
        rules(ADMINISTRATORS_RULES, &accounts),
    ];
    for Directory { path, mode, uid, gid } in all.into_iter().flatten() {
        // Only the program that wants this one will miss it, and it will say so.
        let _ = fs::create_dir_all(&path)
            .and_then(|()| chown(&path, Some(uid), Some(gid)))
            .and_then(|()| fs::set_permissions(&path, Permissions::from_mode(mode)));
    }
}

fn rules(folder: &str, accounts: &Accounts) -> Vec<Directory> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let files = files.filter(|it| it.extension().is_some_and(|it| it == "conf") && it.is_file());
    files
        .flat_map(fs::read_to_string)
        .flat_map(|text| text.lines().filter_map(|line| rule(line, accounts)).collect::<Vec<_>>())
        .collect()
}

/// Reads a line of `tmpfiles.d`, if it asks for a directory in `/run`.
fn rule(line: &str, accounts: &Accounts) -> Option<Directory> {
    let mut fields = line.split_whitespace();
    fields.next().filter(|kind| kind.starts_with(['d', 'D']))?;
    let path = fields.next().filter(|path| !path.contains('%'))?;
    let path = Path::new(path.strip_prefix("/var").unwrap_or(path));
    if !path.starts_with(RUN) || path.components().any(|it| it == Component::ParentDir) {
        return None;
    }
    let mut next = || fields.next().filter(|it| *it != "-").map(|it| it.trim_matches(['~', ':']));
    let mode = next().map_or(Some(0o755), |mode| u32::from_str_radix(mode, 8).ok())?;
    let owner = format!("{}:{}", next().unwrap_or("0"), next().unwrap_or("0"));
    let owner = accounts.as_in_docker(&owner)?;
    Some(Directory { path: path.into(), mode, uid: owner.uid, gid: owner.gid })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_rules_for_directories_in_run_are_followed() {
        let accounts = Accounts::new("pg:x:7:8::/:".into(), "db:x:9:".into(), None);
        let read = |line| rule(line, &accounts).map(|it| (it.path, it.mode, it.uid, it.gid));
        assert_eq!(read("d /run/pg 2775 pg db - -"), Some(("/run/pg".into(), 0o2775, 7, 9)));
        assert_eq!(read("D!\t/var/run/a - 5\r"), Some(("/run/a".into(), 0o755, 5, 0)));
        for line in ["", "# d /run/a", "f /run/a", "d /runs", "d /run/../etc", "d /run/a 755 who"] {
            assert_eq!(read(line), None, "{line}");
        }
    }
}

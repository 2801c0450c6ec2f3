//! Has Roost's account `user` give way when a step of a Dockerfile asks for its number or its name.
//!
//! Docker's images have no such account. A program such as `useradd` is held when it first opens a
//! file in `/etc`, and its real arguments say what it claims. So it does not matter how the step
//! comes to run it, and a step that claims nothing finds nothing changed.

mod accounts;
mod claims;
mod opens;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use self::accounts::{Accounts, HOME, Original};
use self::claims::Claim;
use self::opens::Opens;

const ETC: &str = "/etc";
/// It has the [`Original`], from when the account gives way until the step has ended.
const ORIGINAL: &str = "/run/roost/yielded";

/// `watch` leaves a process that serves one step, and is killed with it. `mend` follows that step.
pub fn run(word: Option<&OsStr>) -> anyhow::Result<()> {
    match word.and_then(OsStr::to_str) {
        Some("watch") => watch(),
        Some("mend") => mend(),
        _ => anyhow::bail!("this takes watch or mend"),
    }
}

fn watch() -> anyhow::Result<()> {
    let (opens, mut served) = (Opens::hold_in_background()?, BTreeSet::new());
    loop {
        let open = opens.next()?;
        // A program goes on opening files after it has made its account, which must then stay.
        if let Some(claim) = claim_of(open.pid)
            && served.insert(claim.clone())
        {
            // If room cannot be made, the program says what is taken.
            let _ = opens.unheld(|| give_way(&claim))?;
        }
        opens.allow(&open);
    }
}

fn claim_of(pid: i32) -> Option<Claim> {
    let line = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
    let claim = Claim::of(&Vec::from_iter(String::from_utf8_lossy(&line).split_terminator('\0')))?;
    (fs::metadata(format!("/proc/{pid}")).ok()?.uid() == 0).then_some(claim)
}

fn give_way(claim: &Claim) -> anyhow::Result<()> {
    let before = Accounts::read(ETC.as_ref());
    let (Some(original), mut after) = (before.original(), before.clone()) else { return Ok(()) };
    after.give_way(claim);
    if after == before {
        return Ok(());
    }
    if !Path::new(ORIGINAL).exists() {
        fs::write(ORIGINAL, serde_json::to_vec(&original)?)?;
    }
    after.write(ETC.as_ref(), &before)?;
    match (before.ids(), after.ids()) {
        // `useradd` fills only a home that it makes.
        (_, None) if fs::remove_dir(HOME).is_ok() => Ok(()),
        (Some(old), Some(new)) => pass_home_on(old, new),
        _ => Ok(()),
    }
}

/// A claim may have failed, or have made only half of the account.
fn mend() -> anyhow::Result<()> {
    let original: Original = serde_json::from_slice(&fs::read(ORIGINAL)?)?;
    fs::remove_file(ORIGINAL)?;
    let before = Accounts::read(ETC.as_ref());
    let mut after = before.clone();
    after.mend(&original);
    after.write(ETC.as_ref(), &before)?;
    let Some(new) = after.ids().filter(|_| after.lives_at_home()) else { return Ok(()) };
    match fs::metadata(HOME) {
        Ok(home) if home.uid() != new.0 && after.has_user(home.uid()) => Ok(()),
        Ok(home) => pass_home_on((home.uid(), home.gid()), new),
        // `/home` may lead to a place that only a machine will have.
        Err(_) if fs::create_dir_all(HOME).is_err() => Ok(()),
        Err(_) => Ok(lchown(HOME, Some(new.0), Some(new.1))?),
    }
}

/// Files elsewhere keep their number, as they would in Docker.
fn pass_home_on(old: (u32, u32), new: (u32, u32)) -> anyhow::Result<()> {
    for entry in walkdir::WalkDir::new(HOME).same_file_system(true).into_iter().flatten() {
        let file = entry.metadata()?;
        if old != new && file.uid() == old.0 {
            lchown(entry.path(), Some(new.0), (file.gid() == old.1).then_some(new.1))?;
        }
    }
    Ok(())
}

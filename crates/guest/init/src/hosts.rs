//! `/etc/hosts`. It is a link to a file in memory, so that naming a new machine writes nothing to
//! its disk. Only a file that somebody has edited is copied there, for the next boot.
//!
//! An editor such as `sed -i` puts a plain file in the link's place. That is left where it is, and the
//! name is changed in it too.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, chown};
use std::sync::Mutex;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use crate::report;

pub const PATH: &str = "/etc/hosts";
pub const IN_MEMORY: &str = "/run/roost/hosts";
const ON_DISK: &str = "/.roost/hosts";
const STAGED: &str = "/.roost/hosts.new";
/// Holds the name that is in a plain file at [`PATH`], for a fork that boots.
const PLAIN_NAME_ON_DISK: &str = "/.roost/hosts.name";
const PLAIN_STAGED: &str = "/.roost/hosts.plain";
/// The machine's name is the word after this.
const OWN_LINE: &str = "127.0.0.1 localhost ";
/// What stands for the machine's name on the disk.
const NO_NAME: &str = "localhost";

/// The name that the file was last given.
static NAME: Mutex<String> = Mutex::new(String::new());
/// What the next boot would load. It is locked for a whole save, which a rename must not wait for.
static SAVED: Mutex<Vec<u8>> = Mutex::new(Vec::new());
/// What [`PLAIN_NAME_ON_DISK`] holds. While there is none, a rename reads nothing from the disk.
static PLAIN_NAME: Mutex<Option<String>> = Mutex::new(None);

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// Puts the file in memory, at a boot.
pub fn load() -> io::Result<()> {
    let unedited = format!("{OWN_LINE}{NO_NAME}\n").into_bytes();
    let saved = fs::read(ON_DISK).unwrap_or_else(|_| unedited.clone());
    // A machine must boot even if the file no longer fits.
    fs::write(IN_MEMORY, &saved).or_else(|_| fs::write(IN_MEMORY, unedited))?;
    (*lock(&NAME), *lock(&SAVED)) = (NO_NAME.into(), saved);
    *lock(&PLAIN_NAME) = fs::read_to_string(PLAIN_NAME_ON_DISK).ok();
    Ok(())
}

/// Changes the machine's name in the file, and nothing else.
pub fn rename(new: &str) -> io::Result<()> {
    let mut name = lock(&NAME);
    let text = fs::read(IN_MEMORY).unwrap_or_else(|_| format!("{OWN_LINE}{name}\n").into());
    fs::write(IN_MEMORY, renamed(&text, &name, new))?;
    *name = new.into();
    let old = lock(&PLAIN_NAME).clone().filter(|old| old != new);
    // A machine must boot even if its disk is full.
    if let Some(Err(error)) = old.map(|old| rename_in_plain_file(&old, new)) {
        report(format_args!("roost-init: cannot put the machine's name in {PATH}: {error}"));
    }
    Ok(())
}

fn plain_file() -> Option<Metadata> {
    fs::symlink_metadata(PATH).ok().filter(Metadata::is_file)
}

fn rename_in_plain_file(old: &str, new: &str) -> io::Result<()> {
    let Some(file) = plain_file() else { return Ok(()) };
    fs::write(PLAIN_STAGED, renamed(&fs::read(PATH)?, old, new))?;
    chown(PLAIN_STAGED, Some(file.uid()), Some(file.gid()))?;
    fs::set_permissions(PLAIN_STAGED, file.permissions())?;
    fs::rename(PLAIN_STAGED, PATH)?;
    note_plain_name(new)
}

fn note_plain_name(name: &str) -> io::Result<()> {
    if lock(&PLAIN_NAME).replace(name.into()).as_deref() != Some(name) {
        fs::write(PLAIN_NAME_ON_DISK, name)?;
    }
    Ok(())
}

fn renamed(text: &[u8], old: &str, new: &str) -> Vec<u8> {
    let (old, new) = (format!("{OWN_LINE}{old}"), format!("{OWN_LINE}{new}"));
    let line = |line: &[u8]| match line.strip_prefix(old.as_bytes()) {
        Some(rest) if rest.first().is_none_or(u8::is_ascii_whitespace) => {
            [new.as_bytes(), rest].concat()
        }
        _ => line.into(),
    };
    text.split_inclusive(|byte| *byte == b'\n').flat_map(line).collect()
}

/// Puts on the disk what a fork or the next boot will need. A sync comes before every fork.
pub fn save() {
    let name = lock(&NAME).clone();
    if let Some(Err(error)) = plain_file().map(|_| note_plain_name(&name)) {
        report(format_args!("roost-init: cannot save the name in {PATH}: {error}"));
    }
    save_edits();
}

/// Copies the file to the disk, if it has been edited since it last was.
fn save_edits() {
    let mut saved = lock(&SAVED);
    let name = lock(&NAME);
    let Ok(text) = fs::read(IN_MEMORY).map(|text| renamed(&text, &name, NO_NAME)) else { return };
    drop(name);
    let write = || {
        let mut staged = File::create(STAGED)?;
        staged.write_all(&text)?;
        staged.sync_all()?;
        fs::rename(STAGED, ON_DISK)
    };
    if text != *saved {
        match write() {
            Ok(()) => *saved = text,
            Err(error) => report(format_args!("roost-init: cannot save /etc/hosts: {error}")),
        }
    }
}

/// Saves the file after each edit.
pub fn watch() -> io::Result<()> {
    let mut events = File::from(inotify::init(CreateFlags::CLOEXEC)?);
    // An editor may put another file in its place.
    inotify::add_watch(&events, "/run/roost", WatchFlags::MOVED_TO)?;
    inotify::add_watch(&events, IN_MEMORY, WatchFlags::CLOSE_WRITE)?;
    std::thread::Builder::new().spawn(move || {
        while events.read(&mut [0; 512]).is_ok() {
            let _ = inotify::add_watch(&events, IN_MEMORY, WatchFlags::CLOSE_WRITE);
            save_edits();
        }
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rename_keeps_every_edit() {
        let text = |name| format!("# mine\n{OWN_LINE}{name} alias\n{OWN_LINE}voles\n10.0.0.9 vole");
        assert_eq!(renamed(text("vole").as_bytes(), "vole", "wren"), text("wren").as_bytes());
    }
}

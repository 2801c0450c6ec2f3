//! Carries an archive's extended attributes, such as file capabilities, into its filesystem.
//!
//! `tar --xattrs` cannot: under `fakeroot` the files that have any are left without a type. So they
//! are read here, and `debugfs` sets them in the finished filesystem. So are dates after 2038,
//! which `mke2fs` would wrap.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::io::Read;
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use roost_init::HOME;

use crate::inventory::Inventory;
use crate::oci::{Allowance, Limited};
use crate::tuning::{MAX_ARCHIVE_NAMES, MAX_ATTRIBUTE_BYTES};
use roost_agent::archive::members::{self, Member, Members, Records};

/// The names that ext4 can hold begin with one of these.
const NAMESPACES: [&str; 4] = ["user.", "trusted.", "security.", "system.posix_acl_"];
/// `debugfs` would store a part of a longer name.
const MAX_NAME_BYTES: usize = 255;
/// It reads 8 KiB of a line, and takes the rest for another command. Quotes may double a length.
const MAX_PATH_BYTES: usize = 3072;

/// The times, in seconds since 1970, that ext4 can hold and `mke2fs` does not keep.
const LATE_TIMES: RangeInclusive<u64> = 1 << 31..=(7 << 31) - 1;
const MTIME: &[u8] = b"mtime";

/// Sets what [`read`] found in the jail's disk. Returns a warning about any attributes that Linux has
/// no place for.
pub fn set(files: &BTreeMap<Vec<u8>, Records>) -> anyhow::Result<Option<String>> {
    let folder = Path::new("/scratch");
    let (mut script, mut values, mut dropped) = (Vec::new(), BTreeMap::new(), Vec::new());
    for (path, key, value) in
        files.iter().flat_map(|(path, it)| it.iter().map(move |(key, value)| (path, key, value)))
    {
        let name = key.strip_prefix(b"SCHILY.xattr.").unwrap_or_default();
        let is_kept = NAMESPACES.iter().any(|it| name.starts_with(it.as_bytes()));
        let quoted = (quoted(path, MAX_PATH_BYTES), quoted(name, MAX_NAME_BYTES));
        if let (MTIME, Some(path)) = (&key[..], &quoted.0) {
            script.extend([b"sif ", &path[..], b" mtime @", value, b"\n"].concat());
        } else if let (true, (Some(path), Some(name))) = (is_kept, quoted) {
            let next = values.len();
            let number = *values.entry(value).or_insert(next);
            if number == next {
                fs::write(folder.join(number.to_string()), value)?;
            }
            let command = format!("ea_set -f /scratch/{number} -- ");
            script.extend([command.as_bytes(), &path, b" ", &name, b"\n"].concat());
        } else {
            dropped.push((path, key));
        }
    }
    if !script.is_empty() {
        fs::write(folder.join("script"), script)?;
        run_script().context("cannot keep its extended attributes")?;
    }
    Ok(dropped.first().map(|(path, key)| {
        let (count, key, path) = (dropped.len(), key.escape_ascii(), path.escape_ascii());
        format!("{count} attribute(s) of the archive's files are left out, such as {key} of {path}")
    }))
}

fn run_script() -> anyhow::Result<()> {
    let mut debugfs = Command::new("debugfs");
    debugfs.args(["-w", "-f", "/scratch/script", "/disk"]);
    let output = roost_qemu::run_e2fsprogs(debugfs.stdin(Stdio::null()).stdout(Stdio::null()))?;
    // It says its version, and a command that fails does not change its exit status.
    let said = String::from_utf8_lossy(&output.stderr);
    let complaint = said.lines().find(|line| !line.starts_with("debugfs 1."));
    let why = complaint.unwrap_or("debugfs failed").escape_debug();
    ensure!(output.status.success() && complaint.is_none(), "{why}");
    Ok(())
}

/// One argument in a script of `debugfs`, unless it cannot be one.
fn quoted(text: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let parts = Vec::from_iter(text.split(|&byte| byte == b'"'));
    let is_one_line = text.len() <= max_bytes && !text.iter().any(|byte| b"\0\r\n".contains(byte));
    is_one_line.then(|| [&b"\""[..], &parts.join(&b"\"\""[..]), b"\""].concat())
}

/// The attributes, access lists and late date of each file that has any, by its absolute path. This
/// also refuses an archive that is far too large for its disk, before any of it is unpacked, and
/// fills its `inventory`.
pub fn read(
    archive: impl Read,
    disk_bytes: u64,
    inventory: &mut Inventory,
) -> anyhow::Result<BTreeMap<Vec<u8>, Records>> {
    let mut allowance = Allowance::for_disk(disk_bytes);
    let archive = Limited(archive, &mut allowance);
    let (mut members, mut files, mut total_bytes) = (Members::new(archive), BTreeMap::new(), 0);
    let (mut before, mut names) = (Vec::new(), 0);
    while let Some(Member { header, path, mut records, .. }) =
        members.advance().context("cannot read it as a tar file")?
    {
        let (path, mtime) = (absolute(&path), members::mtime(&header, &records));
        // `tar` makes each missing directory on a member's way too.
        let same_bytes = path.iter().zip(&before).take_while(|(new, old)| new == old).count();
        names += 1 + path[same_bytes..].iter().filter(|&&byte| byte == b'/').count();
        ensure!(names <= MAX_ARCHIVE_NAMES, "it has too many files");
        before.clone_from(&path);
        records.retain(|key, _| members::is_attribute(key));
        if let Some(mtime) = mtime.filter(|it| LATE_TIMES.contains(it)) {
            records.insert(MTIME.into(), mtime.to_string().into());
        }
        // A later member replaces an earlier one of its name.
        files.remove(&path);
        if Path::new(OsStr::from_bytes(&path)).starts_with(HOME) {
            continue;
        }
        inventory.add(&path, header.entry_type())?;
        if !records.is_empty() {
            total_bytes +=
                path.len() + records.iter().map(|(k, v)| k.len() + v.len()).sum::<usize>();
            ensure!(total_bytes <= MAX_ATTRIBUTE_BYTES, "there are too many");
            files.insert(path, records);
        }
    }
    // GNU tar does not mind.
    ensure!(members.is_whole, "it is not a whole tar file, since it lacks the zeros that end one");
    Ok(files)
}

fn absolute(path: &[u8]) -> Vec<u8> {
    let names = path.split(|&byte| byte == b'/').filter(|name| !matches!(name, [] | [b'.']));
    [b"/", &Vec::from_iter(names).join(&b'/')[..]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dockerfile::context::header;

    #[test]
    fn an_archive_that_would_fill_the_hosts_disk_is_refused_before_it_is_unpacked() {
        for (count, depth, size, expected) in
            [(2100, 2000, 0, "too many files"), (50, 0, 1 << 20, "larger --disk-mib")]
        {
            let mut tar = tar::Builder::new(Vec::new());
            for number in 0..count {
                let (path, data) =
                    (format!("{number}{}", "/a".repeat(depth)), std::io::repeat(0).take(size));
                tar.append_data(&mut header(tar::EntryType::Regular, 0o644, size), path, data)
                    .unwrap();
            }
            let mut inventory = Inventory::new(&std::env::temp_dir()).unwrap();
            let error = format!(
                "{:#}",
                read(&tar.into_inner().unwrap()[..], 10 << 20, &mut inventory).unwrap_err()
            );
            assert!(error.contains(expected), "{error}");
        }
    }
}

//! Carries an archive's extended attributes, such as file capabilities, into its filesystem.
//!
//! `tar --xattrs` cannot: under `fakeroot` the files that have any are left without a type. Nor can
//! the `tar` crate, which ends a value at its first newline. So they are read here, and `debugfs`
//! sets them in the finished filesystem. So are dates after 2038, which `mke2fs` would wrap.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, BufReader, Read};
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, bail, ensure};
use roost_init::HOME;

use crate::tuning::{MAX_ATTRIBUTE_BYTES, MAX_TAR_HEADER_BYTES};

const DECOMPRESS: &str = r#"for program in gzip zstd xz bzip2 lzip lzop; do
    $program -t </archive >/dev/null 2>&1 && exec $program -dc </archive
done
exec cat /archive"#;
const BLOCK_BYTES: u64 = 512;
/// The names that ext4 can hold begin with one of these.
const NAMESPACES: [&str; 4] = ["user.", "trusted.", "security.", "system.posix_acl_"];
/// `debugfs` would store a part of a longer name.
const MAX_NAME_BYTES: usize = 255;
/// It reads 8 KiB of a line, and takes the rest for another command. Quotes may double a length.
const MAX_PATH_BYTES: usize = 3072;

/// The times, in seconds since 1970, that ext4 can hold and `mke2fs` does not keep.
const LATE_TIMES: RangeInclusive<u64> = 1 << 31..=(7 << 31) - 1;
const MTIME: &[u8] = b"mtime";

/// The keys and values of a pax header.
type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// Sets the attributes of `archive` in `disk`, which are both in `workspace`. Returns a warning
/// about any that Linux has no place for. This blocks.
pub fn copy(workspace: &Path) -> anyhow::Result<Option<String>> {
    let mut decompress = roost_qemu::jailed("sh", workspace);
    decompress.args(["-c", DECOMPRESS]).stdin(Stdio::null()).stdout(Stdio::piped());
    let mut child = decompress.spawn()?;
    let files = read(BufReader::new(child.stdout.take().context("it has no pipe")?));
    child.wait()?;

    let folder = workspace.join("attributes");
    fs::create_dir(&folder)?;
    let (mut script, mut values, mut dropped) = (Vec::new(), BTreeMap::new(), Vec::new());
    let files = files.context("cannot read its headers")?;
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
            let command = format!("ea_set -f /attributes/{number} -- ");
            script.extend([command.as_bytes(), &path, b" ", &name, b"\n"].concat());
        } else {
            dropped.push((path, key));
        }
    }
    if !script.is_empty() {
        fs::write(folder.join("script"), script)?;
        run_script(workspace).context("cannot keep its extended attributes")?;
    }
    Ok(dropped.first().map(|(path, key)| {
        let (count, key, path) = (dropped.len(), key.escape_ascii(), path.escape_ascii());
        format!("{count} attribute(s) of the archive's files are left out, such as {key} of {path}")
    }))
}

fn run_script(workspace: &Path) -> anyhow::Result<()> {
    let mut debugfs = roost_qemu::jailed("debugfs", workspace);
    debugfs.args(["-w", "-f", "/attributes/script", "/disk"]).env("EXT2FS_NO_MTAB_OK", "1");
    let output = debugfs.stdin(Stdio::null()).stdout(Stdio::null()).output()?;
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

/// The attributes, access lists and late date of each file that has any, by its absolute path.
fn read(mut archive: impl Read) -> anyhow::Result<BTreeMap<Vec<u8>, Records>> {
    let (mut files, mut records, mut total_bytes) = (BTreeMap::new(), Records::new(), 0);
    let mut header = tar::Header::new_old();
    loop {
        match archive.read_exact(header.as_mut_bytes()) {
            Ok(()) if header.as_bytes().iter().any(|&byte| byte != 0) => {}
            Ok(()) => return Ok(files),
            // GNU tar takes this for the end.
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                bail!("it is not a whole tar file, since it lacks the zeros that end one")
            }
            Err(error) => return Err(error.into()),
        }
        let (kind, mut size) = (header.entry_type(), header.entry_size()?);
        let mut data = Vec::new();
        if kind.is_pax_local_extensions() || kind.is_gnu_longname() {
            ensure!(size <= MAX_TAR_HEADER_BYTES, "a header is too long");
            archive.by_ref().take(size).read_to_end(&mut data)?;
        }
        if kind.is_pax_local_extensions() {
            records = parse(&data).context("a header is malformed")?;
        } else if kind.is_gnu_longname() {
            let name = data.split(|&byte| byte == 0).next().unwrap_or_default();
            records.insert(b"path".into(), name.into());
        } else if !kind.is_gnu_longlink() && !kind.is_pax_global_extensions() {
            let mut records = std::mem::take(&mut records);
            let mut take = |key: &str| records.remove(key.as_bytes());
            size = take("size").map_or(Some(size), |it| number(&it)).context("a size is odd")?;
            let path = take("GNU.sparse.name").or(take("path"));
            let path = absolute(path.as_deref().unwrap_or(&header.path_bytes()));
            let seconds = |time: Vec<u8>| number(time.split(|&byte| byte == b'.').next()?);
            let mtime = take("mtime").map_or(header.mtime().ok(), seconds);
            records.retain(|key, _| {
                key.starts_with(b"SCHILY.xattr.") || key.starts_with(b"SCHILY.acl.")
            });
            if let Some(mtime) = mtime.filter(|it| LATE_TIMES.contains(it)) {
                records.insert(MTIME.into(), mtime.to_string().into());
            }
            // A later member replaces an earlier one of its name.
            files.remove(&path);
            if !records.is_empty() && !Path::new(OsStr::from_bytes(&path)).starts_with(HOME) {
                total_bytes +=
                    path.len() + records.iter().map(|(k, v)| k.len() + v.len()).sum::<usize>();
                ensure!(total_bytes <= MAX_ATTRIBUTE_BYTES, "there are too many");
                files.insert(path, records);
            }
            let mut has_more =
                kind.is_gnu_sparse() && header.as_gnu().is_some_and(|it| it.is_extended());
            while has_more {
                let mut map = tar::GnuExtSparseHeader::new();
                archive.read_exact(map.as_mut_bytes())?;
                has_more = map.is_extended();
            }
            // These have no data, whatever size they state.
            if kind.is_dir() || kind.is_hard_link() {
                size = 0;
            }
        }
        let rest = size.checked_next_multiple_of(BLOCK_BYTES).context("a size is odd")?
            - data.len() as u64;
        io::copy(&mut archive.by_ref().take(rest), &mut io::sink())?;
    }
}

/// Each record is its whole length, a space, `key=value` and a newline.
fn parse(mut data: &[u8]) -> Option<Records> {
    let mut records = Records::new();
    while let Some(space) = data.iter().position(|&byte| byte == b' ') {
        let (record, rest) = data.split_at_checked(number(&data[..space])? as usize)?;
        let record = record.get(space + 1..)?.strip_suffix(b"\n")?;
        let equals = record.iter().position(|&byte| byte == b'=')?;
        records.insert(record[..equals].into(), record[equals + 1..].into());
        data = rest;
    }
    Some(records)
}

fn number(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn absolute(path: &[u8]) -> Vec<u8> {
    let names = path.split(|&byte| byte == b'/').filter(|name| !matches!(name, [] | [b'.']));
    [b"/", &Vec::from_iter(names).join(&b'/')[..]].concat()
}

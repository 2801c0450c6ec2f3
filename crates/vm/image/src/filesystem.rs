//! From a tar file or an image's layers to an ext4 filesystem with Roost's own programs in it.
//!
//! An archive can lead `tar` to read and write outside its directory, by links that change as it
//! goes, and a decompressor may have bugs. So all that looks inside one is done by a second run of
//! this program, in a jail where there is nothing else to reach. This needs no privilege.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use roost_init::HOME;
use roost_init::defaults::{self, Defaults};
use roost_qemu::{Boot, run_e2fsprogs};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;

use crate::inventory::{Inventory, check_exists};
use crate::own_programs::add_own_programs;
use crate::tools::{read_archive, run};
use crate::tuning::{MAX_TEXT_BYTES, READ_BYTES};
use crate::{attributes, oci};

/// What a workspace begins with: a tar file, which may be compressed, or else a directory of layers.
pub const ARCHIVE: &str = "archive";
pub const LAYERS: &str = "layers";
/// The program name (`argv[0]`) under which a binary is to do the jailed part.
const UNPACKER: &str = "roost-unpack";

/// Under `fakeroot`, so that owners and modes reach the filesystem and not this computer. It ends by
/// printing the variables that let another program join that `fakeroot`, until its input is closed.
const UNPACK: &str = r#"set -e
tar --extract --numeric-owner --same-permissions --anchored --exclude=.roost --exclude=./.roost \
    --blocking-factor 512 --file "$1" --directory /root ||
    { echo "it is not a whole tar file, it leads outside itself, or the host's disk is full" >&2; exit 1; }
# The jail has no capability to read these. A chmod under fakeroot makes the real file readable.
LD_PRELOAD= find /root -type f ! -perm -u=r -print0 | xargs -0 -r chmod u-r
env -0 && printf '\0' && exec cat
"#;

/// Without `ea_inode`, all of a file's extended attributes must fit in one block.
const FORMAT: &str =
    "-q -t ext4 -b 4096 -m 1 -O ea_inode -E lazy_itable_init=1,lazy_journal_init=1 -d /root /disk";

pub struct Made {
    /// The filesystem, in a sparse file.
    pub disk: File,
    pub defaults: Defaults,
    pub warning: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Report {
    defaults: Option<Defaults>,
    warning: Option<String>,
}

/// Makes a filesystem of `size_mib` from what `workspace` holds.
pub async fn make(workspace: &Path, boot: &Boot, size_mib: u32) -> anyhow::Result<Made> {
    let [root, disk, report] = ["root", "disk", "report"].map(|name| workspace.join(name));
    let (disk, report) = (File::create_new(disk)?, File::create_new(report)?);
    fs::create_dir(workspace.join("scratch"))?;
    // First, since the archive's links could lead later writes out of the directory.
    let (home, boot) = (root.join(HOME.trim_start_matches('/')), boot.clone());
    let add = {
        let home = home.clone();
        move || add_own_programs(&home, &boot)
    };
    let own = tokio::task::spawn_blocking(add).await??;
    fs::set_permissions(&root, Permissions::from_mode(0o755))?;

    let mut unpacker = tokio::process::Command::from(roost_qemu::jailed(UNPACKER, workspace));
    unpacker.arg(size_mib.to_string()).stdin(Stdio::null()).kill_on_drop(true);
    run(&mut unpacker, &indicatif::ProgressBar::hidden()).await?;
    own.iter().try_for_each(|path| check_exists(&home, path))?;
    // A disk may take a write and fail it later, which only a sync tells.
    let synced = tokio::fs::File::from_std(disk.try_clone()?).sync_data().await;
    synced.context("cannot keep it on the host's disk")?;
    let mut json = Vec::new();
    tokio::fs::File::from_std(report).take(2 * MAX_TEXT_BYTES).read_to_end(&mut json).await?;
    let Report { defaults, warning } = serde_json::from_slice(&json)?;
    Ok(Made { disk, defaults: defaults.unwrap_or_default(), warning })
}

/// Makes a filesystem in a jail, never to return, if this process was started for that.
///
/// A binary that makes images calls this first in `main`, before any thread exists.
pub fn main_if_unpacker() {
    let mut arguments = std::env::args_os();
    if arguments.next().is_some_and(|name| name == UNPACKER) {
        let size_mib = arguments.next().and_then(|it| it.to_str()?.parse().ok()).unwrap_or(0);
        let made = roost_qemu::enter_tool_jail().and_then(|()| make_in_jail(size_mib));
        std::process::exit(made.inspect_err(|error| eprintln!("{error:#}")).is_err().into());
    }
}

fn make_in_jail(size_mib: u32) -> anyhow::Result<()> {
    let (disk_bytes, scratch) = (u64::from(size_mib) << 20, Path::new("/scratch"));
    let flat = "/scratch/flat.tar";
    let output = BufWriter::with_capacity(READ_BYTES as usize, File::create(flat)?);
    let defaults = match Path::new(LAYERS).exists() {
        true => Some(oci::flatten_layers(LAYERS.as_ref(), output, disk_bytes, scratch)?),
        false => read_archive(ARCHIVE, |input| oci::flatten(input, output, disk_bytes, scratch))??,
    };
    let mut inventory = Inventory::new(scratch)?;
    if let Some(defaults) = &defaults {
        let path = format!("{HOME}/{}", defaults::FILE);
        fs::write(format!("/root{path}"), serde_json::to_vec(defaults)?)?;
        inventory.add(path.as_bytes(), tar::EntryType::Regular)?;
    }
    let files = if defaults.is_some() { flat } else { ARCHIVE };
    let attributes =
        read_archive(files, |archive| attributes::read(archive, disk_bytes, &mut inventory))??;

    let formatted = unpack_and_format(files, size_mib);
    inventory.check("/root".as_ref()).and(formatted)?;
    let report = Report { defaults, warning: attributes::set(&attributes)? };
    let json = serde_json::to_vec(&report)?;
    ensure!(json.len() as u64 <= 2 * MAX_TEXT_BYTES, "its settings are too long");
    Ok(File::create("/report")?.write_all(&json)?)
}

/// `mke2fs` is started from here, since `tar` could not run under the filter of [`run_e2fsprogs`].
fn unpack_and_format(files: &str, size_mib: u32) -> anyhow::Result<()> {
    let (mut unpack, mut format) = (Command::new("fakeroot"), Command::new("mke2fs"));
    // In a user namespace a real `chown` fails in a way that `fakeroot` does not expect.
    unpack.env("FAKEROOTDONTTRYCHOWN", "1").args(["sh", "-c", UNPACK, "sh", files]);
    let fakeroot = unpack.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let mut fakeroot = fakeroot.context("cannot run fakeroot; is it installed?")?;
    let mut variables = BufReader::new(fakeroot.stdout.take().context("it has no pipe")?).split(0);
    loop {
        let Some(variable) = variables.next().transpose()? else {
            match fakeroot.wait()?.code() {
                // It has said why.
                Some(code @ 1..) => std::process::exit(code),
                _ => bail!("it was killed as it was unpacked"),
            }
        };
        let Some(at) = variable.iter().position(|&byte| byte == b'=') else { break };
        format.env(OsStr::from_bytes(&variable[..at]), OsStr::from_bytes(&variable[at + 1..]));
    }
    format.args(FORMAT.split(' ')).arg(format!("{size_mib}M")).stderr(Stdio::inherit());
    let formatted = run_e2fsprogs(&mut format);
    fakeroot.wait()?;
    ensure!(formatted?.status.success(), "it may need a larger --disk-mib");
    Ok(())
}

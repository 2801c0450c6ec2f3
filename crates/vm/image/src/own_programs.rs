//! This build's init and agent, and what goes into `/.roost` in a new image.

use std::fs::{self, Permissions};
use std::io::Read;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::Context;
use flate2::bufread::GzDecoder;
use roost_init::programs::{FILE, LINKS};
use roost_qemu::Boot;

static PACKED: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/roost-guest.gz"));

/// The static program that is a guest's init, its agent and its SSH server.
pub fn program() -> Vec<u8> {
    let mut program = Vec::new();
    GzDecoder::new(PACKED).read_to_end(&mut program).expect("the build script packed it");
    program
}

/// Makes the directory `home`, fills it, and returns the paths within it. This blocks.
pub(crate) fn add_own_programs(home: &Path, boot: &Boot) -> anyhow::Result<Vec<PathBuf>> {
    let supplies = || tar::Archive::new(GzDecoder::new(&boot.supplies[..]));
    supplies().unpack(home).context("cannot unpack the kernel's modules")?;
    // Only a host of format 6 runs this copy. Any later one supplies its own.
    fs::write(home.join(FILE), program())?;
    for link in LINKS {
        symlink(FILE, home.join(link))?;
    }
    for path in [home, &home.join(FILE)] {
        fs::set_permissions(path, Permissions::from_mode(0o755))?;
    }
    let mut paths = Vec::from_iter(LINKS.iter().chain([&FILE]).map(PathBuf::from));
    for entry in supplies().entries()? {
        paths.push(entry?.path()?.into());
    }
    Ok(paths)
}

/// Tells this build's init and agent from any other's.
pub fn version() -> [u8; 32] {
    static VERSION: LazyLock<[u8; 32]> = LazyLock::new(|| blake3::hash(PACKED).into());
    *VERSION
}

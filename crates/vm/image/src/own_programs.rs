//! What goes into `/.roost` in every image: init and the agent, and the [supplies](Boot::supplies).

use std::fs::{self, Permissions};
use std::io::Read;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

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

/// Makes the directory `home`, and fills it. This blocks.
pub(crate) fn add_own_programs(home: &Path, boot: &Boot) -> anyhow::Result<()> {
    let mut supplies = tar::Archive::new(GzDecoder::new(&boot.supplies[..]));
    supplies.unpack(home).context("cannot unpack the kernel's modules")?;
    fs::write(home.join(FILE), program())?;
    // `steps.sh` tells this init from an earlier release's by this mark.
    fs::write(home.join("heeds-stop-signal"), "")?;
    for link in LINKS {
        symlink(FILE, home.join(link))?;
    }
    for path in [home, &home.join(FILE)] {
        fs::set_permissions(path, Permissions::from_mode(0o755))?;
    }
    Ok(())
}

/// Tells this build's init and agent from any other's.
pub fn version() -> [u8; 32] {
    blake3::hash(PACKED).into()
}

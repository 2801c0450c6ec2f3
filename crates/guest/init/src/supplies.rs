//! What goes with a kernel: its modules, two shells and `mke2fs`.
//!
//! An image has those of its own kernel in [`HOME`]. When the host boots another kernel, it offers that
//! one's supplies. Init stores them on the root disk, unless an earlier boot has, and mounts them over
//! the image's. All this ends before the boot does, so a resumed guest needs nothing from its host.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;

use anyhow::Context;
use rustix::mount::{MountFlags, mount_bind};

use crate::protocol::{MTU, Offer, SUPPLIES_PORT};
use crate::setup::mount;
use crate::{HOME, report};

const STORED: &str = "/.roost/supplied";
/// They are here instead, until the next boot, if the disk has no room for them.
const IN_MEMORY: &str = "/run/roost/supplied";
/// It names the kernel whose supplies are stored, once they are whole on the disk.
const STAMP: &str = "/.roost/supplied/kernel";
const FOLDERS: [&str; 3] = ["modules", "bin", "e2fsprogs"];

/// The supplies of a kernel that is not the image's.
pub struct Supplies {
    offer: Offer,
    /// Where the host sends them, unless they are stored already.
    listener: Option<TcpListener>,
}

impl Supplies {
    /// This comes before the first refresh, since the host then looks for the listener.
    pub fn expect(offer: Offer) -> io::Result<Self> {
        let is_stored = fs::read_to_string(STAMP).is_ok_and(|it| it == offer.kernel.to_string());
        let listener =
            (!is_stored).then(|| TcpListener::bind((Ipv4Addr::UNSPECIFIED, SUPPLIES_PORT)));
        Ok(Self { offer, listener: listener.transpose()? })
    }

    pub fn install(self) -> anyhow::Result<()> {
        let received = self.listener.map_or(Ok(STORED), |it| receive(self.offer, &it));
        let top = received.context("cannot store the kernel's modules")?;
        FOLDERS.into_iter().try_for_each(|folder| {
            let place = Path::new(HOME).join(folder);
            fs::create_dir_all(&place)
                .and_then(|()| Ok(mount_bind(Path::new(top).join(folder), &place)?))
                .with_context(|| format!("cannot mount {}", place.display()))
        })
    }
}

/// Returns where it has put them.
fn receive(offer: Offer, listener: &TcpListener) -> anyhow::Result<&'static str> {
    let mut archive = tar::Archive::new(BufReader::with_capacity(MTU, listener.accept()?.0));
    archive.set_preserve_mtime(false);
    let _ = fs::remove_file(STAMP).and_then(|()| File::open(STORED)?.sync_all());
    let _ = fs::remove_dir_all(STORED);
    let disk = rustix::fs::statvfs("/")?;
    // Each file takes whole blocks, and the machine must be left some room.
    if disk.f_bavail * disk.f_frsize < 2 * offer.bytes || fs::create_dir_all(STORED).is_err() {
        mount("tmpfs", "tmpfs", IN_MEMORY, MountFlags::NOSUID, c"mode=755,size=100%")?;
        return Ok(archive.unpack(IN_MEMORY).map(|()| IN_MEMORY)?);
    }
    archive.unpack(STORED)?;
    // The boot does not wait for the disk. If it is cut short, the next one asks for them again.
    let stamp = move || {
        let synced = File::open(STORED).and_then(|it| Ok(rustix::fs::syncfs(it)?));
        if let Err(error) = synced.and_then(|()| fs::write(STAMP, offer.kernel.to_string())) {
            report(format_args!("roost-init: cannot write {STAMP}: {error}"));
        }
    };
    Ok(std::thread::Builder::new().spawn(stamp).map(|_| STORED)?)
}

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
use rustix::fs::StatVfs;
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
    if !has_room(&rustix::fs::statvfs("/")?, offer) || fs::create_dir_all(STORED).is_err() {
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

/// Each file takes whole blocks and an inode, and the machine must be left some of both.
fn has_room(disk: &StatVfs, offer: Offer) -> bool {
    let blocks = offer.bytes / disk.f_frsize;
    disk.f_bavail >= 2 * blocks && disk.f_favail >= blocks
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W1952.
    #[test]
    fn a_disk_that_is_short_of_blocks_or_of_inodes_has_no_room() {
        let fits = |f_bavail, f_favail| {
            let any = rustix::fs::statvfs("/").unwrap();
            let offer = Offer { kernel: 1, bytes: 18 << 20 };
            has_room(&StatVfs { f_bavail, f_favail, f_frsize: 4096, ..any }, offer)
        };
        assert!(fits(20_000, 10_000));
        assert!(!fits(5_000, 10_000));
        assert!(!fits(20_000, 1_000));
    }
}

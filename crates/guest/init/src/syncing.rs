//! Writing the filesystems' caches to their disks, when the host asks.
//!
//! A guest that is about to be ended is also *frozen*: its commands are stopped, so that they write
//! nothing after its last sync. That lasts only while the host keeps asking, so no lost datagram and
//! no snapshot can leave it so.

use std::fs::{self, File};
use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Instant;

use crate::cgroups::{self, COMMANDS};
use crate::protocol::FREEZES;
use crate::tuning::{FREEZE_CHECK_INTERVAL, FREEZE_TIMEOUT, THAW_AFTER};
use crate::{hosts, volume};

/// The handle of the threads that sync and freeze. A sync may take long, and must not hold up the
/// refresh after a sleep that cut it short. No method waits, since the host repeats its calls.
pub struct Syncer {
    /// The number of a call, and what it asks for.
    syncs: SyncSender<(u32, fn())>,
    freezes: SyncSender<()>,
}

impl Syncer {
    /// `reply` is given the number of each call that is done, and the value to answer it with.
    pub fn start(reply: impl Fn(u32, u64) + Send + 'static) -> io::Result<Self> {
        let (syncs, wanted) = mpsc::sync_channel::<(u32, fn())>(1);
        std::thread::Builder::new().spawn(move || {
            let mut last = None;
            for (number, sync) in wanted {
                // One sync serves all the repeats of a call.
                if last.replace(number) != Some(number) {
                    hosts::save();
                    sync();
                }
                reply(number, FREEZES);
            }
        })?;
        let (freezes, wanted) = mpsc::sync_channel(1);
        std::thread::Builder::new().spawn(move || freeze_while_asked(&wanted))?;
        Ok(Self { syncs, freezes })
    }

    pub fn sync(&self, number: u32) {
        let _ = self.syncs.try_send((number, rustix::fs::sync));
    }

    pub fn freeze_and_sync(&self, number: u32) {
        let _ = self.freezes.try_send(());
        let _ = self.syncs.try_send((number, sync_once_frozen));
    }
}

fn freeze_while_asked(calls: &Receiver<()>) {
    // Root may have removed the cgroup, and then only the sync is made.
    let set_frozen = |value| drop(fs::write(format!("{COMMANDS}/cgroup.freeze"), value));
    while calls.recv().is_ok() {
        set_frozen("1");
        while calls.recv_timeout(THAW_AFTER).is_ok() {}
        set_frozen("0");
    }
}

fn sync_once_frozen() {
    let is_running = || {
        let events = fs::read_to_string(format!("{COMMANDS}/cgroup.events"));
        events.is_ok_and(|events| cgroups::field(&events, "frozen") == Some(0))
    };
    let began = Instant::now();
    while is_running() && began.elapsed() < FREEZE_TIMEOUT {
        std::thread::sleep(FREEZE_CHECK_INTERVAL);
    }
    // A sync of every filesystem would wait for ever for one that a frozen command serves.
    for disk in ["/", volume::MOUNT_POINT].into_iter().filter_map(|path| File::open(path).ok()) {
        let _ = rustix::fs::syncfs(disk);
    }
}

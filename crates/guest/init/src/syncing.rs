//! Writing the filesystems' caches to their disks, when the host asks.
//!
//! A guest that is about to be ended is also *frozen*: its commands are stopped, so that they write
//! nothing after its last sync. So is one that is about to be saved, if its commands keep running. That
//! lasts only while the host keeps asking, so no lost datagram and no snapshot can leave it so.

use std::fs::{self, File};
use std::io;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::cgroups::{self, COMMANDS};
use crate::protocol::FREEZES;
use crate::queue::{self, Receiver, Sender};
use crate::tuning::{FREEZE_CHECK_INTERVAL, FREEZE_TIMEOUT, THAW_AFTER};
use crate::{activity, hosts, volume};

/// The number of a call, and what it asks for.
type Job = (u32, Scope);

#[derive(Serialize, Deserialize)]
enum Scope {
    All,
    Root,
    OnceFrozen,
}

/// The handle of the threads that sync and freeze. A sync may take long, and must not hold up the
/// refresh after a sleep that cut it short. No method waits, since the host repeats its calls.
pub struct Syncer {
    syncs: Sender<Job>,
    root_syncs: Sender<Job>,
    /// Takes whether the commands are to be frozen.
    freezes: Sender<bool>,
    may_be_frozen: bool,
}

impl Syncer {
    /// `reply` is given the number of each call that is done, and the value to answer it with.
    pub fn start(reply: impl Fn(u32, u64) + Send + Sync + 'static) -> io::Result<Self> {
        let reply = Arc::new(reply);
        let start_thread = || {
            let ((syncs, wanted), reply) = (queue::new::<Job>()?, reply.clone());
            let serve = move || {
                let mut last = None;
                loop {
                    let Some((number, scope)) = wanted.latest() else { continue };
                    // One sync serves all the repeats of a call.
                    if last.replace(number) != Some(number) {
                        match scope {
                            Scope::All => sync_all(),
                            Scope::Root => sync_only(&["/"]),
                            Scope::OnceFrozen => sync_once_frozen(),
                        }
                    }
                    reply(number, FREEZES);
                }
            };
            std::thread::Builder::new().spawn(serve).map(|_| syncs)
        };
        let (freezes, wanted) = queue::new()?;
        std::thread::Builder::new().spawn(move || freeze_while_asked(&wanted))?;
        Ok(Self {
            syncs: start_thread()?,
            root_syncs: start_thread()?,
            freezes,
            may_be_frozen: false,
        })
    }

    pub fn sync(&self, number: u32) {
        self.syncs.try_send(&(number, Scope::All));
    }

    pub fn sync_root(&self, number: u32) {
        self.root_syncs.try_send(&(number, Scope::Root));
    }

    pub fn freeze_and_sync(&mut self, number: u32) {
        self.may_be_frozen |= self.freezes.try_send(&true);
        self.syncs.try_send(&(number, Scope::OnceFrozen));
    }

    pub fn thaw(&mut self) {
        if std::mem::take(&mut self.may_be_frozen) {
            self.freezes.try_send(&false);
        }
    }
}

fn freeze_while_asked(calls: &Receiver<bool>) {
    // Root may have removed the cgroup, and then only the sync is made.
    let set_frozen = |value| drop(fs::write(format!("{COMMANDS}/cgroup.freeze"), value));
    loop {
        if calls.receive(None) == Some(true) {
            set_frozen("1");
            while calls.receive(Some(THAW_AFTER)) == Some(true) {}
            set_frozen("0");
        }
    }
}

fn sync_all() {
    activity::note_sync(|| {
        hosts::save();
        rustix::fs::sync();
    });
}

fn sync_only(mount_points: &[&str]) {
    hosts::save();
    for disk in mount_points.iter().filter_map(|path| File::open(path).ok()) {
        let _ = rustix::fs::syncfs(disk);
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
    crate::overwriting::await_all();
    // A sync of every filesystem would wait for ever for one that a frozen command serves.
    sync_only(&["/", volume::MOUNT_POINT]);
}

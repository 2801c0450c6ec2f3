//! The one queue of the kernel's events, which all watchers share.
//!
//! The kernel bounds a queue, and charges it to the agent. With a queue for each watcher, one change
//! would be kept once for each, and nothing would bound the total.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use roost_init::accounts::User;
use rustix::fs::inotify::{self, CreateFlags};
use tokio::io::unix::AsyncFd;
use tokio::sync::{Mutex, Notify};

use super::tree::Tree;
use crate::files::unread::Unread;
use crate::files::{in_thread_pool, links};
use crate::protocol::RpcError;
use crate::protocol::filesystem::Watch;

/// The size of the kernel's `inotify_event`. A name follows it, and is padded to a multiple of this.
const HEADER_BYTES: usize = 16;

pub struct Queue {
    inotify: Arc<AsyncFd<OwnedFd>>,
    /// Whoever holds this may wait for the disk, so the others must wait without one of the few threads.
    trees: Arc<Mutex<Vec<Tree>>>,
    has_closed_watchers: Notify,
}

/// A watcher's place in the queue, which it leaves when this is dropped.
pub struct Subscription {
    pub queue: Arc<Queue>,
    pub unread: Arc<Unread>,
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.unread.close();
        self.queue.has_closed_watchers.notify_one();
    }
}

impl Queue {
    pub fn new() -> Result<Arc<Self>, RpcError> {
        let what = "cannot make a watcher (see fs.inotify.max_user_instances)";
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)
            .map_err(|error| RpcError::own(what, error))?;
        let inotify = crate::pollable(inotify).map_err(|error| RpcError::own(what, error))?.into();
        Ok(Arc::new(Self { inotify, trees: Arc::default(), has_closed_watchers: Notify::new() }))
    }

    /// Takes events in as they come, whether or not a client asks for them.
    pub async fn run(self: Arc<Self>) {
        loop {
            tokio::select! {
                Ok(mut ready) = self.inotify.readable() => ready.clear_ready(),
                () = self.has_closed_watchers.notified() => {}
            }
            drop(self.take_in().await);
        }
    }

    /// Starts to put the changes that `watch` asks for in `unread`.
    pub async fn subscribe(
        self: Arc<Self>,
        user: User,
        watch: Watch,
        unread: Arc<Unread>,
    ) -> Result<Subscription, RpcError> {
        let mut trees = self.trees.clone().lock_owned().await;
        in_thread_pool(move || {
            let root = links::follow(&user, &user.resolve(&watch.path));
            let mut tree = Tree::new(self.inotify.clone(), user, root, watch, unread.clone());
            // The events that are queued already are older than this watcher.
            self.catch_up(&mut trees);
            let started = tree.start();
            trees.push(tree);
            self.sweep(&mut trees);
            started.map(|()| Subscription { queue: self, unread })
        })
        .await
    }

    /// Gives the watchers all that has happened before this call.
    pub async fn take_in(self: &Arc<Self>) -> Result<(), RpcError> {
        let (own, mut trees) = (self.clone(), self.trees.clone().lock_owned().await);
        in_thread_pool(move || {
            own.catch_up(&mut trees);
            Ok(())
        })
        .await
    }

    fn catch_up(&self, trees: &mut Vec<Tree>) {
        trees.iter_mut().filter(|tree| tree.unread.is_closed()).for_each(Tree::stop);
        loop {
            // Whatever the kernel has to tell of these trees' roots is queued by now.
            let adrift = Vec::from_iter((0..trees.len()).filter(|&it| trees[it].is_adrift()));
            self.apply_queued(trees);
            adrift.into_iter().for_each(|it| trees[it].end_adrift());
            if !trees.iter().any(Tree::is_adrift) {
                break;
            }
        }
        trees.iter().for_each(|tree| tree.unread.announce());
        self.sweep(trees);
    }

    /// It stops after those that were queued at its start, since a busy program may never stop.
    fn apply_queued(&self, trees: &mut [Tree]) {
        let mut left = rustix::io::ioctl_fionread(&*self.inotify).unwrap_or(u64::MAX);
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&*self.inotify, &mut buffer);
        while (left > 0 || !events.is_buffer_empty())
            && let Ok(event) = events.next()
        {
            let name_bytes = event.file_name().map_or(0, |name| name.to_bytes_with_nul().len());
            let bytes = HEADER_BYTES + name_bytes.next_multiple_of(HEADER_BYTES);
            left = left.saturating_sub(bytes as u64);
            trees.iter_mut().for_each(|tree| tree.apply(&event));
        }
    }

    /// Drops the trees that have stopped, and the kernel's watches that no tree has any more.
    fn sweep(&self, trees: &mut Vec<Tree>) {
        let released = trees.iter_mut().flat_map(|tree| std::mem::take(&mut tree.released));
        let released = Vec::from_iter(released);
        trees.retain(|tree| !tree.has_stopped());
        for number in released.into_iter().filter(|it| !trees.iter().any(|tree| tree.has(*it))) {
            let _ = inotify::remove_watch(&*self.inotify, number);
        }
    }
}

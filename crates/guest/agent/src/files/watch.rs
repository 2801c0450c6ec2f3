//! Watching directories, for clients that keep a stream open and for those that poll.

mod queue;
mod tree;

use std::collections::VecDeque;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_init::accounts::User;
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use self::queue::{Queue, Subscription};
use super::unread::{Changes, Unread};
use crate::protocol::filesystem::{Watch, Watched, Watcher};
use crate::protocol::{Code, Empty, RpcError};
use crate::spool::Room;
use crate::tuning::MAX_POLLED_WATCHERS;

/// A directory's changes, for as long as the stream is kept.
pub async fn follow(
    watchers: &Watchers,
    user: &User,
    watch: Watch,
) -> Result<impl Stream<Item = Result<Watched, RpcError>> + use<>, RpcError> {
    let directory = watchers.subscribe(user, watch).await?;
    let batches = stream::try_unfold(directory, async |directory| {
        loop {
            let changes = directory.unread.take()?;
            if !changes.is_empty() {
                return Ok(Some((changes.one_by_one(), directory)));
            }
            directory.unread.announced().await;
        }
    });
    let changes = batches.try_flatten().map_ok(Watched::Filesystem);
    Ok(stream::iter([Ok(Watched::Start(Empty {}))]).chain(changes))
}

#[cfg_attr(test, derive(Default))]
pub struct Watchers {
    /// The watchers that are polled, oldest first.
    polled: Mutex<VecDeque<Polled>>,
    room: Room,
    /// The first watcher makes it, with the task that runs it.
    queue: OnceCell<(Arc<Queue>, AbortOnDropHandle<()>)>,
}

struct Polled {
    id: String,
    directory: Arc<Subscription>,
}

impl Watchers {
    /// Their unread changes are kept in `room`.
    pub fn new(room: Room) -> Self {
        Self { polled: Mutex::default(), room, queue: OnceCell::new() }
    }

    async fn subscribe(&self, user: &User, watch: Watch) -> Result<Subscription, RpcError> {
        let start = async || {
            let queue = Queue::new()?;
            Ok::<_, RpcError>((queue.clone(), AbortOnDropHandle::new(tokio::spawn(queue.run()))))
        };
        let queue = self.queue.get_or_try_init(start).await?.0.clone();
        queue.subscribe(user.clone(), watch, Arc::new(Unread::new(&self.room))).await
    }

    pub async fn create(&self, user: &User, watch: Watch) -> Result<Watcher, RpcError> {
        // A count would give the same id again after the machine has gone back to saved state.
        let id = std::fs::read_to_string("/proc/sys/kernel/random/uuid")
            .map_err(|error| RpcError::own("an id for the watcher", error))?;
        let id = id.trim().to_owned();
        let directory = Arc::new(self.subscribe(user, watch).await?);
        let mut watchers = self.polled.lock();
        if watchers.len() >= MAX_POLLED_WATCHERS {
            watchers.pop_front();
        }
        watchers.push_back(Polled { id: id.clone(), directory });
        Ok(Watcher { watcher_id: id })
    }

    pub async fn poll(&self, watcher: &Watcher) -> Result<Changes, RpcError> {
        let directory = {
            let watchers = self.polled.lock();
            watchers[place(&watchers, watcher)?].directory.clone()
        };
        directory.queue.take_in().await?;
        directory.unread.take()
    }

    pub fn remove(&self, watcher: &Watcher) -> Result<Empty, RpcError> {
        let mut watchers = self.polled.lock();
        let place = place(&watchers, watcher)?;
        watchers.remove(place);
        Ok(Empty {})
    }
}

fn place(watchers: &VecDeque<Polled>, Watcher { watcher_id }: &Watcher) -> Result<usize, RpcError> {
    let place = watchers.iter().position(|polled| polled.id == *watcher_id);
    place.ok_or_else(|| Code::NotFound.because(format!("there is no watcher {watcher_id:?}")))
}

#[cfg(test)]
mod tests;

//! The tasks that serve a connection's channels.
//!
//! A task outlives its channel, and the connection too, since it must still deliver what the client has
//! sent, and then say whether that was all. russh wakes no writer of a channel that has been closed, so each
//! task is told of the close here.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use russh::ChannelId;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

#[derive(Clone, Default)]
pub struct Channels {
    tasks: TaskTracker,
    disconnected: CancellationToken,
    closed: Arc<Mutex<HashMap<ChannelId, CancellationToken>>>,
}

impl Channels {
    /// Starts a channel's task. Its token is cancelled when the client closes the channel, or has gone.
    pub fn serve<F: Future<Output = ()> + Send + 'static>(
        &self,
        id: ChannelId,
        task: impl FnOnce(CancellationToken) -> F,
    ) -> JoinHandle<()> {
        let (task, closed) = (task(self.token(id)), self.closed.clone());
        self.tasks.spawn(async move {
            task.await;
            closed.lock().remove(&id);
        })
    }

    pub fn close(&self, id: ChannelId) {
        self.token(id).cancel();
    }

    /// Closes every channel, and waits for their tasks.
    pub async fn finish(self) {
        self.disconnected.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// A channel that this side has opened may be closed before its task has started.
    fn token(&self, id: ChannelId) -> CancellationToken {
        self.closed.lock().entry(id).or_insert_with(|| self.disconnected.child_token()).clone()
    }
}

//! Counts the requests' bodies that are kept on a connection in HTTP/2.
//!
//! hyper keeps what is unread of a body even once its stream, or its whole connection, has ended.
//! So the connection stays charged, and can be cut off, until the last of them is gone.

use std::sync::OnceLock;

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::connection::Charge;
use crate::cut_uploads::{Acceptance, IsAccepted};

#[derive(Default)]
pub struct KeptBodies {
    guards: TaskTracker,
    /// What the connection was charged when it ended. Any body keeps all of hyper's tables.
    last_charge: OnceLock<Charge>,
    cut: CancellationToken,
    pub is_accepted: IsAccepted,
}

/// This lives as long as one body does.
pub struct BodyGuard {
    _counted: TaskTrackerToken,
    /// Whoever keeps the body after its response must drop it once this is cancelled.
    pub cut: CancellationToken,
    pub acceptance: Acceptance,
}

impl KeptBodies {
    /// A body counts from its request on, since its stream may be reset just as it is answered.
    pub fn watch(&self) -> BodyGuard {
        let acceptance = Acceptance::new(self.is_accepted.clone());
        BodyGuard { _counted: self.guards.token(), cut: self.cut.clone(), acceptance }
    }

    pub fn count(&self) -> usize {
        self.guards.len()
    }

    /// The connection has ended, and this is what it was charged.
    pub fn inherit(&self, charge: Charge) {
        if self.count() > 0 {
            drop(self.last_charge.set(charge));
        }
    }

    /// Runs `serving` and then waits for the bodies, since a client may hang up once it has sent a
    /// whole one. If this is dropped, the bodies are cut off.
    pub async fn outlast(&self, serving: impl Future<Output = ()>) {
        let cut = self.cut.drop_guard_ref();
        serving.await;
        self.guards.close();
        self.guards.wait().await;
        // What has been read of the bodies may still be on its way to their guests.
        cut.disarm();
    }
}

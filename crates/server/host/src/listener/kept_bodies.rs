//! Counts the requests' bodies on a connection in HTTP/2 that are kept after their responses began.
//!
//! hyper keeps what is unread of such a body even once its stream has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

#[derive(Default)]
pub struct KeptBodies(AtomicUsize);

/// This lives as long as one body does.
pub struct BodyGuard {
    bodies: Arc<KeptBodies>,
    is_counted: AtomicBool,
}

impl KeptBodies {
    /// Returns a guard for a body, and what to call before its response is handed to hyper.
    pub fn watch(self: &Arc<Self>) -> (Arc<BodyGuard>, impl FnOnce() + use<>) {
        let guard = Arc::new(BodyGuard { bodies: self.clone(), is_counted: false.into() });
        let watched = Arc::downgrade(&guard);
        let note_response = move || {
            if let Some(guard) = watched.upgrade() {
                guard.is_counted.store(true, SeqCst);
                guard.bodies.0.fetch_add(1, SeqCst);
            }
        };
        (guard, note_response)
    }

    pub fn count(&self) -> usize {
        self.0.load(SeqCst)
    }
}

impl Drop for BodyGuard {
    fn drop(&mut self) {
        if *self.is_counted.get_mut() {
            self.bodies.0.fetch_sub(1, SeqCst);
        }
    }
}

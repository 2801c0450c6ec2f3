//! Keeps an upload in HTTP/2 that is cut after its 2xx from looking complete.
//!
//! hyper resets a stream with `NO_ERROR` if its body is dropped after its response has ended, and has no
//! call that names another reason. That tells a client to stop sending and to trust the response, which is
//! right after a refusal. After a 2xx, the reason is changed on its way out.
//!
//! hyper does not say which stream a request has either. So the change covers every stream that the
//! connection had begun by then, and an older upload that is refused later is reset with an error too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// The last byte of the error code `INTERNAL_ERROR`. Some clients take `CANCEL` for an orderly end.
pub const INTERNAL_ERROR: u8 = 2;

/// Whether a connection has had an upload accepted, since its output was last looked at.
pub type IsAccepted = Arc<AtomicBool>;

/// Lets a handler say that it has accepted a request whose body may still be coming.
#[derive(Clone)]
pub struct Acceptance {
    has_body_ended: Arc<AtomicBool>,
    of_connection: IsAccepted,
}

impl Acceptance {
    pub(crate) fn new(of_connection: IsAccepted) -> Self {
        Self { has_body_ended: Arc::default(), of_connection }
    }

    pub(crate) fn note_end_of_body(&self) {
        self.has_body_ended.store(true, SeqCst);
    }

    /// If the body is cut short, its client will get an error. Call this before the response is returned.
    pub fn accept(&self) {
        if !self.has_body_ended.load(SeqCst) {
            self.of_connection.store(true, SeqCst);
        }
    }
}

//! Telling the requests in a guest that a client is suspending it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use roost_types::Code;

use crate::calls::RouteError;

/// Whether a client's suspend is ending a guest's run, or has ended it. A request that was let in before
/// that must not be sent again, as it is after a move or a crash, because it would wake the machine.
#[derive(Clone, Default)]
pub struct Suspension(Arc<AtomicBool>);

impl Suspension {
    pub(super) fn set(&self, has_begun: bool) {
        self.0.store(has_begun, SeqCst);
    }

    /// Refuses with `code` to try a request again, if the suspend has begun.
    pub fn check_retry(&self, code: Code) -> Result<(), RouteError> {
        match self.0.load(SeqCst) {
            true => Err(RouteError::Failed(code.because("the machine was suspended meanwhile"))),
            false => Ok(()),
        }
    }
}

//! The limit on the API calls that are under way.
//!
//! A call goes on after its client has hung up, so cutting connections would not bound them.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, OnceLock};

use http::{Extensions, Request};
use roost_node::{FairLimit, Portion};
use roost_types::{Code, Result};

use super::extract::MAX_BODY_BYTES;
use crate::auth::Caller;
use crate::connection::request_bytes;
use crate::tuning::{OPERATORS_CALL_BYTES, TENANTS_CALL_BYTES};

/// Counts the bytes that each caller's calls may keep.
pub struct CallLimit {
    operator: FairLimit<u64>,
    tenants: FairLimit<u64>,
    hasher: RandomState,
}

/// The room that one call needs, and that it has from when its caller is known.
pub struct CallRoom {
    bytes: usize,
    portion: OnceLock<Portion<u64>>,
}

impl CallRoom {
    /// Notes what `call` needs. The result must be kept until the call has ended.
    pub fn attach(call: &mut Request<impl http_body::Body>) -> Arc<Self> {
        let body_bytes = call.body().size_hint().upper().unwrap_or(u64::MAX);
        let bytes = request_bytes(call) + body_bytes.min(MAX_BODY_BYTES as u64) as usize;
        let room = Arc::new(Self { bytes, portion: OnceLock::new() });
        call.extensions_mut().insert(room.clone());
        room
    }
}

impl CallLimit {
    pub fn new() -> Self {
        Self {
            operator: FairLimit::new(OPERATORS_CALL_BYTES),
            tenants: FairLimit::new(TENANTS_CALL_BYTES),
            hasher: RandomState::new(),
        }
    }

    /// Finds room for a call of `caller`, or refuses it at once.
    pub fn admit(&self, call: &Extensions, caller: &Caller) -> Result<()> {
        let Some(room) = call.get::<Arc<CallRoom>>() else { return Ok(()) };
        let limit = if *caller == Caller::Operator { &self.operator } else { &self.tenants };
        let portion = limit.acquire(self.hasher.hash_one(caller), room.bytes);
        let full = || Code::Overloaded.because("this token has too many calls under way");
        drop(room.portion.set(portion.ok_or_else(full)?));
        Ok(())
    }
}

//! A call to the bucket as a value, so that one host can hand it to another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Outcome, Whose};
use crate::{Backend, Bucket, Class, Condition, ETag, Object, Page, Part, StoreError};

/// A call. The variants and their fields are those of [`Backend`]'s methods.
#[allow(missing_docs)]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Get { key: String, part: Part },
    Put { key: String, body: Vec<Bytes>, condition: Condition },
    List { prefix: String, after: Option<String> },
    Delete { keys: Vec<String> },
}

/// What a call of the same name gives when it succeeds.
#[allow(missing_docs)]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Get(Object),
    Put(ETag),
    List(Page),
    Delete,
}

/// What a peer says of a call that it was asked to make.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// How the call came out.
    pub outcome: Result<Response, StoreError>,
    /// The bucket's date on its answer, if the call was on a lease.
    pub date_unix_ms: Option<u64>,
}

impl From<StoreError> for Reply {
    fn from(error: StoreError) -> Self {
        Self { outcome: Err(error), date_unix_ms: None }
    }
}

impl Request {
    /// How many bytes it moves, if that is known.
    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Get { part, .. } => part.size_bytes(),
            Self::Put { body, .. } => body.iter().map(|piece| piece.len() as u64).sum(),
            Self::List { .. } | Self::Delete { .. } => 0,
        }
    }

    /// Whether all its keys lie under the fleet's prefix, however a server reads their paths.
    fn stays_in_prefix(&self) -> bool {
        let is_plain = |key: &String| !key.starts_with('/') && key.split('/').all(|it| it != "..");
        match self {
            Self::Get { key, .. } | Self::Put { key, .. } => is_plain(key),
            Self::List { prefix, .. } => is_plain(prefix),
            Self::Delete { keys } => keys.iter().all(is_plain),
        }
    }

    pub(super) async fn send_to(self, backend: &dyn Backend) -> Outcome {
        match self {
            Self::Get { key, part } => backend.get(&key, part).await.map(Response::Get),
            Self::Put { key, body, condition } => {
                backend.put(&key, body, condition).await.map(Response::Put)
            }
            Self::List { prefix, after } => {
                backend.list(&prefix, after.as_deref()).await.map(Response::List)
            }
            Self::Delete { keys } => backend.delete(&keys).await.map(|()| Response::Delete),
        }
    }
}

/// What a host does for its peers.
impl Bucket {
    /// Whether this host makes calls for any peer. It does not while its own are late, so an outage
    /// for all brings the bucket no second copy of every call.
    pub fn can_relay(&self) -> bool {
        !self.routes.is_late()
    }

    /// Whether it makes them all the same for a peer that has no way of its own, since its own are only
    /// slow (`SlowPeersRelay` in `testing/model/src/relays.rs`).
    pub fn can_relay_slowly(&self) -> bool {
        self.routes.is_slow()
    }

    /// Whether it makes this one.
    pub fn may_relay(&self, request: &Request) -> bool {
        (self.can_relay() || self.can_relay_slowly()) && request.stays_in_prefix()
    }

    /// Makes one attempt at a call on a peer's lease, at once. None if the bucket gave no answer.
    pub async fn relay_for_lease(&self, request: Request) -> Option<Reply> {
        let direct = &*self.direct_for_leases;
        let call = self.routes.call_directly(direct, request, Whose::Peers);
        let outcome = self.env.timeout(crate::LEASE_CALL_TIMEOUT, call).await.ok()?;
        let date_unix_ms = direct.last_date_unix_ms();
        super::is_answer(&outcome).then_some(Reply { outcome, date_unix_ms })
    }

    /// Makes any other call for a peer. It passes this host's limiter, and its writes give way to
    /// this host's own requests.
    pub async fn relay(&self, request: Request) -> Reply {
        let (read, write) = (Class::Waiting, Class::Suspend);
        let outcome = match request {
            Request::Get { key, part } => self.get(&key, part, read).await.map(Response::Get),
            Request::Put { key, body, condition } => {
                self.put(&key, body, condition, write).await.map(Response::Put)
            }
            Request::List { prefix, after } => {
                self.list(&prefix, after.as_deref(), read).await.map(Response::List)
            }
            Request::Delete { keys } => self.delete(&keys, write).await.map(|()| Response::Delete),
        };
        Reply { outcome, date_unix_ms: None }
    }
}

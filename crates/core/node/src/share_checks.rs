//! Checks that a share is still open, once for all the forks that are waiting to know.
//!
//! Each fork, and each machine of an image, must have that read after its pin has landed. In a burst
//! they would all read the same few keys, thousands of times a second. So they ask the share's *home*,
//! which is the first host in its ranking. The home answers those that have come meanwhile with one read,
//! begun after the last of them came. A host whose home is late reads for itself, in the same way.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use roost_fence::record::Origin;
use roost_fence::{Fence, FenceError};
use roost_gossip::Gossip;
use roost_store::{Class, StoreError};
use roost_types::{Env, LogName, Position};
use tokio::sync::oneshot;

use crate::calls::{Answer, Call, ImageEntry, Peers, Route};
use crate::pack_homes::home_of;
use crate::tuning::api::{SHARE_CHECK_INTERVAL, SHARE_HOME_PATIENCE};

type Key = (LogName, Position, Position, Option<ImageEntry>);
type Waiter = oneshot::Sender<Result<bool, FenceError>>;

pub(crate) struct ShareChecks {
    me: SocketAddr,
    env: Env,
    gossip: Gossip,
    peers: Peers,
    /// For each share that was read a moment ago, those that wait for its next read.
    waiting: Mutex<BTreeMap<Key, Vec<Waiter>>>,
}

impl ShareChecks {
    pub fn new(me: SocketAddr, peers: Peers, gossip: Gossip) -> Arc<Self> {
        Arc::new(Self { me, env: peers.1.clone(), gossip, peers, waiting: Mutex::default() })
    }

    /// Whether `origin` was open at some moment during the call, and is of that very `image`.
    pub async fn is_open(
        self: &Arc<Self>,
        fence: &Fence,
        origin: &Origin,
        image: Option<ImageEntry>,
    ) -> Result<bool, FenceError> {
        let home = home_of(&self.gossip, &origin.parent.prefix());
        if let Some(home) = home.filter(|it| it.address != self.me) {
            let call = Call::CheckShare { origin: origin.clone(), image };
            let deadline = self.env.now() + SHARE_HOME_PATIENCE;
            if let Ok(Answer::Done) = self.peers.call(Route::to(&home), call, deadline).await {
                return Ok(true);
            }
        }
        self.read_with_others(fence, origin, image).await
    }

    /// Answers a peer. For anything but an open share, that peer then reads for itself.
    pub async fn answer(
        self: &Arc<Self>,
        fence: &Fence,
        origin: &Origin,
        image: Option<ImageEntry>,
    ) -> Answer {
        match self
            .env
            .timeout(SHARE_HOME_PATIENCE, self.read_with_others(fence, origin, image))
            .await
        {
            Ok(Ok(true)) => Answer::Done,
            _ => Answer::NotHere,
        }
    }

    async fn read_with_others(
        self: &Arc<Self>,
        fence: &Fence,
        origin: &Origin,
        image: Option<ImageEntry>,
    ) -> Result<bool, FenceError> {
        let key = (origin.parent.clone(), origin.parent_birth, origin.share, image);
        let (waiter, outcome) = oneshot::channel();
        let is_first = {
            let mut waiting = self.waiting.lock();
            let is_first = !waiting.contains_key(&key);
            waiting.entry(key.clone()).or_default().push(waiter);
            is_first
        };
        if is_first {
            self.env.spawn(self.clone().read_in_rounds(fence.clone(), origin.clone(), key));
        }
        outcome.await.unwrap_or(Err(StoreError::Busy.into()))
    }

    /// A round does not wait for the one before, so one slow read holds up only its own waiters.
    async fn read_in_rounds(self: Arc<Self>, fence: Fence, origin: Origin, key: Key) {
        while let Some(waiters) = self.take_waiters(&key) {
            let (fence, origin, image) = (fence.clone(), origin.clone(), key.3);
            self.env.spawn(async move {
                let outcome = Box::pin(Self::read(&fence, &origin, image)).await;
                waiters.into_iter().for_each(|waiter| drop(waiter.send(outcome.clone())));
            });
            self.env.sleep(SHARE_CHECK_INTERVAL).await;
        }
    }

    fn take_waiters(&self, key: &Key) -> Option<Vec<Waiter>> {
        let mut waiting = self.waiting.lock();
        let waiters = waiting.remove(key).filter(|waiters| !waiters.is_empty())?;
        waiting.insert(key.clone(), Vec::new());
        Some(waiters)
    }

    /// If an image's log is lost, the next image of its name has the same positions and keys. Only the
    /// nonce of its entry tells the two apart.
    async fn read(
        fence: &Fence,
        origin: &Origin,
        image: Option<ImageEntry>,
    ) -> Result<bool, FenceError> {
        let (log, class) = (fence.log(origin.parent.clone()), Class::Create);
        let is_same = async {
            let Some(ImageEntry { position, nonce }) = image else { return Ok(true) };
            Ok(log.read_if_sound(position, class).await?.is_some_and(|it| it.nonce == nonce))
        };
        let (is_open, is_same) = futures::try_join!(fence.is_open(origin, class), is_same)?;
        Ok(is_open && is_same)
    }
}

//! Gives the protocol its clock and its network.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use roost_types::codec::Format;
use roost_types::{Env, Incarnation, IncarnationId, Instant, Network, Service};
use tokio::sync::Notify;

use crate::compression::{bundle, unbundle};
use crate::copy_pace::CopyPace;
use crate::hash;
use crate::message::{Delta, Fleet, Id, Reply, Request, Seq, size_of};
use crate::meters::Meters;
use crate::protocol::Protocol;
use crate::tuning::{
    COPY_LANES, LOCAL_ROWS_PER_PAGE, MAX_COPY_ATTEMPTS, MAX_HOSTS_ASKED, MAX_PAGES, PAGE_BYTES,
    PAGE_TIMEOUT, SEARCH_TIMEOUT,
};

struct State {
    protocol: Protocol,
    /// When the timer task will next wake by itself.
    wake_at: Instant,
}

/// Owns the protocol, feeds it events and carries out its effects.
pub struct Driver {
    env: Env,
    network: Arc<dyn Network>,
    state: RwLock<State>,
    sooner: Notify,
    copy_pace: CopyPace,
    pub meters: Meters,
}

impl Driver {
    /// Starts the driver, which runs until `env` is cancelled.
    pub fn start(env: Env, network: Arc<dyn Network>, incarnation: Incarnation) -> Arc<Self> {
        let protocol = Protocol::new(incarnation, env.random(), env.now());
        let state = RwLock::new(State { protocol, wake_at: env.now() });
        let driver = Arc::new(Self {
            env,
            network,
            state,
            sooner: Notify::new(),
            copy_pace: CopyPace::default(),
            meters: Meters::register(),
        });
        driver.env.spawn(driver.clone().run_timers());
        driver
    }

    async fn run_timers(self: Arc<Self>) {
        loop {
            self.step(|protocol, now| {
                protocol.set_stretch(self.env.stretch(), now);
                protocol.on_time(now);
            });
            let wake_at = {
                let mut state = self.state.write();
                self.meters.show(&state.protocol.stats());
                state.wake_at = state.protocol.next_due();
                state.wake_at
            };
            tokio::select! {
                biased;
                () = self.sooner.notified() => {}
                () = self.env.sleep_until(wake_at) => {}
            }
        }
    }

    pub fn read(&self) -> MappedRwLockReadGuard<'_, Protocol> {
        RwLockReadGuard::map(self.state.read(), |state| &state.protocol)
    }

    /// Hands the protocol an event, and carries out its effects once the lock is free again.
    pub fn step<T>(self: &Arc<Self>, event: impl FnOnce(&mut Protocol, Instant) -> T) -> T {
        let mut state = self.state.write();
        let outcome = event(&mut state.protocol, self.env.now());
        let effects = state.protocol.take_effects();
        let due = state.protocol.next_due();
        let is_sooner = due < state.wake_at;
        state.wake_at = state.wake_at.min(due);
        drop(state);

        if is_sooner {
            self.sooner.notify_one();
        }
        for (targets, plain) in effects.datagrams {
            for datagram in bundle(&plain) {
                self.meters.sent_bytes.increment((targets.len() * datagram.len()) as u64);
                self.meters.sent_datagrams.increment(targets.len() as u64);
                targets.iter().for_each(|&to| self.network.send(to, datagram.clone()));
            }
        }
        if let Some(peer) = effects.copy_from {
            let copy = Copying::begin(self);
            self.env.spawn(async move {
                copy.rows_from(peer).await;
            });
        }
        outcome
    }

    pub fn on_datagram(self: &Arc<Self>, datagram: &[u8]) {
        let take = |plain: &[u8]| self.step(|protocol, now| protocol.on_datagram(plain, now));
        match unbundle(datagram) {
            Some(bundled) => bundled.iter().for_each(|plain| take(plain)),
            // A bundle that cannot be opened fails to decode here, and is counted.
            None => take(datagram),
        }
    }

    pub async fn on_call(self: &Arc<Self>, request: &[u8]) -> Bytes {
        let reply = match Request::decode(request) {
            Ok(Request::Page(versions)) => {
                let (driver, (rows, ..)) = (self.clone(), self.read().replica.sizes());
                match self.copy_pace.admit(&self.env, &versions, rows).await {
                    true => self.env.offload(move || driver.page(&versions).compress()).await,
                    false => Reply::Declined,
                }
            }
            Ok(Request::LocalRows(after)) => {
                let rows = self.read().replica.local_rows(after);
                Reply::local_rows(rows)
            }
            Ok(Request::Join(newcomer)) => self.step(|protocol, now| {
                self.copy_pace.note_newcomer(newcomer.id().incarnation.id, now);
                protocol.on_members(vec![newcomer], now);
                if protocol.caught_up { Reply::Fleet(protocol.fleet()) } else { Reply::Declined }
            }),
            Err(_) => self.step(|protocol, _| {
                protocol.skipped += 1;
                Reply::Declined
            }),
        };
        let reply = reply.encode();
        self.meters.sent_bytes.increment(reply.len() as u64);
        reply.into()
    }

    /// The next page for a host that has these versions. A page takes milliseconds to build, so the
    /// lock, which requests take too, is held for a few dozen rows at a time.
    fn page(&self, theirs: &[(Id, Seq)]) -> Reply {
        let theirs: BTreeMap<IncarnationId, Seq> =
            theirs.iter().map(|&(id, it)| (id.into(), it)).collect();
        let authors: Vec<IncarnationId> = self.read().replica.authors().collect();
        let next_delta = |author, after| self.read().replica.deltas(author, after, Seq::MAX).next();
        let (mut deltas, mut bytes) = (Vec::new(), 0);
        for author in authors {
            let mut after = theirs.get(&author).copied().unwrap_or(0);
            while let Some(delta) = next_delta(author, after) {
                after = delta.after + delta.span;
                bytes += size_of(&delta);
                deltas.push(delta);
                if bytes >= PAGE_BYTES {
                    return Reply::Page { deltas, more: true };
                }
            }
        }
        Reply::Page { deltas, more: false }
    }

    /// Merges a page, and returns the authors whose entries were not all taken.
    fn merge_page(self: &Arc<Self>, deltas: &[Delta]) -> Vec<IncarnationId> {
        let is_refused = |delta: &&Delta| {
            self.step(|protocol, now| {
                protocol.on_delta(delta, now);
                protocol.replica.version(delta.author.into())
                    < delta.after.saturating_add(delta.span)
            })
        };
        deltas.iter().filter(is_refused).map(|delta| delta.author.into()).collect()
    }

    async fn call(&self, to: SocketAddr, request: Request, deadline: Instant) -> Option<Reply> {
        let request = request.encode();
        self.meters.sent_bytes.increment(request.len() as u64);
        let reply = self.network.call(to, Service::Gossip, request.into(), deadline).await.ok()?;
        let reply = Reply::read(&reply);
        reply.inspect_err(|_| self.state.write().protocol.skipped += 1).ok()
    }

    /// Copies members and rows from one of `peers` that has caught up itself.
    pub async fn catch_up(self: &Arc<Self>, peers: &[Incarnation]) -> bool {
        let copy = Copying::begin(self);
        self.step(|protocol, now| protocol.introduce(peers, now));
        let mut candidates: Vec<&Incarnation> = {
            let protocol = self.read();
            let may_answer = |incarnation: &&Incarnation| {
                incarnation.address != protocol.me.address
                    && protocol.departures.get(incarnation.id).is_none()
            };
            peers.iter().filter(may_answer).collect()
        };
        candidates.sort_by_cached_key(|_| self.env.random());
        for _ in 0..MAX_COPY_ATTEMPTS {
            let Some((source, fleet)) = self.find_source(&mut candidates).await else { break };
            self.step(|protocol, now| protocol.on_fleet(fleet, now));
            // In this order no row is missed that the source sends meanwhile.
            if copy.local_rows_from(source).await && copy.all_rows_from(source).await {
                self.step(|protocol, _| protocol.caught_up = true);
                return true;
            }
        }
        false
    }

    /// Asks one candidate after another, without waiting long for any. Those asked are removed.
    async fn find_source(&self, candidates: &mut Vec<&Incarnation>) -> Option<(SocketAddr, Fleet)> {
        let deadline = self.env.now() + SEARCH_TIMEOUT;
        let (mut asking, mut asked) = (FuturesUnordered::new(), 0);
        loop {
            let (next, myself) = {
                let protocol = self.read();
                let status = |&index: &usize| protocol.members.status(candidates[index].id);
                ((0..candidates.len()).min_by_key(status), protocol.myself())
            };
            let next = next.filter(|_| asked < MAX_HOSTS_ASKED && self.env.now() < deadline);
            if let Some(index) = next {
                let peer = candidates.swap_remove(index).address;
                asked += 1;
                asking.push(async move {
                    (peer, self.call(peer, Request::Join(myself), deadline).await)
                });
            }
            let wait =
                if next.is_some() { SEARCH_TIMEOUT / MAX_HOSTS_ASKED } else { SEARCH_TIMEOUT };
            match self.env.timeout(wait, asking.next()).await {
                Ok(Some((peer, Some(Reply::Fleet(fleet))))) => return Some((peer, fleet)),
                Ok(None) => return None,
                Ok(Some(_)) | Err(_) => {}
            }
        }
    }
}

/// The version that a lane gives for the other lanes' authors, so as to be sent nothing of theirs. It
/// is not `Seq::MAX`, by which a caller names itself.
const NOT_WANTED: Seq = u32::MAX as Seq;

/// A copy by calls that is under way, until this is dropped.
struct Copying {
    driver: Arc<Driver>,
    /// Pages are merged one at a time, since each merge would only wait for the replica's lock.
    merging: tokio::sync::Mutex<()>,
}

/// How far a copy has got with each author.
type Fetched = BTreeMap<IncarnationId, Seq>;

impl Copying {
    fn begin(driver: &Arc<Driver>) -> Self {
        driver.state.write().protocol.copying += 1;
        Self { driver: driver.clone(), merging: Default::default() }
    }

    /// Takes as hints the rows that `peer` lists and has not passed on, and says whether it got to
    /// the end.
    async fn local_rows_from(&self, peer: SocketAddr) -> bool {
        let (driver, mut after) = (&self.driver, None);
        for _ in 0..MAX_PAGES {
            let deadline = driver.env.now() + PAGE_TIMEOUT;
            let reply = driver.call(peer, Request::LocalRows(after), deadline).await;
            let Some(Reply::LocalRows(rows)) = reply else { return false };
            let is_last = rows.len() < LOCAL_ROWS_PER_PAGE;
            after = rows.last().map(|last| last.row.key.clone());
            driver.step(|protocol, now| {
                rows.into_iter().for_each(|row| protocol.replica.learn_from_peer(row, now));
            });
            if is_last {
                return true;
            }
        }
        false
    }

    /// Copies what this host lacks, and says whether it got to the end.
    #[roost_types::boxed]
    async fn rows_from(&self, peer: SocketAddr) -> bool {
        let nothing = self.nothing_fetched();
        self.driver.meters.copies.increment(1);
        let first = self.page_after(&nothing, peer).await;
        self.pages_from(first, nothing, peer).await
    }

    /// The same for a newcomer, which may lack thousands of pages. Each is a round trip, so it divides
    /// the authors into lanes and fetches those side by side.
    ///
    /// Meanwhile a row can pass to an author whose lane has ended, and a lane can fail. So only the last
    /// pass, over all authors, says whether the copy is whole.
    #[roost_types::boxed]
    async fn all_rows_from(&self, peer: SocketAddr) -> bool {
        let nothing = self.nothing_fetched();
        self.driver.meters.copies.increment(1);
        let mut first = self.page_after(&nothing, peer).await;
        if let Some(Reply::Page { more: true, .. }) = first {
            let authors =
                Vec::from_iter(self.driver.read().members.all().map(|it| it.incarnation.id));
            let lanes = (0..COPY_LANES).map(|lane| {
                let others = authors.iter().filter(|&&it| hash::part(it, COPY_LANES) != lane);
                let fetched = others.map(|&it| (it, NOT_WANTED)).chain(nothing.clone()).collect();
                async move {
                    self.pages_from(self.page_after(&fetched, peer).await, fetched, peer).await
                }
            });
            join_all(lanes).await;
            first = self.page_after(&nothing, peer).await;
        }
        self.pages_from(first, nothing, peer).await
    }

    fn nothing_fetched(&self) -> Fetched {
        [(self.driver.read().me.id, Seq::MAX)].into()
    }

    /// Merges a `page` and those that follow it, and says whether it got to the end. Each is merged off
    /// the serving threads, while the peer builds the next.
    #[roost_types::boxed]
    async fn pages_from(
        &self,
        mut page: Option<Reply>,
        mut fetched: Fetched,
        peer: SocketAddr,
    ) -> bool {
        let driver = &self.driver;
        for _ in 0..MAX_PAGES {
            let Some(Reply::Page { deltas, more }) = page else { return false };
            fetched.extend(
                deltas.iter().map(|it| (it.author.into(), it.after.saturating_add(it.span))),
            );
            let merger = driver.clone();
            let merging = async {
                let _turn = self.merging.lock().await;
                driver.env.offload(move || merger.merge_page(&deltas)).await
            };
            if !more {
                merging.await;
                return true;
            }
            let refused;
            (refused, page) = futures::join!(merging, self.page_after(&fetched, peer));
            // Authors whose entries are not taken here must not fill page after page.
            fetched.extend(refused.into_iter().map(|author| (author, Seq::MAX)));
        }
        false
    }

    /// Asks for what follows both this host's versions and those that it has `fetched`.
    async fn page_after(&self, fetched: &Fetched, peer: SocketAddr) -> Option<Reply> {
        let mut versions = fetched.clone();
        for (author, version) in self.driver.read().replica.versions() {
            versions.entry(author).and_modify(|it| *it = version.max(*it)).or_insert(version);
        }
        let versions = versions.into_iter().map(|(author, it)| (author.into(), it)).collect();
        self.driver.call(peer, Request::Page(versions), self.driver.env.now() + PAGE_TIMEOUT).await
    }
}

impl Drop for Copying {
    fn drop(&mut self) {
        self.driver.state.write().protocol.copying -= 1;
    }
}

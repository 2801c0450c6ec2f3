//! When a host deletes what its commits have dropped. [`crate::listing`] says why entries wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use roost_chunks::PackId;
use roost_types::{Instant, LogName};
use tokio::sync::mpsc;

use crate::Fence;
use crate::gc::DELETE_BATCH;
use crate::lease::Lease;
use crate::record::Record;
use crate::tuning::{DELETE_DELAY, DELETE_WINDOW, DELETES_PER_WINDOW, MAX_QUEUED_DELETES};

/// An owner's time with a machine and its volume, through any second claims.
///
/// An entry that no fence entry follows is deleted only if this outlasted the commit that dropped
/// it. So whoever may claim either log knows that its writer will pick no more entries to delete.
#[derive(Clone)]
pub struct Tenure(Arc<Mutex<Term>>);

struct Term {
    lease: Lease,
    is_over: bool,
}

impl Tenure {
    /// Begins with a claim under `lease`.
    pub fn new(lease: Lease) -> Self {
        Self(Arc::new(Mutex::new(Term { lease, is_over: false })))
    }

    /// Goes on under `lease`, whose second claim has landed.
    pub fn continue_under(&self, lease: Lease) {
        self.0.lock().lease = lease;
    }

    /// Ends it. This must come before a release or a tombstone is sent.
    pub fn end(&self) {
        self.0.lock().is_over = true;
    }

    /// Whether its lease stood after `moment`. None if that can never be known.
    fn has_outlasted(&self, moment: Instant) -> Option<bool> {
        let term = self.0.lock();
        let is_final = term.is_over && term.lease.is_over();
        let has_outlasted = term.lease.stood_at() > moment;
        (has_outlasted || !is_final).then_some(has_outlasted)
    }
}

/// Deletes dropped packs in the background, in batches.
#[derive(Clone)]
pub struct DeleteQueue {
    fence: Fence,
    sender: mpsc::Sender<Queued>,
}

struct Queued {
    pack: PackId,
    /// The tenure that must outlast this moment first.
    awaits: Option<(Tenure, Instant)>,
}

impl DeleteQueue {
    /// Starts the task that empties the queue.
    pub fn start(fence: Fence) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_DELETES);
        fence.env.spawn(Self::empty(fence.clone(), receiver));
        Self { fence, sender }
    }

    async fn empty(fence: Fence, mut receiver: mpsc::Receiver<Queued>) {
        let (mut queued, mut packs, mut recent) =
            (Vec::new(), Vec::new(), RecentDeletes::default());
        while queued.len() + packs.len() > 0 || receiver.recv_many(&mut queued, 1).await > 0 {
            let room = MAX_QUEUED_DELETES - queued.len() - packs.len();
            queued.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(room));
            fence.env.sleep(DELETE_DELAY).await;
            for next in std::mem::take(&mut queued) {
                let awaits = next.awaits.as_ref();
                match awaits.map_or(Some(true), |(tenure, since)| tenure.has_outlasted(*since)) {
                    Some(true) => packs.push(next.pack),
                    Some(false) => queued.push(next),
                    // The log's next writer collects it.
                    None => {}
                }
            }
            for batch in recent.admit(&mut packs, fence.env.now()).chunks(DELETE_BATCH) {
                batch.iter().for_each(|pack| fence.sweeps.note_deleted(pack));
                while let Err(error) = fence.delete(batch).await {
                    tracing::debug!(%error, "deleting dropped packs failed");
                    fence.env.sleep(DELETE_DELAY).await;
                }
            }
        }
    }

    /// Has `packs` deleted soon. A fence entry must follow any entries among them.
    pub fn discard(&self, packs: impl IntoIterator<Item = PackId>) {
        packs.into_iter().for_each(|pack| self.push(Queued { pack, awaits: None }));
    }

    /// Has the packs deleted that `commit`, which was made during `tenure`, has `dropped`.
    pub fn discard_dropped(&self, dropped: Vec<PackId>, commit: &Record, tenure: &Tenure) {
        let (now, is_over) = (self.fence.env.now(), tenure.0.lock().is_over);
        for pack in dropped {
            if !commit.is_unfenced(&pack) {
                self.push(Queued { pack, awaits: None });
            } else if !is_over {
                self.push(Queued { pack, awaits: Some((tenure.clone(), now)) });
            }
        }
    }

    fn push(&self, queued: Queued) {
        if self.sender.try_send(queued).is_err() {
            metrics::counter!("roost_packs_leaked_total").increment(1);
        }
    }
}

/// When entries of each log were let go, within the last [`DELETE_WINDOW`].
#[derive(Default)]
struct RecentDeletes(BTreeMap<LogName, Vec<Instant>>);

impl RecentDeletes {
    /// Takes from `packs` those that may be deleted now. A busy log's entries must wait.
    fn admit(&mut self, packs: &mut Vec<PackId>, now: Instant) -> Vec<PackId> {
        self.0.retain(|_, times| {
            times.retain(|&time| now < time + DELETE_WINDOW);
            !times.is_empty()
        });
        let is_busy =
            |log: &LogName| self.0.get(log).is_some_and(|times| times.len() >= DELETES_PER_WINDOW);
        let (waiting, admitted): (_, Vec<_>) = std::mem::take(packs)
            .into_iter()
            .partition(|pack| pack.side.is_none() && is_busy(&pack.log));
        *packs = waiting;
        let entries = admitted.iter().filter(|pack| pack.side.is_none());
        for log in BTreeSet::from_iter(entries.map(|entry| &entry.log)) {
            self.0.entry(log.clone()).or_default().push(now);
        }
        admitted
    }
}

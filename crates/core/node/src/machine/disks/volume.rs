//! An attached volume, and the task that commits its writes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use roost_chunks::{Frozen, PageRun, Space};
use roost_driver::{Disk, DiskError};
use roost_fence::gc::Tenure;
use roost_fence::log::{PackedWriter, Writer};
use roost_fence::record::{self, Record, State};
use roost_store::Class;
use roost_types::{Env, Epoch, Instant, PAGES_PER_MIB, Safeguard, Task};
use tokio::sync::{Notify, oneshot};
use tokio_util::sync::CancellationToken;

use super::retry::{CommitError, Packed, pack};
use crate::machine::services::Services;
use crate::machine::shares::AwaitedShares;
use crate::tuning::machine::{COMMIT_AT_PAGES, HURRY_FOR, VOLUME_STALLED_AFTER};
use crate::uploads::SaveProgress;

/// An attached volume. Whatever is written while one commit is under way goes into the next.
pub struct Volume {
    env: Env,
    pub(super) space: Space,
    tenure: Tenure,
    /// Locked during each commit.
    writer: tokio::sync::Mutex<Writer>,
    progress: Mutex<Progress>,
    pub(in crate::machine) uploads: SaveProgress,
    pub(in crate::machine) awaited_shares: AwaitedShares,
    wanted: Notify,
    committed: Notify,
    /// No commit will succeed any more.
    failed: CancellationToken,
}

/// Counts of writes, and epochs, as in the volume's record.
struct Progress {
    written: u64,
    wanted: u64,
    durable: u64,
    wanted_epoch: Epoch,
    durable_epoch: Epoch,
    /// When the commit that is under way began.
    committing_since: Option<Instant>,
    /// When the last commit that had stalled came to its end.
    stalled_until: Instant,
    /// Whether writes are refused, because their guest has been given up.
    is_sealed: bool,
    /// Oldest first. No commit may pass the moment of one of these.
    edits: VecDeque<Edit>,
    record: Arc<Record>,
}

/// A change to the volume's record, which is committed with the contents of one moment.
struct Edit {
    contents: Frozen,
    writes: u64,
    change: Change,
    committed: oneshot::Sender<()>,
}

type Change = Box<dyn FnOnce(&mut record::Volume, &Writer) + Send>;

impl Progress {
    /// Asks for the first `writes` writes to be durable, and says whether they are.
    fn want(&mut self, writes: u64) -> bool {
        self.wanted = self.wanted.max(writes);
        self.durable >= writes
    }
}

impl Volume {
    /// Opens the volume that `writer` has claimed. It commits until the task is dropped.
    pub fn open(services: &Arc<Services>, mut writer: Writer, tenure: Tenure) -> (Arc<Self>, Task) {
        let uploads = SaveProgress::new(&services.uploads);
        let observer = uploads.clone();
        writer.set_failure_observer(move || observer.note_failure());
        let record = writer.last().volume().expect("a volume's writer holds a volume");
        let pages = u64::from(record.size_mib) * PAGES_PER_MIB;
        let volume = Arc::new(Self {
            env: services.env.clone(),
            space: Space::open(&services.host.parts.chunks, record.data.clone(), pages),
            tenure,
            progress: Mutex::new(Progress {
                written: record.writes,
                wanted: 0,
                durable: record.writes,
                wanted_epoch: writer.last().epoch,
                durable_epoch: writer.last().epoch,
                committing_since: None,
                stalled_until: Instant::default(),
                is_sealed: false,
                edits: VecDeque::new(),
                record: writer.last().clone().into(),
            }),
            writer: writer.into(),
            uploads,
            awaited_shares: AwaitedShares::default(),
            wanted: Notify::new(),
            committed: Notify::new(),
            failed: CancellationToken::new(),
        });
        let task = services.env.spawn_owned(volume.clone().commit_on_demand(services.clone()));
        (volume, task)
    }

    /// Waits until the first `writes` writes are in the bucket.
    pub async fn until_durable(&self, writes: u64) -> Result<(), DiskError> {
        self.until(|progress| progress.want(writes)).await
    }

    /// Claims the volume again for its machine's new `epoch`, by a commit that follows this host's
    /// last one. That fails if any other host has written to the volume's log.
    pub async fn reclaim(&self, epoch: Epoch) -> Result<(), DiskError> {
        self.progress.lock().wanted_epoch = epoch;
        self.until(|progress| progress.durable_epoch >= epoch).await
    }

    /// Commits its contents as they are at this call, with a `change` to its record. Returns how many
    /// writes those have, and a future for what the change gave, which waits until both are durable.
    pub fn edit<
        T: Send + 'static,
        F: FnOnce(&mut record::Volume, &Writer) -> T + Send + 'static,
    >(
        &self,
        change: F,
    ) -> (u64, impl Future<Output = Result<T, DiskError>> + use<T, F>) {
        let ((changed, outcome), (committed, durable)) = (oneshot::channel(), oneshot::channel());
        let change: Change = Box::new(|record, writer| drop(changed.send(change(record, writer))));
        let (mut progress, failed) = (self.progress.lock(), self.failed.clone());
        let writes = progress.written;
        progress.edits.push_back(Edit { contents: self.space.freeze(), writes, change, committed });
        self.wanted.notify_one();
        (writes, async move {
            failed.run_until_cancelled(durable).await.and_then(Result::ok).ok_or_else(lost)?;
            outcome.await.map_err(|_| lost())
        })
    }

    /// Its last commit.
    pub fn record(&self) -> Arc<Record> {
        self.progress.lock().record.clone()
    }

    /// Asks for commits until one `is_enough`.
    async fn until(&self, is_enough: impl Fn(&mut Progress) -> bool) -> Result<(), DiskError> {
        loop {
            let committed = self.committed.notified();
            if is_enough(&mut self.progress.lock()) {
                return Ok(());
            }
            self.wanted.notify_one();
            tokio::select! {
                biased;
                () = committed => {}
                () = self.failed.cancelled() => return Err(lost()),
            }
        }
    }

    /// How many writes it has ever had.
    pub fn writes(&self) -> u64 {
        self.progress.lock().written
    }

    /// Refuses all further writes, if it has had exactly so many. Returns whether it has.
    pub(super) fn seal_at(&self, writes: u64) -> bool {
        let mut progress = self.progress.lock();
        progress.is_sealed = progress.written == writes;
        progress.is_sealed
    }

    pub(super) fn unseal(&self) {
        self.progress.lock().is_sealed = false;
    }

    /// How many writes are committed, if the guest is waiting for more to be. A large commit may
    /// rightly be slow, and does not count.
    pub fn awaited_commit(&self) -> Option<u64> {
        let Progress { wanted, durable, .. } = *self.progress.lock();
        (durable < wanted && self.space.unsaved_pages() as u64 <= PAGES_PER_MIB).then_some(durable)
    }

    /// For how long the commit that is under way has taken, if there is one.
    pub fn commit_time(&self) -> Option<Duration> {
        let since = self.progress.lock().committing_since.filter(|_| !self.has_failed())?;
        Some(self.env.now() - since)
    }

    /// When the last commit that had stalled came to its end.
    pub fn stalled_until(&self) -> Instant {
        self.progress.lock().stalled_until
    }

    /// When a large commit last got further.
    pub fn uploaded_at(&self) -> Instant {
        self.uploads.landed_at()
    }

    /// A copy of its log's writer, if every write has been committed.
    pub fn pack(&self) -> Option<PackedWriter> {
        let (writer, progress) = (self.writer.try_lock().ok()?, self.progress.lock());
        let is_idle = progress.durable == progress.written && progress.edits.is_empty();
        (is_idle && !self.has_failed()).then(|| writer.pack())
    }

    pub fn has_failed(&self) -> bool {
        self.failed.is_cancelled()
    }

    async fn commit_on_demand(self: Arc<Self>, services: Arc<Services>) {
        let _failed_when_dropped = self.failed.drop_guard_ref();
        let mut hurry_until = Instant::default();
        loop {
            self.wanted.notified().await;
            let mut writer = self.writer.lock().await;
            writer.set_hedged(self.env.now() < hurry_until);
            if !self.env.upholds(Safeguard::DurableAck) {
                self.env.sleep(Duration::from_secs(1)).await;
            }
            if let Err(error) = Box::pin(self.commit(&services, &mut writer)).await {
                tracing::error!(volume = %writer.log().name().name, %error, "cannot commit");
                return;
            }
            // A write that nobody waits for, such as a kernel's own writeback, is no reason to hurry.
            let Progress { wanted, durable, .. } = *self.progress.lock();
            if wanted > durable {
                hurry_until = self.env.now() + HURRY_FOR;
            }
        }
    }

    async fn commit(&self, services: &Services, writer: &mut Writer) -> Result<(), CommitError> {
        let (frozen, writes, epoch, edit) = {
            let mut progress = self.progress.lock();
            let edit = progress.edits.pop_front();
            let writes = edit.as_ref().map_or(progress.written, |edit| edit.writes);
            let frozen = (progress.durable < writes).then(|| match &edit {
                Some(edit) => edit.contents.step(usize::MAX),
                None => self.space.freeze(),
            });
            if edit.is_some() {
                // Whatever came after the edit's moment needs a commit of its own.
                self.wanted.notify_one();
            } else if frozen.is_none() && progress.durable_epoch == progress.wanted_epoch {
                return Ok(());
            }
            progress.committing_since = Some(self.env.now());
            (frozen, writes, progress.wanted_epoch, edit)
        };
        let class = Class::Waiting;
        let mut record = writer.last().volume().expect("a volume's writer holds a volume").clone();
        // A volume takes no turn. Nothing has to pass its entries, and a commit cannot be cut in two.
        let spaces = Vec::from_iter(&frozen);
        let upload = self.uploads.begin_upload(None, &spaces);
        let Packed { manifests, body, staged } =
            pack(services, writer, &spaces, class, &upload).await?;
        if let [data] = &manifests[..] {
            assert!(writes > record.writes, "a volume's count of writes must rise with its data");
            (record.data, record.writes) = (data.clone(), writes);
        }
        let (change, committed) = edit.map(|edit| (edit.change, edit.committed)).unzip();
        change.into_iter().for_each(|change| change(&mut record, writer));
        let state = State::Volume(Box::new(record));
        if staged.is_some() || (epoch, &state) != (writer.last().epoch, &writer.last().state) {
            let bytes = body.iter().map(bytes::Bytes::len).sum();
            let dropped = writer.append(body, epoch, state, class).await?;
            upload.landed(bytes);
            staged.into_iter().for_each(roost_chunks::Staged::committed);
            services.host.delete_queue.discard_dropped(dropped, writer.last(), &self.tenure);
            metrics::counter!("roost_commits_total", "of" => "volume").increment(1);
        }
        let mut progress = self.progress.lock();
        (progress.durable, progress.durable_epoch) = (writes, epoch);
        let now = self.env.now();
        if progress.committing_since.is_some_and(|since| now - since > VOLUME_STALLED_AFTER) {
            progress.stalled_until = now;
        }
        (progress.committing_since, progress.record) = (None, writer.last().clone().into());
        committed.into_iter().for_each(|committed| _ = committed.send(()));
        self.committed.notify_waiters();
        Ok(())
    }
}

fn lost() -> DiskError {
    DiskError("the volume was lost".into())
}

#[async_trait]
impl Disk for Volume {
    fn pages(&self) -> u64 {
        self.space.pages()
    }

    fn is_blank(&self) -> bool {
        self.space.is_blank()
    }

    async fn read(&self, runs: &[PageRun], out: &mut [u8]) -> Result<(), DiskError> {
        Ok(self.space.read_or_stall(runs, out).await?)
    }

    async fn write(&self, first: u64, data: &[u8]) -> Result<(), DiskError> {
        if self.space.unsaved_pages() >= COMMIT_AT_PAGES {
            self.sync().await?;
        }
        let mut progress = self.progress.lock();
        if progress.is_sealed {
            return Err(DiskError("its guest has been given up".into()));
        }
        progress.written += 1;
        self.space.write(first, data);
        Ok(())
    }

    async fn sync(&self) -> Result<(), DiskError> {
        if !self.env.upholds(Safeguard::DurableAck) {
            self.wanted.notify_one();
            return Ok(());
        }
        self.until_durable(self.writes()).await
    }
}

//! The task that writes a machine's log, one entry at a time and in the order asked.
//!
//! It is apart from the actor so that a machine can be woken while its last sleep is uploading.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_chunks::{Added, Frozen};
use roost_fence::fork::share_of;
use roost_fence::log::Writer;
use roost_fence::record::{Checkpoint, Machine, Origin, Record, Resume, Snapshot, State};
use roost_store::Class;
use roost_types::{Code, Error, Name, PAGE_BYTES, PAGES_PER_MIB, Task};
use tokio::sync::{mpsc, oneshot};

use super::disks::{self, CommitError, FrozenDisk, Spaces};
use super::orders::{Detail, Forked, Report, Tidy};
use super::queued::{Charge, MAX_HOST_BYTES, MAX_MACHINE_BYTES, QueuedBytes};
use super::registry::{MachineStatus, Reply};
use super::sleeps::Sleep;
use crate::CheckpointInfo;
use crate::calls::RouteError;
use crate::local::LocalIncarnation;

/// Both are in the record, which is written at every sleep.
const MAX_CHECKPOINTS: usize = 256;
const MAX_SHARES: usize = 4096;
/// Orders are refused while this many entries are waiting to be written.
const MAX_BACKLOG: usize = 1024;
/// A commit of this many pages may rightly take longer than a call is given.
const LARGE_COMMIT_PAGES: usize = 8 * PAGES_PER_MIB as usize;

/// The pages that an entry saves.
pub enum Contents {
    None,
    Disk(FrozenDisk),
    All(Box<Capture>),
}

/// A paused guest's memory and disks, at one moment.
pub struct Capture {
    memory: Frozen,
    devices: Frozen,
    disk: FrozenDisk,
    pub resume: Resume,
    spaces: Spaces,
    /// Whether it is the first since the guest booted.
    is_first: bool,
    /// Set if the guest has gone to sleep on it. Until this is committed, it does not count as asleep.
    pub sleep: Option<Sleep>,
}

impl Capture {
    pub fn new(spaces: &Spaces, resume: Resume, is_first: bool) -> Box<Self> {
        let (memory, devices) = (spaces.memory.freeze(), spaces.devices.freeze());
        let disk = spaces.disk.freeze();
        Box::new(Self {
            memory,
            devices,
            disk,
            resume,
            spaces: spaces.clone(),
            is_first,
            sleep: None,
        })
    }
}

/// What else an entry changes.
#[derive(Debug)]
pub enum Edit {
    None,
    Checkpoint(String),
    ListCheckpoints,
    DropCheckpoint(String),
    Share(Option<String>),
    Tidy(Tidy),
    Timeout(Option<u64>),
    /// Begin a new epoch, from a checkpoint or else from the saved state.
    GoBack(Option<String>),
    /// The same from the saved root disk alone.
    ForgetMemory,
    Release,
    Delete,
}

struct Job {
    contents: Contents,
    edit: Edit,
    class: Class,
    reply: Option<Reply<Report>>,
    is_cancelled: Arc<AtomicBool>,
    _counted: (Arc<()>, [Charge; 2], Option<Arc<str>>),
}

/// Why the actor must stop counting on what it gave the log writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Another host has the machine.
    Fenced,
    /// Some pages cannot be saved, so the machine has to go back.
    Unsaved,
}

/// The actor's end of the log writer.
pub struct LogWriter {
    jobs: mpsc::UnboundedSender<Box<Job>>,
    /// Each job holds a clone of one of these two, so that they count the jobs not yet done.
    with_pages: Arc<()>,
    without_pages: Arc<()>,
    /// The ids of the checkpoints that jobs not yet done will drop. Each job keeps its own alive.
    drops: Mutex<Vec<Weak<str>>>,
    machine_bytes: QueuedBytes,
    host_bytes: QueuedBytes,
    /// Shared with every job that has been queued since the last [`LogWriter::cancel_waiting`].
    is_cancelled: Arc<AtomicBool>,
    trouble: mpsc::Receiver<Trouble>,
    _task: Task,
}

impl LogWriter {
    pub fn start(
        local: &Arc<LocalIncarnation>,
        notice: Arc<MachineStatus>,
        writer: Writer,
    ) -> Self {
        let (jobs, queue) = mpsc::unbounded_channel();
        let (alarm, trouble) = mpsc::channel(1);
        let name = writer.log().name().name.clone();
        let context = ActorContext { local: local.clone(), name, notice, alarm };
        context.publish(writer.last(), true);
        let task = local.env.spawn_aside(context.work(writer, queue));
        Self {
            jobs,
            with_pages: Arc::new(()),
            without_pages: Arc::new(()),
            drops: Mutex::default(),
            machine_bytes: QueuedBytes::default(),
            host_bytes: local.machines.queued.clone(),
            is_cancelled: Arc::default(),
            trouble,
            _task: task,
        }
    }

    /// Whether more pages may be queued.
    ///
    /// A save that `copies_nothing` moves pages that the host already holds, as a sleep or a flush
    /// does. A machine may always queue one of those, so that others cannot keep it from being saved.
    pub fn has_room(&self, copies_nothing: bool) -> bool {
        let (machine, host) = (self.machine_bytes.get(), self.host_bytes.get());
        machine < MAX_MACHINE_BYTES && host < MAX_HOST_BYTES || copies_nothing && machine == 0
    }

    /// Refuses every job that has not begun. The next one must end the epoch, since pages that later
    /// jobs would count on may now go unsaved.
    pub fn cancel_waiting(&mut self) {
        std::mem::take(&mut self.is_cancelled).store(true, SeqCst);
    }

    pub fn is_swamped(&self) -> bool {
        Arc::strong_count(&self.with_pages) + Arc::strong_count(&self.without_pages) > MAX_BACKLOG
    }

    /// Whether some job with pages to save is not done yet.
    pub fn has_pages(&self) -> bool {
        Arc::strong_count(&self.with_pages) > 1
    }

    /// Whether some job that is not done yet will drop the checkpoint `id`.
    pub fn is_dropping(&self, id: &str) -> bool {
        self.drops.lock().iter().filter_map(Weak::upgrade).any(|dropped| *dropped == *id)
    }

    /// Queues an entry. If it would change nothing it is not written, but still waits its turn.
    pub fn submit(&self, contents: Contents, edit: Edit, reply: Option<Reply<Report>>) {
        let class = match (&reply, &edit) {
            (_, Edit::Tidy(_)) => Class::Background,
            (Some(_), _) => Class::Waiting,
            (None, _) => Class::Suspend,
        };
        let count = match contents {
            Contents::None => &self.without_pages,
            _ => &self.with_pages,
        };
        let bytes = contents.unsaved_pages() * PAGE_BYTES;
        let charges = [&self.machine_bytes, &self.host_bytes].map(|queued| queued.charge(bytes));
        let is_cancelled = self.is_cancelled.clone();
        let mut dropped = None;
        if let Edit::DropCheckpoint(id) = &edit {
            let mut drops = self.drops.lock();
            drops.retain(|id| id.strong_count() > 0);
            drops.push(Arc::downgrade(dropped.insert(Arc::from(id.as_str()))));
        }
        let _counted = (count.clone(), charges, dropped);
        let job = Job { contents, edit, class, reply, is_cancelled, _counted };
        // If the log writer has stopped, dropping the reply says so.
        drop(self.jobs.send(Box::new(job)));
    }

    /// Queues an entry and waits for it.
    pub async fn commit(&self, edit: Edit) -> Result<Report, RouteError> {
        self.commit_with(Contents::None, edit).await
    }

    /// The same, with pages.
    pub async fn commit_with(&self, contents: Contents, edit: Edit) -> Result<Report, RouteError> {
        let (reply, replied) = oneshot::channel();
        self.submit(contents, edit, Some(reply));
        replied.await.unwrap_or(Err(RouteError::Unanswered))
    }

    pub async fn trouble(&mut self) -> Trouble {
        self.trouble.recv().await.unwrap_or(Trouble::Fenced)
    }

    /// Forgets trouble with spaces that the actor has since let go of.
    pub fn clear_trouble(&mut self) {
        while self.trouble.try_recv().is_ok() {}
    }
}

/// The log writer's end.
struct ActorContext {
    local: Arc<LocalIncarnation>,
    name: Name,
    notice: Arc<MachineStatus>,
    alarm: mpsc::Sender<Trouble>,
}

impl ActorContext {
    async fn work(self, mut writer: Writer, mut queue: mpsc::UnboundedReceiver<Box<Job>>) {
        // Pages were lost: nothing that builds on them may be saved or acknowledged.
        let mut must_go_back = false;
        let mut waiting = VecDeque::new();
        while let Some(job) = next_job(&mut queue, &mut waiting).await {
            let Job { contents, edit, class, reply, is_cancelled, _counted } = *job;
            let answer = |outcome| {
                if let Some(reply) = reply {
                    drop(reply.send(outcome));
                }
            };
            if is_cancelled.load(SeqCst) {
                answer(Err(overtaken(&self.name)));
                continue;
            }
            if matches!(edit, Edit::Release | Edit::Delete) {
                return answer(Box::pin(self.resign(writer, &edit)).await);
            }
            if must_go_back && !matches!(edit, Edit::GoBack(_) | Edit::ForgetMemory) {
                answer(Err(RouteError::Failed(self.lost_state("an earlier commit failed"))));
                continue;
            }
            must_go_back = false;
            let outcome = Box::pin(self.commit(&mut writer, &contents, edit, class)).await;
            // A sleep that was not saved must not be shown as one that was.
            self.notice.is_epoch_ending.fetch_or(outcome.is_err(), SeqCst);
            drop(contents);
            self.notice.is_uploading.store(false, SeqCst);
            match outcome {
                Ok(detail) => answer(match detail {
                    Ok(detail) => Ok(self.notice.report(&self.name, writer.last(), detail)),
                    Err(refusal) => Err(RouteError::Failed(refusal)),
                }),
                Err(CommitError::Fenced(_)) => {
                    tracing::error!(machine = %self.name, "the bucket refused a commit");
                    return answer(Err(RouteError::Unanswered));
                }
                Err(error) => {
                    tracing::error!(machine = %self.name, %error, "cannot save");
                    must_go_back = true;
                    let _ = self.alarm.try_send(Trouble::Unsaved);
                    answer(Err(RouteError::Failed(self.lost_state(error))));
                }
            }
        }
    }

    fn lost_state(&self, why: impl std::fmt::Display) -> Error {
        Code::Interrupted.because(format!("machine {} goes back to saved state: {why}", self.name))
    }

    /// Writes one entry. The contents are saved even if the edit is refused.
    async fn commit(
        &self,
        writer: &mut Writer,
        contents: &Contents,
        edit: Edit,
        class: Class,
    ) -> Result<Result<Detail, Error>, CommitError> {
        self.notice.is_uploading.store(contents.unsaved_pages() >= LARGE_COMMIT_PAGES, SeqCst);
        if let Contents::All(capture) = contents {
            // The count must never come to mean another state, as it could if it were lost.
            if let Some(volume) = &capture.spaces.volume {
                volume.until_durable(capture.resume.volume_writes).await?;
            }
        }
        let frozen = contents.to_pack();
        let (added, pack, staged) = match frozen.is_empty() {
            true => (Vec::new(), Vec::new(), None),
            false => {
                let (added, pack, staged) =
                    disks::draft(&self.local, writer, &frozen, class).await?;
                (added, pack, Some(staged))
            }
        };

        let before = writer.last().machine().expect("a machine's writer holds a machine");
        let mut machine = before.clone();
        contents.apply(&mut machine.saved, added);
        let detail = self.apply(&edit, &mut machine, writer);
        let goes_back = matches!(edit, Edit::GoBack(_) | Edit::ForgetMemory) && detail.is_ok();
        if staged.is_some() || goes_back || machine != *before {
            let epoch = if goes_back { writer.last().epoch.next() } else { writer.last().epoch };
            let dropped = writer.append(pack, epoch, State::Machine(machine.into()), class).await?;
            staged.into_iter().for_each(roost_chunks::Staged::committed);
            self.local.host.delete_queue.discard(dropped);
            self.publish(writer.last(), goes_back);
            metrics::counter!("roost_commits_total", "of" => contents.label()).increment(1);
        }
        contents.mark_durable();
        Ok(detail)
    }

    fn apply(&self, edit: &Edit, machine: &mut Machine, writer: &Writer) -> Result<Detail, Error> {
        match edit {
            Edit::Checkpoint(id) => {
                if checkpoint(machine, id).is_err() {
                    if machine.checkpoints.len() >= MAX_CHECKPOINTS {
                        let why = format!("a machine may have {MAX_CHECKPOINTS} checkpoints");
                        return Err(Code::Unprocessable.because(why));
                    }
                    let created_unix_ms = self.local.host.parts.bucket.unix_time_ms();
                    let snapshot = machine.saved.usable();
                    machine.checkpoints.push(Checkpoint {
                        id: id.clone(),
                        created_unix_ms,
                        epoch: writer.last().epoch,
                        snapshot,
                    });
                }
                return Ok(Detail::Checkpoints(vec![describe(checkpoint(machine, id)?)]));
            }
            Edit::ListCheckpoints => {
                return Ok(Detail::Checkpoints(machine.checkpoints.iter().map(describe).collect()));
            }
            Edit::DropCheckpoint(id) => {
                checkpoint(machine, id)?;
                machine.checkpoints.retain(|kept| kept.id != *id);
            }
            Edit::Share(id) => return self.share(machine, id.as_deref(), writer),
            Edit::Tidy(Tidy::CloseShare(id)) => {
                machine.shares.iter_mut().filter(|s| s.id == *id).for_each(|s| s.open = false);
            }
            Edit::Tidy(Tidy::DropShare(id)) => machine.shares.retain(|s| s.id != *id),
            Edit::Tidy(Tidy::ForgetOrigin(birth)) => {
                machine.origin.take_if(|_| machine.birth.position == *birth);
            }
            Edit::Timeout(at) => Arc::make_mut(&mut machine.profile).timeout_unix_ms = *at,
            Edit::GoBack(Some(id)) => machine.saved = checkpoint(machine, id)?.snapshot.clone(),
            Edit::GoBack(None) => machine.saved = machine.saved.usable(),
            Edit::ForgetMemory => machine.saved = machine.saved.without_memory(),
            Edit::None | Edit::Release | Edit::Delete => {}
        }
        Ok(Detail::None)
    }

    fn share(
        &self,
        machine: &mut Machine,
        id: Option<&str>,
        writer: &Writer,
    ) -> Result<Detail, Error> {
        let snapshot = match id {
            Some(id) => &checkpoint(machine, id)?.snapshot,
            None => &machine.saved,
        };
        // A fork has no volume, so memory that was saved with one is of no use to it.
        let has_volume = machine.settings.volume.is_some();
        let snapshot = if has_volume { snapshot.without_memory() } else { snapshot.usable() };
        let new = share_of(&snapshot, machine.birth, writer.log().name(), writer.last().next());
        let same = machine
            .shares
            .iter()
            .find(|old| old.open && old.packs == new.packs && old.inherits == new.inherits);
        let share = same.unwrap_or(&new).id;
        if same.is_none() {
            if machine.shares.len() >= MAX_SHARES {
                let why = format!("a machine's forks may come from {MAX_SHARES} different moments");
                return Err(Code::Unprocessable.because(why));
            }
            machine.shares.push(new);
        }
        let origin = Origin {
            parent: writer.log().name().clone(),
            parent_birth: machine.birth.position,
            share,
        };
        let forked = Forked { snapshot, origin, parent_epoch: writer.last().epoch };
        Ok(Detail::Shared(Box::new(forked), machine.profile.clone()))
    }

    async fn resign(&self, writer: Writer, edit: &Edit) -> Result<Report, RouteError> {
        let machine = writer.last().machine().expect("a machine's writer holds a machine");
        let state = match edit {
            Edit::Delete => State::Tombstone(machine.tombstone()),
            _ => State::Machine(Box::new(Machine { owner: None, ..machine.clone() })),
        };
        // Once the entry lands others act on it, however late its answer comes here.
        *self.notice.record.lock() = None;
        let record =
            writer.resign(state, Class::Waiting).await.map_err(|_| RouteError::Unanswered)?;
        let report = self.notice.report(&self.name, &record, Detail::None);
        self.local.gossip().publish(report.row.clone());
        Ok(report)
    }

    fn publish(&self, record: &Record, is_new_epoch: bool) {
        *self.notice.record.lock() = Some(Arc::new(record.clone()));
        if is_new_epoch {
            self.notice.is_epoch_ending.store(false, SeqCst);
            self.local.gossip().publish(record.row(&roost_types::LogName::machine(&self.name)));
        }
    }
}

/// The next job. Forks of the present that are waiting in a row all take the last one's moment,
/// which came after each was asked for, so that they cost one entry between them.
async fn next_job(
    queue: &mut mpsc::UnboundedReceiver<Box<Job>>,
    waiting: &mut VecDeque<Box<Job>>,
) -> Option<Box<Job>> {
    let mut job = match waiting.pop_front() {
        Some(job) => job,
        None => queue.recv().await?,
    };
    if let (Contents::All(capture), Edit::Share(None)) = (&mut job.contents, &job.edit) {
        waiting.extend(std::iter::from_fn(|| queue.try_recv().ok()));
        for later in waiting.iter_mut().take_while(|later| matches!(later.edit, Edit::Share(None)))
        {
            if let Contents::All(mut newer) = std::mem::replace(&mut later.contents, Contents::None)
            {
                newer.is_first |= capture.is_first;
                *capture = newer;
            }
        }
    }
    Some(job)
}

/// The answer to a call that a more urgent one has cut short. It is tried again after that one.
pub fn overtaken(name: &Name) -> RouteError {
    let why = format!("machine {name} is being deleted, rebooted or restored");
    RouteError::Later(Code::Unavailable.because(why))
}

pub fn checkpoint<'a>(machine: &'a Machine, id: &str) -> Result<&'a Checkpoint, Error> {
    let found = machine.checkpoints.iter().find(|kept| kept.id == id);
    found.ok_or_else(|| Code::NotFound.because(format!("there is no checkpoint {id:?}")))
}

fn describe(checkpoint: &Checkpoint) -> CheckpointInfo {
    let Checkpoint { id, created_unix_ms, epoch, .. } = checkpoint;
    CheckpointInfo { id: id.clone(), created_unix_ms: *created_unix_ms, epoch: *epoch }
}

impl Contents {
    /// How many pages of its spaces are not in the bucket just now.
    fn unsaved_pages(&self) -> usize {
        match self {
            Self::None => 0,
            Self::Disk(disk) => disk.unsaved_pages(),
            Self::All(capture) => capture.spaces.unsaved_pages(),
        }
    }

    /// The spaces to pack. A sleep is packed even with no new page, for its working set; and so is
    /// memory that is new since a boot, to replace the old.
    fn to_pack(&self) -> Vec<&Frozen> {
        match self {
            Self::Disk(disk) if disk.unsaved_pages() > 0 => vec![&disk.frozen],
            Self::All(all)
                if all.sleep.is_some() || all.is_first || all.spaces.unsaved_pages() > 0 =>
            {
                vec![&all.memory, &all.devices, &all.disk.frozen]
            }
            _ => Vec::new(),
        }
    }

    fn apply(&self, saved: &mut Snapshot, added: Vec<Added>) {
        let mut added = added.into_iter();
        if let Self::All(capture) = self {
            saved.resume = Some(capture.resume.clone());
            for (manifest, added) in
                [&mut saved.memory, &mut saved.devices, &mut saved.disk].into_iter().zip(added)
            {
                *manifest = added.manifest;
            }
        } else if let Some(disk) = added.next() {
            saved.disk = disk.manifest;
            saved.resume.take_if(|_| disk.changed);
        }
    }

    fn label(&self) -> &'static str {
        match self {
            Self::None => "record",
            Self::Disk(_) => "flush",
            Self::All(capture) if capture.sleep.is_some() => "sleep",
            Self::All(_) => "snapshot",
        }
    }

    fn mark_durable(&self) {
        match self {
            Self::None => {}
            Self::Disk(disk) => disk.mark_durable(),
            Self::All(capture) => {
                capture.disk.mark_durable();
                if capture.sleep.is_some() {
                    capture.spaces.rest();
                }
            }
        }
    }
}

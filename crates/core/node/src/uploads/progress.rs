//! Whether a save is getting further, which decides whether its caller goes on waiting.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_chunks::Frozen;
use roost_types::{Instant, PAGE_BYTES};

use super::budget::{DiskId, LogId};
use super::{DiskAccount, TurnClass, Uploads};
use crate::tuning::uploads::{FREE_PAGES, MIN_STEP_PAGES};

/// When the saves of one machine or volume last got further. Clones share it.
#[derive(Clone)]
pub(crate) struct SaveProgress {
    uploads: Uploads,
    log: LogId,
    own: Arc<Mutex<Own>>,
}

/// What a save is doing.
#[derive(Clone, Default)]
pub(crate) enum Activity {
    #[default]
    Idle,
    /// Others have the link, so it moves whenever they do.
    AwaitingTurn,
    /// Its pages are on their way. Little is ahead of them, so only their own landing counts, unless
    /// uploads are queueing for a full link.
    Sending,
    /// The bucket has failed its last write.
    Failing,
    /// It cannot go on until this volume's commit has landed.
    AwaitingVolume(SaveProgress),
}

#[derive(Default)]
struct Own {
    moved_at: Instant,
    /// When a large upload of its own last landed.
    landed_at: Instant,
    activity: Activity,
    /// The root disk whose uploads go to the same log.
    disk: Option<DiskId>,
}

impl SaveProgress {
    pub fn new(uploads: &Uploads) -> Self {
        let log = uploads.0.state.lock().take_number();
        Self { uploads: uploads.clone(), log, own: Arc::default() }
    }

    /// Names the machine's root disk, whose budget depends on whether these saves fail.
    pub fn set_disk(&self, account: &DiskAccount) {
        self.own.lock().disk = Some(account.id);
    }

    /// Notes what the save does from now on. It keeps the progress that it has made so far.
    pub fn begin(&self, activity: Activity) {
        let moved_at = self.moved_at();
        let mut own = self.own.lock();
        (own.moved_at, own.activity) = (moved_at.max(own.moved_at), activity);
    }

    /// Notes that an entry with the pages of these `spaces` is on its way, in a turn of this `class`.
    pub fn begin_upload(&self, class: Option<TurnClass>, spaces: &[&Frozen]) -> Upload {
        let pages: usize = spaces.iter().map(|frozen| frozen.unsaved_weight()).sum();
        self.begin(if pages > FREE_PAGES { Activity::Sending } else { Activity::Idle });
        let began = self.uploads.0.env.now();
        Upload {
            progress: self.clone(),
            class,
            began,
            is_large: pages >= MIN_STEP_PAGES,
            part: Part::Whole,
        }
    }

    fn note_landed(&self, turn: Option<(TurnClass, Instant)>, bytes: usize, is_progress: bool) {
        let disk = self.own.lock().disk;
        self.uploads.note_landed(turn, bytes, disk);
        if is_progress {
            let now = self.uploads.0.env.now();
            self.note_moved(now);
            self.own.lock().landed_at = now;
            self.uploads.note_moved(now);
        }
    }

    pub fn note_failure(&self) {
        self.own.lock().activity = Activity::Failing;
        let disk = self.own.lock().disk;
        self.uploads.note_failure(self.log, disk);
    }

    pub fn note_moved(&self, now: Instant) {
        self.own.lock().moved_at = now;
    }

    /// When its own pages last landed, whatever it may have been waiting behind since.
    pub fn landed_at(&self) -> Instant {
        self.own.lock().landed_at
    }

    pub fn moved_at(&self) -> Instant {
        let (moved_at, activity) = {
            let own = self.own.lock();
            (own.moved_at, own.activity.clone())
        };
        moved_at.max(match activity {
            Activity::AwaitingTurn => self.uploads.landed_at(),
            Activity::Sending if self.uploads.link().is_full => self.uploads.landed_at(),
            Activity::AwaitingVolume(volume) => volume.moved_at(),
            Activity::Idle | Activity::Sending | Activity::Failing => Instant::default(),
        })
    }
}

/// One entry and its side packs, on their way to the bucket.
pub(crate) struct Upload {
    progress: SaveProgress,
    /// The class of its turn, if it has one.
    class: Option<TurnClass>,
    began: Instant,
    /// Small entries are no progress, or a stream of them would keep a caller waiting for ever.
    is_large: bool,
    pub part: Part,
}

/// What an entry is of its save, which decides how many bytes make it progress.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Part {
    /// It needs the bytes of a whole step.
    Whole,
    /// It needs a few, since a guest may go on writing pages that come to none.
    StepOfDisk,
    /// It needs none, since each leaves less of a capture.
    StepOfMemory,
}

impl Upload {
    /// Hears of each attempt at a side pack, and of its bytes if it landed.
    pub fn observer(&self) -> impl Fn(Option<usize>) + use<> {
        let (progress, turn) = (self.progress.clone(), self.class.zip(Some(self.began)));
        move |landed_bytes| match landed_bytes {
            Some(bytes) => {
                progress.note_landed(turn, bytes, true);
                progress.begin(Activity::Sending);
            }
            None => progress.note_failure(),
        }
    }

    /// Notes that the entry has landed, with so many `bytes` of its own.
    pub fn landed(self, bytes: usize) {
        let is_progress = self.is_large
            && match self.part {
                Part::Whole => bytes > MIN_STEP_PAGES * PAGE_BYTES,
                Part::StepOfDisk => bytes > FREE_PAGES * PAGE_BYTES,
                Part::StepOfMemory => true,
            };
        self.progress.note_landed(self.class.zip(Some(self.began)), bytes, is_progress);
        // A small entry that has taken long may have landed at once, and only its answer be late.
        if bytes > FREE_PAGES * PAGE_BYTES {
            self.progress.uploads.note_moved(self.began);
        }
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.progress.begin(Activity::Idle);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use roost_store::{Bucket, MemoryBackend};
    use roost_types::{Env, TokioTimeRuntime};

    use super::*;

    fn uploads_in(env: &Env) -> Uploads {
        let bucket = Bucket::new(env.clone(), Arc::new(MemoryBackend::default()));
        Uploads::new(env.clone(), bucket.limiter().clone())
    }

    #[tokio::test(start_paused = true)]
    async fn a_neighbours_uploads_are_progress_only_while_a_save_waits_for_its_turn() {
        let env = Env::new(TokioTimeRuntime::seeded(0));
        let uploads = uploads_in(&env);
        let [save, volume] = [(); 2].map(|()| SaveProgress::new(&uploads));
        let moves_with_a_neighbour = async |activity| {
            save.begin(activity);
            env.sleep(Duration::from_secs(1)).await;
            uploads.note_moved(env.now());
            save.moved_at() == env.now()
        };
        assert!(moves_with_a_neighbour(Activity::AwaitingTurn).await);
        assert_eq!(save.landed_at(), Instant::default(), "a sync goes by its own uploads alone");
        let had_its_turn_at = env.now();
        assert!(!moves_with_a_neighbour(Activity::Sending).await);
        assert!(!moves_with_a_neighbour(Activity::Failing).await);
        assert!(!moves_with_a_neighbour(Activity::AwaitingVolume(volume.clone())).await);
        assert_eq!(save.moved_at(), had_its_turn_at);
        volume.note_moved(env.now());
        assert_eq!(save.moved_at(), env.now());
    }

    /// P632.
    #[tokio::test(start_paused = true)]
    async fn the_late_answer_to_a_small_entry_is_no_new_progress() {
        let env = Env::new(TokioTimeRuntime::seeded(0));
        let uploads = uploads_in(&env);
        let [save, neighbour] = [(); 2].map(|()| SaveProgress::new(&uploads));
        save.begin(Activity::AwaitingTurn);
        let (sent, upload) = (env.now(), neighbour.begin_upload(Some(TurnClass::Memory), &[]));
        env.sleep(Duration::from_secs(8)).await;
        upload.landed(20 << 10);
        assert_eq!(save.moved_at(), sent);
    }

    /// H119.
    #[tokio::test(start_paused = true)]
    async fn many_pages_in_few_bytes_are_progress_only_while_their_save_goes_on() {
        let env = Env::new(TokioTimeRuntime::seeded(0));
        let save = SaveProgress::new(&uploads_in(&env));
        for (part, kib, moves) in [
            (Part::StepOfMemory, 1, true),
            (Part::StepOfDisk, 80, true),
            (Part::Whole, 80, false),
            (Part::Whole, 1100, true),
        ] {
            env.sleep(Duration::from_secs(1)).await;
            Upload { progress: save.clone(), class: None, began: env.now(), is_large: true, part }
                .landed(kib << 10);
            assert_eq!(save.moved_at() == env.now(), moves, "{part:?} {kib}");
        }
    }
}

//! Keeps a project from being deleted under a call that makes something in it.
//!
//! Such a call first writes what a delete would find, such as an intent record, and then reads the
//! project's record. `api::projects::lives` has the delete's side.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roost_fence::Fence;
use roost_fence::project::{ProjectLife, Stage};
use roost_types::{Code, Error, Name, Result};

/// The reads of each project for which calls are waiting.
#[derive(Default)]
pub(crate) struct ProjectChecks(Mutex<BTreeMap<Name, Weak<Reads>>>);

/// One read serves all the calls that came before it began, since a burst of forks has thousands.
#[derive(Default)]
struct Reads {
    begun: AtomicU64,
    /// The number of the last read that succeeded, and what it found.
    last: tokio::sync::Mutex<(u64, Option<(Stage, ProjectLife)>)>,
}

pub(crate) fn no_project(name: &Name) -> Error {
    Code::NotFound.because(format!("there is no project {name}; `roost project create` makes one"))
}

impl ProjectChecks {
    /// Cancels any delete of the project that has yet to be decided, or fails if this `life` is over.
    /// A call has no life if it forks an imported machine whose project has yet to be made again.
    pub async fn keep(&self, fence: &Fence, name: &Name, life: Option<ProjectLife>) -> Result<()> {
        let reads = self.reads_of(name);
        let too_early = reads.begun.load(SeqCst);
        let mut last = reads.last.lock().await;
        if last.0 <= too_early {
            let number = reads.begun.fetch_add(1, SeqCst) + 1;
            *last = (number, fence.keep_project(name).await?.map(|it| (it.stage, it.life())));
        }
        let is_kept = match life {
            Some(life) => last.1 == Some((Stage::Open, life)),
            None => last.1.is_none_or(|(stage, _)| stage != Stage::Closing),
        };
        is_kept.then_some(()).ok_or_else(|| no_project(name))
    }

    fn reads_of(&self, name: &Name) -> Arc<Reads> {
        let mut all = self.0.lock();
        all.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let reads = Arc::default();
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(name.clone(), Arc::downgrade(&reads));
            reads
        })
    }
}

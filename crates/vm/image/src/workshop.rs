//! What images are made with, in a host or in a command that has the bucket's keys.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use roost_chunks::Chunks;
use roost_driver::Driver;
use roost_fence::Fence;
use roost_fence::image::{NameState, is_hidden};
use roost_fence::index::Intent;
use roost_fence::record::{Image, Record};
use roost_node::Node;
use roost_store::{Bucket, Class};
use roost_types::tuning::{REQUEST_DEADLINE, RETRY_INTERVAL};
use roost_types::{Code, Env, Instant, LogName, Name, Result};

use crate::names::{Scope, Title};
use crate::records::Records;
use crate::tuning::RETRY_FOR;

/// The bucket, a driver and a place for scratch files.
pub struct Workshop {
    pub(crate) env: Env,
    pub(crate) fence: Fence,
    pub(crate) records: Records,
    pub(crate) chunks: Chunks,
    pub(crate) driver: Arc<dyn Driver>,
    scratch: PathBuf,
    /// The host, unless this is a command. It tells the others what has changed.
    pub(crate) node: Option<Node>,
    /// See [`Workshop::retried`].
    retries_for: Duration,
}

/// An image that is ready.
#[derive(Clone)]
pub(crate) struct Stored {
    pub name: Name,
    pub image: Image,
}

impl Stored {
    /// What a fork of it begins as.
    pub fn fork(&self) -> Image {
        Image { build: self.image.build, ..self.image.fork(&LogName::image(&self.name)) }
    }
}

/// A directory that [`Workshop::clear_scratch`] spares until this is dropped.
pub(crate) struct Scratch {
    pub path: PathBuf,
    _lock: File,
}

impl Workshop {
    /// It makes the directory `scratch` when it first needs that.
    pub fn new(
        env: Env,
        bucket: Bucket,
        chunks: Chunks,
        driver: Arc<dyn Driver>,
        scratch: PathBuf,
        node: Option<Node>,
    ) -> Self {
        let own_fence = || Fence::new(env.clone(), bucket.clone());
        let (fence, records) =
            (node.as_ref().map_or_else(own_fence, Node::fence), Records::new(bucket));
        Self { env, fence, records, chunks, driver, scratch, node, retries_for: RETRY_FOR }
    }

    pub(crate) fn retrying_for(self, retries_for: Duration) -> Self {
        Self { retries_for, ..self }
    }

    pub(crate) async fn last_record(&self, name: &Name) -> Result<Option<Record>> {
        let log = self.fence.log(LogName::image(name));
        Ok(Box::pin(log.tail(Class::Waiting)).await?.map(|tail| tail.record))
    }

    /// The image of this name, if one is ready.
    pub(crate) async fn find(&self, name: &Name) -> Result<Option<Stored>> {
        let last = self.last_record(name).await?;
        let image = last.as_ref().and_then(Record::image).filter(|it| it.is_ready);
        Ok(image.map(|image| Stored { name: name.clone(), image: image.clone() }))
    }

    /// The same, but it waits for a name that is passing to another image.
    pub(crate) async fn find_named(&self, name: &Name) -> Result<Option<Stored>> {
        let give_up_at = self.env.now() + RETRY_FOR;
        loop {
            let found = self.find(name).await?;
            if found.is_some() || Box::pin(self.fence.name_state(name)).await? == NameState::Free {
                return Ok(found);
            } else if self.env.now() > give_up_at {
                return Err(Code::Unavailable.because(format!("image {name} is being replaced")));
            }
            self.node.iter().for_each(Node::note_name_awaited);
            self.env.sleep(RETRY_INTERVAL).await;
        }
    }

    /// The image that new ones get their kernel from.
    pub(crate) async fn base(&self) -> Result<Stored> {
        let why =
            "new images get their kernel from the image `base`: `roost image build base` makes it";
        self.find_named(&crate::recipe::base())
            .await?
            .ok_or_else(|| Code::Unprocessable.because(why))
    }

    /// The image that `title` means in `scope`: its own, or else the operator's.
    pub(crate) async fn find_titled(&self, scope: &Scope, title: &Title) -> Result<Option<Stored>> {
        if title.validate_for_image().is_err() {
            return Ok(None);
        }
        match self.find_named(&scope.name_of(title)).await? {
            None if scope.project.is_some() => self.find_named(&title.name()).await,
            own => Ok(own),
        }
    }

    /// Deletes the image that has `name` before `deadline`, and says whether any had.
    #[roost_types::boxed]
    pub(crate) async fn delete_by(&self, name: &Name, deadline: Instant) -> Result<bool> {
        if let Some(node) = &self.node {
            return match node.for_call(deadline).delete_image(name).await {
                Err(error) if error.code == Code::NotFound => Ok(false),
                deleted => deleted.map(|()| true),
            };
        }
        match self.fence.delete_image(name, deadline).await? {
            Some(tombstone) => self.announce(name, &tombstone).await.map(|()| true),
            None => Ok(false),
        }
    }

    /// Deletes a hidden image. A damaged record may lead to an image of another kind, which is spared.
    pub(crate) async fn delete_hidden(&self, name: &Name) -> Result<()> {
        if is_hidden(name) {
            self.delete_by(name, self.env.now() + REQUEST_DEADLINE).await?;
        }
        Ok(())
    }

    /// Tells the fleet of an image that has been made ready, or has been deleted.
    pub(crate) async fn announce(&self, name: &Name, record: &Record) -> Result<()> {
        if let Some(node) = &self.node {
            node.announce_image(name, record);
        } else if record.birth().is_none() {
            // No host has been told, so this leads their scans of the index to it.
            let intent = Intent { log: LogName::image(name), position: record.position };
            self.fence.write_intent(&intent, Class::Waiting).await?;
        }
        Ok(())
    }

    /// Repeats a call to the bucket for as long as it may yet succeed, so that an outage only pauses a build.
    pub(crate) async fn retried<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T> {
        let give_up_at = self.env.now() + self.retries_for;
        loop {
            match call().await {
                Err(error) if may_pass(&error) && self.env.now() < give_up_at => {
                    self.env.sleep(self.env.jitter(3 * RETRY_INTERVAL)).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// A new directory that no other user can enter, and so run an archive's setuid programs.
    pub(crate) fn scratch(&self) -> io::Result<Scratch> {
        fs::create_dir_all(&self.scratch)?;
        let _all = locked(&self.scratch)?;
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let path = tempfile::Builder::new().permissions(private).tempdir_in(&self.scratch)?.keep();
        Ok(Scratch { _lock: locked(&path)?, path })
    }

    /// Begins to remove the directories that no process is using, such as those that a crash left.
    pub(crate) fn clear_scratch(&self) {
        let all = self.scratch.clone();
        tokio::task::spawn_blocking(move || {
            let unused = locked(&all).and_then(|_all| {
                let take = |path: PathBuf| {
                    Some((File::open(&path).ok().filter(|it| it.try_lock().is_ok())?, path))
                };
                Ok(Vec::from_iter(fs::read_dir(&all)?.flatten().filter_map(|it| take(it.path()))))
            });
            for (_lock, path) in unused.unwrap_or_default() {
                // What is left is tried again after the next build, or at the next sweep.
                let _ = fs::remove_dir_all(path);
            }
        });
    }
}

/// Whether an error is of the kind that an outage causes.
pub(crate) fn may_pass(error: &roost_types::Error) -> bool {
    error.code.is_retryable() && error.code != Code::Damaged
}

fn locked(directory: &Path) -> io::Result<File> {
    let directory = File::open(directory)?;
    directory.lock().map(|()| directory)
}

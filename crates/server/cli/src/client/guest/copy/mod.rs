//! `roost cp`. Directories, links and small files travel in batches, and any other file by itself.

mod download;
mod links;
mod upload;

use std::cell::Cell;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use roost_agent::protocol::filesystem::{At, Batch, Found, Transfer, spell};
use roost_agent::protocol::process::Place;
use roost_agent::protocol::{Code, Empty};
use roost_types::Name;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Agent, is_fault, printable};
use crate::client::api::Api;

pub(super) const BYTES_TYPE: &str = "application/octet-stream";

/// The flags of `roost cp`.
#[derive(clap::Args)]
pub struct Copy {
    /// A file or directory: PATH here, or MACHINE:PATH
    source: String,
    /// What it becomes, or a directory to put it in: MACHINE:PATH, or PATH here
    destination: String,
    /// Whose home a path in the machine starts from, and who owns what is made there
    #[arg(long, short)]
    user: Option<String>,
}

/// The machine and the path in it, unless this is a path here. `./a:b` is one.
fn in_machine(place: &str) -> Option<(Name, &str)> {
    let (machine, path) = place.split_once(':')?;
    // The home is spelt so that a file named `~` in it is not taken for the home again.
    Some((machine.parse().ok()?, if matches!(path, "" | "~" | "~/") { "." } else { path }))
}

/// Copies a file, or a directory and all that it holds but special files.
pub async fn copy(api: &Api, Copy { source, destination, user }: Copy) -> anyhow::Result<()> {
    let find = async |machine| {
        let agent = Agent::find(api, machine, user).await?;
        agent.place.set(Some(Place { client: rand::random(), offset: 0 }));
        let style =
            ProgressStyle::with_template("{wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {msg}")?;
        let progress = ProgressBar::new(0).with_style(style);
        anyhow::Ok(Copying { agent, progress, files: 0.into(), batch_items: 1.into() })
    };
    match (in_machine(&source), in_machine(&destination)) {
        (None, Some((machine, to))) => find(machine).await?.upload(source.as_ref(), to).await,
        (Some((machine, from)), None) => {
            find(machine).await?.download(from, destination.as_ref()).await
        }
        _ => {
            bail!("one of the two paths must be in a machine, as in brisk-vole:/tmp, and one here")
        }
    }
}

/// Where a copy of `source` goes.
fn destination(source: &Path, given: &Path, is_directory: bool) -> PathBuf {
    let spelt = given.as_os_str().as_encoded_bytes();
    let is_inside = is_directory || spelt.ends_with(b"/") || spelt.ends_with(b"/.");
    // As for `cp`, `project/.` means what is in the directory. `file_name` overlooks the dot.
    let mut parts = source.as_os_str().as_encoded_bytes().rsplit(|&byte| byte == b'/');
    let has_name = parts.find(|part| !part.is_empty()) != Some(b".");
    let name = source.file_name().filter(|_| is_inside && has_name);
    name.map_or_else(|| given.into(), |name| given.join(name))
}

/// Whether `path` names an open descriptor, as `/dev/stdin` does. That is a stream, even if a shell has
/// redirected it to a file, so no mode is copied from it or to it.
fn is_descriptor(path: &Path) -> bool {
    let is_in_proc = |path: &Path| {
        let directory = path.parent().and_then(|it| it.canonicalize().ok());
        directory.is_some_and(|it| it.starts_with("/proc") && it.ends_with("fd"))
    };
    is_in_proc(path)
        || path.read_link().is_ok_and(|target| is_in_proc(&path.with_file_name(target)))
}

/// A copy that is under way.
struct Copying<'a> {
    agent: Agent<'a>,
    /// It counts bytes, and is drawn only on a terminal.
    progress: ProgressBar,
    files: Cell<u64>,
    /// How many items the next batch may have. It starts small, so that a mistake shows at once. It is 0
    /// if the agent is from an image that has no batches.
    batch_items: Cell<usize>,
}

impl Copying<'_> {
    /// Makes a `call` that takes or gives a batch, unless the agent has no such call.
    async fn batch<T: DeserializeOwned>(
        &self,
        call: &str,
        message: &impl Serialize,
    ) -> anyhow::Result<Option<T>> {
        if self.batch_items.get() == 0 {
            return Ok(None);
        }
        self.batch_items.update(|it| Batch::MAX_ITEMS.min(8 * it));
        match self.agent.in_turn(call, message).await {
            Err(error) if is_fault(&error, Code::Unimplemented) => self.batch_items.set(0),
            answer => return answer.map(Some),
        }
        Ok(None)
    }

    fn count_file(&self) {
        self.files.update(|it| it + 1);
        self.progress.set_message(format!("{} files", self.files.get()));
    }

    fn skip(&self, path: &Path, is_link: bool) {
        let what = if is_link {
            "a link, which this machine's older agent cannot copy"
        } else {
            "a special file"
        };
        self.progress
            .suspend(|| eprintln!("skipping {}: it is {what}", printable(&path.to_string_lossy())));
    }
}

impl Agent<'_> {
    async fn at<T: DeserializeOwned>(&self, call: &str, path: &Path) -> anyhow::Result<T> {
        let (path, raw) = spell(path);
        self.in_turn(call, &At { path, raw, depth: 1, mode: None }).await
    }

    /// Makes a call on files, and leaves the agent's count of calls no higher than the one here.
    async fn in_turn<T: DeserializeOwned>(
        &self,
        call: &str,
        message: &impl Serialize,
    ) -> anyhow::Result<T> {
        let (path, tries) = (format!("/filesystem.Filesystem/{call}"), Cell::new(0));
        let attempt = async || {
            tries.update(|it| it + 1);
            self.call(&path, message).await
        };
        let outcome = self.repeat(attempt).await;
        let is_harmless =
            |error| is_fault(error, Code::AlreadyExists) || is_fault(error, Code::NotFound);
        // The agent may have counted a try whose answer was lost. The copy goes on, and its next call
        // would look as if it had been made already. So one that changes nothing takes that place.
        if tries.get() > 1 && outcome.as_ref().is_err_and(is_harmless) {
            let root = At { path: "/".into(), ..At::default() };
            self.repeat(async || self.call::<Found>("/filesystem.Filesystem/Stat", &root).await)
                .await?;
        }
        outcome
    }

    /// Fails if the machine has gone back since the copy began.
    async fn confirm(&self) -> anyhow::Result<()> {
        match self.at::<Empty>("ConfirmCopy", "/".as_ref()).await {
            // This agent is from an earlier release, so a move cannot be told from a crash.
            Err(error) if is_fault(&error, Code::Unimplemented) => {
                let is_same = self.epochs.borrow().len() == 1;
                ensure!(is_same, "the machine may have gone back during the copy; copy again");
                Ok(())
            }
            confirmed => confirmed.map(drop),
        }
    }

    pub(super) fn file_url(&self, path: &Path, mode: Option<u32>) -> anyhow::Result<String> {
        let (path, raw) = spell(path);
        let query =
            Transfer { path: Some(path), raw, username: self.user.clone(), mode, keep_owner: true };
        Ok(format!("/files?{}", serde_urlencoded::to_string(query)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_that_ends_in_a_dot_is_copied_into_its_destination_without_its_name() {
        let to = |source: &str| destination(source.as_ref(), "app".as_ref(), true);
        for source in [".", "project/.", "project/./", "/home/project/."] {
            assert_eq!(to(source), Path::new("app"), "{source}");
        }
        assert_eq!(to("./project/"), Path::new("app/project"));
        assert_eq!(to("project."), Path::new("app/project."));
    }

    #[test]
    fn a_destination_that_ends_in_a_dot_is_a_directory_though_there_is_none_yet() {
        let to = |given: &str| destination("first".as_ref(), given.as_ref(), false);
        for given in ["results/.", "results/./", "results/"] {
            assert_eq!(to(given), Path::new("results/first"), "{given}");
        }
        assert_eq!(to("results."), Path::new("results."));
    }
}

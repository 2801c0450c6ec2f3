//! Copying into a machine.

use std::fs::{self, File, Metadata};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use futures::TryStreamExt;
use http::Method;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use roost_agent::protocol::filesystem::{At, Batch, Contents, Found, Item, Kind, spell};
use roost_agent::protocol::{Blob, Code, Empty};
use tokio_util::io::ReaderStream;

use super::super::{is_fault, whole};
use super::{BYTES_TYPE, Copying, destination, is_descriptor};
use crate::tuning::READ_BYTES;

/// Something here, and where it is to go.
pub struct Source {
    from: PathBuf,
    pub to: PathBuf,
    pub metadata: Metadata,
    /// The mode that it is to have there.
    mode: u32,
    /// Whether it takes the mode of the file that it replaces instead.
    keeps_old_mode: bool,
    pub replaces_link: bool,
}

fn cannot_read(path: &Path) -> impl Fn() -> String + Copy {
    move || format!("cannot read {}", path.display())
}

/// All that a pipe or a device has to give, in a file. An upload may have to be sent again, and must
/// not stall.
fn spool(from: &Path, metadata: &Metadata) -> anyhow::Result<Option<File>> {
    if metadata.is_dir() || metadata.is_file() {
        return Ok(None);
    }
    let mut spool = tempfile::tempfile()?;
    let copied = File::open(from).and_then(|mut from| std::io::copy(&mut from, &mut spool));
    copied.with_context(|| format!("cannot read {} into a temporary file", from.display()))?;
    Ok(Some(spool))
}

impl Source {
    fn new(from: PathBuf, to: PathBuf, metadata: Metadata) -> Self {
        Self {
            from,
            to,
            mode: metadata.mode(),
            metadata,
            keeps_old_mode: false,
            replaces_link: false,
        }
    }

    /// It as part of a batch, unless it is a file that is too large for that.
    fn item(&self) -> std::io::Result<Option<Item>> {
        let Self { from, to, metadata, mode, .. } = self;
        let mut bytes = Vec::new();
        let contents = if metadata.is_dir() {
            Contents::Directory(Vec::new())
        } else if metadata.is_symlink() {
            Contents::Link(Blob::of_path(from.read_link()?))
        } else if metadata.len() <= Batch::MAX_FILE_BYTES
            && File::open(from)?.take(Batch::MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64
                <= Batch::MAX_FILE_BYTES
        {
            Contents::File(Blob(bytes))
        } else {
            return Ok(None);
        };
        Ok(Some(Item { path: Blob::of_path(to), mode: *mode, contents }))
    }
}

impl Copying<'_> {
    pub async fn upload(&self, from: &Path, to: &str) -> anyhow::Result<()> {
        let (named, metadata) =
            (Path::new(to), fs::metadata(from).with_context(cannot_read(from))?);
        let mut old = self.agent.entry(named).await?;
        let to =
            destination(from, named, old.as_ref().is_some_and(|it| it.kind == Kind::Directory));
        if to != named && !metadata.is_dir() {
            old = self.agent.entry_unless_link(&to).await?;
        }
        let spool = spool(from, &metadata)?;
        let is_stream = spool.is_some() || metadata.is_file() && is_descriptor(from);
        let mut top = match &spool {
            Some(spool) => {
                let (from, own) =
                    (format!("/proc/self/fd/{}", spool.as_raw_fd()), spool.metadata()?);
                Source { mode: metadata.mode() & own.mode(), ..Source::new(from.into(), to, own) }
            }
            None => Source::new(from.into(), to, metadata),
        };
        // A stream's mode says nothing of its data, so a file that is there keeps its own.
        top.keeps_old_mode = match old.filter(|_| is_stream).map(|it| it.symlink_target) {
            Some(Some(target)) => self.agent.entry(target.as_ref()).await?.is_some(),
            old => old.is_some(),
        };
        let mut all = self.walk(top)?;
        let (top, rest) = all.split_first_mut().context("there is nothing to copy")?;
        if top.metadata.is_dir() {
            // This changes nothing if anything is there already, and a new directory holds no links.
            let is_new = self.make_directory(&top.to, top.mode).await;
            if !matches!(is_new, Ok(true)) && top.to != named {
                self.agent.entry_unless_link(&top.to).await?;
            }
            if !is_new? {
                self.agent.find_links(&top.to, rest).await?;
            }
        } else {
            self.send_alone(top, &top.to).await?;
        }
        let mut unsent = &*rest;
        while !unsent.is_empty() {
            unsent = &unsent[self.send_some(unsent).await?..];
        }
        self.agent.confirm().await
    }

    /// `top`, and all that can be copied of what it holds. Large files come last, so as to split no batch.
    fn walk(&self, top: Source) -> anyhow::Result<Vec<Source>> {
        let (mut all, mut unseen) = (Vec::new(), vec![top]);
        while let Some(source) = unseen.pop() {
            let Source { from, to, metadata, .. } = &source;
            if metadata.is_dir() {
                for child in fs::read_dir(from).with_context(cannot_read(from))? {
                    let child = child.with_context(cannot_read(from))?;
                    let (from, to) = (child.path(), to.join(child.file_name()));
                    let metadata = child.metadata().with_context(cannot_read(&from))?;
                    unseen.push(Source::new(from, to, metadata));
                }
            } else if metadata.is_file() {
                self.progress.inc_length(metadata.len());
            } else if !metadata.is_symlink() {
                self.skip(from, false);
                continue;
            }
            all.push(source);
        }
        all.sort_by_key(|it| it.metadata.is_file() && it.metadata.len() > Batch::MAX_FILE_BYTES);
        Ok(all)
    }

    /// Sends at least the first of `unsent`, and returns how many.
    async fn send_some(&self, unsent: &[Source]) -> anyhow::Result<usize> {
        let first = &unsent[0];
        if first.replaces_link {
            return self.replace_link(first).await.map(|()| 1);
        }
        let (mut batch, mut bytes) = (Batch::default(), 0);
        for source in unsent.iter().take(self.batch_items.get()).take_while(|it| !it.replaces_link)
        {
            let Some(item) = source.item().with_context(cannot_read(&source.from))? else { break };
            bytes += item.bytes();
            batch.items.push(item);
            if bytes >= Batch::FULL_BYTES {
                break;
            }
        }
        if batch.items.is_empty() || self.batch::<Empty>("WriteBatch", &batch).await?.is_none() {
            return self.send_alone(first, &first.to).await.map(|()| 1);
        }
        for item in &batch.items {
            if let Contents::File(Blob(bytes)) = &item.contents {
                self.progress.inc(bytes.len() as u64);
                self.count_file();
            }
        }
        Ok(batch.items.len())
    }

    pub(super) async fn send_alone(&self, source: &Source, to: &Path) -> anyhow::Result<()> {
        let Source { from, metadata, mode, .. } = source;
        if metadata.is_dir() {
            return self.make_directory(to, *mode).await.map(drop);
        } else if metadata.is_symlink() {
            self.skip(from, true);
            return Ok(());
        }
        let mode = (!source.keeps_old_mode).then_some(*mode);
        let (url, before) = (self.agent.file_url(to, mode)?, self.progress.position());
        let body = || {
            let file = tokio::fs::File::from(File::open(from).with_context(cannot_read(from))?);
            let progress = self.progress.clone().with_position(before);
            let pieces = ReaderStream::with_capacity(file, READ_BYTES)
                .inspect_ok(move |piece| progress.inc(piece.len() as u64));
            Ok(StreamBody::new(pieces.map_ok(Frame::data)).boxed_unsync())
        };
        let send =
            async || whole(self.agent.send(Method::POST, &url, BYTES_TYPE, body).await?).await;
        self.agent.repeat(send).await.map(|_| self.count_file())
    }

    /// Makes a directory, unless it is there already, and says whether it did.
    async fn make_directory(&self, path: &Path, mode: u32) -> anyhow::Result<bool> {
        let (path, raw) = spell(path);
        let at = At { path, raw, depth: 1, mode: Some(mode) };
        match self.agent.in_turn::<Found>("MakeDir", &at).await {
            Err(error) if is_fault(&error, Code::AlreadyExists) => Ok(false),
            made => made.map(|_| true),
        }
    }
}

//! `/files`: downloads and uploads. Both stream, so a file may be larger than the guest's memory.

use std::fmt::Display;
use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use flate2::write::MultiGzDecoder;
use futures::{Stream, StreamExt, TryStreamExt};
use http::HeaderMap;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use roost_types::Pairs;
use rustix::fs::OFlags;
use tokio::sync::mpsc;

use super::entry::{name_of, set_metadata};
use super::links::follow;
use super::overwrites::Overwrites;
use super::staging::{Staged, follow_links};
use super::{at, form, in_thread_pool, make_directories};
use crate::intake::Intake;
use crate::protocol::filesystem::Written;
use crate::protocol::{Code, RpcError};
use crate::tuning::{MAX_UNMEASURED_BYTES, PIECES_AHEAD};
use roost_init::accounts::User;

const METADATA_HEADER_PREFIX: &str = "x-metadata-";

fn bad(why: impl Display) -> RpcError {
    Code::InvalidArgument.because(why)
}

/// Opens nothing but a plain file: a pipe or a device could hold a thread for ever.
fn open(path: &Path, options: &mut std::fs::OpenOptions) -> Result<File, RpcError> {
    let flags = (OFlags::NONBLOCK | OFlags::NOCTTY).bits().cast_signed();
    let file = options.custom_flags(flags).open(path).map_err(at(path))?;
    match file.metadata().map_err(at(path))?.is_file() {
        true => Ok(file),
        false => Err(bad(format!("{} is a directory or a special file", path.display()))),
    }
}

/// A file's length and its bytes. They break off if an upload overwrites the file in place.
pub async fn download(
    user: &User,
    path: Option<&Path>,
    intake: Arc<Intake>,
) -> Result<(u64, impl Stream<Item = io::Result<Bytes>> + use<>), RpcError> {
    let path = user.resolve(path.ok_or_else(|| bad("the query has no path"))?);
    let (user, first_bytes) = (user.clone(), intake.piece_bytes());
    let (first, rest_bytes, file, overwrites, count) = in_thread_pool(move || {
        let file = open(&follow(&user, &path), File::options().read(true))?;
        let overwrites = Overwrites::of(&file).map_err(at(&path))?;
        let _turn = overwrites.hold_back();
        // Files in /proc and /sys do not know their lengths, so what is small is measured by
        // reading.
        let mut first = Vec::new();
        (&file).take(first_bytes as u64).read_to_end(&mut first).map_err(at(&path))?;
        let rest_bytes = match file.metadata().map_err(at(&path))?.len() {
            _ if first.len() < first_bytes => 0,
            0 => {
                let mut rest = (&file).take(MAX_UNMEASURED_BYTES);
                rest.read_to_end(&mut first).map_err(at(&path))?;
                if rest.limit() == 0 {
                    return Err(bad(format!(
                        "{} is long, and does not say how long",
                        path.display()
                    )));
                }
                0
            }
            length => length.saturating_sub(first_bytes as u64),
        };
        Ok((first, rest_bytes, file, overwrites.clone(), overwrites.count()))
    })
    .await?;
    let rest = futures::stream::try_unfold(file.take(rest_bytes), move |mut file| {
        let most = file.limit().min(intake.piece_bytes() as u64) as usize;
        async move {
            if most == 0 {
                return Ok(None);
            }
            let read = move || {
                let mut piece = vec![0; most];
                let length = file.read(&mut piece)?;
                piece.truncate(length);
                Ok((length > 0).then(|| (Bytes::from(piece), file)))
            };
            tokio::task::spawn_blocking(read).await?
        }
    });
    // Holding the upload back instead would let a client that does not read block it for ever.
    let rest = rest.map(move |piece| match overwrites.count() == count {
        true => piece,
        false => Err(io::Error::other("an upload has overwritten the file")),
    });
    Ok((first.len() as u64 + rest_bytes, futures::stream::iter([Ok(first.into())]).chain(rest)))
}

/// Writes the one file that `body` is, or each file of the form that it is. A file changes only once
/// all of it has arrived.
pub async fn upload(
    user: &User,
    path: Option<&Path>,
    mode: Option<u32>,
    headers: &HeaderMap,
    body: impl Stream<Item = hyper::Result<Bytes>> + Send + Unpin + 'static,
) -> Result<Vec<Written>, RpcError> {
    let pair = |(name, value): (&http::HeaderName, &http::HeaderValue)| {
        Some((
            name.as_str().strip_prefix(METADATA_HEADER_PREFIX)?.into(),
            value.to_str().ok()?.into(),
        ))
    };
    let metadata = headers.iter().filter_map(pair).collect();
    let is_gzip = match headers.get(CONTENT_ENCODING).map(http::HeaderValue::as_bytes) {
        None | Some(b"identity") => false,
        Some(b"gzip") => true,
        Some(_) => return Err(bad("an upload may be compressed only with gzip")),
    };
    let upload = Upload { user: user.clone(), metadata, mode, is_gzip };
    let content_type = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let Ok(boundary) = multer::parse_boundary(content_type.unwrap_or_default()) else {
        let path = path.ok_or_else(|| bad("the query has no path"))?;
        return Ok(vec![upload.save(user.resolve(path), body.map_err(bad)).await?]);
    };
    let (mut parts, mut written) = (multer::Multipart::new(body, &boundary), Vec::new());
    while let Some(field) = parts.next_field().await.map_err(bad)? {
        if field.name() == Some("file") {
            let name = form::file_name(field.headers(), &boundary);
            if let Some(name) = name.as_ref().filter(|it| path.is_none() && form::is_ambiguous(it))
            {
                return Err(bad(format!(
                    "{name} may be an escaped name, so write that file alone"
                )));
            }
            let path =
                path.or(name.as_deref().map(Path::new)).ok_or_else(|| bad("a file has no name"))?;
            let path = user.resolve(path);
            written.push(upload.clone().save(path, field.map_err(bad)).await?);
        }
    }
    Ok(written)
}

#[derive(Clone)]
struct Upload {
    user: User,
    metadata: Pairs,
    mode: Option<u32>,
    is_gzip: bool,
}

impl Upload {
    async fn save(
        self,
        path: PathBuf,
        mut pieces: impl Stream<Item = Result<Bytes, RpcError>> + Unpin,
    ) -> Result<Written, RpcError> {
        let (sender, receiver) = mpsc::channel(PIECES_AHEAD);
        // In a task of its own, a write that has all its pieces ends though its client hangs up.
        let writing = tokio::spawn(self.write(path, receiver));
        // The body is read to its end even if the write fails, so that the client hears why.
        let reading = async move {
            while let Some(piece) = pieces.try_next().await? {
                drop(sender.send(Some(piece)).await);
            }
            drop(sender.send(None).await);
            Ok(())
        };
        let (written, read) = tokio::join!(writing, reading);
        read.and(written.map_err(|error| Code::Internal.because(error))?)
    }

    /// The pieces end with None. If they only stop, the upload has broken off.
    ///
    /// No thread is kept while they are awaited, since they may be waiting for a call that needs one.
    async fn write(
        self,
        path: PathBuf,
        mut pieces: mpsc::Receiver<Option<Bytes>>,
    ) -> Result<Written, RpcError> {
        let mut draft = in_thread_pool(move || Draft::open(self, path)).await?;
        loop {
            let mut batch = Vec::new();
            if pieces.recv_many(&mut batch, PIECES_AHEAD).await == 0 {
                // Freeing what was written may have to wait for the disk.
                return in_thread_pool(move || Err(draft.abandon())).await;
            }
            if batch.last() == Some(&None) {
                return in_thread_pool(move || draft.append(batch)?.commit()).await;
            }
            draft = in_thread_pool(move || draft.append(batch)).await?;
        }
    }

    fn describe(&self, file: &File) -> io::Result<()> {
        // Even a change to the same owner would clear the set-id bits.
        let (old, User { uid, gid, .. }) = (file.metadata()?, &self.user);
        if (old.uid(), old.gid()) != (*uid, *gid) {
            std::os::unix::fs::fchown(file, Some(*uid), Some(*gid))?;
        }
        if let Some(mode) = self.mode {
            file.set_permissions(Permissions::from_mode(mode & 0o777))?;
        }
        set_metadata(file, &self.metadata)
    }
}

/// A file that is being uploaded. All that is done with it may wait for the disk.
struct Draft {
    upload: Upload,
    path: PathBuf,
    staged: Staged,
    /// It writes to the staged file.
    decoder: Option<MultiGzDecoder<File>>,
}

impl Draft {
    fn open(upload: Upload, path: PathBuf) -> Result<Self, RpcError> {
        make_directories(&upload.user, path.parent().unwrap_or(&path))?;
        let old = match open(&follow(&upload.user, &path), File::options().write(true)) {
            Err(error) if error.code == Code::NotFound => None,
            old => Some(old?),
        };
        // The directory in which the new file is made may be such a link too.
        let reach = |directory: &Path| follow(&upload.user, directory);
        let mut target = follow_links(path.clone(), reach).map_err(at(&path))?;
        if let Some((directory, name)) = target.parent().zip(target.file_name()) {
            target = reach(directory).join(name);
        }
        let staged = Staged::new(&target, old).map_err(at(&path))?;
        let decoder = upload.is_gzip.then(|| staged.file.try_clone().map(MultiGzDecoder::new));
        let decoder = decoder.transpose().map_err(at(&path))?;
        Ok(Self { upload, path, staged, decoder })
    }

    fn append(mut self, pieces: Vec<Option<Bytes>>) -> Result<Self, RpcError> {
        for piece in pieces.into_iter().flatten() {
            let written = match &mut self.decoder {
                Some(decoder) => decoder.write_all(&piece),
                None => self.staged.file.write_all(&piece),
            };
            written.map_err(at(&self.path))?;
        }
        Ok(self)
    }

    fn commit(self) -> Result<Written, RpcError> {
        let Self { upload, path, staged, decoder } = self;
        decoder.map(MultiGzDecoder::finish).transpose().map_err(at(&path))?;
        // On a volume this is what makes an answered upload an acknowledged write.
        staged.commit(|file| upload.describe(file)).map_err(at(&path))?;
        let (name, metadata) = (name_of(&path), upload.metadata);
        Ok(Written { name, kind: "file", path: path.display().to_string(), metadata })
    }

    fn abandon(self) -> RpcError {
        at(&self.path)(io::ErrorKind::UnexpectedEof)
    }
}

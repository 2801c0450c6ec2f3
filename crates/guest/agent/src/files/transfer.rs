//! `/files`: downloads and uploads. Both stream, so a file may be larger than the guest's memory.

use std::fmt::Display;
use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flate2::write::MultiGzDecoder;
use futures::{Stream, StreamExt, TryStreamExt};
use http::HeaderMap;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use roost_types::Pairs;
use rustix::fs::OFlags;
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc;
use tokio_util::io::ReaderStream;

use super::entry::{name_of, set_metadata};
use super::staging::Staged;
use super::{at, form, in_thread_pool, make_directories};
use crate::protocol::filesystem::Written;
use crate::protocol::{Code, RpcError};
use crate::tuning::{MAX_UNMEASURED_BYTES, PIECE_BYTES, PIECES_AHEAD};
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

/// A file's length and its bytes.
pub async fn download(
    user: &User,
    path: Option<&Path>,
) -> Result<(u64, impl Stream<Item = io::Result<Bytes>> + use<>), RpcError> {
    let path = user.resolve(path.ok_or_else(|| bad("the query has no path"))?);
    let (first, rest_bytes, file) = in_thread_pool(move || {
        let file = open(&path, File::options().read(true))?;
        // Files in /proc and /sys do not know their lengths, so what is small is measured by
        // reading.
        let mut first = Vec::new();
        (&file).take(PIECE_BYTES as u64).read_to_end(&mut first).map_err(at(&path))?;
        let rest_bytes = match file.metadata().map_err(at(&path))?.len() {
            _ if first.len() < PIECE_BYTES => 0,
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
            length => length.saturating_sub(PIECE_BYTES as u64),
        };
        Ok((first, rest_bytes, file))
    })
    .await?;
    let rest =
        ReaderStream::with_capacity(tokio::fs::File::from(file).take(rest_bytes), PIECE_BYTES);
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
        let writing = in_thread_pool(move || {
            make_directories(&self.user, path.parent().unwrap_or(&path))?;
            let old = match open(&path, File::options().write(true)) {
                Err(error) if error.code == Code::NotFound => None,
                old => Some(old?),
            };
            let staged = Staged::new(&path, old).map_err(at(&path))?;
            self.fill(&staged.file, receiver).map_err(at(&path))?;
            // On a volume this is what makes an answered upload an acknowledged write.
            staged.commit(|file| self.describe(file)).map_err(at(&path))?;
            let (name, metadata) = (name_of(&path), self.metadata);
            Ok(Written { name, kind: "file", path: path.display().to_string(), metadata })
        });
        // The body is read to its end even if the write fails, so that the client hears why.
        let reading = async move {
            while let Some(piece) = pieces.try_next().await? {
                drop(sender.send(Some(piece)).await);
            }
            drop(sender.send(None).await);
            Ok(())
        };
        let (written, read) = tokio::join!(writing, reading);
        read.and(written)
    }

    /// The pieces end with None. If they only stop, the upload has broken off.
    fn fill(&self, mut file: &File, mut pieces: mpsc::Receiver<Option<Bytes>>) -> io::Result<()> {
        let mut copy_to = |out: &mut dyn Write| -> io::Result<()> {
            while let Some(piece) = pieces.blocking_recv().ok_or(io::ErrorKind::UnexpectedEof)? {
                out.write_all(&piece)?;
            }
            Ok(())
        };
        if !self.is_gzip {
            return copy_to(&mut file);
        }
        let mut decoder = MultiGzDecoder::new(file);
        copy_to(&mut decoder)?;
        decoder.finish().map(drop)
    }

    fn describe(&self, file: &File) -> io::Result<()> {
        std::os::unix::fs::fchown(file, Some(self.user.uid), Some(self.user.gid))?;
        if let Some(mode) = self.mode {
            file.set_permissions(Permissions::from_mode(mode & 0o777))?;
        }
        set_metadata(file, &self.metadata)
    }
}

//! `/files`: downloads and uploads. Both stream, so a file may be larger than the guest's memory.

use std::fmt::Display;
use std::fs::{File, Permissions};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flate2::read::MultiGzDecoder;
use futures::{Stream, StreamExt, TryStreamExt};
use http::HeaderMap;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use roost_types::Pairs;
use rustix::fs::{FallocateFlags, Mode, OFlags, fallocate};
use rustix::io::Errno;
use tokio::time::timeout;

use super::attempts::{Ticket, unless_void};
use super::entry::{name_of, set_metadata};
use super::links::follow;
use super::overwrites::Overwrites;
use super::staging::{Staged, follow_links};
use super::{
    at, check_not_in_missing_volume, form, in_thread_pool, make_directories, place_for_file,
};
use crate::messages::cannot_keep;
use crate::protocol::filesystem::{Written, lets_anybody_plant};
use crate::protocol::{Code, RpcError};
use crate::spool::{Room, Spool};
use crate::tuning::{
    FREED_AT_ONCE_BYTES, GATHER_TIMEOUT, MAX_READ_BYTES, MAX_UNMEASURED_BYTES, SMALL_FILE_BYTES,
    WIDE_PIECE_BYTES,
};
use crate::window::Window;
use roost_init::accounts::User;

const METADATA_HEADER_PREFIX: &str = "x-metadata-";

fn bad(why: impl Display) -> RpcError {
    Code::InvalidArgument.because(why)
}

/// Opens nothing but a plain file: a pipe or a device could hold a thread for ever.
fn open(path: &Path, open: fn(&Path, OFlags) -> io::Result<File>) -> Result<File, RpcError> {
    let file = open(path, OFlags::NONBLOCK | OFlags::NOCTTY).map_err(at(path))?;
    match file.metadata().map_err(at(path))?.is_file() {
        true => Ok(file),
        false => Err(bad(format!("{} is a directory or a special file", path.display()))),
    }
}

pub(super) fn open_to_read(path: &Path) -> Result<File, RpcError> {
    open(path, |path, flags| {
        Ok(rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty())?.into())
    })
}

/// Reads the beginning of a file into `first`, and gives the file's length. Files in /proc and /sys do not
/// know theirs, and a small file may be rewritten at any moment, so those are read whole.
fn measure(mut file: &File, path: &Path, first: &Spool) -> Result<u64, RpcError> {
    let stated_bytes = move || file.metadata().map(|it| it.len()).map_err(at(path));
    let (mut stated, mut piece) = (stated_bytes()?, Vec::new());
    while stated <= SMALL_FILE_BYTES {
        piece.resize(WIDE_PIECE_BYTES, 0);
        let read = file.read(&mut piece).map_err(at(path))?;
        if read == 0 {
            return Ok(first.length());
        }
        first.push(&piece[..read]);
        if first.length() > MAX_UNMEASURED_BYTES {
            return Err(bad(format!("{} is long, and does not say how long", path.display())));
        }
        stated = stated_bytes()?;
        match first.settle_here() {
            // A full disk must still be read.
            Err(_) if stated >= first.length() => break,
            settled => settled.map_err(cannot_keep)?,
        }
    }
    Ok(stated.max(first.length()))
}

/// A file's length and its bytes. They break off if an upload overwrites the file in place.
pub async fn download(
    user: &User,
    path: Option<&Path>,
    room: &Room,
    window: Window,
) -> Result<(u64, impl Stream<Item = io::Result<Bytes>> + use<>), RpcError> {
    let path = user.resolve(path.ok_or_else(|| bad("the query has no path"))?);
    let (user, first) = (user.clone(), room.spool());
    let (first, length, file, overwrites, count) = in_thread_pool(move || {
        let file = open_to_read(&follow(&user, &path))?;
        let overwrites = Overwrites::of(&file).map_err(at(&path))?;
        let _turn = overwrites.hold_back();
        let length = measure(&file, &path, &first)?;
        Ok((first, length, file, overwrites.clone(), overwrites.count()))
    })
    .await?;
    let (offset, own) = (first.length(), window.clone());
    let rest = futures::stream::try_unfold((file, offset), move |(file, offset)| {
        let most = own.piece_bytes(length - offset);
        async move {
            if most == 0 {
                return Ok(None);
            }
            let read = move || {
                let mut piece = vec![0; most];
                file.read_exact_at(&mut piece, offset)
                    .map_err(|it| RpcError::of("the file", it))?;
                Ok(Some((Bytes::from(piece), (file, offset + most as u64))))
            };
            in_thread_pool(read).await.map_err(io::Error::other)
        }
    });
    // Holding the upload back instead would let a client that does not read block it for ever.
    let rest = rest.map(move |piece| match overwrites.count() == count {
        true => piece,
        false => Err(io::Error::other("an upload has overwritten the file")),
    });
    Ok((length, first.into_pieces(offset, window).chain(rest)))
}

/// Who may use a file that is uploaded, as the query says, and whether it may still be written.
#[derive(Clone, Copy, Default)]
pub struct Access {
    pub mode: Option<u32>,
    pub keep_owner: bool,
    pub ticket: Option<Ticket>,
}

/// Writes the one file that `body` is, or each file of the form that it is. A file changes only once
/// all of it has arrived.
pub async fn upload(
    user: &User,
    path: Option<&Path>,
    access: Access,
    headers: &HeaderMap,
    body: impl Stream<Item = hyper::Result<Bytes>> + Send + Unpin + 'static,
    window: Window,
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
    let upload = Upload { user: user.clone(), metadata, access, is_gzip, window };
    let content_type = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let Ok(boundary) = multer::parse_boundary(content_type.unwrap_or_default()) else {
        let path = path.ok_or_else(|| bad("the query has no path"))?;
        return Ok(vec![upload.save(path.into(), body.map_err(bad)).await?]);
    };
    let (mut parts, mut written) = (multer::Multipart::new(body, &boundary), Vec::new());
    while let Some(field) = parts.next_field().await.map_err(bad)? {
        if field.name() == Some("file") {
            let name = form::file_name(field.headers(), &boundary);
            if let (None, Some(name)) = (path, &name)
                && form::is_ambiguous(name, field.headers(), &boundary)
            {
                return Err(bad(format!(
                    "{name} may be an escaped name, so write that file alone"
                )));
            }
            let path =
                path.or(name.as_deref().map(Path::new)).ok_or_else(|| bad("a file has no name"))?;
            written.push(upload.clone().save(path.into(), field.map_err(bad)).await?);
        }
    }
    if written.is_empty() {
        return Err(bad("the form has no field named file"));
    }
    Ok(written)
}

#[derive(Clone)]
struct Upload {
    user: User,
    metadata: Pairs,
    access: Access,
    is_gzip: bool,
    window: Window,
}

impl Upload {
    async fn save(
        self,
        path: PathBuf,
        pieces: impl Stream<Item = Result<Bytes, RpcError>> + Unpin,
    ) -> Result<Written, RpcError> {
        let (window, mut pieces) = (self.window.clone(), pieces.fuse());
        // No thread is kept while the pieces are awaited, since they may be waiting for a call that needs one.
        let mut draft = in_thread_pool(move || Draft::open(self, path)).await.map(Parked::new);
        // The body is read to its end even if a write fails, so that the client hears why.
        while let Some(piece) = gather(&mut pieces, &window).await? {
            let Ok(parked) = draft else { continue };
            let append = move || parked.take().append(&piece).map(Parked::new);
            draft = in_thread_pool(append).await;
        }
        let parked = draft?;
        // In a task of its own, a write that has all its pieces ends though its client hangs up.
        let committing = tokio::spawn(in_thread_pool(move || parked.take().commit()));
        committing.await.map_err(|error| Code::Internal.because(error))?
    }
}

pub(super) fn set_owner_and_mode(
    file: &File,
    owner: Option<&User>,
    mode: Option<u32>,
) -> io::Result<()> {
    // Even a change to the same owner would clear the set-id bits.
    let old = file.metadata()?;
    if let Some(User { uid, gid, .. }) = owner
        && (old.uid(), old.gid()) != (*uid, *gid)
    {
        std::os::unix::fs::fchown(file, Some(*uid), Some(*gid))?;
    }
    let mode = mode.map(|mode| mode & 0o777).filter(|mode| *mode != old.mode() & 0o7777);
    mode.map_or(Ok(()), |mode| file.set_permissions(Permissions::from_mode(mode)))
}

pub(super) fn describe(
    file: &File,
    owner: Option<&User>,
    mode: Option<u32>,
    metadata: &Pairs,
) -> io::Result<()> {
    set_owner_and_mode(file, owner, mode)?;
    // A file has one block for its attributes, and the kernel says that a full one is a full disk.
    set_metadata(file, metadata).map_err(|error| match Errno::from_io_error(&error) {
        Some(Errno::NOSPC) if has_free_space(file) => too_much_metadata(),
        Some(Errno::TOOBIG | Errno::RANGE | Errno::OPNOTSUPP) => too_much_metadata(),
        _ => error,
    })
}

fn has_free_space(file: &File) -> bool {
    rustix::fs::fstatvfs(file).is_ok_and(|disk| disk.f_bavail > 0)
}

fn too_much_metadata() -> io::Error {
    let why = "it has no room for that metadata; a file on a disk has about 4,000 bytes for it";
    io::Error::new(io::ErrorKind::InvalidInput, why)
}

/// As many of `pieces` as are worth one write, unless they have ended.
async fn gather(
    pieces: &mut (impl Stream<Item = Result<Bytes, RpcError>> + Unpin),
    window: &Window,
) -> Result<Option<Vec<u8>>, RpcError> {
    let Some(mut gathered) = pieces.try_next().await?.map(|first| first.to_vec()) else {
        return Ok(None);
    };
    let more = async {
        while window.is_wide()
            && gathered.len() + MAX_READ_BYTES <= WIDE_PIECE_BYTES
            && let Some(piece) = pieces.try_next().await?
        {
            gathered.reserve_exact(WIDE_PIECE_BYTES - gathered.len());
            gathered.extend_from_slice(&piece);
        }
        Ok(())
    };
    timeout(GATHER_TIMEOUT, more).await.unwrap_or(Ok(())).map(|()| Some(gathered))
}

/// A draft between two writes. If its upload breaks off it is dropped on another thread, since freeing
/// what was written may have to wait for the disk.
struct Parked(Option<Box<Draft>>);

impl Parked {
    fn new(draft: Draft) -> Self {
        Self(Some(draft.into()))
    }

    fn take(mut self) -> Draft {
        *self.0.take().expect("it is taken only here")
    }
}

impl Drop for Parked {
    fn drop(&mut self) {
        if let Some(draft) = self.0.take() {
            tokio::spawn(in_thread_pool(move || {
                drop(draft);
                Ok(())
            }));
        }
    }
}

/// A file that is being uploaded. All that is done with it may wait for the disk.
struct Draft {
    upload: Upload,
    path: PathBuf,
    staged: Staged,
    /// A compressed upload waits here until it is whole, since a decoder takes much memory.
    compressed: Option<File>,
}

/// Makes the file that is to take the place of the one at `path`, and is to have `mode`.
pub(super) fn stage(user: &User, path: &Path, mode: Option<u32>) -> Result<Staged, RpcError> {
    make_directories(user, path.parent().unwrap_or(path))?;
    let old = match open(&follow(user, path), Staged::open_old) {
        Err(error) if error.code == Code::NotFound => None,
        old => Some(old?),
    };
    // The directory in which the new file is made may be such a link too.
    let reach = |directory: &Path| follow(user, directory);
    let mut target = follow_links(path.into(), reach).map_err(at(path))?;
    if let Some((directory, name)) = target.parent().zip(target.file_name()) {
        target = reach(directory).join(name);
    }
    check_not_in_missing_volume(&target)?;
    let is_private = mode.is_some_and(|mode| mode & 0o004 == 0);
    stage_over(user, &target, old, is_private).map_err(at(path))
}

/// Another account may have made the name in order to get what is written there. Such a file passes on
/// neither its inode, nor its owner, nor its access list, nor any right of others to write.
///
/// Any account might have done so wherever it has a file. So what is private is given to none.
fn stage_over(
    user: &User,
    target: &Path,
    old: Option<File>,
    is_private: bool,
) -> io::Result<Staged> {
    match old.as_ref().map(File::metadata).transpose()? {
        Some(it)
            if ![0, user.uid].contains(&it.uid())
                && (is_private || may_be_planted(target, it.uid())?) =>
        {
            let staged = Staged::new(target, None)?;
            staged.file.set_permissions(Permissions::from_mode(it.mode() & 0o755))?;
            Ok(staged)
        }
        _ => Staged::new(target, old),
    }
}

fn may_be_planted(file: &Path, owner: u32) -> io::Result<bool> {
    let parent = file.parent().unwrap_or(file).canonicalize()?;
    for directory in parent.ancestors() {
        let metadata = directory.metadata()?;
        if metadata.uid() != owner {
            return Ok(lets_anybody_plant(directory, metadata.mode(), &parent));
        }
    }
    Ok(false)
}

impl Draft {
    fn open(upload: Upload, path: PathBuf) -> Result<Self, RpcError> {
        let path = place_for_file(&upload.user, &path)?;
        // This makes directories, which a later call may have removed.
        let Access { mode, ticket, .. } = upload.access;
        let staged = unless_void(ticket, || stage(&upload.user, &path, mode))?;
        let compressed = upload.is_gzip.then(|| staged.another_file());
        let compressed = compressed.transpose().map_err(at(&path))?;
        Ok(Self { upload, path, staged, compressed })
    }

    fn append(self, piece: &[u8]) -> Result<Self, RpcError> {
        let mut file = self.compressed.as_ref().unwrap_or(&self.staged.file);
        file.write_all(piece).map_err(at(&self.path))?;
        Ok(self)
    }

    fn commit(self) -> Result<Written, RpcError> {
        let Self { upload, path, staged, compressed } = self;
        if let Some(compressed) = compressed {
            expand(&compressed, &staged.file).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => {
                    bad(format!("{}: its gzip ends early", path.display()))
                }
                _ => at(&path)(error),
            })?;
        }
        let Access { mode, keep_owner, ticket } = upload.access;
        let owner = (!keep_owner || staged.is_new()).then_some(&upload.user);
        // On a volume this is what makes an answered upload an acknowledged write.
        let describe = |file: &File| describe(file, owner, mode, &upload.metadata);
        unless_void(ticket, || staged.commit(describe).map_err(at(&path)))?;
        let (name, metadata) = (name_of(&path), upload.metadata);
        Ok(Written {
            name,
            kind: "file",
            path: path.display().to_string(),
            metadata,
            kept_owner: keep_owner,
        })
    }
}

/// Frees what it has read as it goes, so that the disk needs no room for both.
fn expand(mut compressed: &File, mut plain: &File) -> io::Result<()> {
    compressed.rewind()?;
    let (mut decoder, mut piece) = (MultiGzDecoder::new(compressed), vec![0; WIDE_PIECE_BYTES]);
    let mut freed = 0;
    while let length @ 1.. = decoder.read(&mut piece)? {
        plain.write_all(&piece[..length])?;
        let read = compressed.stream_position()?;
        if read - freed >= FREED_AT_ONCE_BYTES {
            let _ = fallocate(
                compressed,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                0,
                read,
            );
            freed = read;
        }
    }
    Ok(())
}

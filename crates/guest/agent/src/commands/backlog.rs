//! Input that commands have yet to read.
//!
//! All of it together may take a share of the guest's memory, and the rest waits in files that have no
//! names. To hold it back instead would let commands that do not read keep input from those that do.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use rustix::fs::OFlags;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::files::in_thread_pool;
use crate::protocol::process::{Input, Place, SendInput, Which};
use crate::protocol::{Code, MAX_MESSAGE_BYTES, RpcError, parse};
use crate::tuning::{INPUT_SHARE, SMALL_INPUT_BYTES};

pub struct Backlog {
    /// It has a permit for each byte.
    room: Arc<Semaphore>,
    /// A message in a file is decoded in memory, so such messages take turns.
    turn: Arc<Mutex<()>>,
}

/// A `SendInput` that has arrived.
pub struct Pending {
    pub process: Which,
    pub place: Option<Place>,
    pub bytes: Kept,
}

pub enum Kept {
    Memory(Bytes, #[expect(dead_code, reason = "it is only held")] Option<OwnedSemaphorePermit>),
    /// The file, and its length.
    Disk(Arc<File>, usize),
}

impl Default for Backlog {
    fn default() -> Self {
        Self::new(crate::memory_bytes() / INPUT_SHARE)
    }
}

impl Backlog {
    pub fn new(max_bytes: usize) -> Self {
        Self { room: Arc::new(Semaphore::new(max_bytes)), turn: Arc::default() }
    }

    /// Reads a `SendInput`. It has at least `stated_bytes`, and is read to its end even if the disk is
    /// full, so that the client hears why.
    pub async fn receive(
        &self,
        stated_bytes: usize,
        mut body: impl Stream<Item = hyper::Result<Bytes>> + Unpin,
    ) -> Result<Pending, RpcError> {
        let take = |bytes: usize| self.room.clone().try_acquire_many_owned(bytes as u32).ok();
        let mut room = take(0).expect("it is never closed");
        let (mut json, mut length, mut file) = (Vec::new(), 0, Ok(None));
        while let Some(piece) = body.next().await {
            let piece = piece.map_err(|error| Code::InvalidArgument.because(error))?;
            length += piece.len();
            let least_bytes = length.max(stated_bytes);
            if least_bytes > MAX_MESSAGE_BYTES {
                let why = format!("a message may have {MAX_MESSAGE_BYTES} bytes");
                return Err(Code::InvalidArgument.because(why));
            }
            let lacking = least_bytes.saturating_sub(SMALL_INPUT_BYTES) - room.num_permits();
            if matches!(file, Ok(None))
                && let Some(more) = take(lacking)
            {
                room.merge(more);
                json.reserve(least_bytes - json.len());
                json.extend_from_slice(&piece);
            } else if let Ok(so_far) = file {
                file = append(so_far, [std::mem::take(&mut json).into(), piece]).await.map(Some);
                drop(room.split(room.num_permits()));
            }
        }
        let Some(file) = file? else { return Ok(Pending::new(parse(&json)?, Some(room))) };
        let turn = self.turn.clone().lock_owned().await;
        in_thread_pool(move || {
            let _turn = turn;
            decode(file)
        })
        .await
    }
}

fn on_disk(error: io::Error) -> RpcError {
    RpcError::of("cannot keep more unread input", error)
}

/// Adds to `file`, or to a new one.
async fn append(file: Option<File>, pieces: [Bytes; 2]) -> Result<File, RpcError> {
    let unnamed = || {
        let flags = OFlags::TMPFILE.bits().cast_signed();
        File::options().read(true).write(true).custom_flags(flags).open(std::env::temp_dir())
    };
    in_thread_pool(move || {
        let mut file = file.map_or_else(unnamed, Ok).map_err(on_disk)?;
        pieces.iter().try_for_each(|piece| file.write_all(piece)).map_err(on_disk)?;
        Ok(file)
    })
    .await
}

/// Replaces the message in `file` with the input that it carries.
fn decode(mut file: File) -> Result<Pending, RpcError> {
    let mut json = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut json)).map_err(on_disk)?;
    let SendInput { process, input: Input::Stdin(bytes) | Input::Pty(bytes), place } =
        parse(&json)?;
    drop(json);
    file.write_all_at(&bytes.0, 0).map_err(on_disk)?;
    file.set_len(bytes.0.len() as u64).map_err(on_disk)?;
    Ok(Pending { process, place, bytes: Kept::Disk(file.into(), bytes.0.len()) })
}

impl Pending {
    pub fn new(message: SendInput, room: Option<OwnedSemaphorePermit>) -> Self {
        let SendInput { process, input: Input::Stdin(bytes) | Input::Pty(bytes), place } = message;
        Self { process, place, bytes: Kept::Memory(bytes.0.into(), room) }
    }
}

impl Kept {
    /// Some of the bytes from `offset` on, or none if there are no more.
    pub async fn piece(&self, offset: usize) -> Result<Bytes, RpcError> {
        let file = match self {
            Self::Memory(bytes, _) => return Ok(bytes.slice(offset.min(bytes.len())..)),
            // A command may exit as soon as it has the last byte, and the write must have ended by then.
            Self::Disk(_, length) if offset >= *length => return Ok(Bytes::new()),
            Self::Disk(file, _) => file.clone(),
        };
        in_thread_pool(move || {
            let mut piece = vec![0; SMALL_INPUT_BYTES];
            let length = file.read_at(&mut piece, offset as u64).map_err(on_disk)?;
            piece.truncate(length);
            Ok(piece.into())
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Blob;

    async fn receive(backlog: &Backlog, bytes: &[u8]) -> Kept {
        let input = Input::Stdin(Blob(bytes.into()));
        let json = serde_json::to_vec(&SendInput { process: Which::Pid(1), input, place: None });
        let json = json.unwrap();
        let pieces = json.chunks(5000).map(|piece| Ok(Bytes::copy_from_slice(piece)));
        backlog.receive(0, futures::stream::iter(pieces)).await.unwrap().bytes
    }

    #[tokio::test]
    async fn input_past_the_limit_waits_on_the_disk_and_comes_back_whole() {
        let backlog = Backlog::new(1 << 20);
        let long: Vec<u8> = (0..300_000).map(|n| (n % 251) as u8).collect();
        let mut all = Vec::new();
        for _ in 0..4 {
            all.push(receive(&backlog, &long).await);
        }
        assert!(matches!(
            all[..],
            [Kept::Memory(..), Kept::Memory(..), Kept::Disk(..), Kept::Disk(..)]
        ));
        for kept in all {
            let mut read = Vec::new();
            while let piece = kept.piece(read.len()).await.unwrap()
                && !piece.is_empty()
            {
                read.extend(piece);
            }
            assert!(read == long);
            assert!(kept.piece(long.len() + 1).await.unwrap().is_empty());
        }
        assert_eq!(backlog.room.available_permits(), 1 << 20);
    }

    #[tokio::test]
    async fn a_little_input_needs_neither_room_nor_the_disk() {
        assert!(matches!(receive(&Backlog::new(0), &[0; 8000]).await, Kept::Memory(..)));
    }
}

//! Input that commands have yet to read.
//!
//! All of it together may take a share of the guest's memory, and the rest waits in files that have no
//! names. To hold it back instead would let commands that do not read keep input from those that do.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use rustix::fs::OFlags;
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};

use crate::files::in_thread_pool;
use crate::protocol::process::{Input, Place, SendInput, StreamInput, Which};
use crate::protocol::{Code, MAX_MESSAGE_BYTES, RpcError, parse};
use crate::tuning::{INPUT_SHARE, SMALL_INPUT_BYTES};

pub struct Backlog {
    /// It has a permit for each byte.
    room: Arc<Semaphore>,
    /// A message in a file is decoded in memory, so such messages take turns.
    turn: Arc<Mutex<()>>,
    /// Where the files are made.
    directory: Arc<Path>,
}

/// A message that may carry input.
pub trait Carrier: DeserializeOwned + Send + 'static {
    /// Moves the input's bytes out of it.
    fn take_input(&mut self) -> Vec<u8>;
}

impl Carrier for SendInput {
    fn take_input(&mut self) -> Vec<u8> {
        let (Input::Stdin(bytes) | Input::Pty(bytes)) = &mut self.input;
        std::mem::take(&mut bytes.0)
    }
}

impl Carrier for StreamInput {
    fn take_input(&mut self) -> Vec<u8> {
        match self {
            Self::Data { input: Input::Stdin(it) | Input::Pty(it) } => std::mem::take(&mut it.0),
            Self::Start(_) | Self::Keepalive(_) => Vec::new(),
        }
    }
}

/// Input that has arrived.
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
        // Any other directory may have been removed, or be kept in memory.
        Self::new(crate::memory_bytes() / INPUT_SHARE, "/".as_ref())
    }
}

impl Backlog {
    pub fn new(max_bytes: usize, directory: &Path) -> Self {
        Self {
            room: Arc::new(Semaphore::new(max_bytes)),
            turn: Arc::default(),
            directory: directory.into(),
        }
    }

    /// Reads a message, and gives its input apart from the rest. It has at least `stated_bytes`, and is
    /// read to its end even if the disk is full, so that the client hears why.
    pub async fn receive<T: Carrier>(
        &self,
        stated_bytes: usize,
        body: impl Stream<Item = Result<Bytes, RpcError>>,
    ) -> Result<(T, Kept), RpcError> {
        let mut body = std::pin::pin!(body);
        let take = |bytes: usize| self.room.clone().try_acquire_many_owned(bytes as u32).ok();
        let mut room = take(0).expect("it is never closed");
        let (mut json, mut length, mut file) = (Vec::new(), 0, Ok(None));
        while let Some(piece) = body.try_next().await? {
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
                let pieces = [std::mem::take(&mut json).into(), piece];
                file = append(so_far, self.directory.clone(), pieces).await.map(Some);
                drop(room.split(room.num_permits()));
            }
        }
        let Some(file) = file? else {
            let mut message: T = parse(&json)?;
            let bytes = message.take_input().into();
            return Ok((message, Kept::Memory(bytes, Some(room))));
        };
        let turn = self.turn.clone().lock_owned().await;
        in_thread_pool(move || {
            let _turn = turn;
            decode(file)
        })
        .await
    }
}

/// A client would take such a code as `not_found` to be about its command, and send no more.
fn on_disk(error: io::Error) -> RpcError {
    match RpcError::of("cannot keep more unread input", error) {
        full @ RpcError { code: Code::ResourceExhausted, .. } => full,
        other => RpcError { code: Code::Internal, ..other },
    }
}

/// Adds to `file`, or to a new one in `directory`.
async fn append(
    file: Option<File>,
    directory: Arc<Path>,
    pieces: [Bytes; 2],
) -> Result<File, RpcError> {
    let unnamed = || {
        let flags = OFlags::TMPFILE.bits().cast_signed();
        File::options().read(true).write(true).custom_flags(flags).open(directory)
    };
    in_thread_pool(move || {
        let mut file = file.map_or_else(unnamed, Ok).map_err(on_disk)?;
        pieces.iter().try_for_each(|piece| file.write_all(piece)).map_err(on_disk)?;
        Ok(file)
    })
    .await
}

/// Replaces the message in `file` with the input that it carries.
fn decode<T: Carrier>(mut file: File) -> Result<(T, Kept), RpcError> {
    let mut json = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut json)).map_err(on_disk)?;
    let mut message: T = parse(&json)?;
    drop(json);
    let bytes = message.take_input();
    file.write_all_at(&bytes, 0).map_err(on_disk)?;
    file.set_len(bytes.len() as u64).map_err(on_disk)?;
    Ok((message, Kept::Disk(file.into(), bytes.len())))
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
    use futures::{StreamExt, stream};
    use http_body::Frame;
    use http_body_util::StreamBody;

    use super::*;
    use crate::protocol::{Blob, Empty, Envelopes, envelope, last_envelope};

    async fn try_receive(backlog: &Backlog, bytes: &[u8]) -> Result<Kept, RpcError> {
        let input = Input::Stdin(Blob(bytes.into()));
        let json = serde_json::to_vec(&SendInput { process: Which::Pid(1), input, place: None });
        let json = json.unwrap();
        let pieces = json.chunks(5000).map(|piece| Ok(Bytes::copy_from_slice(piece)));
        Ok(backlog.receive::<SendInput>(0, stream::iter(pieces)).await?.1)
    }

    async fn receive(backlog: &Backlog, bytes: &[u8]) -> Kept {
        try_receive(backlog, bytes).await.unwrap()
    }

    #[tokio::test]
    async fn input_that_cannot_be_kept_is_not_taken_for_the_end_of_its_command() {
        let backlog = Backlog::new(0, "/dev/missing".as_ref());
        let refusal = try_receive(&backlog, &[0; 100_000]).await.err().unwrap();
        assert_eq!(refusal.code, Code::Internal);
    }

    /// What the messages of a stream carry, if it comes in pieces of `piece_bytes`.
    async fn receive_stream(bytes: &[u8], piece_bytes: usize) -> Result<Vec<Kept>, RpcError> {
        let backlog = Backlog::new(0, &std::env::temp_dir());
        let frames = stream::iter(bytes.chunks(piece_bytes))
            .map(|piece| Ok::<_, RpcError>(Frame::data(Bytes::copy_from_slice(piece))));
        let (mut messages, mut all) = (Envelopes::new(StreamBody::new(frames)), Vec::new());
        while let Some((length, pieces)) = messages.next_in_pieces().await? {
            all.push(backlog.receive::<StreamInput>(length, pieces).await?.1);
        }
        Ok(all)
    }

    #[tokio::test]
    async fn streamed_input_past_the_limit_waits_on_the_disk_too() {
        let inputs = [vec![1; 10], (0..13_000).map(|n| (n % 251) as u8).collect(), vec![2; 10]];
        let data = |bytes| envelope(&StreamInput::Data { input: Input::Stdin(Blob(bytes)) });
        let idle = envelope(&StreamInput::Keepalive(Empty {}));
        let sent = [inputs.clone().map(data).concat(), idle.into()].concat();
        let ended = [&sent[..], &last_envelope(None)].concat();
        for (sent, piece_bytes) in [(&sent, 3), (&sent, 5000), (&ended, 7), (&ended, 1 << 20)] {
            let all = receive_stream(sent, piece_bytes).await.unwrap();
            assert!(matches!(
                all[..],
                [Kept::Memory(..), Kept::Disk(..), Kept::Memory(..), Kept::Memory(..)]
            ));
            for (kept, input) in all.iter().zip(&inputs) {
                assert!(kept.piece(0).await.unwrap() == input);
            }
        }
        for length in [3, 5, 9000, sent.len() - 1] {
            let cut_short = receive_stream(&sent[..length], 5000).await.err().unwrap();
            assert_eq!(cut_short.code, Code::Unavailable);
        }
    }

    #[tokio::test]
    async fn input_past_the_limit_waits_on_the_disk_and_comes_back_whole() {
        let backlog = Backlog::new(1 << 20, &std::env::temp_dir());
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
        let backlog = Backlog::new(0, "/dev/missing".as_ref());
        assert!(matches!(receive(&backlog, &[0; 8000]).await, Kept::Memory(..)));
    }
}

//! The changes that a watcher keeps for its client.

use std::io;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::messages::cannot_keep;
use crate::protocol::filesystem::Change;
use crate::protocol::{Code, RpcError, parse};
use crate::spool::{Room, Spool};
use crate::tuning::{MAX_UNREAD_BYTES, MAX_UNREAD_CHANGES, PAGE_BYTES};
use crate::window::Window;

pub struct Unread {
    room: Room,
    state: Mutex<State>,
    news: Notify,
}

struct State {
    changes: Changes,
    /// Whether changes were lost after those.
    has_gap: bool,
    /// Why there will be no more after those.
    failure: Option<RpcError>,
    /// Whether nobody will read any more.
    is_closed: bool,
}

/// Some changes in JSON, each on a line.
pub struct Changes {
    lines: Spool,
    count: usize,
}

impl Unread {
    pub fn new(room: &Room) -> Self {
        let changes = Changes { lines: room.spool(), count: 0 };
        let state = State { changes, has_gap: false, failure: None, is_closed: false }.into();
        Self { room: room.clone(), state, news: Notify::new() }
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Ends the wait of [`Self::announced`], if there is anything to take.
    pub fn announce(&self) {
        let state = self.state.lock();
        if !state.changes.is_empty() || state.has_gap || state.failure.is_some() {
            self.news.notify_one();
        }
    }

    pub async fn announced(&self) {
        self.news.notified().await;
    }

    /// A gap lasts until it has been told, or else later changes would put that off for ever.
    pub fn takes_more(&self) -> bool {
        let state = self.state.lock();
        !state.has_gap && state.failure.is_none()
    }

    pub fn note_gap(&self) {
        self.state.lock().has_gap = true;
    }

    pub fn fail(&self, why: RpcError) {
        self.state.lock().failure.get_or_insert(why);
    }

    /// This may wait for the disk.
    pub fn push(&self, change: &Change) {
        let line =
            [&serde_json::to_vec(change).expect("a change is plain data")[..], b"\n"].concat();
        let mut state = self.state.lock();
        let Changes { lines, count } = &mut state.changes;
        if *count >= MAX_UNREAD_CHANGES || lines.length() >= MAX_UNREAD_BYTES {
            state.has_gap = true;
            return;
        }
        lines.push(&line);
        *count += 1;
        let lines = lines.clone();
        drop(state);
        if lines.settle_here().is_err() {
            self.note_gap();
        }
    }

    /// All that it has. A gap is told once, after the changes before it, and a failure from then on.
    pub fn take(&self) -> Result<Changes, RpcError> {
        let mut state = self.state.lock();
        if state.changes.is_empty() {
            state.failure.clone().map_or(Ok(()), Err)?;
            if std::mem::take(&mut state.has_gap) {
                return Err(Code::DataLoss.because("more has changed than could be kept"));
            }
        }
        Ok(std::mem::replace(&mut state.changes, Changes { lines: self.room.spool(), count: 0 }))
    }
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The length of the answer to `GetWatcherEvents`, and its bytes.
    pub fn into_answer(self, window: Window) -> (u64, impl Stream<Item = io::Result<Bytes>>) {
        let (head, tail) = (Bytes::from(r#"{"events":["#), Bytes::from("]}"));
        let length = self.lines.length().saturating_sub(1);
        let comma = |byte: &u8| if *byte == b'\n' { b',' } else { *byte };
        let list =
            self.lines.into_pieces(length, window).map_ok(move |it| it.iter().map(comma).collect());
        let length = length + (head.len() + tail.len()) as u64;
        (length, stream::iter([Ok(head)]).chain(list).chain(stream::iter([Ok(tail)])))
    }

    pub fn one_by_one(self) -> impl Stream<Item = Result<Change, RpcError>> {
        stream::try_unfold((self.lines, 0, Vec::new()), async |(lines, mut offset, mut text)| {
            loop {
                if let Some(end) = text.iter().position(|byte| *byte == b'\n') {
                    let change = parse(text.drain(..=end).as_slice())?;
                    return Ok(Some((change, (lines, offset, text))));
                }
                let piece = lines.read(offset, PAGE_BYTES).await.map_err(cannot_keep)?;
                if piece.is_empty() {
                    return Ok(None);
                }
                offset += piece.len() as u64;
                text.extend_from_slice(&piece);
            }
        })
    }
}

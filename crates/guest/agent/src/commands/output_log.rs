//! What a command has written, kept so that a client can leave and come back.
//!
//! A client that is attached misses nothing: the command waits for it. With nobody attached the
//! command runs on, and its oldest output is dropped.
//!
//! Output that has been sent may never arrive. A client that acknowledges says what has. For any
//! other the log has to judge, and where it is in doubt it sends output again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::discriminant;
use std::sync::{Arc, Weak};

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::Reset;
use crate::protocol::process::{
    ACKNOWLEDGE_BYTES, End, Event, Output, PIECE_OVERHEAD_BYTES, Reading, extend_checksum,
};
use crate::protocol::{Blob, Code, RpcError};
use crate::tuning::{
    CLIENT_BUFFER_BYTES, DELIVERY_TIME, MAX_OUTPUT_BYTES, MAX_OUTPUT_PIECES, RETURN_TIMEOUT,
    SHARED_PIECE_BYTES, UNNOTICED_TIME,
};

// Otherwise a command and its client would each wait for the other.
const _: () = assert!(2 * ACKNOWLEDGE_BYTES <= MAX_OUTPUT_BYTES);
const _: () = assert!(2 * ACKNOWLEDGE_BYTES <= MAX_OUTPUT_PIECES * PIECE_OVERHEAD_BYTES);

/// Where a command wrote.
pub type Channel = fn(Blob) -> Output;

#[derive(Clone)]
pub struct OutputLog(Arc<watch::Sender<State>>);

/// Finds a log for as long as its command or a reader keeps it.
pub struct WeakLog(Weak<watch::Sender<State>>);

impl WeakLog {
    pub fn upgrade(&self) -> Option<OutputLog> {
        self.0.upgrade().map(OutputLog)
    }
}

/// Offsets count the bytes of all channels together.
#[derive(Default)]
struct State {
    pieces: VecDeque<Piece>,
    kept_bytes: usize,
    written: u64,
    /// The checksum of all that was written.
    checksum: u32,
    /// How much some client is known to have.
    received: u64,
    /// Each reader's offset, by its number.
    readers: BTreeMap<u64, (u64, Reading)>,
    next_reader: u64,
    /// What the newest reader was sent.
    sent: Option<Sent>,
    /// Until when a client that acknowledges is expected back.
    expected_until: Option<Instant>,
    /// When a client last said that it was leaving.
    left_at: Option<Instant>,
    starter: Option<Starter>,
    /// The readers of which one is a client's that has asked to end the input after the starter.
    closers: BTreeSet<u64>,
    /// Whether that client had given the command some input, and so did not only look.
    has_closer_fed: bool,
    end: Option<End>,
    ended_at: Option<Instant>,
}

/// The `roost exec` that started the command. What other clients have, or say, does not hold for it.
#[derive(Default)]
struct Starter {
    /// The numbers of its readers. A stream that has broken may outlast the next one's start.
    readers: BTreeSet<u64>,
    received: u64,
    /// Until when it is expected back, if it has no reader.
    expected_until: Option<Instant>,
}

/// Whether a client has heard a command's end, as far as can be told.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    /// It was not sent, or its connection was reset meanwhile.
    No,
    /// It was sent behind so much output that it may sit in a host for as long as that is not read.
    Perhaps,
    /// It was sent just now, and a reset may yet cast doubt on it.
    Probably,
    Yes,
}

struct Piece {
    offset: u64,
    /// The checksum of all before it.
    checksum: u32,
    channel: Channel,
    bytes: Vec<u8>,
}

impl Piece {
    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

struct Sent {
    reader: u64,
    reading: Reading,
    reset: Reset,
    offset: u64,
    bytes: usize,
    has_end: bool,
    /// When the last of it was sent.
    at: Instant,
    /// When each recent piece was sent, and where it ended, if a silent client had room for it.
    recent: VecDeque<(Instant, u64)>,
}

impl State {
    fn oldest(&self) -> u64 {
        self.pieces.front().map_or(self.written, |piece| piece.offset)
    }

    fn piece_at(&self, offset: u64) -> Option<&Piece> {
        self.pieces.get(self.pieces.partition_point(|piece| piece.end() <= offset))
    }

    fn checksum_at(&self, offset: u64) -> Option<u32> {
        (self.oldest()..=self.written).contains(&offset).then(|| match self.piece_at(offset) {
            Some(it) => extend_checksum(it.checksum, &it.bytes[..(offset - it.offset) as usize]),
            None => self.checksum,
        })
    }

    fn is_overfull(&self) -> bool {
        self.kept_bytes > MAX_OUTPUT_BYTES || self.pieces.len() > MAX_OUTPUT_PIECES
    }

    /// Short writes to one channel share a piece, so that their number does not limit what is kept.
    fn append(&mut self, channel: Channel, bytes: &[u8]) {
        let kind = |channel: Channel| discriminant(&channel(Blob(Vec::new())));
        let (offset, checksum) = (self.written, self.checksum);
        match self.pieces.back_mut().filter(|last| kind(last.channel) == kind(channel)) {
            Some(last) if last.bytes.len() + bytes.len() <= SHARED_PIECE_BYTES => {
                last.bytes.extend(bytes);
            }
            _ => self.pieces.push_back(Piece { offset, checksum, channel, bytes: bytes.into() }),
        }
        self.written += bytes.len() as u64;
        self.checksum = extend_checksum(checksum, bytes);
        self.kept_bytes += bytes.len();
    }

    fn memory_bytes(&self) -> usize {
        self.kept_bytes + self.pieces.len() * PIECE_OVERHEAD_BYTES
    }

    fn starter_expected_until(&self) -> Option<Instant> {
        self.starter.as_ref()?.expected_until
    }

    fn is_close_due(&self) -> bool {
        self.starter.is_none() && self.closers.iter().any(|it| self.readers.contains_key(it))
    }

    fn trim(&mut self) {
        self.trim_while(Self::is_overfull);
    }

    fn trim_while(&mut self, is_too_large: impl Fn(&Self) -> bool) {
        self.expected_until.take_if(|until| *until <= Instant::now());
        self.starter.take_if(|it| it.expected_until.is_some_and(|until| until <= Instant::now()));
        let needed = self.readers.values().map(|&(offset, reading)| match reading {
            Reading::Acknowledged => offset.min(self.received),
            _ => offset,
        });
        let needed = needed.chain(self.expected_until.map(|_| self.received));
        let needed = needed.chain(self.starter.as_ref().map(|it| it.received)).min();
        while is_too_large(self)
            && let Some(piece) =
                self.pieces.pop_front_if(|piece| needed.is_none_or(|it| piece.end() <= it))
        {
            self.kept_bytes -= piece.bytes.len();
        }
    }

    /// What was sent, unless it may still be on its way, or was when its connection was reset.
    fn unharmed(&self) -> Option<&Sent> {
        self.sent.as_ref().filter(|sent| match sent.reset.get() {
            Some(reset) => reset >= sent.at + DELIVERY_TIME,
            None if sent.has_end || !self.readers.contains_key(&sent.reader) => true,
            None => sent.at.elapsed() >= DELIVERY_TIME,
        })
    }

    /// Judges what a silent client has. Much output may sit in hosts for as long as it is not read.
    fn settle(&mut self) {
        let is_sure = |sent: &&Sent| {
            sent.reading == Reading::Silent && sent.bytes <= CLIENT_BUFFER_BYTES && !sent.has_end
        };
        let offset = self.unharmed().filter(is_sure).map_or(0, |sent| sent.offset);
        self.received = self.received.max(offset);
        // A steady command never leaves such a pause, so its output is judged by its age.
        let Some(sent) = &mut self.sent else { return };
        // A client that comes back before any reset may have lost its network unseen, behind a proxy.
        let (until, margin) = match sent.reset.get() {
            Some(reset) => (reset, DELIVERY_TIME),
            None => (Instant::now(), UNNOTICED_TIME),
        };
        while let Some((_, end)) = sent.recent.pop_front_if(|it| it.0 + margin <= until) {
            self.received = self.received.max(end);
        }
    }

    fn take(&mut self, reader: u64) -> Option<Event> {
        let offset = self.readers.get(&reader)?.0;
        let (event, length) = match self.piece_at(offset) {
            Some(piece) => {
                let unread = piece.bytes[(offset - piece.offset) as usize..].to_vec();
                let length = unread.len();
                (Event::Data((piece.channel)(Blob(unread))), length)
            }
            None => (Event::End(self.end.clone()?), 0),
        };
        self.settle();
        let offset = offset + length as u64;
        self.readers.get_mut(&reader)?.0 = offset;
        if let Some(sent) = self.sent.as_mut().filter(|sent| sent.reader == reader) {
            sent.reset.note_output();
            (sent.offset, sent.at) = (offset, Instant::now());
            sent.has_end = matches!(event, Event::End(_));
            sent.bytes = sent.bytes.saturating_add(length + PIECE_OVERHEAD_BYTES);
            if sent.reading == Reading::Silent && sent.bytes <= CLIENT_BUFFER_BYTES && length > 0 {
                sent.recent.push_back((sent.at, offset));
            }
        }
        Some(event)
    }
}

impl OutputLog {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    pub fn downgrade(&self) -> WeakLog {
        WeakLog(Arc::downgrade(&self.0))
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.0.borrow().memory_bytes()
    }

    /// Drops the oldest output beyond `bytes` of memory, unless a client is waited for to take it.
    pub fn shrink_to(&self, bytes: usize) {
        if self.memory_bytes() > bytes {
            self.0.send_modify(|state| {
                state.trim_while(|state| state.memory_bytes() > bytes);
                state.pieces.shrink_to_fit();
            });
        }
    }

    /// Returns once there is room for more.
    pub async fn write(&self, channel: Channel, bytes: &[u8]) {
        self.0.send_modify(|state| {
            state.append(channel, bytes);
            state.trim();
        });
        let mut changes = self.0.subscribe();
        while changes.borrow_and_update().is_overfull() {
            self.await_change(&mut changes).await;
        }
    }

    /// Returns at a change, which may be that a client is no longer expected back.
    async fn await_change(&self, changes: &mut watch::Receiver<State>) {
        let until = {
            let state = changes.borrow();
            state.expected_until.into_iter().chain(state.starter_expected_until()).min()
        };
        match until {
            None => drop(changes.changed().await),
            Some(until) if timeout_at(until, changes.changed()).await.is_ok() => {}
            Some(_) => self.0.send_modify(State::trim),
        }
    }

    /// Notes that another `roost exec` has ended its input. That holds for as long as its stream
    /// lasts, since it says so again with each new one.
    pub fn note_closer(&self, has_fed: bool) {
        self.0.send_modify(|state| {
            state.has_closer_fed |= has_fed;
            let starters = state.starter.as_ref().map(|it| &it.readers);
            let others = state.readers.iter().filter(|(number, (_, reading))| {
                *reading == Reading::Acknowledged && !starters.is_some_and(|it| it.contains(number))
            });
            state.closers = others.map(|(number, _)| *number).collect();
        });
    }

    /// Returns once such a client is attached, and the `roost exec` that started the command is
    /// neither attached nor expected back.
    pub async fn outlast_starter(&self) {
        let mut changes = self.0.subscribe();
        while !changes.borrow_and_update().is_close_due() {
            self.await_change(&mut changes).await;
        }
    }

    pub fn has_starter(&self) -> bool {
        self.0.borrow().starter.is_some()
    }

    /// Stops waiting for that `roost exec`, unless it is attached. Its successor ends the input,
    /// unless another client has both fed and ended that.
    pub fn give_up_on_starter(&self) {
        self.0.send_modify(|state| {
            if state.starter.take_if(|it| it.readers.is_empty()).is_some() && !state.has_closer_fed
            {
                state.closers.clear();
            }
            state.trim();
        });
    }

    /// Notes that an acknowledgement is from that `roost exec`.
    pub fn acknowledge_for_starter(&self, offset: u64, is_leaving: bool) {
        self.0.send_modify(|state| {
            state.starter.take_if(|_| is_leaving);
            if let Some(starter) = &mut state.starter {
                starter.received = starter.received.max(offset.min(state.written));
            }
            state.trim();
        });
    }

    pub fn finish(&self, end: End) {
        self.0.send_modify(|state| (state.end, state.ended_at) = (Some(end), Some(Instant::now())));
    }

    pub fn has_ended(&self) -> bool {
        self.0.borrow().end.is_some()
    }

    pub fn ended_at(&self) -> Option<Instant> {
        self.0.borrow().ended_at
    }

    pub fn heard(&self) -> Heard {
        match self.0.borrow().unharmed().filter(|sent| sent.has_end) {
            None => Heard::No,
            Some(sent) if sent.bytes > CLIENT_BUFFER_BYTES => Heard::Perhaps,
            Some(sent) if sent.at.elapsed() < DELIVERY_TIME => Heard::Probably,
            Some(_) => Heard::Yes,
        }
    }

    /// Whether the end is taken to have reached a client, and so is not given to another.
    pub fn is_told(&self) -> bool {
        matches!(self.heard(), Heard::Probably | Heard::Yes)
    }

    /// Whether a client that acknowledges has yet to hear the end, and is attached or expected back.
    pub fn is_awaited(&self) -> bool {
        let state = self.0.borrow();
        let is_attached = state.readers.values().any(|it| it.1 == Reading::Acknowledged);
        let until = state.expected_until.max(state.starter_expected_until());
        let is_expected = until.is_some_and(|until| until > Instant::now());
        is_attached || (is_expected && !state.unharmed().is_some_and(|sent| sent.has_end))
    }

    pub fn acknowledge(&self, offset: u64, is_leaving: bool) {
        self.0.send_modify(|state| {
            state.received = state.received.max(offset.min(state.written));
            if is_leaving {
                (state.expected_until, state.sent) = (None, None);
                state.left_at = Some(Instant::now());
            }
            state.trim();
        });
    }

    /// Reads from `offset` exactly, or else whatever is left of what nobody is known to have.
    pub fn read(
        &self,
        offset: Option<u64>,
        reading: Reading,
        reset: &Reset,
    ) -> Result<Reader, RpcError> {
        let mut reader = None;
        self.0.send_modify(|state| {
            state.settle();
            let wanted = offset.unwrap_or(state.received);
            let offset = offset.unwrap_or(wanted.max(state.oldest()));
            let Some(checksum) = state.checksum_at(offset) else { return };
            state.next_reader += 1;
            let (number, reset, at) = (state.next_reader, reset.clone(), Instant::now());
            state.readers.insert(number, (offset, reading));
            state.sent = Some(Sent {
                reader: number,
                reading,
                reset,
                offset,
                bytes: 0,
                has_end: false,
                at,
                recent: VecDeque::new(),
            });
            let (output_log, dropped) = (self.clone(), offset - wanted);
            reader = Some(Reader { output_log, number, began_at: offset, checksum, dropped });
        });
        reader.ok_or_else(|| match offset > Some(self.0.borrow().written) {
            true => Code::DataLoss.because("the machine has gone back to before that output"),
            false => Code::DataLoss.because("that part of the command's output is not kept"),
        })
    }
}

/// One attached client's place.
pub struct Reader {
    output_log: OutputLog,
    number: u64,
    /// Its first offset.
    pub began_at: u64,
    /// The checksum of all before that.
    pub checksum: u32,
    /// How much before that it should have read too.
    pub dropped: u64,
}

impl Reader {
    /// Notes that it reads for the `roost exec` that started the command.
    pub fn mark_as_starters(&self) {
        self.output_log.0.send_modify(|state| {
            let new = || Starter { received: self.began_at, ..Starter::default() };
            let starter = state.starter.get_or_insert_with(new);
            starter.readers.insert(self.number);
            starter.expected_until = None;
        });
    }

    pub fn is_starters(&self) -> bool {
        let state = self.output_log.0.borrow();
        state.starter.as_ref().is_some_and(|it| it.readers.contains(&self.number))
    }

    /// More output, or else the end. This is cancel-safe.
    pub async fn next(&mut self) -> Event {
        let mut changes = self.output_log.0.subscribe();
        loop {
            let mut event = None;
            self.output_log.0.send_if_modified(|state| {
                event = state.take(self.number);
                state.trim();
                event.is_some()
            });
            match event {
                Some(event) => return event,
                None => changes.changed().await.expect("the reader holds the sender"),
            }
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.output_log.0.send_modify(|state| {
            let until = Some(Instant::now() + RETURN_TIMEOUT);
            // A client that has said it is leaving has taken `sent` away. A stream that ends much
            // later is another client's.
            let has_left = state.sent.is_none()
                && state.left_at.is_some_and(|at| at.elapsed() < DELIVERY_TIME);
            if let Some((_, Reading::Acknowledged)) = state.readers.remove(&self.number)
                && !has_left
            {
                state.expected_until = until;
            }
            if let Some(starter) = &mut state.starter
                && starter.readers.remove(&self.number)
                && starter.readers.is_empty()
            {
                starter.expected_until = until;
            }
            state.trim();
        });
    }
}

#[cfg(test)]
mod tests;

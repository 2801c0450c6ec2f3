//! What a command has written, kept so that a client can leave and come back.
//!
//! A client that is attached misses nothing: the command waits for it. With nobody attached the
//! command runs on, and its oldest output is dropped.
//!
//! Output that has been sent may never arrive. A client that acknowledges says what has. For any
//! other the log has to judge, and where it is in doubt it sends output again.

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::sync::{Arc, OnceLock};

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::protocol::process::{
    ACKNOWLEDGE_BYTES, End, Event, Output, PIECE_OVERHEAD_BYTES, Reading, extend_checksum,
};
use crate::protocol::{Blob, Code, RpcError};
use crate::tuning::{
    CLIENT_BUFFER_BYTES, DELIVERY_TIME, MAX_OUTPUT_BYTES, MAX_OUTPUT_PIECES, RETURN_TIMEOUT,
    SHARED_PIECE_BYTES,
};

// Otherwise a command and its client would each wait for the other.
const _: () = assert!(2 * ACKNOWLEDGE_BYTES <= MAX_OUTPUT_BYTES);
const _: () = assert!(2 * ACKNOWLEDGE_BYTES <= MAX_OUTPUT_PIECES * PIECE_OVERHEAD_BYTES);

/// Where a command wrote.
pub type Channel = fn(Blob) -> Output;

/// When a connection was reset, if it was. That is how the host cuts one off, whereas it closes the
/// connection of a client that has left.
pub type Reset = Arc<OnceLock<Instant>>;

#[derive(Clone)]
pub struct OutputLog(watch::Sender<State>);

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
    end: Option<End>,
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

    fn trim(&mut self) {
        self.expected_until.take_if(|until| *until <= Instant::now());
        let needed = self.readers.values().map(|&(offset, reading)| match reading {
            Reading::Acknowledged => offset.min(self.received),
            _ => offset,
        });
        let needed = needed.chain(self.expected_until.map(|_| self.received)).min();
        while self.is_overfull()
            && let Some(piece) =
                self.pieces.pop_front_if(|piece| needed.is_none_or(|it| piece.end() <= it))
        {
            self.kept_bytes -= piece.bytes.len();
        }
    }

    /// What was sent, unless it may still be on its way, or was when its connection was reset.
    fn unharmed(&self) -> Option<&Sent> {
        self.sent.as_ref().filter(|sent| match sent.reset.get() {
            Some(reset) => *reset >= sent.at + DELIVERY_TIME,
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
            (sent.offset, sent.at) = (offset, Instant::now());
            sent.has_end = matches!(event, Event::End(_));
            sent.bytes = sent.bytes.saturating_add(length + PIECE_OVERHEAD_BYTES);
        }
        Some(event)
    }
}

impl OutputLog {
    pub fn new() -> Self {
        Self(watch::Sender::default())
    }

    /// Returns once there is room for more.
    pub async fn write(&self, channel: Channel, bytes: &[u8]) {
        self.0.send_modify(|state| {
            state.append(channel, bytes);
            state.trim();
        });
        let mut changes = self.0.subscribe();
        while changes.borrow_and_update().is_overfull() {
            let until = changes.borrow().expected_until;
            match until {
                None => drop(changes.changed().await),
                Some(until) if timeout_at(until, changes.changed()).await.is_ok() => {}
                Some(_) => self.0.send_modify(State::trim),
            }
        }
    }

    pub fn finish(&self, end: End) {
        self.0.send_modify(|state| state.end = Some(end));
    }

    pub fn has_ended(&self) -> bool {
        self.0.borrow().end.is_some()
    }

    /// Whether a client has heard the end, as far as can be told.
    pub fn is_told(&self) -> bool {
        self.0.borrow().unharmed().is_some_and(|sent| sent.has_end)
    }

    pub fn acknowledge(&self, offset: u64, is_leaving: bool) {
        self.0.send_modify(|state| {
            state.received = state.received.max(offset.min(state.written));
            if is_leaving {
                (state.expected_until, state.sent) = (None, None);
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
            state.sent =
                Some(Sent { reader: number, reading, reset, offset, bytes: 0, has_end: false, at });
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
            // A client that has said it is leaving has taken `sent` away.
            if let Some((_, Reading::Acknowledged)) = state.readers.remove(&self.number)
                && state.sent.is_some()
            {
                state.expected_until = Some(Instant::now() + RETURN_TIMEOUT);
            }
            state.trim();
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    static BLOCK: [u8; 300 << 10] = [7; _];

    fn write(output_log: &OutputLog, bytes: &[u8]) -> bool {
        output_log.write(Output::Stdout, bytes).now_or_never().is_some()
    }

    fn read(output_log: &OutputLog, offset: Option<u64>) -> Result<Reader, RpcError> {
        output_log.read(offset, Reading::Silent, &Reset::default())
    }

    fn drain(reader: &mut Reader) -> Vec<u8> {
        let mut all = Vec::new();
        while let Some(Event::Data(Output::Stdout(Blob(bytes)))) = reader.next().now_or_never() {
            all.extend(bytes);
        }
        all
    }

    #[test]
    fn a_client_that_comes_back_gets_what_it_missed_or_what_it_asks_for() {
        let output_log = OutputLog::new();
        write(&output_log, b"seen ");
        assert_eq!(drain(&mut read(&output_log, None).unwrap()), b"seen ");
        write(&output_log, b"missed");
        assert_eq!(drain(&mut read(&output_log, None).unwrap()), b"missed");
        assert_eq!(drain(&mut read(&output_log, Some(2)).unwrap()), b"en missed");
        assert!(read(&output_log, Some(12)).is_err());
    }

    #[test]
    fn a_whole_mib_is_kept_however_short_its_writes() {
        let dots = OutputLog::new();
        assert!((0..MAX_OUTPUT_BYTES).all(|_| write(&dots, b".")));
        assert_eq!(drain(&mut read(&dots, Some(0)).unwrap()).len(), MAX_OUTPUT_BYTES);

        let lines = OutputLog::new();
        let channels: [Channel; 2] = [Output::Stdout, Output::Stderr];
        for channel in channels.into_iter().cycle().take(MAX_OUTPUT_BYTES / 16) {
            lines.write(channel, &[b'.'; 16]).now_or_never().unwrap();
        }
        assert_eq!(read(&lines, None).unwrap().dropped, 0);
    }

    #[test]
    fn a_command_waits_for_an_attached_client_and_for_no_other() {
        let output_log = OutputLog::new();
        let mut reader = read(&output_log, None).unwrap();
        assert_eq!([(); 4].map(|()| write(&output_log, &BLOCK)), [true, true, true, false]);
        assert_eq!(drain(&mut reader).len(), 4 * BLOCK.len());
        drop(reader);
        assert!((0..20).all(|_| write(&output_log, &BLOCK)));
        assert_eq!(read(&output_log, Some(0)).err().unwrap().code, Code::DataLoss);
        assert_eq!(drain(&mut read(&output_log, None).unwrap()).len(), 3 * BLOCK.len());
    }

    #[tokio::test(start_paused = true)]
    async fn output_that_was_on_its_way_at_a_reset_is_sent_again_and_so_is_the_end() {
        let (output_log, reset) = (OutputLog::new(), Reset::default());
        let mut reader = output_log.read(None, Reading::Silent, &reset).unwrap();
        for bytes in [&b"seen "[..], b"in flight"] {
            tokio::time::sleep(DELIVERY_TIME).await;
            write(&output_log, bytes);
            assert_eq!(drain(&mut reader), bytes);
        }
        output_log.finish(crate::commands::end_of(Ok(Default::default())));
        drain(&mut reader);
        drop(reader);
        assert!(output_log.is_told());
        reset.set(Instant::now()).unwrap();
        assert!(!output_log.is_told());
        assert_eq!(drain(&mut read(&output_log, None).unwrap()), b"in flight");
        assert!(output_log.is_told());
    }

    #[tokio::test(start_paused = true)]
    async fn much_output_is_sent_again_however_long_ago_it_was_sent_and_a_gap_is_told() {
        let output_log = OutputLog::new();
        let mut reader = read(&output_log, None).unwrap();
        write(&output_log, &BLOCK);
        drain(&mut reader);
        tokio::time::sleep(10 * DELIVERY_TIME).await;
        drop(reader);
        assert_eq!(drain(&mut read(&output_log, None).unwrap()).len(), BLOCK.len());
        assert!((0..4).all(|_| write(&output_log, &BLOCK)));
        assert_eq!(read(&output_log, None).unwrap().dropped, 2 * BLOCK.len() as u64);
    }

    #[tokio::test(start_paused = true)]
    async fn output_is_kept_until_it_is_acknowledged_or_its_client_is_long_gone() {
        let output_log = OutputLog::new();
        let attach = |offset| output_log.read(offset, Reading::Acknowledged, &Reset::default());
        let mut reader = attach(None).unwrap();
        let send = |()| (write(&output_log, &BLOCK), drain(&mut reader)).0;
        assert_eq!([(); 4].map(send), [true, true, true, false]);
        drop(reader);
        let reader = attach(None).unwrap();
        assert_eq!((reader.began_at, reader.dropped), (0, 0));
        drop(reader);
        output_log.acknowledge(2 * BLOCK.len() as u64, false);
        assert!(write(&output_log, &BLOCK));

        let began = Instant::now();
        output_log.write(Output::Stdout, &BLOCK).await;
        assert_eq!(began.elapsed(), RETURN_TIMEOUT);

        let reader = attach(None).unwrap();
        output_log.acknowledge(0, true);
        drop(reader);
        assert!((0..20).all(|_| write(&output_log, &BLOCK)));
    }
}

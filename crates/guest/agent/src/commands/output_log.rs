//! What a command has written, kept so that a client can leave and come back.
//!
//! A client that is attached misses nothing: the command waits for it. With nobody attached the
//! command runs on, and its oldest output is dropped.

use std::collections::{BTreeMap, VecDeque};

use tokio::sync::watch;

use crate::protocol::process::{End, Event, Output};
use crate::protocol::{Blob, Code, RpcError};
use crate::tuning::MAX_OUTPUT_BYTES;

/// What a piece costs besides its bytes.
const PIECE_OVERHEAD_BYTES: usize = 64;

/// Where a command wrote.
pub type Channel = fn(Blob) -> Output;

#[derive(Clone)]
pub struct OutputLog(watch::Sender<State>);

/// Offsets count the bytes of all channels together.
#[derive(Default)]
struct State {
    pieces: VecDeque<Piece>,
    kept_bytes: usize,
    written: u64,
    /// How far any reader has ever come.
    sent: u64,
    /// Each reader's offset, by its number.
    readers: BTreeMap<u64, u64>,
    next_reader: u64,
    end: Option<End>,
    is_end_sent: bool,
}

struct Piece {
    offset: u64,
    channel: Channel,
    bytes: Vec<u8>,
}

impl Piece {
    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

impl State {
    fn trim(&mut self) {
        let slowest = self.readers.values().copied().min().unwrap_or(u64::MAX);
        while self.kept_bytes > MAX_OUTPUT_BYTES
            && let Some(piece) = self.pieces.pop_front_if(|piece| piece.end() <= slowest)
        {
            self.kept_bytes -= piece.bytes.len() + PIECE_OVERHEAD_BYTES;
        }
    }

    fn take(&mut self, reader: u64) -> Option<Event> {
        let offset = self.readers.get_mut(&reader)?;
        let next = self.pieces.partition_point(|piece| piece.end() <= *offset);
        let Some(piece) = self.pieces.get(next) else {
            self.is_end_sent |= self.end.is_some();
            return self.end.clone().map(Event::End);
        };
        let unread = piece.bytes[(*offset - piece.offset) as usize..].to_vec();
        *offset = piece.end();
        self.sent = self.sent.max(*offset);
        Some(Event::Data((piece.channel)(Blob(unread))))
    }
}

impl OutputLog {
    pub fn new() -> Self {
        Self(watch::Sender::default())
    }

    /// Returns once there is room for more.
    pub async fn write(&self, channel: Channel, bytes: &[u8]) {
        self.0.send_modify(|state| {
            state.pieces.push_back(Piece { offset: state.written, channel, bytes: bytes.into() });
            state.written += bytes.len() as u64;
            state.kept_bytes += bytes.len() + PIECE_OVERHEAD_BYTES;
            state.trim();
        });
        drop(self.0.subscribe().wait_for(|state| state.kept_bytes <= MAX_OUTPUT_BYTES).await);
    }

    pub fn finish(&self, end: End) {
        self.0.send_modify(|state| state.end = Some(end));
    }

    pub fn has_ended(&self) -> bool {
        self.0.borrow().end.is_some()
    }

    /// Whether some client has been sent all of it.
    pub fn is_told(&self) -> bool {
        self.0.borrow().is_end_sent
    }

    /// Reads from `offset` exactly, or else whatever is left of what nobody has been sent.
    pub fn read(&self, offset: Option<u64>) -> Result<Reader, RpcError> {
        let mut reader = None;
        self.0.send_modify(|state| {
            let oldest = state.pieces.front().map_or(state.written, |piece| piece.offset);
            let offset = offset.unwrap_or(state.sent.max(oldest));
            if (oldest..=state.written).contains(&offset) {
                state.next_reader += 1;
                state.readers.insert(state.next_reader, offset);
                let number = state.next_reader;
                reader = Some(Reader { output_log: self.clone(), number, began_at: offset });
            }
        });
        reader
            .ok_or_else(|| Code::DataLoss.because("that part of the command's output is not kept"))
    }
}

/// One attached client's place.
pub struct Reader {
    output_log: OutputLog,
    number: u64,
    /// Its first offset.
    pub began_at: u64,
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
            state.readers.remove(&self.number);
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
        assert_eq!(drain(&mut output_log.read(None).unwrap()), b"seen ");
        write(&output_log, b"missed");
        assert_eq!(drain(&mut output_log.read(None).unwrap()), b"missed");
        assert_eq!(drain(&mut output_log.read(Some(2)).unwrap()), b"en missed");
        assert!(output_log.read(Some(12)).is_err());
    }

    #[test]
    fn a_command_waits_for_an_attached_client_and_for_no_other() {
        let output_log = OutputLog::new();
        let mut reader = output_log.read(None).unwrap();
        assert_eq!([(); 4].map(|()| write(&output_log, &BLOCK)), [true, true, true, false]);
        assert_eq!(drain(&mut reader).len(), 4 * BLOCK.len());
        drop(reader);
        assert!((0..20).all(|_| write(&output_log, &BLOCK)));
        assert_eq!(output_log.read(Some(0)).err().unwrap().code, Code::DataLoss);
        assert_eq!(drain(&mut output_log.read(None).unwrap()).len(), 3 * BLOCK.len());
    }
}

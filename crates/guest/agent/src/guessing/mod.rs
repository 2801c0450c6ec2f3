//! Guesses what a client that acknowledges nothing has read. E2B's SDKs are such clients.
//!
//! **This module is frozen: add no case to it.** An SDK that attaches again gives no offset, and its
//! program appends what it then gets to what it has. So output that is skipped and output that is
//! repeated are both wrong, and the same packets can call for either: nothing shows how much of them
//! the program took. No rule is always right, and each rule that was added traded one wrong answer for
//! another. Stored guests also keep this code for ever, so hosts can never stop speaking to it. A
//! client that needs each byte once gives its offset, as `roost exec` does, and needs none of this.
//! `journal/decisions/guessing-output.md` has the argument.
//!
//! The rule is that output counts as read, unless it was sent shortly before its connection was
//! [`Reset`], or behind more than a client's computer has room for. Where it is in doubt it is sent
//! again. The host's half is its module `connection::guessing`.

mod reports;
mod reset;

use std::collections::VecDeque;

use tokio::time::Instant;

pub use self::reports::Reports;
pub use self::reset::{Progress, Reset};
use crate::protocol::process::{PIECE_OVERHEAD_BYTES, Reading};
use crate::tuning::{CLIENT_BUFFER_BYTES, DELIVERY_TIME, UNNOTICED_TIME};

/// How much of one command's output some client is taken to have.
#[derive(Default)]
pub struct Guess {
    received: u64,
    /// What the newest reader was sent.
    sent: Option<Sent>,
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

struct Sent {
    reader: u64,
    is_attached: bool,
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

impl Guess {
    /// Where a client that gives no offset should begin.
    pub fn received(&mut self) -> u64 {
        self.settle();
        self.received
    }

    /// Notes that a reader begins at `offset`.
    pub fn note_reader(&mut self, reader: u64, reading: Reading, reset: Reset, offset: u64) {
        self.sent = Some(Sent {
            reader,
            is_attached: true,
            reading,
            reset,
            offset,
            bytes: 0,
            has_end: false,
            at: Instant::now(),
            recent: VecDeque::new(),
        });
    }

    /// Notes that a reader is sent `length` more bytes, or else the end.
    pub fn note_sent(&mut self, reader: u64, length: Option<usize>) {
        self.settle();
        let Some(sent) = self.sent.as_mut().filter(|sent| sent.reader == reader) else { return };
        sent.reset.note_output();
        (sent.has_end, sent.at) = (length.is_none(), Instant::now());
        let length = length.unwrap_or(0);
        sent.offset += length as u64;
        sent.bytes = sent.bytes.saturating_add(length + PIECE_OVERHEAD_BYTES);
        if sent.reading == Reading::Silent && sent.bytes <= CLIENT_BUFFER_BYTES && length > 0 {
            sent.recent.push_back((sent.at, sent.offset));
        }
    }

    pub fn note_gone(&mut self, reader: u64) {
        self.sent.iter_mut().for_each(|sent| sent.is_attached &= sent.reader != reader);
    }

    /// A client that is leaving has no more than it acknowledges, whatever it was sent.
    pub fn note_acknowledged(&mut self, offset: u64, is_leaving: bool) {
        self.received = self.received.max(offset);
        self.sent.take_if(|_| is_leaving);
    }

    pub fn heard(&self) -> Heard {
        match self.unharmed().filter(|sent| sent.has_end) {
            None => Heard::No,
            Some(sent) if sent.bytes > CLIENT_BUFFER_BYTES => Heard::Perhaps,
            Some(sent) if sent.at.elapsed() < DELIVERY_TIME => Heard::Probably,
            Some(_) => Heard::Yes,
        }
    }

    /// What was sent, unless it may still be on its way, or was when its connection was reset.
    fn unharmed(&self) -> Option<&Sent> {
        self.sent.as_ref().filter(|sent| match sent.reset.get() {
            Some(_) => !sent.reset.casts_doubt_on(sent.at),
            None if sent.has_end || !sent.is_attached => true,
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
}

//! What a command has written, kept so that a client can leave and come back.
//!
//! A client that is attached misses nothing: the command waits for it. With nobody attached the
//! command runs on, and its oldest output is dropped.
//!
//! Output that has been sent may never arrive. A client that acknowledges says what has, and is one of
//! the [`Clients`]. For any other there is only a [`Guess`].

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::clients::{Arrival, Clients, Name};
use super::pages::{Channel, Excerpt, Pages, RUN_HEAD_BYTES};
use crate::connection::Connection;
use crate::guessing::{Guess, Heard, Reset};
use crate::protocol::process::{ACKNOWLEDGE_BYTES, End, Event, PIECE_OVERHEAD_BYTES, Reading};
use crate::protocol::{Code, RpcError};
use crate::spool::Room;
use crate::tuning::{MAX_OUTPUT_BYTES, MAX_OUTPUT_PAGES, PAGE_BYTES, PIPE_READ_BYTES};
use crate::window::Window;

// Otherwise a command and its client would each wait for the other.
const _: () = assert!(2 * ACKNOWLEDGE_BYTES <= MAX_OUTPUT_BYTES);
const _: () = assert!(2 * ACKNOWLEDGE_BYTES <= MAX_OUTPUT_PAGES * PAGE_BYTES);
const _: () = assert!(RUN_HEAD_BYTES <= PIECE_OVERHEAD_BYTES);

#[derive(Clone)]
pub struct OutputLog(Arc<watch::Sender<State>>);

struct State {
    pages: Pages,
    /// Each reader's offset, by its number.
    readers: BTreeMap<u64, u64>,
    /// Those that are passing a piece on, with the client that each reads for. They use no page meanwhile.
    sending: BTreeMap<u64, Name>,
    next_reader: u64,
    clients: Clients,
    guess: Guess,
    end: Option<(End, Instant)>,
}

impl State {
    /// Where the output begins that is kept though nobody needs it.
    fn kept_from(&self) -> u64 {
        let by_bytes = self.pages.written().saturating_sub(MAX_OUTPUT_BYTES as u64);
        by_bytes.max(self.pages.start_of_last(MAX_OUTPUT_PAGES))
    }

    fn is_overfull(&self) -> bool {
        self.pages.oldest() < self.kept_from()
    }

    fn trim(&mut self) {
        let needed = self.readers.values().copied().chain(self.clients.needed());
        self.pages.drop_before(needed.fold(self.kept_from(), u64::min));
    }

    /// For want of a disk, drops the oldest pages until the rest fit in memory, and says whether they
    /// do. It cannot wait for acknowledgements, since a client sends one only after much more than that.
    fn shed(&mut self) -> bool {
        let needed = self.readers.values().copied().chain(self.clients.needed_by_absent()).min();
        while !self.pages.spool.fits() {
            match self.pages.end_of_first().filter(|end| needed.is_none_or(|it| *end <= it)) {
                Some(end) => self.pages.drop_before(end),
                None => return false,
            }
        }
        true
    }
}

impl OutputLog {
    pub fn new(room: &Room) -> Self {
        let (readers, sending, next_reader, clients, guess, end) = Default::default();
        let pages = Pages::new(room);
        let state = State { pages, readers, sending, next_reader, clients, guess, end };
        Self(Arc::new(watch::Sender::new(state)))
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut outcome = None;
        self.0.send_modify(|state| {
            outcome = Some(change(state));
            state.trim();
        });
        outcome.expect("the change is made at once")
    }

    /// Returns once `holds`, which is asked at each change and when a client is no longer expected back.
    async fn until(&self, holds: impl Fn(&mut State) -> bool) {
        let mut changes = self.0.subscribe();
        loop {
            let (mut is_met, mut lapse) = (false, None);
            changes.mark_unchanged();
            self.0.send_if_modified(|state| {
                lapse = state.clients.next_lapse();
                state.trim();
                is_met = holds(state);
                false
            });
            match lapse {
                _ if is_met => return,
                Some(lapse) => drop(timeout_at(lapse, changes.changed()).await),
                None => drop(changes.changed().await),
            }
        }
    }

    /// Returns once there is room for more.
    pub async fn write(&self, channel: Channel, bytes: Vec<u8>) {
        let spool = self.change(move |state| {
            state.pages.append(channel, &bytes);
            state.pages.spool.clone()
        });
        if spool.settle().await.is_err() {
            self.until(State::shed).await;
        }
        self.until(|state| !state.is_overfull()).await;
    }

    pub fn finish(&self, end: End) {
        self.change(|state| state.end = Some((end, Instant::now())));
    }

    /// Gives its memory up if other commands may want it.
    pub async fn retire(&self) {
        let spool = self.0.borrow().pages.spool.clone();
        spool.retire().await;
    }

    pub fn ended_at(&self) -> Option<Instant> {
        self.0.borrow().end.as_ref().map(|(_, at)| *at)
    }

    pub fn end(&self) -> Option<End> {
        self.0.borrow().end.as_ref().map(|(end, _)| end.clone())
    }

    /// The offsets of the output that is kept.
    pub fn kept(&self) -> std::ops::Range<u64> {
        let pages = &self.0.borrow().pages;
        pages.oldest()..pages.written()
    }

    /// Drops what no reader needs, and keeps the end.
    pub fn drop_output(&self) {
        self.change(|state| {
            let needed = state.readers.values().copied().fold(state.pages.written(), u64::min);
            state.pages.drop_before(needed);
        });
    }

    pub fn heard(&self) -> Heard {
        self.0.borrow().guess.heard()
    }

    /// Whether the end is taken to have reached a client, and so is not given to another.
    pub fn is_told(&self) -> bool {
        matches!(self.heard(), Heard::Probably | Heard::Yes)
    }

    /// Whether the command has ended, and no client that acknowledges is waiting to hear so.
    pub fn is_over(&self) -> bool {
        let state = self.0.borrow();
        state.end.is_some() && !state.clients.await_end()
    }

    pub fn with_clients<T>(&self, change: impl FnOnce(&mut Clients) -> T) -> T {
        self.change(|state| change(&mut state.clients))
    }

    pub async fn until_input_is_over(&self) {
        self.until(|state| state.clients.is_input_over()).await;
    }

    pub fn acknowledge(&self, name: Name, offset: u64, is_leaving: bool) {
        self.change(|state| {
            let offset = offset.min(state.pages.written());
            state.clients.acknowledge(name, offset, is_leaving);
            // A stream that is behind its own client has been given up, as when its host has gone silent.
            if let Name::Own(_) = name {
                state
                    .readers
                    .retain(|it, at| *at >= offset || state.sending.get(it) != Some(&name));
            }
            state.guess.note_acknowledged(offset, is_leaving);
        });
    }

    /// Reads from `offset` exactly, or else whatever is left of what nobody is known to have.
    pub fn read(
        &self,
        offset: Option<u64>,
        reading: Reading,
        connection: &Connection,
    ) -> Result<Reader, RpcError> {
        let reader = self.open(offset, connection)?;
        let Reader { number, ref reset, offset, .. } = reader;
        self.change(|state| state.guess.note_reader(number, reading, reset.clone(), offset));
        Ok(reader)
    }

    /// The same for a poll, which shows nothing of what any client has. But it may hear a command's end.
    pub fn peek(&self, offset: Option<u64>, connection: &Connection) -> Result<Reader, RpcError> {
        match self.ended_at() {
            Some(_) => self.read(offset, Reading::Acknowledged, connection),
            None => self.open(offset, connection),
        }
    }

    fn open(&self, offset: Option<u64>, connection: &Connection) -> Result<Reader, RpcError> {
        self.change(|state| {
            let received = state.guess.received();
            let wanted = offset.unwrap_or(received);
            let offset = offset.unwrap_or(wanted.max(state.pages.oldest()));
            if offset > state.pages.written() {
                return Err(
                    Code::DataLoss.because("the machine has gone back to before that output")
                );
            }
            if offset < state.pages.oldest() {
                return Err(Code::DataLoss.because("that part of the command's output is not kept"));
            }
            state.next_reader += 1;
            let (number, reset) = (state.next_reader, connection.reports.reset.clone());
            state.readers.insert(number, offset);
            Ok(Reader {
                output_log: self.clone(),
                number,
                name: None,
                reset,
                window: connection.window.clone(),
                excerpt: Excerpt::default(),
                offset,
                dropped: offset - wanted,
            })
        })
    }
}

/// One attached client's place.
pub struct Reader {
    output_log: OutputLog,
    number: u64,
    name: Option<Name>,
    reset: Reset,
    window: Window,
    /// What has been fetched of the output that comes next.
    excerpt: Excerpt,
    pub offset: u64,
    /// How much before its first offset it should have read too.
    pub dropped: u64,
}

impl Reader {
    /// Notes that it reads for a client that acknowledges.
    pub fn serve(&mut self, arrival: Arrival) {
        self.output_log.with_clients(|clients| clients.arrive(arrival, self.offset));
        self.name = Some(arrival.name);
    }

    /// The checksum of all before its offset.
    pub async fn checksum(&self) -> Result<u32, RpcError> {
        Ok(self.fetch(PAGE_BYTES).await?.start.checksum)
    }

    async fn fetch(&self, most: usize) -> Result<Excerpt, RpcError> {
        let reading = self.output_log.0.borrow().pages.read(self.offset, most);
        reading.await.map_err(unreadable)
    }

    /// More output, or else the end. This is cancel-safe.
    pub async fn next(&mut self) -> Result<Event, RpcError> {
        let mut is_wanted = false;
        self.output_log.0.send_if_modified(|state| {
            state.sending.remove(&self.number);
            is_wanted = state.readers.contains_key(&self.number);
            false
        });
        if !is_wanted {
            return Err(Code::Unavailable.because("its client has attached again"));
        }
        let (mut changes, offset) = (self.output_log.0.subscribe(), self.offset);
        let (channel, bytes) = match self.excerpt.take() {
            Some(run) => run,
            None => {
                let has_news =
                    |state: &State| state.pages.written() > offset || state.end.is_some();
                let written = changes.wait_for(has_news).await.map(|state| state.pages.written());
                let unread = written.expect("the reader holds the sender") - offset;
                if unread == 0 {
                    return self.end();
                }
                let most = self.window.piece_bytes(unread.min(PIPE_READ_BYTES as u64));
                self.excerpt = self.fetch(most).await?;
                self.excerpt.take().ok_or_else(|| unreadable(io::ErrorKind::InvalidData.into()))?
            }
        };
        self.offset += bytes.len() as u64;
        self.output_log.change(|state| {
            state.readers.insert(self.number, self.offset);
            state.sending.extend(self.name.map(|name| (self.number, name)));
            state.guess.note_sent(self.number, Some(bytes.len()));
        });
        Ok(Event::Data(channel.carrying(bytes)))
    }

    fn end(&self) -> Result<Event, RpcError> {
        self.output_log.change(|state| {
            state.guess.note_sent(self.number, None);
            let is_cut_off = self.name.is_some_and(|it| state.clients.note_end(it, &self.reset));
            match state.end.clone().expect("the command has ended").0 {
                // This success may be for want of the rest.
                End { exit_code: 0, .. } if is_cut_off => Err(Code::DataLoss.because(
                    "the command has exited with 0, but another client had closed its input",
                )),
                end => Ok(Event::End(end)),
            }
        })
    }
}

fn unreadable(error: io::Error) -> RpcError {
    Code::DataLoss.because(format!("cannot read the command's output from the root disk: {error}"))
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.output_log.change(|state| {
            state.readers.remove(&self.number);
            state.sending.remove(&self.number);
            state.guess.note_gone(self.number);
            self.name.into_iter().for_each(|name| state.clients.depart(name));
        });
    }
}

#[cfg(test)]
mod guessing_tests;
#[cfg(test)]
mod tests;

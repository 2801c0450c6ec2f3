//! Charges a connection for the memory that hyper keeps for it.
//!
//! hyper does not say how much that is, so it is worked out from the bytes that hyper reads and
//! writes. In HTTP/2 most of it is for things that no request shows: a header block that is not
//! finished, bodies and trailers that nobody has read, and streams whose responses are not written.
//! So the meter follows the frames' headers in both directions. It changes and refuses nothing.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::header_table::HeaderTable;
use super::idle::Activity;
use super::kept_bodies::KeptBodies;
use super::pings::{Counts, Pings};
use crate::connection::{BufferAccount, Charge};
use crate::tuning::{
    HEADER_BLOCK_BYTES, HTTP1_BYTES, HTTP2_BYTES, MAX_HEAD_BYTES, SLOT_BYTES, STREAM_BYTES,
};

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const STREAM_MASK: u32 = u32::MAX >> 1;
/// hyper ends a connection that sends a longer frame. Its buffers for input are no larger.
const MAX_FRAME_BYTES: usize = 16 << 10;
/// How many streams hyper remembers for a while after it has reset them.
const MAX_RESETS: usize = 8192;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const PRIORITY: u8 = 0x20;

/// Watches one connection's bytes, as hyper sees them.
pub struct Meter {
    received: Arc<BufferAccount>,
    charge: Charge,
    activity: Arc<Activity>,
    kept_bodies: Arc<KeptBodies>,
    /// The account of the responses, each of whose charges is a frame in a queue.
    responses: Arc<BufferAccount>,
    /// What hyper has read since its state for HTTP/1 was made.
    read_bytes: usize,
    http2: Option<Box<Http2>>,
}

impl Meter {
    pub fn new(received: &Arc<BufferAccount>, responses: Arc<BufferAccount>) -> Self {
        let (charge, activity) = (received.charge(0), Arc::default());
        Self {
            received: received.clone(),
            charge,
            activity,
            kept_bodies: Arc::default(),
            responses,
            read_bytes: 0,
            http2: None,
        }
    }

    /// Where it notes whether streams of HTTP/2 are open.
    pub fn activity(&self) -> Arc<Activity> {
        self.activity.clone()
    }

    /// Where it learns how many bodies may outlive their streams.
    pub fn kept_bodies(&self) -> Arc<KeptBodies> {
        self.kept_bodies.clone()
    }

    /// Whether the connection has been cut off, so that what it reads is no longer counted.
    pub fn is_cut(&self) -> bool {
        self.received.is_cut()
    }

    /// hyper's state for HTTP/1 has been dropped.
    pub fn rest(&mut self) {
        self.read_bytes = 0;
        self.charge.resize(0);
    }

    /// The next bytes to be read are the preface of HTTP/2.
    pub fn begin_http2(&mut self) {
        self.http2.insert(Box::default()).input.skip = PREFACE_BYTES;
    }

    pub fn read(&mut self, mut bytes: &[u8]) {
        let Some(http2) = &mut self.http2 else {
            self.read_bytes = MAX_HEAD_BYTES.min(self.read_bytes + bytes.len());
            return self.charge.resize(HTTP1_BYTES + 2 * self.read_bytes);
        };
        http2.note_kept_bodies(self.kept_bodies.count());
        loop {
            let payload = http2.input.payload(&mut bytes);
            http2.received_payload(payload);
            let Some(frame) = http2.input.next(&mut bytes) else { break };
            // A head counts only once it has become a request.
            if !matches!(frame.kind, HEADERS | CONTINUATION) {
                self.activity.note_progress();
            }
            if frame.kind == WINDOW_UPDATE && http2.last_stream == 0 {
                self.activity.note_first_window(frame.increment);
            }
            http2.received(frame);
        }
        self.activity.note_streams(!http2.streams.is_empty());
        self.charge.resize(http2.bytes(self.responses.most_charges()));
    }

    /// The connection's PINGs, if it is in HTTP/2.
    pub fn pings(&self) -> Option<&Arc<Pings>> {
        self.http2.as_ref().map(|http2| &http2.pings)
    }

    /// The latest stream that hyper has been given.
    pub fn last_stream(&self) -> u32 {
        self.http2.as_ref().map_or(0, |http2| http2.last_stream)
    }

    /// Whether two streams have ever been open at once.
    pub fn has_multiplexed(&self) -> bool {
        self.http2.as_ref().is_some_and(|http2| http2.has_multiplexed)
    }

    pub fn has_streams(&self) -> bool {
        self.activity.has_streams()
    }

    /// Whether the open streams need no more output.
    pub fn has_whole_responses(&self) -> bool {
        self.http2.iter().flat_map(|http2| http2.streams.values()).all(|it| it.has_response_ended)
    }

    /// Whether the open streams need no more input.
    pub fn has_whole_requests(&self) -> bool {
        self.http2.as_ref().is_some_and(|http2| {
            let is_between_frames = http2.input.skip == 0 && !http2.is_in_header_block;
            is_between_frames && http2.streams.values().all(|it| it.has_request_ended)
        })
    }

    /// hyper asks for more input, and so has acted on every whole frame that it was given.
    pub fn will_read(&mut self) {
        if let Some(http2) = self.http2.as_mut().filter(|http2| http2.new_answers > 0) {
            http2.pings.note_answers(std::mem::take(&mut http2.new_answers));
        }
    }

    /// Where, in what hyper is about to write, each `NO_ERROR` ends that may hide the cut of an accepted upload.
    pub fn find_hidden_cuts(&mut self, slices: &[IoSlice]) -> Vec<usize> {
        let Some(http2) = &mut self.http2 else { return Vec::new() };
        if self.kept_bodies.is_accepted.swap(false, SeqCst) {
            http2.last_accepted = http2.last_stream;
        }
        let (mut output, mut found, mut end) = (http2.output.clone(), Vec::new(), 0);
        for mut bytes in slices.iter().map(|it| &**it).filter(|_| http2.last_accepted > 0) {
            end += bytes.len();
            while let Some(Frame { kind, stream, .. }) = output.next(&mut bytes) {
                if kind == RST_STREAM && stream <= http2.last_accepted && bytes.starts_with(&[0; 4])
                {
                    found.push(end - bytes.len() + 3);
                }
            }
        }
        found
    }

    /// The first `count` bytes of `slices` have been written.
    pub fn wrote(&mut self, slices: &[IoSlice], mut count: usize) {
        let Some(http2) = &mut self.http2 else { return };
        http2.note_kept_bodies(self.kept_bodies.count());
        for slice in slices {
            let mut bytes = &slice[..count.min(slice.len())];
            count -= bytes.len();
            while let Some(frame) = http2.output.next(&mut bytes) {
                if matches!(frame.kind, HEADERS | DATA) {
                    self.activity.note_progress();
                }
                http2.sent(frame);
            }
        }
        self.activity.note_streams(!http2.streams.is_empty());
        self.charge.resize(http2.bytes(self.responses.most_charges()));
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.kept_bodies.inherit(std::mem::replace(&mut self.charge, self.received.charge(0)));
    }
}

#[derive(Default)]
struct Http2 {
    input: Splitter,
    output: Splitter,
    /// How many bytes of frames have been received.
    position: usize,
    last_stream: u32,
    /// No later stream has had its upload accepted ahead of its end.
    last_accepted: u32,
    has_multiplexed: bool,
    streams: HashMap<u32, Stream>,
    /// The sums over `streams` of their bytes, and of their frames of data.
    stream_bytes: usize,
    data_frames: usize,
    /// How many bodies may outlive their streams. Which they are is not known, so they are charged
    /// as the ended streams that had the most unread. The last field is the sum of those.
    kept_bodies: usize,
    ended: BinaryHeap<Reverse<usize>>,
    ended_bytes: usize,
    /// The most streams and frames of data that there have been at once.
    most_slots: usize,
    resets: usize,
    /// The frame of a header block that is coming in, and where it begins in `header_block`.
    header_frame: Option<(Frame, usize)>,
    header_block: Vec<u8>,
    is_in_header_block: bool,
    header_table: HeaderTable,
    /// The buffer in which heads are encoded stays as large as the largest.
    has_sent_long_head: bool,
    pings: Arc<Pings>,
    /// The answers to PINGs among the bytes that were read last.
    new_answers: u64,
    /// As of the latest frame, whether or not hyper has acted on it.
    ping_counts: Counts,
}

/// A stream whose response has not been written to its end, or whose body may go on after that.
#[derive(Default)]
struct Stream {
    has_request_ended: bool,
    has_response_ended: bool,
    /// The number of the first PING behind its latest data.
    next_ping: Option<u64>,
    bytes: usize,
    /// The position at which its latest frame ended.
    position: usize,
    /// The length and the charge of each frame of data that the window has not been opened for.
    data: VecDeque<(usize, usize)>,
    /// The padding that it has not been opened for. hyper drops that at once, however much is unread.
    padding: usize,
}

impl Http2 {
    fn bytes(&self, most_queued: usize) -> usize {
        let blocks = usize::from(self.is_in_header_block) + usize::from(self.has_sent_long_head);
        let slots = self.most_slots + self.resets.min(MAX_RESETS) + most_queued;
        HTTP2_BYTES
            + blocks * HEADER_BLOCK_BYTES
            + slots * SLOT_BYTES
            + self.stream_bytes
            + self.ended_bytes
            + self.header_table.bytes()
            + self.header_block.capacity()
    }

    fn received_payload(&mut self, bytes: &[u8]) {
        let Some((frame, start)) = self.header_frame else { return };
        self.header_block.extend_from_slice(bytes);
        if self.input.skip > 0 {
            return;
        }
        let payload = self.header_block.split_off(start);
        self.header_block.extend_from_slice(frame.fields_in(&payload).unwrap_or_default());
        self.header_frame = None;
        if frame.flags & END_HEADERS != 0 {
            self.header_table.add(&std::mem::take(&mut self.header_block), self.position);
            self.is_in_header_block = false;
        }
    }

    fn received(&mut self, frame: Frame) {
        let Frame { kind, flags, stream: id, length, .. } = frame;
        let (start, length) = (self.position, length.min(MAX_FRAME_BYTES));
        self.position += FRAME_HEADER_BYTES + length;
        if kind == HEADERS {
            self.header_block.clear();
        }
        if matches!(kind, HEADERS | CONTINUATION) {
            self.header_frame = Some((frame, self.header_block.len()));
            self.is_in_header_block |= flags & END_HEADERS == 0;
        }
        match (kind, self.streams.get_mut(&id)) {
            (HEADERS, None) if id > self.last_stream => {
                let (bytes, position) = (STREAM_BYTES, self.position);
                self.streams.insert(id, Stream { bytes, position, ..Stream::default() });
                self.stream_bytes += STREAM_BYTES;
                self.last_stream = id;
                self.has_multiplexed |= self.streams.len() > 1;
            }
            // These are trailers.
            (HEADERS, Some(stream)) => {
                stream.bytes += HEADER_BLOCK_BYTES;
                self.stream_bytes += HEADER_BLOCK_BYTES;
            }
            (DATA, Some(stream)) => {
                // A frame keeps the buffer that it was read into, with whatever else came in that.
                let bytes = length + MAX_FRAME_BYTES.min(start - stream.position);
                let padding = frame.padding.min(length);
                stream.data.push_back((length - padding, bytes));
                stream.padding += padding;
                (stream.bytes, stream.position) = (stream.bytes + bytes, self.position);
                self.stream_bytes += bytes;
                self.data_frames += 1;
            }
            (RST_STREAM, stream) => {
                let unanswered = self.ping_counts.answered..self.ping_counts.sent;
                let ping = stream.and_then(|it| it.next_ping).filter(|it| unanswered.contains(it));
                ping.into_iter().for_each(|number| self.pings.note_crossed(number));
                self.close(id);
            }
            (PING, _) if flags & ACK != 0 => {
                self.new_answers += 1;
                self.ping_counts.answered += 1;
            }
            _ => {}
        }
        self.most_slots = self.most_slots.max(self.streams.len() + self.data_frames);
        if matches!(kind, DATA | HEADERS)
            && flags & END_STREAM != 0
            && let Some(stream) = self.streams.get_mut(&id)
        {
            stream.has_request_ended = true;
            if stream.has_response_ended {
                self.close(id);
            }
        }
    }

    fn sent(&mut self, Frame { kind, flags, stream: id, mut increment, .. }: Frame) {
        match (kind, self.streams.get_mut(&id)) {
            (DATA | HEADERS, Some(stream)) if flags & END_STREAM != 0 => {
                stream.has_response_ended = true;
                // hyper resets a stream whose body is dropped before its end.
                if stream.has_request_ended || self.kept_bodies == 0 {
                    self.close(id);
                }
            }
            (RST_STREAM, _) => {
                self.resets += 1;
                self.close(id);
            }
            (DATA, Some(stream)) => stream.next_ping = Some(self.ping_counts.sent),
            (PING, _) if flags & ACK == 0 => {
                self.ping_counts.sent += 1;
                self.pings.note_sent();
            }
            (CONTINUATION, _) => self.has_sent_long_head = true,
            (WINDOW_UPDATE, Some(stream)) => {
                let padding = stream.padding.min(increment);
                (stream.padding, increment) = (stream.padding - padding, increment - padding);
                while let Some((length, bytes)) = stream.data.pop_front_if(|it| it.0 <= increment) {
                    increment -= length;
                    stream.bytes -= bytes;
                    self.stream_bytes -= bytes;
                    self.data_frames -= 1;
                }
                // Padding that came after this update was made has left a frame paid for in part.
                stream.data.front_mut().into_iter().for_each(|(length, _)| *length -= increment);
            }
            _ => {}
        }
    }

    fn close(&mut self, id: u32) {
        if let Some(stream) = self.streams.remove(&id) {
            self.stream_bytes -= stream.bytes;
            self.data_frames -= stream.data.len();
            if self.kept_bodies > 0 {
                let bytes = stream.bytes + stream.data.len() * SLOT_BYTES;
                self.ended.push(Reverse(bytes));
                self.ended_bytes += bytes;
                self.note_kept_bodies(self.kept_bodies);
            }
        }
    }

    fn note_kept_bodies(&mut self, count: usize) {
        self.kept_bodies = count;
        while self.ended.len() > count {
            self.ended_bytes -= self.ended.pop().map_or(0, |Reverse(bytes)| bytes);
        }
    }
}

#[derive(Clone, Copy)]
struct Frame {
    kind: u8,
    flags: u8,
    stream: u32,
    length: usize,
    /// By how much a `WINDOW_UPDATE` opens the window.
    increment: usize,
    /// How much of a frame of data is padding, with the byte that says so.
    padding: usize,
}

impl Frame {
    /// The part of a header block that is in `payload`, unless hyper will refuse it unread.
    fn fields_in<'a>(&self, mut payload: &'a [u8]) -> Option<&'a [u8]> {
        if self.kind == HEADERS && self.flags & PADDED != 0 {
            let padding = usize::from(*payload.split_off_first()?);
            payload = &payload[..payload.len().checked_sub(padding)?];
        }
        if self.kind == HEADERS && self.flags & PRIORITY != 0 {
            let parent = u32::from_be_bytes(*payload.first_chunk()?) & STREAM_MASK;
            payload = payload.get(5..).filter(|_| parent != self.stream)?;
        }
        Some(payload)
    }
}

/// Finds the frames in one direction, however their bytes are divided.
#[derive(Clone, Default)]
struct Splitter {
    /// The header of the next frame, and then a `WINDOW_UPDATE`'s payload or the length of padding.
    start: [u8; FRAME_HEADER_BYTES + 4],
    filled: usize,
    /// What is left of the last frame.
    skip: usize,
}

impl Splitter {
    /// Consumes what `bytes` has of the last frame's payload.
    fn payload<'a>(&mut self, bytes: &mut &'a [u8]) -> &'a [u8] {
        let payload;
        (payload, *bytes) = bytes.split_at(self.skip.min(bytes.len()));
        self.skip -= payload.len();
        payload
    }

    /// Consumes `bytes` up to the next frame's payload, or all of them.
    fn next(&mut self, bytes: &mut &[u8]) -> Option<Frame> {
        self.payload(bytes);
        while self.filled < self.wanted() {
            self.start[self.filled] = *bytes.split_off_first()?;
            self.filled += 1;
        }
        let word = |at: usize| {
            self.start[at..at + 4].iter().fold(0, |sum, byte| sum << 8 | u32::from(*byte))
        };
        let frame = Frame {
            kind: self.start[3],
            flags: self.start[4],
            stream: word(5) & STREAM_MASK,
            length: (word(0) >> 8) as usize,
            increment: word(FRAME_HEADER_BYTES) as usize,
            padding: if self.is_padded_data() {
                1 + usize::from(self.start[FRAME_HEADER_BYTES])
            } else {
                0
            },
        };
        (self.skip, self.filled) = (FRAME_HEADER_BYTES + frame.length - self.filled, 0);
        Some(frame)
    }

    fn wanted(&self) -> usize {
        let is_update = self.start.starts_with(&[0, 0, 4, WINDOW_UPDATE]);
        if is_update {
            self.start.len()
        } else {
            FRAME_HEADER_BYTES + usize::from(self.is_padded_data())
        }
    }

    fn is_padded_data(&self) -> bool {
        self.start[3] == DATA && self.start[4] & PADDED != 0 && self.start[..3] != [0; 3]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::connection::{RECEIVE_BUFFERS, SEND_BUFFERS};

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    }

    fn http2() -> (Meter, Arc<BufferAccount>) {
        let account = RECEIVE_BUFFERS.open_account();
        let mut meter = Meter::new(&account, SEND_BUFFERS.open_account());
        meter.begin_http2();
        meter.read(&[0; PREFACE_BYTES]);
        (meter, account)
    }

    fn write(meter: &mut Meter, bytes: &[u8]) {
        meter.wrote(&[IoSlice::new(bytes), IoSlice::new(b"unwritten")], bytes.len());
    }

    #[test]
    fn what_no_request_shows_is_charged_until_its_stream_ends() {
        for at_once in [1, 5, 4096] {
            let (mut meter, account) = http2();
            let mut read = |bytes: Vec<u8>| {
                bytes.chunks(at_once).for_each(|bytes| meter.read(bytes));
                account.bytes()
            };
            assert!(read(frame(HEADERS, 0, 1, &[0xbe; 1900])) > 170_000);
            read(frame(CONTINUATION, END_HEADERS, 1, &[]));
            // Each of these bytes keeps a buffer of its own.
            let spread = [frame(0xff, 0, 0, &[0; 8000]), frame(DATA, 0, 1, b"x")].concat();
            assert!(read(spread.repeat(100)) > 800_000);
            assert!(read(frame(HEADERS, END_HEADERS, 1, &[0xbe; 1900])) > 970_000);
            write(&mut meter, &frame(DATA, END_STREAM, 1, b"done"));
            assert!(account.bytes() < 2 * HTTP2_BYTES);
        }
    }

    #[test]
    fn a_busy_connection_and_a_long_upload_are_charged_no_more_as_they_go_on() {
        let (mut meter, account) = http2();
        meter.read(&frame(HEADERS, END_HEADERS, 1, b"head"));
        for stream in (3..20_000).step_by(2) {
            meter.read(&frame(HEADERS, END_HEADERS | END_STREAM, stream, b"head"));
            meter.read(&frame(DATA, 0, 1, &[0; 1000]));
            write(&mut meter, &frame(HEADERS, END_HEADERS | END_STREAM, stream, b"head"));
            write(&mut meter, &frame(WINDOW_UPDATE, 0, 1, &1000_u32.to_be_bytes()));
        }
        assert!(account.bytes() < 2 * HTTP2_BYTES);
    }

    #[test]
    fn paths_in_hpacks_table_are_charged_for_their_buffers_only_if_they_are_spread_out() {
        for (between_bytes, expected) in [(0, 0..2 * HTTP2_BYTES), (8000, 1_000_000..1_200_000)] {
            let (mut meter, account) = http2();
            for stream in (1..2000).step_by(2) {
                let flags = END_HEADERS | END_STREAM;
                let block = b"\x02\0\0\0\0\x01\x82\x86\x44\x01/\x01\x01x\0\0";
                meter.read(&frame(HEADERS, flags | PADDED | PRIORITY, stream, block));
                meter.read(&frame(0xff, 0, 0, &vec![0; between_bytes]));
                write(&mut meter, &frame(HEADERS, flags, stream, b"head"));
            }
            assert!(expected.contains(&account.bytes()), "{}", account.bytes());
        }
    }

    proptest! {
        #[test]
        fn any_frames_and_junk_are_followed_without_a_panic(
            frames in prop::collection::vec((any::<bool>(), 0..11u8, 0..64u8, 0..4u32, 0..7usize), 0..60),
            junk: Vec<u8>,
        ) {
            let (mut meter, _) = http2();
            for (is_input, kind, flags, stream, length) in frames {
                let bytes = frame(kind, flags, stream, &[0, 0, 0, 5, 0, 0][..length]);
                if is_input { meter.read(&bytes) } else { write(&mut meter, &bytes) }
            }
            meter.read(&frame(HEADERS, END_HEADERS, 9, &junk));
            meter.read(&junk);
        }
    }
}

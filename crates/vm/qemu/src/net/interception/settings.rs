//! The settings of HTTP/2 that bind the host too, since it reads requests' heads and answers some.
//!
//! The others pass as they are. The host writes no frame that is longer than every peer takes.

use std::collections::VecDeque;
use std::io;

use super::flow::malformed;
use super::frames::bad_frame;
use crate::tuning::{MAX_INTERCEPTED_HEAD_BYTES, MAX_UNACKNOWLEDGED_SETTINGS};

pub const HEADER_TABLE_SIZE: u16 = 1;
pub const ENABLE_PUSH: u16 = 2;
pub const INITIAL_WINDOW_SIZE: u16 = 4;
/// With this, gRPC's C core puts raw bytes in headers, in place of base64.
pub const TRUE_BINARY_METADATA: u16 = 0xfe03;

/// The largest table that the host keeps of a guest's headers.
pub const MAX_TABLE_BYTES: u32 = MAX_INTERCEPTED_HEAD_BYTES as u32;

pub fn setting(id: u16, value: u32) -> [u8; 6] {
    let ([a, b], [c, d, e, f]) = (id.to_be_bytes(), value.to_be_bytes());
    [a, b, c, d, e, f]
}

fn parts(&[a, b, value @ ..]: &[u8; 6]) -> (u16, u32) {
    (u16::from_be_bytes([a, b]), u32::from_be_bytes(value))
}

/// Keeps a server's settings from inviting heads that the host could not check.
pub fn narrow_servers(payload: &mut [u8]) {
    for it in payload.as_chunks_mut().0 {
        match parts(it) {
            (id @ HEADER_TABLE_SIZE, bytes) => *it = setting(id, bytes.min(MAX_TABLE_BYTES)),
            (id @ TRUE_BINARY_METADATA, _) => *it = setting(id, 0),
            _ => {}
        }
    }
}

/// What a guest's settings ask of the host's own answers.
#[derive(Default)]
pub struct GuestSettings {
    /// The smallest window that it has given to new streams, if it has named any.
    window_bytes: Option<u32>,
    /// The size of table, if any, in each frame that the server has yet to acknowledge.
    unacknowledged: VecDeque<Option<u32>>,
    /// The size of table that the next header block must confirm, whoever sends it (RFC 7541, 4.2).
    pub unconfirmed_table_bytes: Option<u32>,
}

fn least(values: impl IntoIterator<Item = u32>, other: Option<u32>) -> Option<u32> {
    values.into_iter().chain(other).min()
}

impl GuestSettings {
    /// Notes a frame's payload, and gives what the server gets in its place.
    pub fn note(&mut self, payload: &[u8]) -> io::Result<Vec<u8>> {
        let (given, []) = payload.as_chunks() else { return Err(bad_frame()) };
        if self.unacknowledged.len() >= MAX_UNACKNOWLEDGED_SETTINGS {
            return Err(malformed("it sends settings faster than its server takes them"));
        }
        let values = |id| given.iter().map(parts).filter(move |it| it.0 == id).map(|it| it.1);
        self.unacknowledged.push_back(values(HEADER_TABLE_SIZE).min());
        self.window_bytes = least(values(INITIAL_WINDOW_SIZE), self.window_bytes);
        // A server's promise of a push may repeat the request's headers, so no guest may allow one.
        let others = given.iter().copied().filter(|it| parts(it).0 != ENABLE_PUSH);
        Ok(others.chain([setting(ENABLE_PUSH, 0)]).flatten().collect())
    }

    pub fn note_acknowledgement(&mut self) {
        let acknowledged = self.unacknowledged.pop_front().flatten();
        self.unconfirmed_table_bytes = least(acknowledged, self.unconfirmed_table_bytes);
    }

    pub fn has_window_for(&self, body: &[u8]) -> bool {
        self.window_bytes.is_none_or(|it| body.len() <= it as usize)
    }
}

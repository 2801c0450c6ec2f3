//! What the wire adds to the HTTP messages that it carries, and takes off again on arrival.

use std::net::SocketAddr;
use std::str::FromStr;

use http::{HeaderMap, HeaderName, HeaderValue};
use roost_model::{CallError, Instant, Service};

/// The first byte that a host sends on a connection that it has accepted. Its clock follows.
pub const PROTOCOL_VERSION: u8 = 1;

const PURPOSE: HeaderName = HeaderName::from_static("roost-purpose");
const DEADLINE: HeaderName = HeaderName::from_static("roost-deadline");
const ONWARD: HeaderName = HeaderName::from_static("roost-onward");
const CLOCK: HeaderName = HeaderName::from_static("roost-clock");
const FAILURE: HeaderName = HeaderName::from_static("roost-failure");

/// Why a request was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A client's request for a machine's address.
    Forward,
    /// One host's call on another.
    Call(Service),
    /// To read the receiver's clock, and to learn that it is there.
    Ping,
}

const PURPOSES: [(Purpose, &str); 4] = [
    (Purpose::Forward, "forward"),
    (Purpose::Call(Service::Node), "node"),
    (Purpose::Call(Service::Gossip), "gossip"),
    (Purpose::Ping, "ping"),
];

const FAILURES: [(CallError, &str); 2] =
    [(CallError::NotDelivered, "not-delivered"), (CallError::Unanswered, "unanswered")];

/// Goes with a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Envelope {
    pub purpose: Purpose,
    /// On the clock of the host that holds the envelope; under way, on the receiver's.
    pub deadline: Instant,
    /// The receiver is only to pass the request on, to this host.
    pub onward: Option<SocketAddr>,
}

impl Envelope {
    pub fn put(self, headers: &mut HeaderMap) {
        headers.insert(PURPOSE, word_for(&PURPOSES, self.purpose));
        headers.insert(DEADLINE, self.deadline.as_nanos().into());
        if let Some(onward) = self.onward {
            headers.insert(ONWARD, onward.to_string().try_into().expect("an address is ASCII"));
        }
    }

    pub fn take(headers: &mut HeaderMap) -> Option<Self> {
        Some(Self {
            purpose: meaning_of(&PURPOSES, &headers.remove(PURPOSE)?)?,
            deadline: Instant::from_nanos(parse(&headers.remove(DEADLINE)?)?),
            onward: match headers.remove(ONWARD) {
                Some(onward) => Some(parse(&onward)?),
                None => None,
            },
        })
    }
}

/// Goes with an answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Receipt {
    /// The answering host's clock.
    pub clock: Instant,
    /// Set if the answer is only this receipt: the request had expired, or could not be passed on.
    pub failure: Option<CallError>,
}

impl Receipt {
    pub fn put(self, headers: &mut HeaderMap) {
        headers.insert(CLOCK, self.clock.as_nanos().into());
        if let Some(failure) = self.failure {
            headers.insert(FAILURE, word_for(&FAILURES, failure));
        }
    }

    pub fn take(headers: &mut HeaderMap) -> Option<Self> {
        Some(Self {
            clock: Instant::from_nanos(parse(&headers.remove(CLOCK)?)?),
            failure: match headers.remove(FAILURE) {
                Some(failure) => Some(meaning_of(&FAILURES, &failure)?),
                None => None,
            },
        })
    }
}

fn word_for<T: PartialEq>(words: &[(T, &'static str)], meaning: T) -> HeaderValue {
    let found = words.iter().find(|(known, _)| *known == meaning);
    HeaderValue::from_static(found.expect("every variant has a word").1)
}

fn meaning_of<T: Copy>(words: &[(T, &str)], word: &HeaderValue) -> Option<T> {
    words.iter().find(|(_, known)| word == known).map(|(meaning, _)| *meaning)
}

fn parse<T: FromStr>(value: &HeaderValue) -> Option<T> {
    value.to_str().ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn envelopes_come_off_whole_and_junk_is_refused(
            purpose in 0..PURPOSES.len(),
            nanos: u64,
            port: Option<u16>,
            junk in "[!-~]{0,20}[#-*]",
            spoiled in 0..3usize,
        ) {
            let envelope = Envelope {
                purpose: PURPOSES[purpose].0,
                deadline: Instant::from_nanos(nanos),
                onward: port.map(|port| ([10, 0, 0, 1], port).into()),
            };
            let mut headers = HeaderMap::new();
            envelope.put(&mut headers);
            let mut mutated = headers.clone();
            prop_assert_eq!(Envelope::take(&mut headers), Some(envelope));
            prop_assert!(headers.is_empty());
            mutated.insert([PURPOSE, DEADLINE, ONWARD][spoiled].clone(), junk.parse().unwrap());
            prop_assert_eq!(Envelope::take(&mut mutated), None);
        }
    }
}

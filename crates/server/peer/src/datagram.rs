//! Authenticated encryption of datagrams, with protection against replay. This module does no I/O.
//!
//! ```text
//! channel: 1 | sender's session: 8 | counter: 8 | encrypted (addressing, payload) | tag: 16
//! ```
//!
//! A session is a random number that a process picks when it starts. It selects the key, and the
//! counter is the nonce. The addressing names the *receiver's* session, so a recorded datagram is
//! refused at another host or after a restart, and within a session each counter is accepted once.
//! A sender that names the wrong session is told the right one, and sends again.
//!
//! Each [`Channel`] has a cipher and a session of its own, so that they share no lock.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;

use bytes::Bytes;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::tuning::{MAX_SESSIONS, REORDER_WINDOW, RESEND_WINDOW};

const HEADER_BYTES: usize = 17;

/// Which thread a datagram is for. This is its first byte, and a new encoding takes new values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Channel {
    Gossip = 1,
    Liveness = 2,
}

#[derive(Serialize, Deserialize)]
struct Addressing {
    from: SocketAddr,
    to: SocketAddr,
    receiver_session: [u8; 8],
    /// Set in a correction: the counter of the datagram that named the wrong session.
    corrects: Option<u64>,
}

/// What a received datagram turned out to be.
#[derive(Debug, PartialEq)]
pub enum Received {
    /// The payload of a datagram that is authentic and new.
    Payload(Bytes),
    /// The datagram named a wrong session or corrected one, and this must be sent in return.
    Reply(SocketAddr, Vec<u8>),
    /// The datagram is authentic, but was seen before or meant for another host.
    Replay,
    /// The datagram was not encrypted under a key of this fleet.
    Junk,
}

#[derive(Default)]
struct Peer {
    session: [u8; 8],
    sent: VecDeque<(u64, Bytes)>,
}

/// One process's end of the datagram protocol.
pub struct DatagramCipher {
    channel: Channel,
    secrets: Vec<[u8; 32]>,
    address: SocketAddr,
    session: [u8; 8],
    counter: u64,
    peers: HashMap<SocketAddr, Peer>,
    /// The highest counters taken from each sender's session, ascending.
    taken: HashMap<[u8; 8], Vec<u64>>,
}

impl DatagramCipher {
    /// Encrypts with the first of `secrets`, for the host that others know by `address`.
    pub fn new(channel: Channel, secrets: Vec<[u8; 32]>, address: SocketAddr) -> Self {
        let (peers, taken) = Default::default();
        Self { channel, secrets, address, session: rand::random(), counter: 0, peers, taken }
    }

    /// The datagram that carries `payload` to `to`.
    pub fn encrypt(&mut self, to: SocketAddr, payload: Bytes) -> Vec<u8> {
        if self.peers.len() > MAX_SESSIONS {
            self.peers.clear();
        }
        let receiver_session = self.peers.entry(to).or_default().session;
        let addressing = Addressing { from: self.address, to, receiver_session, corrects: None };
        let datagram = self.encode(&addressing, &payload);
        let sent = &mut self.peers.entry(to).or_default().sent;
        if sent.len() == RESEND_WINDOW {
            sent.pop_front();
        }
        sent.push_back((self.counter, payload));
        datagram
    }

    /// Checks and decrypts whatever arrived on the peer port.
    pub fn decrypt(&mut self, datagram: &[u8]) -> Received {
        let Some((session, counter, addressing, payload)) = self.decode(datagram) else {
            return Received::Junk;
        };
        if (addressing.to.ip(), addressing.to.port()) != (self.address.ip(), self.address.port()) {
            return Received::Replay;
        }
        if self.taken.len() > MAX_SESSIONS {
            // Forgetting is safe only with a new session, which voids all that was ever sent here.
            *self = Self::new(self.channel, self.secrets.clone(), self.address);
        }
        if addressing.receiver_session != self.session {
            if addressing.corrects.is_some() {
                return Received::Replay;
            }
            let (from, to) = (self.address, addressing.from);
            let addressing =
                Addressing { from, to, receiver_session: session, corrects: Some(counter) };
            return Received::Reply(to, self.encode(&addressing, &[]));
        }
        if !take_once(self.taken.entry(session).or_default(), counter) {
            return Received::Replay;
        }
        let peer = self.peers.entry(addressing.from).or_default();
        peer.session = session;
        let Some(corrected) = addressing.corrects else { return Received::Payload(payload) };
        let place = peer.sent.iter().position(|(counter, _)| *counter == corrected);
        match place.and_then(|place| peer.sent.remove(place)) {
            Some((_, payload)) => {
                Received::Reply(addressing.from, self.encrypt(addressing.from, payload))
            }
            None => Received::Replay,
        }
    }

    fn encode(&mut self, addressing: &Addressing, payload: &[u8]) -> Vec<u8> {
        self.counter += 1;
        let header =
            [&[self.channel as u8][..], &self.session, &self.counter.to_le_bytes()].concat();
        let mut body = postcard::to_stdvec(addressing).expect("encoding into memory cannot fail");
        body.extend_from_slice(payload);
        session_key(&self.secrets[0], self.session)
            .seal_in_place_append_tag(nonce(self.counter), Aad::from(&header), &mut body)
            .expect("a datagram is far shorter than the cipher's limit");
        [header, body].concat()
    }

    fn decode(&self, datagram: &[u8]) -> Option<([u8; 8], u64, Addressing, Bytes)> {
        let (header, body) = datagram.split_first_chunk::<HEADER_BYTES>()?;
        let (session, counter) = header.strip_prefix(&[self.channel as u8])?.split_first_chunk()?;
        let counter = u64::from_le_bytes(counter.try_into().ok()?);
        self.secrets.iter().find_map(|secret| {
            let mut body = body.to_vec();
            let key = session_key(secret, *session);
            let plain = key.open_in_place(nonce(counter), Aad::from(header), &mut body).ok()?;
            let (addressing, payload) = postcard::take_from_bytes(plain).ok()?;
            Some((*session, counter, addressing, Bytes::copy_from_slice(payload)))
        })
    }
}

fn session_key(secret: &[u8; 32], session: [u8; 8]) -> LessSafeKey {
    let key = blake3::keyed_hash(secret, &session);
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key.as_bytes()).expect("it is 32 bytes"))
}

fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// A sender has one counter for all its peers, so the window is a list and not a bitmap.
fn take_once(taken: &mut Vec<u64>, counter: u64) -> bool {
    let Err(place) = taken.binary_search(&counter) else { return false };
    let is_full = taken.len() == REORDER_WINDOW;
    if is_full && place == 0 {
        return false;
    }
    taken.insert(place, counter);
    if is_full {
        taken.remove(0);
    }
    true
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const PAYLOAD: Bytes = Bytes::from_static(b"some news");

    fn host(port: u16, secrets: &[u8]) -> DatagramCipher {
        let secrets = secrets.iter().map(|byte| [*byte; 32]).collect();
        DatagramCipher::new(Channel::Gossip, secrets, ([127, 0, 0, 1], port).into())
    }

    /// Plays the exchange out, and returns the datagram that delivered the payload.
    fn deliver(from: &mut DatagramCipher, to: &mut DatagramCipher) -> Option<Vec<u8>> {
        let mut datagram = from.encrypt(to.address, PAYLOAD);
        let mut received = to.decrypt(&datagram);
        if let Received::Reply(_, correction) = received {
            let Received::Reply(_, again) = from.decrypt(&correction) else { return None };
            received = to.decrypt(&again);
            datagram = again;
        }
        (received == Received::Payload(PAYLOAD)).then_some(datagram)
    }

    #[test]
    fn a_recording_is_no_good_again_elsewhere_or_after_a_restart() {
        let (mut a, mut b) = (host(1, &[7]), host(2, &[7]));
        let recorded = deliver(&mut a, &mut b).unwrap();
        assert!(!recorded.windows(PAYLOAD.len()).any(|window| window == PAYLOAD));
        assert_eq!(b.decrypt(&recorded), Received::Replay);
        assert_eq!(host(3, &[7]).decrypt(&recorded), Received::Replay);
        assert_eq!(a.decrypt(&recorded), Received::Replay);
        for _ in 0..2 * REORDER_WINDOW {
            deliver(&mut a, &mut b).unwrap();
        }
        assert_eq!(b.decrypt(&recorded), Received::Replay);

        let mut restarted = host(2, &[7]);
        let Received::Reply(_, correction) = restarted.decrypt(&recorded) else {
            panic!("accepted")
        };
        assert_eq!(a.decrypt(&correction), Received::Replay);
        deliver(&mut a, &mut restarted).unwrap();
    }

    #[test]
    fn datagrams_may_overtake_each_other() {
        let (mut a, mut b) = (host(1, &[7]), host(2, &[7]));
        deliver(&mut a, &mut b).unwrap();
        let sent: Vec<_> = (0..REORDER_WINDOW).map(|_| a.encrypt(b.address, PAYLOAD)).collect();
        assert!(
            sent.iter().rev().all(|datagram| b.decrypt(datagram) == Received::Payload(PAYLOAD))
        );
        assert!(sent.iter().all(|datagram| b.decrypt(datagram) == Received::Replay));
    }

    #[test]
    fn neighbouring_steps_of_a_rotation_understand_each_other() {
        let steps: [&[u8]; 4] = [&[1], &[1, 2], &[2, 1], &[2]];
        for pair in steps.windows(2) {
            assert!(deliver(&mut host(1, pair[0]), &mut host(2, pair[1])).is_some());
            assert!(deliver(&mut host(1, pair[1]), &mut host(2, pair[0])).is_some());
        }
        assert!(deliver(&mut host(1, steps[0]), &mut host(2, steps[3])).is_none());
    }

    #[test]
    fn the_largest_datagram_fits_an_ipv6_packet() {
        let address: SocketAddr = "[2001:db8::1]:65535".parse().unwrap();
        let payload = vec![0; roost_types::MAX_DATAGRAM_BYTES].into();
        assert!(
            DatagramCipher::new(Channel::Gossip, vec![[0; 32]], address)
                .encrypt(address, payload)
                .len()
                <= 1500 - 48
        );
    }

    proptest! {
        #[test]
        fn junk_and_mutations_are_refused(junk: Vec<u8>, place: usize, flip in 1..=255u8) {
            let (mut a, mut b) = (host(1, &[7]), host(2, &[7]));
            deliver(&mut a, &mut b).unwrap();
            prop_assert_eq!(b.decrypt(&junk), Received::Junk);
            let mut datagram = a.encrypt(b.address, PAYLOAD);
            let place = place % datagram.len();
            prop_assert_eq!(b.decrypt(&datagram[..place]), Received::Junk);
            datagram[place] ^= flip;
            prop_assert_eq!(b.decrypt(&datagram), Received::Junk);
        }
    }

    #[test]
    fn fixtures() {
        // This also holds the way in which a fleet's keys follow from its cluster key.
        roost_fixtures::check_bytes("sealed-datagram", |_| {
            let keys = crate::Keys::new(&"key ".repeat(8), &[]).unwrap().for_fleet("id", "prefix/");
            let secrets = keys.datagram_secrets;
            DatagramCipher { secrets, session: [1; 8], ..host(1, &[]) }
                .encrypt(host(2, &[]).address, PAYLOAD)
        });
    }
}

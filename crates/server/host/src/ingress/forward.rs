//! What passes between the host that a client reached and a machine's owner, which may be the same.
//!
//! The first host writes the request head just as the guest is to see it, and the owner passes the
//! response head back just as the guest wrote it. So each is converted to or from a map only once.

use std::time::Duration;

use bytes::Bytes;
use roost_node::{Conditions, Credential, RouteError, Wake};
use roost_peer::{Content, Message};
use roost_types::codec::{DecodeError, Format};
use roost_types::{Epoch, Formats, HostName, Name, TraceId};
use serde::{Deserialize, Serialize};

/// A request's head, and what was decided about the request when it arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestHead {
    pub id: TraceId,
    pub machine: Name,
    /// None is the machine's default port.
    pub port: Option<u16>,
    /// What the request's token is good for. The owner checks it again, since a replica may be
    /// stale.
    pub credential: Credential,
    /// The head in HTTP/1.1, including the empty line.
    pub bytes: Bytes,
    pub framing: Framing,
    #[serde(skip)]
    pub conditions: Conditions,
}

/// A head that has conditions. New in format 8.
#[derive(Serialize, Deserialize)]
struct ConditionalHead(RequestHead, Conditions);

impl Format for ConditionalHead {
    const NAME: &'static str = RequestHead::NAME;
    const VERSION: u8 = 4;
}

impl RequestHead {
    /// That of a request in HTTP, whose conditions are among its headers.
    pub fn of_client(
        id: TraceId,
        (machine, port): (&Name, Option<u16>),
        credential: Credential,
        bytes: Bytes,
        framing: Framing,
    ) -> Self {
        let conditions = super::conditions::read(port, &bytes);
        Self { id, machine: machine.clone(), port, credential, bytes, framing, conditions }
    }

    /// Its bytes for a peer. Before format 8, only the conditions that are among its headers get there.
    pub fn pack(&self, formats: &Formats) -> Bytes {
        match formats.has_v8() && self.conditions != Conditions::default() {
            true => ConditionalHead(self.clone(), self.conditions).encode().into(),
            false => self.encode().into(),
        }
    }

    pub fn unpack(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() == Some(&ConditionalHead::VERSION) {
            let ConditionalHead(head, conditions) = ConditionalHead::decode(bytes)?;
            return Ok(Self { conditions, ..head });
        }
        let head = Self::decode(bytes)?;
        Ok(Self { conditions: super::conditions::read(head.port, &head.bytes), ..head })
    }

    /// Whether it is a GET or a HEAD, and so may reach its guest twice.
    pub fn is_safe(&self) -> bool {
        self.bytes.starts_with(b"GET ") || self.bytes.starts_with(b"HEAD ")
    }
}

/// How a request's head says that its body is sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Framing {
    Length(u64),
    Chunked,
    /// The request asks for a WebSocket. Its "body" is whatever the client sends once the guest has
    /// agreed.
    WebSocket,
    /// The request's body and the response's are the two directions of a TCP connection. If the head is
    /// empty, the guest is sent nothing before them. Trailers end the request's data, and a second lot says that its
    /// client reads no more either. The response ends well only if the guest has taken all of the request. New in format 6.
    Tunnel,
    /// The guest is sent the request in HTTP/2, which frames the body itself. New in format 6.
    Http2,
}

impl Format for RequestHead {
    const NAME: &'static str = "a forwarded request's head";
    const VERSION: u8 = 3;
}

/// A guest's response. The owner checks its lease before each part of it can be read here.
///
/// An empty piece of data ends it. Its stream then lasts until the guest has been given the rest of
/// the request's body, and to drop the stream is to break that off.
pub struct GuestResponse {
    pub head: ResponseHead,
    pub content: Content,
}

/// The head of a response, and what the owner vouches for.
#[derive(Debug, Serialize, Deserialize)]
pub struct ResponseHead {
    /// The head as the guest wrote it, which may include forged `Roost-*` headers.
    pub bytes: Bytes,
    pub host: HostName,
    pub epoch: Epoch,
    pub wake: Wake,
    pub wake_time: Duration,
    pub guest_time: Duration,
}

#[derive(Serialize, Deserialize)]
struct Outcome(Result<ResponseHead, RouteError>);

impl Format for Outcome {
    const NAME: &'static str = "a forwarded request's outcome";
    const VERSION: u8 = 3;
}

/// The message that carries an owner's response, or its routing error, back.
pub fn pack(outcome: Result<GuestResponse, RouteError>) -> Message {
    match outcome {
        Ok(GuestResponse { head, content }) => {
            Message { head: Outcome(Ok(head)).encode().into(), content }
        }
        Err(route_error) => Message::bare(Outcome(Err(route_error)).encode()),
    }
}

pub fn unpack(Message { head, content }: Message) -> Result<GuestResponse, RouteError> {
    let head = Outcome::decode(&head).map_err(|_| RouteError::Unanswered)?.0?;
    Ok(GuestResponse { head, content })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn junk_and_mutations_never_panic(junk: Vec<u8>, at: prop::sample::Index, byte: u8) {
            let (bytes, framing) = ("GET / HTTP/1.1\r\n\r\n".into(), Framing::Length(7));
            let machine = "vole".parse().unwrap();
            let (id, credential) = (TraceId(1), Credential::None);
            let head = RequestHead { id, machine, port: None, credential, bytes, framing, conditions: Conditions::default() };
            let route_error = pack(Err(RouteError::Moved(None))).head;
            for mut bytes in [head.encode(), route_error.into(), [&[1, 0], &junk[..]].concat()] {
                *at.get_mut(&mut bytes) = byte;
                drop((RequestHead::unpack(&bytes), unpack(Message::bare(bytes))));
            }
        }
    }

    #[test]
    fn a_tunnels_conditions_cross_from_format_8_and_an_agents_in_any() {
        use roost_types::FleetFormat;

        let conditions = Conditions { epoch: Some(Epoch(7)), life: None };
        let tunnel = RequestHead {
            id: TraceId(1),
            machine: "vole".parse().unwrap(),
            port: None,
            credential: Credential::Operator,
            bytes: Bytes::new(),
            framing: Framing::Tunnel,
            conditions,
        };
        let bytes = "GET / HTTP/1.1\r\nif-epoch: 7\r\n\r\n".into();
        let call = RequestHead { port: crate::ingress::agent::PORT, bytes, ..tunnel.clone() };
        let formats = Formats::up_to(FleetFormat::V8);
        assert!(RequestHead::decode(&tunnel.pack(&formats)).is_ok());
        assert_eq!(RequestHead::unpack(&call.pack(&formats)), Ok(call));
        formats.advance_to(FleetFormat::V8);
        assert_eq!(RequestHead::unpack(&tunnel.pack(&formats)), Ok(tunnel));
    }

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<RequestHead>("forwarded-request", Kept::Sent);
        check_format::<ConditionalHead>("forwarded-conditional-request", Kept::Sent);
        check_format::<Outcome>("forwarded-answer", Kept::Sent);
    }
}

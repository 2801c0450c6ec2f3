//! What passes between the host that a client reached and a machine's owner, be they one or two.
//!
//! The first writes the request's head just as the guest is to see it, and the owner passes the
//! answer's head back just as the guest wrote it. So each is turned to or from a map only once.

use std::time::Duration;

use bytes::Bytes;
use roost_node::{Credential, RouteError, Wake};
use roost_peer::{Content, Message};
use roost_types::codec::Format;
use roost_types::{Epoch, HostName, Name, TraceId};
use serde::{Deserialize, Serialize};

/// What was settled about a request when it arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    pub id: TraceId,
    pub machine: Name,
    /// None is the machine's default port.
    pub port: Option<u16>,
    /// What its token is good for. The replica that let it this far may be out of date.
    pub credential: Credential,
    /// In HTTP/1.1, up to and with the empty line.
    pub head: Bytes,
    pub framing: Framing,
}

/// How a request's head says that its body is sent.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Framing {
    Length(u64),
    Chunked,
    /// It asks for a WebSocket. Its "body" is whatever the client sends once the guest has agreed.
    Tunnel,
}

impl Format for Ticket {
    const NAME: &'static str = "a forwarded request's ticket";
    const VERSION: u8 = 3;
}

/// A guest's answer. Its owner clears each part of it before that part can be read here.
pub struct Answer {
    pub receipt: Receipt,
    pub content: Content,
}

/// The head of an answer, and what the owner vouches for.
#[derive(Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// As the guest wrote it, with any lies.
    pub head: Bytes,
    pub host: HostName,
    pub epoch: Epoch,
    pub wake: Wake,
    pub wake_time: Duration,
    pub guest_time: Duration,
}

#[derive(Serialize, Deserialize)]
struct Outcome(Result<Receipt, RouteError>);

impl Format for Outcome {
    const NAME: &'static str = "a forwarded request's outcome";
    const VERSION: u8 = 2;
}

/// The message that carries an owner's answer or bounce back.
pub fn pack(outcome: Result<Answer, RouteError>) -> Message {
    match outcome {
        Ok(Answer { receipt, content }) => {
            Message { head: Outcome(Ok(receipt)).encode().into(), content }
        }
        Err(route_error) => Message::bare(Outcome(Err(route_error)).encode()),
    }
}

pub fn unpack(Message { head, content }: Message) -> Result<Answer, RouteError> {
    let receipt = Outcome::decode(&head).map_err(|_| RouteError::Unanswered)?.0?;
    Ok(Answer { receipt, content })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn junk_and_mutations_never_panic(junk: Vec<u8>, at: prop::sample::Index, byte: u8) {
            let (head, framing) = ("GET / HTTP/1.1\r\n\r\n".into(), Framing::Length(7));
            let machine = "vole".parse().unwrap();
            let ticket = Ticket { id: TraceId(1), machine, port: None, credential: Credential::None, head, framing };
            let route_error = pack(Err(RouteError::Moved(None))).head;
            for mut bytes in [ticket.encode(), route_error.into(), [&[1, 0], &junk[..]].concat()] {
                *at.get_mut(&mut bytes) = byte;
                drop((Ticket::decode(&bytes), unpack(Message::bare(bytes))));
            }
        }
    }

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<Ticket>("forwarded-request", Kept::Sent);
        check_format::<Outcome>("forwarded-answer", Kept::Sent);
    }
}

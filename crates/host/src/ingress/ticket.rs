//! What the host that a client reached tells a machine's owner, and how the owner says no.

use http::{HeaderMap, HeaderName, HeaderValue, Response};
use roost_model::codec::Format;
use roost_model::{Name, TraceId};
use roost_node::Bounce;
use roost_wire::Body;
use serde::{Deserialize, Serialize};

pub const TICKET: HeaderName = HeaderName::from_static("roost-ticket");
const BOUNCE: HeaderName = HeaderName::from_static("roost-bounce");

/// What was settled about a request when it arrived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ticket {
    pub id: TraceId,
    pub machine: Name,
    /// None is the machine's default port.
    pub port: Option<u16>,
    /// It had no good token. The replica that called the machine public may be out of date.
    pub public_only: bool,
}

impl Format for Ticket {
    const NAME: &'static str = "a forwarded request's ticket";
    const VERSION: u8 = 1;
}

impl Ticket {
    pub fn put(&self, headers: &mut HeaderMap) {
        headers.insert(TICKET, to_header(self));
    }

    pub fn take(headers: &mut HeaderMap) -> Option<Self> {
        from_header(&headers.remove(TICKET)?)
    }
}

#[derive(Serialize, Deserialize)]
struct Bounced(Bounce);

impl Format for Bounced {
    const NAME: &'static str = "a bounce";
    const VERSION: u8 = 1;
}

/// The answer that carries `bounce` back. It has no body, so it arrives whole or not at all.
pub fn bounced(bounce: Bounce) -> Response<Body> {
    let mut response = Response::default();
    response.headers_mut().insert(BOUNCE, to_header(&Bounced(bounce)));
    response
}

/// The bounce in an owner's answer, unless that is the guest's.
pub fn bounce_in(headers: &HeaderMap) -> Option<Bounce> {
    let bounced: Option<Bounced> = from_header(headers.get(BOUNCE)?);
    Some(bounced.map_or(Bounce::Unanswered, |bounced| bounced.0))
}

fn to_header(value: &impl Format) -> HeaderValue {
    hex::encode(value.encode()).try_into().expect("hex digits are fit for a header")
}

fn from_header<T: Format>(header: &HeaderValue) -> Option<T> {
    T::decode(&hex::decode(header).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_ticket_arrives_whole_and_junk_is_never_a_guests_answer(
            id: u64,
            port: Option<u16>,
            public_only: bool,
            junk in "(01)?[0-9a-g]{0,40}",
        ) {
            let ticket = Ticket { id: TraceId(id), machine: "vole".parse().unwrap(), port, public_only };
            let mut headers = HeaderMap::new();
            ticket.put(&mut headers);
            prop_assert_eq!(Ticket::take(&mut headers), Some(ticket));
            headers.insert(TICKET, junk.parse().unwrap());
            headers.insert(BOUNCE, junk.parse().unwrap());
            Ticket::take(&mut headers);
            prop_assert!(bounce_in(&headers).is_some());
        }
    }
}

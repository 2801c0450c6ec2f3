//! Tunnels, each of which is one TCP connection between a client and a guest.
//!
//! ```text
//! client ── WebSocket ──► any host ── a request and its response ──► owner ── TCP ──► guest
//! ```
//!
//! Between hosts a tunnel is a request like any other. So it wakes its machine, and each piece of the
//! guest's passes the lease. The client's leg is a WebSocket, since load balancers pass nothing else, and
//! since its messages can tell the end of one direction from a break.

use bytes::Bytes;
use futures::future::join;
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use http::{HeaderMap, StatusCode};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use roost_listener::SEND_BUFFERS;
use roost_node::{Conditions, Credential};
use roost_peer::{Broken, Content, ContentStream, Piece};
use roost_types::{Code, Instant, Name, Result, TraceId};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};

use super::forward::{Framing, GuestResponse, RequestHead};
use super::grant::{self, Basis, Grant};
use super::{Ingress, RoutedRequest, agent, deadline_of_request, headers, response};
use crate::auth::Source;
use crate::tuning::{
    CLIENT_STALL_TIMEOUT, MAX_TUNNEL_MESSAGE_BYTES, TUNNEL_PING_INTERVAL, TUNNEL_READ_BYTES,
    UPSTREAM_BYTES,
};

const BROKEN: &str = "the guest reset it, the machine was moved or stopped, or the token has ended";
/// The first of these ends the client's data, and the second says that the client has closed.
const END: Piece = Piece::Trailers(Bytes::from_static(b"\r\n"));

/// Where in a guest a tunnel leads.
#[derive(Clone, Copy)]
pub enum Destination {
    /// None is the machine's default port.
    Port(Option<u16>),
    /// An SSH server, which the agent starts for this tunnel.
    Ssh,
}

/// A tunnel that has reached its guest, and waits for its client's connection.
pub struct Tunnel {
    /// Those that come with any answer of a guest's.
    pub headers: HeaderMap,
    /// If this is dropped before [`END`], the guest gets a reset.
    to_guest: mpsc::Sender<Piece>,
    from_guest: ContentStream,
}

impl Ingress {
    /// Wakes `machine` and connects to it. The tunnel ends with its `token`, if that can end.
    pub async fn open_tunnel(
        &self,
        machine: &Name,
        destination: Destination,
        (credential, token): (Credential, Option<Source>),
        conditions: Conditions,
        arrived: Instant,
    ) -> Result<Tunnel> {
        self.node.check_pace()?;
        let guard = self.in_flight.acquire(machine, self.node.standing_at(machine, credential))?;
        let grant = token.map(|token| Grant::new(&self.env, &self.node, Basis::Secret(token)));
        let (to_guest, sent) = mpsc::channel(1);
        let sent = stream::try_unfold(sent, async |mut sent| {
            Ok(Some((sent.recv().await.ok_or(Broken)?, sent)))
        });
        let (port, bytes) = match destination {
            Destination::Port(port) => (port, Bytes::new()),
            Destination::Ssh => (agent::PORT, agent::SSH_REQUEST.into()),
        };
        let id = TraceId::current().unwrap_or_else(|| TraceId(self.env.random()));
        let (framing, deadline) = (Framing::Tunnel, deadline_of_request(&self.env, arrived));
        let head = RequestHead {
            id,
            machine: machine.clone(),
            port,
            credential,
            bytes,
            framing,
            conditions,
        };
        let body = grant::limit(grant.as_deref(), Content::Stream(sent.boxed())).into();
        let mut routed = RoutedRequest {
            ingress: self,
            head,
            body,
            client: None,
            is_safe: true,
            has_heard_host: false,
            deadline,
        };
        let GuestResponse { head, content } =
            self.node.dispatch(machine, deadline, &mut routed).await?;
        // An owner has not been told of the conditions before format 8.
        conditions.check_epoch(head.epoch)?;
        check_accepted(machine, &head.bytes)?;
        let (waited, mut headers) = (self.note_answer(machine, &head, arrived), HeaderMap::new());
        response::add_own_headers(&mut headers, &head, waited);
        let from_guest = guard.attach_to(grant::limit(grant.as_deref(), content).into_stream());
        Ok(Tunnel { headers, to_guest, from_guest })
    }
}

/// Only an agent can refuse a tunnel that has reached it.
fn check_accepted(machine: &Name, head: &Bytes) -> Result<()> {
    match headers::read_response_head(head).map(|(status, _)| status) {
        Some(StatusCode::SWITCHING_PROTOCOLS) => Ok(()),
        Some(StatusCode::NOT_IMPLEMENTED) => Err(Code::Unprocessable.because(format!(
            "the agent of {machine} is from an image that has no SSH server; `roost ssh` brings one"
        ))),
        _ => Err(Code::Overloaded.because(format!(
            "{machine} cannot start another SSH server: it has too many, or is out of memory or processes"
        ))),
    }
}

impl Tunnel {
    /// Carries bytes both ways, once the `client` has been sent its 101.
    pub async fn carry(self, client: OnUpgrade) {
        let Self { to_guest, mut from_guest, .. } = self;
        let Ok(client) = client.await else { return };
        let limits = WebSocketConfig::default()
            .read_buffer_size(TUNNEL_READ_BYTES)
            .max_frame_size(Some(MAX_TUNNEL_MESSAGE_BYTES))
            .max_message_size(Some(MAX_TUNNEL_MESSAGE_BYTES));
        let socket =
            WebSocketStream::from_raw_socket(TokioIo::new(client), Role::Server, Some(limits));
        let (mut to_client, mut from_client) = socket.await.split();
        let account = SEND_BUFFERS.open_account();
        let mut has_data_ended = false;
        // Each gives whether the client has closed the tunnel, and awaits the host's word on it.
        let inward = async {
            while let Some(Ok(message)) = from_client.next().await {
                let _charge = account.charge(2 * message.len());
                // A guest that takes no more may still have something to say, so no failure ends this.
                match message {
                    Message::Binary(_) | Message::Text(_) if !has_data_ended => {
                        has_data_ended = message.is_empty();
                        let piece =
                            if has_data_ended { END } else { Piece::Data(message.into_data()) };
                        drop(to_guest.send(piece).await);
                    }
                    Message::Close(_) => return true,
                    _ => {}
                }
            }
            false
        };
        let mut end = None;
        let outward = async {
            while end.is_none() {
                let message = next_message(&mut from_guest).await;
                let _charge = account.charge(message.len() + UPSTREAM_BYTES);
                if let Message::Close(Some(frame)) = &message {
                    (end, from_guest) = (Some(frame.code), stream::empty().boxed());
                }
                if to_client.send(message).await.is_err() {
                    return false;
                }
            }
            // A client that is behind with reading may still be sending. If the socket were closed now,
            // that would reset it, and drop the end of what the client has to read.
            sleep(CLIENT_STALL_TIMEOUT).await;
            false
        };
        let both = async {
            tokio::select! {
                has_closed = inward => has_closed,
                has_closed = outward => has_closed,
            }
        };
        if account.unless_cut(both).await != Some(true) {
            return;
        }
        // The library has queued an echo of the close, which would pass for success. So it leaves only once
        // the guest has all, and otherwise the connection ends without it.
        let is_whole = match end {
            Some(code) => code == CloseCode::Normal,
            None => deliver_rest(to_guest, from_guest).await,
        };
        if is_whole {
            let _ = timeout(CLIENT_STALL_TIMEOUT, to_client.flush()).await;
        }
    }
}

/// Returns whether the guest takes all that a client sent before it closed.
async fn deliver_rest(to_guest: mpsc::Sender<Piece>, from_guest: ContentStream) -> bool {
    // If the data has ended already, the owner reads only the first.
    let closing = async { (to_guest.send(END).await, to_guest.send(END).await) };
    let ending = join(closing, from_guest.try_for_each(async |_| Ok(())));
    matches!(timeout(CLIENT_STALL_TIMEOUT, ending).await, Ok((_, Ok(()))))
}

async fn next_message(from_guest: &mut ContentStream) -> Message {
    let close =
        |code, why: &'static str| Message::Close(Some(CloseFrame { code, reason: why.into() }));
    match timeout(TUNNEL_PING_INTERVAL, from_guest.try_next()).await {
        Err(_) => Message::Ping(Bytes::new()),
        Ok(Ok(Some(Piece::Data(bytes)))) => Message::Binary(bytes),
        Ok(Ok(None)) => close(CloseCode::Normal, ""),
        Ok(_) => close(CloseCode::Error, BROKEN),
    }
}

//! What a machine's owner does with a request: it wakes the machine, sends the request to the
//! guest, and returns the response.
//!
//! The lease is checked after the guest has produced each part of a response and before that part
//! leaves. So a host that has lost its lease, or the machine, sends nothing more for it.

use std::convert::Infallible;
use std::fmt::Display;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use roost_driver::GuestError;
use roost_listener::guessing::{Delivery, Hearer, Unanswered};
use roost_node::{Access, Permit, QueueTicket, RouteError, Standing, Wake};
use roost_peer::{Broken, Content, Piece, RECEIPT_AHEAD, Receipt, Recipient, RequestBody};
use roost_types::tuning::RETRY_INTERVAL;
use roost_types::{Code, Env, Instant};

use super::forward::{Framing, GuestResponse, RequestHead, ResponseHead};
use super::guest_connection::{Failure, GuestConnection, UploadState};
use super::http1::{Head, Rest};
use super::kept::{KeptConnections, Kind};
use super::lanes::lane_of;
use super::{Ingress, agent, grant};
use crate::tuning::{
    CONFIRM_TIMEOUT, FINISH_STREAMS_FOR, MAX_CONNECT_BACKOFF, MIN_CONNECT_BACKOFF,
};

/// Gets the guest's response to a request, if this host owns the machine. A request that a peer has
/// forwarded comes with a `receipt`. One that may be for a command's output comes with its `recipient`.
pub async fn call_guest(
    ingress: &Ingress,
    request: &RequestHead,
    body: &RequestBody,
    deadline: Instant,
    receipt: Option<Receipt<'_>>,
    recipient: Option<Arc<dyn Recipient>>,
) -> Result<GuestResponse, RouteError> {
    let Ingress { env, node, .. } = ingress;
    let RequestHead { port, credential, conditions, .. } = *request;
    // A public port is open only to HTTP.
    let (wakes, needs_token) = (agent::wakes(request), request.framing == Framing::Tunnel);
    let access = Access { deadline, port, credential, wakes, needs_token, conditions };
    let mut permit = node.admit(&request.machine, access).await?;
    if super::usage::is_asked_for(request) {
        permit.mark_as_no_activity();
    }
    // The time for which it has waited for wakes after its first is not the guest's.
    let (admitted, first_wait) = (env.now(), permit.wake_time());
    let (mut wake_time, mut first_wake) = (Duration::ZERO, None);
    let mut pause = MIN_CONNECT_BACKOFF;
    let visit =
        Visit { ingress, request, body, deadline, receipt, recipient: recipient.as_deref() };
    let (mut connection, head) = loop {
        let (head, mut ticket);
        (head, permit, ticket) = await_turn(visit, permit).await?;
        wake_time += permit.wake_time();
        let (code, why) = match send_request(visit, &head, &permit, &mut ticket, false).await? {
            Ok(sent) => break sent,
            Err(Setback::Crossed) => {
                match Box::pin(send_request(visit, &head, &permit, &mut ticket, true)).await {
                    Ok(Ok(sent)) => break sent,
                    // No error may now say that it has had no effect.
                    _ => return Err(hung_up()),
                }
            }
            Err(Setback::NotListening(code, why)) => (code, why),
        };
        // Only this loop tries again, since only here is it known what the request has waited for.
        if env.now() + 2 * pause >= deadline || !body.is_intact() {
            let why = format!("the guest takes no connection: {why}");
            return Err(RouteError::Failed(code.because(why)));
        }
        first_wake = first_wake.or(Some(permit.wake()).filter(|wake| *wake != Wake::None));
        // The guest may have crashed, and then the next permit is for its successor.
        let suspension = permit.suspension();
        drop((ticket, permit));
        env.sleep(pause).await;
        suspension.check_retry(Code::Unavailable)?;
        pause = MAX_CONNECT_BACKOFF.min(2 * pause);
        permit = node.admit(&request.machine, access).await?;
    };
    set_patience(&mut permit, request, &head)?;
    tracing::debug!(request = %request.id, machine = %request.machine, "the guest answered");
    let delivery = recipient
        .filter(|_| agent::hears_doubt(request.port, &head))
        .map(|it| Delivery::new(it, agent::hears_confirmations(request.port, &head)));
    let head = ResponseHead {
        bytes: head.bytes,
        host: permit.host().clone(),
        epoch: permit.epoch(),
        wake: first_wake.unwrap_or_else(|| permit.wake()),
        wake_time,
        guest_time: (env.now() - admitted).saturating_sub(wake_time - first_wait),
    };
    let whole = if connection.is_owed_body() { None } else { connection.take_whole() };
    let kind = Kind::of(request, &permit);
    let content = match whole {
        Some(body) => {
            put_back(env, &permit, kind, connection);
            Content::Whole(body)
        }
        None => {
            let (env, connection) = (env.clone(), Some(connection));
            let (has_ended, is_commands) = (false, agent::reads_command(request));
            let rest =
                ResponseStream { env, permit, kind, connection, delivery, has_ended, is_commands };
            Content::Stream(stream::try_unfold(rest, ResponseStream::next).boxed())
        }
    };
    Ok(GuestResponse { head, content })
}

fn put_back(env: &Env, permit: &Permit, kind: Kind, connection: GuestConnection) {
    permit.attachment::<KeptConnections>().put(env, permit, kind, connection);
}

/// Says for how long a suspend or a move is to wait for the response that has this `head`.
fn set_patience(permit: &mut Permit, request: &RequestHead, head: &Head) -> Result<(), RouteError> {
    match head.switches {
        Some(true) if request.framing == Framing::WebSocket => permit.mark_long_lived(),
        Some(_) if request.framing == Framing::Tunnel => permit.mark_long_lived(),
        Some(_) => return Err(interrupted("the guest switched protocols unasked")),
        None if matches!(head.rest, Rest::Bytes(_)) => {}
        // A client of the agent can attach again, and often stays for hours.
        None if request.port == agent::PORT => permit.hold_moves_up_for(Duration::ZERO),
        None => permit.hold_moves_up_for(FINISH_STREAMS_FOR),
    }
    Ok(())
}

/// Why a request is to be sent to its guest again.
enum Setback {
    /// The guest took no connection, so the request has not reached it.
    NotListening(Code, String),
    /// It is a GET or a HEAD, and may have crossed its server's close of a kept connection.
    Crossed,
}

/// A request at its machine's owner.
#[derive(Clone, Copy)]
struct Visit<'a> {
    ingress: &'a Ingress,
    request: &'a RequestHead,
    body: &'a RequestBody,
    deadline: Instant,
    receipt: Option<Receipt<'a>>,
    recipient: Option<&'a dyn Recipient>,
}

/// Waits for the request's turn at the guest, and gives the head to send. That may have to wait for the
/// bucket, so it is made before the request takes a place.
async fn await_turn(
    Visit { ingress, request, deadline, .. }: Visit<'_>,
    permit: Permit,
) -> Result<(Bytes, Permit, QueueTicket), RouteError> {
    let mut head = head_for_guest(ingress, request, &permit, deadline).await?;
    let (node, made_for) = (&ingress.node, (permit.life(), permit.epoch()));
    let (permit, ticket) = node.await_turn(&request.machine, permit, lane_of(request)).await?;
    if made_for != (permit.life(), permit.epoch()) {
        head = head_for_guest(ingress, request, &permit, deadline).await?;
    }
    Ok((head, permit, ticket))
}

/// A request's head, with its machine's environment if it takes that.
async fn head_for_guest(
    ingress: &Ingress,
    request: &RequestHead,
    permit: &Permit,
    deadline: Instant,
) -> Result<Bytes, RouteError> {
    if !agent::takes_environment(request, permit) {
        return Ok(request.bytes.clone());
    }
    let head = agent::with_environment(request, permit, &ingress.keyring);
    let head = Box::pin(ingress.env.timeout_at(deadline, head));
    head.await.map_err(|_| too_late())?.map_err(RouteError::Failed)
}

/// Sends the request, and returns the response head and its connection. The lease has been checked
/// for all that the connection has read.
async fn send_request(
    Visit { ingress, request, body, deadline, receipt, recipient }: Visit<'_>,
    head: &Bytes,
    permit: &Permit,
    ticket: &mut QueueTicket,
    needs_new: bool,
) -> Result<Result<(GuestConnection, Head), Setback>, RouteError> {
    let (env, connections) = (&ingress.env, permit.attachment::<KeptConnections>());
    let kind = Kind::of(request, permit);
    loop {
        if permit.standing() == Standing::Stranger && permit.guest().is_crowded() {
            return Ok(Err(Setback::NotListening(
                Code::Unavailable,
                "too many connections".into(),
            )));
        }
        let taking = env.timeout_at(deadline, connections.take(env, permit, kind, needs_new));
        let (mut connection, is_new) = match taking.await.map_err(|_| too_late())? {
            Ok(taken) => taken,
            Err(error @ GuestError::NoSuchPort(_)) if request.framing == Framing::Tunnel => {
                return Ok(Err(Setback::NotListening(Code::PortClosed, error.to_string())));
            }
            Err(error) => {
                return Ok(Err(Setback::NotListening(Code::Unavailable, error.to_string())));
            }
        };
        ticket.mark_delivered();
        let mut head = head.clone();
        if recipient.is_some() {
            head = agent::offering_confirmations(&head);
        }
        let within = deadline - env.now();
        if within.is_zero() {
            return Err(too_late());
        }
        let (is_unread, opened) = (connection.is_unread(), connection.opened);
        let _unanswered = Unanswered { recipient, reset: connection.resetter() };
        let answered = async {
            let head = connection.send(head, request.framing, body.offer(), within).await?;
            permit.cleared().await.map(|()| head).map_err(|_| Failure::Unanswered)
        };
        let outcome = tokio::select! {
            biased;
            outcome = answered => outcome,
            () = permit.closed() => Err(Failure::Unanswered),
            // This host is well, so these must not look like its own failure to answer.
            () = permit.made_private() => return Err(RouteError::Failed(grant::ended())),
            () = permit.expired(&is_unread) => return Err(interrupted("the guest did not answer in time, and may be waiting for the bucket")),
            () = permit.evicted(ticket) => return Err(interrupted("the guest's volume is waiting for the bucket")),
            never = send_receipt(env, receipt, deadline, &is_unread) => match never {},
            never = connections.make_way(env, opened), if is_new && kind.is_private() => match never {},
        };
        if !matches!(outcome, Err(Failure::NotDelivered | Failure::Unanswered)) {
            ticket.mark_answered();
        }
        match outcome {
            Ok(head) => return Ok(Ok((connection, head))),
            Err(Failure::NotDelivered) if !is_new => {}
            Err(Failure::NotDelivered) => {
                return Ok(Err(Setback::NotListening(Code::Unavailable, "it hung up".into())));
            }
            Err(Failure::HungUp) if has_hung_up_by_choice(permit) => {
                let may_repeat = !is_new && request.is_safe() && body.is_intact();
                return if may_repeat { Ok(Err(Setback::Crossed)) } else { Err(hung_up()) };
            }
            Err(Failure::HungUp | Failure::Unanswered) => return Err(permit.unanswered()),
            Err(Failure::InvalidResponse(why)) => return Err(interrupted(why)),
        }
    }
}

/// Whether it is a server that has ended a connection, and not the end of its guest. A probe does so only by dying.
fn has_hung_up_by_choice(permit: &Permit) -> bool {
    permit.guest().runs_any_server() && permit.closed().now_or_never().is_none()
}

/// Sends the `receipt` for a request that is slow to be answered, once the guest has read it.
async fn send_receipt(
    env: &Env,
    receipt: Option<Receipt<'_>>,
    deadline: Instant,
    is_unread: impl Fn() -> bool,
) -> Infallible {
    if let Some(receipt) = receipt {
        env.sleep_until(deadline - RECEIPT_AHEAD).await;
        while is_unread() {
            env.sleep(RETRY_INTERVAL).await;
        }
        receipt.send();
    }
    pending().await
}

fn too_late() -> RouteError {
    RouteError::Failed(Code::Unavailable.because("the guest could not be reached in time"))
}

fn hung_up() -> RouteError {
    interrupted("the guest closed the connection without an answer")
}

fn interrupted(why: impl Display) -> RouteError {
    RouteError::Failed(Code::Interrupted.because(why))
}

/// Lets an upload go on after its response, and succeeds if the guest takes all of it.
async fn finish_upload(
    permit: &mut Permit,
    connection: &mut GuestConnection,
) -> Result<(), Broken> {
    loop {
        let state = tokio::select! {
            biased;
            () = permit.made_private() => return Err(Broken),
            state = connection.follow_upload() => state,
            () = permit.closed() => return Err(Broken),
        };
        match state {
            UploadState::Whole => return Ok(()),
            UploadState::Cut => return Err(Broken),
            _ => permit.set_silent(state == UploadState::Silent),
        }
    }
}

/// The rest of a response. While it lives, the machine stays awake.
struct ResponseStream {
    env: Env,
    permit: Permit,
    kind: Kind,
    connection: Option<GuestConnection>,
    /// Whether the response has ended ahead of the request's body, or of its own confirmation.
    has_ended: bool,
    delivery: Option<Delivery>,
    /// Whether it is a command's output.
    is_commands: bool,
}

impl Drop for ResponseStream {
    fn drop(&mut self) {
        let Some(mut connection) = self.connection.take() else { return };
        self.delivery.iter().for_each(|it| it.abandon(&mut connection));
        // A command's wait for its reader begins when this closes, and in an outage no reader can come back.
        if self.is_commands
            && let Some(outage) = self.permit.rest_of_outage()
        {
            self.env.spawn(outage.map(move |()| drop(connection)));
        }
    }
}

impl ResponseStream {
    async fn next(mut self) -> Result<Option<(Piece, Self)>, Broken> {
        let Some(connection) = &mut self.connection else { return Ok(None) };
        if self.has_ended && self.delivery.is_some() {
            self.finish_delivery().await;
            return Ok(None);
        }
        if self.has_ended {
            finish_upload(&mut self.permit, connection).await?;
        }
        let mut piece = loop {
            let report =
                OptionFuture::from(self.delivery.as_mut().map(|it| it.next_report(&self.env)));
            tokio::select! {
                biased;
                // The host that the client came to looks for this too, but its replica may lag.
                () = self.permit.made_private() => return Err(Broken),
                Some(Some(report)) = report => {
                    self.delivery.iter().for_each(|it| it.pass_on(report, connection));
                }
                piece = connection.next() => break piece?,
                () = self.permit.closed() => return Err(Broken),
            }
        };
        let has_more_to_do = self.delivery.is_some() || connection.is_owed_body();
        let goes_on = !self.has_ended && connection.is_done() && has_more_to_do;
        if goes_on && piece.is_none() {
            (piece, self.has_ended) = (Some(Piece::Data(Bytes::new())), true);
        }
        // The connection is returned now, because a reader that knows the length will not ask for
        // the end.
        if let Some(connection) = self.connection.take_if(|it| it.is_done() && !goes_on) {
            put_back(&self.env, &self.permit, self.kind, connection);
        }
        self.cleared().await?;
        self.delivery.iter_mut().for_each(|it| it.note_piece(piece.as_ref()));
        Ok(piece.map(|piece| (piece, self)))
    }

    /// Keeps the connection until the end of a command's output has been confirmed, since nothing
    /// more can be said about that once it is in the pool. The client does not wait for this.
    async fn finish_delivery(mut self) {
        let Some(delivery) = &mut self.delivery else { return };
        let Some(connection) = &mut self.connection else { return };
        loop {
            tokio::select! {
                biased;
                report = delivery.next_report(&self.env) => match report {
                    Some(report) => delivery.pass_on(report, connection),
                    None => break,
                },
                () = self.permit.closed() => break connection.send_doubt(),
            }
        }
        let Some(connection) = self.connection.take() else { return };
        put_back(&self.env, &self.permit, self.kind, connection);
    }

    /// Waits until a piece may leave. A command goes on writing meanwhile, and is told if that lasts.
    async fn cleared(&mut self) -> Result<(), Broken> {
        let mut cleared = pin!(self.permit.cleared().map_err(|_| Broken));
        if let Some(connection) = self.connection.as_mut().filter(|_| self.delivery.is_some()) {
            match self.env.timeout(CONFIRM_TIMEOUT, &mut cleared).await {
                Ok(outcome) => return outcome,
                Err(_) => connection.send_doubt(),
            }
        }
        cleared.await
    }
}

//! Takes the host's connections, and turns requests into calls and their outcomes into answers.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http::header::{AUTHORIZATION, CONNECTION, CONTENT_LENGTH, CONTENT_TYPE};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method, Request, Response, StatusCode};
use http_body::Frame;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use roost_init::protocol::HOST;
use roost_types::Pairs;
use roost_types::tuning::SHORT_PAUSE;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::commands::Commands;
use crate::connection::{Connection, Socket};
use crate::files::attempts::{self, Ticket};
use crate::files::copies::Copies;
use crate::files::transfer::Access;
use crate::files::watch::{self, Watchers};
use crate::files::{self, transfer};
use crate::guessing::Reports;
use crate::messages::{Messages, malformed};
use crate::protocol::filesystem::{ATTEMPT_HEADER, PLACE_HEADER, Transfer, Watched, exactly};
use crate::protocol::process::{Event, EventMessage, Select, SendInput, Start, StreamInput};
use crate::protocol::{
    BASE64, Code, ENVIRONMENT_HEADER, Empty, Envelopes, FORGET_PATH, LIFE_HEADER, RpcError,
    STREAM_TYPE, envelope, last_envelope, parse,
};
use crate::spool::Room;
use crate::ssh;
use crate::tuning::{
    KEEPALIVE_S, KEPT_PARTS, RESERVE_PARTS, TRANSIT_PARTS, WIDE_CONNECTION_BYTES, WIDE_PARTS,
    max_transfers,
};
use crate::window::{Places, Window, pace};
use roost_init::accounts::{Accounts, User};

pub type Answer = Response<UnsyncBoxBody<Bytes, io::Error>>;

const JSON_TYPE: &str = "application/json";
const STREAM_INPUT: &str = "/process.Process/StreamInput";

struct Agent {
    places: Places,
    /// It has a permit for each transfer that may begin.
    transfers: Arc<Semaphore>,
    /// The room for what is on its way through the agent.
    transit: Room,
    messages: Messages,
    commands: Commands,
    watchers: Watchers,
    copies: Copies,
}

/// Answers the host within about `reserve_bytes` of memory, and hangs up on anyone else.
pub async fn serve(listener: TcpListener, reserve_bytes: usize) -> Infallible {
    // Any other directory may have been removed, or be kept in memory.
    let agent = Arc::new(Agent::new(reserve_bytes, "/".as_ref()));
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            tokio::time::sleep(SHORT_PAUSE).await;
            continue;
        };
        // Whoever may call the agent is root. A process in the guest cannot connect from the host's
        // address unless it is root already.
        if peer.ip() != HOST {
            continue;
        }
        drop(stream.set_nodelay(true));
        tokio::spawn(agent.clone().converse(stream));
    }
}

impl Agent {
    /// What does not fit in memory is kept in `directory`.
    fn new(reserve_bytes: usize, directory: &Path) -> Self {
        let bytes = |parts| reserve_bytes / RESERVE_PARTS * parts;
        let [kept, transit] = [KEPT_PARTS, TRANSIT_PARTS].map(|it| Room::new(bytes(it), directory));
        Self {
            places: Places::new((bytes(WIDE_PARTS) / WIDE_CONNECTION_BYTES).max(1)),
            transfers: Semaphore::new(max_transfers(reserve_bytes)).into(),
            messages: Messages::new(transit.clone()),
            transit,
            commands: Commands::new(kept.clone()),
            watchers: Watchers::new(kept),
            copies: Copies::default(),
        }
    }

    async fn converse(self: Arc<Self>, stream: TcpStream) {
        let connection = Connection::new(Reports::default(), self.places.window());
        // At an error hyper writes nothing, and lets go of the connection.
        let service = service_fn(async |request: Request<Incoming>| {
            // A request that a client has written itself has no such header, and comes in no tunnel.
            if request.uri().path() != "/ssh" || !request.headers().contains_key(ENVIRONMENT_HEADER)
            {
                return Ok(self.answer(request, &connection).await);
            }
            match ssh::hand_over(&stream, environment(request.headers())) {
                Ok(()) => Err(io::Error::other("an SSH server has the connection")),
                Err(error) => Ok(last(refusal(
                    &request.into_parts().0,
                    Code::ResourceExhausted.because(error),
                ))),
            }
        });
        let (http, reset) = (hyper::server::conn::http1::Builder::new(), &connection.reports.reset);
        let socket = TokioIo::new(Socket(&stream, &connection));
        tokio::select! {
            biased;
            never = reset.watch(|| connection.progress(&stream)) => match never {},
            never = connection.window.tend(&stream) => match never {},
            _ = http.serve_connection(socket, service).without_shutdown() => {}
        }
        // A socket that the other end has only closed still has a peer.
        if stream.peer_addr().is_err() {
            reset.set();
        }
        reset.close();
    }

    async fn answer(&self, request: Request<Incoming>, connection: &Connection) -> Answer {
        let (head, body) = request.into_parts();
        let transfer =
            is_transfer(head.uri.path()).then(|| self.transfers.clone().try_acquire_owned());
        let Ok(transfer) = transfer.transpose() else {
            let why = "the machine has as many transfers under way as its memory allows";
            return last(refusal(&head, Code::ResourceExhausted.because(why)));
        };
        let answer = match self.dispatch(&head, body, connection).await {
            Ok(answer) => answer,
            Err(error) if head.uri.path() == STREAM_INPUT => last(refusal(&head, error)),
            Err(error) => refusal(&head, error),
        };
        answer.map(|body| {
            // This keeps the permit until the answer has ended.
            let keep = move |error| (&transfer, error).1;
            body.map_err(keep).boxed_unsync()
        })
    }

    async fn dispatch(
        &self,
        head: &Parts,
        body: Incoming,
        connection: &Connection,
    ) -> Result<Answer, RpcError> {
        let place = head
            .headers
            .get(PLACE_HEADER)
            .and_then(|it| serde_urlencoded::from_bytes(it.as_bytes()).ok());
        let (headers, window) = (&head.headers, &connection.window);
        // Each kind of call is boxed, so that a connection holds the state of its own kind alone.
        match (&head.method, head.uri.path().rsplit_once('/')) {
            (&Method::GET, Some(("", "health"))) => Ok(with_status(204, Answer::default())),
            (&Method::GET, Some(("", "metrics"))) => {
                let usage = Box::pin(crate::usage::sample()).await;
                Ok(json(&usage.map_err(|error| RpcError::own("cannot measure the guest", error))?))
            }
            (&Method::GET | &Method::POST, Some(("", "files"))) => {
                self.copies
                    .in_turn(place, false, Box::pin(self.move_file(head, body, window)))
                    .await
            }
            (&Method::POST, Some(("/process.Process", call))) => {
                Box::pin(self.on_process(call, headers, body, connection)).await
            }
            (&Method::POST, Some(("/filesystem.Filesystem", call))) => {
                let calling = Box::pin(self.on_filesystem(call, headers, body, window));
                self.copies.in_turn(place, call == "ConfirmCopy", calling).await
            }
            (&Method::POST, _) if head.uri.path() == FORGET_PATH => {
                self.commands.forget();
                Ok(with_status(204, Answer::default()))
            }
            _ => Err(no_call(head.uri.path())),
        }
    }

    async fn on_process(
        &self,
        call: &str,
        headers: &HeaderMap,
        body: Incoming,
        connection: &Connection,
    ) -> Result<Answer, RpcError> {
        let (commands, reports) = (&self.commands, &connection.reports);
        let idle = || EventMessage { event: Event::Keepalive(Empty {}) };
        Ok(match call {
            "Start" | "StartOnce" => {
                let mut start: Start = self.only(body).await?;
                if let Some(once) = &mut start.once {
                    once.life = text(headers, LIFE_HEADER).and_then(|it| it.parse().ok());
                }
                let (user, environment) = (user(headers)?, environment(headers));
                let starting =
                    commands.start_once(start, &user, &environment, connection, deadline(headers));
                let events = starting.await?;
                reports.begin_stream(headers, streamed(headers, events, idle))
            }
            "Connect" => {
                let events =
                    commands.attach(self.only(body).await?, connection, deadline(headers)).await?;
                reports.begin_stream(headers, streamed(headers, events, idle))
            }
            "Acknowledge" => json(&commands.acknowledge(self.unary(body).await?)?),
            "List" => {
                let (length, pieces) =
                    commands.list(self.unary(body).await?, connection.window.clone());
                in_pieces(JSON_TYPE, length, pieces)
            }
            "Update" => json(&commands.resize(self.unary(body).await?)?),
            "SendSignal" => json(&commands.signal(self.unary(body).await?)?),
            "Kill" => json(&commands.kill(self.unary(body).await?).await?),
            "SendInput" => json(&self.send_input(body).await?),
            "CloseStdin" => json(&commands.close_input(self.unary(body).await?).await?),
            "StreamInput" => {
                self.stream_input(Envelopes::new(body)).await?;
                whole(STREAM_TYPE, [envelope(&Empty {}), last_envelope(None)].concat().into())
            }
            _ => return Err(no_call(call)),
        })
    }

    async fn send_input(&self, body: Incoming) -> Result<Empty, RpcError> {
        let (SendInput { process, place, .. }, bytes) =
            self.messages.receive_input(pieces_of(body)).await?;
        self.commands.feed(&process, place, &bytes).await
    }

    async fn stream_input(&self, mut messages: Envelopes<Incoming>) -> Result<(), RpcError> {
        let mut which = None;
        while let Some(pieces) = messages.next_in_pieces().await.map_err(malformed)? {
            let (message, bytes) = self.messages.receive_input(pieces).await?;
            match message {
                StreamInput::Start(Select { process, .. }) => which = Some(process),
                StreamInput::Data { .. } => {
                    let unnamed = || Code::InvalidArgument.because("the stream names no command");
                    self.commands.feed(which.as_ref().ok_or_else(unnamed)?, None, &bytes).await?;
                }
                StreamInput::Keepalive(_) => {}
            }
        }
        Ok(())
    }

    async fn on_filesystem(
        &self,
        call: &str,
        headers: &HeaderMap,
        body: Incoming,
        window: &Window,
    ) -> Result<Answer, RpcError> {
        let user = user(headers)?;
        Ok(match call {
            "Stat" => self.on_disk(files::stat, user, body).await?,
            "MakeDir" => self.on_disk(files::make_directory, user, body).await?,
            "Move" => self.on_disk(files::rename, user, body).await?,
            "ListDir" => {
                let (at, room) = (self.unary(body).await?, self.transit.clone());
                let listing = files::in_thread_pool(move || files::list(&user, at, &room)).await?;
                // Its pieces have one size, so only the connection's buffers can be widened for them.
                window.piece_bytes(listing.length());
                in_pieces(JSON_TYPE, listing.length(), listing.into_pieces())
            }
            "Remove" => {
                let (at, ticket) = (self.unary(body).await?, ticket(headers).await?);
                let remove = move || attempts::unless_void(ticket, || files::remove(&user, at));
                json(&files::in_thread_pool(remove).await?)
            }
            "ReadBatch" => {
                let answer = self.on_disk(files::batches::read, user, body).await?;
                window.widen();
                answer
            }
            "WriteBatch" => self.on_disk(files::batches::write, user, body).await?,
            // Roost's own. That it has come this far is the answer.
            "ConfirmCopy" => self.unary::<Empty>(body).await.map(|it| json(&it))?,
            "WatchDir" => {
                let changes = watch::follow(&self.watchers, &user, self.only(body).await?).await?;
                streamed(headers, changes, || Watched::Keepalive(Empty {}))
            }
            "CreateWatcher" => json(&self.watchers.create(&user, self.unary(body).await?).await?),
            "GetWatcherEvents" => {
                let changes = self.watchers.poll(&self.unary(body).await?).await?;
                let (length, pieces) = changes.into_answer(window.clone());
                in_pieces(JSON_TYPE, length, pieces)
            }
            "RemoveWatcher" => json(&self.watchers.remove(&self.unary(body).await?)?),
            _ => return Err(no_call(call)),
        })
    }

    async fn on_disk<Q: DeserializeOwned + Send + 'static, A: Serialize + 'static>(
        &self,
        call: fn(&User, Q) -> Result<A, RpcError>,
        user: User,
        body: Incoming,
    ) -> Result<Answer, RpcError> {
        let question = self.unary(body).await?;
        files::in_thread_pool(move || Ok(json(&call(&user, question)?))).await
    }

    async fn move_file(
        &self,
        head: &Parts,
        body: Incoming,
        window: &Window,
    ) -> Result<Answer, RpcError> {
        let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
        let Transfer { path, raw, username, mode, keep_owner } =
            query.map_err(|error| Code::InvalidArgument.because(error))?;
        let (user, window) = (user_named(username.as_deref())?, window.clone());
        let path = path.as_deref().map(|path| exactly(path, &raw));
        if head.method == Method::POST {
            let access = Access { mode, keep_owner, ticket: ticket(&head.headers).await? };
            let body = body.into_data_stream();
            return Ok(json(
                &transfer::upload(&user, path, access, &head.headers, body, window).await?,
            ));
        }
        let (length, pieces) = transfer::download(&user, path, &self.transit, window).await?;
        Ok(in_pieces("application/octet-stream", length, pieces))
    }

    /// The message of a call that is no stream.
    async fn unary<T: DeserializeOwned>(&self, body: Incoming) -> Result<T, RpcError> {
        self.messages.receive(pieces_of(body)).await
    }

    /// The one message of a call that is answered with a stream. The body is read to its end: only then
    /// is it noticed when the client goes away.
    async fn only<T: DeserializeOwned>(&self, body: Incoming) -> Result<T, RpcError> {
        let (mut messages, mut all) = (Envelopes::new(body), Vec::new());
        while all.len() < 2
            && let Some(pieces) = messages.next_in_pieces().await.map_err(malformed)?
        {
            all.push(self.messages.receive(pieces).await?);
        }
        let one = all.pop().filter(|_| all.is_empty());
        one.ok_or_else(|| Code::InvalidArgument.because("the call takes one message"))
    }
}

/// Whether a call may last for as long as its client or a command likes, and any number may be made.
/// The others are never refused for their number, since they are what ends those.
fn is_transfer(path: &str) -> bool {
    ["/files", "/process.Process/SendInput", STREAM_INPUT, "/filesystem.Filesystem/ListDir"]
        .contains(&path)
        || path.ends_with("Batch")
}

fn refusal(head: &Parts, error: RpcError) -> Answer {
    match head.headers.get(CONTENT_TYPE) {
        Some(kind) if kind == STREAM_TYPE => whole(STREAM_TYPE, last_envelope(Some(error))),
        _ => with_status(error.code.status(), json(&error)),
    }
}

/// hyper closes the connection on an unread body, so the host must not put it to another call.
fn last(mut answer: Answer) -> Answer {
    answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    answer
}

fn no_call(call: &str) -> RpcError {
    Code::Unimplemented.because(format!("Roost's agent does not support {call}"))
}

/// The SDKs name a user as if to log in, with no password.
fn user(headers: &HeaderMap) -> Result<User, RpcError> {
    let basic =
        headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Basic "));
    let login = basic.map(|basic| BASE64.decode(basic).unwrap_or_default());
    let login = login.as_deref().map(String::from_utf8_lossy);
    user_named(login.as_ref().and_then(|login| login.split(':').next()))
}

fn user_named(name: Option<&str>) -> Result<User, RpcError> {
    let unknown = || Code::Unauthenticated.because(format!("no user {:?}", name.unwrap_or("")));
    Accounts::read().user(name).ok_or_else(unknown)
}

fn environment(headers: &HeaderMap) -> Pairs {
    let json = headers.get(ENVIRONMENT_HEADER).and_then(|value| BASE64.decode(value).ok());
    json.and_then(|json| parse(&json).ok()).unwrap_or_default()
}

fn pieces_of(body: Incoming) -> impl Stream<Item = Result<Bytes, RpcError>> {
    body.into_data_stream().map_err(|error| Code::InvalidArgument.because(error))
}

async fn ticket(headers: &HeaderMap) -> Result<Option<Ticket>, RpcError> {
    Ok(attempts::admit(text(headers, ATTEMPT_HEADER).map(str::parse).transpose()?).await)
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

fn number(headers: &HeaderMap, name: &str) -> Option<u32> {
    text(headers, name)?.parse().ok().filter(|n| *n > 0)
}

fn deadline(headers: &HeaderMap) -> Option<Instant> {
    number(headers, "connect-timeout-ms")
        .map(|ms| Instant::now() + Duration::from_millis(ms.into()))
}

/// Sends `messages` until they end, fail, or outlast the client's timeout; and `idle` in silences.
fn streamed<T: Serialize + 'static>(
    headers: &HeaderMap,
    messages: impl Stream<Item = Result<T, RpcError>> + Send + 'static,
    idle: fn() -> T,
) -> Answer {
    let silence = Duration::from_secs(
        number(headers, "keepalive-ping-interval").unwrap_or(KEEPALIVE_S).into(),
    );
    let deadline = deadline(headers);
    let envelopes = stream::unfold(Some(messages.boxed()), move |messages| async move {
        let mut messages = messages?;
        let now = Instant::now();
        if deadline.is_some_and(|deadline| deadline <= now) {
            let late = Code::DeadlineExceeded.because("the client's timeout has passed");
            return Some((last_envelope(Some(late)), None));
        }
        let until = deadline.map_or(now + silence, |deadline| deadline.min(now + silence));
        Some(match timeout_at(until, messages.try_next()).await {
            Ok(Ok(Some(message))) => (envelope(&message), Some(messages)),
            Ok(ended) => (last_envelope(ended.err()), None),
            Err(_) => (envelope(&idle()), Some(messages)),
        })
    });
    typed(STREAM_TYPE, StreamBody::new(pace(envelopes.map(Ok)).map_ok(Frame::data)))
}

fn json(message: &impl Serialize) -> Answer {
    whole(JSON_TYPE, serde_json::to_vec(message).expect("a message is plain data").into())
}

fn whole(content_type: &'static str, bytes: Bytes) -> Answer {
    typed(content_type, Full::new(bytes).map_err(|never| match never {}))
}

fn in_pieces(
    content_type: &'static str,
    length: u64,
    pieces: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
) -> Answer {
    let mut answer = typed(content_type, StreamBody::new(pace(pieces).map_ok(Frame::data)));
    answer.headers_mut().insert(CONTENT_LENGTH, length.into());
    answer
}

fn typed(
    content_type: &'static str,
    body: impl http_body::Body<Data = Bytes, Error = io::Error> + Send + 'static,
) -> Answer {
    let mut answer = Response::new(body.boxed_unsync());
    answer.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    answer
}

fn with_status(status: u16, mut answer: Answer) -> Answer {
    *answer.status_mut() = StatusCode::from_u16(status).expect("it is a valid status");
    answer
}

#[cfg(test)]
mod tests;

//! Takes the host's connections, and turns requests into calls and their outcomes into answers.

use std::convert::Infallible;
use std::io;
use std::os::fd::AsRawFd;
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
use http_body_util::{BodyExt, Full, Limited, StreamBody};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use roost_init::protocol::HOST;
use roost_types::Pairs;
use roost_types::tuning::SHORT_PAUSE;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::time::{Instant, timeout_at};

use crate::commands::{Backlog, Commands, Pending};
use crate::connection::{Connection, Socket};
use crate::files::copies::Copies;
use crate::files::watch::{self, Watchers};
use crate::files::{self, transfer};
use crate::intake::Intake;
use crate::protocol::filesystem::{PLACE_HEADER, Transfer, Watched, exactly};
use crate::protocol::process::{Event, EventMessage, Select, SendInput, StreamInput};
use crate::protocol::{
    BASE64, Code, ENVIRONMENT_HEADER, Empty, Envelopes, MAX_MESSAGE_BYTES, RpcError, STREAM_TYPE,
    envelope, last_envelope, parse,
};
use crate::tuning::KEEPALIVE_S;
use roost_init::accounts::{Accounts, User};

pub type Answer = Response<UnsyncBoxBody<Bytes, io::Error>>;

const JSON_TYPE: &str = "application/json";

#[derive(Default)]
struct Agent {
    intake: Arc<Intake>,
    commands: Commands,
    backlog: Backlog,
    watchers: Watchers,
    copies: Copies,
}

/// Answers the host, and hangs up on anyone else.
pub async fn serve(listener: TcpListener) -> Infallible {
    let agent = Arc::new(Agent::default());
    loop {
        let Ok((mut stream, peer)) = listener.accept().await else {
            tokio::time::sleep(SHORT_PAUSE).await;
            continue;
        };
        // Whoever may call the agent is root. A process in the guest cannot connect from the host's
        // address unless it is root already.
        if peer.ip() != HOST {
            continue;
        }
        drop(stream.set_nodelay(true));
        let agent = agent.clone();
        tokio::spawn(async move {
            let connection = Connection::default();
            let service = service_fn(async |request| {
                Ok::<_, Infallible>(agent.answer(request, &connection).await)
            });
            let http = hyper::server::conn::http1::Builder::new();
            let descriptor = stream.as_raw_fd();
            let socket = TokioIo::new(Socket(&mut stream, &connection, &agent.intake));
            tokio::select! {
                biased;
                never = connection.reset.watch(|| connection.progress(descriptor)) => match never {},
                _ = http.serve_connection(socket, service).without_shutdown() => {}
            }
            // A socket that the other end has only closed still has a peer.
            if stream.peer_addr().is_err() {
                connection.reset.set();
            }
            connection.reset.close();
        });
    }
}

impl Agent {
    async fn answer(&self, request: Request<Incoming>, connection: &Connection) -> Answer {
        let (head, body) = request.into_parts();
        let place = head
            .headers
            .get(PLACE_HEADER)
            .and_then(|it| serde_urlencoded::from_bytes(it.as_bytes()).ok());
        let outcome = match (&head.method, head.uri.path().rsplit_once('/')) {
            (&Method::GET, Some(("", "health"))) => Ok(with_status(204, Answer::default())),
            (&Method::GET | &Method::POST, Some(("", "files"))) => {
                let moving = move_file(&head, body, &self.intake);
                self.copies.in_turn(place, self.intake.count(moving)).await
            }
            (&Method::POST, Some(("/process.Process", call))) => {
                self.on_process(call, &head.headers, body, connection).await
            }
            (&Method::POST, Some(("/filesystem.Filesystem", call))) => {
                self.copies.in_turn(place, self.on_filesystem(call, &head.headers, body)).await
            }
            _ => Err(no_call(head.uri.path())),
        };
        // hyper closes the connection on an unread body, so the host must not put it to another call.
        let is_last = outcome.is_err() && head.uri.path() == "/process.Process/StreamInput";
        let mut answer = outcome.unwrap_or_else(|error| match head.headers.get(CONTENT_TYPE) {
            Some(kind) if kind == STREAM_TYPE => whole(STREAM_TYPE, last_envelope(Some(error))),
            _ => with_status(error.code.status(), json(&error)),
        });
        if is_last {
            answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        answer
    }

    async fn on_process(
        &self,
        call: &str,
        headers: &HeaderMap,
        body: Incoming,
        connection: &Connection,
    ) -> Result<Answer, RpcError> {
        let (commands, reset) = (&self.commands, &connection.reset);
        let idle = || EventMessage { event: Event::Keepalive(Empty {}) };
        Ok(match call {
            "Start" => {
                let start = only(body).await?;
                let events =
                    commands.start(start, &user(headers)?, &environment(headers), reset)?;
                connection.begin_stream(headers, streamed(headers, events, idle))
            }
            "Connect" => {
                let events = commands.attach(only(body).await?, reset)?;
                connection.begin_stream(headers, streamed(headers, events, idle))
            }
            "Acknowledge" => json(&commands.acknowledge(unary(body).await?)?),
            "List" => unary::<Empty>(body).await.map(|_| json(&commands.list()))?,
            "Update" => json(&commands.resize(unary(body).await?)?),
            "SendSignal" => json(&commands.signal(unary(body).await?)?),
            "SendInput" => json(&self.intake.count(self.send_input(body)).await?),
            "CloseStdin" => json(&commands.close_input(unary(body).await?).await?),
            "StreamInput" => {
                self.intake.count(self.stream_input(Envelopes::new(body))).await?;
                whole(STREAM_TYPE, [envelope(&Empty {}), last_envelope(None)].concat().into())
            }
            _ => return Err(no_call(call)),
        })
    }

    async fn send_input(&self, body: Incoming) -> Result<Empty, RpcError> {
        let stated_bytes = http_body::Body::size_hint(&body).lower() as usize;
        let pieces = body.into_data_stream().map_err(|error| Code::InvalidArgument.because(error));
        let (SendInput { process, place, .. }, bytes) =
            self.backlog.receive(stated_bytes, pieces).await?;
        self.commands.feed(Pending { process, place, bytes }).await
    }

    async fn stream_input(&self, mut messages: Envelopes<Incoming>) -> Result<(), RpcError> {
        let mut which = None;
        while let Some((length, pieces)) = messages.next_in_pieces().await? {
            let (message, bytes) = self.backlog.receive(length, pieces).await?;
            match message {
                StreamInput::Start(Select { process, .. }) => which = Some(process),
                StreamInput::Data { .. } => {
                    let unnamed = || Code::InvalidArgument.because("the stream names no command");
                    let process = which.clone().ok_or_else(unnamed)?;
                    self.commands.feed(Pending { process, place: None, bytes }).await?;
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
    ) -> Result<Answer, RpcError> {
        let user = user(headers)?;
        Ok(match call {
            "Stat" => on_disk(files::stat, user, body).await?,
            "MakeDir" => on_disk(files::make_directory, user, body).await?,
            "Move" => on_disk(files::rename, user, body).await?,
            "ListDir" => {
                let at = unary(body).await?;
                let listing = files::in_thread_pool(move || files::list(&user, at)).await?;
                in_pieces(JSON_TYPE, listing.length(), self.intake.pace(listing.into_pieces()))
            }
            "Remove" => on_disk(files::remove, user, body).await?,
            // Roost's own. That it has come this far is the answer.
            "ConfirmCopy" => unary::<Empty>(body).await.map(|it| json(&it))?,
            "WatchDir" => {
                let changes = watch::follow(&self.watchers, &user, only(body).await?).await?;
                streamed(headers, changes, || Watched::Keepalive(Empty {}))
            }
            "CreateWatcher" => json(&self.watchers.create(&user, unary(body).await?).await?),
            "GetWatcherEvents" => json(&self.watchers.poll(&unary(body).await?)?),
            "RemoveWatcher" => json(&self.watchers.remove(&unary(body).await?)?),
            _ => return Err(no_call(call)),
        })
    }
}

async fn on_disk<Q: DeserializeOwned + Send + 'static, A: Serialize + 'static>(
    call: fn(&User, Q) -> Result<A, RpcError>,
    user: User,
    body: Incoming,
) -> Result<Answer, RpcError> {
    let question = unary(body).await?;
    files::in_thread_pool(move || Ok(json(&call(&user, question)?))).await
}

async fn move_file(head: &Parts, body: Incoming, intake: &Arc<Intake>) -> Result<Answer, RpcError> {
    let query = serde_urlencoded::from_str(head.uri.query().unwrap_or_default());
    let Transfer { path, raw, username, mode } =
        query.map_err(|error| Code::InvalidArgument.because(error))?;
    let user = user_named(username.as_deref())?;
    let path = path.as_deref().map(|path| exactly(path, &raw));
    if head.method == Method::POST {
        let written = transfer::upload(&user, path, mode, &head.headers, body.into_data_stream());
        return Ok(json(&written.await?));
    }
    let (length, pieces) = transfer::download(&user, path, intake.clone()).await?;
    Ok(in_pieces("application/octet-stream", length, intake.pace(pieces)))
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

/// The message of a call that is no stream.
async fn unary<T: DeserializeOwned>(body: Incoming) -> Result<T, RpcError> {
    let body = Limited::new(body, MAX_MESSAGE_BYTES).collect().await;
    parse(&body.map_err(|error| Code::InvalidArgument.because(error))?.to_bytes())
}

/// The one message of a call that is answered with a stream. The body is read to its end: only then
/// is it noticed when the client goes away.
async fn only<T: DeserializeOwned>(body: Incoming) -> Result<T, RpcError> {
    let mut messages = Envelopes::new(body);
    match (messages.next().await?, messages.next::<Empty>().await?) {
        (Some(message), None) => Ok(message),
        _ => Err(Code::InvalidArgument.because("the call takes one message")),
    }
}

/// Sends `messages` until they end, fail, or outlast the client's timeout; and `idle` in silences.
fn streamed<T: Serialize + 'static>(
    headers: &HeaderMap,
    messages: impl Stream<Item = Result<T, RpcError>> + Send + 'static,
    idle: fn() -> T,
) -> Answer {
    let number = |name| headers.get(name)?.to_str().ok()?.parse::<u32>().ok().filter(|n| *n > 0);
    let silence =
        Duration::from_secs(number("keepalive-ping-interval").unwrap_or(KEEPALIVE_S).into());
    let deadline =
        number("connect-timeout-ms").map(|ms| Instant::now() + Duration::from_millis(ms.into()));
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
    typed(STREAM_TYPE, StreamBody::new(envelopes.map(|bytes| Ok(Frame::data(bytes)))))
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
    let mut answer = typed(content_type, StreamBody::new(pieces.map_ok(Frame::data)));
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
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stream_of_input_that_is_refused_ends_its_connection_and_says_so() {
        let (agent, connection) = (Agent::default(), Connection::default());
        let (mut host, socket) = tokio::io::duplex(1 << 20);
        let service = service_fn(async |request| {
            Ok::<_, Infallible>(agent.answer(request, &connection).await)
        });
        let serving = hyper::server::conn::http1::Builder::new()
            .serve_connection(TokioIo::new(socket), service);
        let start = envelope(&serde_json::json!({"start": {"process": {"pid": 1}}}));
        let data = envelope(&serde_json::json!({"data": {"input": {"stdin": "eA=="}}}));
        let head = b"POST /process.Process/StreamInput HTTP/1.1\r\nContent-Length: 9999\r\n\r\n";
        host.write_all(&[&head[..], &start, &data].concat()).await.unwrap();
        let ended = tokio::time::timeout(Duration::from_millis(1), serving).await;
        assert!(ended.is_ok(), "the rest of the stream is still read");
        let mut answer = String::new();
        host.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains("not_found") && answer.contains("connection: close"), "{answer}");
    }
}

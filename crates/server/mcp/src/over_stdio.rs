//! The transport on standard input and output.

use std::time::Duration;
use std::{fmt, io};

use futures::StreamExt;
use rmcp::model::{ClientJsonRpcMessage, RequestId, ServerJsonRpcMessage};
use rmcp::transport::Transport;
use rmcp::transport::async_rw::AsyncRwTransport;
use rmcp::{ErrorData, RoleServer, ServiceExt};
use roost_agent_client::Client;
use serde::de::{Deserializer, IgnoredAny, MapAccess, Visitor};
use tokio::io::{Empty, Stdin, Stdout};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{AnyDelimiterCodec, FramedRead};
use tokio_util::task::TaskTracker;

use crate::tools::Tools;

/// A longer message is refused.
const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A longer line is not even searched for its id, and ends the session.
const MAX_LINE_BYTES: usize = 256 << 20;
/// How long the commands of a client that has gone may take to be killed, even if a signal comes meanwhile.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves one client until standard input ends or a signal comes, and then kills the commands that it has left.
pub async fn serve_stdio(client: Client) -> anyhow::Result<()> {
    let (patience, tools) = (client.retry_timeout, Tools::new(client));
    let lines = AnyDelimiterCodec::new_with_max_length(b"\n".into(), Vec::new(), MAX_LINE_BYTES);
    let transport = Lines {
        input: FramedRead::new(tokio::io::stdin(), lines),
        output: AsyncRwTransport::new(tokio::io::empty(), tokio::io::stdout()),
        refusals: TaskTracker::new(),
    };
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let mut hang_ups = signal(SignalKind::hangup())?;
    let serving = async { Ok(tools.clone().serve(transport).await?.waiting().await.map(drop)?) };
    let mut signalled = async || {
        tokio::select! {
            _ = interrupts.recv() => {}
            _ = terminations.recv() => {}
            _ = hang_ups.recv() => {}
        }
    };
    let outcome = tokio::select! {
        outcome = serving => outcome,
        () = signalled() => Ok(()),
    };
    tools.stop.cancel();
    tools.runs.close();
    tokio::select! {
        () = tools.runs.wait() => {}
        _ = async { tokio::join!(sleep(EXIT_TIMEOUT), timeout(patience, signalled())) } => {}
    }
    outcome
}

/// rmcp's own transport skips a line that it cannot parse, and the client would wait for ever.
struct Lines {
    input: FramedRead<Stdin, AnyDelimiterCodec>,
    output: AsyncRwTransport<RoleServer, Empty, Stdout>,
    refusals: TaskTracker,
}

impl Transport<RoleServer> for Lines {
    type Error = io::Error;

    fn send(
        &mut self,
        message: ServerJsonRpcMessage,
    ) -> impl Future<Output = io::Result<()>> + Send + 'static {
        self.output.send(message)
    }

    async fn receive(&mut self) -> Option<ClientJsonRpcMessage> {
        self.refusals.close();
        loop {
            self.refusals.wait().await;
            let line = self.input.next().await?;
            let line =
                line.inspect_err(|error| eprintln!("cannot read a message: {error}")).ok()?;
            let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line);
            let error = match parse(line) {
                Ok(message) => return Some(message),
                Err(error) => error,
            };
            // Nobody waits for the answer to a line with no id. A task sends it, since this call may be dropped.
            if let Some(id) = id_in(line) {
                self.refusals.spawn(self.output.send(ServerJsonRpcMessage::error(error, Some(id))));
            }
        }
    }

    async fn close(&mut self) -> io::Result<()> {
        self.output.close().await
    }
}

fn parse(line: &[u8]) -> Result<ClientJsonRpcMessage, ErrorData> {
    if line.len() > MAX_MESSAGE_BYTES {
        let why = format!("a message may have {MAX_MESSAGE_BYTES} bytes");
        return Err(ErrorData::invalid_request(why, None));
    }
    serde_json::from_slice(line).map_err(|error| match error.is_data() {
        true => ErrorData::invalid_request(format!("that is no request: {error}"), None),
        false => {
            let why = format!("that is not JSON, or its text is not valid Unicode: {error}");
            ErrorData::parse_error(why, None)
        }
    })
}

/// The id of a message that cannot be parsed. It may come before the fault, or after a text that is not Unicode.
fn id_in(line: &[u8]) -> Option<RequestId> {
    struct Finder<'a>(&'a mut Option<RequestId>);

    impl<'de> Visitor<'de> for Finder<'_> {
        type Value = ();

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a message")
        }

        fn visit_map<M: MapAccess<'de>>(self, mut fields: M) -> Result<(), M::Error> {
            while let Some(name) = fields.next_key::<String>()? {
                match &*name {
                    "id" => *self.0 = fields.next_value()?,
                    _ => drop(fields.next_value::<IgnoredAny>()?),
                }
            }
            Ok(())
        }
    }

    let mut id = None;
    let _ = serde_json::Deserializer::from_slice(line).deserialize_map(Finder(&mut id));
    id
}

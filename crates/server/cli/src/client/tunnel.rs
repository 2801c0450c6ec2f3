//! The client's end of a tunnel: a WebSocket that carries one TCP connection to a guest.

use std::cell::Cell;
use std::pin::{Pin, pin};

use anyhow::{Context, bail, ensure};
use bytes::BytesMut;
use futures::stream::Peekable;
use futures::{SinkExt, StreamExt};
use http::StatusCode;
use http::header::{CONNECTION, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use roost_host::MAX_TUNNEL_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;

use super::api::{Api, explain};
use super::entrance::Entrance;

/// A connection that a guest has taken.
pub struct Tunnel {
    socket: Peekable<WebSocketStream<TokioIo<Upgraded>>>,
    host: Entrance,
}

/// A host's last word on a tunnel that it has not opened.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub struct Refusal {
    pub status: StatusCode,
    why: String,
}

impl Tunnel {
    /// Opens the tunnel at this `path` of the API.
    pub async fn open(api: &Api, path: &str) -> anyhow::Result<Self> {
        let headers = [
            (CONNECTION, "upgrade".into()),
            (UPGRADE, "websocket".into()),
            (SEC_WEBSOCKET_VERSION, "13".into()),
            (SEC_WEBSOCKET_KEY, generate_key()),
        ];
        let answer = api.get_with(path, &headers).await?;
        if answer.status() != StatusCode::SWITCHING_PROTOCOLS {
            bail!(Refusal { status: answer.status(), why: explain(&answer) });
        }
        let host = answer.extensions().get().cloned().context("no host has answered")?;
        let connection = TokioIo::new(hyper::upgrade::on(answer).await?);
        let socket = WebSocketStream::from_raw_socket(connection, Role::Client, None).await;
        Ok(Self { socket: socket.peekable(), host })
    }

    /// Waits for the guest's first bytes, and says whether they begin so. They are still to be carried.
    pub async fn begins_with(&mut self, prefix: &[u8]) -> bool {
        let first = Pin::new(&mut self.socket).peek().await;
        matches!(first, Some(Ok(Message::Binary(bytes))) if bytes.starts_with(prefix))
    }

    /// Carries bytes both ways. It shuts `output` down, and drops it, only if the guest has ended its data
    /// there. It succeeds once `input` has ended too.
    pub async fn carry(
        self,
        input: impl AsyncRead,
        output: &mut Option<impl AsyncWrite + Unpin>,
    ) -> anyhow::Result<()> {
        let (mut to_host, mut from_host) = self.socket.split();
        let has_input_ended = Cell::new(false);
        let sending = async {
            let (mut input, mut buffer) = (pin!(input), BytesMut::new());
            loop {
                buffer.reserve(MAX_TUNNEL_MESSAGE_BYTES);
                let mut piece = (&mut input).take(MAX_TUNNEL_MESSAGE_BYTES as u64);
                let count = piece.read_buf(&mut buffer).await.context("cannot read the input")?;
                has_input_ended.set(count == 0);
                // If the host takes no more, what it has sent says why.
                let sent = to_host.send(Message::Binary(buffer.split().freeze())).await;
                if count == 0 || sent.is_err() {
                    return anyhow::Ok(());
                }
            }
        };
        let receiving = async {
            let mut is_over = false;
            while !is_over {
                let message = tokio::select! {
                    biased;
                    message = from_host.next() => message,
                    () = self.host.vanished(false) => None,
                };
                let bytes = match message {
                    Some(Ok(Message::Binary(bytes))) => bytes,
                    Some(Ok(Message::Close(Some(end)))) if end.code == CloseCode::Normal => {
                        is_over = true;
                        Default::default()
                    }
                    Some(Ok(Message::Close(Some(end)))) => {
                        bail!("the connection broke: {}", end.reason)
                    }
                    Some(Ok(_)) => continue,
                    Some(Err(_)) | None => bail!("the connection broke: its host has gone"),
                };
                write(output, &bytes).await.context("cannot write the output")?;
            }
            ensure!(
                has_input_ended.get(),
                "the connection ended before all the input had been sent"
            );
            Ok(())
        };
        tokio::select! {
            Err(error) = sending => Err(error),
            outcome = receiving => outcome,
        }
    }
}

/// No bytes are the end.
async fn write(output: &mut Option<impl AsyncWrite + Unpin>, bytes: &[u8]) -> std::io::Result<()> {
    let Some(open) = output else { return Ok(()) };
    open.write_all(bytes).await?;
    if bytes.is_empty() {
        open.shutdown().await?;
        *output = None;
    }
    Ok(())
}

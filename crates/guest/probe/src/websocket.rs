//! `GET /echo`: a WebSocket that sends back what it gets.

use std::io::ErrorKind;
use std::os::unix::net::UnixStream;

use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Error, WebSocket};

use crate::connection::Wait;
use crate::tuning::MESSAGES_PER_POLL;

/// The answer that accepts a client's key.
pub fn acceptance(key: &[u8]) -> Vec<u8> {
    let accept = tungstenite::handshake::derive_accept_key(key);
    format!(
        "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
         sec-websocket-accept: {accept}\r\n\r\n"
    )
    .into_bytes()
}

/// An open WebSocket.
pub struct Echo(WebSocket<UnixStream>);

impl Echo {
    /// `early` is what the client sent behind its handshake.
    pub fn new(stream: UnixStream, early: Vec<u8>) -> Self {
        let config = WebSocketConfig::default().read_buffer_size(16 << 10);
        let config = config.max_frame_size(config.max_message_size);
        Self(WebSocket::from_partially_read(stream, early, Role::Server, Some(config)))
    }

    pub fn stream(&self) -> &UnixStream {
        self.0.get_ref()
    }

    /// Echoes until the socket would block. Nothing is read while an echo waits to be sent.
    pub fn advance(&mut self) -> Wait {
        let waiting = |error, wait| match error {
            Error::Io(error) if error.kind() == ErrorKind::WouldBlock => wait,
            _ => Wait::Closed,
        };
        for _ in 0..MESSAGES_PER_POLL {
            if let Err(error) = self.0.flush() {
                return waiting(error, Wait::Writable);
            }
            // The library itself answers pings and closes.
            let queued = match self.0.read() {
                Ok(message) if message.is_text() || message.is_binary() => self.0.write(message),
                Ok(_) => Ok(()),
                Err(error) => return waiting(error, Wait::Readable),
            };
            if let Err(error) = queued {
                return waiting(error, Wait::Writable);
            }
        }
        Wait::Writable
    }
}

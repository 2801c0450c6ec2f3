//! A client of HTTP/2 that is written frame by frame.

use roost_client::Client;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The next frame's header and payload.
pub async fn next_frame(socket: &mut TcpStream) -> ([u8; 9], Vec<u8>) {
    let mut header = [0; 9];
    socket.read_exact(&mut header).await.unwrap();
    let mut payload = vec![0; usize::from(header[1]) << 8 | usize::from(header[2])];
    socket.read_exact(&mut payload).await.unwrap();
    (header, payload)
}

/// Reads up to the next PING or response, and returns the acknowledgement if it is a PING.
pub async fn next_ping(socket: &mut TcpStream) -> Option<Vec<u8>> {
    loop {
        let (header, payload) = next_frame(socket).await;
        match header[3] {
            PING => return Some(frame(PING, ACK, 0, &payload)),
            HEADERS => return None,
            _ => {}
        }
    }
}

/// Sends the head of a POST in HTTP/2, with more `fields`, and then `rest`.
pub async fn send_post(client: &Client, fields: &[(&str, &str)], rest: Vec<u8>) -> TcpStream {
    let (first, last) =
        ([(":method", "POST"), (":scheme", "http")], [("roost-token", client.token().unwrap())]);
    let literal = |text: &str| [&[u8::try_from(text.len()).unwrap()], text.as_bytes()].concat();
    let fields = first.iter().chain(fields).chain(&last);
    let block = fields.flat_map(|(name, value)| [vec![0], literal(name), literal(value)].concat());
    let frames = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(SETTINGS, 0, 0, &[]),
        frame(HEADERS, END_HEADERS, 1, &Vec::from_iter(block)),
        rest,
    ];
    let mut socket = TcpStream::connect(client.addr()).await.unwrap();
    socket.write_all(&frames.concat()).await.unwrap();
    socket
}

/// Reads up to a frame of the kind `last`, and returns the kinds of all that it has read.
pub async fn kinds_until(socket: &mut TcpStream, last: u8) -> Vec<u8> {
    let mut kinds = Vec::new();
    while kinds.last() != Some(&last) {
        kinds.push(next_frame(socket).await.0[3]);
    }
    kinds
}

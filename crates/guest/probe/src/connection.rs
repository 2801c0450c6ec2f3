//! One HTTP connection: reads a request, has the machine carry it out, sends the answer, and again.

use std::io::{self, IoSlice};
use std::os::unix::net::UnixStream;

use rustix::io::Errno;

use crate::call::{self, Call};
use crate::host::VolumeVersion;
use crate::http::{self, Parsed, Parser, Refusal, Request, Response};
use crate::machine::Machine;
use crate::tuning::{MAX_READ_BYTES, MIN_READ_BYTES};
use crate::websocket;

/// What a connection needs before it can go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Readable,
    Writable,
    /// Its answer is ready, and the volume is not yet durable.
    Durable,
    /// It is a WebSocket from here on.
    Upgraded,
    Closed,
}

/// Bytes to send.
#[derive(Default)]
struct Output {
    head: Vec<u8>,
    body: Vec<u8>,
    sent: usize,
    needs: VolumeVersion,
    /// What follows them, if not another request.
    then: Option<Wait>,
}

/// A connection that speaks HTTP. It takes no request while an answer waits to be sent.
pub struct Connection {
    stream: UnixStream,
    input: Vec<u8>,
    parser: Parser,
    output: Option<Output>,
}

impl Connection {
    /// Takes over a socket that does not block.
    pub fn new(stream: UnixStream, max_body_bytes: u64) -> Self {
        Self { stream, input: Vec::new(), parser: Parser::new(max_body_bytes), output: None }
    }

    pub fn stream(&self) -> &UnixStream {
        &self.stream
    }

    /// The socket, and the bytes read from it that were not HTTP.
    pub fn into_parts(self) -> (UnixStream, Vec<u8>) {
        (self.stream, self.input)
    }

    /// Does all that can be done with one read of the socket. An error is the host's, not the
    /// client's.
    pub fn advance(&mut self, machine: &mut Machine<'_>) -> io::Result<Wait> {
        if self.output.is_none()
            && let Some(wait) = self.receive()
        {
            return Ok(wait);
        }
        loop {
            if let Some(wait) = self.send(machine.host_channel.durable()) {
                return Ok(wait);
            }
            let mut rest = &self.input[..];
            let parsed = self.parser.parse(&mut rest);
            let taken = self.input.len() - rest.len();
            self.input.drain(..taken);
            self.output = Some(match parsed {
                Parsed::Incomplete => return Ok(Wait::Readable),
                Parsed::Expecting => Output { head: http::CONTINUE.into(), ..Output::default() },
                Parsed::Request(request) => answer(request, machine)?,
                Parsed::Malformed => {
                    let refusal = Refusal::Bad("not HTTP/1.1".into());
                    let (head, body) = Response::Refused(refusal).encode(true);
                    Output { head, body, then: Some(Wait::Closed), ..Output::default() }
                }
            });
        }
    }

    /// Sends what it may of the answer in hand. `None` means that all of it has gone.
    pub fn send(&mut self, durable: VolumeVersion) -> Option<Wait> {
        let output = self.output.as_mut()?;
        if output.needs > durable {
            return Some(Wait::Durable);
        }
        while output.sent < output.head.len() + output.body.len() {
            let mut slices = &mut [IoSlice::new(&output.head), IoSlice::new(&output.body)][..];
            IoSlice::advance_slices(&mut slices, output.sent);
            match rustix::io::writev(&self.stream, slices) {
                Ok(bytes) => output.sent += bytes,
                Err(Errno::AGAIN | Errno::INTR) => return Some(Wait::Writable),
                Err(_) => return Some(Wait::Closed),
            }
        }
        if output.then.is_some() { output.then } else { self.output.take().and(None) }
    }

    /// Reads once. `None` means that there is something new.
    fn receive(&mut self) -> Option<Wait> {
        self.input.reserve(MIN_READ_BYTES);
        match rustix::io::read(&self.stream, rustix::buffer::spare_capacity(&mut self.input)) {
            Err(Errno::AGAIN | Errno::INTR) => return Some(Wait::Readable),
            Ok(0) | Err(_) => return Some(Wait::Closed),
            Ok(_) => {}
        }
        // A full buffer is the sign of a large body, which should come in large reads.
        if self.input.len() == self.input.capacity() && self.input.len() < MAX_READ_BYTES {
            self.input.reserve(self.input.len());
        }
        None
    }
}

fn answer(request: Request, machine: &mut Machine<'_>) -> io::Result<Output> {
    let (last, head_only) = (request.last, request.method == "HEAD");
    let (response, needs) = match call::parse(request, machine.sizes) {
        Ok(Call::Status) => machine.status()?,
        Ok(Call::Count) => machine.count()?,
        Ok(Call::Get(run)) => machine.get(run)?,
        Ok(Call::Put(run, body)) => machine.put(run, &body)?,
        Ok(Call::Work { read, write }) => machine.work(&read, &write)?,
        Ok(Call::Echo(key)) => {
            let head = websocket::acceptance(&key);
            return Ok(Output { head, then: Some(Wait::Upgraded), ..Output::default() });
        }
        Err(refusal) => (Response::Refused(refusal), VolumeVersion::default()),
    };
    let (head, body) = response.encode(last);
    let body = if head_only { Vec::new() } else { body };
    Ok(Output { head, body, sent: 0, needs, then: last.then_some(Wait::Closed) })
}

//! A session's output, and what becomes of it once its reader on the client's side has gone.

use std::io;
use std::process::ExitStatus;

use futures::future::join_all;
use russh::ChannelWriteHalf;
use russh::server::Msg;
use tokio::process::Child;
use tokio_util::sync::CancellationToken;

use crate::commands::{Channel as Stream, Pipe, Pipes};
use crate::tuning::{MAX_UNREAD_TERMINAL_BYTES, SSH_LOST_WINDOW_TIMEOUT, TERMINAL_DRAIN_READS};

pub struct Output {
    pub to_client: ChannelWriteHalf<Msg>,
    /// Cancelled once nothing reads standard output.
    pub unread: CancellationToken,
}

impl Output {
    /// As with OpenSSH, pipes are read until nothing holds them, and a terminal until its shell exits.
    pub async fn until_end(&self, mut child: Child, pipes: Pipes) -> io::Result<ExitStatus> {
        if let Some(terminal) = &pipes.terminal {
            self.pass_on_terminal(terminal, &mut child).await?;
        } else {
            let pass_on = |(stream, pipe)| async move {
                match stream {
                    Stream::Stderr => self.pass_on_errors(pipe).await,
                    _ => self.pass_on_output(pipe).await,
                }
            };
            join_all(pipes.outputs.into_iter().map(pass_on)).await;
        }
        child.wait().await
    }

    /// The pipe is closed once it is unread, so the command's next write fails.
    async fn pass_on_output(&self, pipe: Pipe) {
        let all = async { while self.send(pipe.read().await).await {} };
        self.unread.run_until_cancelled(all).await;
    }

    /// OpenSSH's client never gives back the part of the window that its unread output had taken, which
    /// may be all of it. Errors are then dropped while there is no window, so that the command can end.
    async fn pass_on_errors(&self, pipe: Pipe) {
        let mut has_stalled = false;
        while let bytes = pipe.read().await
            && !bytes.is_empty()
        {
            if has_stalled && self.to_client.writable_packet_size().await == 0 {
                continue;
            }
            let stalled = async {
                self.unread.cancelled().await;
                tokio::time::sleep(SSH_LOST_WINDOW_TIMEOUT).await;
            };
            has_stalled = tokio::select! {
                _ = self.to_client.extended_data_bytes(1, bytes) => false,
                () = stalled => true,
            };
        }
    }

    /// A terminal cannot be closed for output alone. So what is unread is dropped, and only a flood of it
    /// is an error, which hangs the terminal up.
    async fn pass_on_terminal(&self, terminal: &Pipe, child: &mut Child) -> io::Result<()> {
        let mut dropped = 0;
        loop {
            let bytes = tokio::select! {
                bytes = terminal.read() => bytes,
                _ = child.wait() => break,
            };
            if self.unread.is_cancelled() {
                dropped += bytes.len();
            }
            if dropped > MAX_UNREAD_TERMINAL_BYTES {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            if !self.send(bytes).await {
                break;
            }
        }
        for _ in 0..TERMINAL_DRAIN_READS {
            if !self.send(terminal.read_now()).await {
                break;
            }
        }
        Ok(())
    }

    /// Sends `bytes` unless they are unread. Returns whether there were any, and the client is still there.
    async fn send(&self, bytes: Vec<u8>) -> bool {
        if bytes.is_empty() {
            return false;
        }
        let sent = self.unread.run_until_cancelled(self.to_client.data_bytes(bytes)).await;
        sent.is_none_or(|sent| sent.is_ok())
    }
}

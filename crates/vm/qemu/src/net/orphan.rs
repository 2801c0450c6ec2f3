//! The rest of an upload that its guest has ended and forgotten, and its server has yet to take.
//!
//! A kernel goes on sending what was written to a closed socket, and so does the host. Like a
//! kernel, it counts such sockets apart from their owners, and bounds their number and their time.

use std::io;
use std::os::fd::AsRawFd;

use bytes::BytesMut;
use rustix::net::sockopt::set_socket_linger;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::descriptors::Descriptors;
use crate::sys::unsent_bytes;
use crate::tuning::{ORPHAN_GRACE, ORPHAN_LIFETIME, ORPHAN_POLL_INTERVAL};

/// Dropping it resets the connection, so that the server does not take a part for the whole.
pub struct Orphan {
    far: TcpStream,
    /// What has passed the gate, and is not yet in the socket.
    rest: BytesMut,
}

impl Orphan {
    pub fn new(far: TcpStream, rest: BytesMut) -> io::Result<Self> {
        far.set_zero_linger()?;
        Ok(Self { far, rest })
    }

    /// Sends the rest, and returns as soon as the guest's place is no longer needed. Most servers take
    /// it at once, so only a stalled upload depends on there being room for orphans.
    pub async fn finish(mut self, descriptors: &Descriptors) {
        if timeout(ORPHAN_GRACE, self.send()).await.is_err()
            && let Some(permit) = descriptors.acquire_for_orphan()
        {
            tokio::spawn(async move {
                let _ = timeout(ORPHAN_LIFETIME, self.send()).await;
                drop(permit);
            });
        }
    }

    /// It can be cancelled, and called again.
    async fn send(&mut self) -> io::Result<()> {
        self.far.write_all_buf(&mut self.rest).await?;
        self.far.shutdown().await?;
        while unsent_bytes(self.far.as_raw_fd())? > 0 {
            sleep(ORPHAN_POLL_INTERVAL).await;
            if let Some(error) = self.far.take_error()? {
                return Err(error);
            }
        }
        Ok(set_socket_linger(&self.far, None)?)
    }
}

//! The rest of an upload that its guest has ended and forgotten, and its server has yet to take.
//!
//! A kernel goes on sending what was written to a closed socket, and so does the host. Like a
//! kernel, it counts such sockets apart from their owners, and bounds their number and their time.
//! They end with the host's process, so a planned exit waits for them.

use std::convert::Infallible;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use bytes::{Buf, BytesMut};
use roost_types::tuning::SHORT_PAUSE;
use rustix::net::sockopt::{set_socket_linger, socket_linger};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::clearance::Clearance;
use crate::sys::unsent_bytes;
use crate::tuning::{ORPHAN_GRACE, ORPHAN_LIFETIME, ORPHAN_POLL_INTERVAL};

/// A host's uploads that their guests have ended, and their servers have yet to take.
#[derive(Default)]
pub struct EndedUploads {
    unsent: TaskTracker,
    /// Relays look at their uploads only once somebody waits.
    is_awaited: CancellationToken,
}

impl EndedUploads {
    /// Completes when there is none.
    pub async fn until_sent(&self) {
        if !self.is_awaited.is_cancelled() {
            self.is_awaited.cancel();
            sleep(SHORT_PAUSE).await;
        }
        self.unsent.close();
        self.unsent.wait().await;
    }

    /// Counts a relay's upload whenever its guest `has_ended` it and the socket to `far` has more to send.
    pub(super) async fn count(&self, has_ended: impl Fn() -> bool, far: RawFd) -> Infallible {
        self.is_awaited.cancelled().await;
        let mut _token;
        loop {
            let is_unsent = has_ended() && unsent_bytes(far).is_ok_and(|count| count > 0);
            _token = is_unsent.then(|| self.unsent.token());
            sleep(ORPHAN_POLL_INTERVAL).await;
        }
    }
}

/// A relay's connection to its server. However the relay ends, the rest of an upload that the guest has
/// ended becomes an [`Orphan`]. Left to the host's kernel, it would be sent whatever the rules said.
pub struct Far {
    stream: Option<TcpStream>,
    clearance: Arc<Clearance>,
    /// It has a task for as long as the orphan needs the guest's place.
    place: TaskTracker,
}

impl Far {
    pub fn new(stream: TcpStream, clearance: Arc<Clearance>, place: TaskTracker) -> Self {
        Self { stream: Some(stream), clearance, place }
    }

    pub fn stream(&mut self) -> &mut TcpStream {
        self.stream.as_mut().expect("it is there until the end")
    }

    /// Has `rest` sent too, and then the end of the data.
    pub fn end_with(mut self, rest: BytesMut) {
        self.leave_orphan(rest);
    }

    fn leave_orphan(&mut self, rest: BytesMut) {
        if let (Some(far), Ok(runtime)) = (self.stream.take(), Handle::try_current())
            && far.set_zero_linger().is_ok()
        {
            let _token = self.clearance.outlet.policy.ended_uploads.unsent.token();
            let orphan = Orphan { far, rest, clearance: self.clearance.clone(), _token };
            self.place.spawn_on(orphan.finish(), &runtime);
        }
    }
}

impl Drop for Far {
    fn drop(&mut self) {
        // Its linger is zero until the guest has ended its data.
        if let Some(stream) = &self.stream
            && socket_linger(stream) == Ok(None)
            && unsent_bytes(stream.as_raw_fd()).is_ok_and(|count| count > 0)
        {
            self.leave_orphan(BytesMut::new());
        }
    }
}

/// Dropping it resets the connection, so that the server does not take a part for the whole.
struct Orphan {
    far: TcpStream,
    /// What has passed the gate, and is not yet in the socket.
    rest: BytesMut,
    clearance: Arc<Clearance>,
    _token: TaskTrackerToken,
}

impl Orphan {
    /// Sends the rest, and returns as soon as the guest's place is no longer needed. Most servers take
    /// it at once, so only a stalled upload depends on there being room for orphans.
    async fn finish(mut self) {
        if timeout(ORPHAN_GRACE, self.send()).await.is_err()
            && let Some(permit) = self.clearance.outlet.policy.descriptors.acquire_for_orphan()
        {
            tokio::spawn(async move {
                let _ = timeout(ORPHAN_LIFETIME, self.send()).await;
                drop(permit);
            });
        }
    }

    /// It fails once the rules forbid the connection. It can be cancelled, and called again.
    async fn send(&mut self) -> io::Result<()> {
        while !self.rest.is_empty() {
            let _ = timeout(ORPHAN_POLL_INTERVAL, self.far.writable()).await;
            self.clearance.check_orphan().await?;
            match self.far.try_write(&self.rest) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                count => self.rest.advance(count?),
            }
        }
        self.far.shutdown().await?;
        while unsent_bytes(self.far.as_raw_fd())? > 0 {
            self.clearance.check_orphan().await?;
            sleep(ORPHAN_POLL_INTERVAL).await;
            // This fails once the connection is over, even if the relay has taken its error.
            self.far.peer_addr()?;
        }
        Ok(set_socket_linger(&self.far, None)?)
    }
}

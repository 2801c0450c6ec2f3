//! The only way in which init's threads hand each other work.
//!
//! The thread that answers the host is realtime, so no ordinary thread runs on its processor until it
//! sleeps. A channel in memory spins while its other side is halfway through a step, and would then spin
//! for ever. This queue is a pair of sockets, so every wait is in the kernel. `clippy.toml` bans the rest.

use std::io;
use std::marker::PhantomData;
use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{RecvFlags, SendFlags, recv, send};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::tuning::MAX_CALL_BYTES;

pub struct Sender<T>(UnixDatagram, PhantomData<fn(T)>);
pub struct Receiver<T>(UnixDatagram, PhantomData<fn() -> T>);

/// A queue whose messages are no larger than a call from the host. The kernel bounds its length.
pub fn new<T>() -> io::Result<(Sender<T>, Receiver<T>)> {
    let (sending, receiving) = UnixDatagram::pair()?;
    Ok((Sender(sending, PhantomData), Receiver(receiving, PhantomData)))
}

impl<T: Serialize> Sender<T> {
    /// Says whether there was room. This does not wait.
    pub fn try_send(&self, message: &T) -> bool {
        self.send_with(message, SendFlags::DONTWAIT)
    }

    /// Sleeps until there is room.
    pub fn send(&self, message: &T) {
        self.send_with(message, SendFlags::empty());
    }

    fn send_with(&self, message: &T, flags: SendFlags) -> bool {
        let bytes = postcard::to_stdvec(message).expect("it is plain data");
        retry_on_intr(|| send(&self.0, &bytes, flags)).is_ok()
    }
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The next message, unless none comes within `patience`.
    pub fn receive(&self, patience: Option<Duration>) -> Option<T> {
        let patience = patience.and_then(|it| Timespec::try_from(it).ok());
        let _ =
            retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::IN)], patience.as_ref()));
        let mut bytes = [0; MAX_CALL_BYTES];
        let (length, _) = recv(&self.0, &mut bytes, RecvFlags::DONTWAIT).ok()?;
        postcard::from_bytes(&bytes[..length]).ok()
    }

    /// Waits for a message, and drops all but the last of those that have come.
    pub fn latest(&self) -> Option<T> {
        std::iter::successors(self.receive(None), |_| self.receive(Some(Duration::ZERO))).last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_is_refused_and_not_held_up_by_a_receiver_that_never_runs() {
        let (sender, receiver) = new::<u32>().unwrap();
        let taken = (0..).take_while(|number| sender.try_send(number)).count() as u32;
        assert_eq!(receiver.receive(None), Some(0));
        assert_eq!(receiver.latest(), Some(taken - 1));
        assert_eq!(receiver.receive(Some(Duration::ZERO)), None);
    }

    #[test]
    fn the_longest_service_fits_in_a_message() {
        let (sender, receiver) = new().unwrap();
        let service = Some("🦉".repeat(roost_types::Profile::MAX_SERVICE_CHARS));
        sender.send(&service);
        assert_eq!(receiver.receive(None), Some(service));
    }
}

//! Keeps systemd from killing a host that is still saving its guests.
//!
//! A host waits for as long as a guest is busy or the bucket is slow or away, since to give up would
//! lose their memory. So it asks for more time for as long as its threads run, and `TimeoutStopSec`
//! ends only a host that has hung.

use std::ffi::OsStr;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use roost_types::Env;

use crate::tuning::{EXTEND_STOP_BY, EXTEND_STOP_EVERY};

/// Asks for more time again and again, if the host's supervisor listens.
pub fn extend_stop_timeout(env: &Env) {
    if let Some(socket) = std::env::var_os("NOTIFY_SOCKET") {
        let clock = env.clone();
        env.spawn(async move { keep_extending(&clock, &socket).await });
    }
}

async fn keep_extending(env: &Env, socket: &OsStr) {
    let message = format!("EXTEND_TIMEOUT_USEC={}\n", EXTEND_STOP_BY.as_micros());
    let mut has_warned = false;
    loop {
        if let Err(error) = notify(socket, &message)
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(%error, ?socket, "cannot ask the supervisor for more time to stop");
        }
        // The threads that commit can hang by themselves, and then nothing more will be saved.
        let (ran, has_run) = tokio::sync::oneshot::channel();
        let _task = env.spawn_aside(async move { ran.send(()).unwrap_or(()) });
        let _ = tokio::join!(has_run, env.sleep(EXTEND_STOP_EVERY));
    }
}

/// Sends a message as `sd_notify` does, but never waits for a supervisor that is not reading.
fn notify(socket: &OsStr, message: &str) -> io::Result<()> {
    let address = match socket.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name)?,
        None => SocketAddr::from_pathname(socket)?,
    };
    let sender = UnixDatagram::unbound()?;
    sender.set_nonblocking(true)?;
    sender.send_to_addr(message.as_bytes(), &address).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_supervisor_at_an_abstract_address_is_told_and_never_waited_for() {
        let name = format!("roost-test-supervisor-{}", std::process::id());
        let supervisor = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap());
        let (supervisor, socket) = (supervisor.unwrap(), format!("@{name}"));
        let full = std::iter::repeat_with(|| notify(socket.as_ref(), "A=1")).find_map(Result::err);
        assert_eq!(full.unwrap().kind(), io::ErrorKind::WouldBlock);
        let mut message = [0; 8];
        let length = supervisor.recv(&mut message).unwrap();
        assert_eq!(&message[..length], b"A=1");
    }
}

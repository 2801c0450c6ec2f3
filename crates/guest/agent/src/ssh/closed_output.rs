//! Learning that nothing reads a session's output any more, as after `ssh vole yes | head`.
//!
//! OpenSSH's client says so with the request `eow@openssh.com`. russh passes that to no handler, and only logs
//! it, without its channel. So it is acted on only if the connection has had just one session.

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// The client sends that request only to a server whose name begins with OpenSSH's.
pub const SERVER_ID: &str = "SSH-2.0-OpenSSH_compatible Roost";

/// Whether there has been a session, and what tells it while there has been no other.
static SESSION: Mutex<(bool, Option<CancellationToken>)> = Mutex::new((false, None));

/// Makes what is cancelled when a new session's output has lost its reader.
pub fn watch() -> CancellationToken {
    if log::set_logger(&Listener).is_ok() {
        log::set_max_level(log::LevelFilter::Warn);
    }
    let (mut session, token) = (SESSION.lock(), CancellationToken::new());
    *session = (true, (!session.0).then(|| token.clone()));
    token
}

struct Listener;

impl log::Log for Listener {
    fn enabled(&self, _: &log::Metadata) -> bool {
        true
    }

    fn log(&self, record: &log::Record) {
        if record.args().to_string() == "unknown channel request eow@openssh.com" {
            SESSION.lock().1.iter().for_each(CancellationToken::cancel);
        }
    }

    fn flush(&self) {}
}

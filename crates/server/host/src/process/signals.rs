//! The signals that stop a host, and those that must not.

use roost_types::{Env, Instant};
use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct Signals {
    /// How many have been taken.
    pub count: usize,
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub fn catch() -> std::io::Result<Self> {
        // By default these end a process, and a closed terminal or a hook that "reloads" sends them.
        // They are caught, since programs that the host starts would inherit an ignored signal.
        for kind in [SignalKind::hangup(), SignalKind::user_defined1()] {
            let mut stray = signal(kind)?;
            tokio::spawn(async move {
                while stray.recv().await.is_some() {
                    let signal = kind.as_raw_value();
                    tracing::info!(signal, "ignoring a signal; SIGTERM stops a host");
                }
            });
        }
        let terminate = signal(SignalKind::terminate())?;
        Ok(Self { count: 0, terminate, interrupt: signal(SignalKind::interrupt())? })
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
        self.count += 1;
    }

    pub async fn next_after(&mut self, env: &Env, earliest: Instant) {
        self.next().await;
        while env.now() < earliest {
            tracing::info!("ignoring a signal so soon after the first");
            self.next().await;
        }
    }

    /// Has either signal end the process at once. One that was caught just before `exec` would be lost.
    #[allow(unsafe_code)]
    pub fn stop_catching(&self) {
        for number in [libc::SIGTERM, libc::SIGINT] {
            // SAFETY: the default action runs none of this process's code.
            unsafe { libc::signal(number, libc::SIG_DFL) };
        }
    }
}

/// Call this just before `exec`. That gives a caught signal its default action, which would end the
/// process, but leaves an ignored one ignored until the next binary catches it.
#[allow(unsafe_code)]
pub fn ignore_strays() {
    for number in [libc::SIGHUP, libc::SIGUSR1, libc::SIGUSR2] {
        // SAFETY: an ignored signal runs none of this process's code.
        unsafe { libc::signal(number, libc::SIG_IGN) };
    }
}

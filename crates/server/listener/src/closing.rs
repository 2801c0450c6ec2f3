//! The steps by which a listener gets its clients to other hosts.
//!
//! A balancer of TCP chooses a host only for a new connection, so a host that should get no requests must
//! end the connections that it has. And such a balancer cuts every connection to a host whose port is
//! closed, since it takes that host for lost. So the port can outlast the connections.

use std::convert::Infallible;

use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::goaway;
use crate::idle::Activity;
use crate::tuning::{
    FIRST_REQUEST_GRACE, HEALTH_CHECK_INTERVAL, HTTPX_KEEPS_IDLE_FOR, UNHEALTHY_CHECKS,
};

/// Tells [`serve`](crate::serve) to stop.
#[derive(Clone)]
pub struct Closing {
    /// The connections from before [`Closing::finish_connections`], and those from after it.
    pub(super) earlier: Generation,
    pub(super) later: Generation,
}

/// Connections that are told to finish together.
#[derive(Clone, Default)]
pub(super) struct Generation {
    pub stop: CancellationToken,
    pub tasks: TaskTracker,
}

impl Generation {
    pub async fn finish(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}

impl Default for Closing {
    fn default() -> Self {
        let later = Generation::default();
        let earlier = Generation { stop: later.stop.child_token(), tasks: TaskTracker::new() };
        Self { earlier, later }
    }
}

impl Closing {
    /// Has the present connections finish their responses and close, and waits for that. New ones are
    /// served meanwhile.
    pub async fn finish_connections(&self) {
        self.earlier.finish().await;
    }

    /// Closes the port, and has the connections finish. Any that was told to do so before is cut.
    pub fn close_port(&self) {
        self.later.stop.cancel();
    }
}

/// What tells one connection to end.
pub(super) struct Notices {
    /// Its token is cancelled when the connection should finish its responses and close.
    pub shutdown: DropGuard,
    pub dismissals: watch::Receiver<()>,
    pub port_closed: CancellationToken,
}

impl Notices {
    /// Completes when the connection should finish its responses and close. One in HTTP/1 that is
    /// dismissed ends with its next response instead, since a close could cross with a request. So does
    /// one of httpx, if that comes in time.
    pub async fn time_to_finish(&self, activity: &Activity) {
        let (opened, mut dismissals) = (Instant::now(), self.dismissals.clone());
        let dismissed =
            async { while dismissals.changed().await.is_ok() && !activity.has_http2_request() {} };
        tokio::select! {
            () = self.shutdown.token().cancelled() => {}
            () = activity.idle() => {}
            () = dismissed => {}
        }
        if self.port_closed.is_cancelled() {
            tokio::time::sleep_until(opened + FIRST_REQUEST_GRACE).await;
        }
        if activity.reads_nothing_after_goaway() {
            let next_stream = goaway::until(|| activity.has_streams());
            let port_closed = async {
                self.port_closed.cancelled().await;
                tokio::time::sleep(FIRST_REQUEST_GRACE).await;
            };
            tokio::select! {
                _ = tokio::time::timeout(HTTPX_KEEPS_IDLE_FOR, next_stream) => {}
                () = port_closed => {}
            }
        }
    }
}

/// Dismisses the connections whenever the host has been unhealthy for a while. That is repeated, since
/// a balancer that is slow to notice sends some of their clients back.
pub(super) async fn dismiss_while_unhealthy(
    is_healthy: impl Fn() -> bool,
    dismissals: &watch::Sender<()>,
) -> Infallible {
    let mut failures = 0;
    loop {
        tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
        failures = if is_healthy() { 0 } else { failures + 1 };
        if failures == UNHEALTHY_CHECKS {
            failures = 0;
            dismissals.send_replace(());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_are_dismissed_for_as_long_as_a_host_is_unhealthy_but_not_for_a_moment() {
        for (unhealthy_s, expected) in [(0, 0), (2, 0), (3, 1), (11, 4)] {
            let (well_at, mut count) = (Instant::now() + Duration::from_secs(unhealthy_s), 0);
            let (sender, mut dismissals) = watch::channel(());
            let counting = async {
                while timeout(Duration::from_secs(60), dismissals.changed()).await.is_ok() {
                    count += 1;
                }
            };
            tokio::select! {
                never = dismiss_while_unhealthy(|| Instant::now() >= well_at, &sender) => match never {},
                () = counting => assert_eq!(count, expected),
            }
        }
    }
}

//! Keeps the kernel from making more connections than a starved host can answer in time.
//!
//! The kernel makes them however little the host runs, and a host with 1% of a core needs minutes
//! merely to refuse thousands. A client whose connection is not made has sent nothing, and is free
//! to try another host.

use std::sync::Arc;

use roost_peer::socket::{MAX_UNACCEPTED, limit_unaccepted};
use roost_types::Env;
use roost_types::tuning::TICK;
use tokio::net::TcpListener;

use crate::tuning::SHORT_QUEUE;

/// Does so from the liveness thread, until `listener` is dropped.
pub fn shorten_while(
    env: &Env,
    listener: &Arc<TcpListener>,
    is_short_of_cpu: impl Fn() -> bool + Send + 'static,
) {
    let (listener, liveness) = (Arc::downgrade(listener), env.liveness());
    env.liveness().spawn(async move {
        let mut limit = MAX_UNACCEPTED;
        loop {
            liveness.sleep_coarsely(TICK).await;
            let Some(listener) = listener.upgrade() else { return };
            let wanted = if is_short_of_cpu() { SHORT_QUEUE } else { MAX_UNACCEPTED };
            if wanted != limit && limit_unaccepted(&listener, wanted).is_ok() {
                limit = wanted;
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;
    use std::time::Duration;

    use roost_types::TokioTimeRuntime;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn few_connections_are_made_for_a_host_while_it_is_short_of_cpu() {
        let env = Env::new(TokioTimeRuntime::seeded(1));
        let listener = Arc::new(roost_peer::socket::listen(([127, 0, 0, 1], 0).into()).unwrap());
        let address = listener.local_addr().unwrap();
        let made_within = |limit| {
            let connect = |_| TcpStream::connect_timeout(&address, limit).ok();
            (0..2 * SHORT_QUEUE).map_while(connect).count()
        };
        let (is_short, seen) = tokio::sync::watch::channel(true);
        shorten_while(&env, &listener, move || *seen.borrow());
        env.sleep(2 * TICK).await;
        assert!(made_within(Duration::from_millis(300)) <= SHORT_QUEUE);
        is_short.send_replace(false);
        env.sleep(2 * TICK).await;
        assert_eq!(made_within(Duration::from_secs(30)), 2 * SHORT_QUEUE);
    }
}

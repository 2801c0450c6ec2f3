//! A connection that is opened ahead to a busy port, so that the next request waits for no handshake,
//! and for no new thread in its server. No client has used it, and only one will.
//!
//! A server that takes one connection at a time would wait on it, and one that soon drops an idle connection
//! could do so just as a request is sent. So a port first passes a trial, on a connection that carries
//! nothing: its server answers on a later one, and then keeps this one for twice as long as a spare is kept.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use roost_driver::GuestError;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::tuning::{IDLE_CONNECTION_LIMIT, TRIAL_ANSWER_TIME};

/// What is needed of a connection.
pub trait Unused: Send + 'static {
    /// Whether the guest has it open, and has sent nothing on it.
    fn is_untouched(&self) -> bool;

    /// Says that its handshake is too old to show that the guest runs.
    fn mark_kept(&mut self);

    /// Has it tell `listener` of the first bytes that it reads.
    fn report_answer(&mut self, listener: oneshot::Sender<()>);
}

/// The ports of one guest that have answered a request.
pub struct Spares<C>(Mutex<BTreeMap<u16, Port<C>>>);

struct Port<C> {
    stage: Stage<C>,
    /// When it was last connected to, and whether that was soon after the time before.
    connected: Instant,
    is_busy: bool,
    /// How long it goes without a trial after its next failure.
    backoff: Duration,
}

enum Stage<C> {
    Doubted { until: Instant },
    OnTrial(Trial),
    Trusted(Option<Spare<C>>),
}

struct Trial {
    /// Cancelled once the trial's connection is open, or will not be.
    has_begun: CancellationToken,
    /// Takes the way to hear of the answer on the next connection.
    witness: Option<oneshot::Sender<oneshot::Receiver<()>>>,
    passed: AbortOnDropHandle<Option<()>>,
}

struct Spare<C> {
    claim: oneshot::Sender<()>,
    /// Gives the connection if it was claimed in time, or an error if its server would not keep it.
    kept: AbortOnDropHandle<Result<Option<C>, ()>>,
}

impl<C: Unused> Spares<C> {
    /// Gives the spare connection to `port`, or else does `open`.
    pub async fn connect(
        &self,
        port: u16,
        open: impl Future<Output = Result<C, GuestError>>,
    ) -> Result<C, GuestError> {
        let (mut spare, mut trial) = (None, None);
        if let Some(port) = self.0.lock().get_mut(&port) {
            port.is_busy = port.connected.elapsed() < IDLE_CONNECTION_LIMIT;
            port.connected = Instant::now();
            match port.settle() {
                Stage::Doubted { .. } => {}
                Stage::OnTrial(it) => trial = Some((it.has_begun.clone(), it.witness.take())),
                Stage::Trusted(it) => spare = it.take(),
            }
        }
        if let Some(Spare { claim, kept }) = spare {
            let _ = claim.send(());
            match kept.await {
                Ok(Ok(Some(connection))) => return Ok(connection),
                Ok(Ok(None)) => {}
                _ => self.0.lock().get_mut(&port).into_iter().for_each(Port::doubt),
            }
        }
        let Some((has_begun, witness)) = trial else { return open.await };
        has_begun.cancelled().await;
        let (listener, answered) = oneshot::channel();
        let is_witness = witness.is_some_and(|it| it.send(answered).is_ok());
        let mut connection = open.await?;
        if is_witness {
            connection.report_answer(listener);
        }
        Ok(connection)
    }

    /// Does `open` in the background, if `port` has been getting new connections and may have a spare.
    pub fn open_ahead(
        &self,
        port: u16,
        open: impl Future<Output = Result<C, GuestError>> + Send + 'static,
    ) {
        let (mut ports, now) = (self.0.lock(), Instant::now());
        let port = ports.entry(port).or_insert(Port {
            stage: Stage::Doubted { until: now },
            connected: now,
            is_busy: false,
            backoff: IDLE_CONNECTION_LIMIT,
        });
        if !std::mem::take(&mut port.is_busy) {
            return;
        }
        port.stage = match port.settle() {
            Stage::Doubted { until } if now >= *until => Stage::OnTrial(Trial::begin(open)),
            Stage::Trusted(None) => Stage::Trusted(Some(Spare::open(open))),
            _ => return,
        };
    }
}

impl<C> Default for Spares<C> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<C> Port<C> {
    /// Takes in the outcome of a trial or a spare that has ended.
    fn settle(&mut self) -> &mut Stage<C> {
        let is_sound = match &mut self.stage {
            Stage::OnTrial(it) => {
                (&mut it.passed).now_or_never().map(|it| matches!(it, Ok(Some(()))))
            }
            Stage::Trusted(Some(it)) => {
                (&mut it.kept).now_or_never().map(|it| matches!(it, Ok(Ok(_))))
            }
            _ => None,
        };
        match is_sound {
            Some(true) => self.stage = Stage::Trusted(None),
            Some(false) => self.doubt(),
            None => {}
        }
        &mut self.stage
    }

    fn doubt(&mut self) {
        self.backoff *= 2;
        self.stage = Stage::Doubted { until: Instant::now() + self.backoff };
    }
}

impl Trial {
    fn begin<C: Unused>(
        open: impl Future<Output = Result<C, GuestError>> + Send + 'static,
    ) -> Self {
        let (has_begun, (witness, next)) = (CancellationToken::new(), oneshot::channel());
        let beginning = has_begun.clone().drop_guard();
        let passed = async move {
            let (connection, opened) = (open.await.ok()?, Instant::now());
            drop(beginning);
            let answered: oneshot::Receiver<()> =
                timeout(IDLE_CONNECTION_LIMIT, next).await.ok()?.ok()?;
            timeout(TRIAL_ANSWER_TIME, answered).await.ok()?.ok()?;
            sleep_until(opened + 2 * IDLE_CONNECTION_LIMIT).await;
            connection.is_untouched().then_some(())
        };
        Self {
            has_begun,
            witness: Some(witness),
            passed: AbortOnDropHandle::new(tokio::spawn(passed)),
        }
    }
}

impl<C: Unused> Spare<C> {
    fn open(open: impl Future<Output = Result<C, GuestError>> + Send + 'static) -> Self {
        let (claim, mut claimed) = oneshot::channel();
        let kept = async move {
            let mut connection = open.await.map_err(drop)?;
            if claimed.try_recv().is_ok() {
                return Ok(Some(connection));
            }
            let is_claimed = timeout(IDLE_CONNECTION_LIMIT, claimed).await.is_ok();
            connection.mark_kept();
            connection.is_untouched().then(|| is_claimed.then_some(connection)).ok_or(())
        };
        Self { claim, kept: AbortOnDropHandle::new(tokio::spawn(kept)) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::{OwnedSemaphorePermit, Semaphore};
    use tokio::time::sleep;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// It takes so many connections at a time, and drops one that has been idle for so long.
    struct Server {
        spares: Spares<Connection>,
        threads: Arc<Semaphore>,
        drops_after: Duration,
    }

    struct Connection {
        opened: Instant,
        drops_after: Duration,
        is_kept: bool,
        listener: Option<oneshot::Sender<()>>,
        thread: AbortOnDropHandle<OwnedSemaphorePermit>,
    }

    impl Unused for Connection {
        fn is_untouched(&self) -> bool {
            self.opened.elapsed() < self.drops_after
        }

        fn mark_kept(&mut self) {
            self.is_kept = true;
        }

        fn report_answer(&mut self, listener: oneshot::Sender<()>) {
            self.listener = Some(listener);
        }
    }

    impl Server {
        fn new(threads: usize, drops_after: Duration) -> Self {
            Self { spares: Spares::default(), threads: Semaphore::new(threads).into(), drops_after }
        }

        /// A handshake takes 5 ms.
        fn open(&self) -> impl Future<Output = Result<Connection, GuestError>> + use<> {
            let (threads, drops_after) = (self.threads.clone(), self.drops_after);
            async move {
                sleep(5 * MS).await;
                let thread = tokio::spawn(threads.acquire_owned().map(Result::unwrap));
                let (opened, thread) = (Instant::now(), AbortOnDropHandle::new(thread));
                Ok(Connection { opened, drops_after, is_kept: false, listener: None, thread })
            }
        }

        /// Sends `count` requests of 10 ms, each a `gap` after the last. Gives for how many ms each
        /// waited for its server, and whether its connection had been kept.
        async fn ask(&self, count: usize, gap: Duration) -> Vec<(u128, bool)> {
            let mut outcomes = Vec::new();
            for _ in 0..count {
                sleep(gap).await;
                let began = Instant::now();
                let connection = self.spares.connect(80, self.open()).await.unwrap();
                assert!(connection.is_untouched());
                let _thread = connection.thread.await;
                outcomes.push((began.elapsed().as_millis(), connection.is_kept));
                sleep(10 * MS).await;
                connection.listener.map(|it| it.send(()));
                self.spares.open_ahead(80, self.open());
            }
            outcomes
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_to_a_busy_port_wait_for_no_handshake_and_rare_ones_have_nothing_opened_ahead()
    {
        let server = Server::new(100, Duration::MAX);
        assert_eq!(server.ask(30, 100 * MS).await[12..], [(0, true); 18]);
        assert_eq!(server.ask(3, 2 * MS).await, [(3, false); 3]);
        assert_eq!(server.ask(2, 2 * IDLE_CONNECTION_LIMIT).await, [(5, false); 2]);
        sleep(10 * MS).await;
        assert_eq!(server.threads.available_permits(), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_takes_one_connection_at_a_time_is_held_up_briefly_and_ever_more_rarely()
    {
        for gap in [Duration::ZERO, 100 * MS] {
            let outcomes = Server::new(1, Duration::MAX).ask(10_000, gap).await;
            let held = Vec::from_iter(outcomes.iter().filter(|it| **it != (5, false)));
            let most = (TRIAL_ANSWER_TIME + 5 * MS).as_millis();
            assert!(held.len() <= 11 && held.iter().all(|it| it.0 <= most && !it.1), "{held:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_that_drops_idle_connections_gets_each_request_on_a_new_one() {
        let mut server = Server::new(100, 900 * MS);
        assert_eq!(server.ask(100, 100 * MS).await, [(5, false); 100]);
        server.drops_after = Duration::MAX;
        assert_eq!(server.ask(200, 100 * MS).await.last(), Some(&(0, true)));
        server.drops_after = 50 * MS;
        assert_eq!(server.ask(100, 100 * MS).await[1..], [(5, false); 99]);
    }
}

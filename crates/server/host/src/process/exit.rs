//! The order in which a host gives up its clients, its machines and its lease.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use roost_listener::Closing;
use roost_node::{ExitPlan, FINISH_REQUESTS_FOR, Node, SAME_SIGNAL_WITHIN, Unsaved};
use roost_qemu::{ORPHAN_GRACE, Policy};
use roost_types::tuning::PROMISED_WAIT;
use roost_types::{Env, Instant};

use super::args::Args;
use super::in_place::Binary;
use super::signals::Signals;
use crate::api::Api;
use crate::dispatch::Dispatcher;
use crate::tuning::{BRIEF_REQUEST, EXIT_GRACE, HEAD_START_FOR_STREAMS, RESTART_GRACE};

/// A host whose `/healthz` has just turned 503.
pub struct Exit<'a> {
    pub node: &'a Node,
    pub api: &'a Api,
    pub dispatcher: &'a Dispatcher,
    pub policy: Arc<Policy>,
    pub signals: Signals,
    pub args: &'a Args,
    /// Has the listener take no more requests.
    pub closing: Closing,
    /// Completes once it has answered those that it had.
    pub serving: Shared<BoxFuture<'static, ()>>,
}

impl Exit<'_> {
    /// The machines go first, since a supervisor may not wait for long. The lease ends last.
    pub async fn leave(mut self) -> Result<(), Unsaved> {
        tracing::info!("handing over every machine");
        let (env, began) = (&self.dispatcher.env, self.dispatcher.env.now());
        let plan = self.plan();
        let outcome = self.give_up_machines().await;
        let node = self.node;
        let clients = until(env, plan.map(|it| it.saved_by), self.see_clients_off(began, plan));
        // Only machines make events. So with a deadline, those need not wait for the clients.
        let events = async {
            match plan.is_some_and(|it| it.saved_by < env.now() + PROMISED_WAIT) {
                true => node.hand_deliveries_over().await,
                false => node.finish_deliveries().await,
            }
        };
        if let Some(plan) = plan {
            tokio::join!(clients, until(env, Some(plan.gone_by), events));
        } else {
            clients.await;
            events.await;
        }
        let ending = async {
            node.end_lease().await;
            // Peers send calls here until they hear of that.
            env.sleep(EXIT_GRACE).await;
        };
        until(env, plan.map(|it| it.gone_by), ending).await;
        tracing::info!("stopped");
        outcome
    }

    /// Starts the clock of `--exit-within-s`, unless an earlier signal has.
    fn plan(&self) -> Option<ExitPlan> {
        self.args.exit_within_s.map(|it| self.node.plan_exit(Duration::from_secs(it)))
    }

    fn linger(&self) -> Duration {
        Duration::from_secs(self.args.linger_s)
    }

    /// Lingers, and then lets clients' requests and guests' uploads finish.
    async fn see_clients_off(&mut self, began: Instant, plan: Option<ExitPlan>) {
        let (env, node) = (&self.dispatcher.env, self.node);
        tokio::join!(node.write_last_usage(), env.sleep(EXIT_GRACE));
        let clients = async {
            let lingers_until = began + self.linger();
            let signalled = self.signals.next_after(env, began + SAME_SIGNAL_WITHIN);
            let _ = env.timeout_at(lingers_until, signalled).await;
            let due = env.now().min(lingers_until);
            // A deadline takes the place of the time that requests usually have.
            self.stop_serving(plan.map_or(due, |it| it.saved_by)).await;
            tokio::select! {
                () = let_guests_uploads_finish(env, &self.policy, due + FINISH_REQUESTS_FOR) => {}
                () = self.signals.next_after(env, began + SAME_SIGNAL_WITHIN) => {}
            }
        };
        // On a slow bucket, the end of the lease needs more than its share of the time.
        until(env, plan.map(|it| it.saved_by - (it.gone_by - it.saved_by)), clients).await;
    }

    /// The clients go first, so that the machines are without an owner only for a moment. Gives the
    /// binary back, unless the host has been told to stop meanwhile.
    pub async fn prepare_for(mut self, binary: Binary) -> Result<Option<Binary>, Unsaved> {
        tracing::info!("restarting in place");
        let (env, node, api) = (&self.dispatcher.env, self.node, self.api);
        // As in an exit, busy clients are told to go before a close could cross with their requests.
        let due = env.now() + self.linger().max(EXIT_GRACE);
        let ready = async {
            env.sleep_until(due).await;
            api.end_of_following.cancel();
            // The requests so far are waited for with their connections.
            self.dispatcher.late_requests.take();
            let _ = env.timeout(HEAD_START_FOR_STREAMS, self.closing.finish_connections()).await;
            let_finish(self.dispatcher, self.closing.finish_connections(), due).await;
            let_guests_uploads_finish(env, &self.policy, due + FINISH_REQUESTS_FOR).await;
            close_after_late_clients(self.dispatcher, &self.closing, self.serving.clone()).await;
            node.write_last_usage().await;
            node.promise_to_restart().await;
        };
        tokio::select! {
            () = ready => roost_qemu::keep_captured_guests(),
            () = self.signals.next() => return self.leave().await.map(|()| None),
        }
        let outcome = self.give_up_machines().await;
        // The machines have no owner meanwhile, so uploads that have only just been ended get little time.
        let until = (due + FINISH_REQUESTS_FOR).min(env.now() + ORPHAN_GRACE);
        let_guests_uploads_finish(env, &self.policy, until).await;
        // This seldom has anything left to write, while the machines wait for an owner.
        node.write_last_usage().await;
        node.hand_deliveries_over().await;
        node.end_lease().await;
        self.signals.stop_catching();
        let _ = env.timeout(RESTART_GRACE, self.signals.next()).await;
        outcome.map(|()| (self.signals.count == 0).then_some(binary))
    }

    /// Tells the node of each further signal.
    async fn give_up_machines(&mut self) -> Result<(), Unsaved> {
        let mut leaving = std::pin::pin!(self.node.shut_down());
        loop {
            tokio::select! {
                outcome = &mut leaving => return outcome,
                () = self.signals.next() => {}
            }
            self.plan();
            if self.signals.count > 1 {
                self.node.stop_waiting_for_guests();
            }
        }
    }

    /// Takes no more requests from clients once it is `due`, and lets the others finish.
    async fn stop_serving(&self, mut due: Instant) {
        // A balancer would take a closed port for a lost host, and cut its clients' requests. Where none
        // checks the host, a refused connection is what sends a client to another.
        if !self.linger().is_zero() {
            let_finish(self.dispatcher, self.closing.finish_connections(), due).await;
            due = self.dispatcher.env.now();
        }
        self.closing.close_port();
        let_finish(self.dispatcher, self.serving.clone(), due).await;
    }
}

/// Does as much of `work` as there is time for.
async fn until(env: &Env, deadline: Option<Instant>, work: impl Future<Output = ()>) {
    match deadline {
        Some(deadline) => drop(env.timeout_at(deadline, work).await),
        None => work.await,
    }
}

/// A host that restarts in place still has its machines, and may be the only way to them. So it keeps its
/// port open while it waits for the requests that began during its last wait, and then for those that
/// began during this one, until a wait is brief or they have held it up for too long.
async fn close_after_late_clients(
    dispatcher: &Dispatcher,
    closing: &Closing,
    serving: impl Future,
) {
    let (env, late) = (&dispatcher.env, &dispatcher.late_requests);
    let (give_up, mut has_overdue) = (env.now() + FINISH_REQUESTS_FOR, false);
    loop {
        let (began, requests) = (env.now(), late.take());
        let_finish(dispatcher, requests.wait(), began).await;
        has_overdue |= !requests.is_empty();
        if env.now() < began + BRIEF_REQUEST || env.now() >= give_up {
            break;
        }
    }
    closing.close_port();
    // The connection of a request that has had its time may never end, so only the others are waited for.
    let others_answered = async {
        env.sleep(EXIT_GRACE).await;
        late.take().wait().await;
        env.sleep(EXIT_GRACE).await;
    };
    let finished = async {
        tokio::select! {
            _ = serving => {}
            () = others_answered, if has_overdue => {}
        }
    };
    let_finish(dispatcher, finished, env.now()).await;
}

/// Waits for `connections` that were told to finish at `since`, for as long as their requests may take.
async fn let_finish(dispatcher: &Dispatcher, connections: impl Future, since: Instant) {
    let finished = async {
        connections.await;
        dispatcher.until_uploads_are_taken().await;
    };
    tokio::select! {
        () = finished => {}
        () = dispatcher.time_to_exit(since + FINISH_REQUESTS_FOR) => {
            tracing::warn!("cutting off unfinished responses");
        }
    }
}

/// Waits for the uploads that guests have ended, and take for delivered.
async fn let_guests_uploads_finish(env: &Env, policy: &Policy, until: Instant) {
    if env
        .timeout_at(until.max(env.now() + RESTART_GRACE), policy.until_ended_uploads_are_sent())
        .await
        .is_err()
    {
        tracing::warn!("a guest has ended an upload that its server is too slow to take");
    }
}

//! Delivers requests and commands to the machines' actors, and starts an actor for a new name.

use std::sync::{Arc, OnceLock};

use roost_fence::lease::Lease;
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Instant, LogName, Name, Safeguard};
use tokio::sync::oneshot;

use super::context::{ActorContext, lapsed};
use super::gate::Permit;
use super::long_calls::{LongCall, Posted};
use super::message::{Envelope, Message, Preconditions, unsynced};
use super::restore_checks::Checked;
use super::table::{Machines, NewActor};
use crate::admission::Access;
use crate::calls::{Answer, Command, Force, Priority, Report, RouteError};
use crate::cpu::{CpuPermit, Job};

impl Machines {
    pub async fn admit(
        self: &Arc<Self>,
        name: &Name,
        access: Access,
    ) -> Result<Permit, RouteError> {
        let arrived = self.env.now();
        let lease = self.live_lease()?;
        if !self.env.upholds(Safeguard::QuietActivity) {
            self.gossip_activity(name);
        }
        let gate = self.status(name).and_then(|status| status.gate);
        if let Some(gate) = gate
            && gate.is_claimed_under(&lease)
            && let Some(permit) = gate.enter(access, None)
        {
            // A request that is shed still counts as activity, because a later wake would cost
            // more.
            let permit = permit?;
            let is_quiet = || gate.is_quiet(arrived);
            self.host.cpu.check_request(arrived, is_quiet).map_err(RouteError::Failed)?;
            gate.guest.note_request();
            return Ok(permit);
        }
        self.refuse_other_projects(name, access.credential.project(), |it| access.is_public(it))?;
        let (reply, replied) = oneshot::channel();
        self.post(name, Message::Request { access, arrived, reply })?;
        match self.env.timeout_at(access.deadline, unless_over(&lease, replied)).await {
            Ok(reply) => reply.unwrap_or(Err(RouteError::Moved(None))),
            Err(_) => {
                let late = format!("machine {name} did not wake in time");
                Err(RouteError::Failed(Code::Unavailable.because(late)))
            }
        }
    }

    /// Writes a row for each request. Only a test build does this, to show why Roost must not.
    fn gossip_activity(&self, name: &Name) {
        if let Some(mut row) = self.gossip().get(&LogName::machine(name)) {
            row.stamp.index += 1;
            self.gossip().publish(row);
        }
    }

    #[roost_types::boxed]
    pub async fn send_command(
        self: &Arc<Self>,
        name: &Name,
        command: Command,
        preconditions: Preconditions,
        deadline: Instant,
    ) -> Result<Answer, RouteError> {
        // A save that is told to wait is taken to have met a host which may yet lose its guest.
        let lease = match self.live_lease() {
            Err(_) if command.is_save() && self.has_saved_all() => Err(RouteError::Moved(None)),
            lease => lease,
        }?;
        self.refuse_other_projects(name, preconditions.project, |_| false)?;
        let _unanswered =
            (command.priority() > Priority::Ordinary).then(|| self.unanswered.token());
        let _cpu = self.admit_if_create(&command, deadline).await?;
        let checked = self.check_ahead(name, &command, preconditions, deadline).await?;
        self.deliver(name, command, preconditions, deadline, lease, checked).await
    }

    /// A create waits for the CPU before it has an actor, so that neither its wait nor its refusal costs one.
    async fn admit_if_create(
        &self,
        command: &Command,
        deadline: Instant,
    ) -> Result<Option<CpuPermit>, RouteError> {
        let Command::Create(offer) = command else { return Ok(None) };
        let job = Job::create(offer.create.profile.project.clone(), self.env.now(), deadline);
        self.host.cpu.admit(job).await.map(Some).map_err(RouteError::Failed)
    }

    /// Posts a command that has arrived under `lease`, and waits for its outcome.
    async fn deliver(
        self: &Arc<Self>,
        name: &Name,
        command: Command,
        preconditions: Preconditions,
        deadline: Instant,
        lease: Lease,
        checked: Checked,
    ) -> Result<Answer, RouteError> {
        let is_checked = checked == Checked::Whole;
        let may_repeat = command.may_repeat();
        let sets_timeout = matches!(command, Command::SetTimeout(_));
        let may_need_sync = command.ends_guest() && preconditions.force != Force::Now;
        let (moves_data, arrived) = (command.moves_data(), self.env.now());
        // Only a move or the host's exit waits for requests. To a client's save that is no progress.
        let vacates = matches!(command, Command::Release { .. }) || preconditions.call.is_none();
        let is_clients_save = command.is_save() && preconditions.call.is_some();
        let incarnation = lease.incarnation().id;
        let earlier = preconditions.call.and_then(|id| self.board(name)?.long_calls.take(id));
        let is_sent_again = earlier.is_some();
        let counts_from = earlier.as_ref().map_or(arrived, |call| call.moved_at);
        let mut posted = match earlier.and_then(|call| call.begun) {
            Some(begun) if begun.incarnation == incarnation => begun,
            _ => {
                let (decided, (reply, replied)) = (Arc::new(OnceLock::new()), oneshot::channel());
                let posted = Posted { incarnation, decided: decided.clone(), replied };
                let envelope =
                    Envelope { preconditions, incarnation, arrived, deadline, decided, is_checked };
                self.post(name, Message::Command { command, envelope, reply })?;
                posted
            }
        };

        let moved_at = || match self.status(name) {
            Some(it) if it.has_staged || vacates && it.is_finishing_requests() => self.env.now(),
            _ => self.board(name).map(|it| it.progress.moved_at()).unwrap_or_default(),
        };
        // A call that has had its time already goes on only as long again after its last progress.
        let give_up_at = || match is_sent_again {
            true => deadline.min(moved_at() + REQUEST_DEADLINE),
            false => deadline,
        };
        let outcome = loop {
            let replied = unless_over(&lease, &mut posted.replied);
            let outcome = self.env.timeout_at(give_up_at(), replied).await;
            if outcome.is_ok() || self.env.now() >= give_up_at() {
                break outcome;
            }
        };
        // A new timeout stays in the mailbox of an owner that is busy, whatever with. If it were
        // refused, the old one could kill the machine as soon as the owner was free.
        let is_kept = sets_timeout && outcome.is_err() && self.record(name).is_some();
        let has_begun = *posted.decided.get_or_init(|| is_kept);
        let awaits_sync = may_need_sync
            && !has_begun
            && self.status(name).is_some_and(|status| status.phase.awaits_last_sync());
        let is_moving = || {
            (awaits_sync || (may_repeat || !has_begun) && moves_data) && moved_at() > counts_from
        };
        let late = || format!("machine {name} is waiting for the bucket or for its guest");
        let is_live = async || self.env.timeout_at(deadline, lease.until_live()).await == Ok(true);
        match outcome {
            Ok(Some(Ok(report))) if is_live().await => {
                let moved_ago_ms = moves_data.then(|| ms_between(moved_at(), self.env.now()));
                Ok(Answer::Report(Box::new(Report { moved_ago_ms, ..report })))
            }
            Ok(Some(Err(error))) => Err(error),
            // Its sender must know that it reached the owner, whose guest may now be lost.
            Ok(None) if !has_begun && is_clients_save && !self.has_saved_all() => Err(lapsed()),
            Ok(None) if !has_begun => Err(RouteError::Moved(None)),
            Ok(_) => Err(RouteError::Unanswered),
            Err(_) if lease.is_live() && is_moving() => {
                let begun = (has_begun && may_repeat).then_some(posted);
                let (moved_at, told_at) = (moved_at(), self.env.now());
                let call = preconditions.call.map(|id| LongCall { id, told_at, moved_at, begun });
                Ok(call.map_or(Answer::Working, |call| self.ask_to_send_again(name, call)))
            }
            Err(_) if awaits_sync => Err(RouteError::Failed(unsynced(name, "it is not done yet"))),
            Err(_) if has_begun => Err(RouteError::Failed(Code::Interrupted.because(late()))),
            Err(_) => Err(RouteError::Failed(Code::Unavailable.because(late()))),
        }
    }

    /// Keeps a client's `call` for its next attempt. Its caller is told how old its progress is,
    /// because the client must be answered in time even if this host never answers again.
    fn ask_to_send_again(&self, name: &Name, call: LongCall) -> Answer {
        let ago_ms = ms_between(call.moved_at, call.told_at);
        if let Some(board) = self.board(name) {
            board.long_calls.keep(call);
        }
        Answer::Progressed { ago_ms }
    }

    /// Suspends a machine so that this host can resign, and says whether it is saved. No client is
    /// told of that, so it needs only the fence, and the lease may have lapsed.
    pub async fn save_to_resign(self: &Arc<Self>, name: &Name, deadline: Instant) -> bool {
        // It is saved, and nothing is on its way to it. Actors for all such machines would add a
        // third to the memory of a host that is in trouble already.
        if self.lies_dormant_unasked(name) {
            return true;
        }
        let (lease, (reply, replied)) = (self.lease(), oneshot::channel());
        let envelope = self.own_envelope(deadline);
        let replied = self.env.timeout_at(deadline, unless_over(&lease, replied));
        self.post(name, Message::Command { command: Command::Suspend, envelope, reply }).is_ok()
            && matches!(replied.await, Ok(Some(Ok(_))))
    }

    fn lies_dormant_unasked(&self, name: &Name) -> bool {
        let inner = self.inner.lock();
        inner.dormant.contains_key(name) && !inner.actors.contains_key(name)
    }

    /// Gives each dormant machine an actor, which claims it again or gives it up. Call it when the
    /// host's lease is over.
    pub fn revive_dormant(self: &Arc<Self>) {
        let (machines, names) =
            (self.clone(), Vec::from_iter(self.inner.lock().dormant.keys().cloned()));
        if names.is_empty() {
            return;
        }
        self.env.spawn(async move {
            for name in names {
                // Nobody waits for the answer, so an actor does no more for this than start.
                let (command, reply) = (Command::ListCheckpoints, oneshot::channel().0);
                let envelope = machines.own_envelope(machines.env.now());
                let _ = machines.post(&name, Message::Command { command, envelope, reply });
                tokio::task::coop::consume_budget().await;
            }
        });
    }

    /// The envelope of a command that no client has sent.
    fn own_envelope(&self, deadline: Instant) -> Envelope {
        Envelope {
            preconditions: Preconditions::default(),
            incarnation: self.lease().incarnation().id,
            arrived: self.env.now(),
            deadline,
            decided: Arc::default(),
            is_checked: false,
        }
    }

    /// Posts to the actor of `name`, starting one if there is none.
    fn post(self: &Arc<Self>, name: &Name, message: Message) -> Result<(), RouteError> {
        let new = self.post_or_insert(name, Box::new(message))?;
        if let Some(NewActor { status, mailbox, first }) = new {
            let context = ActorContext {
                machines: self.clone(),
                lease: self.lease(),
                name: name.clone(),
                status,
                mailbox,
                slot: None,
                prefetched: None,
                is_damaged: false,
                is_rescued: false,
                spared_until: Instant::default(),
                exposure: Default::default(),
            };
            self.env.spawn(context.run(first));
        }
        Ok(())
    }
}

fn ms_between(earlier: Instant, later: Instant) -> u32 {
    (later - earlier).as_millis().try_into().unwrap_or(u32::MAX)
}

/// Waits for an actor's reply. A message is given up when the `lease` under which it arrived is
/// over, because its sender stops waiting then and may send it elsewhere.
async fn unless_over<T, E>(
    lease: &Lease,
    replied: impl Future<Output = Result<T, E>>,
) -> Option<T> {
    tokio::select! {
        biased;
        () = lease.over() => None,
        reply = replied => reply.ok(),
    }
}

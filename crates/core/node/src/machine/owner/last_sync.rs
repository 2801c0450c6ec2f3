//! The sync before a reboot, a restore or a delete, each of which drops the guest's memory.
//!
//! No host can tell whether a guest will ever finish its sync, so none tries: the command is carried
//! out once the sync has ended, and is otherwise refused as `unsynced`, unless its caller gives
//! [`Force`]. It is begun only after the sync, so a caller that has stopped waiting has had no
//! effect. A long sync outlasts its call, and then serves the repeat that is waiting at its end.

use roost_types::Instant;

use super::sync::Waited;
use super::{Guest, Owner};
use crate::calls::{Command, Force, Priority, Report, RouteError};
use crate::machine::message::{Envelope, Message, Reply, unsynced};
use crate::tuning::machine::{FORCE_KILL_AFTER, LEAST_SYNC_BEFORE_KILL};
use crate::tuning::routing::NETWORK_DELAY;

impl Owner<'_> {
    /// Has the guest sync what outlives `command`, and then begins that or a repeat of it. Returns
    /// whom to answer, if it is to be carried out.
    pub(super) async fn begin_after_last_sync(
        &mut self,
        command: &Command,
        envelope: Envelope,
        reply: Reply<Report>,
    ) -> Option<Reply<Report>> {
        let (force, by) = (envelope.preconditions.force, envelope.deadline - NETWORK_DELAY);
        if let Err(refusal) = self.last_sync(command, force, by).await {
            // A long call has been sent again meanwhile, and must not begin its wait afresh.
            let is_same_call = |it: &Message| {
                matches!(it, Message::Command { envelope: it, .. }
                    if it.preconditions.call == envelope.preconditions.call)
                    && it.repeats(command)
            };
            if let Some(repeat) = self.context.mailbox.take_if(is_same_call) {
                repeat.refuse(refusal.clone());
            }
            drop(reply.send(Err(refusal)));
            return None;
        }
        let (mut envelope, mut reply) = (envelope, reply);
        loop {
            if envelope.has_begun() || !reply.is_closed() {
                // A resume may have begun another epoch.
                match self.validate(command, &envelope).and_then(|()| self.begin(&envelope)) {
                    Ok(()) => return Some(reply),
                    Err(refusal) => drop(reply.send(Err(refusal))),
                }
            }
            let Some(repeat) = self.context.mailbox.take_if(|it| it.repeats(command)) else {
                self.reopen_gate();
                return None;
            };
            let Message::Command { envelope: next, reply: to, .. } = *repeat else {
                unreachable!("it is a command")
            };
            (envelope, reply) = (next, to);
        }
    }

    /// Whether `command` waits for a sync: it drops the guest's memory, and keeps a disk.
    pub(super) fn needs_last_sync(&self, command: &Command, force: Force) -> bool {
        force != Force::Now
            && match command {
                Command::Reboot => true,
                Command::Restore { .. } | Command::Delete => self.settings().volume.is_some(),
                _ => false,
            }
    }

    /// Whether `message` has to let the resume that is under way finish, and then have a sync.
    pub(super) fn waits_for_resume(&self, message: &Message) -> bool {
        let Message::Command { command, envelope, .. } = message else { return false };
        let force = envelope.preconditions.force;
        self.owes_a_sync()
            && self.needs_last_sync(command, force)
            && self.validate(command, envelope).is_ok()
            && self.forced_at(force).is_none_or(|at| self.context.machines.env.now() < at)
    }

    /// Succeeds once the guest may be ended, and then leaves its gate closed.
    pub(super) async fn last_sync(
        &mut self,
        command: &Command,
        force: Force,
        by: Instant,
    ) -> Result<(), RouteError> {
        if !self.needs_last_sync(command, force) {
            return Ok(());
        }
        let env = self.context.machines.env.clone();
        let forced_at = self.forced_at(force).map(|at| at.max(env.now() + LEAST_SYNC_BEFORE_KILL));
        let _awaited = self.context.status.last_syncs.clone();
        let synced = match self.resume_for_last_sync(forced_at).await {
            Ok(()) => self.sync_with_gate_closed(command.priority(), by, forced_at).await,
            refused => refused,
        };
        let Err(refusal) = synced else { return Ok(()) };
        if self.forced_at(force).is_none_or(|at| env.now() < at) {
            self.reopen_gate();
            return Err(refusal);
        }
        tracing::warn!(machine = %self.context.name, "killing a guest that has not synced its volume");
        metrics::counter!("roost_unsynced_kills_total").increment(1);
        Ok(())
    }

    /// When a kill stops waiting for the guest. The first attempt starts that clock.
    fn forced_at(&self, force: Force) -> Option<Instant> {
        (force == Force::AfterAMinute).then(|| {
            let (host, now) = (&self.context.machines.host, self.context.machines.env.now());
            let machine = (self.context.name.clone(), self.ownership.life.0);
            let first_attempt = host.kills.get(&machine, now).unwrap_or(now);
            host.kills.insert(machine, first_attempt, now);
            first_attempt + FORCE_KILL_AFTER
        })
    }

    /// Resumes a guest that was saved unsynced.
    async fn resume_for_last_sync(&mut self, forced_at: Option<Instant>) -> Result<(), RouteError> {
        if !self.owes_a_sync() {
            return Ok(());
        }
        let name = self.context.name.clone();
        let refusal = |why: &str| {
            unsynced(
                &name,
                format_args!("it was saved without a sync, and cannot be resumed: {why}"),
            )
        };
        if self.damaged_in == Some(self.ownership.epoch()) {
            return Err(RouteError::Failed(refusal("its saved state is damaged")));
        }
        if !self.context.lease.is_live() {
            return Err(RouteError::Later(refusal("its host cannot reach the bucket")));
        }
        self.give_up_start_at = forced_at;
        let woken = Box::pin(self.wake_if_owing()).await;
        self.give_up_start_at = None;
        woken.map_err(|error| match error {
            RouteError::Failed(error) => RouteError::Failed(refusal(&error.message)),
            RouteError::Later(error) => RouteError::Later(refusal(&error.message)),
            error => error,
        })
    }

    async fn sync_with_gate_closed(
        &self,
        priority: Priority,
        mut by: Instant,
        forced_at: Option<Instant>,
    ) -> Result<(), RouteError> {
        let Guest::Running { gate, .. } = &self.guest else { return Ok(()) };
        let env = &self.context.machines.env;
        // The sync could miss what a request writes from now on, so no client may hear of that.
        gate.close(NETWORK_DELAY).await;
        gate.hold_answers();
        let gives_up = |_| forced_at.is_some_and(|at| env.now() >= at);
        let waiting = self.await_sync(gate.guest.flush_caches_to_end(), &mut by, gives_up);
        // Only a guest that has crashed fails to sync, and it has no cache left to keep.
        if let Waited::Done(_) = self.unless_preempted(priority, waiting).await? {
            return Ok(());
        }
        let why = match self.spaces.holds_writes_back() {
            true => "its writes are waiting for the bucket",
            false => "it is busy or hung",
        };
        Err(RouteError::Failed(unsynced(&self.context.name, why)))
    }

    fn reopen_gate(&self) {
        if let Guest::Running { gate, .. } = &self.guest {
            gate.reopen();
        }
    }
}

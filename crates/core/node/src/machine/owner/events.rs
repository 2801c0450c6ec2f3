//! How an owner waits: for its next event, or for a step of long work. Only this reads its mailbox,
//! and [`disposition`] says what becomes of each message.

use std::future::pending;

use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Instant, Schedule};

use super::{Guest, Owner};
use crate::calls::{Command, Priority, Report, RouteError};
use crate::machine::disposition::{Disposition, Facts, Kind, disposition};
use crate::machine::dormant::Dormant;
use crate::machine::log_writer::{Reply, WriterFailure, preempted};
use crate::machine::message::{Envelope, Message, Preconditions};
use crate::machine::phase::{End, Phase};
use crate::tuning::machine::{
    BUSY_GUEST_INTERVAL, DELETE_OVERTAKES_AFTER, MIN_TIME_TO_SAVE, SYNC_CHECK_INTERVAL,
    TICK_LATE_AFTER,
};

pub(super) enum Event {
    WriterFailure(WriterFailure),
    Crashed,
    /// A paused guest was evicted, or has died. Nothing is lost.
    PausedGuestGone,
    /// A change of the settings has become durable.
    Updated,
    /// No waiting save had room for its pages after the owner had seen whether it `was_uploading`.
    Tick {
        was_uploading: bool,
    },
    LeaseAtRisk,
    TimedOut,
    /// It is time to wake a machine that is to keep running.
    WakeDue,
    /// Its schedule has it awake now.
    Alarm(Schedule),
    /// The machine's lease has ended, and it is time to claim it under the next one.
    ReclaimDue,
    /// The claim of the volume has failed, and it is time to try again.
    VolumeClaimDue,
    /// Nobody has asked for the sleeping machine for a while.
    DormancyDue(Box<Dormant>),
    Message(Box<Message>),
}

impl Owner<'_> {
    pub(super) async fn next_event(&self, follows_message: bool) -> Event {
        let own_event = async {
            tokio::select! {
                biased;
                failure = self.log_writer.failure() => Event::WriterFailure(failure),
                () = self.context.reclaim_due() => Event::ReclaimDue,
                () = self.deletion_due() => Event::TimedOut,
                () = self.context.status.updated.notified() => Event::Updated,
                event = self.event_of_guest(follows_message) => event,
                schedule = self.alarm_due() => Event::Alarm(schedule),
                () = self.volume_claim_due() => Event::VolumeClaimDue,
                dormant = self.dormancy_due() => Event::DormancyDue(dormant),
            }
        };
        self.attend(std::pin::pin!(own_event)).await.unwrap_or_else(Event::Message)
    }

    async fn event_of_guest(&self, follows_message: bool) -> Event {
        let run = match &self.guest {
            Guest::Running(run) => run,
            Guest::Paused { paused, .. } => {
                return tokio::select! {
                    biased;
                    () = paused.guest.exited() => Event::PausedGuestGone,
                    // This is boxed to keep a sleeping machine's task small.
                    () = Box::pin(self.thaw_due(paused)) => Event::WakeDue,
                };
            }
            Guest::Gone(_) => {
                let Some(wake_at) = self.wake_at else { return pending().await };
                self.env.sleep_until(wake_at.max(self.context.left_alone_until())).await;
                return Event::WakeDue;
            }
        };
        // A timer is not ready when it is first polled, so a waiting message would always win.
        let is_late = follows_message && self.env.now() >= run.tick_at + TICK_LATE_AFTER;
        tokio::select! {
            biased;
            () = run.gate.guest.exited() => return Event::Crashed,
            () = self.context.status.lease_is_at_risk.notified() => return Event::LeaseAtRisk,
            () = async {}, if is_late => return Event::Tick { was_uploading: false },
            () = self.env.sleep_until(run.tick_at) => {}
            () = self.context.status.commits.urgent_pages_landed(), if run.awaits_commit => {}
        }
        // A guest that writes faster than the bucket takes it has a flush due whenever a commit
        // lands, and that would use up the room that a save is waiting for.
        let tick = Event::Tick { was_uploading: self.context.status.commits.has_urgent_pages() };
        self.read_mailbox(self.env.now()).map_or(tick, Event::Message)
    }

    /// Completes when the machine is to be deleted, and no command is waiting to change its timeout
    /// or to end its guest at once.
    async fn deletion_due(&self) {
        self.timer.deletion_due(&self.env, &self.context.lease).await;
        // A new timeout is refused until the volume has been claimed.
        if self.unfenced.is_some() {
            return pending().await;
        }
        let changes_it = |it: &Message| {
            matches!(it.command(), Some(Command::Pause | Command::SetTimeout(_)))
                || it.priority() == Priority::Forced
        };
        while self.context.mailbox.has(changes_it) {
            self.env.sleep(SHORT_PAUSE).await;
        }
    }

    /// Enters `phase` and waits for its `work`, unless a message cuts that short.
    pub(super) async fn step<F: Future>(
        &self,
        phase: Phase,
        work: F,
    ) -> Result<F::Output, RouteError> {
        self.enter(phase);
        self.attend(std::pin::pin!(work)).await.map_err(|message| {
            self.context.mailbox.put_back(message);
            preempted(&self.context.name)
        })
    }

    /// Enters a `phase` whose work is done, and takes the next command that is to share its outcome.
    pub(super) fn next_to_join(&self, phase: Phase) -> Option<(Command, Envelope, Reply<Report>)> {
        self.enter(phase);
        self.read_mailbox(self.env.now()).map(|message| message.into_command())
    }

    /// Begins a delete that is waiting, once the commit that ends an epoch is slow. One that needs a sync or
    /// names an epoch has to see how that ends.
    pub(super) async fn overtaking_delete(&self) -> Reply<Report> {
        let can_overtake = |message: &Message| {
            let Message::Command { command: Command::Delete, envelope, .. } = message else {
                return false;
            };
            let Preconditions { only, force, .. } = envelope.preconditions;
            only.is_none() && !self.needs_last_sync(&End::Delete, force) && !message.is_abandoned()
        };
        self.env.sleep(DELETE_OVERTAKES_AFTER).await;
        loop {
            self.env.sleep(SHORT_PAUSE).await;
            let taken = self
                .context
                .mailbox
                .take_first(|it| (self.context.is_claimed() && can_overtake(it)).then_some(()));
            let Some((message, ())) = taken else { continue };
            let (command, envelope, reply) = message.into_command();
            match self.accept(&command, &envelope) {
                Ok(()) => return reply,
                Err(refusal) => drop(reply.send(Err(refusal))),
            }
        }
    }

    /// Waits for `work`, or for a message that is to go ahead of it.
    async fn attend<T>(&self, work: impl Future<Output = T>) -> Result<T, Box<Message>> {
        let (env, mailbox, began) = (&self.env, &self.context.mailbox, self.env.now());
        let message = async {
            loop {
                match self.read_mailbox(began) {
                    Some(message) => return message,
                    None if mailbox.is_empty() => mailbox.posted().await,
                    // Nothing announces a change in the facts that keep a message waiting.
                    None => drop(env.timeout(SHORT_PAUSE, mailbox.posted()).await),
                }
            }
        };
        let flushing = async {
            while self.status().phase.flushes_disk() {
                env.sleep(BUSY_GUEST_INTERVAL).await;
                self.flush_disk_if_due();
            }
            pending().await
        };
        tokio::select! {
            biased;
            done = work => Ok(done),
            never = flushing => never,
            message = message => Err(message),
        }
    }

    /// Takes the first message that the owner has to turn to, in a step that `began` then.
    fn read_mailbox(&self, began: Instant) -> Option<Box<Message>> {
        let phase = self.status().phase;
        let take = |left: &[Disposition]| {
            self.context.mailbox.take_first(|it| {
                let disposition = disposition(&phase, it.command(), self.facts(it, &phase, began));
                Some(disposition).filter(|it| !left.contains(it))
            })
        };
        loop {
            let first = take(&[Disposition::Queue, Disposition::RunLast]);
            let (message, disposition) = first.or_else(|| take(&[Disposition::Queue]))?;
            match disposition {
                Disposition::Discard => {}
                Disposition::RunBeside => self.set_timeout_beside(*message),
                Disposition::Preempt => match self.accept_to_preempt(&message) {
                    Ok(()) => return Some(message),
                    Err(refusal) => message.refuse(refusal),
                },
                _ => return Some(message),
            }
        }
    }

    fn facts(&self, message: &Message, phase: &Phase, step_began: Instant) -> Facts {
        let (board, now) = (&self.context.status, self.env.now());
        let facts = Facts {
            priority: Some(message.priority()),
            is_stale: message.is_abandoned(),
            has_failed_start: self.has_failed_start,
            is_step_slow: now >= step_began + SYNC_CHECK_INTERVAL,
            ..Facts::default()
        };
        // A machine that has been released has no record to ask.
        let has_ended = matches!(phase, Phase::Ended(_));
        let (Message::Command { command, envelope, .. }, false) = (message, has_ended) else {
            return facts;
        };
        let Envelope { preconditions, arrived, deadline, .. } = *envelope;
        // A timeout that was left here before a pause would delete the paused machine.
        let is_overtaken =
            message.is_unawaited_timeout() && Some(arrived) <= self.timeout_dropped_at;
        // A client's save that has waited this long for an upload is sent again, with a new deadline.
        let is_out_of_time = command.is_save()
            && preconditions.call.is_some()
            && now + MIN_TIME_TO_SAVE > deadline
            && board.progress.moved_at() > arrived;
        let copies_pages = Kind::of(Some(command)) == Kind::Snapshot
            || matches!(command, Command::Flush) && self.flushes_memory();
        let has_room = board.commits.has_room(!copies_pages);
        Facts {
            call: preconditions.call,
            arrived,
            is_stale: facts.is_stale || is_overtaken,
            cannot_save_yet: is_out_of_time || !has_room,
            is_checkpoint_in_doubt: matches!(command, Command::Restore { id } if !self.keeps_checkpoint(id)),
            awaits_owed_sync: self.awaits_owed_sync(command, envelope),
            is_unclaimed: !self.context.is_claimed() || self.unfenced.is_some(),
            ..facts
        }
    }
}

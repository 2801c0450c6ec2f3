//! The task of one name. It acquires the machine, serves it, and ends when it has nothing to do.

use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Instant, LogName};

use super::context::{Acquired, ActorContext};
use super::message::Message;
use super::owner::Owner;
use super::superseded::Exposure;
use super::takeover::Takeover;
use crate::calls::{Command, RouteError};

impl ActorContext {
    /// Handles `message` and all that follow it. Returns when the actor owns no machine and has no
    /// message.
    pub async fn run(mut self, mut message: Box<Message>) {
        loop {
            if let Some(dormant) = self.machines.dormant(&self.name) {
                let owner = Owner::revive(&mut self, &dormant);
                drop(dormant);
                owner.serve(message).await;
            } else if !message.is_abandoned() && !message.is_unawaited_timeout() {
                // A timeout that was left with an owner must not outlive it. Another host may have
                // acknowledged a later one since.
                self.acquire_and_serve(message).await;
            }
            (self.slot, self.exposure) = (None, Exposure::default());
            match self.machines.next_or_retire(&self.name, &self.mailbox) {
                Some(next) => message = next,
                None => return,
            }
        }
    }

    /// The earliest time to wake the machine or to fence its volume, unless somebody asks. A new guest's write
    /// to the volume, or the failure of the old guest's, would let a refused request cost a stopped host its guest.
    pub fn left_alone_until(&self) -> Instant {
        if self.exposure.unseen_since().is_some() { self.spared_until } else { Instant::default() }
    }

    /// Notes that the stopped host is back in time, and is handing its guest over.
    pub fn spare_for_longer(&mut self) {
        let now = self.machines.env.now();
        if now < self.spared_until {
            self.spared_until = self.spared_until.max(now + REQUEST_DEADLINE);
        }
    }

    async fn acquire_and_serve(&mut self, message: Box<Message>) {
        let is_create = matches!(*message, Message::Command { command: Command::Create(_), .. });
        self.lease = self.machines.lease();
        match (Box::pin(self.acquire(&message)).await, *message) {
            (Ok(Acquired::Claimed { machine, volume, wakes }), message) => {
                let owner = Owner::new(self, *machine, volume.map(|volume| *volume), wakes);
                owner.serve(Box::new(message)).await;
            }
            (Ok(Acquired::Repeated(report)), Message::Command { reply, .. }) => {
                drop(reply.send(Ok(*report)))
            }
            (Ok(Acquired::Repeated(_)), Message::Request { .. }) => {
                unreachable!("requests create nothing")
            }
            (Err(error), message) => {
                // When many messages have come to the wrong host, one read of the bucket redirects
                // them all.
                let is_for_all = !is_create && matches!(error, RouteError::Moved(Some(_)));
                while is_for_all && let Some(queued) = self.mailbox.take() {
                    queued.refuse(error.clone());
                }
                message.refuse(error);
            }
        }
    }

    async fn acquire(&mut self, message: &Message) -> Result<Acquired, RouteError> {
        let log = self.machines.fence.log(LogName::machine(&self.name));
        let mut wake_in = None;
        let needs_slot = match message {
            Message::Command { command: Command::Create(offer), envelope, .. } => {
                return self.create(&log, offer, envelope).await;
            }
            Message::Command {
                command: Command::Release { .. } | Command::ForkCleanup(_) | Command::Expire,
                ..
            } => {
                return Err(RouteError::Moved(None));
            }
            Message::Command {
                command: Command::Take { from: Some(from), even_if_awake },
                envelope,
                ..
            } => {
                wake_in = self.request_release(from, *even_if_awake, envelope).await?;
                true
            }
            Message::Command { command, envelope, .. } => {
                command.needs_slot(envelope.preconditions.only)
            }
            Message::Request { .. } => true,
        };
        let takeover =
            log.retry_claim(|| self.take_over_when_admitted(&log, message, needs_slot)).await?;
        let Takeover { machine, slot, prefetched, is_damaged, is_rescued, unseen_since, away } =
            takeover;
        self.exposure = Exposure::new(unseen_since);
        let spared = away.filter(|_| message.is_request_for_one_epoch());
        self.spared_until =
            spared.and_then(|it| self.machines.host.absences.awaited_until(it)).unwrap_or_default();
        (self.prefetched, self.is_damaged, self.is_rescued) = (prefetched, is_damaged, is_rescued);
        self.slot = self.slot.take().or(slot);
        // A client's command does not wait for a wake, which follows unless it has cleared the mark.
        // A request that wakes the machine makes one itself.
        let wakes_first = match message {
            Message::Command { command, .. } => matches!(command, Command::Take { .. }),
            Message::Request { access, .. } => !access.wakes && !message.is_request_for_one_epoch(),
        };
        let keeps_running =
            machine.last().machine().is_some_and(|it| it.keeps_running) && wakes_first;
        let wakes = keeps_running || wake_in == Some(machine.last().epoch);
        Ok(Acquired::Claimed { machine: Box::new(machine), volume: None, wakes })
    }
}

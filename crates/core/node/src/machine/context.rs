//! The state that an actor has both while it acquires a machine and while it owns one.

use std::sync::Arc;

use roost_fence::lease::Lease;
use roost_fence::log::Writer;
use roost_fence::record::{Machine, Record};
use roost_store::Class;
use roost_types::{Code, Instant, LogName, Name};

use super::disks::Spaces;
use super::mailbox::Mailbox;
use super::message::Message;
use super::status::StatusBoard;
use super::superseded::Exposure;
use super::table::Machines;
use super::table::Slot;
use crate::calls::{Command, Create, Detail, Report, RouteError};

/// What the actor of one name works with, whether or not it owns a machine of that name.
pub(super) struct ActorContext {
    pub machines: Arc<Machines>,
    /// The lease under which the machine was claimed, or is being acquired.
    pub lease: Lease,
    pub name: Name,
    pub status: Arc<StatusBoard>,
    pub mailbox: Mailbox,
    pub slot: Option<Slot>,
    /// The spaces of the machine just claimed, if they have been prefetched for its first wake.
    pub prefetched: Option<Spaces>,
    /// Whether the machine just claimed lacks part of its saved state.
    pub is_damaged: bool,
    /// Whether the machine was taken from a lost host, and has not run here yet.
    pub is_rescued: bool,
    pub exposure: Exposure,
    /// If the machine was taken for a request that was then refused, until when its last host is awaited.
    pub spared_until: Instant,
}

impl ActorContext {
    /// Reads the bucket for the sake of `message`. A rescue reads in the background, but only until
    /// another message has to wait behind it. The read is then dropped, and made again urgently.
    pub(super) async fn read_for<F: Future>(
        &self,
        message: &Message,
        read: impl Fn(Class) -> F,
    ) -> F::Output {
        if matches!(message, Message::Command { command: Command::Take { from: None, .. }, .. }) {
            tokio::select! {
                biased;
                () = self.mailbox.until_not_empty() => {}
                outcome = read(Class::Background) => return outcome,
            }
        }
        read(Class::Waiting).await
    }

    pub(super) fn take_slot(&mut self, is_needed: bool) -> Result<(), RouteError> {
        if self.slot.is_none() {
            self.slot = Some(Slot::take(&self.machines, is_needed)?);
        }
        Ok(())
    }
}

/// The outcome of a create or a takeover that has not been refused.
pub(super) enum Acquired {
    /// The machine is now this host's.
    Claimed { machine: Box<Writer>, volume: Option<Box<Writer>>, wakes: bool },
    /// An earlier copy of this very request created the machine.
    Repeated(Box<Report>),
}

pub(super) fn lapsed() -> RouteError {
    RouteError::Later(Code::Unavailable.because("the new host's lease has lapsed"))
}

/// The first answer again if `create` is what made the machine in `record`, or else a refusal.
pub(super) fn answer_repeated_create(
    context: &ActorContext,
    record: &Record,
    create: &Create,
) -> Result<Report, RouteError> {
    if let Some(machine) = record.machine() {
        machine.life().check(create.life)?;
    }
    match record.machine() {
        Some(it @ Machine { receipt, birth, .. })
            if it.was_made_by(create.request, create.request_fields) =>
        {
            let created = Detail::Created { receipt: receipt.clone(), call: birth.call() };
            Ok(context.status.get().report(&context.name, record, created))
        }
        _ => Err(RouteError::Failed(crate::replica::name_taken(&LogName::machine(&context.name)))),
    }
}

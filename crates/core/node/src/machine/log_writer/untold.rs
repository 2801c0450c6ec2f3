//! The event of an entry whose write is under way.
//!
//! A writer that is superseded may never hear that its entry has landed. The next owner finds the change
//! made, and tells nothing. So this host finds out from the log, after the writer has gone.

use std::sync::Arc;

use roost_fence::log::Writer;
use roost_fence::record::{Record, State};
use roost_types::{Epoch, EventKind, LogName, Name};

use crate::machine::services::Services;

/// If this is dropped, the event is told once the log shows that its entry has landed.
pub(super) struct Untold {
    services: Arc<Services>,
    name: Name,
    kind: EventKind,
    /// The entry's position, epoch and state, until it is known to have landed.
    entry: Option<Box<Record>>,
}

impl Untold {
    /// For the next entry of `writer`, which must be no fence entry.
    pub fn new(
        services: &Arc<Services>,
        writer: &Writer,
        kind: EventKind,
        epoch: Epoch,
        state: State,
    ) -> Self {
        let (name, last) = (writer.log().name().name.clone(), writer.last());
        let entry = Record { position: last.next(), is_fence: false, epoch, state, ..*last };
        Self { services: services.clone(), name, kind, entry: Some(entry.into()) }
    }

    /// The writer has heard that the entry has landed, and tells of that itself.
    pub fn dismiss(mut self) {
        self.entry = None;
    }
}

impl Drop for Untold {
    fn drop(&mut self) {
        let Some(entry) = self.entry.take() else { return };
        let (host, name, kind) = (self.services.host.clone(), self.name.clone(), self.kind);
        self.services.host.parts.env.spawn(async move {
            let log = host.fence.log(LogName::machine(&name));
            if log.has_had_commit_at(entry.position).await {
                host.events.record(kind, &name, &entry);
            }
        });
    }
}

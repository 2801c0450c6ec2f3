//! The host's side of a parked guest's mailbox.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use roost_init::protocol::{Refresh, mailbox};
use roost_types::PAGES_PER_MIB;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::memory::Mapping;

/// A `microvm` has no memory in its fourth GiB: the rest follows after it.
const HOLE: std::ops::Range<u64> = 3072 * PAGES_PER_MIB..4096 * PAGES_PER_MIB;
const FIRST_PAUSE: Duration = Duration::from_micros(100);

/// The page of memory that a paused guest is watching.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mailbox(u64);

impl Mailbox {
    /// Checks what a guest, now paused, has said: it may since have tired of waiting. This blocks.
    pub fn find(mapping: &Mapping, physical_page: u64, ticket: u64) -> Option<Self> {
        let skipped = if physical_page < HOLE.end { 0 } else { HOLE.end - HOLE.start };
        let page = physical_page - skipped;
        (mapping.first_word(page).ok()? == ticket).then_some(Self(page))
    }

    /// Only while the guest is paused.
    pub async fn post(self, mapping: &Arc<Mapping>, refresh: &Refresh) -> io::Result<()> {
        let (mapping, bytes) = (mapping.clone(), mailbox::posted(refresh));
        spawn_blocking(move || mapping.overwrite(self.0, &bytes)).await?
    }

    /// Completes when the guest has acted on the letter, or fails when QEMU is gone.
    pub async fn emptied(self, mapping: &Arc<Mapping>) -> io::Result<()> {
        let (mapping, (done, outcome)) = (mapping.clone(), tokio::sync::oneshot::channel());
        // On a thread, since tokio's timers would add a millisecond.
        spawn_blocking(move || {
            let began = std::time::Instant::now();
            while !done.is_closed() {
                match mapping.first_word(self.0) {
                    Ok(mailbox::POSTED) => std::thread::sleep(FIRST_PAUSE + began.elapsed() / 32),
                    word => return drop(done.send(word.map(drop))),
                }
            }
        });
        outcome.await.map_err(io::Error::other)?
    }
}

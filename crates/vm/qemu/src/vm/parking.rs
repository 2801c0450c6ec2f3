//! The host's side of parking. Before a guest is saved, its init takes all its processors and
//! watches one page of memory, the mailbox. So nothing else runs after a resume until the host has
//! posted a refresh there.

use std::io;
use std::sync::Arc;

use roost_driver::{Guest, GuestError};
use roost_init::protocol::{Call, Refresh, mailbox};
use roost_types::PAGES_PER_MIB;
use roost_types::tuning::SHORT_PAUSE;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Vm;
use crate::memory::Mapping;
use crate::tuning::{INIT_CALL_TIMEOUT, MAILBOX_POLL_INTERVAL};

/// A `microvm` has no memory in its fourth GiB: the rest follows after it.
const HOLE: std::ops::Range<u64> = 3072 * PAGES_PER_MIB..4096 * PAGES_PER_MIB;

/// The page of memory that a paused guest is watching.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mailbox(u64);

/// What a guest said of its cache of files when it was last stopped.
#[derive(Clone, Copy, PartialEq)]
pub enum Cache {
    Empty,
    /// A program has run since its last sync began.
    MayHaveFiles,
    /// It had not parked, or its init is too old to tell.
    Untold,
}

impl Mailbox {
    /// Checks that a guest, now paused, is still parked at the page that it named, since it may
    /// have timed out. This blocks.
    pub fn find(mapping: &Mapping, physical_page: u64, nonce: u64) -> Option<(Self, Cache)> {
        let skipped = if physical_page < HOLE.end { 0 } else { HOLE.end - HOLE.start };
        let page = physical_page - skipped;
        let words = mapping.words(page, &[0, mailbox::CACHE_AT]).ok()?;
        let cache = match words[1] {
            mailbox::CACHE_IS_EMPTY => Cache::Empty,
            mailbox::CACHE_MAY_HAVE_FILES => Cache::MayHaveFiles,
            _ => Cache::Untold,
        };
        (words[0] == nonce).then_some((Self(page), cache))
    }

    /// Writes a refresh into the mailbox. The guest must be paused.
    pub async fn post(self, mapping: &Arc<Mapping>, refresh: &Refresh) -> io::Result<()> {
        let (mapping, bytes) = (mapping.clone(), mailbox::posted(refresh));
        spawn_blocking(move || mapping.overwrite(self.0, bytes)).await?
    }

    /// Completes when the guest has applied the refresh, or fails when QEMU is gone.
    pub async fn emptied(self, mapping: &Arc<Mapping>) -> io::Result<()> {
        let (mapping, (done, outcome)) = (mapping.clone(), tokio::sync::oneshot::channel());
        // This polls on a thread, since tokio's timers would add a millisecond.
        spawn_blocking(move || {
            let began = std::time::Instant::now();
            while !done.is_closed() {
                match mapping.first_word_of_copy(self.0) {
                    Ok(mailbox::POSTED) => {
                        std::thread::sleep(MAILBOX_POLL_INTERVAL + began.elapsed() / 32)
                    }
                    word => return drop(done.send(word.map(drop))),
                }
            }
        });
        outcome.await.map_err(io::Error::other)?
    }
}

impl Vm {
    /// Asks init to park. Returns its mailbox's physical page, and the nonce that should be there.
    pub(super) async fn park(&self) -> Option<(u64, u64)> {
        let nonce = new_nonce();
        let can_park = self.saved.parks && !self.is_halted();
        let call = can_park.then(|| self.qemu.network.call(|| Call::Park { nonce }))?;
        let page =
            self.qemu.lifecycle.stop.run_until_cancelled(timeout(INIT_CALL_TIMEOUT, call)).await;
        Some((page?.ok()?, nonce))
    }

    /// Has `pause` stop the guest, and again after another sync while that leaves files in its cache.
    /// Commands that keep running are frozen for this. That is left for last, since it wakes all their
    /// threads, and interrupts some system calls. A sync that is slow is not waited for.
    pub(super) async fn pause_with_empty_cache<Pausing>(
        &self,
        pause: impl Fn() -> Pausing,
    ) -> Result<Option<Mailbox>, GuestError>
    where
        Pausing: Future<Output = Result<Option<Mailbox>, GuestError>>,
    {
        let mut mailbox = pause().await?;
        let deadline = Instant::now() + INIT_CALL_TIMEOUT / 2;
        for freezes in [false, true, true] {
            if *self.cache.lock() != Cache::MayHaveFiles || Instant::now() >= deadline {
                break;
            }
            self.unpark().await?;
            let syncing = async {
                if freezes {
                    metrics::counter!("roost_linux_frozen_for_saves_total").increment(1);
                    self.call_init(|| Call::Freeze).await?;
                }
                self.call_init(|| Call::Sync).await
            };
            timeout_at(deadline, syncing).await.ok().transpose()?;
            mailbox = pause().await?;
        }
        let has_files = self.was_saved_with_cached_files();
        metrics::counter!("roost_linux_saves_with_cached_files_total").increment(has_files.into());
        Ok(mailbox)
    }

    /// Stops the guest once it is parked, or at once if its init is too old to park.
    pub(super) async fn pause_once_parked(&self) -> Result<Option<Mailbox>, GuestError> {
        let lost = |error| self.lost(error);
        if !self.saved.parks {
            return self.stop(None).await.map_err(lost);
        }
        loop {
            let nonce = new_nonce();
            let page = self.call_init(|| Call::Park { nonce }).await?;
            // Init names no page if it could not take every processor.
            if page != 0 {
                if let Some(mailbox) = self.stop(Some((page, nonce))).await.map_err(lost)? {
                    return Ok(Some(mailbox));
                }
                self.run(None).await.map_err(lost)?;
            }
            sleep(SHORT_PAUSE).await;
        }
    }
}

fn new_nonce() -> u64 {
    rand::random_range(mailbox::POSTED + 1..u64::MAX)
}

//! Saving the memory of a guest that runs on, with as short a pause as can be.

use bytes::Bytes;
use roost_driver::GuestError;

use super::Vm;
use crate::memory::{Ledger, Saving};
use crate::tuning::QUICK_CAPTURE_PAGES;

impl Vm {
    /// See [`roost_driver::Guest::copy_ahead`]. It refuses a guest that has changed more than the `most` pages.
    pub(super) async fn copy_while_running(
        &self,
        max_pages: usize,
        most: usize,
    ) -> Result<bool, GuestError> {
        let ledger = self.ledger.clone().lock_owned().await;
        let copy = move |ledger: &mut Ledger, saving: Saving| {
            ledger.discard_freed(saving, false);
            match ledger.scan(saving)?.written {
                written if written.len() > most => Ok(None),
                written if written.len() <= max_pages => Ok(Some(true)),
                written => ledger.copy_ahead(saving, written.iter().collect(), max_pages).map(Some),
            }
        };
        let copied = self.copy_pages(ledger, !self.saved.may_nest(), copy).await;
        let too_much = || GuestError::Unsupported("it has written too much memory".into());
        copied.map_err(|error| self.lost(error))?.ok_or_else(too_much)
    }

    /// See [`roost_driver::Guest::copy_changes`].
    pub(super) async fn copy_and_protect(&self, max_pages: usize) -> Result<usize, GuestError> {
        // A capture reads again every page that is not protected.
        if self.saved.may_nest() {
            return Ok(0);
        }
        let ledger = self.ledger.clone().lock_owned().await;
        // KVM may leave a page that is not at hand to a kernel thread, whose faults are not QEMU's.
        let written = ledger.guess_written(&self.qemu.mapping);
        if written.is_some_and(|it| it + self.qemu.files.faulted_pages() <= QUICK_CAPTURE_PAGES) {
            return Ok(0);
        }
        let copy = move |ledger: &mut Ledger, saving: Saving| {
            ledger.discard_freed(saving, false);
            let (before, written) = (saving.space.written_weight(), ledger.scan(saving)?.written);
            ledger.copy_ahead(saving, written.iter().collect(), max_pages)?;
            Ok(saving.space.written_weight() - before)
        };
        self.copy_pages(ledger, true, copy).await.map_err(|error| self.lost(error))
    }

    /// See [`roost_driver::Guest::capture_briefly`].
    pub(super) async fn capture_if_parked(&self) -> Result<Bytes, GuestError> {
        let ledger = self.ledger.clone().lock_owned().await;
        // Only a parked guest is sure to be reseeded before any of its processes runs.
        let unparked = || GuestError::Unsupported("it has not parked".into());
        let parked = self.park().await.ok_or_else(unparked)?;
        let mailbox = self.stop(Some(parked)).await.map_err(|error| self.lost(error))?;
        self.save(ledger, Some(mailbox.ok_or_else(unparked)?)).await
    }
}

//! Saving the memory of a guest that runs on, with as short a pause as can be.

use std::io;

use bytes::Bytes;
use roost_chunks::PageRun;
use roost_driver::GuestError;
use tokio::task::spawn_blocking;

use super::{Vm, trimming};
use crate::tuning::{BATCH_PAGES, MAX_FLUSHED_COPIES};

impl Vm {
    /// See [`roost_driver::Guest::copy_ahead`].
    pub(super) async fn copy_while_running(&self, max_pages: usize) -> Result<bool, GuestError> {
        let mut ledger = self.ledger.clone().lock_owned().await;
        let (qemu, memory) = (self.qemu.clone(), self.memory.clone());
        let copy = move || match qemu.mapping.scan(&qemu.files.given())?.1 {
            copies if copies.len() > MAX_FLUSHED_COPIES => Ok(None),
            // The capture has to read them all in any case.
            copies if copies.len() <= max_pages => Ok(Some(true)),
            copies => ledger
                .copy_ahead(&qemu.mapping, copies.iter().collect(), &memory, max_pages)
                .map(Some),
        };
        let copied = async { spawn_blocking(copy).await? }.await;
        let too_much = || GuestError::Unsupported("it has written too much memory".into());
        copied.map_err(|error| self.lost(error))?.ok_or_else(too_much)
    }

    /// See [`roost_driver::Guest::capture_briefly`].
    pub(super) async fn capture_if_parked(&self) -> Result<Bytes, GuestError> {
        let ledger = self.ledger.clone().lock_owned().await;
        // Only a parked guest is sure to be reseeded before any of its processes runs.
        let unparked = || GuestError::Unsupported("it has not parked".into());
        let parked = self.park().await.ok_or_else(unparked)?;
        let mailbox = self.stop(Some(parked)).await.map_err(|error| self.lost(error))?;
        let state = self.save(ledger, Some(mailbox.ok_or_else(unparked)?)).await?;
        self.shed_copies().await.map_err(|error| self.lost(error))?;
        Ok(state)
    }

    /// Rids a guest that has just been captured of its private copies, if it has many. The next
    /// capture then reads only the pages that have been written since this one.
    async fn shed_copies(&self) -> io::Result<()> {
        let (qemu, mut ledger) = (self.qemu.clone(), self.ledger.clone().lock_owned().await);
        let pages = self.may_drop_copies().then(|| ledger.plan_refill());
        let Some(pages) = pages.flatten() else { return Ok(()) };
        // This must not be left half done, and a resume waits for the ledger.
        let shedding = tokio::spawn(async move {
            let dropped = trimming::drop_copies(&qemu).await;
            dropped.inspect_err(|_| qemu.lifecycle.stop.cancel())?;
            for pages in pages {
                qemu.files.install(&Vec::from_iter(PageRun::split(pages.runs(), BATCH_PAGES)));
            }
            drop(ledger);
            Ok(())
        });
        shedding.await?
    }
}

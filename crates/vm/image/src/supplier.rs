//! What this host's boots get: this build's init and agent, and the kernel of the image `base`.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use roost_qemu::{FleetKernel, Supplier};
use roost_types::tuning::REQUEST_DEADLINE;
use roost_types::{Code, Error, Position, Result, SoftwareId};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout, timeout_at};

use crate::builder::RootDisk;
use crate::own_programs::{program, version};
use crate::recipe::base;
use crate::workshop::Workshop;

type Found = Result<Option<Arc<FleetKernel>>>;

/// It follows the replica, so the bucket is read only when `base` has changed.
#[derive(Default)]
pub struct Supplies {
    /// A command that makes an image has none, and boots that image's own kernel.
    shop: Option<Arc<Workshop>>,
    last: Mutex<Option<Lookup>>,
}

#[derive(Clone)]
struct Lookup {
    stamp: Position,
    began: Instant,
    found: Arc<SetOnce<Found>>,
}

impl Supplies {
    pub(crate) fn of(shop: Arc<Workshop>) -> Self {
        Self { shop: Some(shop), last: Mutex::default() }
    }

    /// What a boot on this host would get. Callers share one lookup, and wait only until that has taken
    /// so long.
    pub async fn latest(&self, patience: Duration) -> Result<SoftwareId> {
        let kernel = self.kernel_within(patience).await?.map(|it| it.id());
        Ok(SoftwareId { agent: self.program_id(), kernel })
    }

    async fn kernel_within(&self, patience: Duration) -> Found {
        let Some(Lookup { began, found, .. }) = self.lookup() else { return Ok(None) };
        timeout_at(began + patience, found.wait()).await.map_err(unreadable)?.clone()
    }

    fn lookup(&self) -> Option<Lookup> {
        let shop = self.shop.as_ref()?;
        let (stamp, mut last) = (shop.node.as_ref()?.image_stamp(&base())?, self.last.lock());
        last.take_if(|it| it.stamp != stamp || it.found.get().is_some_and(Result::is_err));
        let begin = || {
            let lookup = Lookup { stamp, began: Instant::now(), found: Arc::default() };
            let (reading, found) =
                (timeout(REQUEST_DEADLINE, read(shop.clone())), lookup.found.clone());
            tokio::spawn(
                async move { drop(found.set(reading.await.map_err(unreadable).flatten())) },
            );
            lookup
        };
        Some(last.get_or_insert_with(begin).clone())
    }
}

async fn read(shop: Arc<Workshop>) -> Found {
    let Some(base) = shop.find_named(&base()).await? else { return Ok(None) };
    let kernel = FleetKernel::on(Arc::new(RootDisk::of(&shop, &base.image))).await;
    Ok(kernel.map_err(unreadable)?.map(Arc::new))
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    Code::Unavailable.because(format!("cannot read the kernel of the image `base`: {why}"))
}

#[async_trait]
impl Supplier for Supplies {
    fn program(&self) -> Vec<u8> {
        program()
    }

    fn program_id(&self) -> [u8; 4] {
        *version().first_chunk().expect("a hash is longer")
    }

    async fn kernel(&self) -> anyhow::Result<Option<Arc<FleetKernel>>> {
        // The request that waits for the boot should still have time if this fails.
        Ok(self.kernel_within(REQUEST_DEADLINE / 2).await?)
    }
}

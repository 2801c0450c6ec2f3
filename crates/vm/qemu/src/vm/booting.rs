//! The rest of a boot, once the guest has a machine.

use std::io;

use bytes::Bytes;
use roost_driver::GuestError;
use roost_init::protocol::{Offer, PARKS, SUPPLIES_PORT};
use tokio::io::AsyncWriteExt;
use tokio::time::Instant;

use super::Vm;
use crate::boot::Boot;

impl Vm {
    /// Boots a guest whose kernel has started, and is stopped where it waits to find its disks. The
    /// `supplies` are those of a kernel that is not its image's.
    pub async fn boot(
        mut self,
        supplies: Option<(Offer, Bytes)>,
        deadline: Instant,
    ) -> Result<Self, GuestError> {
        let network = &self.qemu.network;
        let booted = async {
            self.run(None).await?;
            self.qemu.type_line(&supplies.as_ref().map_or(String::new(), |it| it.0.to_line()))?;
            network.listening().await;
            // Until the refresh only init runs, so whatever listens is init.
            let wanted = match supplies {
                Some((_, tar)) => match network.connect(SUPPLIES_PORT).await {
                    Err(GuestError::NoSuchPort(_)) => None,
                    stream => Some((stream.map_err(io::Error::other)?, tar)),
                },
                None => None,
            };
            self.refreshed(None, std::time::Instant::now()).await?;
            if let Some((mut stream, tar)) = wanted {
                metrics::counter!("roost_linux_modules_sent_total").increment(1);
                // If init has given up, it says why on the console, and boots without them.
                let _ = stream.write_all(&tar).await.and(stream.flush().await);
            }
            Ok(network.booted().await)
        };
        self.saved.parks = self.qemu.boot_step(deadline, booted).await? >= PARKS;
        *self.qemu.files.boot.lock() = Boot::default();
        Ok(self)
    }
}

//! Taking on the guest that a machine had before its host restarted in place.
//!
//! That guest is stopped at a capture. If that is the one which the machine would now resume, it is a
//! paused guest like any other. Otherwise it is killed, and nothing is lost.

use roost_driver::CpuMeter;

use super::{Guest, Owner};
use crate::machine::disks::Loan;
use crate::machine::phase::Phase;
use crate::tuning::machine::THAW_TIMEOUT;

impl Owner<'_> {
    /// Call it once the machine and its volume have been claimed, before any guest has started.
    pub(super) async fn adopt_kept_guest(&mut self) -> Option<()> {
        let machines = self.context.machines.clone();
        let kept = machines.host.parts.driver.take_kept(&self.context.name)?;
        let Guest::Gone(Some(resume)) = &self.guest else { return None };
        let is_asleep = self.status().phase == Phase::Asleep;
        let fits_disks =
            self.unfenced.is_none() && resume.volume_writes == self.spaces.volume_writes();
        (fits_disks && self.damaged_in.is_none() && (self.may_pause() || !is_asleep))
            .then_some(())?;
        let adopting = async {
            let devices = self.spaces.load_devices(&resume.devices).await.ok()?;
            kept.adopt(self.launch(Some(devices), &Loan::new(), &CpuMeter::default())).await
        };
        let guest = self.env.timeout(THAW_TIMEOUT, adopting).await.ok()??;
        let cpu_ms = guest.usage().map_or(0, |it| it.cpu_time.as_millis() as u64);
        let counted = (std::sync::Arc::downgrade(&guest), cpu_ms);
        machines.host.counted_cpu_ms.lock().insert(self.context.name.clone(), counted);
        let paused = machines.guest_memory.keep(guest, self.history);
        self.guest = Guest::Paused { resume: resume.clone(), paused, holding: None };
        is_asleep.then(|| self.settle())
    }
}

//! The drivers that this host has, as one.

use std::sync::Arc;

use async_trait::async_trait;
use roost_driver::{
    Driver, Guest, GuestError, Haltable, HostHandles, HostMemory, KeptGuest, Launch, ProbeDriver,
};
use roost_fence::fleet::{FleetError, FleetMember};
use roost_qemu::{ControlGroups, Limits, Policy, QemuDriver};
use roost_types::{Drivers, Name, Platform};

use super::args::Args;
use super::handles::HandleGauge;
use super::memory::MemoryGauge;

/// Gives each machine to the driver for its image.
pub struct HostDrivers {
    probe: ProbeDriver,
    linux: Option<QemuDriver>,
    memory: MemoryGauge,
    handles: HandleGauge,
}

impl HostDrivers {
    /// A host that cannot run Linux guests says why, and runs probes.
    pub async fn new(args: &Args, policy: Arc<Policy>) -> anyhow::Result<Self> {
        let (accel, model) = (args.accel.unwrap_or_default(), args.cpu_model);
        let groups = ControlGroups::adopt().inspect_err(|error| {
            tracing::info!("guests get priorities in place of control groups: {error:#}");
        });
        let limits = Limits { rates: args.guest_rates, groups: groups.ok().map(Arc::new) };
        let linux =
            tokio::task::spawn_blocking(move || QemuDriver::with(accel, model, policy, limits));
        let probe = ProbeDriver::new().await?.with_warm_pool(args.spare_guests.into());
        let linux = linux.await?.inspect_err(|error| {
            tracing::warn!("this host cannot run Linux guests: {error:#}");
        });
        Ok(Self {
            probe,
            linux: linux.ok(),
            memory: MemoryGauge::new(),
            handles: HandleGauge::new(),
        })
    }

    pub async fn take_processor_from(&self, fleet: &FleetMember) -> Result<(), FleetError> {
        let Some(linux) = &self.linux else { return Ok(()) };
        linux.take_processor_from(fleet).await
    }

    /// See [`QemuDriver::boot_with`].
    pub fn boot_with(&self, supplier: Arc<dyn roost_qemu::Supplier>) {
        self.linux.iter().for_each(|linux| linux.boot_with(supplier.clone()));
    }

    pub fn inherit(&self, inheritance: Option<roost_qemu::Inheritance>) {
        if let Some((linux, inheritance)) = self.linux.as_ref().zip(inheritance) {
            linux.inherit(inheritance);
        }
    }

    /// A guest that is kept over a restart in place has no owner to end it when its machine goes.
    pub fn end_kept_guests(&self, has_gone: impl Fn(&Name) -> bool) {
        if let Some(linux) = &self.linux {
            linux.end_kept_guests(has_gone);
        }
    }
}

#[async_trait]
impl Driver for HostDrivers {
    fn drivers(&self) -> Drivers {
        self.linux.as_ref().map_or(Drivers::NONE, Driver::drivers)
    }

    fn platform(&self) -> Option<Platform> {
        self.linux.as_ref()?.platform()
    }

    fn memory(&self) -> Option<HostMemory> {
        self.memory.read()
    }

    fn handles(&self) -> Option<HostHandles> {
        self.handles.read()
    }

    fn haltable_guests(&self) -> Vec<Arc<dyn Haltable>> {
        self.linux.as_ref().map_or_else(Vec::new, Driver::haltable_guests)
    }

    async fn start(&self, launch: Launch) -> Result<Arc<dyn Guest>, GuestError> {
        match &self.linux {
            Some(linux) if launch.settings.needs() == Drivers::LINUX => linux.start(launch).await,
            _ => self.probe.start(launch).await,
        }
    }

    fn take_kept(&self, machine: &Name) -> Option<Box<dyn KeptGuest>> {
        self.linux.as_ref()?.take_kept(machine)
    }
}

/// Where this host's guests may connect.
pub fn outbound_policy(args: &Args) -> anyhow::Result<Policy> {
    let servers = roost_store::servers_of(&args.bucket, args.bucket_endpoint.as_deref())?;
    Ok(Policy::new(args.outbound_allow.clone(), servers))
}

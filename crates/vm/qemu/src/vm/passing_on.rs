//! Guests that outlast a restart in place.
//!
//! Such a guest is only a cache of a capture, as a paused one is. The next binary thaws it in place of a
//! resume of that very capture, so it does not matter what has become of its machine meanwhile.

use std::collections::BTreeMap;
use std::os::fd::{OwnedFd, RawFd};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roost_chunks::prefetch::WorkingSet;
use roost_driver::{LastingConnections, Launch};
use roost_types::Name;
use roost_types::codec::Format;
use serde::{Deserialize, Serialize};

use super::{DeviceState, Vm};
use crate::memory::Ledger;
use crate::parent::EarlierChildren;
use crate::platform::Installed;
use crate::process::{PassedProcess, Qemu, VmConfig};

/// None until the host has begun to restart in place.
static KEPT: Mutex<Option<Vec<Kept>>> = Mutex::new(None);

struct Kept {
    capture: Capture,
    qemu: Arc<Qemu>,
}

/// What a stopped guest is a cache of.
#[derive(Serialize, Deserialize)]
struct Capture {
    machine: Name,
    device_state: Bytes,
    ledger: Ledger,
}

/// A binary that knows another version of this ends the guests, and their machines wake warm.
#[derive(Default, Serialize, Deserialize)]
struct Guests(Vec<(Capture, PassedProcess)>);

impl Format for Guests {
    const NAME: &'static str = "the guests of the last binary";
    /// Raise this too if QEMU is started or jailed in a new way, or is spoken to in one.
    const VERSION: u8 = 1;
}

/// This must never change, since any binary has to close what it cannot use.
#[derive(Serialize, Deserialize)]
struct Envelope {
    descriptors: Vec<RawFd>,
    guests: Vec<u8>,
}

impl Format for Envelope {
    const NAME: &'static str = "what the last binary has passed on";
    const VERSION: u8 = 1;
}

/// From now on, a guest that is killed after a capture keeps its process.
pub fn keep_captured_guests() {
    KEPT.lock().get_or_insert_default();
}

/// Ends those of them whose machines have gone.
pub fn end_kept_guests(has_gone: impl Fn(&Name) -> bool) {
    let mut kept = KEPT.lock();
    let Some(kept) = kept.as_mut() else { return };
    for Kept { qemu, .. } in kept.extract_if(.., |it| has_gone(&it.capture.machine)) {
        qemu.lifecycle.stop.cancel();
    }
}

/// Describes those guests for the next binary, and leaves their descriptors open.
pub fn pass_on_kept_guests() -> Vec<u8> {
    let (mut guests, mut descriptors) = (Guests::default(), Vec::new());
    for Kept { capture, qemu } in KEPT.lock().take().into_iter().flatten() {
        let is_fit = !qemu.lifecycle.stop.is_cancelled() && !qemu.network.is_sending();
        if is_fit && let Ok(process) = qemu.pass_on() {
            descriptors.extend(&process.descriptors);
            guests.0.push((capture, process));
            std::mem::forget(qemu);
        }
    }
    Envelope { descriptors, guests: guests.encode() }.encode()
}

impl Vm {
    /// Says whether the guest's process is kept. It is not while it is being trimmed, or has connections.
    pub(super) fn keep_for_next_binary(&self) -> bool {
        if let Some(kept) = KEPT.lock().as_mut()
            && !self.qemu.network.are_held()
            && let Some(device_state) = self.captured.lock().take()
            && let Ok(mut ledger) = self.ledger.try_lock()
        {
            self.service.give_up();
            let (machine, ledger) = (self.refresher.name.clone(), std::mem::take(&mut *ledger));
            self.qemu.lifecycle.frozen.notify_one();
            kept.push(Kept {
                capture: Capture { machine, device_state, ledger },
                qemu: self.qemu.clone(),
            });
            self.is_kept.get_or_init(|| ());
        }
        self.is_kept.get().is_some()
    }
}

/// What the last binary has left in this process.
pub struct Inheritance {
    guests: Guests,
    descriptors: BTreeMap<RawFd, OwnedFd>,
    children: EarlierChildren,
}

impl Inheritance {
    /// Takes what [`pass_on_kept_guests`] has described. Call it before this binary has a child.
    pub fn take(passed: &[u8]) -> anyhow::Result<Self> {
        let (children, Envelope { descriptors, guests }) =
            (EarlierChildren::find()?, Envelope::decode(passed)?);
        let take = |number| anyhow::Ok((number, crate::sys::take_inherited(number)?));
        let descriptors = descriptors.into_iter().map(take).collect::<Result<_, _>>()?;
        let guests = Guests::decode(&guests)
            .inspect_err(|error| tracing::warn!(%error, "ending paused guests"));
        Ok(Self { guests: guests.unwrap_or_default(), descriptors, children })
    }

    pub(crate) fn serve(mut self, installed: &Installed) -> BTreeMap<Name, Inherited> {
        let mut served = BTreeMap::new();
        for (capture, process) in self.guests.0 {
            let pid = process.pid;
            if let Ok(qemu) = Qemu::adopt(installed, process, &mut self.descriptors) {
                self.children.spare(pid);
                served.insert(capture.machine.clone(), Inherited(capture, qemu));
            }
        }
        served
    }
}

/// One of those guests, which is served but has no machine.
pub struct Inherited(Capture, Qemu);

impl Inherited {
    /// None unless it is stopped at the capture that `launch` would resume, which has this state.
    pub fn into_vm(self, launch: &Launch, config: VmConfig, saved: DeviceState) -> Option<Vm> {
        let (Self(capture, qemu), memory) = (self, &launch.memory);
        // A device state has the registers and the clocks, so no two captures have the same one.
        (launch.resume == Some(capture.device_state) && qemu.config == config).then_some(())?;
        qemu.network.reset(&saved.network);
        let mut vm = Vm::new(qemu, saved, memory.clone());
        vm.working_set = WorkingSet::load(&memory.working_set(), &vm.saved.history, memory.pages());
        (vm.ledger, vm.mailbox) = (Arc::new(capture.ledger.into()), vm.saved.mailbox.into());
        vm.captured = launch.resume.clone().into();
        Some(vm).filter(Vm::is_alive)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, raise the version of `Guests`.
    #[test]
    fn a_ledger_has_the_fields_that_the_last_binary_may_have_passed_on() {
        let expected = serde_json::json!({
            "unprotected": {}, "changed": {}, "next_ahead": 0, "mapped": {}, "copies": {},
            "residency": {
                "recent": [], "is_census_due": false, "censuses": [{}, {}], "first_wake": null,
                "seen": {}, "seen_twice": {}, "recurring": {}, "captures": 0,
            },
        });
        assert_eq!(serde_json::json!(Ledger::default()), expected);
    }
}

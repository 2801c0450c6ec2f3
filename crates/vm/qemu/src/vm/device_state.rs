//! What is saved of a guest besides its memory and disks.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use roost_chunks::prefetch::{History, Surprises};
use roost_driver::GuestError;
use roost_types::codec::Format;
use roost_types::codec::tagged::{self, Tags};
use roost_types::{Platform, ServiceCounts};
use serde::{Deserialize, Serialize};

use super::parking::Mailbox;
use super::service::Known;
use crate::cpu_model::CpuModel;
use crate::memory::FuseFiles;
use crate::net::{NetworkState, SavedAddress};

/// Tells one image's snapshot from every other.
pub type ImageId = u128;

#[derive(Clone, Serialize, Deserialize)]
pub struct DeviceState {
    /// Where the guest booted.
    pub platform: Platform,
    /// QEMU's state of the processor and the devices, compressed: it is mostly zeros.
    devices: Bytes,
    pub network: NetworkState,
    pub history: History,
    pub surprises: Surprises,
    /// Whether its init can be asked to park.
    pub parks: bool,
    /// Where it waits, if it was saved while parked.
    pub mailbox: Option<Mailbox>,
    pub service: Known,
    /// Set while it is an image's snapshot, which no machine has changed.
    pub image: Option<ImageId>,
    /// It follows the rest, unless it is the default. So hosts of format 5 read all that they can run.
    #[serde(skip)]
    pub hardware: Hardware,
}

roost_types::tagged! {
    /// How the hardware that a guest booted on differs from that of format 5. Its memory is resumed on
    /// the same.
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Hardware {
        /// Under KVM, whether the processor is without nested virtualization and performance counters.
        pub is_confined: bool,
    } tagged {
        /// Under emulation, whether the processor has 3DNow!. It calls itself an Opteron, and OpenBLAS
        /// goes by that name alone.
        required has_3dnow: bool,
        /// Under KVM, the model of the processor, unless that is the host's own.
        required cpu_model: Option<String>,
        /// The id of the authority that the guest has been given to trust. Without it, that is done again.
        ignorable authority: u64,
        /// Whether it has a balloon, through which it reports the memory that it has freed.
        required has_balloon: bool,
        /// The calls on its service that it has acted on.
        ignorable service_counts: ServiceCounts,
        /// The answers to its look-ups that it may still be using.
        ignorable addresses: Vec<SavedAddress>,
        /// What its host supplied at its boot.
        ignorable software: Option<roost_types::Software>,
        /// If its cache held no file, a checksum of the devices that it was then saved with. A host of
        /// format 6 keeps this through captures of its own, of which it says nothing.
        ignorable empty_cache_at: Option<u64>,
    }
}

/// The version byte of a device state that is followed by its [`Hardware`].
const WITH_HARDWARE: u8 = 6;

impl Format for DeviceState {
    const NAME: &'static str = "a Linux guest's device state";
    const VERSION: u8 = 5;
}

/// Marks a capture's device state as that of an image, from which many machines will start.
pub fn as_image(state: &[u8]) -> Result<Bytes, GuestError> {
    let mut state = DeviceState { image: Some(rand::random()), ..DeviceState::read(state)? };
    // An image may be in use for years, in which its build's addresses pass to others.
    state.hardware.addresses.clear();
    Ok(state.write())
}

impl DeviceState {
    /// For a guest that is about to boot.
    pub fn for_boot(platform: Platform, hardware: Hardware) -> Self {
        let (devices, network, history, surprises) = Default::default();
        Self {
            platform,
            devices,
            network,
            history,
            surprises,
            parks: false,
            mailbox: None,
            service: Known::Nothing,
            image: None,
            hardware,
        }
    }

    pub fn read(bytes: &[u8]) -> Result<Self, GuestError> {
        let read = match bytes.split_first() {
            Some((&WITH_HARDWARE, body)) => tagged::decode(Self::NAME, Tags::Present, body)
                .map(|(saved, hardware): (Self, _)| Self { hardware, ..saved }),
            _ => Self::decode(bytes),
        };
        read.map_err(|error| GuestError::CannotResume(error.to_string()))
    }

    pub fn write(&self) -> Bytes {
        if self.hardware == Hardware::default() {
            return self.encode().into();
        }
        let both = tagged::encode(WITH_HARDWARE, Tags::Present, &(self, &self.hardware));
        both.expect("with tags, every field has a place").into()
    }

    pub fn cpu_model(&self) -> Result<Option<CpuModel>, GuestError> {
        let model = self.hardware.cpu_model.as_deref().map(str::parse::<CpuModel>);
        model.transpose().map_err(|error| GuestError::CannotResume(error.to_string()))
    }

    /// Whether the guest can run guests of its own.
    pub fn may_nest(&self) -> bool {
        self.platform.has_kvm() && !self.hardware.is_confined
    }

    pub fn devices(&self) -> Result<Vec<u8>, GuestError> {
        let unfit = || GuestError::CannotResume("its device state is damaged".into());
        match lz4_flex::block::uncompressed_size(&self.devices) {
            Ok((size, block)) if size <= FuseFiles::MAX_STATE_BYTES => {
                lz4_flex::decompress(block, size).map_err(|_| unfit())
            }
            _ => Err(unfit()),
        }
    }

    pub fn set_devices(&mut self, devices: &[u8], is_cache_empty: bool) {
        self.devices = lz4_flex::compress_prepend_size(devices).into();
        self.hardware.empty_cache_at = is_cache_empty.then(|| self.checksum());
    }

    /// Whether its memory may hold files of its machine's that the disks lack.
    pub fn may_have_cached_files(&self) -> bool {
        let is_new = self.image.is_some() || self.devices.is_empty();
        !is_new && self.hardware.empty_cache_at != Some(self.checksum())
    }

    /// Another build may compute another, which only costs a sync.
    fn checksum(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(&self.devices)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn damaged_state_is_refused_or_bounded(devices: Vec<u8>, at: prop::sample::Index, flip: u8) {
            let platform = Platform { qemu: (10, 0), kvm_processor: None, counter_mhz: 1 };
            let mut saved = DeviceState::for_boot(platform, Hardware::default());
            saved.set_devices(&devices, false);
            let mut bytes = saved.encode();
            prop_assert_eq!(DeviceState::read(&bytes).unwrap().devices().unwrap(), devices);
            *at.get_mut(&mut bytes) ^= flip;
            if let Ok(devices) = DeviceState::read(&bytes).and_then(|saved| saved.devices()) {
                prop_assert!(devices.len() <= FuseFiles::MAX_STATE_BYTES);
            }
        }
    }

    #[test]
    fn memory_is_resumed_on_the_hardware_that_it_was_saved_on() {
        let platform = Platform { qemu: (10, 0), kvm_processor: Some([1; 4]), counter_mhz: 1 };
        for is_confined in [false, true] {
            let saved = DeviceState::for_boot(platform, Hardware::new(is_confined));
            for bytes in [saved.write(), as_image(&saved.write()).unwrap()] {
                assert_eq!(DeviceState::read(&bytes).unwrap().may_nest(), !is_confined);
                // That is how a host of format 5 reads it.
                assert_eq!(DeviceState::decode(&bytes).is_ok(), !is_confined);
            }
        }
    }

    #[test]
    fn an_empty_cache_is_not_believed_of_a_later_capture_by_an_older_host() {
        let platform = Platform { qemu: (10, 0), kvm_processor: None, counter_mhz: 1 };
        let mut saved = DeviceState::for_boot(platform, Hardware::default());
        saved.set_devices(b"first", true);
        assert!(!DeviceState::read(&saved.write()).unwrap().may_have_cached_files());
        saved.devices = lz4_flex::compress_prepend_size(b"second").into();
        assert!(DeviceState::read(&saved.write()).unwrap().may_have_cached_files());
    }

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<DeviceState>("linux-device-state", Kept::Stored);
    }
}

//! What is saved of a probe besides its memory and disks.

use roost_chunks::prefetch::History;
use roost_types::codec::Format;
use serde::{Deserialize, Serialize};

/// A probe has no devices, so it saves only the history from which its next working set is chosen.
#[derive(Serialize, Deserialize)]
pub struct DeviceState {
    pub history: History,
}

impl Format for DeviceState {
    const NAME: &'static str = "a probe's device state";
    const VERSION: u8 = 1;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<DeviceState>("probe-device-state", Kept::Stored);
    }
}

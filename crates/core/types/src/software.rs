//! What a host has supplied to a Linux guest at its boot: init and the agent, and a kernel.

use serde::{Deserialize, Serialize};

/// What a guest runs until it next boots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Software {
    /// What tells it from others.
    pub id: SoftwareId,
    /// What `uname -r` prints.
    pub kernel_release: String,
}

/// As much of [`Software`] as a row has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SoftwareId {
    /// A hash of the program that is init and the agent.
    pub agent: [u8; 4],
    /// A hash of the kernel. A guest has none if its image keeps its own kernel, and a fleet has none if
    /// it has no kernel to supply.
    pub kernel: Option<[u8; 4]>,
}

impl SoftwareId {
    /// Whether a guest that runs this would get something else from a fleet that supplies `latest`.
    pub fn is_outdated(self, latest: Self) -> bool {
        self.agent != latest.agent
            || self.kernel.zip(latest.kernel).is_some_and(|(its, latest)| its != latest)
    }
}

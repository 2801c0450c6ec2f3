//! What hosts tell each other about the bucket's logs.

use serde::{Deserialize, Serialize};

use crate::{
    Epoch, IncarnationId, Life, LogName, Name, PackedLabels, Pairs, Platform, Position, Settings,
    Sketch, tagged,
};

/// A whole record of what one log said at one position. It is a hint of where to look, and only the
/// bucket decides. Rows form a last-write-wins map, which is a CRDT.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// The log.
    pub key: LogName,
    /// The last entry that changed the value. The row with the higher stamp wins; stamps come from
    /// the bucket and rise with epochs, so two rows with one key and stamp have one value. The
    /// exception is a row that replaces one whose entry the bucket has lost.
    pub stamp: Position,
    /// What the log said.
    pub value: Value,
}

/// The contents of a [`Row`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// It was deleted.
    Gone,
    /// A machine.
    Machine(MachineRow),
    /// A volume. The machines' rows say which of them has it.
    Volume {
        /// Its size.
        size_mib: u32,
    },
    /// A machine token that has not been revoked. The row's name is a hash of it.
    Token {
        /// When it can be collected.
        expires_unix_ms: u64,
    },
    /// An image. The stamp tells whether a record of it that was read earlier still holds.
    Image,
}

tagged! {
    /// A machine's settings and owner. Whether it is awake is not here: sleeping costs no row.
    ///
    /// A row that was sent in format 5 lacks its tagged fields, until its owner publishes it again.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct MachineRow {
        /// Its epoch.
        pub epoch: Epoch,
        /// The incarnation that owns it, which may have died since; none between two owners.
        pub owner: Option<IncarnationId>,
        /// Its settings.
        pub settings: Settings,
        /// What its memory was last saved on, which says where it can be resumed.
        pub platform: Option<Platform>,
    } tagged {
        /// Its labels, unless they are too large for a row. See [`MachineRow::known_labels`].
        ignorable labels: PackedLabels,
        /// When it was asked for. Only E2B's lists go by that, so a probe's row says 0.
        ignorable created_unix_ms: u64,
        /// Whose it is, unless it is the operator's. Only lists go by this.
        ignorable project: Option<Name>,
        /// The period of its schedule, or 0.
        ignorable wake_every_s: u32,
        /// For a project's machine whose guest or checkpoints have more memory than its settings, the most
        /// that any has. Otherwise 0.
        ignorable kept_memory_mib: u32,
        /// For a sandbox or a project's machine, the epochs that its name had used up before it. Otherwise 0.
        ignorable earlier_epochs: u64,
        /// What its saved Linux memory runs, if that is known. Only a boot or a restore changes it.
        ignorable software: Option<crate::SoftwareId>,
        /// Between two owners, the host that it was released for. That host has its pages.
        ignorable heir: Option<IncarnationId>,
    }
}

impl MachineRow {
    /// Its labels, unless only its owner and the bucket have them.
    pub fn known_labels(&self) -> Option<Pairs> {
        let pairs = PackedLabels::pairs_in(self.labels.as_bytes());
        let labels: Pairs = pairs.map(|(key, value)| (key.into(), value.into())).collect();
        (!labels.is_empty() || self.settings.sketch == Sketch::default()).then_some(labels)
    }

    /// The most memory that it can run with, which is what counts against its project's quota.
    pub fn most_memory_mib(&self) -> u32 {
        self.settings.memory_mib.max(self.kept_memory_mib)
    }

    /// The life that its access tokens name, if it is a sandbox.
    pub fn life_as_sandbox(&self) -> Life {
        Life(Epoch(self.earlier_epochs).next())
    }

    /// As much of it as format 5 can say.
    pub fn untagged(&self) -> Self {
        Self::new(self.epoch, self.owner, self.settings.clone(), self.platform)
    }
}

impl Row {
    /// The name of what the row is about.
    pub fn name(&self) -> &Name {
        &self.key.name
    }

    /// Whether it says anything that format 5 cannot.
    pub fn is_tagged(&self) -> bool {
        self.machine().is_some_and(|machine| *machine != machine.untagged())
    }

    /// The machine, if the row is about one that exists.
    pub fn machine(&self) -> Option<&MachineRow> {
        match &self.value {
            Value::Machine(machine) => Some(machine),
            _ => None,
        }
    }
}

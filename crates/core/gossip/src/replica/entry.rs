//! What an author writes, as it is sent.

use bytes::Bytes;
use roost_types::{
    Epoch, IncarnationId, Kind, LogName, MachineRow, Name, Platform, Ports, Position, Row,
    Settings, Sketch, Value, Zone,
};
use serde::{Deserialize, Serialize};

use crate::message::{from_tags, with_tags};
use crate::{Condition, Summary};

/// How often a row has been published again, under the same stamp, by another author. It breaks
/// the tie, so that the new author's copy wins.
pub type Reissue = u16;

/// One numbered item of an author's. Its version is that of the message that carries it. A host
/// that cannot read an entry still hands it on, so new kinds may be added at the end.
#[derive(Debug, Serialize, Deserialize)]
enum Encoded {
    LoadReport(LoadReport),
    Row {
        row: Row,
        reissue: Reissue,
    },
    /// Nearly every row is a machine that its author owns, so that has a short form.
    Owned {
        name: Name,
        stamp: Position,
        epoch: Epoch,
        /// None for the built-in image.
        image: Option<Name>,
        memory_mib: u32,
        disk_mib: u32,
        cpus: u32,
        idle_timeout_ms: u64,
        volume: Option<Name>,
        public: bool,
        platform: Option<Platform>,
    },
    /// A row with its tagged fields, and its reissue. New in format 6.
    Tagged(Bytes),
    /// Its author's zone, which never changes. New in format 6.
    Zone(Zone),
}

/// What a host says of itself now and then. Each replaces the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    pub summary: Summary,
    /// The gaps between the numbers of its awake machines' rows: about a byte a machine.
    pub awake: Vec<u64>,
    /// The same for its paused machines, and then its [`Condition`].
    pub paused: Vec<u64>,
}

/// An entry that has been read.
pub enum Entry {
    LoadReport(LoadReport),
    Row { row: Row, reissue: Reissue },
    Zone(Zone),
}

fn fits_short_form(settings: &Settings) -> bool {
    settings.port == Settings::DEFAULT_PORT
        && !settings.outbound
        && settings.pause == Settings::pauses_by_default(&settings.image)
        && settings.public_ports == Ports::default()
        && settings.sketch == Sketch::default()
}

impl Entry {
    pub fn encode(self, author: IncarnationId) -> Bytes {
        let encoded = match self {
            Self::LoadReport(report) => Encoded::LoadReport(report),
            Self::Zone(zone) => Encoded::Zone(zone),
            Self::Row { row, reissue } if row.is_tagged() => {
                Encoded::Tagged(with_tags(&(row, reissue)))
            }
            Self::Row {
                row:
                    Row {
                        key: LogName { kind: Kind::Machine, name },
                        stamp,
                        value: Value::Machine(MachineRow { epoch, owner, settings, platform, .. }),
                    },
                reissue: 0,
            } if owner == Some(author) && fits_short_form(&settings) => Encoded::Owned {
                name,
                stamp,
                epoch,
                image: Some(settings.image).filter(|name| name.as_str() != Settings::PROBE_IMAGE),
                memory_mib: settings.memory_mib,
                disk_mib: settings.disk_mib,
                cpus: settings.cpus,
                idle_timeout_ms: settings.idle_timeout_ms,
                volume: settings.volume,
                public: settings.public,
                platform,
            },
            Self::Row { row, reissue } => Encoded::Row { row, reissue },
        };
        postcard::to_extend(&encoded, Vec::with_capacity(48))
            .expect("encoding into memory cannot fail")
            .into()
    }

    pub fn decode(bytes: &[u8], author: IncarnationId) -> Option<Self> {
        let (encoded, []) = postcard::take_from_bytes(bytes).ok()? else { return None };
        Some(match encoded {
            Encoded::LoadReport(mut report) => {
                report.summary.condition = Condition::after(&report.paused);
                Self::LoadReport(report)
            }
            Encoded::Zone(zone) => Self::Zone(zone),
            Encoded::Row { row, reissue } => Self::Row { row, reissue },
            Encoded::Tagged(bytes) => {
                let (row, reissue) = from_tags(&bytes).ok()?;
                Self::Row { row, reissue }
            }
            Encoded::Owned {
                name,
                stamp,
                epoch,
                image,
                memory_mib,
                disk_mib,
                cpus,
                idle_timeout_ms,
                volume,
                public,
                platform,
            } => {
                let image = image.or_else(|| Settings::PROBE_IMAGE.parse().ok())?;
                let settings = Settings {
                    pause: Settings::pauses_by_default(&image),
                    image,
                    memory_mib,
                    disk_mib,
                    cpus,
                    idle_timeout_ms,
                    volume,
                    public,
                    public_ports: Ports::default(),
                    port: Settings::DEFAULT_PORT,
                    outbound: false,
                    sketch: Sketch::default(),
                };
                let value =
                    Value::Machine(MachineRow::new(epoch, Some(author), settings, platform));
                let key = LogName { kind: Kind::Machine, name };
                Self::Row { row: Row { key, stamp, value }, reissue: 0 }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixtures() {
        roost_fixtures::check_postcard::<Encoded>("gossip-entry", roost_fixtures::Kept::Sent);
    }
}

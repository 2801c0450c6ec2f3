//! Import pools, which hold the packs that several imported machines, volumes or images share.
//!
//! A pool is a hidden image that never boots. Its snapshot only names packs: its own, and those of the pools
//! above it that are read through it. Whatever an import brings is a [fork](crate::fork) of one pool, so the
//! usual pins keep the packs. The import deletes its pools when it ends, and each is then collected once its
//! last fork has let go.

use roost_store::Class;
use roost_types::{LogName, Name};

use crate::image::{HIDDEN, build_id_of, is_hidden};
use crate::index::Intent;
use crate::log::{Fenced, Log};
use crate::record::Record;
use crate::{Fence, FenceError};

const SUFFIX: &str = "-import";

/// The project whose usage a pool's packs count for. The pool's name shows it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Payer {
    /// They are the operator's.
    Nobody,
    /// They count like the packs of the project's builds, for each machine or image that reads them.
    Snapshots(Name),
    /// They count among the project's volumes.
    Volumes(Name),
}

/// The log of the pool that has this `id`.
pub fn log_of(payer: &Payer, id: [u8; 16]) -> LogName {
    let hex = |id| format!("{:032x}", u128::from_be_bytes(id));
    let name = match payer {
        Payer::Nobody => format!("{HIDDEN}pool-{}{SUFFIX}", hex(id)),
        Payer::Snapshots(project) => format!("{HIDDEN}{}{SUFFIX}", hex(build_id_of(project, id))),
        Payer::Volumes(project) => format!("{}{}{SUFFIX}", volumes_of(project), &hex(id)[..24]),
    };
    LogName::image(&name.parse().expect("it is a DNS label"))
}

/// What the names of the pools of a project's volumes begin with.
pub(crate) fn volumes_of(project: &Name) -> String {
    format!("{HIDDEN}volumes-{}-", &blake3::hash(project.as_str().as_bytes()).to_hex()[..16])
}

/// Whether `log` is a pool's.
pub fn is_pool(log: &LogName) -> bool {
    *log == LogName::image(&log.name) && is_hidden(&log.name) && log.name.as_str().ends_with(SUFFIX)
}

#[roost_types::boxed]
impl Fence {
    /// Deletes the pool that lives in `last`, unless its log has gone on. That is safe at any time: its
    /// forks have pinned it, and an import that still needs it makes it again.
    pub async fn delete_pool(
        &self,
        log: &Log,
        last: &Record,
    ) -> Result<Result<(), Fenced>, FenceError> {
        // No host announces this tombstone. A row explains only one intent record, so a second has it looked up.
        let intent = Intent { log: log.name().clone(), position: last.next() };
        self.write_intent(&intent, Class::Waiting).await?;
        Ok(log.end_image(Some(last), None).await.map(drop))
    }
}

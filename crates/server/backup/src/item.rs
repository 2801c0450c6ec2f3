//! One machine, volume or image, as a backup holds it.

use std::collections::BTreeSet;

use roost_chunks::{Manifest, PackId};
use roost_fence::image::{is_built_by, is_hidden};
use roost_fence::import_pool::Payer;
use roost_fence::record::{Record, Snapshot, State};
use roost_fence::usage::counts_for_machine;
use roost_types::{Kind, LogName, Name, Settings};

/// What can be an item. Tokens have no packs, and go with the [`crate::documents`].
pub const KINDS: [Kind; 3] = [Kind::Machine, Kind::Volume, Kind::Image];

/// Whether `log` may hold an item. What a build's hidden image holds is exported with the named one.
pub fn can_be_in(log: &LogName) -> bool {
    KINDS.contains(&log.kind) && !(log.kind == Kind::Image && is_hidden(&log.name))
}

/// The last entry of a log, without what ties it to its fleet: its owner, forks and parent.
#[derive(Clone, Debug, PartialEq)]
pub struct Item {
    pub log: LogName,
    pub record: Record,
}

impl Item {
    /// What there is to export of `record`. That is nothing if it is deleted or unfinished.
    pub fn new(log: LogName, mut record: Record) -> Option<Self> {
        match (log.kind, &mut record.state) {
            (Kind::Machine, State::Machine(machine)) => {
                (machine.owner, machine.origin, machine.shares) = (None, None, Vec::new());
                (machine.keeps_running, machine.suspended_in) = (false, None);
                machine.saved = machine.saved.usable();
                (machine.held, machine.awaited, machine.unseen_since, machine.heir) =
                    Default::default();
            }
            (Kind::Volume, State::Volume(volume)) => {
                (volume.holder, volume.origin, volume.shares) = (None, None, Vec::new());
                volume.is_provisional = false;
            }
            (Kind::Image, State::Image(image)) if image.is_ready && can_be_in(&log) => {
                // The parent may be all that names its build.
                image.projects_builds = image.fork(&log).projects_builds;
                (image.parent, image.ancestors) = (None, 0);
            }
            _ => return None,
        }
        Some(Self { log, record: Record { base: None, ..record } })
    }

    /// Whether the entries between two readings have changed nothing that is exported. A running
    /// machine writes many such entries, as it uploads its memory ahead of a save.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let (ours, theirs) = (&self.record, &other.record);
        (ours.epoch, ours.stamp, &ours.state) == (theirs.epoch, theirs.stamp, &theirs.state)
    }

    /// Whether `volume`, which was read later, has had no write since this machine's memory was saved.
    pub fn was_saved_with(&self, volume: &Self) -> bool {
        let resume = self.record.machine().and_then(|it| it.saved.resume.as_ref());
        resume.zip(volume.record.volume()).is_some_and(|(it, now)| it.volume_writes == now.writes)
    }

    /// The volume that must go with it.
    pub fn volume(&self) -> Option<LogName> {
        self.record.machine()?.settings.volume.as_ref().map(LogName::volume)
    }

    pub fn packs(&self) -> BTreeSet<PackId> {
        self.record.packs(&self.log)
    }

    pub fn project(&self) -> Option<Name> {
        self.record.machine().map_or(self.log.name.project(), |it| it.profile.project.clone())
    }

    /// Whose usage `pack` is a part of, because this item reads it.
    pub fn payer_of(&self, pack: &PackId) -> Payer {
        let Some(project) = self.project() else { return Payer::Nobody };
        match &self.record.state {
            State::Volume(_) => Payer::Volumes(project),
            State::Image(it) if it.counts_for(&self.log, pack) => Payer::Snapshots(project),
            State::Machine(_) if counts_for_machine(pack) || is_built_by(&project, pack) => {
                Payer::Snapshots(project)
            }
            _ => Payer::Nobody,
        }
    }

    /// Whether it is a project's, and `pack` is no part of that project's usage.
    pub fn is_spared(&self, pack: &PackId) -> bool {
        self.project().is_some() && self.payer_of(pack) == Payer::Nobody
    }

    pub fn manifests(&self) -> Vec<Manifest> {
        manifests_mut(&mut self.record.state.clone()).into_iter().map(|it| it.clone()).collect()
    }

    /// Its manifests, without those of its checkpoints.
    pub fn current_manifests(&self) -> Vec<Manifest> {
        let mut item = self.clone();
        if let State::Machine(machine) = &mut item.record.state {
            machine.checkpoints.clear();
        }
        item.manifests()
    }

    /// Refuses what no call of the API could have made. A backup may come from anywhere, and hosts
    /// count on these limits.
    pub fn validate(&self) -> roost_types::Result<()> {
        let validate_shape = |shape| Settings::default().with_shape(shape).validate();
        match &self.record.state {
            State::Machine(machine) => {
                self.log.name.validate_for_machine()?;
                machine.settings.validate()?;
                machine.receipt.settings.as_deref().map_or(Ok(()), Settings::validate)?;
                machine.profile.validate()?;
                if !machine.held.is_empty() || !machine.awaited.is_empty() {
                    let why = "only a machine that has an owner holds packs for its uploads";
                    return Err(roost_types::Code::Unprocessable.because(why));
                }
                let mut resumes = machine.snapshots().flat_map(|snapshot| &snapshot.resume);
                resumes.try_for_each(|resume| validate_shape(resume.shape))
            }
            State::Volume(volume) => {
                Settings::validate_size("size_mib", volume.size_mib, Settings::DISK_MIB)
            }
            State::Image(image) => validate_shape(image.shape),
            State::Tombstone(_) | State::Token(_) | State::Redacted(_) => Ok(()),
        }
    }

    /// The same, with each pack under the name that `rename` gives it.
    pub fn with_packs_renamed(&self, rename: impl Fn(&PackId) -> PackId) -> Self {
        let mut item = self.clone();
        for manifest in manifests_mut(&mut item.record.state) {
            *manifest = manifest.with_packs_renamed(&rename);
        }
        item
    }
}

fn manifests_mut(state: &mut State) -> Vec<&mut Manifest> {
    // Every field is named, so that a new manifest cannot be overlooked.
    fn of(snapshot: &mut Snapshot) -> Vec<&mut Manifest> {
        let Snapshot {
            memory,
            devices,
            disk,
            staged,
            resume: _,
            platform: _,
            software: _,
            unknown: _,
        } = snapshot;
        vec![memory, devices, disk, staged]
    }
    match state {
        State::Machine(machine) => {
            let kept = machine.checkpoints.iter_mut().map(|checkpoint| &mut checkpoint.snapshot);
            kept.chain([&mut machine.saved]).flat_map(of).collect()
        }
        State::Volume(volume) => vec![&mut volume.data],
        State::Image(image) => of(&mut image.snapshot),
        State::Tombstone(_) | State::Token(_) | State::Redacted(_) => Vec::new(),
    }
}

/// Says how many of each kind there are, as in "2 machines, 1 volume, 0 images".
pub fn count(items: &[&Item]) -> String {
    let of = |kind: Kind| items.iter().filter(|item| item.log.kind == kind).count();
    KINDS.map(|kind| counted(of(kind), kind.as_str())).join(", ")
}

pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

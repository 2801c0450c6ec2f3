//! What a log entry says. Each record is whole: the last entry of a log, with its [`Base`] if it
//! has one, is all that a reader needs.

pub(crate) mod format5;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use roost_chunks::{Manifest, PackId};
use roost_types::codec::{DecodeError, NeedsNewerFormat, Versions};
use roost_types::{
    Drivers, Epoch, FleetFormat, Formats, HostName, Incarnation, IncarnationId, Life, LogName,
    MachineRow, Name, PackedLabels, Platform, Position, Profile, Row, Settings, Shape, Value,
    WentBack, tagged,
};
use serde::{Deserialize, Serialize};

/// One entry of a log, without the chunks that it carries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Where it is.
    pub position: Position,
    /// Lets a writer tell its own entry from a rival's, after a write with no clear answer.
    pub nonce: u64,
    /// Whether the writer changed with this entry. Such an entry ends its generation, carries no
    /// chunks, and is never deleted.
    pub is_fence: bool,
    /// The last entry that changed what the replica shows.
    pub stamp: Position,
    /// The epoch of the machine, or of the machine that holds the volume.
    pub epoch: Epoch,
    /// What is there.
    pub state: State,
    /// The entry that stores its machine's checkpoints, shares and awaited guests, unless this one does.
    #[serde(skip)]
    pub base: Option<Base>,
}

/// An earlier entry that has the same checkpoints, shares and awaited guests as a later one.
///
/// The later entry names it instead of repeating them, so that what a sleep writes does not grow
/// with their number. It is kept and dropped like a pack. A base has no base itself, nor has a
/// fence entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Base {
    /// Where it is.
    pub position: Position,
    /// Tells it from a late write that landed at that position after it was collected.
    pub nonce: u64,
    /// How many of its last bytes hold its record.
    pub bytes: u64,
}

/// What a log holds as of one entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum State {
    /// Nothing, any more.
    Tombstone(Tombstone),
    /// A machine.
    Machine(Box<Machine>),
    /// A volume.
    Volume(Box<Volume>),
    /// A machine token.
    Token(Box<Token>),
    /// An image.
    Image(Box<Image>),
    /// What had this birth lived here. It has been deleted since, and collection has erased all
    /// else that the entry said. Its tombstone comes later, so this is never the end of a log.
    Redacted(Birth),
}

/// Tells one life of a name from the others, and from rivals that tried for the same position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth {
    /// The entry that claims the name.
    pub position: Position,
    /// Chosen by the creator, before anything that refers to the birth is written.
    pub nonce: u64,
}

tagged! {
    /// A machine.
    #[derive(Clone, Debug, PartialEq)]
    pub struct Machine {
        /// Which life of the name this is.
        pub birth: Birth,
        /// How it was asked for and answered.
        pub receipt: Receipt,
        /// The only incarnation that may append to the log while its lease lasts; none between two
        /// owners.
        pub owner: Option<Incarnation>,
        /// Its settings.
        pub settings: Settings,
        /// Its labels, environment and timeout.
        pub profile: Arc<Profile>,
        /// What it goes back to if its guest is lost.
        pub saved: Snapshot,
        /// Oldest first.
        pub checkpoints: Vec<Checkpoint>,
        /// What its forks may still read.
        pub shares: Vec<Share>,
        /// The share that it was forked from, while it may still read those packs.
        pub origin: Option<Origin>,
    } tagged {
        /// Whether it was running and had to stay awake, so that whoever takes it must wake it.
        ignorable keeps_running: bool,
        /// The [`Tombstone::next_mark`] that it was born after. Its [`Life`] has this mark.
        required mark: Option<u32>,
        /// Packs that its owner keeps for commits that are under way: of a root disk that is being
        /// uploaded in steps, and of one that a checkpoint or a fork is waiting to take. Nobody else
        /// has a use for them, so they go with the owner.
        required held: Vec<PackId>,
        /// The first and the last of a run of epochs between which nothing was lost. It says nothing of a later
        /// epoch, so whatever begins one without extending this counts as going back.
        ignorable unbroken: Option<(Epoch, Epoch)>,
        /// Set when it loses its guest or its host, until its clients can have learnt of that.
        ignorable went_back: Option<WentBack>,
        /// If it has a schedule, the date up to which that has been kept. Its next owner makes up for the rest.
        ignorable on_schedule_unix_ms: u64,
        /// For a project's machine, the memory of a guest that has more than `settings` and `saved` say.
        ignorable larger_guest_mib: u32,
        /// Whether its schedule is held, because nobody has called it since it was imported.
        ignorable awaits_first_call: bool,
        /// If it is one of many forks of one call, the last of them. It keeps its pin until that is born.
        ignorable last_sibling: Option<Box<LastSibling>>,
        /// The guests that its silent hosts may yet hand over, oldest first. New in format 7.
        required awaited: Vec<AwaitedGuest>,
        /// In a release, says that nobody has seen anything of the epochs after that of such a guest.
        ignorable unseen_since: Option<Epoch>,
        /// If it was imported under a name that had had no later life, the life that its tokens are for.
        ignorable kept_life: Option<Life>,
        /// In a release, the host that is about to claim it. This is a hint, and binds nobody.
        ignorable heir: Option<IncarnationId>,
        /// For a fork, what its [`Receipt`] has no place for. Builds of format 7 did not store this.
        ignorable fork_answer: Option<ForkAnswer>,
        /// See [`Machine::was_made_by`].
        ignorable request_fields: u8,
        /// In a release, its epoch, if a client had suspended the machine. A wake writes nothing, so no other
        /// entry can tell.
        ignorable suspended_in: Option<Epoch>,
    }
}

/// What a fork's caller was told, though it depended on the parent and the hosts of that moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkAnswer {
    /// Whether it had memory that a host could resume.
    pub is_memory_kept: bool,
    /// When its parent had gone back, if that was news.
    pub parent_went_back_unix_ms: Option<u64>,
}

tagged! {
    /// What is kept for the guest of a host that was silent when its machine was taken.
    #[derive(Clone, Debug, PartialEq)]
    pub struct AwaitedGuest {
        /// The epoch that it ran in.
        pub epoch: Epoch,
        /// When to stop waiting for it, by the bucket's clock.
        pub until_unix_ms: u64,
        /// The [`Machine::saved`] that it pages from, even after its memory has been withdrawn.
        pub saved: Snapshot,
        /// The [`Machine::held`] of that time.
        pub held: Vec<PackId>,
    } tagged {
        /// As much of it as has been committed. This is of no one moment.
        required arrived: Snapshot,
    }
}

impl AwaitedGuest {
    /// Every pack that it keeps.
    pub fn packs(&self) -> impl Iterator<Item = PackId> {
        self.saved.packs().chain(self.arrived.packs()).chain(self.held.iter().cloned())
    }
}

/// The fork that a call makes after all its others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastSibling {
    /// Its name.
    pub name: Name,
    /// It has been born once its log is past this epoch.
    pub after: Epoch,
}

/// Enough to give a repeated create its first answer again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The request.
    pub request: RequestId,
    /// The first epoch.
    pub epoch: Epoch,
    /// The first owner. An import has none at first, and [`Machine::mark_imported`] says so here.
    pub host: HostName,
    /// For a fork, the epoch that its parent was in.
    pub parent_epoch: Option<Epoch>,
    /// The first settings, once they have been changed.
    pub settings: Option<Box<Settings>>,
}

/// Equal for two requests only if one repeats the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId(pub [u8; 16]);

tagged! {
    /// A machine's memory and root disk.
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Snapshot {
        /// Its memory. A running guest pages from this even after `resume` has been withdrawn.
        pub memory: Manifest,
        /// Its device state, if that is large.
        pub devices: Manifest,
        /// Its root disk.
        pub disk: Manifest,
        /// Present while `disk` is the very disk that `memory` was saved with.
        pub resume: Option<Resume>,
        /// What `memory` was saved on. It is in the machine's row, so it stays when `resume` is
        /// withdrawn: otherwise every flush and every sleep would cost a row.
        pub platform: Option<Platform>,
        /// `memory` with pages that a running guest has changed since. They are of no one moment, and
        /// are here only so that the next capture has less to upload.
        pub staged: Manifest,
    } tagged {
        /// What `memory` runs, from format 7. It stays for as long as `platform` does.
        ignorable software: Option<Box<roost_types::Software>>,
    }
}

tagged! {
    /// The terms on which a snapshot's memory may be resumed.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Resume {
        /// What the driver needs besides memory.
        pub devices: DeviceState,
        /// The [`Volume::writes`] that the memory was saved with; 0 without a volume.
        pub volume_writes: u64,
        /// The hardware that it was saved on, and is resumed on, whatever the settings now say.
        pub shape: Shape,
    } tagged {
        /// Whether its guest has yet to sync. The memory may then hold the only copy of some files,
        /// so it must be resumed before it is dropped, or its disks are called whole.
        required is_unsynced: bool,
        /// Whether its guest had not parked, so that two runs from it may draw the same random numbers.
        ignorable is_unparked: bool,
        /// Whether its programs may have written files since its last sync. It too must be resumed before it is
        /// dropped, and once before a save. Builds of format 7 do not set this.
        ignorable has_cached_files: bool,
        /// Whether those files were all written during a save that has had its sync, so that no other save needs one.
        ignorable is_sync_put_off: bool,
    }
}

impl Resume {
    /// Whether the memory may hold the only copy of some files.
    pub fn owes_a_sync(&self) -> bool {
        self.is_unsynced || self.has_cached_files
    }

    /// Has its guest sync only before the memory is dropped, and no longer before a save.
    pub fn put_sync_off(&mut self) {
        (self.has_cached_files, self.is_unsynced) = (self.owes_a_sync(), false);
        self.is_sync_put_off = self.has_cached_files;
    }
}

/// Where a guest's device state is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeviceState {
    /// Here: it is too small to be worth a page.
    Inline(Bytes),
    /// In [`Snapshot::devices`].
    Paged {
        /// Its length.
        bytes: u32,
    },
}

tagged! {
    /// A snapshot that is kept until it is deleted.
    #[derive(Clone, Debug, PartialEq)]
    pub struct Checkpoint {
        /// Its name in the API.
        pub id: String,
        /// When it was made, by the bucket's clock.
        pub created_unix_ms: u64,
        /// The epoch that it was made in, which a repeat of its call is told again.
        pub epoch: Epoch,
        /// What it holds.
        pub snapshot: Snapshot,
    } tagged {
        /// Its machine's when it was made. Later calls did not mean the service's processes in it.
        ignorable service_counts: roost_types::ServiceCounts,
    }
}

/// Packs that are kept for forks. See [`crate::fork`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The entry that made it.
    pub id: Position,
    /// Whether new forks may still be made from it. A closed share never opens again.
    pub open: bool,
    /// The packs in this machine's own log: position and side tag.
    pub packs: Vec<(Position, Option<u64>)>,
    /// Whether it needs packs from the machine's [`Origin`] too.
    pub inherits: bool,
}

/// The share that a fork came from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The parent: a machine, a volume or an image.
    pub parent: LogName,
    /// Which life of that name.
    pub parent_birth: Position,
    /// The [`Share::id`].
    pub share: Position,
}

tagged! {
    /// A volume.
    #[derive(Clone, Debug, PartialEq)]
    pub struct Volume {
        /// Which life of the name this is.
        pub birth: Birth,
        /// The request that made it.
        pub request: RequestId,
        /// Its size.
        pub size_mib: u32,
        /// The machine that it was last reserved for. It is attached only while that machine lives.
        pub holder: Option<Holder>,
        /// Its contents.
        pub data: Manifest,
        /// How many writes `data` includes. It never goes back, so it tells one state from all others.
        pub writes: u64,
    } tagged {
        /// What its copies may still read.
        required shares: Vec<Share>,
        /// The share that it was copied from, while it may still read those packs.
        required origin: Option<Origin>,
        /// Whether it is a copy that exists only if its holder has been born. See [`crate::volume_copy`].
        required is_provisional: bool,
    }
}

tagged! {
    /// What new machines start from.
    #[derive(Clone, Debug, PartialEq)]
    pub struct Image {
        /// Which life of the name this is.
        pub birth: Birth,
        /// The hardware of its snapshot.
        pub shape: Shape,
        /// A machine that has booted.
        pub snapshot: Snapshot,
        /// Whether its builder has finished, after which it never changes.
        pub is_ready: bool,
    } tagged {
        /// The image whose packs it may read too, and which it has pinned as a machine would.
        required parent: Option<Origin>,
        /// How many images are above it, by way of `parent`.
        ignorable ancestors: u32,
        /// What it was asked for as, such as `my_app:v1`, unless that is its name.
        ignorable title: Option<String>,
        /// The build that made it: a UUID of version 7, and so its date too.
        ignorable build: Option<[u8; 16]>,
        /// Its project's builds whose packs it may read. See [`Image::counts_for`].
        ignorable projects_builds: Vec<[u8; 16]>,
        /// Until it is ready: when its name began to pass to it from another image.
        ignorable moving_since_unix_ms: Option<u64>,
    }
}

/// The machine that a volume is reserved for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Its name.
    pub machine: Name,
    /// Which life of that name.
    pub birth: Birth,
}

tagged! {
    /// A machine token, without its secret. Its log is named by its hash.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Token {
        /// The one life of its id.
        pub birth: Birth,
        /// What it is good for, for the operator to read. Hosts go by the token itself.
        pub machines: Vec<Name>,
        /// When it stops being good.
        pub expires_unix_ms: u64,
    } tagged {
        /// The project's token that made it, and with which it ends.
        ignorable maker: Option<Name>,
        /// For each of `machines`, the life that it is good for. Tokens of earlier builds have none.
        ignorable lives: Vec<Life>,
    }
}

/// All that a token's text depends on, besides the request for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenTerms {
    /// A random number, so that the request alone does not give the token.
    pub salt: u128,
    /// When it is to stop being good.
    pub expires_unix_ms: u64,
    /// The life of each machine that the request names.
    pub lives: Vec<Life>,
}

tagged! {
    /// A tombstone: of something deleted, or put where a birth might otherwise still land.
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Tombstone {
        /// What was deleted.
        pub birth: Option<Birth>,
        /// Its shares, which count as closed.
        pub shares: Vec<Share>,
        /// Where it was forked from.
        pub origin: Option<Origin>,
    } tagged {
        /// The mark of the next machine's [`Life`], if a token has been made for that machine. Should
        /// the log be lost, this goes with it, and so the token opens no later machine.
        required next_mark: Option<u32>,
        /// When the name began to pass to another image, if that is why it is free.
        ignorable moving_since_unix_ms: Option<u64>,
        /// In the log of a request for a token, what all repeats of that request make the token from.
        ignorable token_terms: Option<Box<TokenTerms>>,
    }
}

impl State {
    /// Carries on the mark that `last` has reserved, if any: a machine takes it, and another
    /// tombstone keeps it reserved. A project's machine does not, since the project cannot see or revoke
    /// the tokens that have the mark.
    pub(crate) fn take_reserved_mark(&mut self, last: &Record) {
        match (self, last.next_mark()) {
            (Self::Machine(machine), mark @ Some(_)) if machine.profile.project.is_none() => {
                machine.mark = mark
            }
            (Self::Tombstone(tombstone), mark @ Some(_)) => tombstone.next_mark = mark,
            _ => {}
        }
    }
}

impl Record {
    /// What to call it in an error.
    pub const NAME: &str = "a log entry";
    const VERSIONS: Versions = Versions { name: Self::NAME, untagged: Some(6), tagged: 7 };

    /// Its bytes in `format`, unless it has a required field that `format` has no place for.
    pub fn encode(&self, format: FleetFormat) -> Result<Vec<u8>, NeedsNewerFormat> {
        Self::VERSIONS.encode(self, format)
    }

    /// Reads a record of any format that `formats` reads. See [`Versions::decode`].
    pub fn decode(bytes: &[u8], formats: &Formats) -> Result<Self, DecodeError> {
        match bytes.first().copied() == Self::VERSIONS.untagged {
            true => Self::VERSIONS.decode(bytes, formats).map(format5::Record::thaw),
            false => Self::VERSIONS.decode(bytes, formats),
        }
    }

    /// Whether `object`, of this record's log, is an entry that no fence entry follows as yet.
    pub(crate) fn is_unfenced(&self, object: &PackId) -> bool {
        object.side.is_none() && object.position.generation == self.next().generation
    }

    /// The one position at which the log can go on, whoever writes it.
    pub fn next(&self) -> Position {
        let Position { generation, index } = self.position;
        if self.is_fence {
            Position { generation: generation + 1, index: 0 }
        } else {
            Position { generation, index: index + 1 }
        }
    }

    /// The epoch that a birth after `last` begins. A tombstone keeps the epoch of the entry before
    /// it, so this stays the same for as long as the name is free.
    pub fn next_epoch(last: Option<&Self>) -> Epoch {
        last.map_or(Epoch::default(), |last| last.epoch).next()
    }

    /// The life that a birth after `last` begins. It has no mark unless one has been reserved.
    pub fn next_life(last: Option<&Self>) -> Life {
        let epoch = Self::next_epoch(last);
        last.and_then(Self::next_mark).map_or(Life(epoch), |mark| Life::born(epoch, mark.into()))
    }

    /// The mark that is reserved for the next machine of this name, if this is a tombstone.
    pub fn next_mark(&self) -> Option<u32> {
        match &self.state {
            State::Tombstone(tombstone) => tombstone.next_mark,
            _ => None,
        }
    }

    /// The machine, if one lives here.
    pub fn machine(&self) -> Option<&Machine> {
        match &self.state {
            State::Machine(machine) => Some(machine),
            _ => None,
        }
    }

    /// The earliest epoch from which its machine has come here without going back to saved state.
    pub fn unbroken_since(&self) -> Epoch {
        let run = self.machine().and_then(|it| it.unbroken).filter(|(_, last)| *last == self.epoch);
        run.map_or(self.epoch, |(first, _)| first)
    }

    /// Whether it is the release of a machine that a client had suspended.
    pub fn is_suspended(&self) -> bool {
        self.machine().is_some_and(|it| it.suspended_in == Some(self.epoch))
    }

    /// The [`Machine::unbroken`] of the next epoch, if that loses nothing.
    pub fn unbroken_into_next(&self) -> Option<(Epoch, Epoch)> {
        Some((self.unbroken_since(), self.epoch.next()))
    }

    /// The volume, if one lives here.
    pub fn volume(&self) -> Option<&Volume> {
        match &self.state {
            State::Volume(volume) => Some(volume),
            _ => None,
        }
    }

    /// The image, if one lives here.
    pub fn image(&self) -> Option<&Image> {
        match &self.state {
            State::Image(image) => Some(image),
            _ => None,
        }
    }

    /// The birth of what lives here, or did when the entry was written.
    pub fn birth(&self) -> Option<Birth> {
        match &self.state {
            State::Tombstone(_) => None,
            State::Token(token) => Some(token.birth),
            State::Machine(machine) => Some(machine.birth),
            State::Volume(volume) => Some(volume.birth),
            State::Image(image) => Some(image.birth),
            State::Redacted(birth) => Some(*birth),
        }
    }

    /// What stays of this entry for ever: all that a reader who was paused may still ask of it.
    /// That is whose write it was, whether it is a fence entry, and which life it belongs to or
    /// ends.
    pub fn redacted(&self) -> Self {
        let state = match &self.state {
            State::Tombstone(tombstone) => {
                let Tombstone { birth, next_mark, moving_since_unix_ms, .. } = *tombstone;
                State::Tombstone(Tombstone {
                    birth,
                    next_mark,
                    moving_since_unix_ms,
                    ..Tombstone::default()
                })
            }
            _ => State::Redacted(self.birth().expect("only a tombstone has no birth")),
        };
        Self { state, base: None, ..*self }
    }

    /// Whether someone may be appending ordinary entries after this one.
    pub(crate) fn has_writer(&self) -> bool {
        match &self.state {
            State::Tombstone(_) | State::Token(_) => false,
            State::Machine(machine) => machine.owner.is_some(),
            State::Volume(volume) => volume.holder.is_some(),
            State::Image(image) => !image.is_ready,
            State::Redacted(_) => true,
        }
    }

    /// Every pack that the record refers to, in `log` or elsewhere.
    pub fn packs(&self, log: &LogName) -> BTreeSet<PackId> {
        // A base in an earlier generation is a fence entry, which must never be dropped as a pack
        // is.
        let base = self.base.map(|base| base.position);
        let base = base.filter(|base| base.generation == self.position.generation);
        match &self.state {
            State::Token(_) | State::Redacted(_) => BTreeSet::new(),
            State::Tombstone(tombstone) => {
                tombstone.shares.iter().flat_map(|share| share.packs(log)).collect()
            }
            State::Machine(machine) => (machine.needed_packs())
                .chain(machine.shares.iter().flat_map(|share| share.packs(log)))
                .chain(base.map(|position| PackId { log: log.clone(), position, side: None }))
                .collect(),
            State::Volume(volume) => (volume.data.packs())
                .chain(volume.shares.iter().flat_map(|share| share.packs(log)))
                .collect(),
            State::Image(image) => image.snapshot.packs().collect(),
        }
    }

    /// What the replica should show.
    pub fn row(&self, log: &LogName) -> Row {
        let value = match &self.state {
            State::Tombstone(_) | State::Redacted(_) => Value::Gone,
            State::Token(token) => Value::Token { expires_unix_ms: token.expires_unix_ms },
            State::Machine(machine) => Value::Machine(machine.row(self.epoch)),
            State::Volume(volume) if volume.is_provisional => Value::Gone,
            State::Volume(volume) => Value::Volume { size_mib: volume.size_mib },
            State::Image(_) => Value::Image,
        };
        Row { key: log.clone(), stamp: self.stamp, value }
    }
}

impl Birth {
    /// One attempt at a birth, on behalf of a `call` that may have gone to other hosts too.
    pub fn for_call(position: Position, call: u32, chance: u64) -> Self {
        Self { position, nonce: u64::from(call) << 32 | chance >> 32 }
    }

    /// The call that [`Birth::for_call`] was given.
    pub fn call(&self) -> u32 {
        (self.nonce >> 32) as u32
    }

    /// Whether `pack` was written in this life of `log`, as opposed to by an ancestor.
    pub fn owns(&self, log: &LogName, pack: &PackId) -> bool {
        pack.log == *log && follows(pack, self.position)
    }
}

/// Whether `pack` comes after the entry at `birth`, in the life that it begins. Only an import
/// leaves side packs at the birth's own position.
pub(crate) fn follows(pack: &PackId, birth: Position) -> bool {
    pack.position > birth || pack.position == birth && pack.side.is_some()
}

/// Stands for the first owner of an import that has had none, followed by the import's date. It is
/// a valid name, so that hosts of every format can read it.
const IMPORTED_AT: &str = "_imported.";

impl Machine {
    fn row(&self, epoch: Epoch) -> MachineRow {
        let owner = self.owner.as_ref().map(|incarnation| incarnation.id);
        let mut row = MachineRow::new(epoch, owner, self.settings.clone(), self.saved.platform);
        row.labels = PackedLabels::if_small(self.profile.labels.pairs());
        row.project.clone_from(&self.profile.project);
        row.software = self.saved.software.as_ref().map(|it| it.id);
        row.heir = self.heir.filter(|_| owner.is_none());
        row.wake_every_s = self.profile.wake_every_s;
        let kept_mib =
            self.snapshots().map(Snapshot::memory_mib).fold(self.larger_guest_mib, u32::max);
        if self.profile.project.is_some() && kept_mib > self.settings.memory_mib {
            row.kept_memory_mib = kept_mib;
        }
        if self.profile.purpose.is_sandbox() || self.profile.project.is_some() {
            row.earlier_epochs = self.life().unmarked().0.0.saturating_sub(1);
        }
        if self.settings.needs() != Drivers::NONE {
            row.created_unix_ms = self.profile.created_unix_ms;
        }
        row
    }

    /// Whether its row would differ from that of `other`, in the same epoch.
    pub(crate) fn is_shown_unlike(&self, other: &Self) -> bool {
        self.row(Epoch::default()) != other.row(Epoch::default())
    }

    /// Records that it is imported now. Its timeout stands still until [`Machine::begin_clock`].
    pub fn mark_imported(&mut self, now_unix_ms: u64) {
        let mark = format!("{IMPORTED_AT}{now_unix_ms}");
        self.receipt.host = mark.parse().expect("it has only what a host's name may have");
    }

    /// When it was imported, if no host has taken it since.
    pub fn imported_unix_ms(&self) -> Option<u64> {
        self.receipt.host.as_str().strip_prefix(IMPORTED_AT)?.parse().ok()
    }

    /// If `owner` is the first of an imported machine, gives back the time that it has waited.
    pub fn begin_clock(&mut self, owner: &HostName, now_unix_ms: u64) {
        if let Some(imported_unix_ms) = self.imported_unix_ms() {
            self.move_timeout(imported_unix_ms, now_unix_ms);
            self.receipt.host = owner.clone();
        }
    }

    /// Leaves it as much time at one date as it had at another.
    pub fn move_timeout(&mut self, from_unix_ms: u64, to_unix_ms: u64) {
        if let Some(timeout) = &mut Arc::make_mut(&mut self.profile).timeout_unix_ms {
            *timeout = timeout.saturating_add(to_unix_ms).saturating_sub(from_unix_ms);
        }
    }

    /// Whether this is a repeat of the `request` that made it. A request's hash has no names of fields, and
    /// so does not tell which of its optional `fields` it had. Those have a bit each, or 0 if not known.
    pub fn was_made_by(&self, request: RequestId, fields: u8) -> bool {
        let are_known = self.request_fields != 0 && fields != 0;
        self.receipt.request == request && (!are_known || self.request_fields == fields)
    }

    /// Which of the machines that have had its name this is, as tokens tell it.
    pub fn life(&self) -> Life {
        let nonce = self.mark.map_or(self.birth.nonce, u64::from);
        self.kept_life.unwrap_or(Life::born(self.receipt.epoch, nonce))
    }

    /// The saved state and every checkpoint.
    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        std::iter::once(&self.saved).chain(self.checkpoints.iter().map(|kept| &kept.snapshot))
    }

    /// The packs that it reads itself, or may come to, as opposed to those that it keeps for forks.
    pub fn needed_packs(&self) -> impl Iterator<Item = PackId> {
        let awaited = self.awaited.iter().flat_map(AwaitedGuest::packs);
        self.snapshots().flat_map(Snapshot::packs).chain(self.held.iter().cloned()).chain(awaited)
    }

    /// Fails if `volume`, as it was read after this record, lacks writes that the saved memory has
    /// seen.
    pub fn check_volume(&self, volume: &Volume) -> Result<(), String> {
        match self.saved.resume.as_ref().map(|resume| resume.volume_writes) {
            Some(seen) if seen > volume.writes => Err(format!(
                "it holds {} writes, and its machine was saved after {seen}",
                volume.writes
            )),
            _ => Ok(()),
        }
    }

    /// Its tombstone.
    pub fn tombstone(&self) -> Tombstone {
        Tombstone::new(Some(self.birth), self.shares.clone(), self.origin.clone())
    }
}

impl Snapshot {
    /// The memory that it is resumed with, or 0 if it has to boot.
    pub fn memory_mib(&self) -> u32 {
        self.resume.as_ref().map_or(0, |resume| resume.shape.memory_mib)
    }

    /// Every pack needed to read it.
    pub fn packs(&self) -> impl Iterator<Item = PackId> {
        [&self.memory, &self.devices, &self.disk, &self.staged]
            .into_iter()
            .flat_map(Manifest::packs)
    }

    /// Replaces its root disk. Its memory is resumed only with the very disk that it was saved with.
    pub fn set_disk(&mut self, disk: Manifest) {
        self.resume.take_if(|_| self.disk != disk);
        self.disk = disk;
    }

    /// The most recent of its memory, which may be of no one moment.
    pub fn latest_memory(&self) -> &Manifest {
        if self.staged == Manifest::default() { &self.memory } else { &self.staged }
    }

    /// As much of it as a new guest could use.
    pub fn usable(&self) -> Self {
        match self.resume {
            Some(_) => Self { staged: Manifest::default(), ..self.clone() },
            None => self.without_memory(),
        }
    }

    /// The root disk alone, to boot from.
    pub fn without_memory(&self) -> Self {
        Self { disk: self.disk.clone(), ..Self::default() }
    }
}

impl Share {
    /// The packs of `log` that it keeps.
    pub fn packs(&self, log: &LogName) -> impl Iterator<Item = PackId> {
        self.packs.iter().map(|&(position, side)| PackId { log: log.clone(), position, side })
    }
}

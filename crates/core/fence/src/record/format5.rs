//! A record as formats 1 to 5 have it. Nothing here may change: old entries are never rewritten.
//!
//! Each type has `thaw`, which gives today's type. The parts that are shared with today's record,
//! such as [`Settings`], are held still by the fixtures.

use std::sync::Arc;

use bytes::Bytes;
use roost_chunks::Manifest;
use roost_types::{Epoch, Incarnation, Name, Platform, Position, Profile, Settings, Shape};
use serde::{Deserialize, Serialize};

use super::{Birth, Holder, Origin, Receipt, RequestId, Share};
use crate::record as today;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Record {
    position: Position,
    nonce: u64,
    is_fence: bool,
    stamp: Position,
    epoch: Epoch,
    state: State,
}

impl Record {
    pub(crate) fn thaw(self) -> today::Record {
        let Self { position, nonce, is_fence, stamp, epoch, state } = self;
        let state = match state {
            State::Tombstone(it) => today::State::Tombstone(it.thaw()),
            State::Machine(it) => today::State::Machine(it.thaw().into()),
            State::Volume(it) => today::State::Volume(it.thaw().into()),
            State::Token(it) => today::State::Token(it.thaw().into()),
            State::Image(it) => today::State::Image(it.thaw().into()),
            State::Redacted(birth) => today::State::Redacted(birth),
        };
        today::Record { position, nonce, is_fence, stamp, epoch, state, base: None }
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum State {
    Tombstone(Tombstone),
    Machine(Box<Machine>),
    Volume(Box<Volume>),
    Token(Box<Token>),
    Image(Box<Image>),
    Redacted(Birth),
}

/// Its entry's footer says whether it keeps running.
#[derive(Clone, Serialize, Deserialize)]
struct Machine {
    birth: Birth,
    receipt: Receipt,
    owner: Option<Incarnation>,
    settings: Settings,
    profile: Arc<Profile>,
    saved: Snapshot,
    checkpoints: Vec<Checkpoint>,
    shares: Vec<Share>,
    origin: Option<Origin>,
}

impl Machine {
    fn thaw(self) -> today::Machine {
        let Self { birth, receipt, owner, settings, profile, saved, checkpoints, shares, origin } =
            self;
        let (saved, kept) = (saved.thaw(), checkpoints.into_iter().map(Checkpoint::thaw).collect());
        today::Machine::new(birth, receipt, owner, settings, profile, saved, kept, shares, origin)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Snapshot {
    memory: Manifest,
    devices: Manifest,
    disk: Manifest,
    resume: Option<Resume>,
    platform: Option<Platform>,
    staged: Manifest,
}

impl Snapshot {
    fn thaw(self) -> today::Snapshot {
        let Self { memory, devices, disk, resume, platform, staged } = self;
        today::Snapshot::new(memory, devices, disk, resume.map(Resume::thaw), platform, staged)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Resume {
    devices: DeviceState,
    volume_writes: u64,
    shape: Shape,
}

#[derive(Clone, Serialize, Deserialize)]
enum DeviceState {
    Inline(Bytes),
    Paged { bytes: u32 },
    UnsyncedInline(Bytes),
    UnsyncedPaged { bytes: u32 },
}

impl Resume {
    fn thaw(self) -> today::Resume {
        let (devices, is_unsynced) = match self.devices {
            DeviceState::Inline(state) => (today::DeviceState::Inline(state), false),
            DeviceState::Paged { bytes } => (today::DeviceState::Paged { bytes }, false),
            DeviceState::UnsyncedInline(state) => (today::DeviceState::Inline(state), true),
            DeviceState::UnsyncedPaged { bytes } => (today::DeviceState::Paged { bytes }, true),
        };
        today::Resume { is_unsynced, ..today::Resume::new(devices, self.volume_writes, self.shape) }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Checkpoint {
    id: String,
    created_unix_ms: u64,
    epoch: Epoch,
    snapshot: Snapshot,
}

impl Checkpoint {
    fn thaw(self) -> today::Checkpoint {
        today::Checkpoint::new(self.id, self.created_unix_ms, self.epoch, self.snapshot.thaw())
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Volume {
    birth: Birth,
    request: RequestId,
    size_mib: u32,
    holder: Option<Holder>,
    data: Manifest,
    writes: u64,
}

impl Volume {
    fn thaw(self) -> today::Volume {
        let Self { birth, request, size_mib, holder, data, writes } = self;
        today::Volume::new(birth, request, size_mib, holder, data, writes)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Image {
    birth: Birth,
    shape: Shape,
    snapshot: Snapshot,
    is_ready: bool,
}

impl Image {
    fn thaw(self) -> today::Image {
        today::Image::new(self.birth, self.shape, self.snapshot.thaw(), self.is_ready)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Token {
    birth: Birth,
    machines: Vec<Name>,
    expires_unix_ms: u64,
}

impl Token {
    fn thaw(self) -> today::Token {
        today::Token::new(self.birth, self.machines, self.expires_unix_ms)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Tombstone {
    birth: Option<Birth>,
    shares: Vec<Share>,
    origin: Option<Origin>,
}

impl Tombstone {
    fn thaw(self) -> today::Tombstone {
        today::Tombstone::new(self.birth, self.shares, self.origin)
    }
}

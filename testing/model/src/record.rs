//! `roost_fence::record`, cut down to what safety depends on.
//!
//! A space is one pack, which the next commit of that space replaces. A machine has at most one
//! checkpoint and one share at a time.

/// Which host.
pub type HostId = u8;

/// A set of things that clients asked for, a bit each. Only the promises look at these.
pub type Deeds = u64;

/// A log: three machines' names, and one volume's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    A,
    B,
    C,
    Volume,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub generation: u8,
    pub index: u8,
}

/// An entry, and the pack that it also is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub log: Name,
    pub position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub key: Key,
    /// Together with the rest of the record, this is as good as a nonce.
    pub author: HostId,
    pub is_fence: bool,
    pub epoch: u8,
    pub state: State,
    /// Every deed that this record was built on. For a volume, these are its contents.
    pub deeds: Deeds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum State {
    Tombstone(Option<Machine>),
    Machine(Machine),
    Volume(Volume),
    /// An entry of a deleted machine, of which collection has left only the birth.
    Redacted(Birth),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Birth {
    pub key: Key,
    pub nonce: u8,
    /// Whether it is for the one call that has gone to several hosts.
    pub is_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Machine {
    pub birth: Birth,
    pub owner: Option<HostId>,
    pub has_volume: bool,
    pub saved: Snapshot,
    pub checkpoint: Option<Snapshot>,
    pub share: Option<Share>,
    /// The entry that made the share that it was forked from.
    pub origin: Option<Key>,
    /// A root disk that has been staged, and the one of a capture whose memory is being uploaded.
    pub held: [Option<Key>; 2],
    /// The epoch of a guest that its host may yet hand over, and what that pages from.
    pub awaited: Option<(u8, Snapshot)>,
    /// The epoch of the guest in `checkpoint`, if that was handed over.
    pub superseded: Option<u8>,
    /// As of the last release or claim, nobody had seen anything of the epochs after this one.
    pub unseen_since: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Snapshot {
    pub memory: Option<Key>,
    pub disk: Option<Key>,
    pub resume: Option<Resume>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Resume {
    pub volume_writes: u8,
    /// The root disk and the volume that the memory really goes with. No host decides by these.
    pub saved_with: (Option<Key>, Deeds),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Share {
    pub id: Key,
    pub open: bool,
    pub snapshot: Snapshot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Volume {
    pub holder: Option<Birth>,
    pub data: Option<Key>,
    pub writes: u8,
}

impl Key {
    pub fn first(log: Name) -> Self {
        Self { log, position: Position::default() }
    }
}

impl Record {
    /// The first entry of `log`, or else a fence entry after `last`.
    pub fn fence_entry(log: Name, last: Option<Record>, author: HostId, state: State) -> Self {
        let key = last.map_or(Key::first(log), |last| last.next());
        let (epoch, deeds) = last.map_or((0, 0), |last| (last.epoch, last.deeds));
        Self { key, author, is_fence: true, epoch, state, deeds }
    }

    /// An ordinary entry after this one.
    pub fn then(&self, author: HostId, state: State) -> Self {
        Self { key: self.next(), author, is_fence: false, state, ..*self }
    }

    pub fn next(&self) -> Key {
        let Position { generation, index } = self.key.position;
        let position = match self.is_fence {
            true => Position { generation: generation + 1, index: 0 },
            false => Position { generation, index: index + 1 },
        };
        Key { position, ..self.key }
    }

    pub fn machine(&self) -> Option<Machine> {
        if let State::Machine(machine) = self.state { Some(machine) } else { None }
    }

    /// The birth of the machine that lives here, or did when the entry was written.
    pub fn birth(&self) -> Option<Birth> {
        match self.state {
            State::Machine(machine) => Some(machine.birth),
            State::Redacted(birth) => Some(birth),
            State::Tombstone(_) | State::Volume(_) => None,
        }
    }

    /// `Record::redacted`, of a machine's entry.
    pub fn redacted(self) -> Option<Self> {
        Some(Self { state: State::Redacted(self.machine()?.birth), ..self })
    }

    pub fn volume(&self) -> Option<Volume> {
        if let State::Volume(volume) = self.state { Some(volume) } else { None }
    }

    /// Where the life that this record belongs to began.
    fn born_at(&self) -> Key {
        match self.state {
            State::Machine(machine) | State::Tombstone(Some(machine)) => machine.birth.key,
            State::Redacted(birth) => birth.key,
            State::Volume(_) | State::Tombstone(None) => Key::first(self.key.log),
        }
    }

    pub fn has_writer(&self) -> bool {
        self.machine().is_some_and(|machine| machine.owner.is_some())
            || self.volume().is_some_and(|volume| volume.holder.is_some())
    }

    /// Whether `pack` was written in this life, as opposed to by an ancestor.
    pub fn owns(&self, pack: Key) -> bool {
        pack.log == self.key.log && pack > self.born_at()
    }

    /// Every pack that what lives here refers to.
    pub fn packs(&self) -> impl Iterator<Item = Key> + use<> {
        let snapshots = self.machine().into_iter().flat_map(|machine| {
            let (shared, awaited) = (machine.share.map(|it| it.snapshot), machine.awaited);
            [Some(machine.saved), machine.checkpoint, shared, awaited.map(|it| it.1)]
        });
        let held = self.machine().into_iter().flat_map(|machine| machine.held);
        let data = self.volume().and_then(|volume| volume.data);
        snapshots.flatten().flat_map(Snapshot::packs).chain(data).chain(held.flatten())
    }
}

impl Snapshot {
    pub fn packs(self) -> impl Iterator<Item = Key> {
        self.memory.into_iter().chain(self.disk)
    }

    pub fn usable(self) -> Self {
        if self.resume.is_some() { self } else { self.without_memory() }
    }

    pub fn without_memory(self) -> Self {
        Self { disk: self.disk, ..Self::default() }
    }
}

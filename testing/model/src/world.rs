//! The one model, and the bounds that make it finite.

use stateright::{Model, Property};

use crate::bucket::Bucket;
use crate::host::{Host, Task, Turn};
use crate::lease::{Event, Lease};
use crate::promise::Ledger;
use crate::record::{HostId, Key, Name, Record, State, Volume};
use crate::{Promise, Safeguard, Sight};

/// Something that a client or a background task has a host do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Op {
    /// Create the host's machine.
    Create,
    /// Create it for the one call that has gone to several hosts.
    CreateCopy,
    /// Reserve the volume, and then create it.
    CreateWithVolume,
    /// Create it from the share that was handed out last.
    Fork,
    /// Take it over, claim its volume and wake it.
    TakeOver,
    /// Move its log on by two generations, as for the row of a lost life that is ahead of it.
    Pad,
    /// Take a new lease because the last has ended, and claim it again with its guest.
    Reclaim,
    /// Its guest writes to the volume.
    WriteVolume,
    /// Commit its memory. The guest goes on, as one does that is woken during the upload.
    Sleep,
    /// Commit its memory, and keep its guest frozen.
    Pause,
    /// Let the frozen guest run on, with no call to the bucket.
    Thaw,
    /// Lose the frozen guest, and wake it from its saved state in the same epoch.
    Evict,
    /// Commit a changed root disk.
    Flush,
    /// Upload a changed root disk, without making it the saved one.
    StageDisk,
    /// Make the staged root disk the saved one, in an entry that has no pages.
    FlushStaged,
    /// Capture its guest for a checkpoint. The guest goes on while the memory is uploaded.
    BeginCapture,
    /// Commit that memory and the checkpoint, though later disks may have gone ahead.
    EndCapture,
    /// Keep its saved state.
    Checkpoint,
    /// Stop keeping that.
    DropCheckpoint,
    /// Go back to the checkpoint.
    Restore,
    /// Go back to its saved state.
    LoseGuest,
    /// Let an answer or a packet of its guest out.
    Answer,
    /// Capture the guest of a machine that another host has taken, and let go of the machine.
    SetAside,
    /// Commit that guest as the checkpoint.
    Keep,
    /// Restore that checkpoint unasked.
    TakeBack,
    /// Stop keeping packs for a guest that has not come.
    StopAwaiting,
    /// Leave it without an owner.
    Release,
    /// Put its tombstone.
    Delete,
    /// Give up waiting for a commit that has been sent, and aim the tombstone at its position.
    Overtake,
    /// Keep its checkpoint, or else its saved state, for forks.
    Share,
    /// Let no more forks be made from that.
    CloseShare,
    /// Stop keeping that, if it has no pin.
    DropShare,
    /// List in its own pin what it still reads of its ancestors.
    NarrowPin,
    /// Remove its own pin, if it no longer needs its parent.
    Unpin,
    /// Delete the volume, if it is not attached.
    DeleteVolume,
    /// As an audit does, look into an intent record of the volume's, and remove it if it is
    /// settled.
    AuditVolume,
    /// As an audit does, put a tombstone where a name's next life would begin.
    AbortBirth(Name),
    /// Collect what is left of a name's last life, in its volume too.
    ClearTombstone(Name),
    /// Remove the pin of a name's last life, ahead of the pins of its deleted forks.
    UnpinAhead(Name),
}

/// What one host may do.
#[derive(Clone, Copy, Debug)]
pub struct Role {
    /// The machine that it acts on.
    pub name: Name,
    /// What it does before the search begins, undisturbed, after the hosts before it.
    pub first: &'static [Op],
    /// What it may then begin, in any order and more than once.
    pub ops: &'static [Op],
    /// How many of those in all. One that fails counts.
    pub count: u8,
}

/// How far leases can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clocks {
    /// They run at one rate.
    Good {
        /// How many ticks a term has.
        term: u8,
        /// This many hosts, from the first, renew, lapse, resign and are revoked, without limit.
        /// The others' first leases just hold.
        mortal_hosts: u8,
    },
    /// Anyone may take any machine at any time, and no owner knows. This includes all that can
    /// happen with good clocks, so stored data that is safe here is safe there.
    Wrong,
}

/// A bounded fleet to search.
#[derive(Clone, Debug)]
pub struct World {
    /// Its hosts.
    pub hosts: Vec<Role>,
    /// Their clocks.
    pub clocks: Clocks,
    /// Whether mortal leases are also listed, rumoured to have ended, removed, and ended by a crash
    /// monitor.
    pub has_shortcuts: bool,
    /// Whether clearing a tombstone redacts the entries that stay.
    pub redacts: bool,
    /// Whether a listing of a log may span other steps, and so be of no one instant.
    pub has_slow_listings: bool,
    /// Whether a claim keeps packs for the last owner's guest. Without [`Op::SetAside`] that only adds states.
    pub keeps_superseded_guests: bool,
    /// How many writes of entries may time out.
    pub timeouts: u8,
    /// What must be seen to happen.
    pub sights: &'static [Sight],
    /// The safeguard that is taken out.
    pub without: Option<Safeguard>,
}

/// One state of a world.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fleet {
    pub(crate) hosts: Vec<Host>,
    /// The first lease of each host, and then those that hosts have taken since.
    pub(crate) leases: Vec<Lease>,
    pub(crate) bucket: Bucket,
    pub(crate) ledger: Ledger,
}

/// One step, with at most one call to the bucket.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Beginning touches nothing but the host, so its first call is made in the same step.
    Begin(HostId, Op, Luck),
    Call(HostId, Luck),
    VolumeCall(HostId, Luck),
    LateWriteLands(usize),
    DeleteLands(Key),
    RedactionLands(usize),
    Lease(HostId, Event),
    Tick,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Luck {
    Answered,
    TimesOut,
    /// The call is a listing, which only begins.
    Lingers,
}

impl World {
    pub(crate) fn upholds(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn term_and_mortal_hosts(&self) -> (u8, u8) {
        match self.clocks {
            Clocks::Good { term, mortal_hosts } => (term, mortal_hosts),
            Clocks::Wrong => (1, 0),
        }
    }

    pub(crate) fn new_lease(&self) -> Lease {
        match self.clocks {
            Clocks::Good { term, .. } => Lease::new(term),
            Clocks::Wrong => Lease::worthless(),
        }
    }

    /// Which of so many `leases` can lapse and end.
    fn mortal(&self, leases: usize) -> impl Iterator<Item = usize> + use<> {
        let mortal_hosts = usize::from(self.term_and_mortal_hosts().1);
        let later = self.hosts.len()..if mortal_hosts > 0 { leases } else { 0 };
        (0..mortal_hosts).chain(later)
    }

    fn apply(&self, fleet: &mut Fleet, action: Action) -> Option<()> {
        let (term, _) = self.term_and_mortal_hosts();
        match action {
            Action::Begin(id, op, luck) => {
                Turn::of(self, fleet, id).begin(op)?;
                let task = &fleet.hosts[usize::from(id)].task;
                if op == Op::WriteVolume || matches!(task, Task::Idle | Task::AwaitingVolume(..)) {
                    return (luck == Luck::Answered).then_some(());
                }
                return self.apply(fleet, Action::Call(id, luck));
            }
            Action::Call(id, Luck::Answered) => Turn::of(self, fleet, id).step()?,
            Action::Call(id, Luck::TimesOut) => Turn::of(self, fleet, id).time_out()?,
            Action::Call(id, Luck::Lingers) => Turn::of(self, fleet, id).begin_listing()?,
            Action::VolumeCall(_, Luck::Lingers) => return None,
            Action::VolumeCall(id, Luck::Answered) => Turn::of(self, fleet, id).step_volume()?,
            Action::VolumeCall(id, Luck::TimesOut) => {
                Turn::of(self, fleet, id).time_out_volume()?
            }
            Action::LateWriteLands(which) => {
                let record = fleet.bucket.late.remove(which);
                // To be refused is the same as never to arrive.
                fleet.bucket.create(self, record).then_some(())?;
            }
            Action::DeleteLands(key) => fleet.bucket.delete(key),
            Action::RedactionLands(which) => {
                let read = fleet.bucket.redactions.remove(which);
                fleet.bucket.redact(read)?;
            }
            Action::Lease(id, event) => fleet.leases[usize::from(id)].apply(self, term, event)?,
            Action::Tick => self.mortal(fleet.leases.len()).for_each(|id| fleet.leases[id].tick()),
        }
        Some(())
    }
}

impl Model for World {
    type State = Fleet;
    type Action = Action;

    fn init_states(&self) -> Vec<Fleet> {
        let volume = Record::fence_entry(Name::Volume, None, 0, State::Volume(Volume::default()));
        let mut fleet = Fleet {
            hosts: vec![Host::default(); self.hosts.len()],
            leases: vec![self.new_lease(); self.hosts.len()],
            bucket: Bucket { entries: vec![volume], ..Bucket::default() },
            ledger: Ledger::default(),
        };
        for (id, role) in (0..).zip(&self.hosts) {
            let mut turn = Turn::of(self, &mut fleet, id);
            for &op in role.first {
                turn.begin(op).expect("a role's first operations are possible");
                while turn.step().or_else(|| turn.step_volume()).is_some() {}
            }
        }
        vec![fleet]
    }

    fn actions(&self, fleet: &Fleet, actions: &mut Vec<Action>) {
        let bucket = &fleet.bucket;
        let lucks = [
            Some(Luck::Answered),
            (bucket.timeouts < self.timeouts).then_some(Luck::TimesOut),
            self.has_slow_listings.then_some(Luck::Lingers),
        ];
        for (id, (host, role)) in (0..).zip(fleet.hosts.iter().zip(&self.hosts)) {
            let is_idle = host.task == Task::Idle;
            let has_more = usize::from(host.ops_begun) < role.first.len() + usize::from(role.count);
            let can_begin = |op| is_idle || matches!(op, Op::WriteVolume | Op::Overtake);
            let ops = role.ops.iter().filter(|&&op| has_more && can_begin(op));
            let is_committing = host.volume.is_some_and(|volume| volume.commit.is_some());
            for luck in lucks.into_iter().flatten() {
                actions.extend(ops.clone().map(|&op| Action::Begin(id, op, luck)));
                actions.extend((!is_idle).then_some(Action::Call(id, luck)));
                actions.extend(is_committing.then_some(Action::VolumeCall(id, luck)));
            }
        }
        actions.extend((0..bucket.late.len()).map(Action::LateWriteLands));
        actions.extend((0..bucket.redactions.len()).map(Action::RedactionLands));
        let deletes = bucket.delete_queue.iter().filter(|&&key| bucket.get(key).is_some());
        actions.extend(deletes.map(|&key| Action::DeleteLands(key)));
        let (term, mortal_hosts) = self.term_and_mortal_hosts();
        for (id, lease) in self.mortal(fleet.leases.len()).map(|id| (id as u8, &fleet.leases[id])) {
            let can_happen = |&event: &Event| { *lease }.apply(self, term, event).is_some();
            let shortcuts = Event::SHORTCUTS.into_iter().filter(|_| self.has_shortcuts);
            let events = Event::USUAL.into_iter().chain(shortcuts);
            actions.extend(events.filter(can_happen).map(|e| Action::Lease(id, e)));
        }
        actions.extend((mortal_hosts > 0).then_some(Action::Tick));
    }

    fn next_state(&self, fleet: &Fleet, action: Action) -> Option<Fleet> {
        let mut fleet = fleet.clone();
        self.apply(&mut fleet, action).map(|()| fleet)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let on_answers = Promise::ON_ANSWERS.into_iter().filter(|_| self.clocks != Clocks::Wrong);
        let promises = on_answers.chain(Promise::ON_STORED_DATA).map(Promise::property);
        promises.chain(self.sights.iter().map(|sight| sight.property())).collect()
    }
}

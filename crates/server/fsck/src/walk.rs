//! Walks every log in the bucket, and checks everything that each one refers to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use roost_chunks::{Manifest, PackId, verify};
use roost_fence::fork::pin_key_of;
use roost_fence::index::{BirthOutcome, Intent};
use roost_fence::listing::{fence_entries, is_mark};
use roost_fence::log::Tail;
use roost_fence::record::{Birth, Origin, Record, Snapshot, State, Tombstone, Volume};
use roost_fence::{Fence, FenceError};
use roost_store::{Bucket, Class, Part, StoreError};
use roost_types::{Env, Kind, LogName, Position};
use serde::Serialize;
use tokio::sync::OnceCell;

use crate::documents::{self, NeededKeys};
use crate::findings::{self, Problem};
use crate::tuning::{CONCURRENCY, MAX_ATTEMPTS};

const CLASS: Class = Class::Waiting;

/// What a walk found.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// How many machines there are.
    pub machines: usize,
    /// How many checkpoints they have.
    pub checkpoints: usize,
    /// How many volumes there are.
    pub volumes: usize,
    /// Packs that something refers to.
    pub needed: Tally,
    /// Entries that are kept as fence entries, as tombstones, or because they are the last of a
    /// log.
    pub records: Tally,
    /// What nothing needs, and garbage collection has not removed yet.
    pub garbage: Tally,
    /// Empty if all is well. Each says what is wrong, what that means, and what to do.
    pub problems: Vec<String>,
    /// Logs that changed too fast to be checked, or that the bucket was too busy to give.
    pub unchecked: Vec<String>,
}

/// A number of objects, and their size.
#[derive(Debug, Default, Serialize)]
pub struct Tally {
    /// How many.
    pub objects: u64,
    /// How large in all.
    pub bytes: u64,
}

/// Checks every log in `bucket`, telling `progress` how many are done and of how many.
pub async fn walk(
    env: Env,
    bucket: Bucket,
    progress: impl Fn(usize, usize),
) -> Result<Report, FenceError> {
    let mut report = Report::default();
    let mut sizes = BTreeMap::new();
    for kind in Kind::ALL {
        for object in bucket.list_all(&format!("{}s/", kind.as_str()), CLASS).await? {
            match PackId::parse(&object.key) {
                Some(pack) => drop(sizes.insert(pack, object.size)),
                None => report.problems.push(findings::foreign(&object.key)),
            }
        }
    }
    let mut logs = BTreeMap::<LogName, Vec<PackId>>::new();
    for pack in sizes.keys() {
        logs.entry(pack.log.clone()).or_default().push(pack.clone());
    }
    let fence = Fence::new(env, bucket.clone());
    let mut intents = BTreeMap::new();
    for object in bucket.list_all("index/", CLASS).await? {
        match Intent::parse(&object.key).filter(|intent| intent.key() == object.key) {
            Some(intent) => {
                logs.entry(intent.log.clone()).or_default();
                intents.insert(intent, object.size > 0);
            }
            None => report.problems.push(findings::foreign(&object.key)),
        }
    }
    let keys = NeededKeys::default();
    report.problems.extend(documents::findings(&bucket, &fence, &keys, CLASS).await?);
    let (verified, ancestors) = Default::default();
    let walker = Walker { bucket, fence, intents, verified, ancestors };

    let mut needed = BTreeSet::new();
    let mut checks = stream::iter(logs.keys())
        .map(|log| walker.check(log))
        .buffered(CONCURRENCY)
        .zip(stream::iter(logs.keys().enumerate()));
    while let Some((checked, (index, log))) = checks.next().await {
        match checked {
            Ok(Some(checked)) => {
                report.count(checked.record.as_ref());
                let machine = checked.record.iter().filter_map(Record::machine);
                keys.note(log, machine.flat_map(|it| it.profile.data_keys()));
                report.problems.extend(findings::explain(
                    log,
                    checked.record.as_ref(),
                    checked.problems,
                ));
                needed.extend(checked.needed);
            }
            Ok(None) => report.unchecked.push(log.to_string()),
            Err(error) if error.is_damage() => {
                report.problems.push(findings::unusable(log, &error))
            }
            Err(error) => return Err(error),
        }
        progress(index + 1, logs.len());
    }
    report.problems.extend(keys.findings(&walker.fence, CLASS).await?);
    logs.values().for_each(|objects| report.tally(objects, &needed, &sizes));
    Ok(report)
}

impl Report {
    /// Counts the `objects` of one log.
    fn tally(
        &mut self,
        objects: &[PackId],
        needed: &BTreeSet<PackId>,
        sizes: &BTreeMap<PackId, u64>,
    ) {
        let fence_entries = fence_entries(objects);
        for pack in objects {
            let tally = match pack.side {
                _ if needed.contains(pack) => &mut self.needed,
                None if fence_entries.contains(&pack.position) => &mut self.records,
                _ if is_mark(pack) => &mut self.records,
                _ => &mut self.garbage,
            };
            tally.objects += 1;
            tally.bytes += sizes[pack];
        }
    }

    fn count(&mut self, record: Option<&Record>) {
        let machine = record.and_then(Record::machine);
        self.machines += usize::from(machine.is_some());
        self.checkpoints += machine.map_or(0, |machine| machine.checkpoints.len());
        self.volumes += usize::from(record.and_then(Record::volume).is_some());
    }
}

/// What is wrong with one manifest, found once however many forks share it.
type SharedProblems = Arc<OnceCell<Vec<roost_chunks::Problem>>>;

struct Walker {
    bucket: Bucket,
    fence: Fence,
    /// The intent records, each with whether it says that its birth landed.
    intents: BTreeMap<Intent, bool>,
    verified: Mutex<BTreeMap<[u8; 32], SharedProblems>>,
    /// The ancestors that were found sound, by share. Any other is read afresh for each look.
    ancestors: Mutex<BTreeMap<(LogName, Position), Ancestor>>,
}

/// A machine, a volume or an image, living or deleted, as a fork of one of its shares relies on it.
#[derive(Clone)]
struct Ancestor {
    birth: Birth,
    origin: Option<Origin>,
    has_share: bool,
    /// The key of its own pin, if it has been deleted and that is not there.
    missing_pin: Option<String>,
}

#[derive(Default)]
struct Checked {
    record: Option<Record>,
    needed: BTreeSet<PackId>,
    problems: Vec<Problem>,
}

impl Walker {
    /// A log's owner may commit, and collect, at any moment. So a problem counts only if it is
    /// found again in a tail that was read afterwards. None if no attempt could tell.
    async fn check(&self, name: &LogName) -> Result<Option<Checked>, FenceError> {
        let log = self.fence.log(name.clone());
        let mut before = Checked::default();
        for _ in 0..MAX_ATTEMPTS {
            let tail = match log.tail(CLASS).await {
                Err(FenceError::Store(StoreError::Busy)) => continue,
                tail => tail?,
            };
            let end = tail.as_ref().map(|tail| tail.record.position);
            for (intent, _) in
                self.intents_of(name).filter(|&(it, &born)| born && Some(it.position) > end)
            {
                self.fence.check_birth(intent, CLASS).await?;
            }
            let Some(tail) = tail else { return Ok(Some(Checked::default())) };
            if log.check_reaches_first_owner(&tail.record, CLASS).await?.is_err() {
                continue;
            }
            let mut checked = self.check_tail(name, tail).await?;
            let birth = |it: &Checked| it.record.as_ref().map(Record::birth);
            let is_same_life = birth(&before) == birth(&checked);
            let is_again = |problem: &Problem| {
                is_same_life && before.problems.iter().any(|it| it.is_same_as(problem))
            };
            if checked.problems.is_empty() || checked.problems.iter().any(is_again) {
                checked.problems.retain(is_again);
                return Ok(Some(checked));
            }
            before = checked;
        }
        Ok(None)
    }

    fn intents_of(&self, log: &LogName) -> impl Iterator<Item = (&Intent, &bool)> {
        let first = Intent { log: log.clone(), position: Default::default() };
        self.intents.range(first..).take_while(move |(intent, _)| intent.log == *log)
    }

    /// Checks that a machine and its volume are from the same time.
    async fn check_volume(&self, record: &Record) -> Result<Option<Problem>, FenceError> {
        let Some(machine) = record.machine() else { return Ok(None) };
        let Some(name) = machine.settings.volume.as_ref().map(LogName::volume) else {
            return Ok(None);
        };
        let tail = match self.fence.log(name.clone()).tail(CLASS).await {
            // The volume's own check reports that.
            Err(error) if error.is_damage() => return Ok(None),
            tail => tail?.map(|tail| tail.record),
        };
        let is_held =
            |volume: &&Volume| volume.holder.as_ref().is_some_and(|it| it.birth == machine.birth);
        let held = tail.as_ref().and_then(|it| Some((it.epoch, it.volume().filter(is_held)?)));
        Ok(match held {
            None => Some(Problem::VolumeBehind(
                name,
                "its log does not show that it was attached".into(),
            )),
            Some((epoch, _)) if epoch > record.epoch => Some(Problem::MachineBehind(name, epoch)),
            Some((_, volume)) => {
                machine.check_volume(volume).err().map(|why| Problem::VolumeBehind(name, why))
            }
        })
    }

    async fn check_tail(&self, log: &LogName, tail: Tail) -> Result<Checked, FenceError> {
        let record = &tail.record;
        let mut problems = Vec::new();
        for (what, manifest) in manifests(record) {
            let found = self.verify_once(manifest).await?;
            problems
                .extend(found.iter().map(|problem| Problem::Chunks(what.clone(), problem.clone())));
        }
        if let Some(birth) = record.birth() {
            let intent = Intent { log: log.clone(), position: birth.position };
            if !self.intents.contains_key(&intent) && !self.exists(&intent.key()).await? {
                problems.push(Problem::NoIntent(intent.key()));
            }
            let fences = fence_entries(&tail.objects);
            let fenced: BTreeSet<_> = fences.iter().map(|it| it.generation).collect();
            let lived = birth.position.generation..record.position.generation;
            problems.extend(lived.filter(|it| !fenced.contains(it)).take(1).map(Problem::NoFence));
            let log = self.fence.log(log.clone());
            for &position in fences.range(birth.position..record.position) {
                match log.read(position, CLASS).await {
                    Err(error) if error.is_damage() => {
                        problems.push(Problem::UnreadableFence(error.to_string()));
                    }
                    read => drop(read?),
                }
            }
        }
        if let Some(birth) = record.birth().filter(|_| record.inherits(log)) {
            let pin = record.origin().map(|origin| pin_key_of(origin, log, birth));
            let is_pinned = match &pin {
                Some(pin) => self.exists(pin).await?,
                None => false,
            };
            if !is_pinned {
                problems.push(Problem::NoPin(pin));
            }
            let inherited = record.ancestors_packs(log).collect();
            problems.extend(self.check_ancestors(record.origin(), inherited).await?);
        }
        if let Some(image) = record.image()
            && let Some(origin) = &image.parent
        {
            let pin = pin_key_of(origin, log, image.birth);
            if !self.exists(&pin).await? {
                problems.push(Problem::NoPin(Some(pin)));
            }
            let inherited = image.snapshot.packs().filter(|pack| !image.birth.owns(log, pack));
            problems.extend(self.check_ancestors(Some(origin), inherited.collect()).await?);
        }
        if let Some(birth) = record.birth().filter(|_| tail.objects.iter().any(is_mark)) {
            match self.fence.check_closing_mark(log, birth.position, CLASS).await {
                Err(error) if error.is_damage() => {
                    problems.push(Problem::ClosingMark(error.to_string()));
                }
                checked => checked?,
            }
        }
        problems.extend(self.check_volume(record).await?);
        let mut needed = if record.birth().is_some() { record.packs(log) } else { BTreeSet::new() };
        needed.extend(self.kept_for_forks(log, &tail).await?);
        Ok(Checked { record: Some(tail.record), needed, problems })
    }

    /// Follows a fork's origins for as long as it reads packs from further up. Each ancestor must
    /// have the share, and one that was deleted must still have its own pin.
    async fn check_ancestors(
        &self,
        origin: Option<&Origin>,
        mut inherited: BTreeSet<PackId>,
    ) -> Result<Option<Problem>, FenceError> {
        let (mut next, mut seen) = (origin.cloned(), BTreeSet::new());
        while let Some(origin) = next
            && !inherited.is_empty()
            // A log that was lost and begun again can make a machine its own ancestor.
            && seen.insert((origin.parent.clone(), origin.parent_birth))
            && let Some(parent) = self.ancestor(&origin).await?
        {
            let before = inherited.len();
            inherited.retain(|pack| !parent.birth.owns(&origin.parent, pack));
            if !parent.has_share && (inherited.len() < before || parent.origin.is_some()) {
                return Ok(Some(Problem::NoShare(origin.parent)));
            }
            if let Some(pin) = parent.missing_pin.filter(|_| !inherited.is_empty()) {
                return Ok(Some(Problem::NoAncestorsPin(origin.parent, pin)));
            }
            next = parent.origin;
        }
        Ok(None)
    }

    /// The parent that `origin` names. None if its log is damaged, which its own check reports.
    async fn ancestor(&self, origin: &Origin) -> Result<Option<Ancestor>, FenceError> {
        let key = (origin.parent.clone(), origin.share);
        if let Some(known) = self.ancestors.lock().get(&key) {
            return Ok(Some(known.clone()));
        }
        let ancestor = match self.read_ancestor(origin).await {
            Err(error) if error.is_damage() => None,
            read => read?,
        };
        if let Some(sound) = ancestor.as_ref().filter(|it| it.has_share && it.missing_pin.is_none())
        {
            self.ancestors.lock().insert(key, sound.clone());
        }
        Ok(ancestor)
    }

    async fn read_ancestor(&self, of: &Origin) -> Result<Option<Ancestor>, FenceError> {
        let life = Intent { log: of.parent.clone(), position: of.parent_birth };
        let (left, is_deleted) = match self.fence.birth_outcome(&life, CLASS).await? {
            BirthOutcome::Pending => (None, false),
            BirthOutcome::Alive(tail) => match tail.record.image() {
                Some(image) => (Some(image.tombstone(&life.log)), false),
                None => (Some(tail.record.tombstone()), false),
            },
            BirthOutcome::Over(tail) => {
                (self.fence.find_tombstone(&life, &tail).await?.map(|(_, _, it)| it), true)
            }
        };
        let Some(Tombstone { birth: Some(birth), shares, origin, .. }) = left else {
            return Ok(None);
        };
        let pin = origin.as_ref().map(|origin| pin_key_of(origin, &life.log, birth));
        let missing_pin = match pin {
            Some(pin) if is_deleted && !self.exists(&pin).await? => Some(pin),
            _ => None,
        };
        let has_share = shares.iter().any(|share| share.id == of.share);
        Ok(Some(Ancestor { birth, origin, has_share, missing_pin }))
    }

    /// The packs of this name's earlier lives that some fork still has a pin on.
    async fn kept_for_forks(&self, log: &LogName, tail: &Tail) -> Result<Vec<PackId>, FenceError> {
        let living = tail.record.birth().map(|birth| birth.position);
        let mut kept = Vec::new();
        for (intent, _) in self.intents_of(log) {
            if Some(intent.position) != living
                && let Some((_, _, tombstone)) = self.fence.find_tombstone(intent, tail).await?
            {
                for share in &tombstone.shares {
                    if self.fence.has_pins(log, share.id, CLASS).await? {
                        kept.extend(share.packs(log));
                    }
                }
            }
        }
        Ok(kept)
    }

    async fn verify_once(
        &self,
        manifest: &Manifest,
    ) -> Result<Vec<roost_chunks::Problem>, StoreError> {
        let bytes = postcard::to_stdvec(manifest).expect("a manifest is plain data");
        let shared = self.verified.lock().entry(blake3::hash(&bytes).into()).or_default().clone();
        let check = async || Ok(verify(&self.bucket, manifest).await?.problems);
        shared.get_or_try_init(check).await.cloned()
    }

    async fn exists(&self, key: &str) -> Result<bool, StoreError> {
        match self.bucket.get(key, Part::Whole, CLASS).await {
            Err(StoreError::NotFound) => Ok(false),
            found => found.map(|_| true),
        }
    }
}

fn manifests(record: &Record) -> Vec<(String, &Manifest)> {
    match &record.state {
        State::Tombstone(_) | State::Token(_) | State::Redacted(_) => Vec::new(),
        State::Volume(volume) => vec![("data".into(), &volume.data)],
        State::Image(image) => {
            let Snapshot { memory, devices, disk, .. } = &image.snapshot;
            vec![("memory".into(), memory), ("devices".into(), devices), ("disk".into(), disk)]
        }
        State::Machine(machine) => {
            let checkpoints = machine.checkpoints.iter();
            let checkpoints =
                checkpoints.map(|kept| (format!("checkpoint {}", kept.id), &kept.snapshot));
            let snapshots =
                std::iter::once(("saved".to_owned(), &machine.saved)).chain(checkpoints);
            let spaces = snapshots.flat_map(|(what, snapshot)| {
                [
                    ("memory", &snapshot.memory),
                    ("devices", &snapshot.devices),
                    ("disk", &snapshot.disk),
                    ("staged memory", &snapshot.staged),
                ]
                .map(|(space, manifest)| (format!("{what} {space}"), manifest))
            });
            spaces.collect()
        }
    }
}

//! Gives the items of an export new lives in a fleet, which may be running.
//!
//! An item's packs become side packs of the position where its birth will go. Until that birth no
//! host touches them for as long as more keep coming, and a rerun finds what is there already.
//! The birth then names them all in one conditional write. A machine is born with no owner, and
//! the hosts take it over like any orphan. The packs that items share go into [`pools`] first.

mod pools;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use roost_chunks::PackId;
use roost_fence::Fence;
use roost_fence::index::{BirthOutcome, Intent};
use roost_fence::log::{Fenced, Log, Tail};
use roost_fence::record::{Birth, Holder, Image, Machine, Record, RequestId, State, Volume};
use roost_fence::tuning::CLAIM_ATTEMPTS;
use roost_store::{Bucket, Condition, Part};
use roost_types::{Env, Epoch, Kind, LogName, Name, Position, Purpose, WentBack};

use self::pools::{Lineage, Pools};
use crate::backup::{Backup, Catalog};
use crate::check::Checker;
use crate::documents::{Documents, Restorer};
use crate::item::{self, Item};
use crate::progress::Progress;
use crate::tuning::{CLAIM_TIMEOUT, CLASS, EPOCH_GAP, LAST_EPOCH_OF_A_GAP, PACKS_AT_ONCE};

const UNFINISHED: &str = "the import is not finished. Run it again once this is put right";
/// A birth's nonce ends in so many bits that tell which life of a pool it pins.
const POOL_BITS: u32 = 24;

/// Verifies the settings and every chunk of `items` in the backup.
pub async fn check_backup(backup: &Backup, items: &[&Item]) -> anyhow::Result<()> {
    let checker = Checker::new(backup.bucket());
    let check = async |item: &Item| {
        item.validate()?;
        let bad = checker.bad_packs(item, &[]).await?;
        bad.first().map_or(Ok(()), |pack| bail!("{pack} is missing or damaged"))
    };
    let problems = each(&Progress::new(), "Checking the backup", items, check).await;
    let summary = "the backup is damaged, so nothing was imported. Choose another --export, or \
                   leave these out with --except";
    crate::ensure_none(&problems, summary)
}

/// Imports those of `items` that an earlier run has not.
pub async fn run(
    env: &Env,
    bucket: Bucket,
    backup: &Backup,
    catalog: &Catalog,
    items: &[&Item],
    documents: &Documents,
) -> anyhow::Result<()> {
    let fence = Fence::new(env.clone(), bucket.clone());
    let fleet = fence.check_fleet(|_| Vec::new()).await.context("cannot use the bucket")?;
    let is_same_fleet = fleet.is_some_and(|fleet| fleet.id == backup.fleet_id);
    let importer = Importer {
        env,
        fence,
        bucket: &bucket,
        backup,
        catalog,
        renewed: Default::default(),
        pools: Pools::new(items, &backup.fleet_id),
        checker: Checker::new(&bucket),
        progress: Progress::new(),
    };
    let due = importer.not_yet_imported(items).await?;
    check_backup(backup, &due).await?;

    // Hosts tell each other only the processor that they boot with. If a new fleet named another, none would
    // know who can resume the imported memory.
    let cpu_models = catalog.notes.as_ref().ok().and_then(|it| it.cpu_models.as_deref());
    // It talks to no host, so it needs no cluster key, but it must write the fleet's format.
    let joining = importer.fence.join_or_found(|_| Vec::new(), cpu_models);
    joining.await.context("cannot use the bucket")?;
    let fits = async |item: &Item| Ok(item.record.encode(env.formats().current()).map(drop)?);
    let problems = each(&importer.progress, "Checking the format", &due, fits).await;
    crate::ensure_none(&problems, "nothing was imported")?;
    importer.bucket.read_clock(roost_fence::fleet::KEY).await.context("cannot use the bucket")?;
    let writable = crate::retried(async || importer.check_writable().await).await;
    writable.context("cannot write to the fleet's bucket")?;
    // What was imported before is included, so that a rerun gives the fleet a key that it has lost.
    let users = crate::keys::users(items, documents);
    let keys = async || crate::keys::import(&importer.fence, backup, catalog, &users).await;
    let keyless = crate::retried(keys).await.context("cannot copy the backup's data keys")?;
    let fleet = importer.fence.read_fleet(CLASS).await?.context("the fleet has gone")?;
    let mut restorer =
        Restorer::new(env, &importer.fence, documents, [&backup.fleet_id, &fleet.id]);
    let bring = async {
        restorer.bring_all_but_tokens().await.context(UNFINISHED)?;
        importer.bring_items(&due, items).await?;
        let renewed = importer.renewed.lock().clone();
        restorer.bring_tokens(&renewed).await.context(UNFINISHED)
    };
    importer.fence.with_notice(bring).await?;
    let (count, copied) = (item::count(&due), importer.progress.copied());
    println!("imported from export {}: {count}; {copied} copied", catalog.number);
    if due.len() < items.len() {
        println!("{} more had been imported before, and were left alone", items.len() - due.len());
    }
    restorer.print_outcome();
    if !is_same_fleet && !crate::keys::needed_by(&users).is_empty() {
        println!(
            "secrets and other values stay encrypted under the exported fleet's cluster key. If this \
             fleet has another, start one host once with that key in ROOST_CLUSTER_KEY_ALSO"
        );
    }
    // To refuse these machines would lose their disks and memory as well.
    crate::ensure_none(&keyless, "these were imported, but their encrypted values may be lost")
}

/// Does `work` on every item, and returns what went wrong.
async fn each(
    progress: &Progress,
    what: &'static str,
    items: &[&Item],
    work: impl AsyncFn(&Item) -> anyhow::Result<()>,
) -> Vec<String> {
    let problem = async |item: &&Item| {
        crate::retried(async || work(item).await)
            .await
            .err()
            .map(|error| format!("{}: {error:#}", item.log))
    };
    let outcomes = progress.step(what, items.iter().map(problem)).await;
    Vec::from_iter(BTreeSet::from_iter(outcomes.into_iter().flatten()))
}

/// How far the import of an item has got, going by the end of its log.
enum Stage {
    /// The name is free.
    Unborn(Option<Tail>),
    /// An image has been born, and has yet to be made ready.
    Unready(Record),
    Done(Record),
}

struct Importer<'a> {
    env: &'a Env,
    fence: Fence,
    bucket: &'a Bucket,
    backup: &'a Backup,
    catalog: &'a Catalog,
    /// The machines that have another life here than in the export, so that its tokens do not open them.
    renewed: parking_lot::Mutex<BTreeSet<Name>>,
    pools: Pools,
    /// It verifies what has been uploaded.
    checker: Checker<'a>,
    progress: Progress,
}

impl Importer<'_> {
    /// Brings those of `all` that are `due`.
    async fn bring_items(&self, due: &[&Item], all: &[&Item]) -> anyhow::Result<()> {
        let (machines, others): (Vec<&Item>, Vec<&Item>) =
            due.iter().partition(|item| item.log.kind == Kind::Machine);
        let (import, progress) = (async |item: &Item| self.import(item).await, &self.progress);
        crate::ensure_none(
            &each(progress, "Volumes and images", &others, import).await,
            UNFINISHED,
        )?;
        crate::ensure_none(&each(progress, "Machines", &machines, import).await, UNFINISHED)?;
        // A host does this in the background, which would not outlast this process.
        let note = async |item: &Item| self.note_birth(item).await;
        crate::ensure_none(&each(progress, "Noting the births", all, note).await, UNFINISHED)?;
        let delete = async |pool: &Item| self.delete_pool(pool).await;
        crate::ensure_none(
            &each(progress, "Finishing", &self.pools.items(), delete).await,
            UNFINISHED,
        )
    }

    /// Fails if something else has one of the names. This writes nothing.
    async fn not_yet_imported<'i>(&self, items: &[&'i Item]) -> anyhow::Result<Vec<&'i Item>> {
        let done = parking_lot::Mutex::new(BTreeSet::new());
        let look = async |item: &Item| {
            if let Stage::Done(_) = self.stage(item).await? {
                done.lock().insert(item.log.clone());
                return Ok(());
            }
            self.refuse_namesake(item).await?;
            if let Some(volume) = item.volume()
                && let Ok(Stage::Done(_)) = self.stage(&self.catalog.items[&volume]).await
                && let Err(error) = self.untouched_volume(&volume, item).await
                && !matches!(self.stage(item).await?, Stage::Done(_))
            {
                return Err(error);
            }
            Ok(())
        };
        let problems = each(&self.progress, "Checking the names", items, look).await;
        crate::ensure_none(&problems, "nothing was imported")?;
        let done = done.into_inner();
        Ok(items.iter().copied().filter(|item| !done.contains(&item.log)).collect())
    }

    /// E2B's clients name images and snapshots alike, so one of each may not share a name. A pair that
    /// the export has is restored as it was.
    async fn refuse_namesake(&self, item: &Item) -> anyhow::Result<()> {
        let is_template = |record: &Record| {
            let purpose = record.machine().map(|machine| &machine.profile.purpose);
            record.image().is_some() || matches!(purpose, Some(Purpose::SnapshotOf(_)))
        };
        let project_of = |log: &LogName, record: &Record| {
            record.machine().map_or(log.name.project(), |it| it.profile.project.clone())
        };
        let (name, project) = (&item.log.name, project_of(&item.log, &item.record));
        project.iter().try_for_each(Name::validate_for_project)?;
        let other = match item.log.kind {
            _ if !is_template(&item.record) => return Ok(()),
            Kind::Image => LogName::machine(&name.unqualified()),
            _ => LogName::image(&name.within(project.as_ref())),
        };
        let clashes = |it: &Record| is_template(it) && project_of(&other, it) == project;
        if !self.catalog.items.get(&other).is_some_and(|it| clashes(&it.record))
            && let Some(tail) = self.fence.log(other.clone()).tail(CLASS).await?
            && clashes(&tail.record)
        {
            bail!(
                "an image and a snapshot cannot share a name, and the fleet has {other}. Delete it, \
                 or leave this out with --except"
            );
        }
        Ok(())
    }

    async fn stage(&self, item: &Item) -> anyhow::Result<Stage> {
        let tail = self.fence.log(item.log.clone()).tail(CLASS).await?;
        let Some(last) = tail.as_ref().map(|tail| &tail.record) else {
            return Ok(Stage::Unborn(None));
        };
        match (&last.state, self.request(item)) {
            (State::Tombstone(_), _) => Ok(Stage::Unborn(tail)),
            (State::Machine(it), request) if it.receipt.request == request => {
                Ok(Stage::Done(last.clone()))
            }
            (State::Volume(it), request) if it.request == request => Ok(Stage::Done(last.clone())),
            (State::Image(it), _) if self.is_birth_of(item, it.birth) => Ok(if it.is_ready {
                Stage::Done(last.clone())
            } else {
                Stage::Unready(last.clone())
            }),
            _ => {
                bail!("the fleet has one of that name. Delete it, or leave this out with --except")
            }
        }
    }

    async fn import(&self, item: &Item) -> anyhow::Result<()> {
        // Each claim is followed by another look at the log, which shows who won.
        for _ in 0..CLAIM_ATTEMPTS + 3 {
            let stage = self.stage(item).await?;
            let pools = match stage {
                Stage::Done(_) => return Ok(()),
                Stage::Unborn(_) => self.bring_pools(item).await?,
                Stage::Unready(_) => Lineage::default(),
            };
            if self.advance(item, stage, &pools).await? {
                return Ok(());
            }
        }
        bail!("something else keeps using that name")
    }

    /// Makes one claim in the item's log. Returns whether that is known to have finished its import.
    async fn advance(&self, item: &Item, stage: Stage, pools: &Lineage) -> anyhow::Result<bool> {
        let log = self.fence.log(item.log.clone());
        match stage {
            Stage::Done(_) => Ok(true),
            // `write_birth` needs a tombstone to lead the hosts to a volume.
            Stage::Unborn(None) if item.log.kind == Kind::Volume => {
                let pad = log.pad_past(None, Some(Position::default()), CLASS);
                let (Ok(()) | Err(Fenced)) = self.in_time(pad).await??;
                Ok(false)
            }
            Stage::Unborn(tail) => {
                let moved = self.upload(&log, item, tail.as_ref(), pools).await?;
                let last = tail.as_ref().map(|tail| &tail.record);
                let born = self.write_birth(&log, item, moved, last, pools).await?;
                Ok(born.is_ok() && item.log.kind != Kind::Image)
            }
            Stage::Unready(last) => {
                let image = last.image().expect("only an image is unready").clone();
                let ready = State::Image(Box::new(Image { is_ready: true, ..image }));
                Ok(self.in_time(log.claim(Some(&last), last.epoch, ready, CLASS)).await?.is_ok())
            }
        }
    }

    /// Makes the index say that the item was born, so that the loss of its log would be noticed. Also
    /// notes whether it has kept its life.
    async fn note_birth(&self, item: &Item) -> anyhow::Result<()> {
        let tail = self.fence.log(item.log.clone()).tail(CLASS).await?;
        let life_in = |record: &Record| record.machine().map(Machine::life);
        if tail.as_ref().and_then(|tail| life_in(&tail.record)) != life_in(&item.record) {
            self.renewed.lock().insert(item.log.name.clone());
        }
        if let Some(birth) = tail.and_then(|tail| tail.record.birth()) {
            let intent = Intent { log: item.log.clone(), position: birth.position };
            self.fence.write_birth_note(&intent, CLASS).await?;
        }
        Ok(())
    }

    /// Where a pack of `item` goes, if the item is born at `position` and pins these `pools`.
    fn destination(
        &self,
        item: &Item,
        position: Position,
        pools: &Lineage,
        pack: &PackId,
    ) -> PackId {
        let (holder, position) = self.pools.holder_of(pack, pools).unwrap_or((item, position));
        PackId { log: holder.log.clone(), position, side: Some(self.tag(holder, pack)) }
    }

    /// Puts the item's packs where the next birth in `log` can name them, and verifies them there.
    async fn upload(
        &self,
        log: &Log,
        item: &Item,
        tail: Option<&Tail>,
        pools: &Lineage,
    ) -> anyhow::Result<Item> {
        let position = tail.map(|tail| tail.record.next()).unwrap_or_default();
        if let Some(tail) = tail {
            log.delete_aborted_upload(&tail.record, &tail.objects).await?;
        }
        let rename = |pack: &PackId| self.destination(item, position, pools, pack);
        let moved = item.with_packs_renamed(rename);
        let sources: BTreeMap<_, _> =
            item.packs().into_iter().map(|it| (rename(&it), it)).collect();
        let present = BTreeSet::from_iter(log.objects(position, CLASS).await?);
        let mut wanted: BTreeSet<_> = moved.packs().difference(&present).cloned().collect();
        wanted.retain(|pack| pack.log == item.log);
        // The second turn replaces whatever is damaged, in a pool too.
        for _ in 0..2 {
            let copies = stream::iter(&wanted).map(|pack| self.copy_pack(&sources[pack], pack));
            copies.buffer_unordered(PACKS_AT_ONCE).try_collect::<()>().await?;
            wanted = self.checker.bad_packs(&moved, &[]).await?;
            if wanted.is_empty() {
                return Ok(moved);
            }
        }
        bail!("the fleet's bucket does not give back what was written to it")
    }

    async fn copy_pack(&self, from: &PackId, to: &PackId) -> anyhow::Result<()> {
        let size = *self.backup.packs.get(from).with_context(|| format!("{from} is missing"))?;
        let bytes = self.backup.bucket().get(&from.key(), Part::Suffix(size), CLASS).await?.bytes;
        self.bucket.put(&to.key(), vec![bytes], Condition::None, CLASS).await?;
        self.progress.add_copied(size as usize);
        Ok(())
    }

    /// Writes what must exist before the birth, as a host does for a create, and then the birth.
    async fn write_birth(
        &self,
        log: &Log,
        item: &Item,
        moved: Item,
        last: Option<&Record>,
        pools: &Lineage,
    ) -> anyhow::Result<Result<(), Fenced>> {
        let position = last.map(Record::next).unwrap_or_default();
        let (birth, request) = (self.birth(item, position, pools), self.request(item));
        self.fence.write_intent(&Intent { log: item.log.clone(), position }, CLASS).await?;
        // The replicas may have the row of a lost volume of this name, and no host's death would put
        // that in doubt. A row explains only one intent record, so a second has it looked up.
        if let Some(tombstone) = last.filter(|_| item.log.kind == Kind::Volume) {
            let intent = Intent { log: item.log.clone(), position: tombstone.position };
            self.fence.write_intent(&intent, CLASS).await?;
        }
        let origin = self.pools.origin(pools);
        if let Some(origin) = &origin {
            let is_open = || self.fence.is_open(origin, CLASS);
            if !self.fence.pin_checked_by(origin, &item.log, birth, CLASS, is_open).await? {
                self.pools.note_gone(pools);
                return Ok(Err(Fenced));
            }
        }
        let (mut state, mut epoch) = (moved.record.state, Epoch::default());
        match &mut state {
            State::Machine(machine) => {
                epoch = self.first_epoch(item, last);
                // A life that the fleet has seen end stays ended, and so do its tokens.
                let (life, is_free) = (machine.life(), last.and_then(Record::next_mark).is_none());
                let goes_on = is_free && Record::next_epoch(last) <= life.unmarked().0;
                (machine.kept_life, machine.mark) = (goes_on.then_some(life), None);
                machine.origin = origin;
                if let Some(volume) = item.volume() {
                    let holder = Holder { machine: item.log.name.clone(), birth };
                    match self.reserve_volume(&volume, item, holder, epoch).await {
                        Ok(Ok(reserved_in)) => epoch = epoch.max(reserved_in),
                        // The machine that another run has brought meanwhile may have written it.
                        Err(error) if log.tail_from(position, CLASS).await?.is_none() => {
                            return Err(error);
                        }
                        Ok(Err(Fenced)) | Err(_) => return Ok(Err(Fenced)),
                    }
                }
                self.renew(machine, birth, request, epoch);
            }
            State::Volume(volume) => {
                (volume.birth, volume.request, volume.origin) = (birth, request, origin)
            }
            State::Image(image) => {
                (image.birth, image.is_ready, image.parent) = (birth, false, origin)
            }
            _ => unreachable!("an item is a machine, a volume or an image"),
        }
        Ok(self.in_time(log.claim(last, epoch, state, CLASS)).await?.map(drop))
    }

    /// The epoch that a machine begins with. It is above all that its clients can have seen: of its original
    /// after the export, and of an earlier import of the same export.
    fn first_epoch(&self, item: &Item, last: Option<&Record>) -> Epoch {
        let age_s = self.bucket.unix_time_ms().saturating_sub(self.catalog.began_unix_ms) / 1000;
        let exported = item.record.epoch;
        let beyond = Epoch(exported.0.saturating_add(EPOCH_GAP + age_s).min(LAST_EPOCH_OF_A_GAP));
        beyond.max(exported.next()).max(Record::next_epoch(last))
    }

    /// Makes an exported machine into one that begins a new life.
    fn renew(&self, machine: &mut Machine, birth: Birth, request: RequestId, epoch: Epoch) {
        machine.birth = birth;
        let receipt = &mut machine.receipt;
        (receipt.request, receipt.epoch, receipt.parent_epoch) = (request, epoch, None);
        machine.checkpoints.iter_mut().for_each(|checkpoint| checkpoint.epoch = epoch);
        // Its timeout stands still in the backup, and then until a host takes it. Otherwise a
        // sandbox would be deleted as it arrived.
        let stopped_unix_ms = machine.imported_unix_ms().unwrap_or(self.catalog.began_unix_ms);
        let now_unix_ms = self.bucket.unix_time_ms();
        machine.move_timeout(stopped_unix_ms, now_unix_ms);
        machine.mark_imported(now_unix_ms);
        // Its clients may have written to it since the export. Nothing is ever written to a snapshot.
        let is_snapshot = matches!(machine.profile.purpose, Purpose::SnapshotOf(_));
        machine.went_back = (!is_snapshot).then(|| WentBack::at(now_unix_ms));
        machine.unbroken = None;
        // Its original may still be running, and would then have each scheduled job run twice.
        machine.awaits_first_call = machine.profile.wake_every_s > 0;
    }

    /// A claim is repeated until its outcome is certain, which may be never. To give one up is no
    /// worse than to be interrupted, so the rerun finds out.
    async fn in_time<T>(&self, claim: impl Future<Output = T>) -> anyhow::Result<T> {
        let outcome = self.env.timeout(CLAIM_TIMEOUT, claim).await.ok();
        outcome.with_context(|| format!("the bucket took no write to its log in {CLAIM_TIMEOUT:?}"))
    }

    /// Finds out at once, and with the store's own words, that the keys may not write.
    async fn check_writable(&self) -> anyhow::Result<()> {
        let key = format!("selftest/{:016x}", self.env.random());
        self.bucket.put(&key, vec!["import".into()], Condition::None, CLASS).await?;
        // An import seldom deletes, so its keys need not be allowed to.
        let _ = self.bucket.delete(&[key], CLASS).await;
        // Unless the store refuses this, every later write is read back.
        let _ = self.bucket.accepts_spoilt_uploads().await;
        Ok(())
    }

    /// Returns the epoch that the volume has been reserved in, perhaps by another run.
    async fn reserve_volume(
        &self,
        name: &LogName,
        machine: &Item,
        holder: Holder,
        epoch: Epoch,
    ) -> anyhow::Result<Result<Epoch, Fenced>> {
        let (last, volume) = self.untouched_volume(name, machine).await?;
        match &volume.holder {
            Some(held) if *held == holder => return Ok(Ok(last.epoch)),
            // Another run meant the same birth to pin another pool. It must not land without its volume.
            Some(held)
                if (&held.machine, held.birth.position)
                    == (&holder.machine, holder.birth.position) =>
            {
                let intent = Intent { log: machine.log.clone(), position: holder.birth.position };
                self.in_time(self.fence.abort_birth(&intent, CLASS)).await??;
                return Ok(Err(Fenced));
            }
            // Another run has gone on to a later birth, so the position of this one is taken.
            Some(held) if !self.is_over(held).await? => return Ok(Err(Fenced)),
            _ => {}
        }
        let state = State::Volume(Box::new(Volume { holder: Some(holder), ..volume }));
        let log = self.fence.log(name.clone());
        Ok(self.in_time(log.claim(Some(&last), epoch, state, CLASS)).await?.map(|_| epoch))
    }

    /// The end of the log of the volume that `machine` needs, if that is still as it was imported
    /// and no other machine has it.
    async fn untouched_volume(
        &self,
        name: &LogName,
        machine: &Item,
    ) -> anyhow::Result<(Record, Volume)> {
        let exported = &self.catalog.items[name];
        let last = self.fence.log(name.clone()).tail(CLASS).await?.map(|tail| tail.record);
        let is_untouched = |volume: &&Volume| {
            volume.request == self.request(exported)
                && exported.record.volume().is_some_and(|it| it.writes == volume.writes)
        };
        let volume = last.as_ref().and_then(Record::volume).filter(is_untouched).cloned();
        let (last, volume) = last.zip(volume).with_context(|| {
            format!("{name} has changed since it was imported. Delete it, and import both again")
        })?;
        if let Some(holder) = &volume.holder
            && !self.is_birth_of(machine, holder.birth)
        {
            ensure!(
                self.is_over(holder).await?,
                "{name} is attached to machine {}",
                holder.machine
            );
        }
        Ok((last, volume))
    }

    /// Whether the holder of a volume has been deleted, or can never be born.
    async fn is_over(&self, Holder { machine, birth }: &Holder) -> anyhow::Result<bool> {
        let outcome = self.fence.outcome_of(LogName::machine(machine), *birth, CLASS).await?;
        Ok(matches!(outcome, BirthOutcome::Over(_)))
    }

    // These three come out the same in every run, which is how a rerun knows its own work.

    fn request(&self, Item { log, record }: &Item) -> RequestId {
        RequestId(self.digest(&format!("request {log} {} {}", record.position, record.nonce)))
    }

    /// A pin stays for as long as its birth is on record, so births that pin different pools must differ.
    fn birth(&self, Item { log, record }: &Item, position: Position, pools: &Lineage) -> Birth {
        let digest = self.digest(&format!("birth {log} {} {position}", record.nonce));
        let of_pool = pools.pinned().map_or(0, |(_, birth)| birth.nonce % (1 << POOL_BITS));
        Birth { position, nonce: u64::from_le_bytes(digest) ^ of_pool }
    }

    fn is_birth_of(&self, item: &Item, birth: Birth) -> bool {
        let alone = self.birth(item, birth.position, &Lineage::default());
        alone.nonce >> POOL_BITS == birth.nonce >> POOL_BITS
    }

    /// Side packs that had consecutive tags keep them, because a manifest stores those compactly.
    fn tag(&self, item: &Item, pack @ PackId { log, position, side }: &PackId) -> u64 {
        let first = u64::from_le_bytes(self.digest(&format!("pack {log} {position}")));
        let tag = first.wrapping_add(side.unwrap_or(0));
        if item.is_spared(pack) { roost_fence::usage::uncounted_tag(tag) } else { tag }
    }

    fn digest<const BYTES: usize>(&self, text: &str) -> [u8; BYTES] {
        let hash = blake3::hash(format!("{} {text}", self.backup.fleet_id).as_bytes());
        *hash.as_bytes().first_chunk().expect("a hash is longer than any digest")
    }
}

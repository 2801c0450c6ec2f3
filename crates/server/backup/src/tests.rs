//! Exports and imports in virtual time, between stores in memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roost_fence::Fence;
use roost_fence::index::Intent;
use roost_fence::record::{
    Birth, Checkpoint, DeviceState, Holder, Machine, Receipt, Record, RequestId, Resume, Snapshot,
    State, Volume,
};
use roost_store::fake::{FakeBackend, Fault, Leg, Verb};
use roost_store::{Backend, MemoryBackend, StoreError};
use roost_types::{
    Env, Epoch, FleetFormat, LogName, Position, Profile, Purpose, Settings, TokioTimeRuntime,
};

use crate::backup::{Backup, Notes, Place};
use crate::tuning::CLASS;
use crate::{export, import};

mod histories;
mod losses;
mod sharing;

const HOUR_MS: u64 = 3_600_000;

/// One process's way to a store.
struct Store(FakeBackend);

impl std::ops::Deref for Store {
    type Target = FakeBackend;
    fn deref(&self) -> &FakeBackend {
        &self.0
    }
}

fn stores<const N: usize>() -> [Store; N] {
    let env = Env::new(TokioTimeRuntime::seeded(1));
    [(); N].map(|()| Store::new(&env, &MemoryBackend::default()))
}

fn vole() -> LogName {
    LogName::machine(&"vole".parse().unwrap())
}

fn data() -> LogName {
    LogName::volume(&"data".parse().unwrap())
}

impl Store {
    fn new(env: &Env, objects: &MemoryBackend) -> Self {
        let store = FakeBackend::new(env, objects);
        store.behaviour().clock_ahead_ms = Some(0);
        Self(store)
    }

    /// The writes whose keys hold this text are answered after this long.
    fn answer_writes_late(&self, text: &'static str, delay: Duration) {
        self.set_latency(move |leg, verb, key| match (leg, verb) {
            (Leg::Back { is_ok: true }, Verb::Put) if key.contains(text) => delay,
            _ => Duration::ZERO,
        });
    }

    fn fence(&self) -> Fence {
        Fence::new(self.env.clone(), self.bucket())
    }

    /// Founds a fleet that has the machine `vole` with the volume `data`.
    async fn found(&self, settings: Settings, profile: Profile) {
        self.found_with_saved(settings, profile, Snapshot::default()).await;
    }

    async fn found_with_saved(&self, settings: Settings, profile: Profile, saved: Snapshot) {
        let fence = self.fence();
        fence.join_fleet(|_| Vec::new()).await.unwrap();
        let (position, request, epoch) = (Position::default(), RequestId([0; 16]), Epoch(1));
        let (birth, host) = (Birth { position, nonce: 1 }, "host".parse().unwrap());
        let checkpoint =
            saved.resume.is_some().then(|| Checkpoint::new("c".into(), 0, epoch, saved.clone()));
        let machine = Machine::new(
            birth,
            Receipt { request, epoch, host, parent_epoch: None, settings: None },
            None,
            Settings { volume: Some(data().name), ..settings },
            profile.into(),
            saved,
            Vec::from_iter(checkpoint),
            Vec::new(),
            None,
        );
        let holder = Some(Holder { machine: vole().name, birth });
        let volume = Volume::new(birth, request, 16, holder, Default::default(), 0);
        for (log, state) in
            [(vole(), State::Machine(machine.into())), (data(), State::Volume(volume.into()))]
        {
            fence.write_intent(&Intent { log: log.clone(), position }, CLASS).await.unwrap();
            fence.log(log).claim(None, epoch, state, CLASS).await.unwrap();
        }
    }

    async fn export(&self, to: Place) -> anyhow::Result<()> {
        let source = export::Source::open(&self.env, self.bucket(), BTreeSet::new()).await?;
        source.export(&Backup::open_for(to, &source.fleet_id).await?).await
    }

    async fn import(&self, from: &Store) -> anyhow::Result<()> {
        let backup = Backup::open(Place::Bucket(from.bucket())).await?;
        let catalog = backup.catalog(1).await?;
        let items = catalog.choose(&BTreeSet::new())?;
        let documents = backup.documents(&catalog).await?.unwrap();
        import::run(&self.env, self.bucket(), &backup, &catalog, &items, &documents).await
    }

    async fn last(&self, log: LogName) -> Record {
        self.fence().log(log).tail(CLASS).await.unwrap().unwrap().record
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_that_stalled_leaves_a_volume_with_the_machine_that_another_run_brought() {
    let [fleet, backup, empty] = stores();
    fleet.found(Settings::default(), Profile::default()).await;
    fleet.export(Place::Bucket(backup.bucket())).await.unwrap();

    let stalled = Store::new(&empty.env, &empty.objects);
    stalled.answer_writes_late("machine.vole.", Duration::from_secs(2));
    let meanwhile = async {
        empty.env.sleep(Duration::from_secs(1)).await;
        let intent = Intent { log: vole(), position: Position::default() };
        empty.fence().abort_birth(&intent, CLASS).await.unwrap();
        empty.import(&backup).await
    };
    tokio::try_join!(stalled.import(&backup), meanwhile).unwrap();
    let holder = empty.last(data()).await.volume().unwrap().holder.clone().unwrap();
    assert_eq!(Some(holder.birth), empty.last(vole()).await.birth());
}

#[tokio::test(start_paused = true)]
async fn a_sandbox_keeps_its_time_left_whatever_the_clocks_say() {
    for (fleet_ahead_ms, empty_ahead_ms) in [(HOUR_MS, 0), (0, HOUR_MS)] {
        let [fleet, backup, empty] = stores();
        fleet.behaviour().clock_ahead_ms = Some(fleet_ahead_ms);
        empty.behaviour().clock_ahead_ms = Some(empty_ahead_ms);
        let timeout_unix_ms = fleet.last_date_unix_ms().map(|now| now + 40_000);
        fleet.found(Settings::default(), Profile { timeout_unix_ms, ..Profile::default() }).await;
        fleet.export(Place::Bucket(backup.bucket())).await.unwrap();

        empty.env.sleep(Duration::from_secs(600)).await;
        empty.import(&backup).await.unwrap();
        let timeout = empty.last(vole()).await.machine().unwrap().profile.timeout_unix_ms.unwrap();
        let error_ms = timeout.abs_diff(empty.last_date_unix_ms().unwrap() + 40_000);
        assert!(error_ms <= 2000, "it is out by {error_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_writes_nothing_if_a_machine_has_what_the_api_would_refuse() {
    let ports = Settings { public_ports: (1..=1000).collect(), ..Settings::default() };
    let service = Profile { service: Some("x".repeat(5000)), ..Profile::default() };
    for (settings, profile, why) in
        [(ports, Profile::default(), "public_ports"), (Settings::default(), service, "service")]
    {
        let [fleet, backup, empty] = stores();
        fleet.found(settings, profile).await;
        fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
        let error = empty.import(&backup).await.unwrap_err();
        assert!(error.to_string().contains(why), "{error}");
        assert_eq!(empty.objects.contents(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_whose_catalog_is_slow_to_be_written_succeeds_once() {
    for is_file in [true, false] {
        let [fleet, backup] = stores();
        backup.answer_writes_late("exports/", Duration::from_secs(600));
        fleet.found(Settings::default(), Profile::default()).await;
        let began = fleet.env.now();
        let place = match is_file {
            true => Place::File(backup.bucket(), Arc::new(backup.clone())),
            false => Place::Bucket(backup.bucket()),
        };
        fleet.export(place).await.unwrap();
        assert_eq!(backup.list("exports/", None).await.unwrap().objects.len(), 1);
        // What a file shows may not be on its disk yet, so only the write's own answer will do.
        assert!(!is_file || fleet.env.now() - began >= Duration::from_secs(600));
    }
}

#[tokio::test(start_paused = true)]
async fn two_exports_with_the_same_catalog_get_a_number_each() {
    let [backup] = stores();
    let open = async || Backup::open_for(Place::Bucket(backup.bucket()), "fleet").await.unwrap();
    let (first, second) = (open().await, open().await);
    assert_eq!(
        first
            .add_export(HOUR_MS, &[], &Default::default(), &Default::default(), FleetFormat::NEWEST)
            .await
            .unwrap(),
        1
    );
    assert_eq!(
        second
            .add_export(HOUR_MS, &[], &Default::default(), &Default::default(), FleetFormat::NEWEST)
            .await
            .unwrap(),
        2
    );
}

#[tokio::test(start_paused = true)]
async fn an_export_that_repeats_a_write_takes_no_equal_catalog_or_notes_for_its_own() {
    let [backup] = stores();
    let open = async || Backup::open_for(Place::Bucket(backup.bucket()), "fleet").await.unwrap();
    let (first, second) = (open().await, open().await);
    let notes = Notes { left_out: vec![vole()], ..Notes::default() };
    assert_eq!(
        first
            .add_export(HOUR_MS, &[], &Default::default(), &notes, FleetFormat::NEWEST)
            .await
            .unwrap(),
        1
    );

    backup.set_fault(Fault::LosesOneAnswer, |verb, key| {
        verb == Verb::Put && key.starts_with("exports/")
    });
    let notes = Notes::default();
    assert_eq!(
        second
            .add_export(HOUR_MS, &[], &Default::default(), &notes, FleetFormat::NEWEST)
            .await
            .unwrap(),
        2
    );
    assert_eq!(open().await.catalog(2).await.unwrap().notes.unwrap().left_out, []);
}

#[tokio::test(start_paused = true)]
async fn an_imported_guest_still_owes_its_sync_in_a_fleet_of_either_format() {
    for format in [FleetFormat::OLDEST, FleetFormat::NEWEST] {
        let [fleet, backup, mut empty] = stores();
        let (settings, state) = (Settings::default(), DeviceState::Inline("devices".into()));
        let resume = Resume { is_unsynced: true, ..Resume::new(state, 0, settings.shape()) };
        let saved = Snapshot { resume: Some(resume), ..Snapshot::default() };
        fleet.found_with_saved(settings, Profile::default(), saved).await;
        fleet.export(Place::Bucket(backup.bucket())).await.unwrap();

        empty.0.env = empty.0.env.with_max_format(format);
        empty.import(&backup).await.unwrap();
        let machine = empty.last(vole()).await.machine().unwrap().clone();
        for snapshot in [&machine.saved, &machine.checkpoints[0].snapshot] {
            assert!(snapshot.resume.as_ref().unwrap().is_unsynced);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_has_noted_every_birth_in_the_index_when_it_returns() {
    let [fleet, backup, empty] = stores();
    fleet.found(Settings::default(), Profile::default()).await;
    fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
    empty.import(&backup).await.unwrap();
    let index = empty.objects.list("index/", None).await.unwrap().objects;
    for log in [vole(), data()] {
        let position = empty.last(log.clone()).await.birth().unwrap().position;
        let key = Intent { log, position }.key();
        assert!(index.iter().any(|intent| intent.key == key && intent.size > 0), "{index:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sandbox_that_no_host_has_taken_since_its_import_is_exported_with_its_time_left() {
    let [fleet, backup, second, later_backup, third] = stores();
    let timeout_unix_ms = fleet.last_date_unix_ms().map(|now| now + 40_000);
    fleet.found(Settings::default(), Profile { timeout_unix_ms, ..Profile::default() }).await;
    fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
    second.import(&backup).await.unwrap();

    second.env.sleep(Duration::from_secs(600)).await;
    second.export(Place::Bucket(later_backup.bucket())).await.unwrap();
    third.import(&later_backup).await.unwrap();
    let timeout = third.last(vole()).await.machine().unwrap().profile.timeout_unix_ms.unwrap();
    let error_ms = timeout.abs_diff(third.last_date_unix_ms().unwrap() + 40_000);
    assert!(error_ms <= 2000, "it is out by {error_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn an_import_whose_writes_are_denied_ends_and_a_rerun_finishes_it() {
    for (denied, limit_s) in [("", 60), ("volumes/", 300), ("machines/", 300)] {
        let [fleet, backup, empty] = stores();
        fleet.found(Settings::default(), Profile::default()).await;
        fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
        empty.fence().join_fleet(|_| Vec::new()).await.unwrap();

        let read_only = Store::new(&empty.env, &empty.objects);
        let fault = Fault::Answers(StoreError::Unreachable("access denied".into()));
        read_only.set_fault(fault, move |verb, key| verb == Verb::Put && key.starts_with(denied));
        let ended = empty.env.timeout(Duration::from_secs(limit_s), read_only.import(&backup));
        ended.await.expect("it has not ended").unwrap_err();
        empty.import(&backup).await.unwrap();
        assert!(empty.last(vole()).await.machine().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn an_imported_sandbox_still_names_its_snapshot_in_a_fleet_of_either_format() {
    let purpose = Purpose::SandboxFrom("snapshot".parse().unwrap());
    for format in [FleetFormat::OLDEST, FleetFormat::NEWEST] {
        let [fleet, backup, mut empty] = stores();
        let profile = Profile { purpose: purpose.clone(), ..Profile::default() };
        fleet.found(Settings::default(), profile).await;
        fleet.export(Place::Bucket(backup.bucket())).await.unwrap();

        empty.0.env = empty.0.env.with_max_format(format);
        empty.import(&backup).await.unwrap();
        assert_eq!(empty.last(vole()).await.machine().unwrap().profile.purpose, purpose);
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_waits_for_an_image_that_is_being_replaced_and_fails_if_that_never_ends() {
    let [fleet, backup] = stores();
    fleet.found(Settings::default(), Profile::default()).await;
    let (fence, app) = (fleet.fence(), LogName::image(&"app".parse().unwrap()));
    let intent = Intent { log: app.clone(), position: Position::default() };
    fence.write_intent(&intent, CLASS).await.unwrap();
    fence.mark_name_moving(&app.name, true).await.unwrap();
    let export = || fleet.export(Place::Bucket(backup.bucket()));
    let error = export().await.unwrap_err().to_string();
    assert!(error.contains("image app is being replaced"), "{error}");

    let finish = async {
        fleet.env.sleep(Duration::from_secs(3)).await;
        fence.mark_name_moving(&app.name, false).await.unwrap();
    };
    futures::join!(export(), finish).0.unwrap();
}

/// L1891.
#[tokio::test(start_paused = true)]
async fn a_fleet_that_an_import_founds_has_the_processors_on_which_its_memory_was_saved() {
    for models in [None, Some(vec!["a1".to_owned(), "b1".to_owned()])] {
        let [fleet, backup, empty] = stores();
        fleet.fence().join_or_found(|_| Vec::new(), models.as_deref()).await.unwrap();
        fleet.found(Settings::default(), Profile::default()).await;
        fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
        empty.import(&backup).await.unwrap();
        assert_eq!(empty.fence().read_fleet(CLASS).await.unwrap().unwrap().cpu_models, models);
    }
}

//! What an export or an import cannot carry, it says.

use roost_fence::data_keys::{self, WrappedKey};
use roost_fence::image::HIDDEN;
use roost_fence::lease::{Lease, RideOut, TERM};
use roost_fence::record::Share;
use roost_store::{Condition, Part};
use roost_types::Encrypted;

use super::*;

fn wrapped(salt: &str, wrap: &str) -> WrappedKey {
    WrappedKey { id: 0, salt: salt.into(), wraps: vec![wrap.into()] }
}

impl Store {
    async fn found_with_a_key(&self) {
        let mut profile = Profile::default();
        let variable = ("KEY".to_owned(), Encrypted(vec![0; 40].into()));
        profile.encrypted_environment = [variable].into();
        self.found(Settings::default(), profile).await;
        self.set_key(wrapped("first", "old")).await;
    }

    async fn set_key(&self, key: WrappedKey) {
        self.objects.delete(&[data_keys::KEY.into()]).await.unwrap();
        self.fence().import_keys(&[key]).await.unwrap();
    }

    async fn keys(&self) -> Vec<WrappedKey> {
        let mut keys = self.fence().read_keys(CLASS).await.unwrap().0.keys;
        keys.sort_by_key(|key| key.salt.clone());
        keys
    }

    async fn export_to(&self, backup: &Store) -> anyhow::Result<()> {
        self.env.sleep(Duration::from_secs(5)).await;
        self.export(Place::Bucket(backup.bucket())).await
    }

    async fn key_problems(&self, export: u64) -> Vec<String> {
        let backup = Backup::open(Place::Bucket(self.bucket())).await.unwrap();
        let catalog = backup.catalog(export).await.unwrap();
        let items = Vec::from_iter(catalog.items.values());
        crate::keys::check(&backup, &catalog, &crate::keys::users(&items, &Default::default()))
            .await
            .unwrap()
    }

    pub(super) async fn lease(&self) -> Lease {
        let (host, address) = ("host".parse().unwrap(), ([127, 0, 0, 1], 1).into());
        self.fence().acquire_lease(host, address, RideOut::new(Some(TERM), false), || ()).await
    }

    async fn delete_machine(&self, log: LogName) {
        let last = self.last(log.clone()).await;
        let tombstone = State::Tombstone(last.tombstone());
        let (fence, lease) = (self.fence(), self.lease().await);
        let vacancy = fence.vacancy(&last, &lease, CLASS).await.unwrap().unwrap();
        fence.log(log).take_over(vacancy, tombstone, CLASS).await.unwrap();
    }

    pub(super) async fn give_birth(&self, log: LogName, state: State) {
        let intent = Intent { log: log.clone(), position: Position::default() };
        self.fence().write_intent(&intent, CLASS).await.unwrap();
        self.fence().log(log).claim(None, Epoch(1), state, CLASS).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_import_adds_every_wrap_of_a_key_under_its_own_salt_though_the_fleet_has_the_key() {
    let [fleet, backup, standby] = stores();
    fleet.found_with_a_key().await;
    fleet.export_to(&backup).await.unwrap();
    standby.import(&backup).await.unwrap();
    fleet.set_key(wrapped("second", "new")).await;
    fleet.export_to(&backup).await.unwrap();
    standby.import(&backup).await.unwrap();
    assert_eq!(standby.keys().await, [wrapped("first", "old"), wrapped("second", "new")]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_key_in_a_backup_is_named_and_the_next_export_mends_it() {
    for is_deleted in [false, true] {
        let [fleet, backup, empty] = stores();
        fleet.found_with_a_key().await;
        fleet.export_to(&backup).await.unwrap();
        let key = backup.list("keys/", None).await.unwrap().objects.remove(0).key;
        let mut bytes = backup.get(&key, Part::Whole).await.unwrap().bytes.to_vec();
        *bytes.iter_mut().rev().nth(4).unwrap() ^= 1;
        backup.put(&key, vec![bytes.into()], Condition::None).await.unwrap();
        if is_deleted {
            backup.delete(std::slice::from_ref(&key)).await.unwrap();
        }
        assert!(backup.key_problems(1).await[0].contains(&key));
        assert!(empty.import(&backup).await.unwrap_err().to_string().contains(&key));

        fleet.export_to(&backup).await.unwrap();
        empty.import(&backup).await.unwrap();
        assert_eq!(empty.keys().await, fleet.keys().await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_has_a_machine_whose_key_is_lost_and_fails_with_its_name() {
    let [fleet, backup] = stores();
    fleet.found_with_a_key().await;
    fleet.delete(&[data_keys::KEY.into()]).await.unwrap();
    let error = fleet.export_to(&backup).await.unwrap_err().to_string();
    assert!(error.contains("vole") && error.contains(data_keys::KEY), "{error}");
    assert!(backup.key_problems(1).await[0].contains("vole"));
}

#[tokio::test(start_paused = true)]
async fn an_export_has_the_fork_of_a_machine_that_is_deleted_before_its_turn_or_else_fails() {
    for chosen in [BTreeSet::new(), [vole()].into()] {
        let [fleet, backup] = stores();
        fleet.found(Settings::default(), Profile::default()).await;
        let source =
            export::Source::open(&fleet.env, fleet.bucket(), chosen.clone()).await.unwrap();
        let mut fork = fleet.last(vole()).await.machine().unwrap().clone();
        fork.settings.volume = None;
        let shrew = LogName::machine(&"shrew".parse().unwrap());
        fleet.give_birth(shrew.clone(), State::Machine(fork.into())).await;
        fleet.delete_machine(vole()).await;

        let open = async || Backup::open_for(Place::Bucket(backup.bucket()), "it").await.unwrap();
        match source.export(&open().await).await {
            Ok(()) => assert!(open().await.catalog(1).await.unwrap().items.contains_key(&shrew)),
            Err(error) => assert!(!chosen.is_empty() && error.to_string().contains("vole")),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_export_fails_if_forks_outrun_it_but_not_if_machines_only_come_and_go_or_builds_end() {
    for (are_forked, are_builds) in [(true, false), (false, false), (true, true)] {
        let ([backup], objects) = (stores(), MemoryBackend::default());
        let [fleet, slow] = [(); 2].map(|()| Store::new(&backup.env, &objects));
        fleet.found(Settings::default(), Profile::default()).await;
        slow.set_latency(|_, _, _| Duration::from_millis(100));
        let mut tombstone = fleet.last(vole()).await.tombstone();
        let share =
            Share { id: Position::default(), open: false, packs: Vec::new(), inherits: true };
        tombstone.shares.extend(are_forked.then_some(share));
        let churn = async {
            for step in 0..u32::MAX {
                let log = match are_builds {
                    true => LogName::image(&format!("{HIDDEN}step-{step}").parse().unwrap()),
                    false => LogName::machine(&format!("step-{step}").parse().unwrap()),
                };
                fleet.give_birth(log, State::Tombstone(tombstone.clone())).await;
                fleet.env.sleep(Duration::from_millis(100)).await;
            }
        };
        let exported = tokio::select! {
            () = churn => unreachable!(),
            exported = slow.export_to(&backup) => exported,
        };
        assert_eq!(exported.is_err(), are_forked && !are_builds, "{exported:?}");
        let backup = Backup::open(Place::Bucket(backup.bucket())).await.unwrap();
        let left_out = backup.catalog(1).await.unwrap().notes.unwrap().left_out;
        assert_eq!(left_out.is_empty(), exported.is_ok());
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_records_what_an_export_has_left_out() {
    let [fleet, backup] = stores();
    fleet.found(Settings::default(), Profile::default()).await;
    let entry = fleet.list("machines/", None).await.unwrap().objects.remove(0).key;
    fleet.put(&entry, vec!["junk".into()], Condition::None).await.unwrap();
    fleet.export_to(&backup).await.unwrap_err();
    let backup = Backup::open(Place::Bucket(backup.bucket())).await.unwrap();
    assert_eq!(backup.catalog(1).await.unwrap().notes.unwrap().left_out, [vole()]);
}

#[tokio::test(start_paused = true)]
async fn no_import_gives_an_image_and_a_snapshot_one_name() {
    let [with_snapshot, with_image, first, second] = stores();
    let profile = Profile { purpose: Purpose::SnapshotOf(data().name), ..Profile::default() };
    with_snapshot.found(Settings::default(), profile).await;
    with_image.fence().join_fleet(|_| Vec::new()).await.unwrap();
    let (birth, shape) =
        (Birth { position: Position::default(), nonce: 1 }, Settings::default().shape());
    let image = roost_fence::record::Image::new(birth, shape, Snapshot::default(), true);
    with_image.give_birth(LogName::image(&vole().name), State::Image(image.into())).await;
    for (from, backup, to) in
        [(&with_snapshot, &first, &with_image), (&with_image, &second, &with_snapshot)]
    {
        from.export_to(backup).await.unwrap();
        let error = to.import(backup).await.unwrap_err().to_string();
        assert!(error.contains("cannot share a name"), "{error}");
    }
}

#[test]
fn an_image_is_chosen_by_its_title_or_by_what_it_is_stored_under() {
    let name = roost_image::Title::parse("my_app:v1").unwrap().name();
    let chosen = |text: &str| crate::log_name(text).unwrap().name.to_string();
    assert_eq!(chosen("image/my_app:v1"), chosen(&format!("image/{name}")));
    assert_eq!(chosen("image/acme__my_app:v1"), format!("acme__{name}"));
}

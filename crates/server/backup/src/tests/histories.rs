//! What an export has of a machine that is in use, and what an import says of its past.

use roost_chunks::{Manifest, PackId};
use roost_fence::log::Writer;
use roost_fence::project::{Project, Stage};
use roost_fence::record::Token;
use roost_types::Name;

use super::*;
use crate::documents::Documents;

/// Stands for the owner of `vole` and its volume.
struct Owner {
    machine: Writer,
    volume: Writer,
}

impl Owner {
    async fn take(fleet: &Store) -> Self {
        let (fence, last) = (fleet.fence(), fleet.last(vole()).await);
        let lease = fleet.lease().await;
        let vacancy = fence.vacancy(&last, &lease, CLASS).await.unwrap().unwrap();
        let machine = fence.log(vole()).take_over(vacancy, last.state.clone(), CLASS).await;
        let (last, log) = (fleet.last(data()).await, fence.log(data()));
        let volume = log.claim(Some(&last), Epoch(2), last.state.clone(), CLASS).await;
        Self { machine: machine.unwrap(), volume: volume.unwrap() }
    }

    async fn change(&mut self, change: impl FnOnce(&mut Machine)) {
        let mut machine = self.machine.last().machine().unwrap().clone();
        change(&mut machine);
        let state = State::Machine(machine.into());
        self.machine.append(Vec::new(), Epoch(2), state, CLASS).await.unwrap();
    }

    /// Returns how many writes the volume has had.
    async fn write(&mut self) -> u64 {
        let mut volume = self.volume.last().volume().unwrap().clone();
        volume.writes += 1;
        let (writes, state) = (volume.writes, State::Volume(volume.into()));
        self.volume.append(Vec::new(), Epoch(2), state, CLASS).await.unwrap();
        writes
    }
}

fn saved_after(volume_writes: u64) -> Snapshot {
    let devices = DeviceState::Inline("devices".into());
    let resume = Resume::new(devices, volume_writes, Settings::default().shape());
    Snapshot { resume: Some(resume), ..Snapshot::default() }
}

impl Store {
    /// Exports through a link on which each listing of the volume takes a second.
    async fn export_slowly(&self, backup: &Store) {
        let slow = Store::new(&self.env, &self.objects);
        slow.set_latency(|leg, verb, key| match (leg, verb) {
            (Leg::Out, Verb::List) if key.contains("volumes/data") => Duration::from_secs(1),
            _ => Duration::ZERO,
        });
        slow.export(Place::Bucket(backup.bucket())).await.unwrap();
    }

    async fn make_project(&self) {
        let project = Project {
            request: RequestId([7; 16]),
            revision: 0,
            stage: Stage::Open,
            delete_mark: None,
            quotas: Default::default(),
            machines: [].into(),
            volumes: [].into(),
            freed_unix_ms: 0,
            made_in: None,
        };
        self.fence().project(&name("team"), CLASS).write(project, None).await.unwrap();
    }

    async fn make_token(&self, id: &Name, machines: &[&str]) {
        let machines = machines.iter().copied().map(name).collect();
        let birth = Birth { position: Position::default(), nonce: 1 };
        let token = State::Token(Token::new(birth, machines, u64::MAX).into());
        self.give_birth(LogName::token(id), token).await;
    }

    async fn has_token(&self, id: &Name) -> bool {
        self.fence().log(LogName::token(id)).tail(CLASS).await.unwrap().is_some()
    }
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

/// L3180.
#[tokio::test(start_paused = true)]
async fn a_machine_that_is_used_while_its_volume_is_read_is_exported_as_of_one_instant() {
    let [fleet, backup, empty] = stores();
    fleet.found_with_saved(Settings::default(), Profile::default(), saved_after(0)).await;
    let mut owner = Owner::take(&fleet).await;
    let use_it = async {
        fleet.env.sleep(Duration::from_millis(500)).await;
        let saved = saved_after(owner.write().await);
        owner.change(|machine| machine.saved = saved).await;
    };
    tokio::join!(fleet.export_slowly(&backup), use_it);
    empty.import(&backup).await.unwrap();
    assert_eq!(empty.last(data()).await.volume().unwrap().writes, 1);
    assert_eq!(empty.last(vole()).await.machine().unwrap().saved, saved_after(1));
}

#[tokio::test(start_paused = true)]
async fn an_export_ends_though_both_logs_never_rest_if_only_one_changes_what_is_exported() {
    let [fleet, backup, empty] = stores();
    fleet.found(Settings::default(), Profile::default()).await;
    let mut owner = Owner::take(&fleet).await;
    let work = async {
        loop {
            fleet.env.sleep(Duration::from_millis(300)).await;
            let side = Some(owner.write().await);
            let pack = PackId { log: vole(), position: owner.machine.last().next(), side };
            owner.change(|machine| machine.saved.staged = Manifest::naming([pack])).await;
        }
    };
    tokio::select! {
        () = fleet.export_slowly(&backup) => {}
        _ = work => {}
    }
    empty.import(&backup).await.unwrap();
    assert!(empty.last(data()).await.volume().unwrap().writes > 0);
}

/// W3181.
#[tokio::test(start_paused = true)]
async fn a_project_that_the_same_request_made_in_another_fleet_gets_none_of_its_tokens() {
    let [fleet, backup, other, restored] = stores();
    let token = name("abc").within(Some(&name("team")));
    for it in [&fleet, &other] {
        it.fence().join_fleet(|_| Vec::new()).await.unwrap();
        it.make_project().await;
    }
    fleet.make_token(&token, &[]).await;
    fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
    other.import(&backup).await.unwrap();
    assert!(!other.has_token(&token).await);

    // A project is still known in a fleet that it was restored to, and when it comes back from there.
    restored.import(&backup).await.unwrap();
    assert!(restored.has_token(&token).await);
    let ([later_backup], later) = (stores(), name("def").within(Some(&name("team"))));
    restored.make_token(&later, &[]).await;
    restored.export(Place::Bucket(later_backup.bucket())).await.unwrap();
    for (it, is_same) in [(&fleet, true), (&other, false)] {
        it.import(&later_backup).await.unwrap();
        assert_eq!(it.has_token(&later).await, is_same);
    }
}

/// W3182 and W3189.
#[tokio::test(start_paused = true)]
async fn an_imported_machine_has_its_life_and_a_later_epoch_than_any_client_saw_and_has_gone_back()
{
    let [fleet, backup, first, second] = stores();
    fleet.found(Settings::default(), Profile::default()).await;
    fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
    let life = fleet.last(vole()).await.machine().unwrap().life();
    // The original goes on through many epochs, and so does its first import.
    let mut seen = Epoch(100_000);
    for restored in [first, second] {
        restored.env.sleep(Duration::from_secs(600)).await;
        restored.import(&backup).await.unwrap();
        let record = restored.last(vole()).await;
        let machine = record.machine().unwrap();
        assert!(record.unbroken_since() > seen, "{record:?}");
        assert!(machine.went_back.is_some_and(|it| it.is_news(u64::MAX)));
        assert_eq!(machine.life(), life);
        seen = Epoch(record.epoch.0 + 100);
    }
}

#[tokio::test(start_paused = true)]
async fn an_imported_snapshot_has_not_gone_back() {
    let [fleet, backup, empty] = stores();
    let profile = Profile { purpose: Purpose::SnapshotOf(name("mole")), ..Profile::default() };
    fleet.found(Settings::default(), profile).await;
    fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
    empty.import(&backup).await.unwrap();
    assert_eq!(empty.last(vole()).await.machine().unwrap().went_back, None);
}

/// W3191.
#[tokio::test(start_paused = true)]
async fn an_export_names_a_token_that_one_of_its_machines_loses() {
    let [fleet, backup] = stores();
    fleet.found(Settings::default(), Profile::default()).await;
    for (id, machines) in [("a", &["vole"][..]), ("b", &["vole", "mole"]), ("c", &["mole"])] {
        fleet.make_token(&name(id), machines).await;
    }
    fleet.export(Place::Bucket(backup.bucket())).await.unwrap();
    let backup = Backup::open(Place::Bucket(backup.bucket())).await.unwrap();
    let documents: Documents =
        backup.documents(&backup.catalog(1).await.unwrap()).await.unwrap().unwrap();
    let [line] = &documents.stray_tokens[..] else { panic!("{:?}", documents.stray_tokens) };
    assert!(["token b ", "machine mole", "machine vole"].iter().all(|it| line.contains(it)));
}

//! The fleet record: who is admitted, and when the format rises.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use roost_fence::fleet::{FleetError, FleetMember, KEY, Raise};
use roost_fence::lease::{Layout, Lease, LeaseState};
use roost_fence::{Fence, FenceError};
use roost_store::fake::{FakeBackend, Fault, Leg, Verb};
use roost_store::{Backend, Class, Condition, MemoryBackend, Part, StoreError};
use roost_types::{Env, Epoch, FleetFormat, IncarnationId, LogName, Position, TokioTimeRuntime};
use serde_json::{Value, json};

const OLD: FleetFormat = FleetFormat::OLDEST;
const NEW: FleetFormat = OLD.next();

/// Delays each call and each answer by chance, so that hosts' calls interleave in many orders.
fn distant(store: &MemoryBackend, seed: u64, max: FleetFormat) -> (FakeBackend, Fence) {
    let env = Env::new(TokioTimeRuntime::seeded(seed)).with_max_format(max);
    let link = FakeBackend::new(&env, store);
    let fence = Fence::new(env.clone(), link.bucket());
    link.set_latency(move |leg, _, _| match leg {
        Leg::Out => Duration::ZERO,
        Leg::Work | Leg::Back { .. } => Duration::from_millis(1 << (env.random() % 8)),
    });
    (link, fence)
}

fn process(store: &MemoryBackend, seed: u64, max: FleetFormat) -> (Env, Fence) {
    let (link, fence) = distant(store, seed, max);
    (link.env, fence)
}

/// Each character is a key.
async fn join(fence: &Fence, keys: &str) -> Result<FleetMember, FleetError> {
    fence.join_fleet(|_| keys.chars().map(String::from).collect()).await
}

async fn take_lease(fence: &Fence, member: &FleetMember) -> Result<Lease, FleetError> {
    let name = "host".parse().expect("a good name");
    let ride_out = roost_fence::lease::RideOut::new(Some(Duration::ZERO), false);
    let acquire = fence.acquire_lease(name, ([127, 0, 0, 1], 1).into(), ride_out, || ());
    tokio::select! {
        biased;
        lease = member.take_lease(acquire) => Ok(lease),
        refusal = member.refusal() => Err(refusal),
    }
}

#[tokio::test(start_paused = true)]
async fn the_format_never_rises_over_an_old_host_that_is_just_starting() {
    let (mut admitted, mut refused) = (0, 0);
    for seed in 0..400 {
        let store = MemoryBackend::default();
        let (old_env, old) = process(&store, 2 * seed, OLD);
        let (new_env, new) = process(&store, 2 * seed + 1, NEW);
        let (old_member, new_member) = (join(&old, "k").await, join(&new, "k").await);
        let (old_member, new_member) = (old_member.unwrap(), new_member.unwrap());
        let start = async {
            old_env.sleep(Duration::from_millis(seed)).await;
            take_lease(&old, &old_member).await
        };
        let (lease, _) = tokio::join!(start, new_member.raise_format(&[], |_| false));
        let format = new.read_fleet(Class::Waiting).await.unwrap().unwrap().format;
        assert_eq!(new_env.formats().current(), format);
        match lease {
            Ok(lease) => {
                admitted += 1;
                assert_eq!(format, OLD, "seed {seed}");
                assert!(matches!(
                    new_member.raise_format(&[], |_| false).await,
                    Ok(Raise::HeldBackBy(_))
                ));
                lease.resign().await;
            }
            Err(refusal) => {
                refused += 1;
                assert_eq!(refusal, FleetError::FormatTooNew { fleet: NEW, max: OLD });
            }
        }
        // Either way the old host has left no lease that holds the fleet back.
        assert_eq!(new_member.raise_format(&[], |_| false).await, Ok(Raise::Reached(NEW)));
        [old_env, new_env].iter().for_each(Env::cancel);
    }
    assert!(admitted > 50 && refused > 50, "{admitted} were admitted and {refused} refused");
}

#[tokio::test(start_paused = true)]
async fn a_key_is_rotated_in_three_passes_and_none_can_be_skipped() {
    let (_, fence) = process(&MemoryBackend::default(), 1, NEW);
    let (other, skipped) = (Some(FleetError::OtherKey), Some(FleetError::SkippedPass));
    // A tool with no key founds the fleet, and may come at any time. Within a pass a host that has
    // not had its turn may restart.
    let starts = [
        ("", &None),
        ("a", &None),
        ("b", &other),
        ("ba", &skipped),
        ("ab", &None),
        ("a", &None),
        ("ab", &None),
        ("b", &skipped),
        ("ba", &None),
        ("a", &skipped),
        ("ab", &None),
        ("ba", &None),
        ("b", &None),
        ("", &None),
        ("a", &other),
    ];
    for (step, (keys, expected)) in starts.into_iter().enumerate() {
        assert_eq!(&join(&fence, keys).await.err(), expected, "step {step}");
    }
}

async fn edit(store: &MemoryBackend, key: &str, change: impl FnOnce(&mut Value)) {
    let bytes = store.get(key, Part::Whole).await.expect("all is well").bytes;
    let mut json = serde_json::from_slice(&bytes).expect("all is well");
    change(&mut json);
    store.put(key, vec![json.to_string().into()], Condition::None).await.expect("all is well");
}

#[tokio::test(start_paused = true)]
async fn no_lease_is_taken_once_the_record_is_another_fleets_or_an_old_copy() {
    for (field, value) in [("id", json!("another")), ("format", json!(4))] {
        let store = MemoryBackend::default();
        let (_, fence) = process(&store, 1, NEW);
        let member = join(&fence, "k").await.unwrap();
        edit(&store, KEY, |record| record[field] = value).await;
        assert_eq!(take_lease(&fence, &member).await.err(), Some(FleetError::Replaced));
        assert_eq!(fence.leases(Class::Waiting).await, Ok(Vec::new()));
    }
}

/// A fleet of format 2, and the key and bytes of a lease whose holder reads up to format 3.
async fn fleet_of_format_2() -> (MemoryBackend, String, Bytes) {
    let store = MemoryBackend::default();
    let (env, fence) = process(&store, 1, OLD);
    let _lease = take_lease(&fence, &join(&fence, "k").await.expect("all is well"))
        .await
        .expect("all is well");
    env.cancel();
    env.sleep(Duration::from_secs(1)).await;
    let key = store.list("leases/", None).await.expect("all is well").objects.remove(0).key;
    edit(&store, KEY, |record| record["format"] = json!(2)).await;
    edit(&store, &key, |lease| lease["max_format"] = json!(3)).await;
    let lease = store.get(&key, Part::Whole).await.expect("all is well").bytes;
    (store, key, lease)
}

async fn format_of(fence: &Fence) -> FleetFormat {
    fence.read_fleet(Class::Waiting).await.expect("all is well").expect("all is well").format
}

#[tokio::test(start_paused = true)]
async fn a_fleet_below_the_oldest_format_is_raised_only_once_its_old_host_has_fallen_silent() {
    let (store, key, _) = fleet_of_format_2().await;
    let (env, fence) = process(&store, 2, NEW);
    let renew = async {
        for number in 100.. {
            env.sleep(Duration::from_secs(1)).await;
            edit(&store, &key, |lease| lease["number"] = json!(number)).await;
        }
    };
    let refusal = tokio::select! {
        biased;
        () = renew => None,
        joined = join(&fence, "k") => joined.err(),
    };
    let (host, format) = ("host".parse().unwrap(), FleetFormat(2));
    assert_eq!(refusal, Some(FleetError::OldHostRunning { host, format }));
    assert_eq!(join(&fence, "x").await.err(), Some(FleetError::OtherKey));
    assert_eq!(fence.check_fleet(|_| Vec::new()).await.unwrap().unwrap().format, format);

    let (_, rival) = process(&store, 3, NEW);
    let (first, second) = tokio::join!(join(&fence, "k"), join(&rival, "k"));
    assert_eq!((first.err(), second.err(), format_of(&fence).await), (None, None, OLD));
    let holder = fence.leases(Class::Waiting).await.unwrap()[0];
    let lease = fence.read_lease(holder, Class::Waiting).await.unwrap().unwrap();
    assert_eq!(lease.record.state, LeaseState::Revoked, "its holder may only be frozen");
}

#[tokio::test(start_paused = true)]
async fn a_stopped_fleet_is_never_raised_over_an_old_host_that_is_just_starting() {
    let (mut admitted, mut refused) = (0, 0);
    for seed in 0..400 {
        let (store, key, lease) = fleet_of_format_2().await;
        store.delete(std::slice::from_ref(&key)).await.unwrap();
        let (env, fence) = process(&store, seed, NEW);
        let is_admitted = Cell::new(false);
        // This is what every build has done: write a lease, and then read the record.
        let old_host = async {
            env.sleep(Duration::from_millis(3 * seed)).await;
            store.put(&key, vec![lease], Condition::None).await.unwrap();
            let record = store.get(KEY, Part::Whole).await.unwrap().bytes;
            let record: Value = serde_json::from_slice(&record).unwrap();
            if record["format"] == 3 && record["raising"] == true {
                edit(&store, KEY, |it| (it["raising"], it["revision"]) = (json!(false), json!(99)))
                    .await;
            }
            is_admitted.set(record["format"].as_u64() <= Some(3));
            for number in 100..110 {
                edit(&store, &key, |lease| match is_admitted.get() {
                    true => lease["number"] = json!(number),
                    false => lease["state"] = json!("ended"),
                })
                .await;
                env.sleep(Duration::from_secs(1)).await;
            }
        };
        let ((), joined) = tokio::join!(old_host, join(&fence, "k"));
        assert_eq!(joined.is_err(), is_admitted.get(), "seed {seed}");
        assert_eq!(format_of(&fence).await <= FleetFormat(3), is_admitted.get(), "seed {seed}");
        *(if is_admitted.get() { &mut admitted } else { &mut refused }) += 1;
    }
    assert!(admitted > 50 && refused > 50, "{admitted} were admitted and {refused} refused");
}

#[tokio::test(start_paused = true)]
async fn an_entry_is_read_only_under_its_own_name() {
    let store = MemoryBackend::default();
    let (_, new) = process(&store, 2, NEW);
    join(&new, "k").await.unwrap();
    let (own, other) = (LogName::volume(&crate::name()), LogName::volume(&"x".parse().unwrap()));
    let (log, first) = (new.log(own), Position::default());
    log.claim(None, Epoch(1), crate::state(0), Class::Waiting).await.unwrap();
    let bytes = store.get(&log.entry(first).key(), Part::Whole).await.unwrap().bytes;
    let copy = new.log(other);
    store.put(&copy.entry(first).key(), vec![bytes], Condition::None).await.unwrap();

    assert!(log.read(first, Class::Waiting).await.unwrap().is_some());
    let read = copy.read(first, Class::Waiting).await;
    assert!(matches!(read, Err(FenceError::Unreadable { .. })), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn junk_in_the_record_does_not_stop_a_host_that_has_joined() {
    let store = MemoryBackend::default();
    let (_, fence) = process(&store, 1, NEW);
    let member = join(&fence, "k").await.unwrap();
    store.put(KEY, vec!["junk".into()], Condition::None).await.unwrap();
    assert_eq!(take_lease(&fence, &member).await.err(), None);
}

#[tokio::test(start_paused = true)]
async fn a_record_that_the_store_fails_admits_a_host_only_if_it_is_known_not_to_have_changed() {
    for is_changed in [false, true] {
        let store = MemoryBackend::default();
        let (link, fence) = distant(&store, 1, NEW);
        let member = join(&fence, "k").await.unwrap();
        if is_changed {
            process(&store, 2, NEW).1.set_fleet_keys(|_| vec!["n".into()]).await.unwrap();
        }
        let fault = Fault::Answers(StoreError::Unknown("it answered 500".into()));
        link.set_fault(fault, |verb, key| verb == Verb::Get && key == KEY);
        let taken = link.env.timeout(Duration::from_secs(8), take_lease(&fence, &member)).await;
        assert_eq!(matches!(taken, Ok(Ok(_))), !is_changed);
    }
}

async fn lease_keys(store: &MemoryBackend) -> Vec<String> {
    let page = store.list("leases/", None).await.expect("all is well");
    page.objects.into_iter().map(|it| it.key).collect()
}

#[tokio::test(start_paused = true)]
async fn a_lease_is_found_under_the_flat_key_of_an_earlier_format_too() {
    let (store, spread, lease) = fleet_of_format_2().await;
    let id = roost_fence::lease::holder_at(&spread).unwrap();
    assert_eq!(spread, Layout::Spread.key(id));
    store.delete(&[spread]).await.unwrap();
    store.put(&Layout::Flat.key(id), vec![lease], Condition::None).await.unwrap();

    let (_, fence) = process(&store, 2, NEW);
    assert_eq!(fence.leases(Class::Waiting).await.unwrap(), [id]);
    assert!(fence.lease_end(id, Class::Waiting).await.unwrap().is_none());
    fence.end_lease_of_dead(id).await.unwrap();
    let end = fence.lease_end(id, Class::Waiting).await.unwrap().expect("it has ended");
    fence.remove_lease(end).await.unwrap();
    assert_eq!(lease_keys(&store).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn the_flat_lease_of_an_older_build_is_found_whatever_its_id() {
    let store = MemoryBackend::default();
    let (_, fence) = process(&store, 1, NEW);
    let lease = take_lease(&fence, &join(&fence, "k").await.unwrap()).await.unwrap();
    let held = fence.read_lease(lease.incarnation().id, Class::Waiting).await.unwrap().unwrap();
    for id in [6, 7].map(IncarnationId) {
        let mut record = held.record.clone();
        record.incarnation.id = id;
        let (key, body) = (format!("leases/{id}"), serde_json::to_vec(&record).unwrap());
        store.put(&key, vec![body.into()], Condition::None).await.unwrap();
        assert!(fence.lease_end(id, Class::Waiting).await.unwrap().is_none());
        fence.end_lease_of_dead(id).await.unwrap();
        assert_eq!(lease_keys(&store).await.len(), 2);
        let end = fence.lease_end(id, Class::Waiting).await.unwrap().expect("it has ended");
        fence.remove_lease(end).await.unwrap();
        assert!(!lease_keys(&store).await.contains(&key));
    }
}

/// Has a host that can run only the models with the first letter of its `own` choose one, or else name that.
async fn choose_model(member: &FleetMember, may_begin: bool, own: &str) -> Option<String> {
    let choose = async |models: Vec<String>| {
        models.into_iter().find(|it| it[..1] == own[..1]).or(Some(own.into()))
    };
    member.choose_cpu_model(may_begin, choose).await.expect("the bucket is well")
}

#[tokio::test(start_paused = true)]
async fn hosts_that_found_a_fleet_together_name_one_processor_for_each_kind() {
    for seed in 0..50 {
        let store = MemoryBackend::default();
        let start = async |(number, own)| {
            let (_, fence) = process(&store, 3 * seed + number, FleetFormat::NEWEST);
            choose_model(&join(&fence, "").await.unwrap(), false, own).await.unwrap()
        };
        let chosen = futures::future::join_all((0..).zip(["a1", "a2", "b1"]).map(start)).await;
        let fence = process(&store, seed, FleetFormat::NEWEST).1;
        let mut models =
            fence.read_fleet(Class::Waiting).await.unwrap().unwrap().cpu_models.unwrap();
        models.sort();
        assert_eq!((&chosen[0], &models[..]), (&chosen[1], &chosen[1..]), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_fleet_names_a_processor_only_when_asked_to() {
    let store = MemoryBackend::default();
    let record = format!(
        r#"{{"version":1,"id":"a","format":{OLD},"raising":false,"revision":1,"keys":[]}}"#
    );
    store.put("fleet.json", vec![record.into()], Condition::None).await.unwrap();
    let (_, fence) = process(&store, 1, FleetFormat::NEWEST);
    let member = join(&fence, "").await.unwrap();
    assert_eq!(choose_model(&member, false, "a1").await, None);
    assert_eq!(choose_model(&member, true, "a1").await.as_deref(), Some("a1"));
    assert_eq!(choose_model(&member, false, "a2").await.as_deref(), Some("a1"));
}

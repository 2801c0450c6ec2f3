//! Small fleets that treat their index as large, and so list it only where they have a reason.

use futures::future::join_all;
use roost_fence::index::{Intent, Shard};
use roost_fence::lease::Layout;
use roost_sim::{Ask, BucketFault, Setup, Symptom, World, name};
use roost_store::{Backend, Condition};
use roost_types::{IncarnationId, LogName, Name, Position};

use crate::script::*;

/// Shards that have changed are then listed every 200 s, and the others every 40 minutes.
const ROWS: usize = 2_400_000;

fn with_large_index(script: impl AsyncFn(&World)) {
    scenario_times(3, Setup { hiccup_percent: 0, index_rows: ROWS, ..hosts(3) }, async |world| {
        populate(world, "m", 4, 0).await;
        world.pass_ms(500_000).await;
        script(world).await;
    });
}

fn keys(world: &World, prefix: &str) -> Vec<String> {
    let keys = world.store.contents().into_iter().map(|(key, _)| key);
    keys.filter(|key| key.starts_with(prefix)).collect()
}

async fn put(world: &World, key: &str, body: &'static str) {
    world.store.put(key, vec![body.into()], Condition::None).await.expect("the store is well");
}

/// Leaves the intent record of a birth that never comes, as no host would without telling.
async fn plant_intent(world: &World, name: &Name) -> String {
    let key = Intent { log: LogName::machine(name), position: Position::default() }.key();
    put(world, &key, "").await;
    key
}

async fn is_collected(world: &World, key: &str, within_s: u64) -> bool {
    for _ in 0..within_s / 10 {
        world.pass_ms(10_000).await;
        if keys(world, key).is_empty() {
            return true;
        }
    }
    false
}

fn names_in(shard: u8) -> impl Iterator<Item = Name> {
    (0..).map(|number| name(format!("n{number}"))).filter(move |it| Shard::of(it) == Shard(shard))
}

#[test]
fn of_a_large_index_only_a_shard_that_has_changed_is_listed_soon_and_the_rest_seldom() {
    with_large_index(async |world| {
        let (changing, quiet) = (Vec::from_iter(names_in(1).take(2)), names_in(2).next().unwrap());
        let found = plant_intent(world, &changing[0]).await;
        let unseen = plant_intent(world, &quiet).await;
        world.call(create(0).of(&changing[1])).await.expect("nothing is wrong");
        assert!(is_collected(world, &found, 300).await);
        assert!(!is_collected(world, &unseen, 900).await, "a quiet shard was listed");
        assert!(is_collected(world, &unseen, 2400).await);
    });
}

#[test]
fn a_large_index_is_listed_at_once_when_a_tool_has_written_or_a_host_is_lost() {
    with_large_index(async |world| {
        let key = plant_intent(world, &name("imported")).await;
        put(world, "notices/tool", "new").await;
        assert!(is_collected(world, &key, 120).await);

        world.pass_ms(500_000).await;
        let key = plant_intent(world, &name("cut-short")).await;
        world.kill(&world.hosts()[0]);
        assert!(is_collected(world, &key, 120).await);
    });
}

#[test]
fn a_create_that_leads_to_no_row_is_collected_from_a_large_index() {
    with_large_index(async |world| {
        let lost = BucketFault { spares_leases: true, ..bucket(None, Symptom::AnswerLost) };
        let lost = world.break_bucket(lost);
        let names = Vec::from_iter(names_in(3).take(5));
        join_all(names.iter().map(|name| world.call(create(0).of(name)))).await;
        drop(lost);
        let is_unborn = |key: &String| {
            let log = Intent::parse(key).expect("it is in the index").log;
            world.oracle().tail(&log).is_none_or(|it| it.machine().is_none())
        };
        assert!(keys(world, "index/").iter().any(is_unborn));
        world.pass_ms(300_000).await;
        assert!(!keys(world, "index/").iter().any(is_unborn));
    });
}

#[test]
fn the_snapshots_of_a_large_index_follow_creates_and_deletes() {
    with_large_index(async |world| {
        let names = Vec::from_iter(names_in(4).take(12));
        let is_saved = || {
            let last = names[11].as_str().as_bytes();
            let mut objects = world.store.contents().into_iter();
            objects.any(|it| it.0 == "registers/04" && memchr::memmem::find(&it.1, last).is_some())
        };
        join_all(names.iter().map(|name| world.call(create(0).of(name)))).await;
        assert!(world.until(seconds(300), is_saved).await);
        world.call(Ask::Delete.of(&names[11])).await.expect("nothing is wrong");
        assert!(world.until(seconds(300), || !is_saved()).await);
    });
}

#[test]
fn what_deleted_names_have_left_is_not_listed_again_until_a_host_is_lost() {
    const PAGES: u64 = 400;
    scenario_times(1, Setup { hiccup_percent: 0, listing_page: 50, ..hosts(2) }, async |world| {
        let entry = |number| LogName::machine(&name(format!("gone{number}"))).prefix();
        let entry = |number| format!("{}{}", entry(number), Position::default());
        let entries = Vec::from_iter((0..PAGES * 50).map(entry));
        join_all(entries.iter().map(|key| put(world, key, "a fence entry"))).await;
        let calls_in_ten_minutes = async || {
            let before = world.oracle().counted("other calls");
            world.pass_ms(600_000).await;
            world.oracle().counted("other calls") - before
        };
        world.pass_ms(1_500_000).await;
        assert!(calls_in_ten_minutes().await < PAGES / 2);
        world.kill(&world.hosts()[0]);
        assert!(calls_in_ten_minutes().await > PAGES);
        world.store.delete(&entries).await.expect("the store is well");
    });
}

#[test]
fn hosts_that_share_the_listing_of_leases_still_remove_the_ended_ones_in_time() {
    scenario_times(1, Setup { hiccup_percent: 0, ..hosts(64) }, async |world| {
        world.pass_ms(30_000).await;
        let before = world.oracle().counted("leases listed");
        world.pass_ms(60_000).await;
        let listings = (world.oracle().counted("leases listed") - before) / 64;
        assert!(
            (16..128).contains(&listings),
            "{listings}, where 16 in each of 4 rounds are meant"
        );
        world.hosts()[..8].iter().for_each(|host| _ = world.kill(host));
        assert!(world.until(seconds(120), || world.oracle().lease_count() == 56).await);
    });
}

#[test]
fn a_large_fleet_ends_and_removes_the_leases_of_hosts_that_died_before_gossip_met_them() {
    scenario_times(1, Setup { hiccup_percent: 0, ..hosts(64) }, async |world| {
        world.pass_ms(30_000).await;
        let model = world.store.contents().into_iter().find(|it| it.0.starts_with("leases/"));
        let model = String::from_utf8(model.expect("hosts run").1.into()).expect("it is JSON");
        let (head, rest) = model.split_once(r#""incarnation":{"#).expect("it has a holder");
        let (_, tail) = rest.split_once('}').expect("that ends");
        // The model's checksum would not fit another holder.
        let tail = tail.split_once(r#","checksum":"#).expect("it has one").0.to_owned() + "}";
        for id in 1..=40 {
            let holder = format!(r#""id":{id},"host":"stillborn","address":"10.9.9.{id}:1""#);
            let body = format!(r#"{head}"incarnation":{{{holder}}}{tail}"#);
            let key = Layout::Flat.key(IncarnationId(id));
            world.store.put(&key, vec![body.into()], Condition::None).await.expect("all is well");
        }
        world.pass_ms(200_000).await;
        assert_eq!(keys(world, "leases/").len(), 64);
    });
}

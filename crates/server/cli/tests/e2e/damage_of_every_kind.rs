//! A bit is flipped in an object of each kind, and then the object is deleted. `roost fsck` or
//! `roost import --check` names the damage, unless it is listed here as harmless.

use std::collections::BTreeMap;

use roost_fence::Fence;
use roost_store::{Backend, Bucket, Condition, MemoryBackend, Part};
use roost_types::{Env, SystemRuntime};
use tokio::process::Command;

use self::Outcome::{Harmless, Names, NamesItsKey};
use crate::backups::{on_bucket, with_backup};
use crate::harness::processes::succeeds;
use crate::harness::*;

#[derive(Clone, Copy)]
enum Outcome {
    NamesItsKey,
    Names(&'static str),
    Harmless,
}

/// What the keys of a kind begin with, and the outcomes of a flipped bit and of a delete.
type Kind = (&'static str, Outcome, Outcome);

const IN_A_FLEET: &[Kind] = &[
    ("fleet.json", NamesItsKey, NamesItsKey),
    ("machines/", Names("machine "), Names("machine ")),
    ("volumes/", Names("data"), Names("data")),
    ("images/", Names("image "), Names("image ")),
    ("tokens/", Names("token"), Names("token")),
    // Only the keys of these two say what they are for.
    ("index/", Harmless, NamesItsKey),
    ("forks/", Harmless, NamesItsKey),
    ("projects/", NamesItsKey, NamesItsKey),
    ("secrets/keys", NamesItsKey, NamesItsKey),
    ("secrets/of/", NamesItsKey, NamesItsKey),
    ("usage/", NamesItsKey, NamesItsKey),
    ("webhooks/", NamesItsKey, NamesItsKey),
    // Hosts delete these themselves, and so expect them to be gone.
    ("leases/", NamesItsKey, Harmless),
    ("builds/", NamesItsKey, Harmless),
    ("builds/parts/", NamesItsKey, Harmless),
    ("undelivered/", NamesItsKey, Harmless),
    // These hold nothing that is not elsewhere.
    ("usage-copies/", NamesItsKey, Harmless),
    ("holdings/", NamesItsKey, Harmless),
    ("registers/", NamesItsKey, Harmless),
    ("notices/", Harmless, Harmless),
    ("written/", Harmless, Harmless),
];

const IN_A_BACKUP: &[Kind] = &[
    ("backup.json", NamesItsKey, NamesItsKey),
    ("exports/", Names("export 1 is damaged"), Names("no export")),
    ("keys/", NamesItsKey, NamesItsKey),
    ("machines/", NamesItsKey, NamesItsKey),
    ("volumes/", NamesItsKey, NamesItsKey),
    // An export is restored without them.
    ("notes/", NamesItsKey, Harmless),
];

/// Damages the largest object of each of `kinds` under `prefix` in turn, and runs `check`.
async fn damage_each(lab: &Lab, prefix: &str, kinds: &[Kind], check: impl Fn() -> Command) {
    let sound = check().output().await.unwrap();
    assert!(sound.status.success(), "{sound:?}");
    let mut objects = lab.objects(prefix).await;
    objects.sort_by_key(|(_, size)| *size);
    let with_kind = |(key, _): (String, u64)| {
        let kind = kinds.iter().rfind(|it| key[prefix.len()..].starts_with(it.0));
        (kind.unwrap_or_else(|| panic!("{key} is of a kind that this test lacks")).0, key)
    };
    let largest = BTreeMap::from_iter(objects.into_iter().map(with_kind));
    for (kind, if_flipped, if_deleted) in kinds {
        let key = largest.get(kind).unwrap_or_else(|| panic!("there is nothing in {kind}"));
        let judge = async |outcome| {
            let wanted = match outcome {
                Harmless => return drop(succeeds(&mut check()).await),
                Names(text) => text,
                NamesItsKey => &key[prefix.len()..],
            };
            let output = check().output().await.unwrap();
            assert_eq!(output.status.code(), Some(1), "{key}");
            let said = [output.stdout, output.stderr].concat();
            assert!(String::from_utf8_lossy(&said).contains(wanted), "{}", said.escape_ascii());
        };
        let put = async |bytes| lab.store.put(key, vec![bytes], Condition::None).await.unwrap();
        println!("damaging {key}");
        let sound = lab.store.get(key, Part::Whole).await.unwrap().bytes;
        let mut flipped = sound.to_vec();
        // One digit for another leaves JSON well formed, so that only a checksum can tell.
        let digit = (0..sound.len() / 2).rfind(|&at| sound[at].is_ascii_digit());
        if let Some(byte) = flipped.get_mut(digit.unwrap_or(sound.len() / 2)) {
            *byte ^= 1;
            put(flipped.into()).await;
            judge(*if_flipped).await;
        }
        lab.store.delete(std::slice::from_ref(key)).await.unwrap();
        judge(*if_deleted).await;
        put(sound).await;
    }
}

/// Adds what only a Linux guest, a large fleet or a failing webhook would leave.
async fn add_rare_kinds(lab: &Lab) {
    use roost_fence::index::Intent;
    use roost_fence::record::{Birth, Image, State};
    let (env, objects) = (Env::new(SystemRuntime::current()), MemoryBackend::default());
    env.formats().advance_to(roost_types::FleetFormat::NEWEST);
    let fence = Fence::new(env.clone(), Bucket::new(env, std::sync::Arc::new(objects.clone())));
    let (log, class) =
        (roost_types::LogName::image(&"app".parse().unwrap()), roost_store::Class::Waiting);
    let (position, shape) = (Default::default(), roost_types::Settings::default().shape());
    let image = Image::new(Birth { position, nonce: 1 }, shape, Default::default(), true);
    let intent = Intent { log: log.clone(), position };
    fence.write_intent(&intent, class).await.unwrap();
    fence.write_birth_note(&intent, class).await.unwrap();
    fence.give_notice().await;
    fence
        .log(log)
        .claim(None, Default::default(), State::Image(image.into()), class)
        .await
        .unwrap();
    fence.leave_undelivered(1, &Default::default()).await.unwrap();
    fence.write_usage(&"gone".parse().unwrap(), &Default::default(), None).await.unwrap();
    let holder = roost_types::IncarnationId(1);
    fence.write_holdings(holder, &Default::default(), Condition::None).await.unwrap();
    fence.save_shard_snapshot(roost_fence::index::Shard(0), Default::default()).await.unwrap();
    for (key, bytes) in objects.contents() {
        lab.store.put(&key, vec![bytes], Condition::None).await.unwrap();
    }
}

#[tokio::test]
async fn damage_to_any_kind_of_object_in_a_fleet_or_a_backup_is_named_or_harmless() {
    for folder in roost_fence::fleet::folders() {
        assert!(IN_A_FLEET.iter().any(|it| it.0.starts_with(&folder)), "this test lacks {folder}");
    }
    let (lab, keeper) = tokio::join!(Lab::start(1), Lab::start(0));
    let client = lab.client(0);
    client.make_with_volume("vole", "data").await;
    client.fill("vole", Volume, 0..16, 7).await;
    client.fill("vole", Disk, 0..16, 8).await;
    client.fill("vole", Memory, 100..356, 1).await;
    client.suspend("vole").await.unwrap();
    let rules = json!({"allow": [], "headers": {"api.test": {"X-Key": "value"}}});
    for call in [
        post("/v1/machines/vole/fork").json(&json!({"name": "shrew"})),
        post("/v1/machines").json(&json!({"name": "wren", "outbound": true, "egress": rules})),
        post("/v1/projects").json(&json!({"name": "acme", "max_machines": 1})),
        post("/v1/tokens").json(&json!({"project": "acme"})),
        post("/v1/webhooks")
            .json(&json!({"name": "w", "url": "http://w.invalid", "enabled": false})),
        post("/v1/uploads").body("ten bytes."),
        crate::vault::create("key", "value"),
    ] {
        client.call(&call).await.unwrap();
    }
    until("the token's birth is noted", async || {
        lab.objects("index/").await.iter().any(|(key, size)| key.contains("token") && *size > 0)
    })
    .await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    add_rare_kinds(&lab).await;
    succeeds(&mut with_backup(&lab, &keeper, "export", "")).await;
    tokio::join!(
        damage_each(&lab, "", IN_A_FLEET, || on_bucket(&lab, "fsck")),
        damage_each(&keeper, "backup/", IN_A_BACKUP, || with_backup(
            &lab, &keeper, "import", "--check"
        )),
    );
}

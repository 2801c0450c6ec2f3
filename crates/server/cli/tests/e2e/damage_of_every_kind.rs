//! A bit is flipped in an object of each kind, and then the object is deleted. `roost fsck` or
//! `roost import --check` names the damage, unless it is listed here as harmless. No host aborts or acts on it.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::join_all;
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
    ("tallies/", NamesItsKey, NamesItsKey),
    ("sources/", NamesItsKey, NamesItsKey),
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
    ("sources/_written/", Harmless, Harmless),
];

const IN_A_BACKUP: &[Kind] = &[
    ("backup.json", NamesItsKey, NamesItsKey),
    ("documents/", NamesItsKey, NamesItsKey),
    ("exports/", Names("export 1 is damaged"), Names("no export")),
    ("keys/", NamesItsKey, NamesItsKey),
    ("machines/", NamesItsKey, NamesItsKey),
    ("volumes/", NamesItsKey, NamesItsKey),
    // An export is restored without them.
    ("notes/", NamesItsKey, Harmless),
];

async fn largest_of_each(
    lab: &Lab,
    prefix: &str,
    kinds: &[Kind],
) -> BTreeMap<&'static str, String> {
    let mut objects = lab.objects(prefix).await;
    objects.sort_by_key(|(_, size)| *size);
    let with_kind = |(key, _): (String, u64)| {
        let kind = kinds.iter().rfind(|it| key[prefix.len()..].starts_with(it.0));
        (kind.unwrap_or_else(|| panic!("{key} is of a kind that this test lacks")).0, key)
    };
    BTreeMap::from_iter(objects.into_iter().map(with_kind))
}

/// One digit for another leaves JSON well formed, so that only a checksum can tell.
fn flipped(sound: &[u8]) -> Option<Bytes> {
    let mut flipped = sound.to_vec();
    let digit = (0..sound.len() / 2).rfind(|&at| sound[at].is_ascii_digit());
    *flipped.get_mut(digit.unwrap_or(sound.len() / 2))? ^= 1;
    Some(flipped.into())
}

/// Damages the largest object of each of `kinds` under `prefix` in turn, and runs `check`.
async fn damage_each(lab: &Lab, prefix: &str, kinds: &[Kind], check: impl Fn() -> Command) {
    let sound = check().output().await.unwrap();
    assert!(sound.status.success(), "{sound:?}");
    let largest = largest_of_each(lab, prefix, kinds).await;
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
        if let Some(flipped) = flipped(&sound) {
            put(flipped).await;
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
    let gone = "gone".parse().unwrap();
    fence.note_end_of_key(&gone, &gone, 1, class).await.unwrap();
    fence.leave_undelivered(1, &Default::default()).await.unwrap();
    fence.tallies(None, class).write(Default::default(), None).await.unwrap();
    fence.write_usage(&"gone".parse().unwrap(), &Default::default(), None).await.unwrap();
    let holder = roost_types::IncarnationId(1);
    fence.write_holdings(holder, &Default::default(), Condition::None).await.unwrap();
    fence.save_shard_snapshot(roost_fence::index::Shard(0), Default::default()).await.unwrap();
    for (key, bytes) in objects.contents() {
        lab.store.put(&key, vec![bytes], Condition::None).await.unwrap();
    }
}

/// A fleet whose one host has exited, and a token of its project.
async fn fleet_with_every_kind() -> (Lab, String) {
    for folder in roost_fence::fleet::folders() {
        assert!(IN_A_FLEET.iter().any(|it| it.0.starts_with(&folder)), "this test lacks {folder}");
    }
    let lab = Lab::start(1).await;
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
        post("/v1/webhooks")
            .json(&json!({"name": "w", "url": "http://w.invalid", "enabled": false})),
        post("/v1/uploads").body("ten bytes."),
        crate::vault::create("key", "value"),
    ] {
        client.call(&call).await.unwrap();
    }
    let made = client.call(&post("/v1/tokens").json(&json!({"project": "acme"}))).await.unwrap();
    let made: Value = serde_json::from_slice(&made.body).unwrap();
    until("the token's birth is noted", async || {
        lab.objects("index/").await.iter().any(|(key, size)| key.contains("token") && *size > 0)
    })
    .await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    add_rare_kinds(&lab).await;
    (lab, made["token"].as_str().unwrap().into())
}

#[tokio::test]
async fn damage_to_any_kind_of_object_in_a_fleet_or_a_backup_is_named_or_harmless() {
    let ((lab, _), keeper) = tokio::join!(fleet_with_every_kind(), Lab::start(0));
    succeeds(&mut with_backup(&lab, &keeper, "export", "")).await;
    tokio::join!(
        damage_each(&lab, "", IN_A_FLEET, || on_bucket(&lab, "fsck")),
        damage_each(&keeper, "backup/", IN_A_BACKUP, || with_backup(
            &lab, &keeper, "import", "--check"
        )),
    );
}

/// What the host says of each thing in that fleet, or else the status of its refusal.
async fn answers(lab: &Lab, token: &str) -> Vec<Result<String, u16>> {
    let (operator, tenant) = (&lab.client(0), &lab.client(0).with_token(token));
    let status = |error| match error {
        CallError::Refused(answer) => answer.status.as_u16(),
        _ => 502,
    };
    let fields = [
        (operator, "/v1/secrets/key", ""),
        (operator, "/v1/projects/acme", "/max_machines"),
        (operator, "/v1/usage?project=acme", "/machines"),
        (operator, "/v1/webhooks/w", "/url"),
        (operator, "/v1/machines/wren", "/egress"),
        (operator, "/v1/volumes/data", "/size_mib"),
        (operator, "/v1/images/app", "/memory_mib"),
        (tenant, "/v1/machines", "/machines"),
    ];
    let fields = fields.map(async |(client, path, field)| {
        let answer = client.call(&get(path)).await.map_err(status)?;
        let shown: Value = serde_json::from_slice(&answer.body).unwrap();
        Ok(shown.pointer(field).unwrap_or_else(|| panic!("{shown} lacks {field}")).to_string())
    });
    let pages = [
        ("vole", Volume, 0, 16),
        ("vole", Disk, 0, 16),
        ("vole", Memory, 100, 256),
        ("shrew", Disk, 0, 16),
        ("wren", Disk, 0, 1),
    ];
    let pages = pages.map(async |(name, space, first, count)| {
        let answer = operator.get_pages(name, space, first, count).await.map_err(status)?;
        Ok(blake3::hash(&answer.body).to_string())
    });
    [join_all(fields).await, join_all(pages).await].concat()
}

/// Each answer is the right one or an error, and the host destroys nothing that the object's return needs.
async fn start_a_host_beside_each(damage: fn(&[u8]) -> Option<Bytes>) {
    let (lab, token) = fleet_with_every_kind().await;
    let (largest, mut sound) = (largest_of_each(&lab, "", IN_A_FLEET).await, BTreeMap::new());
    let keys = async || Vec::from_iter(lab.objects("").await.into_iter().map(|it| it.0));
    for key in keys().await {
        sound.insert(key.clone(), lab.store.get(&key, Part::Whole).await.unwrap().bytes);
    }
    let put =
        async |key: &str, bytes| lab.store.put(key, vec![bytes], Condition::None).await.unwrap();
    lab.restart(0).await.unwrap();
    until("all is served", async || answers(&lab, &token).await.iter().all(Result::is_ok)).await;
    let right = answers(&lab, &token).await;
    lab.terminate(0, TEST_TIMEOUT).await.unwrap();
    for key in largest.values() {
        lab.store.delete(&keys().await).await.unwrap();
        let others = sound.iter().filter(|it| it.0 != key);
        join_all(others.map(|(key, bytes)| put(key, bytes.clone()))).await;
        let damaged = damage(&sound[key]);
        join_all(damaged.clone().map(|bytes| put(key, bytes))).await;
        lab.wipe_cache(0).unwrap();
        if key == "fleet.json" {
            // Nothing else says which fleet this is, or in which format it writes.
            lab.spawn(0).unwrap();
            assert_eq!(lab.wait_exit(0, TEST_TIMEOUT).await.unwrap().code(), Some(1));
            assert!(lab.log_tail(0, 5).contains(key));
        } else {
            lab.restart(0).await.unwrap();
            let found = answers(&lab, &token).await;
            println!("{key}: {:?}", Vec::from_iter(found.iter().map(|it| it.as_ref().err())));
            for (found, right) in found.iter().zip(&right) {
                let is_absent = damaged.is_none() && matches!(found, Err(401 | 403 | 404));
                let is_error = matches!(found, Err(502 | 503))
                    || key == "secrets/keys" && matches!(found, Ok(it) if it.contains("(lost)"));
                assert!(found == right || is_absent || is_error, "{key}: {found:?}, not {right:?}");
            }
            if key == "secrets/keys" {
                retried(async || lab.client(0).wake("wren").await).await;
            }
            assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success(), "{key}");
        }
        put(key, sound[key].clone()).await;
        succeeds(&mut on_bucket(&lab, "fsck")).await;
    }
}

#[tokio::test]
async fn no_host_aborts_or_acts_on_a_flipped_bit_in_any_kind_of_object() {
    start_a_host_beside_each(flipped).await;
}

#[tokio::test]
async fn no_host_aborts_or_acts_on_the_loss_of_any_kind_of_object() {
    start_a_host_beside_each(|_| None).await;
}

/// W845.
#[tokio::test]
async fn damage_to_a_document_that_an_earlier_build_wrote_is_named_once_a_host_has_run() {
    let (lab, _) = fleet_with_every_kind().await;
    let marks = Vec::from_iter(lab.objects("written/").await.into_iter().map(|it| it.0));
    let keys = Vec::from_iter(marks.iter().map(|it| &it["written/".len()..]).chain(["fleet.json"]));
    let without_checksum = async |key: &str| {
        let bytes = lab.store.get(key, Part::Whole).await.unwrap().bytes;
        let (before, after) = str::from_utf8(&bytes).unwrap().split_once(r#","checksum":""#)?;
        Some(Bytes::from([before, after.split_once('"').unwrap().1].concat()))
    };
    lab.store.delete(&marks).await.unwrap();
    for key in &keys {
        let old = without_checksum(key).await.unwrap();
        lab.store.put(key, vec![old], Condition::None).await.unwrap();
    }
    lab.restart(0).await.unwrap();
    for key in &keys {
        until("it has a checksum", async || without_checksum(key).await.is_some()).await;
    }
    until("each has a mark", async || lab.objects("written/").await.len() >= marks.len()).await;
    lab.terminate(0, TEST_TIMEOUT).await.unwrap();
    for key in &keys[..marks.len()] {
        let sound = lab.store.get(key, Part::Whole).await.unwrap().bytes;
        let is_named = async || {
            let report = on_bucket(&lab, "fsck").output().await.unwrap();
            String::from_utf8_lossy(&report.stdout).contains(key)
        };
        assert!(!is_named().await, "{key}");
        lab.store.put(key, vec![flipped(&sound).unwrap()], Condition::None).await.unwrap();
        assert!(is_named().await, "{key}");
        lab.store.delete(&[key.to_string()]).await.unwrap();
        assert!(is_named().await, "{key}");
        lab.store.put(key, vec![sound], Condition::None).await.unwrap();
    }
}

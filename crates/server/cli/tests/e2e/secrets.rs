//! Where secrets may not turn up, and changing the cluster key under a fleet that is at work.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use roost_store::{Backend, Condition, Part};
use tokio::sync::RwLock;

use crate::harness::processes::succeeds;
use crate::harness::*;

#[tokio::test]
async fn no_secret_is_logged_stored_cached_or_shown_to_a_guest() {
    let lab = Lab::with_flags(2, &["--log", "trace"]).await;
    let operator = lab.client(0);
    operator.make("vole").await;
    let made = operator.create_token(&["vole"], 600).await.unwrap();
    let mut pid = 0;
    for client in lab.clients() {
        client.count("vole").await.unwrap();
        pid = client.with_token(&made.token).count("vole").await.unwrap().0.pid;
        assert_eq!(refusal(client.with_token(&made.token).hosts().await), 403);
        assert_eq!(refusal(client.with_token(&format!("{}x", made.token)).hosts().await), 401);
    }
    operator.checkpoint("vole").await.unwrap();

    let mut files =
        vec![format!("/proc/{pid}/environ").into(), format!("/proc/{pid}/cmdline").into()];
    for host in lab.running() {
        files.push(lab.log_path(host));
        let cached = std::fs::read_dir(lab.cache_dir(host)).unwrap();
        files.extend(cached.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()));
    }
    let read =
        |file: &std::path::PathBuf| (file.display().to_string(), std::fs::read(file).unwrap());
    let mut places: Vec<_> = files.iter().map(read).collect();
    for (key, _) in lab.objects("").await {
        let object = lab.store.get(&key, Part::Whole).await;
        places.extend(object.map(|object| (key, object.bytes.to_vec())));
    }
    for path in ["/metrics".into(), "/v1/tokens".into(), format!("/v1/tokens/{}", made.id)] {
        places.push((path.clone(), operator.call(&get(path)).await.unwrap().body.to_vec()));
    }
    let found = |text: &str| -> Vec<&String> {
        let has = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains(text);
        let is_in = |(place, bytes): &&(String, Vec<u8>)| place.contains(text) || has(bytes);
        places.iter().filter(is_in).map(|(place, _)| place).collect()
    };
    assert!(found(&made.id).len() >= 4, "the id, which is no secret, is seen");
    let spec = lab.spec();
    for secret in [&made.token, &spec.token, &spec.cluster_key, &spec.secret_access_key] {
        assert!(found(secret).is_empty(), "{:?}", found(secret));
    }
}

#[tokio::test]
async fn secrets_with_a_line_ending_are_the_same_as_clean_ones() {
    let lab = Lab::start(3).await;
    let spec = lab.spec();
    for (host, ending) in [(1, "\n"), (2, "\r")] {
        let secrets = [
            ("ROOST_TOKEN", &spec.token),
            ("ROOST_CLUSTER_KEY", &spec.cluster_key),
            ("AWS_ACCESS_KEY_ID", &spec.access_key_id),
            ("AWS_SECRET_ACCESS_KEY", &spec.secret_access_key),
        ];
        let secrets = secrets.map(|(name, secret)| (name, format!("{secret}{ending}")));
        assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
        lab.set_env(host, &secrets.each_ref().map(|(name, secret)| (*name, &**secret)));
        lab.restart(host).await.unwrap();
    }
    lab.acquainted().await;
    lab.client(2).make("vole").await;
    lab.client(1).count("vole").await.unwrap();
    let listed = succeeds(lab.cli("ls").env("ROOST_TOKEN", format!("{}\r\n", spec.token))).await;
    assert!(listed.contains("vole"));
}

#[tokio::test]
async fn a_fleet_whose_recorded_key_has_a_line_ending_still_opens() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    let record = lab.store.get("fleet.json", Part::Whole).await.unwrap().bytes;
    let mut record: serde_json::Value = serde_json::from_slice(&record).unwrap();
    let key = format!("{}\n", lab.spec().cluster_key);
    let keys = roost_peer::Keys::new(&key, &[]).unwrap();
    record["keys"] = keys.fingerprints(record["id"].as_str().unwrap()).into();
    let body = vec![record.to_string().into()];
    lab.store.put("fleet.json", body, Condition::None).await.unwrap();

    lab.set_env(0, &[("ROOST_CLUSTER_KEY", &key)]);
    lab.restart(0).await.unwrap();
    retried(async || lab.client(0).count("vole").await).await;
}

#[tokio::test]
async fn the_cluster_key_is_rotated_under_load_and_no_request_fails() {
    let lab = Lab::start(3).await;
    let names: Vec<_> = (0..12).map(|number| format!("vole-{number}")).collect();
    for (name, idle_timeout_ms) in names.iter().zip([0, 20].into_iter().cycle()) {
        let idle_timeout_ms = Some(idle_timeout_ms);
        lab.client(0).create(&NewMachine { idle_timeout_ms, ..sleepless(name) }).await.unwrap();
    }
    let all: Vec<_> = names.iter().map(String::as_str).collect();
    let token = lab.client(0).create_token(&all, 3600).await.unwrap().token;

    // As behind a load balancer: a host is sent nothing while it restarts, and nothing is retried.
    let (doors, answered) = ([(); 3].map(RwLock::new), Cell::new(0));
    let load = join_all(names.iter().map(async |name| {
        for expected in 1.. {
            let open = std::iter::repeat_with(|| rand::random_range(0..3))
                .find_map(|host| Some((host, doors[host].try_read().ok()?)));
            let (host, door) = open.unwrap();
            let counted = lab.client(host).with_token(&token).count(name).await;
            assert_eq!(counted.unwrap().0.counter, expected, "{name}");
            drop(door);
            answered.set(answered.get() + 1);
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..50))).await;
        }
    }));
    let (old, new) = (&*lab.spec().cluster_key, &*"a new key ".repeat(4));
    let rotation = async {
        for (key, also) in [(old, new), (new, old), (new, "")] {
            for (host, door) in doors.iter().enumerate() {
                let closed = door.write().await;
                assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
                lab.set_env(host, &[("ROOST_CLUSTER_KEY", key), ("ROOST_CLUSTER_KEY_ALSO", also)]);
                lab.restart(host).await.unwrap();
                drop(closed);
                let enough = answered.get() + 100;
                until("the mixed fleet has done some work", async || answered.get() > enough).await;
            }
        }
    };
    tokio::select! {
        _ = load => {}
        () = rotation => println!("{} requests were answered", answered.get()),
    }
    lab.acquainted().await;
}

//! Forks: what they inherit, what they cost, and how they part from their parents.

use std::collections::HashSet;

use futures::{StreamExt, stream};

use crate::harness::*;
use crate::tenants::peak_mib;

#[tokio::test]
async fn a_fork_inherits_memory_and_disk_and_neither_sees_the_others_writes() {
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    client.make("parent").await;
    client.mark("parent", 1).await;
    let checkpoint = client.checkpoint("parent").await.unwrap();
    let parent = client.mark("parent", 2).await;
    lab.client(1).fork("parent", "of-now", None).await.unwrap();
    lab.client(2).fork("parent", "of-then", Some(&checkpoint)).await.unwrap();
    client.mark("parent", 3).await;

    let (child, _) = client.status("of-now").await.unwrap();
    assert_eq!(
        (&*child.name, child.boot_id, child.counter),
        ("of-now", parent.boot_id, parent.counter)
    );
    client.check_mark("of-now", 2).await;
    client.mark("of-now", 4).await;
    for (name, seed) in [("of-now", 4), ("of-then", 1), ("parent", 3)] {
        client.suspend(name).await.unwrap();
        client.check_mark(name, seed).await;
    }
}

#[tokio::test]
async fn a_fork_of_a_machine_with_a_volume_has_none_and_boots() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make_with_volume("parent", "data").await;
    client.fill("parent", Disk, 0..4, 1).await;
    client.mark("parent", 2).await;

    assert_eq!(client.fork("parent", "child", None).await.unwrap().volume, None);
    assert_eq!(client.check("child", Memory, MARKED, None).await.wake(), Some(Wake::Boot));
    client.check("child", Disk, 0..4, Some(1)).await;
    client.check_mark("parent", 2).await;
}

#[tokio::test]
async fn a_fork_with_a_copy_of_the_volume_resumes_and_outlives_its_parent() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make_with_volume("parent", "data").await;
    client.fill("parent", Volume, 0..1024, 1).await;
    client.mark("parent", 2).await;

    let body = json!({"name": "child", "volume": "copy"});
    let fork = post("/v1/machines/parent/fork").header("idempotency-key", "key").json(&body);
    let answer: Value = client.call_json(&fork).await.unwrap();
    assert_eq!((&answer["volume"], &answer["memory_kept"]), (&json!("copy"), &json!(true)));
    assert_eq!(lab.client(1).call_json::<Value>(&fork).await.unwrap()["volume"], "copy");
    let copy: Value = lab.client(1).call_json(&get("/v1/volumes/copy")).await.unwrap();
    assert_eq!(copy["machine"], "child");
    assert!(lab.objects("volumes/copy/").await.iter().map(|it| it.1).sum::<u64>() < 16 << 10);

    client.fill("parent", Volume, 0..8, 3).await;
    client.fill("child", Volume, 8..16, 4).await;
    client.check("parent", Volume, 8..1024, Some(1)).await;
    processes::succeeds(&mut lab.cli("fork child grandchild --volume second")).await;
    for (machine, volume) in [("parent", "data"), ("child", "copy")] {
        client.delete(machine).await.unwrap();
        client.call(&delete(format!("/v1/volumes/{volume}"))).await.unwrap();
    }
    lab.replace_every_host().await;
    let client = lab.client(lab.running()[0]);
    retried(async || client.wake("grandchild").await).await;
    client.check_mark("grandchild", 2).await;
    for (pages, seed) in [(0..8, 1), (8..16, 4), (16..1024, 1)] {
        client.check("grandchild", Volume, pages, Some(seed)).await;
    }
}

#[tokio::test]
async fn a_copy_of_a_volume_that_cannot_be_made_makes_no_fork_either() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make_with_volume("parent", "data").await;
    client.make("plain").await;
    let token = client.create_token(&["parent", "child"], 60).await.unwrap().token;
    for (caller, parent, body, status) in [
        (&client, "parent", json!({"volume": "data"}), 409),
        (&client, "parent", json!({"volume": "copy", "name": "plain"}), 409),
        (&client, "parent", json!({"volume": "No Name"}), 400),
        (&client, "parent", json!({"volume": "acme__copy"}), 400),
        (&client, "parent", json!({"volume": "copy", "count": 2}), 422),
        (&client, "parent", json!({"volume": "copy", "checkpoint": "none"}), 404),
        (&client, "plain", json!({"volume": "copy"}), 422),
        (&client.with_token(&token), "parent", json!({"volume": "copy", "name": "child"}), 403),
    ] {
        let fork = post(format!("/v1/machines/{parent}/fork")).json(&body);
        assert_eq!(refusal(caller.call(&fork).await), status, "{body}");
    }
    assert_eq!(refusal(client.call(&get("/v1/volumes/copy")).await), 404);
    lab.converged(2).await;
}

#[tokio::test]
async fn a_fork_says_whether_it_keeps_its_memory_and_its_repeat_says_the_same() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make_with_volume("with-volume", "data").await;
    for name in ["never-run", "plain"] {
        client.make(name).await;
    }
    for name in ["with-volume", "plain"] {
        client.mark(name, 1).await;
    }
    for (parent, keeps) in [("plain", true), ("with-volume", false), ("never-run", false)] {
        let fork = post(format!("/v1/machines/{parent}/fork")).header("idempotency-key", "key");
        let answer: Value = client.call_json(&fork).await.unwrap();
        let child = answer["name"].as_str().unwrap();
        let has_resumed = client.status(child).await.unwrap().1.wake() != Some(Wake::Boot);
        assert_eq!((&answer["memory_kept"], has_resumed), (&json!(keeps), keeps), "{parent}");

        // What the child has saved since is the opposite of what it was born with.
        let undo = if keeps { "reboot" } else { "suspend" };
        client.call(&post(format!("/v1/machines/{child}/{undo}"))).await.unwrap();
        assert_eq!(lab.client(1).call_json::<Value>(&fork).await.unwrap(), answer);

        let said = lab.cli(&format!("fork {parent}")).output().await.unwrap();
        assert!(said.status.success(), "{said:?}");
        assert_eq!(String::from_utf8(said.stderr).unwrap().contains("will boot"), !keeps);
    }
}

#[tokio::test]
async fn a_thousand_forks_of_256_mib_each_add_under_a_hundredth_of_that() {
    const PAGES: u64 = 256 * 256;
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    client.create(&NewMachine { memory_mib: Some(257), ..sleepless("parent") }).await.unwrap();
    for start in (16..16 + PAGES).step_by(4096) {
        client.fill("parent", Memory, start..start + 4096, 1).await;
    }
    retried(async || client.suspend("parent").await).await;
    let before = lab.stored_bytes().await;
    assert!(before >= 256 << 20);

    let fork = async |index: usize| {
        let machine = lab.client(index % 3).fork("parent", &format!("fork-{index}"), None).await;
        machine.unwrap().host
    };
    let hosts: HashSet<_> = stream::iter(0..1000).map(fork).buffer_unordered(8).collect().await;
    assert_eq!(hosts.len(), 3);
    // A fork that runs and sleeps must not start to copy what it shares.
    for index in (0..1000).step_by(100) {
        let name = format!("fork-{index}");
        let start = 16 + index * 64;
        client.check(&name, Memory, start..start + 256, Some(1)).await;
        client.fill(&name, Memory, start..start + 1, 2).await;
        client.suspend(&name).await.unwrap();
        let own: u64 =
            lab.objects(&format!("machines/{name}/")).await.iter().map(|(_, size)| size).sum();
        assert!(own < (256 << 20) / 100, "{name} takes {own} bytes");
    }
    let each = lab.stored_bytes().await.saturating_sub(before) / 1000;
    assert!(each < (256 << 20) / 100, "each fork added {each} bytes");
    lab.converged(1001).await;
}

#[tokio::test]
async fn forks_share_their_hosts_cache() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("parent").await;
    client.mark("parent", 1).await;
    client.fork("parent", "child", None).await.unwrap();

    lab.tap.take_calls("");
    assert_eq!(client.check_mark("child", 1).await.wake(), Some(Wake::Warm));
    let calls = lab.tap.take_calls("machines/");
    assert!(calls.iter().all(|call| call.method != Method::GET), "{calls:?}");
}

#[tokio::test]
async fn of_two_forks_racing_for_a_name_one_gets_it() {
    let lab = Lab::start(3).await;
    let [a, b, c] = [0, 1, 2].map(|host| lab.client(host));
    for (seed, name) in [(1, "left"), (2, "right")] {
        a.make(name).await;
        a.mark(name, seed).await;
    }
    assert_eq!(refusal(a.fork("left", "right", None).await), 409);
    assert_eq!(refusal(a.fork("left", "left", None).await), 409);
    for round in 0..15 {
        let name = format!("child-{round}");
        let (left, right) = tokio::join!(b.fork("left", &name, None), c.fork("right", &name, None));
        let (seed, lost) = if left.is_ok() { (1, right) } else { (2, left) };
        assert_eq!(refusal(lost), 409);
        a.check_mark(&name, seed).await;
    }
}

#[tokio::test]
async fn a_fork_that_races_with_its_parents_deletion_is_whole_or_absent() {
    let lab = Lab::start(3).await;
    let [a, b, c] = [0, 1, 2].map(|host| lab.client(host));
    let mut made = Vec::new();
    for round in 0..15 {
        let (parent, child) = (format!("parent-{round}"), format!("child-{round}"));
        a.make(&parent).await;
        a.mark(&parent, round).await;
        let (forked, deleted) = tokio::join!(b.fork(&parent, &child, None), c.delete(&parent));
        deleted.unwrap();
        if forked.is_ok() {
            made.push((child, round));
        } else {
            assert_eq!(refusal(forked), 404);
        }
    }
    lab.converged(made.len() as u64).await;
    lab.replace_every_host().await;
    for (child, seed) in made {
        retried(async || a.wake(&child).await).await;
        a.check_mark(&child, seed).await;
    }
}

fn names_in(answer: &Value) -> Vec<&str> {
    answer["machines"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn forks_by_count_are_of_one_moment_even_those_that_a_repeat_has_to_make() {
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    client.make("parent").await;
    client.mark("parent", 1).await;
    let body = json!({"count": 12, "labels": {"job": "1"}});
    let fork = post("/v1/machines/parent/fork").header("idempotency-key", "key").json(&body);
    let through =
        async |host| retried(async || lab.client(host).call_json::<Value>(&fork).await).await;
    let (first, copy) = tokio::join!(through(0), through(1));
    assert_eq!(first, copy);
    let names = names_in(&first);
    assert_eq!(HashSet::<_>::from_iter(&names).len(), 12);
    let last = &first["machines"][11];
    assert_eq!((&last["labels"], &last["memory_kept"]), (&body["labels"], &json!(true)));

    // The repeat finds one missing, as if the first call had been cut short.
    client.mark("parent", 2).await;
    client.delete(names[5]).await.unwrap();
    assert_eq!(names_in(&through(2).await), names);
    lab.replace_every_host().await;
    let client = lab.client(lab.running()[0]);
    for name in &names {
        retried(async || client.wake(name).await).await;
        client.check_mark(name, 1).await;
    }
}

#[tokio::test]
async fn a_count_that_is_out_of_range_or_does_not_fit_makes_no_fork() {
    let lab = Lab::with_flags(2, &["--slots", "3"]).await;
    let client = lab.client(0);
    client.make("parent").await;
    let token = client.with_token(&client.create_token(&["parent"], 60).await.unwrap().token);
    for (caller, body, status) in [
        (&client, json!({"count": 0}), 400),
        (&client, json!({"count": 1001}), 400),
        (&client, json!({"count": 2, "name": "child"}), 422),
        (&client, json!({"count": 6}), 507),
        (&token, json!({"count": 2}), 403),
    ] {
        let fork = post("/v1/machines/parent/fork").json(&body);
        assert_eq!(refusal(caller.call(&fork).await), status, "{body}");
    }
    let printed = processes::succeeds(&mut lab.cli("fork parent --count 5")).await;
    assert_eq!(printed.lines().count(), 1 + 5);
    lab.converged(6).await;
}

#[tokio::test]
async fn forks_with_thousands_of_tiny_labels_take_little_memory() {
    let lab = Lab::start(1).await;
    let letters = || ('a'..='z').chain('A'..='Z').chain('0'..='9');
    let keys = letters().flat_map(|first| letters().map(move |second| format!("{first}{second}")));
    let parent = json!({"name": "parent", "labels": Value::from_iter(keys.map(|key| (key, "")))});
    lab.client(0).call(&post("/v1/machines").json(&parent)).await.unwrap();
    let before_mib = peak_mib(&lab);
    let fork = post("/v1/machines/parent/fork").header("idempotency-key", "key");
    let fork = fork.json(&json!({"count": 200}));
    let answer: Value = retried(async || lab.client(0).call_json(&fork).await).await;
    assert_eq!(answer["machines"][199]["labels"], parent["labels"]);
    let grown_mib = peak_mib(&lab) - before_mib;
    assert!(grown_mib < 100, "200 forks took {grown_mib} MiB");
}

#[tokio::test]
async fn the_command_line_names_every_fork_that_it_made_though_their_parent_is_deleted_meanwhile() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("parent").await;
    let delete = async {
        until("a fork is made", async || client.machines().await.unwrap().len() > 1).await;
        client.delete("parent").await.unwrap();
    };
    let output = tokio::join!(lab.cli("fork parent --count 900").output(), delete).0.unwrap();
    let told = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() || told.contains("(not_found)"), "{told}");
    for fork in client.machines().await.unwrap() {
        assert!(told.contains(&fork.name), "{} is not in {told}", fork.name);
    }
}

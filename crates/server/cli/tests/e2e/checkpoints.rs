//! Checkpoints, and going back to them.

use crate::harness::*;

async fn listed(client: &Client) -> Vec<String> {
    let list: Value = client.call_json(&get("/v1/machines/vole/checkpoints")).await.unwrap();
    let ids = list["checkpoints"].as_array().unwrap().iter();
    ids.map(|checkpoint| checkpoint["id"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn a_machine_goes_back_and_forth_between_checkpoints_at_the_same_address() {
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    client.make("vole").await;
    let at_first = client.mark("vole", 1).await;
    let first = lab.client(1).checkpoint("vole").await.unwrap();
    let at_second = client.mark("vole", 2).await;
    assert_eq!(at_second.pid, at_first.pid, "a checkpoint leaves the guest running");
    client.suspend("vole").await.unwrap();
    let second = lab.client(2).checkpoint("vole").await.unwrap();
    assert_eq!(listed(&client).await, [first.clone(), second.clone()]);

    let mut epoch = Some(client.machine("vole").await.unwrap().epoch);
    for (id, seed, then) in
        [(&first, 1, &at_first), (&second, 2, &at_second), (&first, 1, &at_first)]
    {
        client.fill("vole", Memory, 16..100, 9).await;
        client.fill("vole", Disk, 16..100, 9).await;
        lab.client(1).restore("vole", id).await.unwrap();

        let answer = lab.client(2).check_mark("vole", seed).await;
        assert!(answer.epoch() > epoch);
        epoch = answer.epoch();
        client.check("vole", Memory, MARKED.end..100, None).await;
        client.check("vole", Disk, MARKED.end..100, None).await;
        let (now, _) = client.status("vole").await.unwrap();
        assert_eq!((&now.boot_id, now.counter), (&then.boot_id, then.counter));
    }
}

#[tokio::test]
async fn checkpoints_and_restores_are_durable_when_acknowledged() {
    let lab = Lab::start(3).await;
    lab.client(0).make("vole").await;
    lab.client(0).mark("vole", 1).await;
    let first = lab.client(0).checkpoint("vole").await.unwrap();
    lab.client(0).mark("vole", 2).await;
    lab.client(0).checkpoint("vole").await.unwrap();

    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    survivor.check_mark("vole", 2).await;
    survivor.restore("vole", &first).await.unwrap();

    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    survivor.check_mark("vole", 1).await;
    assert_eq!(listed(&survivor).await.len(), 2);
}

#[tokio::test]
async fn the_guest_answers_while_its_checkpoint_is_uploaded() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.mark("vole", 1).await;

    let hold = lab.tap.hold_writes("machines/vole/", Stage::Request);
    let meanwhile = async {
        hold.caught_one().await;
        client.mark("vole", 2).await;
        lab.tap.stop_catching();
        hold.release().await;
    };
    let (checkpoint, ()) = tokio::join!(client.checkpoint("vole"), meanwhile);

    client.suspend("vole").await.unwrap();
    client.check_mark("vole", 2).await;
    client.restore("vole", &checkpoint.unwrap()).await.unwrap();
    client.check_mark("vole", 1).await;
}

#[tokio::test]
async fn a_restore_leaves_the_volume_alone_and_boots_if_it_has_changed() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make_with_volume("vole", "data").await;
    client.fill("vole", Volume, 0..4, 1).await;
    client.fill("vole", Disk, 0..4, 2).await;
    client.mark("vole", 3).await;
    let checkpoint = client.checkpoint("vole").await.unwrap();

    let restore = async || {
        let said = lab.cli(&format!("restore vole {checkpoint} --json")).output().await.unwrap();
        let answer: Value = serde_json::from_slice(&said.stdout).unwrap();
        let is_warned = String::from_utf8(said.stderr).unwrap().contains("will boot");
        (answer["memory_kept"].as_bool(), is_warned)
    };

    client.mark("vole", 4).await;
    assert_eq!(restore().await, (Some(true), false));
    client.check_mark("vole", 3).await;

    client.fill("vole", Volume, 0..4, 5).await;
    client.fill("vole", Disk, 0..4, 6).await;
    assert_eq!(restore().await, (Some(false), true));
    assert_eq!(client.check("vole", Memory, MARKED, None).await.wake(), Some(Wake::Boot));
    client.check("vole", Volume, 0..4, Some(5)).await;
    client.check("vole", Disk, 0..4, Some(2)).await;
}

#[tokio::test]
async fn a_deleted_checkpoint_is_unknown_and_takes_nothing_with_it() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.mark("vole", 1).await;
    let (gone, kept) =
        (client.checkpoint("vole").await.unwrap(), client.checkpoint("vole").await.unwrap());
    let pid = client.mark("vole", 2).await.pid;
    let forget = delete(format!("/v1/machines/vole/checkpoints/{gone}"));
    assert_eq!(lab.client(1).call(&forget).await.unwrap().status, 204);

    assert_eq!(listed(&client).await, std::slice::from_ref(&kept));
    assert_eq!(refusal(client.call(&forget).await), 404);
    for unknown in [gone.as_str(), "no-such-checkpoint"] {
        assert_eq!(refusal(client.restore("vole", unknown).await), 404);
        assert_eq!(refusal(client.fork("vole", "child", Some(unknown)).await), 404);
    }
    assert_eq!(client.status("vole").await.unwrap().0.pid, pid);
    client.restore("vole", &kept).await.unwrap();
    client.check_mark("vole", 1).await;
    lab.converged(1).await;
}

#[tokio::test]
async fn a_restore_that_races_with_its_checkpoints_deletion_happens_wholly_or_not_at_all() {
    let lab = Lab::start(3).await;
    let [a, b, c] = [0, 1, 2].map(|host| lab.client(host));
    a.make("vole").await;
    for round in 0..15 {
        a.mark("vole", 2 * round).await;
        let id = a.checkpoint("vole").await.unwrap();
        a.mark("vole", 2 * round + 1).await;
        let forget = delete(format!("/v1/machines/vole/checkpoints/{id}"));
        let (restorer, deleter) = if round % 2 == 0 { (&b, &c) } else { (&c, &b) };
        let (restored, deleted) =
            tokio::join!(restorer.restore("vole", &id), deleter.call(&forget));
        deleted.unwrap();
        if restored.is_ok() {
            a.check_mark("vole", 2 * round).await;
        } else {
            assert_eq!(refusal(restored), 404);
            a.check_mark("vole", 2 * round + 1).await;
        }
    }
}

#[tokio::test]
async fn a_checkpoint_that_is_repeated_with_its_first_epoch_gets_the_first_answer() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let epoch = client.create(&sleepless("vole")).await.unwrap().epoch;
    let in_that_epoch = post("/v1/machines/vole/checkpoints").header("Roost-If-Epoch", epoch);
    let call = in_that_epoch.clone().header("Idempotency-Key", "k");
    let first: Value = client.call_json(&call).await.unwrap();
    client.restore("vole", first["id"].as_str().unwrap()).await.unwrap();

    assert_eq!(client.call_json::<Value>(&call).await.unwrap(), first);
    assert_eq!(client.call(&call).await.unwrap().epoch(), Some(epoch));
    assert_eq!(refusal(client.call(&in_that_epoch.header("Idempotency-Key", "new")).await), 409);
}

#[tokio::test]
async fn a_checkpoint_tells_of_a_lost_host() {
    let lab = Lab::start(1).await;
    lab.client(0).make("vole").await;
    lab.kill(0).await;
    lab.restart(0).await.unwrap();
    let save = post("/v1/machines/vole/checkpoints");
    let saved = retried(async || lab.client(0).call(&save).await).await;
    assert!(saved.header("roost-went-back").is_some());
}

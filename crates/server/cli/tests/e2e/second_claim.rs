//! A host whose lease was ended keeps every machine that nobody else has claimed.

use roost_client::probe::page_bytes;

use crate::harness::*;

/// One host that owns these machines, each with a mark that is not saved, and two that own none.
/// The first machine has a volume.
async fn lab_with(names: &[&str]) -> Lab {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make_with_volume(names[0], "data").await;
    for name in &names[1..] {
        client.make(name).await;
    }
    for name in names {
        client.mark(name, 1).await;
    }
    for _ in 0..2 {
        lab.add_host(HostSpec::default()).await.unwrap();
    }
    lab.acquainted().await;
    lab.converged(names.len() as u64).await;
    lab
}

#[tokio::test]
async fn a_stopped_host_loses_only_the_machine_that_was_asked_for_elsewhere() {
    let lab = lab_with(&["vole", "wanted", "asleep"]).await;
    let (owner, other) = (lab.client(0), lab.client(1));
    let before = owner.fill("vole", Volume, 0..4, 2).await;
    let lost_guest = owner.status("wanted").await.unwrap().0.pid;
    owner.suspend("asleep").await.unwrap();

    lab.stop_past_its_lease(0).await;
    let (wanted, taken) = retried(async || other.count("wanted").await).await;
    assert_eq!((wanted.counter, taken.wake()), (1, Some(Wake::Boot)));
    lab.resume_and_reclaim(0, "vole", 1).await;
    lab.resume_and_reclaim(0, "asleep", 1).await;

    let (after, answer) = retried(async || owner.status("vole").await).await;
    assert_eq!((after.pid, after.counter, answer.epoch()), (before.pid, before.counter, Some(2)));
    assert_eq!(other.check_mark("vole", 1).await.wake(), Some(Wake::None));
    other.check("vole", Volume, 0..4, Some(2)).await;
    assert_eq!(other.check_mark("asleep", 1).await.wake(), Some(Wake::Warm));
    until("the other guest is gone", async || !processes::exists(lost_guest)).await;
    let (now, answer) = owner.status("wanted").await.unwrap();
    assert_eq!((now.boot_id, answer.host()), (wanted.boot_id, taken.host()));

    // What was kept can still be saved, and another host can read it.
    other.fill("vole", Volume, 0..4, 3).await;
    other.suspend("vole").await.unwrap();
    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    survivor.check_mark("vole", 1).await;
    survivor.check("vole", Volume, 0..4, Some(3)).await;
}

/// The checkpoint that the status of `name` names, once a guest of it has been set aside.
pub async fn superseded_checkpoint(client: &Client, name: &str) -> String {
    let shown = async || {
        let status: Value = client.call_json(&get(format!("/v1/machines/{name}"))).await.ok()?;
        Some(status["superseded_checkpoint"].as_str()?.to_owned())
    };
    until("its guest is kept", async || shown().await.is_some()).await;
    shown().await.unwrap()
}

#[tokio::test]
async fn the_guests_of_machines_that_were_taken_from_a_stopped_host_become_checkpoints() {
    let lab = lab_with(&["vole", "mole", "shrew"]).await;
    let (owner, other) = (lab.client(0), lab.client(1));
    owner.suspend("mole").await.unwrap();
    let before = owner.fill("mole", Memory, 1000..4000, 2).await;
    owner.fill("mole", Disk, 1000..3000, 3).await;

    lab.stop_past_its_lease(0).await;
    for name in ["vole", "mole", "shrew"] {
        retried(async || other.count(name).await).await;
    }
    other.mark("mole", 9).await;
    other.suspend("mole").await.unwrap();
    other.fill("vole", Volume, 0..4, 4).await;
    other.delete("shrew").await.unwrap();
    other.make("shrew").await;
    lab.signal(0, Signal::CONT);

    assert_eq!(superseded_checkpoint(&other, "mole").await, "superseded-1");
    assert!(!processes::is_alive(before.pid));
    other.check_mark("mole", 9).await;
    other.restore("mole", "superseded-1").await.unwrap();
    other.check_mark("mole", 1).await;
    other.check("mole", Memory, 1000..4000, Some(2)).await;
    other.check("mole", Disk, 1000..3000, Some(3)).await;
    assert_eq!(other.status("mole").await.unwrap().0.boot_id, before.boot_id);

    // Its memory does not go with the volume any more, but its root disk is there.
    other.restore("vole", &superseded_checkpoint(&other, "vole").await).await.unwrap();
    other.check("vole", Memory, MARKED, None).await;
    other.check("vole", Volume, 0..4, Some(4)).await;
    assert_ne!(other.get_pages("vole", Disk, MARKED.start, 1).await.unwrap().body[..], [0; 4096]);

    until("the deleted machine's guest is given up", async || {
        lab.times_logged(0, "its machine no longer awaits it") == 1
    })
    .await;
    assert_eq!(refusal(other.restore("shrew", "superseded-1").await), 404);
    let events: Value = other.call_json(&get("/v1/events")).await.unwrap();
    assert_eq!(events.to_string().matches("machine.set_aside").count(), 2, "{events}");
    processes::succeeds(&mut crate::fsck::fsck(&lab)).await;
}

#[tokio::test]
async fn a_volume_write_in_doubt_is_kept_and_its_answer_never_leaves() {
    for stage in [Stage::Request, Stage::Answer] {
        let lab = lab_with(&["vole"]).await;
        let owner = lab.client(0).with_timeout(TEST_TIMEOUT);
        let hold = lab.tap.hold_writes("volumes/data/", stage);
        let client = owner.clone();
        let write =
            tokio::spawn(
                async move { client.put_pages("vole", Volume, 0, page_bytes(2, 0)).await },
            );
        hold.caught_one().await;
        lab.stop_past_its_lease(0).await;
        lab.tap.stop_catching();
        hold.release().await;

        lab.resume_and_reclaim(0, "vole", 1).await;
        assert_eq!(refusal(write.await.unwrap()), 502);
        assert_eq!(owner.check("vole", Volume, 0..1, Some(2)).await.epoch(), Some(2));
        owner.check_mark("vole", 1).await;
    }
}

#[tokio::test]
async fn a_host_that_is_terminated_while_it_is_stopped_still_hands_its_memory_over() {
    let lab = lab_with(&["vole", "shrew"]).await;
    lab.stop_past_its_lease(0).await;
    let pid = lab.pid(0).unwrap();
    lab.signal(0, Signal::TERM);
    lab.signal(0, Signal::CONT);
    until("it has exited", async || !processes::is_alive(pid)).await;
    for name in ["vole", "shrew"] {
        retried(async || lab.client(1).wake(name).await).await;
        lab.client(1).check_mark(name, 1).await;
    }
}

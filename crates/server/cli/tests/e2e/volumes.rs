//! Volumes outlive machines, and have one writer at a time.

use futures::future::join_all;

use crate::harness::*;

fn with_data(name: &str) -> NewMachine {
    NewMachine { volume: Some("data".into()), ..sleepless(name) }
}

#[tokio::test]
async fn a_volume_moves_from_machine_to_machine() {
    let lab = Lab::start(3).await;
    assert_eq!(lab.client(0).create_volume("data", 1).await.unwrap().status, 201);
    for round in 0..9 {
        let (client, name) = (lab.client(round as usize % 3), format!("vole-{round}"));
        assert_eq!(client.create(&with_data(&name)).await.unwrap().volume.unwrap(), "data");
        for earlier in 0..round {
            client.check(&name, Volume, earlier..earlier + 1, Some(earlier)).await;
        }
        client.fill(&name, Volume, round..round + 1, round).await;
        client.delete(&name).await.unwrap();
    }
}

#[tokio::test]
async fn an_attached_volume_can_be_neither_deleted_nor_attached_again() {
    let lab = Lab::start(3).await;
    lab.client(0).make_with_volume("vole", "data").await;
    lab.client(0).fill("vole", Volume, 0..4, 1).await;
    for client in lab.clients() {
        assert_eq!(refusal(client.delete_volume("data").await), 409);
        assert_eq!(refusal(client.create(&with_data("other")).await), 409);
        assert_eq!(refusal(client.create_volume("data", 1).await), 409);
        assert_eq!(refusal(client.machine("other").await), 404);
    }
    lab.client(1).fill("vole", Volume, 4..8, 1).await;
    lab.client(2).check("vole", Volume, 0..8, Some(1)).await;
}

#[tokio::test]
async fn a_create_that_fails_on_its_name_leaves_the_volume_free() {
    let lab = Lab::start(2).await;
    lab.client(0).make("taken").await;
    lab.client(0).create_volume("data", 1).await.unwrap();
    assert_eq!(refusal(lab.client(0).create(&with_data("taken")).await), 409);
    lab.client(1).create(&with_data("vole")).await.unwrap();
}

#[tokio::test]
async fn a_deleted_volume_is_gone_and_its_name_starts_empty() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    let listed =
        async || client.call_json::<Value>(&get("/v1/volumes")).await.unwrap()["volumes"].clone();
    client.make_with_volume("vole", "data").await;
    client.fill("vole", Volume, 0..4, 1).await;
    client.delete("vole").await.unwrap();
    let shown: Value = lab.client(1).call_json(&get("/v1/volumes/data")).await.unwrap();
    assert_eq!((&shown["name"], &shown["size_mib"]), (&json!("data"), &json!(16)));
    assert_eq!(listed().await[0]["name"], "data");

    assert_eq!(client.delete_volume("data").await.unwrap().status, 204);
    assert_eq!(listed().await, json!([]));
    assert_eq!(refusal(client.call(&get("/v1/volumes/data")).await), 404);
    lab.client(1).make_with_volume("vole", "data").await;
    client.check("vole", Volume, 0..4, None).await;
}

#[tokio::test]
async fn of_machines_racing_for_a_volume_one_gets_it() {
    let lab = Lab::start(3).await;
    lab.client(0).create_volume("data", 1).await.unwrap();
    for round in 0..15 {
        let create = async |host: usize| {
            let machine = with_data(&format!("vole-{round}-{host}"));
            lab.client(host).create(&machine).await
        };
        let (mut won, lost): (Vec<_>, Vec<_>) =
            join_all((0..3).map(create)).await.into_iter().partition(Result::is_ok);
        assert_eq!(lost.into_iter().map(refusal).collect::<Vec<_>>(), [409, 409]);
        let (client, winner) = (lab.client(0), won.remove(0).unwrap().name);
        client.check(&winner, Volume, 0..1, (round > 0).then_some(round)).await;
        client.fill(&winner, Volume, 0..1, round + 1).await;
        client.delete(&winner).await.unwrap();
    }
    lab.converged(0).await;
}

#[tokio::test]
async fn attaching_and_deleting_a_volume_at_once_ends_in_one_or_the_other() {
    let lab = Lab::start(3).await;
    let [a, b, c] = [0, 1, 2].map(|host| lab.client(host));
    for round in 0..15 {
        a.create_volume("data", 1).await.unwrap();
        let name = format!("vole-{round}");
        let machine = with_data(&name);
        let (created, deleted) = tokio::join!(b.create(&machine), c.delete_volume("data"));
        if created.is_ok() {
            assert_eq!(refusal(deleted), 409);
            a.fill(&name, Volume, 0..1, round).await;
            a.delete(&name).await.unwrap();
            a.delete_volume("data").await.unwrap();
        } else {
            assert!(matches!(refusal(created), 404 | 422));
            deleted.unwrap();
        }
    }
}

#[tokio::test]
async fn a_volume_is_freed_by_deleting_a_machine_whose_host_is_dead() {
    let lab = Lab::start(3).await;
    lab.client(0).make_with_volume("vole", "data").await;
    lab.client(0).fill("vole", Volume, 0..4, 1).await;
    let survivor = lab.destroy_owner("vole").await;

    retried(async || survivor.delete("vole").await).await;
    retried(async || survivor.create(&with_data("heir")).await).await;
    survivor.check("heir", Volume, 0..4, Some(1)).await;
}

#[tokio::test]
async fn many_writers_share_commits() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make_with_volume("vole", "data").await;
    client.wake("vole").await.unwrap();

    lab.tap.set(Mode::Slow(std::time::Duration::from_millis(250)));
    lab.tap.take_calls("");
    join_all((0..64).map(|page| client.fill("vole", Volume, page..page + 1, 1))).await;
    let calls = lab.tap.take_calls("volumes/data/");
    assert!(calls.iter().filter(|call| call.method == Method::PUT).count() <= 16, "{calls:?}");

    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    survivor.check("vole", Volume, 0..64, Some(1)).await;
}

#[tokio::test]
async fn a_volume_write_whose_upload_is_spoilt_on_its_way_is_not_lost() {
    let lab = Lab::start(1).await;
    lab.client(0).make_with_volume("vole", "data").await;
    lab.client(0).fill("vole", Volume, 0..1, 1).await;
    lab.tap.set(Mode::SpoilsOne("volumes/"));
    lab.client(0).fill("vole", Volume, 1..5, 1).await;
    lab.replace_every_host().await;
    lab.client(lab.running()[0]).check("vole", Volume, 0..5, Some(1)).await;
}

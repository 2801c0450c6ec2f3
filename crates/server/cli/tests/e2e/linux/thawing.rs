//! A guest's memory through many pauses, in which the host saves only what changed and gives back
//! what is idle.

use super::*;

const PAGE: usize = 4096;
const PAGES: usize = 8192;

/// What `scribbler.py` does in one round.
fn scribble(memory: &mut [u8], round: usize) {
    if round < 2 {
        for (page, bytes) in memory.chunks_mut(PAGE).enumerate() {
            bytes.copy_from_slice(format!("{:08}", round * PAGES + page).repeat(512).as_bytes());
        }
        return;
    }
    for index in 0..100 {
        memory[(round * 100 + index) * 1_000_003 % (PAGE * PAGES)] = round as u8;
    }
    memory[..PAGE].fill(round as u8 % 2);
    memory[PAGE * PAGES - 1] = round as u8;
}

/// The most private copies of its guest's pages that any QEMU of the host has, in KiB.
fn copied_kib(lab: &Lab, host: usize) -> usize {
    let copied = |pid| {
        let maps = std::fs::read_to_string(format!("/proc/{pid}/smaps")).ok()?;
        let after = maps.split_once("/machine/memory")?.1.split_once("Anonymous:")?.1;
        after.split_whitespace().next()?.parse().ok()
    };
    qemus(lab, host).into_iter().filter_map(copied).max().unwrap()
}

async fn assert_holds(client: &Client, name: &str, expected: &[u8]) {
    let request = Request::machine(name, Method::GET, "/memory");
    let found = client.call(&request).await.unwrap().body;
    assert_eq!(found.len(), expected.len());
    assert_eq!(found.iter().zip(expected).position(|(found, byte)| found != byte), None, "{name}");
}

#[tokio::test]
async fn every_byte_outlives_many_thaws_a_fork_and_a_wiped_host_and_idle_pages_are_given_back() {
    let lab = Lab::with_linux(3).await;
    lab.create_linux("vole", "--idle-timeout-ms 300").await;
    serve(&lab, "vole", include_str!("scribbler.py")).await;
    let owner = lab.owner("vole").await;
    let client = lab.client(owner);
    let pauses = async || {
        until("it pauses", async || client.machine("vole").await.unwrap().state == "paused").await
    };
    let mut expected = vec![0; PAGE * PAGES];
    for round in 0..14 {
        pauses().await;
        let request = Request::machine("vole", Method::POST, format!("/{round}"));
        assert_eq!(client.call(&request).await.unwrap().wake(), Some(Wake::Hot), "round {round}");
        scribble(&mut expected, round);
    }
    pauses().await;
    until("its idle copies are given back", async || copied_kib(&lab, owner) < PAGE * PAGES / 1024)
        .await;

    client.fork("vole", "pup", None).await.unwrap();
    assert_holds(&client, "pup", &expected).await;
    assert_holds(&client, "vole", &expected).await;
    client.suspend("vole").await.unwrap();
    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    assert_holds(&survivor, "vole", &expected).await;
}

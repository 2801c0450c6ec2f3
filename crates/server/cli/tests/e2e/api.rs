//! The API for machines, hosts and the replica.

use futures::future::join_all;
use roost_client::{Machine, MachinePage};

use crate::harness::*;

#[tokio::test]
async fn a_machine_has_the_documented_defaults_or_the_settings_given() {
    let lab = Lab::start(2).await;
    let answer = lab.client(0).call(&post("/v1/machines").json(&json!({}))).await.unwrap();
    assert_eq!(answer.status, 201);
    let made: Machine = answer.json().unwrap();
    assert_eq!((made.image.as_str(), made.memory_mib, made.disk_mib), ("probe", 64, 64));
    assert_eq!((made.idle_timeout_ms, &made.volume, made.public), (30_000, &None, false));
    assert!(made.name.contains('-'));
    assert_eq!((&made.address, &*made.state), (&format!("{}.localhost", made.name), "asleep"));
    assert_eq!(answer.epoch(), Some(made.epoch));
    assert_eq!(lab.client(1).machine(&made.name).await.unwrap(), made);

    let sized = NewMachine { memory_mib: Some(4096), disk_mib: Some(1), ..sleepless("sized") };
    lab.client(0).create(&sized).await.unwrap();
    let last = 4096 * 256 - 1;
    lab.client(1).fill("sized", Memory, last..last + 1, 1).await;
    lab.client(1).suspend("sized").await.unwrap();
    lab.client(1).check("sized", Memory, last..last + 1, Some(1)).await;
    assert_eq!(
        lab.client(1).get_pages("sized", Disk, 256, 1).await.unwrap_err().status(),
        Some(400)
    );
}

#[tokio::test]
async fn of_hosts_racing_to_create_one_name_exactly_one_wins() {
    let lab = Lab::start(3).await;
    for round in 0..30 {
        let name = format!("vole-{round}");
        let create = async |host: usize| {
            let machine = NewMachine { memory_mib: Some(10 + host as u64), ..sleepless(&name) };
            lab.client(host).create(&machine).await
        };
        let (won, lost): (Vec<_>, Vec<_>) =
            join_all((0..3).map(create)).await.into_iter().partition(Result::is_ok);
        assert_eq!(lost.into_iter().map(refusal).collect::<Vec<_>>(), [409, 409]);
        for client in lab.clients() {
            assert_eq!(&client.machine(&name).await.unwrap(), won[0].as_ref().unwrap());
        }
    }
    lab.converged(30).await;
}

/// Each host advertises a port that nobody listens on, so only the bucket can decide between them.
#[tokio::test]
async fn a_name_is_unique_even_among_hosts_that_cannot_hear_each_other() {
    let lab = Lab::start(0).await;
    for port in [1, 2] {
        let mut host = HostSpec::default();
        host.process.args = vec![format!("--peer-advertise=127.0.0.1:{port}")];
        lab.add_host(host).await.unwrap();
    }
    for round in 0..20 {
        let machine = sleepless(&format!("vole-{round}"));
        let results = join_all(lab.clients().iter().map(|host| host.create(&machine))).await;
        let lost: Vec<_> = results.into_iter().filter(Result::is_err).map(refusal).collect();
        assert_eq!(lost, [409]);
    }
}

#[tokio::test]
async fn a_host_shows_its_own_calls_at_once_and_a_reused_name_starts_afresh() {
    let lab = Lab::start(3).await;
    let mut last_epoch = None;
    for round in 0..12 {
        let client = lab.client(round % 3);
        client.make("vole").await;
        assert_eq!(client.machines().await.unwrap().len(), 1);
        let answer = client.check("vole", Disk, MARKED, None).await;
        assert!(answer.epoch() > last_epoch && answer.wake() == Some(Wake::Boot));
        last_epoch = answer.epoch();
        let pid = client.mark("vole", 1).await.pid;
        client.flush("vole").await.unwrap();

        assert_eq!(client.delete("vole").await.unwrap().status, 204);
        assert_eq!(client.machines().await.unwrap(), []);
        assert_eq!(refusal(client.machine("vole").await), 404);
        assert!(!processes::exists(pid));
    }
    lab.converged(0).await;
}

#[tokio::test]
async fn a_call_repeated_with_its_idempotency_key_gets_the_first_answer_on_any_host() {
    let lab = Lab::start(3).await;
    lab.client(0).make("vole").await;
    lab.client(0).mark("vole", 1).await;
    let requests = [
        post("/v1/machines").json(&json!({"name": "named"})),
        post("/v1/machines").json(&json!({})),
        post("/v1/volumes").json(&json!({"name": "data", "size_mib": 1})),
        post("/v1/machines/vole/fork").json(&json!({"name": "child"})),
        post("/v1/machines/vole/checkpoints"),
    ];
    let made = |answer: Answer| {
        assert_eq!(answer.status, 201, "{answer}");
        let body: Value = answer.json().unwrap();
        (body["name"].clone(), body["id"].clone())
    };
    let mut firsts = Vec::new();
    for (key, request) in requests.into_iter().enumerate() {
        let request = request.header("idempotency-key", key);
        let send = async |host| made(retried(async || lab.client(host).call(&request).await).await);
        let answers = join_all([0, 1, 2].map(send)).await;
        assert!(answers.iter().all(|answer| *answer == answers[0]), "{answers:?}");
        firsts.push((request, answers[0].clone()));
    }
    lab.converged(4).await;

    lab.replace_every_host().await;
    for (request, first) in firsts {
        assert_eq!(made(retried(async || lab.client(1).call(&request).await).await), first);
    }
    let other =
        post("/v1/machines").json(&json!({"name": "named"})).header("idempotency-key", "new");
    assert_eq!(refusal(lab.client(0).call(&other).await), 409);
    lab.converged(4).await;
}

#[tokio::test]
async fn a_call_for_another_epoch_does_nothing() {
    let lab = Lab::start(2).await;
    let epoch = lab.client(0).create(&sleepless("vole")).await.unwrap().epoch;
    let client = lab.besides(lab.owner("vole").await);
    let checkpoint = client.checkpoint("vole").await.unwrap();
    let pid = client.mark("vole", 1).await.pid;
    let path = |call: &str| format!("/v1/machines/vole{call}");
    let keeping_the_epoch = [
        get(path("")),
        post(path("/flush")),
        post(path("/suspend")),
        post(path("/suspend")),
        post(path("/flush")),
        post(path("/wake")),
        post(path("/wake")),
        post(path("/checkpoints")),
        get(path("/checkpoints")),
        post(path("/fork")).json(&json!({"name": "child"})),
        delete(path(&format!("/checkpoints/{checkpoint}"))),
        delete(path("")),
    ];
    let restore = post(path("/restore")).json(&json!({"checkpoint": checkpoint}));

    for request in keeping_the_epoch.iter().chain([&restore]) {
        let stale = request.clone().header("roost-if-epoch", epoch + 1);
        assert_eq!(refusal(client.call(&stale).await), 409, "{}", request.path);
    }
    assert_eq!(client.status("vole").await.unwrap().0.pid, pid);
    for request in keeping_the_epoch {
        let answer = client.call(&request.clone().header("roost-if-epoch", epoch)).await.unwrap();
        assert_eq!(answer.epoch(), Some(epoch), "{}", request.path);
    }
}

#[tokio::test]
async fn lists_come_by_name_a_page_at_a_time() {
    let lab = Lab::start(2).await;
    let names: Vec<_> = (0..25).map(|index| format!("vole-{index:02}")).collect();
    let client = lab.client(0);
    join_all(names.iter().rev().map(|name| client.make(name))).await;
    lab.converged(25).await;

    let (mut pages, mut after) = (Vec::new(), String::new());
    loop {
        let request = get(format!("/v1/machines?limit=10{after}"));
        let page: MachinePage = lab.client(1).call_json(&request).await.unwrap();
        pages.push(page.machines.into_iter().map(|machine| machine.name).collect::<Vec<_>>());
        let Some(next) = page.next else { break };
        after = format!("&after={next}");
    }
    assert_eq!(pages, names.chunks(10).collect::<Vec<_>>());

    let blanks: MachinePage = client.call_json(&get("/v1/machines?limit=&after=")).await.unwrap();
    assert_eq!((blanks.machines.len(), blanks.next), (25, None));
    let rest: MachinePage = client.call_json(&get("/v1/machines?after=vole-1~")).await.unwrap();
    assert_eq!(rest.machines[0].name, "vole-20");
}

#[tokio::test]
async fn the_replicas_digest_follows_the_machines_and_reaches_a_newcomer() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    let digest = async || client.replica().await.unwrap().digest;
    let empty = digest().await;
    client.make("vole").await;
    let created = digest().await;
    let checkpoint = client.checkpoint("vole").await.unwrap();
    assert_eq!(digest().await, created);
    client.restore("vole", &checkpoint).await.unwrap();
    let restored = digest().await;
    assert!(empty != created && created != restored && restored != empty);
    lab.converged(1).await;

    let newcomer = lab.add_host(HostSpec::default()).await.unwrap();
    assert_eq!(lab.client(newcomer).replica().await.unwrap().machines, 1);
    lab.converged(1).await;
}

#[tokio::test]
async fn every_host_learns_how_many_machines_each_holds_and_runs() {
    let lab = Lab::start(3).await;
    for index in 0..9 {
        lab.client(0).make(&format!("vole-{index}")).await;
    }
    lab.client(0).wake("vole-0").await.unwrap();
    for host in 0..3 {
        let client = lab.client(host);
        assert_eq!(client.hosts().await.unwrap().own, lab.name(host));
        until("the counts add up", async || {
            let hosts = client.hosts().await.unwrap().hosts;
            let sums =
                hosts.iter().fold((0, 0), |(m, r), host| (m + host.machines, r + host.running));
            let listed = client.machines().await.unwrap();
            sums == (9, 1) && listed.iter().filter(|each| each.state == "running").count() == 1
        })
        .await;
    }
}

#[tokio::test]
async fn health_and_metrics_need_no_token() {
    let lab = Lab::start(1).await;
    let stranger = lab.client(0).without_token();
    assert!(stranger.is_healthy().await);
    let metrics = stranger.metrics().await.unwrap();
    for name in ["roost_gossip_sent_bytes_total", "roost_gossip_rows_written_total"] {
        assert!(metrics.sum(name, "").is_some(), "{name}");
    }
}

#[tokio::test]
async fn a_hosts_count_of_machines_shows_a_create_and_a_delete_at_once() {
    let lab = Lab::start(3).await;
    let client = lab.client(0);
    let counted = async || -> u64 {
        client.hosts().await.unwrap().hosts.iter().map(|host| host.machines).sum()
    };
    for made in 1..=12 {
        client.create(&sleepless(&format!("vole-{made}"))).await.unwrap();
        assert_eq!(counted().await, made);
    }
    client.delete("vole-1").await.unwrap();
    assert_eq!(counted().await, 11);
}

#[tokio::test]
async fn another_fleet_generates_another_name_for_the_same_idempotency_key() {
    let (ours, theirs) = tokio::join!(Lab::start(2), Lab::start(1));
    let request = post("/v1/machines").header("idempotency-key", "job-17");
    let mut names = Vec::new();
    for client in [ours.client(0), ours.client(1), theirs.client(0)] {
        names.push(client.call_json::<Value>(&request).await.unwrap()["name"].clone());
    }
    assert_eq!(names[0], names[1]);
    assert_ne!(names[0], names[2]);
}

#[tokio::test]
async fn a_generated_name_ends_in_twelve_or_more_random_characters() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let mut endings = std::collections::BTreeSet::new();
    for _ in 0..20 {
        let name = client.create(&NewMachine::default()).await.unwrap().name;
        let [_, _, ending] = name.split('-').collect::<Vec<_>>()[..] else { panic!("{name}") };
        assert!(ending.len() >= 12 && endings.insert(ending.to_owned()), "{name}");
    }
}

/// The API's fuzzer does not know this header.
#[tokio::test]
async fn any_epoch_to_have_moved_from_is_answered_and_anything_else_is_a_bad_request() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    client.call(&post("/v1/machines/vole/reboot")).await.unwrap();
    let status = |from| get("/v1/machines/vole").header("roost-moved-from", from);
    for from in ["0", "1", "2", "3", "18446744073709551615"] {
        let answer = client.call(&status(from)).await.unwrap();
        assert_eq!(answer.header("roost-moved-to"), Some(from), "a reboot is no move");
    }
    for from in ["", "-1", "1.5", "one", "1, 2", "18446744073709551616"] {
        assert_eq!(refusal(client.call(&status(from)).await), 400, "{from}");
    }
}

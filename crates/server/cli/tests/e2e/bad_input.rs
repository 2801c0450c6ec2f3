//! Bad input gets a clear error, changes nothing and crashes nothing.

use rand::RngCore;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};

use crate::harness::processes::{fails, roost, succeeds};
use crate::harness::*;

#[tokio::test]
async fn bad_names_sizes_and_bodies_make_nothing() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let names = ["", "Vole", "a.b", "../leases", "-a", "a b", "é", &"x".repeat(64)];
    let mut machines: Vec<_> = names.iter().map(|name| json!({"name": name})).collect();
    let mut volumes: Vec<_> =
        names.iter().map(|name| json!({"name": name, "size_mib": 1})).collect();
    for size in [json!(0), json!(-1), json!(1.5), json!("64"), json!(u32::MAX), json!(u64::MAX)] {
        machines.extend([json!({"memory_mib": size}), json!({"disk_mib": size})]);
        volumes.push(json!({"name": "data", "size_mib": size}));
    }
    machines.extend([json!({"idle_timeout_ms": -1}), json!({"public": "yes"}), json!(7)]);
    volumes.push(json!({}));

    for (path, bodies) in [("/v1/machines", machines), ("/v1/volumes", volumes)] {
        let junk = ["{".to_owned(), "\0\u{1}".to_owned(), "[".repeat(5000)];
        for body in bodies.iter().map(Value::to_string).chain(junk) {
            let request = post(path).json(&()).body(body.clone());
            assert!(matches!(refusal(client.call(&request).await), 400 | 422), "{body}");
        }
        let huge = post(path).json(&json!({"name": "x".repeat(3 << 20)}));
        assert_eq!(refusal(client.call(&huge).await), 413);
    }
    for body in [json!({"image": "no-such-image"}), json!({"volume": "no-such-volume"})] {
        let status = refusal(client.call(&post("/v1/machines").json(&body)).await);
        assert!(matches!(status, 400 | 404 | 422), "{body}");
    }
    for path in ["/v1/machines?limit=many", "/v1/machines?limit=-1"] {
        assert_eq!(refusal(client.call(&get(path)).await), 400, "{path}");
    }
    assert_eq!(client.machines().await.unwrap(), []);
    assert_eq!(lab.stored_bytes().await, 0);
}

#[tokio::test]
async fn every_call_names_a_parameter_or_a_field_that_it_does_not_know_and_does_nothing() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    let before = client.machines().await.unwrap();
    let document: Value = client.call_json(&get("/openapi.json")).await.unwrap();
    let paths = document["paths"].as_object().unwrap().iter().filter(|it| it.0.starts_with("/v1/"));
    for (path, item) in paths {
        let path = path.replace("{name}", "vole").replace("{id}", "one").replace("{pid}", "1");
        for (method, call) in item.as_object().unwrap() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let with = |query: &str| Request::api(method.clone(), format!("{path}{query}"));
            let mut slips = vec![(with("?slip=1"), "slip"), (with("?slip"), "slip")];
            if call["requestBody"]["content"].get("application/octet-stream").is_none() {
                slips.push((with("").json(&json!({"slip": null})), "slip"));
                slips.push((with("").body("slip=1"), "body"));
            }
            let parameters = call["parameters"].as_array().into_iter().flatten();
            for it in parameters.filter(|it| it["in"] == "query" && it["schema"]["items"].is_null())
            {
                let name = it["name"].as_str().unwrap();
                slips.push((with(&format!("?{name}=1&{name}=1")), name));
            }
            for (slip, name) in slips {
                let answer = client.send(&slip).await.unwrap();
                let is_named = String::from_utf8_lossy(&answer.body).contains(name);
                assert!(answer.status == 400 && is_named, "{slip:?}: {answer}");
            }
            assert_eq!(refusal(client.without_token().call(&with("?slip=1")).await), 401);
        }
    }
    assert_eq!(client.machines().await.unwrap(), before);

    client.call(&post("/v1/machines/vole/wake?").json(&json!({}))).await.unwrap();
    client.call(&get("/sandboxes?slip=1")).await.unwrap();
}

/// P1931.
#[tokio::test]
async fn every_list_takes_the_pages_that_the_command_line_asks_for() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    for name in ["a", "b"] {
        let new = json!({"name": name, "url": "http://w.invalid", "enabled": false});
        client.call(&post("/v1/webhooks").json(&new)).await.unwrap();
    }
    for (after, name, next) in [("", "a", json!("a")), ("a", "b", Value::Null)] {
        let list = get(format!("/v1/webhooks?limit=1&after={after}"));
        let page: Value = client.call_json(&list).await.unwrap();
        assert_eq!((&page["webhooks"][0]["name"], &page["next"]), (&json!(name), &next));
    }
    for kind in ["image", "project", "secret", "token", "volume", "webhook"] {
        succeeds(&mut lab.cli(&format!("{kind} ls"))).await;
    }
}

#[tokio::test]
async fn what_does_not_exist_is_a_404() {
    let lab = Lab::start(2).await;
    let path = |call: &str| format!("/v1/machines/nobody{call}");
    for request in [
        Request::machine("nobody", Method::GET, "/"),
        get(path("")),
        delete(path("")),
        post(path("/suspend")),
        post(path("/wake")),
        post(path("/flush")),
        post(path("/checkpoints")),
        get(path("/checkpoints")),
        post(path("/fork")).json(&json!({"name": "child"})),
        get("/v1/volumes/nothing"),
        delete("/v1/volumes/nothing"),
        post("/v1/hosts/nobody/drain"),
        get("/v1/nothing"),
    ] {
        for client in lab.clients() {
            assert_eq!(refusal(client.call(&request).await), 404, "{}", request.path);
        }
    }
    assert_eq!(lab.stored_bytes().await, 0);
}

#[tokio::test]
async fn a_wrong_token_opens_no_call() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.make("vole").await;
    let nearly = &lab.spec().token[..lab.spec().token.len() - 1];
    for stranger in [client.without_token(), client.with_token("wrong"), client.with_token(nearly)]
    {
        for request in [
            post("/v1/machines").json(&json!({})),
            get("/v1/machines"),
            get("/v1/machines/vole"),
            post("/v1/machines/vole/wake"),
            delete("/v1/machines/vole"),
            post("/v1/volumes").json(&json!({"name": "data", "size_mib": 1})),
            get("/v1/hosts"),
            post("/v1/hosts/host-0/drain"),
            get("/v1/replica"),
        ] {
            assert_eq!(refusal(stranger.call(&request).await), 401, "{}", request.path);
        }
    }
    assert_eq!(client.machine("vole").await.unwrap().state, "asleep");
    lab.converged(1).await;
}

#[tokio::test]
async fn every_slot_is_used_before_the_fleet_is_full() {
    let lab = Lab::with_flags(3, &["--slots", "2"]).await;
    let create = async |index: usize| {
        lab.client(index % 3).create(&sleepless(&format!("vole-{index}"))).await
    };
    for index in 0..6 {
        create(index).await.unwrap();
    }
    for index in 6..9 {
        assert_eq!(refusal(create(index).await), 507);
    }
    assert_eq!(refusal(lab.client(0).fork("vole-0", "child", None).await), 507);
    lab.converged(6).await;

    lab.client(0).delete("vole-0").await.unwrap();
    until("the slot is free again", async || create(6).await.is_ok()).await;
}

#[tokio::test]
async fn while_the_bucket_is_away_calls_are_refused_and_nothing_is_lost() {
    let lab = Lab::start(2).await;
    let client = lab.client(0);
    client.make("vole").await;
    let before = client.mark("vole", 1).await;
    let epoch = client.machine("vole").await.unwrap().epoch;

    lab.tap.set(Mode::Away);
    for host in lab.clients() {
        until("its lease lapses", async || !host.is_healthy().await).await;
    }
    let other = sleepless("other");
    let (count, create) = tokio::join!(client.count("vole"), client.create(&other));
    assert_eq!((refusal(count), refusal(create)), (503, 503));

    lab.tap.set(Mode::Normal);
    let (after, answer) = retried(async || client.status("vole").await).await;
    assert_eq!((after.pid, after.counter), (before.pid, before.counter));
    assert_eq!(answer.epoch(), Some(epoch));
    client.check_mark("vole", 1).await;
    assert_eq!(refusal(client.machine("other").await), 404);
}

#[tokio::test]
async fn junk_on_the_peer_port_is_dropped_and_counted() {
    let lab = Lab::start(2).await;
    lab.client(0).make("vole").await;
    lab.converged(1).await;
    let client = lab.client(0);
    let dropped =
        async || client.metrics().await.unwrap().sum("roost_peer_dropped_total", "").unwrap_or(0.0);
    let udp = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for length in [1, 16, 40, 100, 1400, 20_000] {
        let mut junk = vec![0; length];
        rand::rng().fill_bytes(&mut junk);
        let before = dropped().await;
        udp.send_to(&junk, lab.peer_addr(0)).await.unwrap();
        until("the datagram is counted", async || dropped().await > before).await;

        for address in [lab.peer_addr(0), client.addr()] {
            let mut tcp = TcpStream::connect(address).await.unwrap();
            // The host may hang up at any point.
            let _ = (tcp.write_all(&junk).await, tcp.shutdown().await);
            let _ =
                tokio::time::timeout(TEST_TIMEOUT, tcp.read_to_end(&mut Vec::new())).await.unwrap();
        }
    }
    for client in lab.clients() {
        client.count("vole").await.unwrap();
    }
    lab.converged(1).await;
}

#[tokio::test]
async fn a_host_that_cannot_work_says_why_and_exits() {
    let lab = Lab::start(0).await;
    let ((endpoint, url), spec) = (lab.bucket_location(), lab.spec());
    // Flags come from the environment here, so that each case can replace one.
    let complaint = async |name: &str, value: &str| {
        let mut host = roost(lab.dir(), "host");
        host.envs([
            ("ROOST_NAME", "host"),
            ("ROOST_LISTEN", "127.0.0.1:0"),
            ("ROOST_PEER_LISTEN", "127.0.0.1:0"),
            ("ROOST_CACHE", &format!("cache-{name}")),
            ("ROOST_BUCKET", &url),
            ("ROOST_BUCKET_ENDPOINT", &endpoint),
            ("ROOST_TOKEN", &spec.token),
            ("ROOST_CLUSTER_KEY", &spec.cluster_key),
            ("AWS_ACCESS_KEY_ID", &spec.access_key_id),
            ("AWS_SECRET_ACCESS_KEY", &spec.secret_access_key),
            (name, value),
        ]);
        fails(&mut host).await
    };
    let taken = endpoint.trim_start_matches("http://");
    let cases = [
        ("ROOST_NAME", "a b", "--name"),
        ("ROOST_SLOTS", "many", "--slots"),
        ("ROOST_LISTEN", "nowhere", "--listen"),
        ("ROOST_LISTEN", taken, taken),
        ("ROOST_BUCKET", "ftp://roost", "s3://"),
        ("ROOST_TOKEN", "", "ROOST_TOKEN"),
        ("ROOST_CLUSTER_KEY", "short", "ROOST_CLUSTER_KEY"),
        ("AWS_SECRET_ACCESS_KEY", "wrong", "bucket"),
        ("ROOST_BUCKET_ENDPOINT", "http://127.0.0.1:1", "bucket"),
    ];
    futures::future::join_all(cases.map(async |(name, value, mentioned)| {
        let complaint = complaint(name, value).await;
        assert!(complaint.contains(mentioned), "{name}={value}: {complaint}");
    }))
    .await;

    lab.tap.set(Mode::Careless);
    let complaint = complaint("ROOST_NAME", "host").await;
    assert!(complaint.contains("condition"), "{complaint}");
    assert_eq!(lab.objects("leases/").await, []);
}

#[tokio::test]
async fn a_client_that_sends_its_whole_body_before_reading_still_hears_why_it_was_refused() {
    let lab = Lab::start(1).await;
    let (body, token) = (vec![b' '; 32 << 20], &lab.spec().token);
    for (host, token, status) in [("api", &**token, "413"), ("vole.localhost", "wrong", "401")] {
        let head = format!(
            "POST /v1/machines HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n\
             Content-Length: {}\r\n\r\n",
            body.len()
        );
        let mut stream = TcpStream::connect(lab.client(0).addr()).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        stream.write_all(&body).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        assert_eq!(answer.split(' ').nth(1), Some(status), "{answer}");
    }
}

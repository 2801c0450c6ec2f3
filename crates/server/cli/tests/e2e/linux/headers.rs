//! Headers that the host sets on a guest's HTTPS requests, and the keys that they are stored under.

use super::internet::{Internet, is_inside_namespaces};
use super::*;
use crate::backups::on_bucket;
use crate::harness::processes::fails;
use crate::projects::project;
use crate::vault::{another_token, create, demand_absent};

/// Speaks through a WebSocket's tunnel, with no protocol named in its TLS hello.
const WEBSOCKET: &str = r#"python3 -c 'import socket, ssl
stream = ssl.create_default_context().wrap_socket(socket.create_connection(("api.test", 443)), server_hostname="api.test")
stream.sendall(b"GET /socket HTTP/1.1\r\nHost: api.test\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\r\n")
assert b"close" not in stream.recv(999)
stream.sendall(b"echo")
print(stream.recv(4).decode())'"#;

/// Waits for the end of a kept connection, which the server closes without having said that it would.
const LAST: &str = r#"python3 -c 'import http.client
server = http.client.HTTPSConnection("api.test")
server.request("GET", "/last")
print(server.getresponse().read() + (server.sock.recv(1) if server.sock else b""))'"#;

pub fn set_headers(name: &str) -> Request {
    let header = json!({"Authorization": "Bearer ${secret.key}"});
    let headers = json!({"api.test": header, "*.wild.test": header, "forged.test": header});
    update(name, json!({"egress": {"allow": ["*.test"], "headers": headers}}))
}

/// The path and the `Authorization` of each request that has come.
fn requests(internet: &Internet) -> Vec<String> {
    let heard = internet.heard();
    heard
        .lines()
        .filter_map(|it| Some(it.strip_prefix("http ")?.splitn(3, ' ').nth(2)?.into()))
        .collect()
}

/// Checks what each of several scripts prints in `vole`, and which of its requests arrive.
async fn try_each_client(lab: &Lab, internet: &Internet) {
    lab.sh("vole", "head -c 3000000 /dev/urandom >/tmp/body").await;
    let echo = "--data-binary @/tmp/body https://api.test/echo | cmp - /tmp/body";
    let status = "curl -so /dev/null -w '%{http_code}'";
    for (script, printed, paths) in [
        (
            "curl -sSH 'Authorization: own' -w '%{http_version}' https://api.test/2".into(),
            "ok2",
            &["/2"][..],
        ),
        (
            "curl -sS --http1.1 -w '%{num_connects}' https://api.test/a https://api.test/b".into(),
            "ok1ok0",
            &["/a", "/b"],
        ),
        (format!("curl -sS {echo} && curl -sS --http1.1 {echo}"), "", &["/echo"; 2]),
        (
            "curl -sS --resolve a.wild.test:443:203.0.113.2 https://a.wild.test/w".into(),
            "ok",
            &["/w"],
        ),
        (
            r#"sudo python3 -c 'import urllib.request as it; it.urlopen("https://api.test/p")'"#
                .into(),
            "",
            &["/p"],
        ),
        (
            "git ls-remote https://api.test/g | cut -f 2".into(),
            "refs/heads/main",
            &["/g/info/refs?service=git-upload-pack", "/g/HEAD"],
        ),
        (LAST.into(), "b'ok'", &["/last"]),
        (WEBSOCKET.into(), "echo", &["/socket"]),
        ("grep -c BEGIN $NODE_EXTRA_CA_CERTS".into(), "1", &[]),
        (format!("{status} -H 'Host: evil.test' https://api.test"), "403", &[]),
        (
            format!("{status} --http1.1 --request-target https://evil.test/ https://api.test"),
            "403",
            &[],
        ),
        (format!("{status} -X TRACE https://api.test"), "403", &[]),
        (format!("{status} -k https://forged.test || true"), "000", &[]),
        // The guest does not trust this internet, so it has been shown the server's own certificate.
        ("curl -s https://good.test; echo $?".into(), "60", &[]),
    ] {
        let before = requests(internet).len();
        assert_eq!(lab.sh("vole", &script).await, printed, "{script}");
        let expected = Vec::from_iter(paths.iter().map(|it| format!("{it} Bearer telltale")));
        assert_eq!(requests(internet)[before..], expected, "{script}");
    }
    lab.sh("vole", "curl -sSk https://good.test/other http://api.test/plain").await;
    assert!(requests(internet).ends_with(&["/other -".into(), "/plain -".into()]));
}

#[tokio::test]
async fn a_running_guests_tools_use_a_secret_that_only_its_domain_ever_gets() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(2).await;
    lab.create_linux("vole", "--outbound").await;
    lab.client(0).wake("vole").await.unwrap();
    let other = lab.besides(lab.owner("vole").await);
    other.call(&create("key", "telltale")).await.unwrap();
    other.call(&set_headers("vole")).await.unwrap();
    try_each_client(&lab, &internet).await;

    succeeds(&mut lab.cli("fork vole pup")).await;
    demand_absent(&lab, "telltale").await;
    other
        .call(&Request::api(Method::PATCH, "/v1/secrets/key").json(&json!({"value": "new"})))
        .await
        .unwrap();
    lab.sh("vole", "curl -sS https://api.test/next").await;
    assert_eq!(requests(&internet).last().unwrap(), "/next Bearer new");
    succeeds(
        lab.cli("service set pup").arg("curl --cacert $NODE_EXTRA_CA_CERTS https://api.test/s"),
    )
    .await;
    other.wake("pup").await.unwrap();
    until("the fork's service is heard", async || internet.heard().contains("/s Bearer new")).await;

    // A guest with no roots of its own is given its host's, or it would trust no other domain.
    lab.create_linux("bare", "--outbound").await;
    lab.sh("bare", "sudo rm -r /etc/ssl /usr/local/share").await;
    other.call(&set_headers("bare")).await.unwrap();
    assert_eq!(lab.sh("bare", "curl -sS https://api.test https://good.test").await, "okok");

    other.call(&delete("/v1/secrets/key")).await.unwrap();
    assert!(
        lab.sh("vole", "curl -s https://api.test/gone").await.contains("there is no secret key")
    );
    assert!(!internet.heard().contains("/gone"));
}

#[tokio::test]
async fn answers_end_in_the_same_way_with_headers_as_without() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(1).await;
    lab.create_linux("vole", "--outbound").await;
    lab.client(0).call(&create("key", "telltale")).await.unwrap();
    lab.client(0).call(&set_headers("vole")).await.unwrap();
    for (flags, path, printed) in [
        ("--http1.1 -w '%{exitcode} %{size_download}'", "unframed/close", "0 1000000"),
        ("--http1.1 -w '%{exitcode}'", "unframed/reset", "56"),
        ("--http1.1 -w '%{exitcode}'", "unframed/spoil", "56"),
        ("-Z --parallel-max 2 -w '%{exitcode}'", "retiring/[1-9]", "000000000"),
    ] {
        for domain in ["good.test", "api.test"] {
            let script = format!("curl -sko /dev/null {flags} 'https://{domain}/{path}' || true");
            assert_eq!(lab.sh("vole", &script).await, printed, "{script}");
        }
        assert!(requests(&internet).last().unwrap().ends_with("Bearer telltale"));
    }
}

/// S1374. The other token plants its rule under the secret's name, before the secret is made.
#[tokio::test]
async fn a_secret_without_domains_is_not_sent_by_a_rule_that_is_older_than_it() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(1).await;
    let keeper = project(&lab.client(0), "acme", json!({})).await;
    let other = another_token(&lab.client(0), "acme").await;
    let headers = json!({"good.test": {"Authorization": "${secret.key}"}});
    let machine =
        json!({"name": "vole", "image": "base", "outbound": true, "egress": {"headers": headers}});
    other.call(&create("key", "a decoy")).await.unwrap();
    other.call(&post("/v1/machines").json(&machine)).await.unwrap();
    other.call(&delete("/v1/secrets/key")).await.unwrap();

    keeper.call(&create("key", "telltale")).await.unwrap();
    let printed = lab.sh("vole", "curl -sS https://good.test/planted").await;
    assert_eq!(requests(&internet), [""; 0]);
    assert!(printed.contains("has no domains yet"), "{printed}");
    keeper.call(&set_headers("vole")).await.unwrap();
    lab.sh("vole", "curl -sS https://api.test/meant").await;
    assert_eq!(requests(&internet), ["/meant Bearer telltale"]);
}

fn replace(value: &str) -> Request {
    Request::api(Method::PATCH, "/v1/secrets/key").json(&json!({"value": value}))
}

/// Has `vole` use a secret on the one host of `lab`, and gives a client of a second, which takes no machine.
async fn use_a_secret_and_add_a_host(lab: &Lab) -> Client {
    lab.create_linux("vole", "--outbound").await;
    lab.client(0).call(&create("key", "first")).await.unwrap();
    lab.client(0).call(&set_headers("vole")).await.unwrap();
    let mut spec = HostSpec::default();
    spec.process.args = vec!["--slots=0".into()];
    let other = lab.client(lab.add_host(spec).await.unwrap());
    lab.acquainted().await;
    lab.sh("vole", "curl -sS https://api.test/a").await;
    other.with_timeout(TEST_TIMEOUT)
}

/// S1521.
#[tokio::test]
async fn a_change_of_a_secret_is_not_confirmed_while_a_host_that_uses_it_cannot_be_told() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let (lab, mut relay) = (internet.fleet(1).await, Relay::bind().await);
    assert!(lab.terminate(0, TEST_TIMEOUT).await.unwrap().success());
    lab.set_args(0, [format!("--peer-advertise={}", relay.front)]);
    lab.restart(0).await.unwrap();
    relay.lead_to(lab.peer_addr(0));
    let other = use_a_secret_and_add_a_host(&lab).await;

    let closed = relay.valve.write().await;
    let status = other.send(&replace("second")).await.unwrap().status;
    lab.sh("vole", "curl -sS https://api.test/b").await;
    assert_eq!(status, 502, "the server has heard {:?}", requests(&internet));
    for expected in [502, 503] {
        assert_eq!(refusal(other.call(&delete("/v1/secrets/key")).await), expected);
    }
    drop(closed);
    assert_eq!(refusal(other.call(&delete("/v1/secrets/key")).await), 404);
    assert!(lab.sh("vole", "curl -s https://api.test/c").await.contains("there is no secret key"));
}

/// S1521. Nobody tells a host that has no lease.
#[tokio::test]
async fn a_host_that_has_lost_its_lease_does_not_use_a_secret_that_was_replaced_meanwhile() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(1).await;
    let other = use_a_secret_and_add_a_host(&lab).await;
    lab.client(0).suspend("vole").await.unwrap();
    lab.stop_past_its_lease(0).await;
    other.call(&replace("second")).await.unwrap();
    lab.signal(0, Signal::CONT);
    retried(async || lab.client(0).wake("vole").await).await;
    lab.sh("vole", "curl -sS https://api.test/b").await;
    assert_eq!(requests(&internet), ["/a Bearer first", "/b Bearer second"]);
}

/// S1152. The call with the headers begins while the owner is still writing the narrower list.
#[tokio::test]
async fn e2bs_new_rules_do_not_undo_a_narrowing_that_they_overlap() {
    let lab = Lab::with_linux(2).await;
    let new = json!({"templateID": "base", "network": {"allowOut": ["a.test", "wide.test"]}});
    let sandbox: Value = lab.client(0).call_json(&post("/sandboxes").json(&new)).await.unwrap();
    let name = sandbox["sandboxID"].as_str().unwrap();
    lab.sh(name, "true").await;
    let owner = lab.owner(name).await;
    let put = |it| Request::api(Method::PUT, format!("/sandboxes/{name}/network")).json(&it);
    let narrow = put(json!({"allowOut": ["a.test"]}));
    let rules = put(json!({"rules": {"a.test": [{"transform": {"headers": {"X-Key": "1"}}}]}}));
    for client in [lab.besides(owner), lab.client(owner)] {
        client.call(&put(new["network"].clone())).await.unwrap();
        // Nothing else is left for the owner to write, so the write that is caught is the narrowing.
        client.suspend(name).await.unwrap();
        let writes = lab.tap.hold_writes(&format!("machines/{name}/"), Stage::Request);
        let (narrowed, (ruled, ())) = tokio::join!(client.call(&narrow), async {
            writes.caught_one().await;
            tokio::join!(client.call(&rules), async {
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
                lab.tap.stop_catching();
                writes.release().await;
            })
        });
        narrowed.and(ruled).unwrap();
        let shown: Value = client.call_json(&get(format!("/v1/machines/{name}"))).await.unwrap();
        let both = json!({"allow": ["a.test"], "headers": {"a.test": {"X-Key": "1"}}});
        assert_eq!(shown["egress"], both);
    }
}

#[tokio::test]
async fn python_keeps_secrets_and_has_them_filled_in() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(3).await;
    succeeds(&mut e2b::sdk(&lab, "python", "python_network.py", &["Secrets"])).await;
    assert_eq!(requests(&internet), ["/a one", "/b two", "/c -", "/d three"]);
}

#[tokio::test]
async fn a_sandboxs_environment_is_encrypted_and_a_fleet_without_its_key_loses_only_that() {
    let (lab, other) = (Lab::with_linux(1).await, Lab::start(0).await);
    let new =
        post("/sandboxes").json(&json!({"templateID": "base", "envVars": {"KEY": "telltale"}}));
    let sandbox: Value = lab.client(0).call_json(&new).await.unwrap();
    let name = sandbox["sandboxID"].as_str().unwrap();
    lab.client(0).suspend(name).await.unwrap();
    demand_absent(&lab, "telltale").await;
    let file = lab.dir().join("backup.tar").display().to_string();
    succeeds(&mut on_bucket(&lab, &format!("export {file} {name}"))).await;
    assert_eq!(lab.sh(name, "echo $KEY").await, "telltale");

    succeeds(&mut on_bucket(&other, &format!("import {file}"))).await;
    other.add_host(HostSpec::default()).await.unwrap();
    let refusal = fails(&mut other.cli(&format!("exec --retry-s 9999 {name} -- true"))).await;
    assert!(refusal.contains("KEY cannot be decrypted"), "{refusal}");
    for environment in [&[("ROOST_CLUSTER_KEY_ALSO", &*lab.spec().cluster_key)][..], &[]] {
        other.terminate(0, TEST_TIMEOUT).await.unwrap();
        other.set_env(0, environment);
        other.restart(0).await.unwrap();
    }
    assert_eq!(other.sh(name, "echo $KEY").await, "telltale");
}

/// W3200.
#[tokio::test]
async fn a_guests_request_waits_for_the_domains_of_a_secret_that_its_rules_already_name() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(1).await;
    lab.create_linux("vole", "--outbound").await;
    lab.sh("vole", "curl -sSk https://good.test").await;
    let (client, rules) = (lab.client(0), set_headers("vole"));
    client.call(&create("key", "telltale")).await.unwrap();
    let holding = lab.tap.hold_next_write("secrets/", Stage::Answer);
    let request = async {
        holding.caught_one().await;
        let binding = lab.tap.hold_next_write("secrets/", Stage::Request);
        holding.release().await;
        binding.caught_one().await;
        let release = async {
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            assert!(!internet.heard().contains("/early"));
            binding.release().await;
        };
        tokio::join!(lab.sh("vole", "curl -sS https://api.test/early"), release).0
    };
    let (updated, printed) = tokio::join!(client.call(&rules), request);
    updated.unwrap();
    assert_eq!(printed, "ok");
    assert_eq!(requests(&internet).last().unwrap(), "/early Bearer telltale");
}

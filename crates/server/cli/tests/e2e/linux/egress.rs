//! A machine's egress rules, against a guest that tries to get round them.

use super::internet::{Internet, is_inside_namespaces};
use super::*;

const ALLOW: &str = "--allow good.test,*.wild.test,inward.test,own.test,10.2.0.0/16";
const HONEST: &str = "kept_address kept_wildcard_address http https long_answer padded_query";
const BY_ADDRESS: &str = "address false_host false_sni false_wildcard_sni";
const BY_NEIGHBOUR: &str = "neighbours_host neighbours_sni no_sni second_host";

/// Those of the `attempts` in `attempts.py`, or of them all, that get through.
async fn gets_through(lab: &Lab, name: &str, attempts: &[&str]) -> String {
    let mut command = lab.cli(&format!("exec {name} -- python3 -c"));
    succeeds(command.arg(include_str!("attempts.py")).args(attempts)).await.trim().to_owned()
}

#[tokio::test]
async fn a_guest_cannot_lie_its_way_past_its_rules_and_its_user_sees_the_refusals() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let (lab, _own) =
        (internet.fleet(1).await, std::net::TcpListener::bind("0.0.0.0:8000").unwrap());
    lab.create_linux("vole", ALLOW).await;
    assert_eq!(gets_through(&lab, "vole", &[]).await, HONEST);
    let heard = internet.heard();
    assert!(!["evil", "gOOd", "113.3", "10.2.0"].iter().any(|it| heard.contains(it)), "{heard}");

    let refusals: Value =
        lab.client(0).call_json(&get("/v1/machines/vole/refusals")).await.unwrap();
    assert_eq!(refusals["total"], 12, "{refusals:#}");
    assert_eq!(lab.total("roost_outbound_refused_total").await, 12.0);
    for words in ["egress refusals vole", "logs vole"] {
        let shown = succeeds(&mut lab.cli(words)).await;
        assert!(shown.contains("203.0.113.3 is not an address of that name"), "{shown}");
        assert!(shown.contains("evil.test:443") && shown.contains("10.2.0.2:80"), "{shown}");
    }

    // So each attempt does work where it is allowed, and no rule opens what the host refuses.
    for (words, expected) in [
        ("set vole --deny 203.0.113.3/32", format!("{HONEST} query query_by_tcp {BY_NEIGHBOUR}")),
        ("set vole --deny 203.0.113.0/24 --allow 203.0.113.3", BY_ADDRESS.into()),
        ("set vole --deny 0.0.0.0/0", String::new()),
        ("rm vole", format!("{HONEST} query query_by_tcp {BY_ADDRESS} {BY_NEIGHBOUR}")),
    ] {
        succeeds(&mut lab.cli(&format!("egress {words}"))).await;
        assert_eq!(gets_through(&lab, "vole", &[]).await, expected, "{words}");
    }
}

#[tokio::test]
async fn new_rules_cut_only_what_they_refuse_and_hold_wherever_the_machine_goes() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(2).await;
    lab.create_linux("vole", "--outbound").await;
    let before_rules = lab.client(0).checkpoint("vole").await.unwrap();
    let hold =
        "trap '' PIPE; exec 3<>/dev/tcp/good.test/8000 4<>/dev/tcp/evil.test/8000; mkfifo /tmp/go
        for fd in 3 4; do echo $fd >&$fd && head -n 1 <&$fd; done >/tmp/go";
    succeeds(lab.cli("exec vole --detach -- bash -c").arg(hold)).await;
    lab.sh("vole", "until [ -e /tmp/go ]; do sleep 0.1; done").await;
    succeeds(&mut lab.cli(&format!("egress set vole {ALLOW}"))).await;
    until("the quiet connection is cut", async || internet.heard().contains("reset")).await;
    assert_eq!(lab.sh("vole", "cat /tmp/go").await, "3");

    let check =
        async |name| assert_eq!(gets_through(&lab, name, &["http", "address"]).await, "http");
    lab.client(1).restore("vole", &before_rules).await.unwrap();
    check("vole").await;
    succeeds(&mut lab.cli(&format!("fork vole pup --checkpoint {before_rules}"))).await;
    check("pup").await;
    lab.client(0).delete("pup").await.unwrap();
    let first = lab.name(lab.owner("vole").await);
    lab.client(0).drain(&first).await.unwrap();
    until_moved(&lab.client(0), "vole", &first).await;
    check("vole").await;
    succeeds(&mut lab.cli(&format!("drain {first} --undo"))).await;
    let survivor = lab.destroy_owner("vole").await;
    retried(async || survivor.wake("vole").await).await;
    check("vole").await;
}

/// W1760.
#[tokio::test]
async fn an_address_that_a_guest_has_looked_up_goes_with_its_memory_for_as_long_as_its_rules_allow()
{
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(1).await;
    let client = lab.client(0);
    lab.create_linux("vole", "--allow *.wild.test").await;
    let fetch = async |name| {
        let kept = "--resolve balanced.wild.test:80:203.0.113.2";
        lab.sh(name, &format!("curl -s {kept} http://balanced.wild.test || echo refused")).await
    };
    assert_eq!(lab.sh("vole", "curl -sS http://balanced.wild.test").await, "ok");
    client.suspend("vole").await.unwrap();
    client.fork("vole", "pup", None).await.unwrap();
    assert_eq!([fetch("vole").await, fetch("pup").await], ["ok"; 2]);

    client.suspend("pup").await.unwrap();
    succeeds(&mut lab.cli("egress set pup --allow good.test")).await;
    assert_eq!(fetch("pup").await, "refused");
    succeeds(&mut lab.cli("reboot vole")).await;
    retried(async || client.wake("vole").await).await;
    assert_eq!(fetch("vole").await, "refused");
}

#[tokio::test]
async fn python_sets_and_updates_a_sandboxs_network() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(3).await;
    // Together they run curl in some thirty emulated guests, which can outlast the wait for one command.
    for class in ["Rules", "Snapshots", "WithoutInternet", "DenyingAll", "AllowingOne"] {
        succeeds(&mut e2b::sdk(&lab, "python", "python_network.py", &[class])).await;
    }
}

#[tokio::test]
async fn a_host_that_may_bind_any_address_refuses_guests_only_its_own() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    std::fs::write("/proc/sys/net/ipv4/ip_nonlocal_bind", "1").unwrap();
    let lab = internet.fleet(1).await;
    lab.create_linux("vole", "--outbound").await;
    assert_eq!(lab.sh("vole", "curl -s http://own.test; curl -sS http://good.test").await, "ok");
    let refusals = succeeds(&mut lab.cli("egress refusals vole")).await;
    assert!(refusals.contains("203.0.113.1:80"), "{refusals}");
}

#[tokio::test]
async fn a_commit_to_other_sizes_boots_with_them_and_reaches_no_more_than_its_machine() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(1).await;
    lab.create_linux("vole", ALLOW).await;
    let attempt = "(: >/dev/tcp/evil.test/8000) 2>/dev/null; nproc >>~/tried";
    lab.sh("vole", &format!("echo '{attempt}' >~/.bash_profile")).await;
    succeeds(&mut lab.cli("suspend vole")).await;
    succeeds(&mut lab.cli("image commit vole copy --cpus 2")).await;
    succeeds(&mut lab.cli("create wren --image copy")).await;
    assert_eq!(lab.sh("wren", "tail -n 1 tried").await, "2");
    assert!(!internet.heard().contains("evil"), "{}", internet.heard());
}

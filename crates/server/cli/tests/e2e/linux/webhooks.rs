//! Webhooks, with a receiver in a network namespace of its own. The simulator's `webhooks` has the faults.

use std::fs;

use roost_store::Backend;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::internet::{is_inside_namespaces, start_far};
use super::*;
use crate::projects::project;

/// `receiver.py`. Its certificate is for `good.test` alone, and `private.test` has a private address.
struct Receiver(TempDir, #[allow(dead_code, reason = "dropping it ends it")] Child);

impl Receiver {
    async fn start() -> (Self, Lab) {
        Self::with_hosts(HostSpec::default()).await
    }

    async fn with_hosts(mut host: HostSpec) -> (Self, Lab) {
        let dir = tempfile::tempdir().unwrap();
        let made = rcgen::generate_simple_self_signed(["good.test".into()]).unwrap();
        let hosts = "203.0.113.2 good.test other.test\n10.2.0.2 private.test\n".into();
        for (file, text) in [
            ("cert.pem", made.cert.pem()),
            ("key.pem", made.signing_key.serialize_pem()),
            ("hosts", hosts),
        ] {
            fs::write(dir.path().join(file), text).unwrap();
        }
        succeeds(Command::new("mount").args(["--bind", "hosts", "/etc/hosts"]).current_dir(&dir))
            .await;
        let mut server = Command::new("unshare");
        server.args(["--net", "python3", "-c", include_str!("receiver.py")]).current_dir(&dir);
        let server = start_far(&mut server, "203.0.113 10.2.0").await;
        let lab = Lab::start(0).await;
        host.process
            .env
            .push(("SSL_CERT_FILE".into(), dir.path().join("cert.pem").display().to_string()));
        for _ in 0..2 {
            lab.add_host(host.clone()).await.unwrap();
        }
        lab.acquainted().await;
        (Self(dir, server), lab)
    }

    fn trust(&self, path: &str, secret: &str) {
        fs::write(self.0.path().join(path), secret).unwrap();
    }

    /// What has been posted to `path`, once an event of the type `last` has.
    async fn until_heard(&self, path: &str, last: &str) -> Vec<Value> {
        let heard = || {
            let text = fs::read_to_string(self.0.path().join("heard")).unwrap_or_default();
            Vec::from_iter(
                text.lines()
                    .flat_map(serde_json::from_str::<Value>)
                    .filter(|it| it["path"] == path),
            )
        };
        until(last, async || heard().iter().any(|it| it["type"] == last)).await;
        heard()
    }
}

fn types(events: &[Value]) -> Vec<&str> {
    events.iter().map(|it| it["type"].as_str().unwrap().rsplit('.').next().unwrap()).collect()
}

fn webhook(name: &str, url: &str) -> Request {
    post("/v1/webhooks").json(&json!({"name": name, "url": url}))
}

#[tokio::test]
async fn a_projects_events_are_posted_signed_and_only_where_a_guest_could_reach() {
    if !is_inside_namespaces().await {
        return;
    }
    let (receiver, lab) = Receiver::start().await;
    let operator = lab.client(0);
    let alpha = project(&operator, "alpha", json!({})).await;
    for url in [
        "ftp://good.test",
        "http://",
        "http://me:pw@good.test",
        "http://good.test:70000",
        "http://a b",
    ] {
        assert_eq!(refusal(alpha.call(&webhook("bad", url)).await), 400, "{url}");
    }
    for host in ["localhost", "[::1]", "10.2.0.2", "203.0.113.1", &operator.addr().to_string()] {
        assert_eq!(
            refusal(alpha.call(&webhook("bad", &format!("http://{host}"))).await),
            422,
            "{host}"
        );
    }
    let mut create = lab.cli("webhook create own https://good.test:8443/own --json");
    let made: Value =
        serde_json::from_str(&succeeds(create.env("ROOST_TOKEN", alpha.token().unwrap())).await)
            .unwrap();
    let failing = [
        ("private", "http://private.test:8000/own", "no address that guests may reach"),
        ("forged", "https://other.test:8443/own", "certificate"),
        ("moved", "http://good.test:8000/elsewhere", "307"),
    ];
    for (name, url, _) in failing {
        alpha.call(&webhook(name, url)).await.unwrap();
    }
    operator.make("hidden").await;
    alpha.make("vole").await;
    alpha.count("vole").await.unwrap();
    alpha.delete("vole").await.unwrap();
    for (name, _, why) in failing.into_iter().chain([("own", "", "307")]) {
        let shown =
            async || alpha.call_json::<Value>(&get(format!("/v1/webhooks/{name}"))).await.unwrap();
        until(why, async || shown().await["delivery"]["error"].to_string().contains(why)).await;
        assert!(shown().await.get("secret").is_none());
    }
    let secret = made["secret"].as_str().unwrap();
    receiver.trust("own", secret);
    assert_eq!(
        types(&receiver.until_heard("/own", "machine.deleted").await),
        ["created", "woke", "deleted"]
    );
    let stored = lab.store.get("webhooks/alpha", roost_store::Part::Whole).await.unwrap().bytes;
    assert!(
        ![secret.into(), hex::encode(secret)]
            .iter()
            .any(|it| String::from_utf8_lossy(&stored).contains(it))
    );

    operator.call(&delete("/v1/projects/alpha")).await.unwrap();
    let namesake = project(&operator, "alpha", json!({})).await;
    assert_eq!(
        namesake.call_json::<Value>(&get("/v1/webhooks")).await.unwrap(),
        json!({"webhooks": [], "next": null})
    );
}

#[tokio::test]
async fn e2bs_calls_list_a_sandboxs_events_and_have_them_posted() {
    if !is_inside_namespaces().await {
        return;
    }
    let (receiver, lab) = Receiver::start().await;
    lab.add_base_image().await;
    let (client, key) = (lab.client(0).without_token(), &lab.spec().token);
    let call = async |request: Request| client.call(&request.header("x-api-key", key)).await;
    let events = ["sandbox.lifecycle.created", "sandbox.lifecycle.killed"];
    let new = json!({"name": "My hook", "url": "http://good.test:8000/e2b", "events": events, "signatureSecret": "first"});
    let made: Value = call(post("/events/webhooks").json(&new)).await.unwrap().json().unwrap();
    let path = format!("/events/webhooks/{}", made["id"].as_str().unwrap());
    call(Request::api(Method::PATCH, &path).json(&json!({"signatureSecret": "second"})))
        .await
        .unwrap();
    assert_eq!(
        call(get("/events/webhooks")).await.unwrap().json::<Value>().unwrap(),
        json!([made])
    );
    receiver.trust("e2b", "second");

    lab.client(0).make("no-sandbox").await;
    let create = post("/sandboxes")
        .json(&json!({"templateID": "base", "timeout": 600, "metadata": {"user": "17"}}));
    let id = &call(create).await.unwrap().json::<Value>().unwrap()["sandboxID"];
    let sandbox = format!("/sandboxes/{}", id.as_str().unwrap());
    call(delete(&sandbox)).await.unwrap();
    let heard = receiver.until_heard("/e2b", events[1]).await;
    assert_eq!(types(&heard), ["created", "killed"]);
    assert_eq!(
        (&heard[1]["sandbox_id"], &heard[1]["event_data"]["sandbox_metadata"]["user"]),
        (id, &json!("17"))
    );
    for (query, kind) in [("limit=1", "killed"), ("limit=1&orderAsc=true", "created")] {
        let listed: Vec<Value> =
            call(get(format!("/events{sandbox}?{query}"))).await.unwrap().json().unwrap();
        assert_eq!((types(&listed), &listed[0]["sandboxId"]), (vec![kind], id));
    }
    call(delete(&path)).await.unwrap();
    assert_eq!(client.send(&get(&path).header("x-api-key", key)).await.unwrap().status, 404);
}

/// L3250.
#[tokio::test]
async fn an_exit_with_a_deadline_leaves_its_events_before_it_has_seen_its_clients_off() {
    if !is_inside_namespaces().await {
        return;
    }
    let mut host = HostSpec::default();
    host.process
        .env
        .extend(["ROOST_EXIT_WITHIN_S", "ROOST_LINGER_S"].map(|it| (it.into(), "3600".into())));
    let (_receiver, lab) = Receiver::with_hosts(host).await;
    lab.client(0).call(&webhook("own", "http://good.test:8000/own")).await.unwrap();
    lab.client(0).make("vole").await;
    lab.signal(lab.owner("vole").await, Signal::TERM);
    until("they are in the bucket", async || !lab.objects("undelivered/").await.is_empty()).await;
}

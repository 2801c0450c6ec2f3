//! Secrets as the API keeps them. `linux::headers` has what guests do with them.

use futures::future::join_all;
use roost_store::{Backend, Condition, Part};

use crate::harness::processes::succeeds;
use crate::harness::*;
use crate::projects::project;

pub fn create(name: &str, value: &str) -> Request {
    post("/v1/secrets").json(&json!({"name": name, "value": value}))
}

/// A client with a new token of a project.
pub async fn another_token(operator: &Client, project: &str) -> Client {
    let ask = post("/v1/tokens").json(&json!({"project": project}));
    operator.with_token(operator.call_json::<Value>(&ask).await.unwrap()["token"].as_str().unwrap())
}

/// Fails if `text` is in a host's log, or in any object but an image's.
pub async fn demand_absent(lab: &Lab, text: &str) {
    for (key, _) in lab.objects("").await.into_iter().filter(|it| !it.0.starts_with("images/")) {
        let Ok(object) = lab.store.get(&key, Part::Whole).await else { continue };
        assert!(!String::from_utf8_lossy(&object.bytes).contains(text), "{key}");
    }
    for host in 0..lab.host_count() {
        assert!(!std::fs::read_to_string(lab.log_path(host)).unwrap().contains(text));
    }
}

fn set_header(domain: &str, name: &str, value: &str) -> Request {
    update("vole", json!({"outbound": true, "egress": {"headers": {domain: {name: value}}}}))
}

/// `value` is good, and names a secret of `acme` that is only for `*.a.test`.
async fn try_bad_input(acme: &Client, value: &str) {
    for (request, status, telling) in [
        (create("a/b", "telltale"), 400, "letters, digits"),
        (create("c", "telltale\r\nHost: evil.test"), 400, "line ending"),
        (create("c", &"telltale".repeat(2049)), 400, "16384 bytes"),
        (create("c", ""), 400, "1 to"),
        (set_header("b.a.test", "X-Key", "${secret.theirs}"), 422, "no secret theirs"),
        (set_header("*.test", "X-Key", value), 422, "not among its domains"),
        (set_header("b.a.test", "X-Key", "telltale ${secrets.own_key}"), 400, "${secret.NAME}"),
        (set_header("b.a.test", "X-Key", "telltale\n"), 400, "line ending"),
        (set_header("b.a.test", "X Key", value), 400, "header's name"),
        (set_header("b.a.test", "Host", value), 400, "cannot be set"),
        (set_header("203.0.113.2", "X-Key", value), 400, "not a domain"),
    ] {
        let answer = acme.send(&request).await.unwrap();
        assert_eq!(error_status(&answer), status, "{answer}");
        let message = answer.error().unwrap().message;
        assert!(message.contains(telling) && !message.contains("telltale"), "{answer}");
    }
}

#[tokio::test]
async fn a_secret_is_its_projects_alone_and_nothing_shows_its_value() {
    let lab = Lab::start(2).await;
    let (operator, hosts) = (lab.client(0), lab.clients());
    let acme = project(&operator, "acme", json!({})).await;
    let race = create("theirs", "telltale");
    let raced = join_all(hosts.iter().cycle().take(8).map(|host| host.send(&race))).await;
    let mut statuses = Vec::from_iter(raced.into_iter().map(|it| it.unwrap().status.as_u16()));
    statuses.sort();
    assert_eq!(statuses, [201, 409, 409, 409, 409, 409, 409, 409]);

    let file = lab.dir().join("as-windows-saves-it");
    std::fs::write(&file, "\u{feff}telltale\r\n").unwrap();
    let mut command = lab.cli("secret create Own_Key --domains *.a.test");
    succeeds(
        command.env("ROOST_TOKEN", acme.token().unwrap()).stdin(std::fs::File::open(file).unwrap()),
    )
    .await;
    for (value, status) in [("telltale", 201), ("telltale", 201), ("another", 409)] {
        assert_eq!(
            acme.send(&create("b", value).header("idempotency-key", "k")).await.unwrap().status,
            status
        );
    }
    acme.create(&NewMachine::named("vole")).await.unwrap();
    let value = "telltale ${secret.own_key}";
    operator.call(&set_header("b.a.test", "X-Key", value)).await.unwrap();
    try_bad_input(&acme, value).await;
    let machines = acme.with_token(&acme.create_token(&["vole"], 600).await.unwrap().token);
    for (client, expected) in [(&acme, value), (&machines, "(hidden)")] {
        let shown: Value = client.call_json(&get("/v1/machines/vole")).await.unwrap();
        assert_eq!(shown["egress"], json!({"headers": {"b.a.test": {"X-Key": expected}}}));
    }
    assert_eq!(refusal(machines.call(&get("/v1/secrets")).await), 403);
    for (query, name, next) in [("", "b", json!("b")), ("&after=b", "Own_Key", Value::Null)] {
        let page: Value =
            acme.call_json(&get(format!("/v1/secrets?limit=1{query}"))).await.unwrap();
        assert_eq!((page["secrets"][0]["name"].as_str(), &page["next"]), (Some(name), &next));
        assert!(!page.to_string().contains("telltale"));
    }
    demand_absent(&lab, "telltale").await;

    acme.delete("vole").await.unwrap();
    lab.converged(0).await;
    operator.call(&delete("/v1/projects/acme")).await.unwrap();
    let namesake = project(&operator, "acme", json!({})).await;
    assert_eq!(
        namesake.call_json::<Value>(&get("/v1/secrets")).await.unwrap()["secrets"],
        json!([])
    );
    // The host remembered that secret of the project that had the name before.
    namesake.create(&NewMachine::named("vole")).await.unwrap();
    assert_eq!(refusal(namesake.call(&set_header("b.a.test", "X-Key", value)).await), 422);
    succeeds(&mut lab.cli("secret rm theirs")).await;
    assert_eq!(refusal(hosts[1].call(&get("/v1/secrets/theirs")).await), 404);
}

#[tokio::test]
async fn a_secrets_domains_are_widened_only_together_with_its_value() {
    let lab = Lab::start(1).await;
    let change = |body| Request::api(Method::PATCH, "/v1/secrets/key").json(&body);
    lab.client(0).call(&create("key", "telltale")).await.unwrap();
    for (body, status) in [
        (json!({"domains": ["*.a.test"]}), 200),
        (json!({"domains": ["*.a.test", "b.test"]}), 422),
        (json!({"domains": ["*.test"]}), 422),
        (json!({"domains": ["a.test"]}), 422),
        (json!({"domains": ["b.a.test", "*.c.a.test"]}), 200),
        (json!({"domains": []}), 200),
        (json!({"domains": ["b.test"]}), 422),
        (json!({"domains": ["b.test"], "value": "new"}), 200),
    ] {
        assert_eq!(
            lab.client(0).send(&change(body.clone())).await.unwrap().status,
            status,
            "{body}"
        );
    }
}

#[tokio::test]
async fn a_repeated_create_gets_its_first_answer_though_the_secret_has_changed() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let create = |value: &str| {
        post("/v1/secrets")
            .json(&json!({"name": "it", "value": value}))
            .header("idempotency-key", "key")
    };
    let first: Value = client.call_json(&create("one")).await.unwrap();
    let change = Request::api(Method::PATCH, "/v1/secrets/it").json(&json!({"value": "two"}));
    client.call(&change).await.unwrap();
    assert_eq!(client.call_json::<Value>(&create("one")).await.unwrap(), first);
    assert_eq!(refusal(client.call(&create("two")).await), 409);
}

async fn domains_of(client: &Client, name: &str) -> Value {
    client.call_json::<Value>(&get(format!("/v1/secrets/{name}"))).await.unwrap()["domains"].take()
}

/// S1374.
#[tokio::test]
async fn a_secret_without_domains_gets_them_once_and_from_the_token_that_gave_its_value() {
    let lab = Lab::start(2).await;
    let keeper = project(&lab.client(0), "acme", json!({})).await;
    let other = another_token(&lab.client(1), "acme").await;
    other.create(&NewMachine::named("vole")).await.unwrap();
    for (path, name) in [("/v1/secrets", "ours"), ("/secrets", "e2bs")] {
        keeper.call(&post(path).json(&json!({"name": name, "value": "telltale"}))).await.unwrap();
        let send_to = |domain| set_header(domain, "X-Key", &format!("${{secret.{name}}}"));
        let change = |body| Request::api(Method::PATCH, format!("/v1/secrets/{name}")).json(&body);
        let half_good = format!("${{secret.{name}}} ${{secret.missing}}");
        for (client, request, status, domains) in [
            (&other, send_to("echo.test"), 422, json!([])),
            (&other, change(json!({"domains": ["echo.test"]})), 422, json!([])),
            (&other, change(json!({})), 200, json!([])),
            (&other, send_to("echo.test"), 422, json!([])),
            (&keeper, change(json!({"value": "next", "domains": []})), 200, json!([])),
            (&keeper, set_header("b.test", "X-Key", &half_good), 422, json!([])),
            (&keeper, send_to("a.test"), 200, json!(["a.test"])),
            (&other, send_to("a.test"), 200, json!(["a.test"])),
            (&other, send_to("echo.test"), 422, json!(["a.test"])),
            (&keeper, change(json!({"value": "new"})), 200, json!(["a.test"])),
            (&keeper, send_to("echo.test"), 422, json!(["a.test"])),
        ] {
            assert_eq!(client.send(&request).await.unwrap().status, status, "{request:?}");
            assert_eq!(domains_of(client, name).await, domains, "{request:?}");
        }
    }

    // Whoever makes the name first does not choose for a value that comes later.
    other.call(&create("key", "a decoy")).await.unwrap();
    let change = Request::api(Method::PATCH, "/v1/secrets/key").json(&json!({"value": "telltale"}));
    keeper.call(&change).await.unwrap();
    assert_eq!(refusal(other.call(&set_header("echo.test", "X-Key", "${secret.key}")).await), 422);
    lab.client(1).call(&set_header("a.test", "X-Key", "${secret.key}")).await.unwrap();
}

#[tokio::test]
async fn of_first_rules_that_race_only_those_for_one_domain_are_set() {
    let lab = Lab::start(2).await;
    lab.client(0).call(&create("key", "telltale")).await.unwrap();
    let make = async |number: usize| {
        let domain = ["a.test", "b.test"][number / 2 % 2];
        let egress = json!({"headers": {domain: {"X-Key": "${secret.key}"}}});
        let new = post("/v1/machines").json(&json!({"outbound": true, "egress": egress}));
        (json!([domain]), lab.client(number % 2).send(&new).await.unwrap().status)
    };
    let outcomes = join_all((0..24).map(make)).await;
    let bound = domains_of(&lab.client(0), "key").await;
    assert_eq!(bound.as_array().map(Vec::len), Some(1));
    for (domains, status) in outcomes {
        assert_eq!(status, if domains == bound { 201 } else { 422 }, "{domains} {bound}");
    }
}

/// P3201.
#[tokio::test]
async fn first_rules_for_the_same_domains_do_not_wait_for_each_other() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    client.call(&create("key", "telltale")).await.unwrap();
    let new = |name: &str, domain: &str| {
        let egress = json!({"headers": {domain: {"X-Key": "${secret.key}"}}});
        post("/v1/machines").json(&json!({"name": name, "outbound": true, "egress": egress}))
    };
    let (stuck, first) =
        (lab.tap.hold_next_write("machines/vole/", Stage::Request), new("vole", "a.test"));
    let meanwhile = async {
        stuck.caught_one().await;
        client.call(&new("pup", "a.test")).await.unwrap();
        stuck.release().await;
    };
    tokio::join!(client.call(&first), meanwhile).0.unwrap();
    assert_eq!(domains_of(&client, "key").await, json!(["a.test"]));
    assert_eq!(refusal(client.call(&new("kit", "b.test")).await), 422);
}

/// Makes a secret of `acme` whose record is as 4f9b157d writes one without domains, and gives another token.
async fn with_an_earlier_secret(lab: &Lab) -> Client {
    let keeper = project(&lab.client(0), "acme", json!({})).await;
    keeper.create(&NewMachine::named("vole")).await.unwrap();
    keeper.call(&create("key", "telltale")).await.unwrap();
    let key = "secrets/of/acme/key";
    let mut record: Value =
        serde_json::from_slice(&lab.store.get(key, Part::Whole).await.unwrap().bytes).unwrap();
    record["v1"].as_object_mut().unwrap().remove("checksum");
    record["v1"]["secret"].as_object_mut().unwrap().remove("giver");
    record["v1"]["secret"]["domains"] = Value::Null;
    lab.store.put(key, vec![record.to_string().into()], Condition::None).await.unwrap();
    another_token(&lab.client(0), "acme").await
}

#[tokio::test]
async fn an_earlier_builds_secret_goes_to_each_of_its_domains_until_it_is_given_some() {
    let lab = Lab::start(1).await;
    let (operator, other) = (lab.client(0), with_an_earlier_secret(&lab).await);
    let change = |body| Request::api(Method::PATCH, "/v1/secrets/key").json(&body);
    operator.call(&set_header("a.test", "X-Key", "${secret.key}")).await.unwrap();
    other.call(&change(json!({"value": "new"}))).await.unwrap();
    operator.call(&set_header("b.test", "X-Key", "${secret.key}")).await.unwrap();
    assert_eq!(domains_of(&other, "key").await, Value::Null);
    other.call(&change(json!({"value": "new", "domains": ["a.test"]}))).await.unwrap();
    other.call(&set_header("a.test", "X-Key", "${secret.key}")).await.unwrap();
    assert_eq!(refusal(operator.call(&set_header("b.test", "X-Key", "${secret.key}")).await), 422);
}

/// S1520.
#[tokio::test]
async fn an_earlier_builds_secret_without_domains_is_placed_only_by_the_operator_or_with_its_value()
{
    let lab = Lab::start(1).await;
    let other = with_an_earlier_secret(&lab).await;
    lab.client(0).call(&set_header("a.test", "X-Key", "${secret.key}")).await.unwrap();
    let change = |body| Request::api(Method::PATCH, "/v1/secrets/key").json(&body);
    let egress = json!({"headers": {"echo.test": {"X-Key": "${secret.key}"}}});
    let transform = json!({"transform": {"headers": {"X-Key": "${secret.key}"}}});
    let network = json!({"rules": {"echo.test": [transform]}});
    other.call(&change(json!({"value": "a decoy"}))).await.unwrap();
    for request in [
        set_header("echo.test", "X-Key", "${secret.key}"),
        post("/v1/machines").json(&json!({"outbound": true, "egress": egress})),
        change(json!({"domains": ["echo.test"]})),
        change(json!({"domains": []})),
        post("/sandboxes").json(&json!({"templateID": "base", "network": network})),
    ] {
        let answer = other.send(&request).await.unwrap();
        let says_why = String::from_utf8_lossy(&answer.body).contains("an earlier release");
        assert!(answer.status.is_client_error() && says_why, "{request:?} got {answer:?}");
    }
    other.fork("vole", "pup", None).await.unwrap();
    let pup: Value = other.call_json(&get("/v1/machines/pup")).await.unwrap();
    assert_eq!(pup["egress"]["headers"], json!({"a.test": {"X-Key": "${secret.key}"}}));
    assert_eq!(domains_of(&other, "key").await, Value::Null);
}

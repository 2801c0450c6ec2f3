//! A call that is repeated gets its first answer, another call does not, and a refused one changes nothing.

use crate::harness::*;
use crate::projects::project;

fn keyed(path: &str, body: Value) -> Request {
    post(path).json(&body).header("idempotency-key", "once")
}

/// W3185.
#[tokio::test]
async fn a_secret_gets_its_first_domains_only_from_a_call_that_is_not_refused() {
    let lab = Lab::start(1).await;
    let acme = project(&lab.client(0), "acme", json!({"max_memory_mib": 1024})).await;
    acme.make("vole").await;
    let rules = |secret: &str, domain: &str| json!({"headers": {domain: {"X-Key": format!("${{secret.{secret}}}")}}});
    let domains = async |secret: &str| {
        let shown = acme.call_json::<Value>(&get(format!("/v1/secrets/{secret}"))).await;
        shown.unwrap()["domains"].clone()
    };
    type Call = fn(Value) -> Request;
    let (create, change): (Call, Call) =
        (|body| post("/v1/machines").json(&body), |body| update("vole", body));
    for (secret, call, mistake, status) in [
        ("a", create, ("memory_mib", json!(4096)), 429),
        ("b", create, ("name", json!("vole")), 409),
        ("c", create, ("outbound", json!(false)), 422),
        ("d", change, ("disk_mib", json!(1)), 422),
    ] {
        acme.call(&crate::vault::create(secret, "telltale")).await.unwrap();
        let before = domains(secret).await;
        let mut wrong = json!({"outbound": true, "egress": rules(secret, "wrong.test")});
        wrong[mistake.0] = mistake.1;
        assert_eq!(refusal(acme.call(&call(wrong)).await), status);
        assert_eq!(domains(secret).await, before);
        let right = json!({"outbound": true, "egress": rules(secret, "right.test")});
        acme.call(&call(right)).await.unwrap();
        assert_eq!(domains(secret).await, json!(["right.test"]));
    }
}

/// W3188.
#[tokio::test]
async fn a_repeated_create_of_a_webhook_gets_its_first_answer_after_a_change() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let create = |enabled: bool| {
        keyed(
            "/v1/webhooks",
            json!({"name": "w", "url": "http://203.0.113.2/", "enabled": enabled}),
        )
    };
    let first: Value = client.call_json(&create(false)).await.unwrap();
    let change = json!({"url": "http://203.0.113.3/", "types": ["machine.deleted"]});
    client.call(&Request::api(Method::PATCH, "/v1/webhooks/w").json(&change)).await.unwrap();
    assert_eq!(client.call_json::<Value>(&create(false)).await.unwrap(), first);
    assert_eq!(refusal(client.call(&create(true)).await), 409);
}

/// W3193.
#[tokio::test]
async fn a_create_is_no_repeat_of_one_that_had_the_same_value_in_another_field() {
    let lab = Lab::start(1).await;
    let client = lab.client(0);
    for (name, first, other) in [
        ("vole", ("labels", json!({"A": "b"})), ("env", json!({"A": "b"}))),
        ("mole", ("wake_every_s", json!(0)), ("sleep_while_waiting", json!(false))),
    ] {
        let [first, other] = [first, other]
            .map(|(field, value)| keyed("/v1/machines", json!({"name": name, field: value})));
        let made: Value = client.call_json(&first).await.unwrap();
        assert_eq!(refusal(client.call(&other).await), 409);
        assert_eq!(client.call_json::<Value>(&first).await.unwrap(), made);
    }
}

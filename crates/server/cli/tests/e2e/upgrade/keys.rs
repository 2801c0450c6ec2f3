//! Calls with an `Idempotency-Key`, which must still be known for repeats after an upgrade.

use crate::harness::*;

/// One call of each kind, and the name or id that it first gave.
pub struct KeyedCalls(Vec<(Request, String)>);

async fn made_by(client: &Client, call: &Request) -> String {
    let answer: Value = retried(async || client.call_json(call).await).await;
    answer["name"].as_str().or(answer["id"].as_str()).unwrap().to_owned()
}

impl KeyedCalls {
    /// How many machines they make.
    pub const MACHINES: u64 = 4;

    pub async fn make(client: &Client) -> Self {
        let everything = json!({
            "image": "probe", "memory_mib": 32, "disk_mib": 48, "cpus": 1, "idle_timeout_ms": 5000,
            "pause": true, "public": true, "public_ports": [81], "port": 82, "outbound": true,
        });
        let calls = [
            ("/v1/volumes", json!({"name": "keyed", "size_mib": 16})),
            ("/v1/machines", json!({"name": "keyed"})),
            ("/v1/machines", json!({})),
            ("/v1/machines", everything),
            ("/v1/machines/keyed/checkpoints", json!({})),
            ("/v1/machines/keyed/fork", json!({})),
        ];
        let mut made = Vec::new();
        for (path, body) in calls {
            let call =
                Request::api(Method::POST, path).header("idempotency-key", "key").json(&body);
            let name = made_by(client, &call).await;
            made.push((call, name));
        }
        Self(made)
    }

    pub fn names(&self) -> Vec<&str> {
        self.0.iter().map(|(_, name)| name.as_str()).collect()
    }

    pub async fn check_repeats(&self, client: &Client) {
        for (call, first) in &self.0 {
            assert_eq!(&made_by(client, call).await, first, "a repeat has made another");
        }
    }
}

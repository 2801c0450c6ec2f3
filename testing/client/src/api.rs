//! Typed calls. Each sends one request; for headers or odd bodies use [`Client::send`].

use std::collections::BTreeMap;

use bytes::Bytes;
use http::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Answer, Client, Failure, Request};
use crate::probe::{Space, Status, Work};

/// Why a typed call has no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// No answer came.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// The answer was not a success.
    #[error("{0}")]
    Refused(Box<Answer>),
    /// The answer was a success, but not of the documented shape.
    #[error("unreadable answer ({1}): {0}")]
    Unreadable(Box<Answer>, String),
}

impl CallError {
    /// The HTTP status, if there was an answer.
    pub fn status(&self) -> Option<u16> {
        match self {
            Self::Failed(_) => None,
            Self::Refused(answer) | Self::Unreadable(answer, _) => Some(answer.status.as_u16()),
        }
    }

    /// Whether the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Failed(_) => true,
            Self::Refused(answer) => answer.is_retryable(),
            Self::Unreadable(..) => false,
        }
    }
}

/// The body of `POST /v1/machines`. What is `None` takes the host's default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the API's own fields")]
pub struct NewMachine {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub image: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory_mib: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_mib: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idle_timeout_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pause: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub volume: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub public: Option<bool>,
}

impl NewMachine {
    /// A machine with this name and every default.
    pub fn named(name: &str) -> Self {
        Self { name: Some(name.to_owned()), ..Self::default() }
    }
}

/// A machine as the API shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the API's own fields")]
pub struct Machine {
    pub name: String,
    pub image: String,
    pub memory_mib: u64,
    pub disk_mib: u64,
    pub idle_timeout_ms: u64,
    pub volume: Option<String>,
    pub public: bool,
    pub address: String,
    /// `running`, `paused`, `asleep`, `orphaned` or `unknown`.
    pub state: String,
    pub host: Option<String>,
    pub epoch: u64,
}

/// One page of `GET /v1/machines`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachinePage {
    /// By name.
    pub machines: Vec<Machine>,
    /// The next `after`.
    pub next: Option<String>,
}

/// The fleet as one host sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosts {
    /// The host that answered.
    #[serde(rename = "self")]
    pub own: String,
    /// Every host that it knows of.
    pub hosts: Vec<HostView>,
}

/// One line of [`Hosts`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the API's own fields")]
pub struct HostView {
    pub name: String,
    /// `alive`, `suspect`, `dead` or `draining`.
    pub status: String,
    pub machines: u64,
    pub running: u64,
}

/// Equal on two hosts when their replicas agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the API's own fields")]
pub struct Replica {
    pub machines: u64,
    pub digest: Value,
}

/// A token for some machines only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the API's own fields")]
pub struct Token {
    pub id: String,
    pub token: String,
}

/// The running totals of `roost bucket`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the bucket's own fields")]
pub struct BucketStats {
    pub gets: u64,
    pub puts: u64,
    pub lists: u64,
    pub deletes: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub refused_conditions: u64,
    pub slow_downs: u64,
    pub objects: u64,
    pub stored_bytes: u64,
}

/// A host's `/metrics`: each series, as `name{labels}`, with its value.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metrics(pub BTreeMap<String, f64>);

impl Metrics {
    /// Reads Prometheus text, skipping what it cannot read.
    pub fn parse(text: &str) -> Self {
        let samples = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| {
            let (series, value) = line.trim_end().rsplit_once(' ')?;
            Some((series.to_owned(), value.parse().ok()?))
        });
        Self(samples.collect())
    }

    /// The sum of a metric's series that have all of `wanted` (say `a="x",b="y"`, or nothing
    /// for every series). `None` if there is no such series.
    pub fn sum(&self, name: &str, wanted: &str) -> Option<f64> {
        let matching = self.0.iter().filter(|(series, _)| {
            let (found, labels) = series.split_once('{').unwrap_or((series, ""));
            found == name && wanted.split(',').all(|label| labels.contains(label))
        });
        matching.map(|(_, value)| *value).reduce(|sum, value| sum + value)
    }
}

type Called<T> = Result<T, CallError>;

fn decode<T: DeserializeOwned>(answer: &Answer) -> Called<T> {
    answer.json().map_err(|error| CallError::Unreadable(answer.clone().into(), error.to_string()))
}

fn on_machine(name: &str, call: &str) -> Request {
    Request::api(Method::POST, format!("/v1/machines/{name}/{call}"))
}

impl Client {
    /// Sends a request that should succeed.
    pub async fn call(&self, request: &Request) -> Called<Answer> {
        let answer = self.send(request).await?;
        if answer.status.is_success() { Ok(answer) } else { Err(CallError::Refused(answer.into())) }
    }

    /// Sends a request that should succeed with JSON.
    pub async fn call_json<T: DeserializeOwned>(&self, request: &Request) -> Called<T> {
        decode(&self.call(request).await?)
    }

    /// Creates a machine.
    pub async fn create(&self, machine: &NewMachine) -> Called<Machine> {
        self.call_json(&Request::api(Method::POST, "/v1/machines").json(machine)).await
    }

    /// Shows a machine.
    pub async fn machine(&self, name: &str) -> Called<Machine> {
        self.call_json(&Request::api(Method::GET, format!("/v1/machines/{name}"))).await
    }

    /// Lists every machine in this host's replica, page by page.
    pub async fn machines(&self) -> Called<Vec<Machine>> {
        let mut machines = Vec::new();
        let mut path = "/v1/machines?limit=1000".to_owned();
        loop {
            let page: MachinePage = self.call_json(&Request::api(Method::GET, path)).await?;
            machines.extend(page.machines);
            let Some(next) = page.next else { return Ok(machines) };
            path = format!("/v1/machines?limit=1000&after={next}");
        }
    }

    /// Deletes a machine.
    pub async fn delete(&self, name: &str) -> Called<Answer> {
        self.call(&Request::api(Method::DELETE, format!("/v1/machines/{name}"))).await
    }

    /// Puts a machine to sleep.
    pub async fn suspend(&self, name: &str) -> Called<Answer> {
        self.call(&on_machine(name, "suspend")).await
    }

    /// Wakes a machine.
    pub async fn wake(&self, name: &str) -> Called<Answer> {
        self.call(&on_machine(name, "wake")).await
    }

    /// Makes a machine's root disk durable.
    pub async fn flush(&self, name: &str) -> Called<Answer> {
        self.call(&on_machine(name, "flush")).await
    }

    /// Makes a checkpoint, and gives its id.
    pub async fn checkpoint(&self, name: &str) -> Called<String> {
        #[derive(Deserialize)]
        struct Made {
            id: String,
        }
        Ok(self.call_json::<Made>(&on_machine(name, "checkpoints")).await?.id)
    }

    /// Takes a machine back to a checkpoint.
    pub async fn restore(&self, name: &str, checkpoint: &str) -> Called<Answer> {
        self.call(&on_machine(name, "restore").json(&json!({ "checkpoint": checkpoint }))).await
    }

    /// Forks `parent`, from a checkpoint or from now.
    pub async fn fork(
        &self,
        parent: &str,
        name: &str,
        checkpoint: Option<&str>,
    ) -> Called<Machine> {
        let mut body = json!({ "name": name });
        if let Some(checkpoint) = checkpoint {
            body["checkpoint"] = checkpoint.into();
        }
        self.call_json(&on_machine(parent, "fork").json(&body)).await
    }

    /// Creates a volume.
    pub async fn create_volume(&self, name: &str, size_mib: u64) -> Called<Answer> {
        let body = json!({ "name": name, "size_mib": size_mib });
        self.call(&Request::api(Method::POST, "/v1/volumes").json(&body)).await
    }

    /// Deletes a volume.
    pub async fn delete_volume(&self, name: &str) -> Called<Answer> {
        self.call(&Request::api(Method::DELETE, format!("/v1/volumes/{name}"))).await
    }

    /// Makes a token for these machines only.
    pub async fn create_token(&self, machines: &[&str], expires_in_s: u64) -> Called<Token> {
        let body = json!({ "machines": machines, "expires_in_s": expires_in_s });
        self.call_json(&Request::api(Method::POST, "/v1/tokens").json(&body)).await
    }

    /// The fleet as this host sees it.
    pub async fn hosts(&self) -> Called<Hosts> {
        self.call_json(&Request::api(Method::GET, "/v1/hosts")).await
    }

    /// Starts moving a host's machines away.
    pub async fn drain(&self, host: &str) -> Called<Answer> {
        self.call(&Request::api(Method::POST, format!("/v1/hosts/{host}/drain"))).await
    }

    /// This host's replica, summed up.
    pub async fn replica(&self) -> Called<Replica> {
        self.call_json(&Request::api(Method::GET, "/v1/replica")).await
    }

    /// Whether `/healthz` says 200.
    pub async fn is_healthy(&self) -> bool {
        self.call(&Request::api(Method::GET, "/healthz")).await.is_ok()
    }

    /// This host's metrics.
    pub async fn metrics(&self) -> Called<Metrics> {
        let answer = self.call(&Request::api(Method::GET, "/metrics")).await?;
        Ok(Metrics::parse(&String::from_utf8_lossy(&answer.body)))
    }

    /// The totals of the `roost bucket` at this address.
    pub async fn bucket_stats(&self) -> Called<BucketStats> {
        self.without_token().call_json(&Request::api(Method::GET, "/_stats")).await
    }

    /// A probe's `GET /`. The [`Answer`] has the `Roost-*` headers.
    pub async fn status(&self, name: &str) -> Called<(Status, Answer)> {
        self.probe(&Request::machine(name, Method::GET, "/")).await
    }

    /// A probe's `POST /count`.
    pub async fn count(&self, name: &str) -> Called<(Status, Answer)> {
        self.probe(&Request::machine(name, Method::POST, "/count")).await
    }

    /// A probe's `POST /work`.
    pub async fn work(&self, name: &str, work: &Work) -> Called<(Status, Answer)> {
        self.probe(&Request::work(name, work)).await
    }

    /// Writes whole pages of a probe.
    pub async fn put_pages(
        &self,
        name: &str,
        space: Space,
        page: u64,
        bytes: impl Into<Bytes>,
    ) -> Called<Answer> {
        let path = format!("/{}/{page}", space.as_str());
        self.call(&Request::machine(name, Method::PUT, path).body(bytes)).await
    }

    /// Reads pages of a probe; they are the answer's body.
    pub async fn get_pages(
        &self,
        name: &str,
        space: Space,
        page: u64,
        count: u64,
    ) -> Called<Answer> {
        let path = format!("/{}/{page}?count={count}", space.as_str());
        self.call(&Request::machine(name, Method::GET, path)).await
    }

    async fn probe(&self, request: &Request) -> Called<(Status, Answer)> {
        let answer = self.call(request).await?;
        Ok((decode(&answer)?, answer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_a_metric_over_its_labels() {
        let text = "# TYPE a counter\na{k=\"x y\"} 1\na{k=\"z\"} 2\nab 4\njunk\n";
        let metrics = Metrics::parse(text);
        assert_eq!(metrics.sum("a", ""), Some(3.0));
        assert_eq!(metrics.sum("a", "k=\"z\""), Some(2.0));
        assert_eq!(metrics.sum("b", ""), None);
    }
}

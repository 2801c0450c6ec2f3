//! Refuses whatever a call of `/v1` brings that the API's description does not declare for it.
//!
//! To ignore a misspelt filter would list every machine, and to ignore `{"dry_run": true}` would
//! delete them. A handler need do nothing for this: what its `#[utoipa::path]` names is what it takes.
//! The fields of a declared body are checked by its type, which a test requires to be closed.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, LazyLock};

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, MatchedPath, Request, State};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use http::{Extensions, Method};
use serde_json::{Map, Value};

use super::Api;
use super::extract::{Input, Reply, bad};

/// What each call takes, by its path and its method.
static CALLS: LazyLock<HashMap<String, HashMap<Method, Declared>>> = LazyLock::new(|| {
    let mut calls = HashMap::<String, HashMap<_, _>>::new();
    for (path, method, call) in calls_in(&super::document::describe()) {
        calls.entry(path.to_owned()).or_default().insert(method, Declared::by(call));
    }
    calls
});

/// The path, the method and the description of each call of `/v1`.
fn calls_in(document: &Value) -> impl Iterator<Item = (&str, Method, &Value)> {
    fn members(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
        object.as_object().into_iter().flatten()
    }
    let paths = members(&document["paths"]).filter(|(path, _)| path.starts_with("/v1/"));
    paths.flat_map(|(path, item)| {
        let method = |name: &str| name.to_uppercase().parse().expect("a method");
        members(item).map(move |(name, call)| (path.as_str(), method(name), call))
    })
}

/// What one call takes.
struct Declared {
    parameters: Vec<Parameter>,
    has_body: bool,
}

struct Parameter {
    name: String,
    may_repeat: bool,
}

impl Declared {
    fn by(call: &Value) -> Self {
        let all = call["parameters"].as_array().into_iter().flatten();
        let parameters = all.filter(|it| it["in"] == "query").map(|it| Parameter {
            name: it["name"].as_str().expect("a name").to_owned(),
            may_repeat: it["schema"].get("items").is_some(),
        });
        Self { parameters: parameters.collect(), has_body: call.get("requestBody").is_some() }
    }

    fn check_query(&self, method: &Method, query: &str) -> Reply<()> {
        let given: Vec<(String, String)> = serde_urlencoded::from_str(query).map_err(bad)?;
        let mut seen = HashSet::new();
        for (name, value) in &given {
            let known = self.parameters.iter().find(|it| it.name == *name);
            let parameter = known.ok_or_else(|| bad(self.describe_unknown(name)))?;
            if !seen.insert(name) && !parameter.may_repeat {
                return Err(bad(format!("the query parameter `{name}` may be given only once")));
            }
            // A variable that was never set leaves a blank. Only a list may take that for "any".
            if value.is_empty() && !method.is_safe() {
                return Err(bad(format!("the query parameter `{name}` has no value")));
            }
        }
        Ok(())
    }

    fn describe_unknown(&self, name: &str) -> String {
        let known = Vec::from_iter(self.parameters.iter().map(|it| format!("`{}`", it.name)));
        let known = if known.is_empty() { "none".to_owned() } else { known.join(", ") };
        format!("unknown query parameter `{name}`; this call takes {known}")
    }
}

/// What is wrong with a call, which is found out and told only once its caller has been admitted. So no
/// stranger's body is read, and the audit log says who made the call.
#[derive(Clone)]
struct Verdict(Shared<BoxFuture<'static, Reply<()>>>);

/// Leaves in a call's extensions what [`refuse`] needs.
pub async fn prepare(State(api): State<Arc<Api>>, call: Request) -> Request {
    let (mut head, mut body) = call.into_parts();
    let method = if head.method == Method::HEAD { &Method::GET } else { &head.method };
    let path = head.extensions.get::<MatchedPath>();
    if let Some(declared) = path.and_then(|path| CALLS.get(path.as_str())?.get(method)) {
        let query = declared.check_query(method, head.uri.query().unwrap_or_default());
        let has_stray_body = !declared.has_body && !body.is_end_stream();
        if query.is_err() {
            head.extensions.insert(Verdict(std::future::ready(query).boxed().shared()));
        } else if has_stray_body {
            let call = Request::from_parts(head.clone(), std::mem::take(&mut body));
            head.extensions.insert(Verdict(check_stray_body(api, call).boxed().shared()));
        }
    }
    Request::from_parts(head, body)
}

/// Many clients send `{}` with every POST, and that asks for nothing.
async fn check_stray_body(api: Arc<Api>, call: Request<Body>) -> Reply<()> {
    let Input(fields) = Input::<Map<String, Value>>::from_request(call, &api).await?;
    let unknown = |name| Err(bad(format!("unknown field `{name}`; this call takes no body")));
    fields.keys().next().map_or(Ok(()), unknown)
}

/// Fails if the call has a parameter or a body that it does not take.
pub async fn refuse(call: &mut Extensions) -> Reply<()> {
    match call.remove::<Verdict>() {
        Some(Verdict(verdict)) => verdict.await,
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blank_parameter_counts_as_none_only_in_a_call_that_reads() {
        let list = &CALLS["/v1/machines"][&Method::GET];
        assert!(list.check_query(&Method::GET, "host=&&label=a&label=b").is_ok());
        assert!(list.check_query(&Method::DELETE, "host=").is_err());
        assert!(list.check_query(&Method::GET, "host=&host=a").is_err());
    }

    /// utoipa closes the schema of exactly those types that have `#[serde(deny_unknown_fields)]`.
    #[test]
    fn every_object_in_every_body_refuses_unknown_fields() {
        let document = super::super::document::describe();
        let bodies = calls_in(&document).filter_map(|(.., call)| call.get("requestBody"));
        let (mut unread, mut seen) = (Vec::from_iter(bodies), HashSet::new());
        while let Some(part) = unread.pop() {
            if let Some(name) = part["$ref"].as_str().filter(|name| seen.insert(*name)) {
                unread.push(document.pointer(&name[1..]).unwrap());
            }
            if part.get("properties").is_some() {
                assert_eq!(part["additionalProperties"], false, "{part}");
            }
            unread.extend(part.as_object().into_iter().flat_map(Map::values));
            unread.extend(part.as_array().into_iter().flatten());
        }
        assert!(seen.contains("#/components/schemas/NewMachine"));
    }
}

//! Listing sandboxes and snapshots, by name. The replica says which machines may match; each one's
//! owner then says whether it does, and how it stands.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http::Uri;
use roost_node::{MachineInfo, Node};
use roost_types::{Code, Name, Pairs, Profile, Purpose, Result, Sketch};
use serde::Deserialize;
use serde_json::Value;

use super::{profile_of, refuse_any, snapshots};
use crate::api::Api;
use crate::api::extract::{Call, Reply};
use crate::tuning::{MAX_SEARCH_CANDIDATES, SEARCH_CONCURRENCY};

/// E2B's own limit, and its default.
const MAX_PAGE: usize = 100;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Search {
    limit: Option<usize>,
    next_token: Option<Name>,
    order: Option<String>,
    metadata: Option<String>,
    /// With commas between.
    state: Option<String>,
    template: Option<String>,
    started_after: Option<String>,
    #[serde(rename = "sandboxID")]
    parent: Option<Name>,
    name: Option<String>,
}

fn bad(why: impl std::fmt::Display) -> roost_types::Error {
    Code::BadRequest.because(why)
}

impl Search {
    fn read(uri: &Uri) -> Result<Self> {
        let Query(search) = Query::<Self>::try_from_uri(uri).map_err(bad)?;
        refuse_any([(search.order.is_some(), "ordering by time; lists are by name")])?;
        Ok(search)
    }

    /// The labels asked for: a query within the query, whose parts the SDKs escape once more.
    fn labels(&self) -> Result<Pairs> {
        let pairs = self.metadata.as_deref().unwrap_or_default();
        let pairs: Vec<(String, String)> = serde_urlencoded::from_str(pairs).map_err(bad)?;
        let plain =
            |text: &str| percent_encoding::percent_decode_str(text).decode_utf8_lossy().into();
        Ok(pairs.iter().map(|(name, value)| (plain(name), plain(value))).collect())
    }

    fn started_after_unix_ms(&self) -> Result<Option<i64>> {
        let parse = |date: &String| chrono::DateTime::parse_from_rfc3339(date).map_err(bad);
        Ok(self.started_after.as_ref().map(parse).transpose()?.map(|date| date.timestamp_millis()))
    }

    /// One page of what `show` makes of the machines that may be `wanted`.
    async fn page(
        &self,
        api: &Api,
        node: &Node,
        wanted: Sketch,
        show: impl Fn(&MachineInfo, &Profile) -> Result<Option<Value>>,
    ) -> Result<Response> {
        let limit = self.limit.unwrap_or(MAX_PAGE).clamp(1, MAX_PAGE);
        let names = node.candidates(wanted, self.next_token.as_ref(), MAX_SEARCH_CANDIDATES + 1);
        let ask = |name: Name| async move { node.machine((&name).into()).await };
        let mut answers =
            stream::iter(names.clone()).map(ask).buffered(SEARCH_CONCURRENCY.min(limit));
        let deadline = node.deadline();
        let (mut found, mut asked) = (Vec::new(), 0);
        while found.len() < limit && asked < MAX_SEARCH_CANDIDATES {
            match api.env.timeout_at(deadline, answers.next()).await {
                // An owner that there was no time left to ask must not be shown as unknown.
                Ok(Some(_)) if asked > 0 && api.env.now() >= deadline => break,
                Ok(Some(Ok(machine))) => found.extend(show(&machine, profile_of(&machine)?)?),
                Ok(Some(Err(error))) if error.code == Code::NotFound => {}
                Ok(Some(Err(error))) => return Err(error),
                Err(late) if asked == 0 => return Err(Code::Unavailable.because(late)),
                Ok(None) | Err(_) => break,
            }
            asked += 1;
        }
        let next = (asked < names.len()).then(|| [("x-next-token", names[asked - 1].to_string())]);
        Ok((next, Json(found)).into_response())
    }
}

pub async fn sandboxes(State(api): State<Arc<Api>>, call: Call, uri: Uri) -> Reply<Response> {
    let search = Search::read(&uri)?;
    let (labels, started_after) = (search.labels()?, search.started_after_unix_ms()?);
    let template =
        search.template.as_deref().map(|it| it.strip_suffix(snapshots::DEFAULT_TAG).unwrap_or(it));
    let show = |machine: &MachineInfo, profile: &Profile| {
        let fits = !matches!(profile.purpose, Purpose::SnapshotOf(_))
            && labels.iter().all(|(name, value)| profile.labels.get(name) == Some(value))
            && template.is_none_or(|wanted| is_made_from(wanted, machine, profile))
            && started_after.is_none_or(|after| profile.created_unix_ms.cast_signed() >= after);
        let has_state = |shown: &Value| {
            search
                .state
                .as_ref()
                .is_none_or(|wanted| wanted.split(',').any(|it| shown["state"] == it))
        };
        Ok(fits.then(|| api.detail(&call.node, machine)).transpose()?.filter(has_state))
    };
    Ok(search.page(&api, &call.node, Sketch::of_labels(&labels), show).await?)
}

/// Whether `template` is the sandbox's image, or the snapshot that it was made from.
fn is_made_from(template: &str, machine: &MachineInfo, profile: &Profile) -> bool {
    machine.settings.image.as_str() == template
        || matches!(&profile.purpose, Purpose::SandboxFrom(it) if it.as_str() == template)
}

pub async fn snapshots(State(api): State<Arc<Api>>, call: Call, uri: Uri) -> Reply<Response> {
    let search = Search::read(&uri)?;
    let name = search.name.as_deref().map(snapshots::untagged).transpose()?;
    let show = |machine: &MachineInfo, profile: &Profile| {
        let Purpose::SnapshotOf(parent) = &profile.purpose else { return Ok(None) };
        let fits = search.parent.as_ref().is_none_or(|wanted| wanted == parent)
            && name.as_ref().is_none_or(|wanted| *wanted == machine.name);
        Ok(fits.then(|| snapshots::describe(machine)))
    };
    Ok(search.page(&api, &call.node, Sketch::of_snapshots(search.parent.as_ref()), show).await?)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn labels_are_read_as_the_sdks_write_them() {
        let uri = "/?metadata=a%252520b%3D1%25252B1%252526%26c%3D".parse().unwrap();
        let labels = [("a b", "1+1&"), ("c", "")].map(|(name, value)| (name.into(), value.into()));
        assert_eq!(Search::read(&uri).unwrap().labels().unwrap(), Pairs::from(labels));
    }

    proptest! {
        #[test]
        fn junk_is_read_or_is_the_callers_mistake(
            query in "((metadata|startedAfter|limit|nextToken)=[%0-9a-fTZ:=-]{0,30}&){0,3}",
        ) {
            let read = Search::read(&format!("/?{query}").parse().unwrap());
            let outcome = read.and_then(|search| search.labels().and(search.started_after_unix_ms()));
            prop_assert!(outcome.err().is_none_or(|error| error.code == Code::BadRequest));
        }
    }
}

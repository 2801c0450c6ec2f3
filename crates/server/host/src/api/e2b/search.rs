//! Listing sandboxes and snapshots. The replica says which machines may match; each one's
//! owner then says whether it does, and how it stands.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http::Uri;
use roost_node::{
    MAX_OWNERS_ASKED, MachineInfo, Node, OWNERS_ASKED_AT_ONCE, Order, Place, Query as Wanted,
};
use roost_types::{Code, Name, Pairs, Profile, Purpose, Result, Sketch};
use serde::Deserialize;
use serde_json::Value;

use super::{profile_of, snapshots};
use crate::api::Api;
use crate::api::extract::{ProjectCall, Reply};

/// E2B's own limit, and its default.
const MAX_PAGE: usize = 100;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Search {
    limit: Option<usize>,
    next_token: Option<String>,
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
        Ok(Query::try_from_uri(uri).map_err(bad)?.0)
    }

    fn order(&self) -> Result<Order> {
        match self.order.as_deref() {
            None => Ok(Order::ByName),
            Some("asc") => Ok(Order::OldestFirst),
            Some("desc") => Ok(Order::NewestFirst),
            Some(_) => Err(bad("order must be `asc` or `desc`")),
        }
    }

    /// Reads what [`token`] wrote.
    fn after(&self) -> Result<Option<Place>> {
        let Some(token) = &self.next_token else { return Ok(None) };
        let (date, name) = match self.order()? {
            Order::ByName => ("0", token.as_str()),
            _ => token.split_once('.').unwrap_or_default(),
        };
        let wrong = |_| bad("nextToken is not from a list in this order");
        Ok(Some(Place { created_unix_ms: date.parse().map_err(wrong)?, name: name.parse()? }))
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
        wanted: Wanted,
        show: impl Fn(&MachineInfo, &Profile) -> Result<Option<Value>>,
    ) -> Result<Response> {
        let limit = self.limit.unwrap_or(MAX_PAGE).clamp(1, MAX_PAGE);
        let (order, after) = (self.order()?, self.after()?);
        let places = node.candidates(wanted, order, after, MAX_OWNERS_ASKED + 1).await?;
        let ask = |place: Place| async move { node.machine((&place.name).into()).await };
        let mut answers =
            stream::iter(places.clone()).map(ask).buffered(OWNERS_ASKED_AT_ONCE.min(limit));
        let deadline = node.deadline();
        let (mut found, mut asked) = (Vec::new(), 0);
        while found.len() < limit && asked < MAX_OWNERS_ASKED {
            match api.env.timeout_at(deadline, answers.next()).await {
                // An owner that there was no time left to ask must not be shown as unknown.
                Ok(Some(_)) if asked > 0 && api.env.now() >= deadline => break,
                Ok(Some(Ok(machine))) => found
                    .extend(show(&machine, profile_of(&machine)?)?.as_ref().map(super::as_text)),
                Ok(Some(Err(error))) if error.code == Code::NotFound => {}
                Ok(Some(Err(error))) => return Err(error),
                Err(late) if asked == 0 => return Err(Code::Unavailable.because(late)),
                Ok(None) | Err(_) => break,
            }
            asked += 1;
        }
        let next =
            (asked < places.len()).then(|| [("x-next-token", token(&places[asked - 1], order))]);
        Ok((next, Json(found)).into_response())
    }
}

/// What a client sends to get the page after `last`.
fn token(last: &Place, order: Order) -> String {
    match order {
        Order::ByName => last.name.to_string(),
        _ => format!("{}.{}", last.created_unix_ms, last.name),
    }
}

pub async fn sandboxes(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    uri: Uri,
) -> Reply<Response> {
    let search = Search::read(&uri)?;
    let (labels, started_after) = (search.labels()?, search.started_after_unix_ms()?);
    let template =
        search.template.as_deref().map(|it| it.strip_suffix(snapshots::DEFAULT_TAG).unwrap_or(it));
    let show = |machine: &MachineInfo, profile: &Profile| {
        let fits = !matches!(profile.purpose, Purpose::SnapshotOf(_))
            && profile.labels.includes(&labels)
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
    let wanted = Wanted {
        labels: labels.clone(),
        created_unix_ms: started_after.map(|after| after.max(0).cast_unsigned()..=u64::MAX),
        ..linux_machines(Sketch::default())
    };
    Ok(search.page(&api, &call.node, wanted, show).await?)
}

fn linux_machines(sketch: Sketch) -> Wanted {
    Wanted { sketch: Some(sketch), is_linux_only: true, ..Wanted::default() }
}

/// Whether `template` is the sandbox's image, or the snapshot that it was made from.
fn is_made_from(template: &str, machine: &MachineInfo, profile: &Profile) -> bool {
    machine.settings.image.unqualified().as_str() == template
        || matches!(&profile.purpose, Purpose::SandboxFrom(it) if it.as_str() == template)
}

pub async fn snapshots(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    uri: Uri,
) -> Reply<Response> {
    let search = Search::read(&uri)?;
    let name = search.name.as_deref().map(snapshots::untagged).transpose()?;
    let show = |machine: &MachineInfo, profile: &Profile| {
        let Purpose::SnapshotOf(parent) = &profile.purpose else { return Ok(None) };
        let fits = profile.project.as_ref() == call.node.project()
            && search.parent.as_ref().is_none_or(|wanted| wanted == parent)
            && name.as_ref().is_none_or(|wanted| *wanted == machine.name);
        Ok(fits.then(|| snapshots::describe(machine)))
    };
    let text = name.as_ref().map(Name::to_string).unwrap_or_default();
    let wanted = Wanted { text, ..linux_machines(Sketch::of_snapshots(search.parent.as_ref())) };
    Ok(search.page(&api, &call.node, wanted, show).await?)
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
            query in "((metadata|startedAfter|limit|nextToken|order)=[%0-9a-fTZ:=-]{0,30}&){0,3}",
        ) {
            let read = Search::read(&format!("/?{query}").parse().unwrap());
            let outcome = read.and_then(|search| search.labels().and(search.started_after_unix_ms()).and(search.after()));
            prop_assert!(outcome.err().is_none_or(|error| error.code == Code::BadRequest));
        }
    }
}

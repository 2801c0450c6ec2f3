//! The parts of a call, checked. Whatever is wrong with one is told in Roost's own error shape.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Path, Query, RawPathParams, Request};
use axum::response::{IntoResponse, Response};
use http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use http::request::Parts;
use http::{Extensions, HeaderMap, HeaderValue};
use roost_listener::Connection;
use roost_node::{Conditions, Credential, Force, Node, REQUEST_DEADLINE, Target, time_to_refuse};
use roost_types::{Code, Epoch, Error, Instant, Life, Name};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};
use utoipa::IntoParams;

use super::account::Payer;
use super::{Api, CallRoom, audit, if_life, request_body, undeclared};
use crate::auth::{Caller, Verified};
use crate::error::{error_response, starting};

pub const MAX_BODY_BYTES: usize = 64 << 10;
const MAX_KEY_BYTES: usize = 255;
const BEARER_HEADER: &str = "`Authorization: Bearer <token>`";
const MAX_PAGE: usize = 1000;

/// What a handler gives when it does not succeed.
#[derive(Clone)]
pub struct Refused(Error);

/// A handler's result.
pub type Reply<T> = Result<T, Refused>;

impl From<Error> for Refused {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refused {
    fn into_response(self) -> Response {
        let mut response = error_response(&self.0);
        if self.0.code == Code::Unauthorized {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response.into_response()
    }
}

pub fn bad(why: impl std::fmt::Display) -> Refused {
    Code::BadRequest.because(why).into()
}

/// When a call counts as having arrived. The listener puts this in the call's extensions.
#[derive(Clone, Copy)]
pub struct ArrivedAt(pub Instant);

/// The call's deadline on a host that does not lag.
fn latest_deadline(api: &Api, extensions: &Extensions) -> Instant {
    extensions.get::<ArrivedAt>().map_or_else(|| api.env.now(), |at| at.0) + REQUEST_DEADLINE
}

pub fn deadline(api: &Api, extensions: &Extensions) -> Instant {
    latest_deadline(api, extensions) - time_to_refuse(&api.env)
}

/// Refuses a call that may have waited in the kernel, through a stall, until its client gave up.
pub struct WithinDeadline;

impl FromRequestParts<Arc<Api>> for WithinDeadline {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Reply<Self> {
        if api.env.now() >= deadline(api, &parts.extensions) {
            return Err(Code::Unavailable
                .because("this host has only just come out of a stall")
                .into());
        }
        Ok(Self)
    }
}

/// A call by the operator. This, [`ProjectCall`] and [`MachineCall`] are the only ways for a handler to
/// get at the node. So a project's token is refused unless a handler takes one of the other two, and
/// those give it a node that sees only its project.
pub struct Call {
    pub node: Node,
}

impl FromRequestParts<Arc<Api>> for Call {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Reply<Self> {
        Ok(Self { node: admit_to_fleet(parts, api, |caller| *caller == Caller::Operator).await? })
    }
}

/// A call by the operator or with a project's token.
pub struct ProjectCall {
    pub node: Node,
}

impl FromRequestParts<Arc<Api>> for ProjectCall {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Reply<Self> {
        let may = |caller: &Caller| matches!(caller, Caller::Operator | Caller::Project(_));
        Ok(Self { node: admit_to_fleet(parts, api, may).await? })
    }
}

/// A call with any token of the API's, which gives its handler only its caller.
pub struct AnyToken(pub Verified);

impl FromRequestParts<Arc<Api>> for AnyToken {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Reply<Self> {
        let may =
            |it: &Caller| matches!(it, Caller::Operator | Caller::Project(_) | Caller::Tenant(_));
        admit(parts, api, may).await.map(|(_, caller)| Self(caller))
    }
}

/// Like [`admit`], for a call that may go by the replica or by the members. Until a starting host has caught
/// up, it would take whatever it lacks of those not to exist. Only a call on one machine need not wait, since
/// that machine's log or its owner answers it.
async fn admit_to_fleet(
    parts: &mut Parts,
    api: &Arc<Api>,
    may: impl FnOnce(&Caller) -> bool,
) -> Reply<Node> {
    let (node, _) = admit(parts, api, may).await?;
    CallRoom::while_attended(&parts.extensions, node.until_caught_up(node.deadline())).await?;
    Ok(node)
}

/// The node, for a caller that `may` make the call.
async fn admit(
    parts: &mut Parts,
    api: &Arc<Api>,
    may: impl FnOnce(&Caller) -> bool,
) -> Reply<(Node, Verified)> {
    let (node, deadline) = (api.node.get(), deadline(api, &parts.extensions));
    let verified = api.tokens.verify(bearer(&parts.headers), node, deadline);
    let verified = CallRoom::while_attended(&parts.extensions, verified).await;
    let verified = verified.inspect_err(|_| audit::note_unchecked(parts, api))?;
    let (caller, project) = (verified.caller(), verified.project());
    Connection::attribute(&parts.extensions, caller, || project.clone());
    audit::note_caller(parts, &verified);
    if !may(caller) {
        return Err(caller.refused(BEARER_HEADER).into());
    }
    api.calls.admit(&parts.extensions, &verified)?;
    undeclared::refuse(&mut parts.extensions).await?;
    if project.is_some() && is_list(parts).await {
        api.calls.lists.wait(&api.env, &parts.extensions, project, deadline, false).await?;
    }
    if !parts.method.is_safe() {
        WithinDeadline::from_request_parts(parts, api).await?;
    }
    let node = node.ok_or_else(starting)?.for_call(latest_deadline(api, &parts.extensions));
    parts.extensions.insert(node.clone());
    let token = caller.project().and_then(|_| api.tokens.info(bearer(&parts.headers)?));
    let node = node.for_project(caller.project());
    Ok((if let Some(token) = token { node.for_token(token.id) } else { node }, verified))
}

/// Whether a call reads, and names nothing in its path.
async fn is_list(parts: &mut Parts) -> bool {
    parts.method.is_safe()
        && RawPathParams::from_request_parts(parts, &())
            .await
            .is_ok_and(|it| it.iter().count() == 0)
}

/// Waits until `project`, or the operator, may send one more file for a build. E2B's SDK sends all of a
/// template's at once, and repeats none.
pub async fn turn_to_upload(api: &Api, call: &Extensions, project: Option<Name>) -> Reply<()> {
    Ok(api.calls.uploads.wait(&api.env, call, project, deadline(api, call), true).await?)
}

pub fn bearer(headers: &HeaderMap) -> Option<&[u8]> {
    let (scheme, token) =
        headers.get(AUTHORIZATION)?.as_bytes().split_at_checked("Bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then(|| token.trim_ascii())
}

/// A call on the machine that its path names, by the operator or with a token for that machine or for a
/// project. The machine's owner checks that it is the token's.
pub struct MachineCall {
    pub node: Node,
    caller: Verified,
    name: Name,
    conditions: Conditions,
}

impl MachineCall {
    pub fn target(&self) -> Target<'_> {
        let Conditions { epoch, life } = self.conditions;
        Target { name: &self.name, if_epoch: epoch, life: life.or(self.credential().life()) }
    }

    /// What its headers ask of the machine.
    pub fn conditions(&self) -> Conditions {
        self.conditions
    }

    pub fn caller(&self) -> &Verified {
        &self.caller
    }

    /// What the caller's token is good for, which the machine's owner must check.
    pub fn credential(&self) -> Credential {
        self.caller.caller().for_calls(&self.name)
    }

    /// Whose budgets the call spends: its token's, or for the operator its machine's.
    pub fn payer(&self) -> u64 {
        Payer::of(&self.caller, Some(&self.name)).token
    }

    /// Whether the caller may change the machine's limits, as the operator and its project may.
    pub fn may_manage(&self) -> bool {
        matches!(self.caller.caller(), Caller::Operator | Caller::Project(_))
    }

    /// A machine token makes no machine but under a name that it is good for. This gives the only
    /// life of that name that it may begin.
    pub fn may_make(&self, name: Option<&Name>) -> Reply<Option<Life>> {
        match name.map(|name| self.caller.caller().for_calls(name)) {
            _ if self.may_manage() => Ok(None),
            Some(Credential::For(life)) => Ok(Some(life)),
            _ => Err(self.caller.caller().refused(BEARER_HEADER).into()),
        }
    }
}

/// How the document describes a [`MachineCall`], and how its path is read.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Named {
    /// A DNS label.
    #[param(value_type = String, pattern = "^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$")]
    pub name: Name,
}

/// The headers that make a call on a machine conditional.
#[derive(IntoParams)]
#[into_params(names("Roost-If-Epoch", "Roost-If-Life"), parameter_in = Header)]
#[expect(dead_code, reason = "`MachineCall` reads them")]
pub struct IfEpoch(
    /// The call gets 409, and does nothing, unless this is the machine's epoch.
    #[param(nullable = false, format = "uint64", maximum = 18446744073709551615u64)]
    Option<u64>,
    /// A status's `Roost-Life`. The call gets 404, and does nothing, if another machine has the name.
    #[param(nullable = false, pattern = "^[0-9a-f]{1,16}$")]
    Option<String>,
);

/// The epoch in the header `name`, if there is such a header.
pub fn epoch_in(headers: &HeaderMap, name: &str) -> Reply<Option<u64>> {
    let parse = |value: &HeaderValue| value.to_str().ok()?.parse().ok();
    let epoch = headers.get(name).map(parse);
    epoch.map(|epoch| epoch.ok_or_else(|| bad(format!("{name} must be a number")))).transpose()
}

impl FromRequestParts<Arc<Api>> for MachineCall {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Reply<Self> {
        let InPath(Named { name }) = InPath::from_request_parts(parts, api).await?;
        let (node, caller) =
            admit(parts, api, |caller| caller.for_calls(&name) != Credential::None).await?;
        let epoch = epoch_in(&parts.headers, "Roost-If-Epoch")?.map(Epoch);
        let life = if_life::read(&parts.headers, caller.caller().for_calls(&name).life())?;
        Ok(Self { node, caller, name, conditions: Conditions { epoch, life } })
    }
}

/// The variable parts of a call's path.
pub struct InPath<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for InPath<T> {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Reply<Self> {
        Path::from_request_parts(parts, state).await.map(|Path(value)| Self(value)).map_err(bad)
    }
}

/// The header that makes a call safe to repeat.
#[derive(IntoParams)]
#[into_params(names("Idempotency-Key"), parameter_in = Header)]
pub struct IdempotencyKey(
    /// A repeat with the same key, on any host, gets the first response while what it made exists.
    #[param(nullable = false, min_length = 1, max_length = 255)]
    pub Option<String>,
);

impl<S: Send + Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        let Some(key) = parts.headers.get("idempotency-key") else { return Ok(Self(None)) };
        match key.to_str() {
            Ok(key) if (1..=MAX_KEY_BYTES).contains(&key.len()) => Ok(Self(Some(key.to_owned()))),
            _ => Err(bad(format!("Idempotency-Key must be 1 to {MAX_KEY_BYTES} ASCII characters"))),
        }
    }
}

/// Which part of a list is wanted.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// How many at most. More than 1,000 counts as 1,000.
    #[param(minimum = 1, default = 1000, format = "uint64", maximum = 18446744073709551615u64)]
    #[serde(default, deserialize_with = "blank_or_number")]
    limit: Option<u64>,
    /// Only names that sort after this text, which is usually the `next` of the page before.
    after: Option<String>,
}

/// A client that fills in `?limit=&after=` leaves blank what it has no value for.
pub fn blank_or_number<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    let text = String::deserialize(from)?;
    (!text.is_empty()).then(|| text.parse()).transpose().map_err(serde::de::Error::custom)
}

impl<S: Send + Sync> FromRequestParts<S> for Page {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        Query::try_from_uri(&parts.uri).map(|Query(page)| page).map_err(bad)
    }
}

impl Page {
    /// The name after which it begins, and how many items it may have.
    pub fn bounds(&self) -> Reply<(Option<Name>, usize)> {
        let limit = self.limit.map_or(MAX_PAGE, |limit| limit.min(MAX_PAGE as u64) as usize);
        if limit == 0 {
            return Err(bad("limit must be at least 1"));
        }
        Ok((self.after.as_deref().and_then(Name::at_or_before), limit))
    }

    /// The text after which it begins, for a list whose names are not DNS labels.
    pub fn after(&self) -> &str {
        self.after.as_deref().unwrap_or_default()
    }

    /// The page's items, and the next `after` if there are more.
    pub async fn of<T>(
        &self,
        list: impl AsyncFnOnce(Option<Name>, usize) -> roost_types::Result<Vec<T>>,
        name: impl FnOnce(&T) -> &Name,
    ) -> Reply<(Vec<T>, Option<String>)> {
        let (after, limit) = self.bounds()?;
        let mut items = list(after, limit + 1).await?;
        let next = (items.len() > limit).then(|| name(&items[limit - 1]).to_string());
        items.truncate(limit);
        Ok((items, next))
    }
}

/// Whether a call that ends a guest waits for that to write its files to its disks.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Forced {
    /// Go ahead at once, like a power cut. Without it, a guest that cannot sync files which would be
    /// kept gets 503 `unsynced`.
    #[param(default = false)]
    #[serde(default)]
    force: bool,
}

impl Forced {
    pub fn force(&self) -> Force {
        if self.force { Force::Now } else { Force::Never }
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Forced {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Reply<Self> {
        Query::try_from_uri(&parts.uri).map(|Query(forced)| forced).map_err(bad)
    }
}

/// A JSON body, whatever its `Content-Type` says. No body counts as `{}`.
pub struct Input<T, const MAX_BYTES: usize = MAX_BODY_BYTES>(pub T);

impl<T: DeserializeOwned, const MAX_BYTES: usize> FromRequest<Arc<Api>> for Input<T, MAX_BYTES> {
    type Rejection = Refused;

    async fn from_request(request: Request, api: &Arc<Api>) -> Reply<Self> {
        let (head, body) = request.into_parts();
        let (body, deadline) = request_body::read(api, &head.extensions, body, MAX_BYTES).await?;
        // A client can hold its body back until its token has been revoked.
        match api.tokens.identify(bearer(&head.headers), api.node.get(), deadline).await? {
            Caller::Stranger => Err(Caller::Stranger.refused(BEARER_HEADER).into()),
            _ => parse(&body).map(Self),
        }
    }
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Reply<T> {
    let body = match body.trim_ascii() {
        [] if body.is_empty() => b"{}",
        object @ [b'{', ..] => object,
        // serde would take an array for the fields in order.
        _ => return Err(bad("the body must be a JSON object")),
    };
    let mut json = serde_json::Deserializer::from_slice(body);
    match serde_path_to_error::deserialize(&mut json) {
        Ok(value) => json.end().map(|()| value).map_err(bad),
        Err(error) => match with_whole_numbers(body) {
            Some(fields) => serde_path_to_error::deserialize(fields).map_err(bad),
            None => Err(bad(describe_mistake(&error))),
        },
    }
}

/// A wrong value is found by its field. Its line and column mean nothing to one who filled in a form.
fn describe_mistake(error: &serde_path_to_error::Error<serde_json::Error>) -> String {
    let (whole, cause) = (error.to_string(), error.inner());
    let place = format!(" at line {} column {}", cause.line(), cause.column());
    whole.strip_suffix(&place).filter(|_| cause.is_data()).unwrap_or(&whole).to_owned()
}

/// To JSON Schema, and in languages with one kind of number, `64.0` is an integer. None if no field
/// is written like that.
fn with_whole_numbers(body: &[u8]) -> Option<Value> {
    let mut fields: Map<String, Value> = serde_json::from_slice(body).ok()?;
    let is_whole = |number: &f64| number.fract() == 0.0 && (0.0..u64::MAX as f64).contains(number);
    let mut has_any = false;
    let items = fields.values_mut().flat_map(|field| match field {
        Value::Array(items) => items.as_mut_slice(),
        field => std::slice::from_mut(field),
    });
    for field in items.filter(|field| field.is_f64()) {
        if let Some(number) = field.as_f64().filter(is_whole) {
            (*field, has_any) = (Value::from(number as u64), true);
        }
    }
    has_any.then(|| fields.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::api::machines::{MachineUpdate, NewMachine};

    fn complaint(body: &str) -> Option<String> {
        parse::<NewMachine>(body.as_bytes()).err().map(|refused| refused.0.message)
    }

    #[test]
    fn a_bad_body_is_refused_with_the_field_at_fault() {
        assert_eq!(complaint(""), None);
        assert!(complaint(r#"{"memory_mib": -1}"#).unwrap().starts_with("memory_mib: "));
        assert!(complaint(r#"{"name": "No"}"#).unwrap().starts_with("name: "));
        assert!(complaint(r#"{"memory": 1}"#).unwrap().contains("unknown field `memory`"));
        assert_eq!(complaint(r#"{"memory_mib": 64.0, "disk_mib": 1e3}"#), None);
        assert_eq!(complaint(r#"{"public_ports": [80.0, 81]}"#), None);
        assert!(complaint(r#"{"memory_mib": 64.0, "port": 1.5}"#).unwrap().starts_with("port: "));
        for junk in [" ", "[]", "null", "{", "{} {}"] {
            assert!(complaint(junk).is_some(), "{junk}");
        }
    }

    #[test]
    fn repeats_count_towards_the_limit_on_ports() {
        let body = |count| format!(r#"{{"public_ports": {:?}}}"#, vec![80; count]);
        assert_eq!(complaint(&body(64)), None);
        assert!(complaint(&body(65)).unwrap().starts_with("public_ports: "));
        assert!(parse::<MachineUpdate>(body(64).as_bytes()).is_ok());
        assert!(parse::<MachineUpdate>(body(65).as_bytes()).is_err());
    }

    proptest! {
        #[test]
        fn a_mutated_body_is_read_or_is_the_callers_mistake(place: usize, junk: Vec<u8>) {
            let mut body = br#"{"name": "vole", "memory_mib": 64, "public": true}"#.to_vec();
            let place = place % body.len();
            body.splice(place..=place, junk);
            if let Err(Refused(error)) = parse::<NewMachine>(&body) {
                prop_assert_eq!(error.code, Code::BadRequest);
            }
        }
    }
}

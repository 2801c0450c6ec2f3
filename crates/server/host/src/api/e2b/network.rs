//! A sandbox's `network`, at its creation and later, as `outbound` and egress rules.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use http::StatusCode;
use roost_types::{Code, Pairs, Result, Update};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::refuse_any;
use crate::api::Api;
use crate::api::egress::{EgressRules, as_json};
use crate::api::extract::{Input, MachineCall, Reply};
use crate::secrets::{FirstUses, has_handle};

/// Guests have no IPv6, so this range is all that they could reach.
const EVERYWHERE: &str = "0.0.0.0/0";

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Network {
    pub allow_public_traffic: Option<bool>,
    expose_localhost_ports: Option<bool>,
    allow_out: Option<Vec<String>>,
    deny_out: Option<Vec<String>>,
    rules: Option<BTreeMap<String, Vec<Rule>>>,
    /// An update has this here, and a create has it beside its `network`.
    #[serde(rename = "allow_internet_access")]
    has_internet: Option<bool>,
    #[serde(flatten)]
    others: BTreeMap<String, Value>,
}

#[derive(Deserialize)]
struct Rule {
    transform: Option<Transform>,
    #[serde(flatten)]
    others: BTreeMap<String, Value>,
}

#[derive(Deserialize)]
struct Transform {
    headers: Option<Pairs>,
    #[serde(flatten)]
    others: BTreeMap<String, Value>,
}

/// The headers of one domain's rules. Of two that set the same one, the later wins.
fn headers_of(rules: &[Rule]) -> Pairs {
    let mut all = Pairs::new();
    for (name, value) in
        rules.iter().filter_map(|it| it.transform.as_ref()?.headers.clone()).flatten()
    {
        all.retain(|earlier, _| !earlier.eq_ignore_ascii_case(&name));
        all.insert(name, value);
    }
    all
}

/// What a [`Network`] asks for. It adds to the hash of a request only what `outbound` cannot say.
#[derive(Serialize)]
pub struct Access {
    #[serde(skip)]
    pub outbound: bool,
    /// Whether it allows anything in so many words, and not just by default.
    #[serde(skip)]
    is_allowance: bool,
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_json")]
    needed: Option<EgressRules>,
    /// Rules that allow everything or nothing. They are kept only to be shown again.
    #[serde(skip)]
    redundant: EgressRules,
}

impl Network {
    /// As in E2B, an allowance beats a denial.
    pub fn access(&self, has_internet: Option<bool>) -> Result<Access> {
        let is_blank = |value: &Value| match value {
            Value::Array(items) => items.is_empty(),
            Value::Object(fields) => fields.is_empty(),
            _ => value.is_null() || value == "",
        };
        let rules = || self.rules.iter().flatten().flat_map(|(_, rules)| rules);
        let in_transforms = rules().filter_map(|it| Some(&it.transform.as_ref()?.others));
        let others =
            [&self.others].into_iter().chain(rules().map(|it| &it.others)).chain(in_transforms);
        let other = others.flatten().find(|(_, value)| !is_blank(value));
        let other = other.map(|(name, _)| format!("{name:.40} in a sandbox's network"));
        refuse_any([
            (other.is_some(), other.as_deref().unwrap_or_default()),
            (self.expose_localhost_ports == Some(false), "hiding the ports on localhost"),
        ])?;
        let [allow, deny] = self.lists();
        let has_all = |list: &Option<Vec<String>>| list.iter().flatten().any(|it| it == EVERYWHERE);
        let has_internet = has_internet.or(self.has_internet);
        let is_allowance = allow.is_some() || has_internet == Some(true);
        let outbound = allow.is_some() || has_internet != Some(false) && !has_all(&deny);
        let is_partial = outbound && !has_all(&allow) && (allow.is_some() || deny.is_some());
        let headers =
            self.rules.iter().flatten().map(|(domain, it)| (domain.clone(), headers_of(it)));
        let headers = Some(BTreeMap::from_iter(headers)).filter(|it| !it.is_empty());
        let rules = EgressRules { allow, deny, headers };
        let (needed, redundant) = match is_partial || rules.headers.is_some() {
            true => (Some(rules), EgressRules::default()),
            false => (None, rules),
        };
        Ok(Access { outbound, is_allowance, needed, redundant })
    }

    /// What it allows and what it denies. As in E2B, an empty list is none.
    fn lists(&self) -> [Option<Vec<String>>; 2] {
        [&self.allow_out, &self.deny_out].map(|it| it.clone().filter(|it| !it.is_empty()))
    }

    /// Whether it says which headers to set, even if that is none.
    pub fn has_rules(&self) -> bool {
        self.rules.is_some()
    }

    fn has_only_headers(&self) -> bool {
        self.has_rules() && self.lists() == [None, None] && self.has_internet.is_none()
    }
}

impl Access {
    /// What replaces a snapshot's `outbound`, if anything. Neither a default nor a denial turns it on.
    pub fn outbound_over_a_snapshot(&self) -> Option<bool> {
        (self.is_allowance || !self.outbound).then_some(self.outbound)
    }

    pub fn rules(&self) -> EgressRules {
        self.needed.as_ref().unwrap_or(&self.redundant).clone()
    }
}

/// Adds a sandbox's rules to the `network` in its details.
pub fn describe(EgressRules { allow, deny, headers }: EgressRules, network: &mut Value) {
    for (field, list) in [("allowOut", allow), ("denyOut", deny)] {
        list.inspect(|list| network[field] = json!(list));
    }
    for (domain, mut headers) in headers.into_iter().flatten() {
        headers.retain(|_, value| !has_handle(value));
        network["rules"][domain] = json!([{"transform": {"headers": headers}}]);
    }
}

/// Replaces all of a sandbox's rules, and so clears what the call leaves out. But headers allow nothing,
/// so a call that has only those leaves alone what the sandbox reaches.
pub async fn update(
    State(api): State<Arc<Api>>,
    call: MachineCall,
    Input(network): Input<Network>,
) -> Reply<StatusCode> {
    if !call.may_manage() {
        return Err(Code::Forbidden.because("a machine's token may not change its network").into());
    }
    refuse_any([(network.allow_public_traffic.is_some(), "changing allowPublicTraffic here")])?;
    let access = network.access(None)?;
    super::sandboxes::find(&call.node, call.target()).await?;
    let first_uses = FirstUses::default();
    let egress = api.store_rules_for(&access.rules(), &call, &first_uses).await?;
    let update = if network.has_only_headers() {
        Update { egress_headers: Some(egress.headers), ..Update::default() }
    } else {
        Update { outbound: Some(access.outbound), egress: Some(egress), ..Update::default() }
    };
    let updated = call.node.update(call.target(), update).await;
    api.bind_after(&call.node, first_uses, updated).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_a_later_sdk_adds_to_a_rule_is_refused_as_unsupported() {
        for rule in
            [json!({"transform": {"body": {"resolveSecrets": ["key"]}}}), json!({"match": "/"})]
        {
            let network = Network::deserialize(json!({"rules": {"api.test": [rule]}})).unwrap();
            let refusal = network.access(None).err().unwrap();
            assert!(
                refusal.code == Code::Unprocessable && refusal.message.contains("does not support")
            );
        }
    }

    #[test]
    fn rules_are_needed_unless_they_allow_everything_or_nothing() {
        let (all, open, shut, ruled) =
            ([EVERYWHERE], Some((true, false)), Some((false, false)), Some((true, true)));
        for (network, has_internet, expected) in [
            (json!({}), false, shut),
            (json!({"exposeLocalhostPorts": true, "denyOut": [], "rules": {}}), true, open),
            (json!({"denyOut": all, "allowOut": [], "egressProxy": null}), true, shut),
            (json!({"denyOut": all, "allowOut": all}), false, open),
            (json!({"denyOut": all, "allowOut": ["example.com"]}), true, ruled),
            (json!({"allowOut": ["example.com"]}), true, ruled),
            (json!({"allowOut": ["example.com"]}), false, ruled),
            (json!({"denyOut": ["10.0.0.0/8"]}), true, ruled),
            (json!({"denyOut": ["10.0.0.0/8"]}), false, shut),
            (json!({"httpsPorts": [443]}), true, None),
            (json!({"exposeLocalhostPorts": false}), true, None),
        ] {
            let access = Network::deserialize(&network).unwrap().access(Some(has_internet));
            assert_eq!(
                access.ok().map(|it| (it.outbound, it.needed.is_some())),
                expected,
                "{network}"
            );
        }
    }
}

//! A machine's egress rules, and what its guest has been refused.

use axum::Json;
use axum::response::Response;
use roost_node::{MachineInfo, Node};
use roost_types::egress::{self, Egress};
use roost_types::{Code, Name, Result};
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Api;
use super::extract::{IfEpoch, MachineCall, Named, Reply};
use super::machines::at_epoch;
use crate::secrets::{FirstUses, PlainHeaders};

/// Where a machine with `outbound` may connect. No rule opens what its host refuses to all guests.
#[derive(Clone, Default, PartialEq, Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields, remote = "Self")]
pub struct EgressRules {
    /// Domains, which may begin with `*.`, and CIDRs. With this list, even an empty one, all else is
    /// refused, look-ups of other names too.
    #[schema(max_items = 1000)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allow: Option<Vec<String>>,
    /// CIDRs that are refused. `allow` beats this.
    #[schema(max_items = 1000)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deny: Option<Vec<String>>,
    /// For each domain, the headers that the host sets on the guest's HTTPS requests to it. A value may
    /// contain `${secret.NAME}`. This allows nothing, and a machine's token is not shown the values.
    #[schema(value_type = Option<BTreeMap<String, BTreeMap<String, String>>>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub headers: Option<PlainHeaders>,
}

/// The derived reader would take an array for the fields in order.
impl<'de> Deserialize<'de> for EgressRules {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> std::result::Result<Self, D::Error> {
        struct Object;
        impl<'de> Visitor<'de> for Object {
            type Value = EgressRules;

            fn expecting(&self, text: &mut std::fmt::Formatter) -> std::fmt::Result {
                text.write_str("an object with `allow`, `deny` or `headers`")
            }

            fn visit_map<M: MapAccess<'de>>(
                self,
                map: M,
            ) -> std::result::Result<EgressRules, M::Error> {
                EgressRules::deserialize(MapAccessDeserializer::new(map))
            }
        }
        input.deserialize_map(Object)
    }
}

impl Serialize for EgressRules {
    fn serialize<S: serde::Serializer>(&self, output: S) -> std::result::Result<S::Ok, S::Error> {
        Self::serialize(self, output)
    }
}

impl Api {
    /// Checks the rules that the caller of `node` sets on a machine of `project`, and gives them as its record keeps them.
    /// Pass the call's outcome through [`Api::bind_after`].
    pub(super) async fn store_rules(
        &self,
        rules: &EgressRules,
        node: &Node,
        project: Option<&Name>,
        first_uses: &FirstUses,
    ) -> Result<Egress> {
        let mut stored =
            Egress::parse(rules.allow.as_deref(), rules.deny.as_deref().unwrap_or_default())?;
        if let Some(headers) = &rules.headers {
            stored.headers =
                self.vault()?.encrypt_headers(node, project, headers, first_uses).await?;
        }
        Ok(stored)
    }

    /// The same for the machine that `call` is on. The operator's call may be on any project's.
    pub(super) async fn store_rules_for(
        &self,
        rules: &EgressRules,
        call: &MachineCall,
        first_uses: &FirstUses,
    ) -> Result<Egress> {
        let project = match rules.headers {
            Some(_) => call.node.machine(call.target()).await?.project,
            None => None,
        };
        self.store_rules(rules, &call.node, project.as_ref(), first_uses).await
    }

    /// See [`crate::secrets::Vault::bind_after`].
    pub(super) async fn bind_after<T>(
        &self,
        node: &Node,
        first_uses: FirstUses,
        outcome: Result<T>,
    ) -> Result<T> {
        match self.vault() {
            Ok(vault) => vault.bind_after(node, first_uses, outcome).await,
            // No rules have been stored without it.
            Err(_) => outcome,
        }
    }

    /// The rules of `machine`, as the maker of `call` may see them.
    pub(super) async fn rules_of(
        &self,
        machine: &MachineInfo,
        call: &MachineCall,
    ) -> Result<Option<EgressRules>> {
        fn texts(list: &[impl ToString]) -> Vec<String> {
            list.iter().map(ToString::to_string).collect()
        }
        let Some(rules) = machine.profile.as_ref().and_then(|it| it.egress.as_ref()) else {
            return Ok(None);
        };
        let headers = self.vault()?.show_headers(rules, call.may_manage()).await?;
        Ok(Some(EgressRules {
            allow: rules.allow.as_deref().map(texts),
            deny: Some(texts(&rules.deny)).filter(|it| !it.is_empty()),
            headers: Some(headers).filter(|it| !it.is_empty()),
        }))
    }
}

/// Refuses rules in a call that leaves their machine without `outbound`.
pub fn need_outbound(rules: Egress, outbound: Option<bool>) -> Result<Egress> {
    let is_futile = outbound == Some(false) && !rules.is_empty();
    if is_futile { Err(Code::Unprocessable.because(Egress::NEEDS_OUTBOUND)) } else { Ok(rules) }
}

/// Puts rules into the hash of a request. That has no names of fields, so it could not tell one list
/// from the other.
pub fn as_json<S: serde::Serializer>(
    rules: &Option<EgressRules>,
    to: S,
) -> Result<S::Ok, S::Error> {
    serde_json::json!(rules).to_string().serialize(to)
}

/// What a machine's guest has been refused. This is in its host's memory, and does not move with it.
#[derive(Serialize, ToSchema)]
pub struct Refusals {
    /// How many connections, look-ups and requests that comes to.
    total: u64,
    /// The last 64 kinds, oldest first.
    refusals: Vec<Refusal>,
}

/// The refusals of one destination for one reason.
#[derive(Serialize, ToSchema)]
pub struct Refusal {
    /// A name that was looked up, or a name or an address with its port.
    destination: String,
    reason: String,
    count: u64,
}

/// Read which outbound traffic a machine has been refused, which does not count as activity
#[utoipa::path(get, path = "/v1/machines/{name}/refusals", tag = "machines", params(Named, IfEpoch),
    responses((status = 200, description = "From its owner", body = Refusals)))]
pub async fn refusals(call: MachineCall) -> Reply<Response> {
    let (egress::Refusals { total, recent }, epoch) = call.node.refusals(call.target()).await?;
    let shown =
        |egress::Refusal { destination, reason, count }| Refusal { destination, reason, count };
    Ok(at_epoch(epoch, Json(Refusals { total, refusals: recent.into_iter().map(shown).collect() })))
}

//! Giving a machine labels, an environment and a timeout.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_types::egress::Egress;
use roost_types::{
    Encrypted, Life, Name, OnTimeout, Pairs, Ports, Profile, Purpose, Result, Settings,
};
use serde::Serialize;

use crate::calls::Timeout;

/// What a new machine is to have besides its settings. A fork keeps its parent's labels,
/// environment and service unless told otherwise, and never its timeout.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Extras {
    /// What it is for.
    pub purpose: Purpose,
    /// Replaces a parent's labels.
    pub labels: Option<Pairs>,
    /// Added to a parent's environment.
    pub environment: Pairs,
    /// The same variables, encrypted, which are stored in their place.
    #[serde(skip)]
    pub encrypted_environment: BTreeMap<String, Encrypted>,
    /// How long from now until its timeout.
    pub timeout_s: Option<u32>,
    /// Replaces what a parent does at its timeout. A fork inherits that only if it is given a
    /// timeout, since otherwise nothing would show that it is to be deleted at one.
    pub on_timeout: Option<OnTimeout>,
    /// Replaces a parent's service.
    pub service: Option<String>,
    /// Makes every port public, or none, as E2B does.
    pub public: Option<bool>,
    /// Replaces [`Settings::outbound`]. True also lifts a parent's denial of everything.
    pub outbound: Option<bool>,
    /// Replaces all of a parent's rules, if it has a list.
    /// The caller tells a repeat by the rules that it was sent.
    #[serde(skip)]
    pub egress: Egress,
    /// Whether the headers in `egress` replace a parent's, even if there are none.
    #[serde(skip)]
    pub replaces_headers: bool,
    /// For a fork, the name of a new volume that is to be a copy of its parent's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub volume: Option<Name>,
    /// Replaces the period of a parent's schedule.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wake_every_s: Option<u32>,
    /// Replaces a parent's [`Profile::sleep_while_waiting`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sleep_while_waiting: Option<bool>,
    /// For a fork by a token's holder, the life of the new name that the token is for. It is no
    /// part of what makes one request a repeat of another.
    #[serde(skip)]
    pub life: Option<Life>,
}

impl Extras {
    fn rules_over(&self, parent: &Profile) -> Option<Arc<Egress>> {
        let (own, inherited) = (&self.egress, parent.egress.as_deref());
        if own.allow.is_some() || !own.deny.is_empty() {
            return Some(own.clone().into());
        }
        let mut rules = inherited.cloned().unwrap_or_default();
        if self.replaces_headers || !own.headers.is_empty() {
            rules.headers.clone_from(&own.headers);
        }
        if self.outbound == Some(true) && rules.allow.is_none() {
            rules.deny.retain(|range| !range.is_everywhere());
        }
        (!rules.is_empty()).then(|| rules.into())
    }

    /// The new machine's profile, with `settings` made to agree.
    pub(crate) fn apply(
        &self,
        parent: &Profile,
        settings: &mut Settings,
        now_unix_ms: u64,
    ) -> Result<Profile> {
        let mut environment = parent.environment.unpack();
        environment.extend(self.environment.clone());
        let inherited = self.timeout_s.map(|_| parent.on_timeout);
        let mut profile = Profile {
            purpose: match (&self.purpose, &parent.purpose) {
                (Purpose::Sandbox, inherited @ Purpose::SandboxFrom(_)) => inherited.clone(),
                (purpose, _) => purpose.clone(),
            },
            created_unix_ms: now_unix_ms,
            labels: self.labels.as_ref().map_or_else(|| parent.labels.clone(), Into::into),
            environment: (&environment).into(),
            timeout_unix_ms: self.timeout_s.and_then(|s| Timeout::In(s).apply(None, now_unix_ms)),
            on_timeout: self.on_timeout.or(inherited).unwrap_or_default(),
            service: self.service.clone().or_else(|| parent.service.clone()),
            egress: self.rules_over(parent),
            sleep_while_waiting: self.sleep_while_waiting.unwrap_or(parent.sleep_while_waiting),
            wake_every_s: self.wake_every_s.unwrap_or(parent.wake_every_s),
            ..parent.clone()
        };
        let mut encrypted = parent.encrypted_environment.unpack();
        encrypted.retain(|name, _| !self.environment.contains_key(name));
        profile.encrypted_environment = (&encrypted).into();
        // The new variables can be checked only while they are in the clear.
        profile.validate()?;
        environment.retain(|name, _| !self.encrypted_environment.contains_key(name));
        encrypted.extend(self.encrypted_environment.clone());
        profile.environment = (&environment).into();
        profile.encrypted_environment = (&encrypted).into();
        settings.sketch = profile.sketch();
        if let Some(public) = self.public {
            settings.public = public;
            settings.public_ports = if public { Ports::All } else { Ports::default() };
        }
        settings.outbound = self.outbound.unwrap_or(settings.outbound);
        Ok(profile)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fork_is_deleted_at_its_timeout_only_if_it_is_made_with_one() {
        let parent = Profile { on_timeout: OnTimeout::Delete, ..Profile::default() };
        for (timeout_s, expected) in [(None, OnTimeout::Sleep), (Some(300), OnTimeout::Delete)] {
            let extras = Extras { timeout_s, ..Extras::default() };
            let fork = extras.apply(&parent, &mut Settings::default(), 0).unwrap();
            assert_eq!(fork.on_timeout, expected);
        }
    }
}

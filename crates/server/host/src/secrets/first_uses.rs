//! Giving a secret that awaits its domains those of the first call whose rules name it.
//!
//! A refused call must leave the secret as it was, and of two calls for different domains only one may set its
//! rules. So a call holds the secret, sets its rules, and then binds the secret or lets it go. Calls for the same
//! domains share the hold. Other calls and guests' requests wait meanwhile, and no host sends the secret anywhere.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use roost_fence::secret::{Hold, Secret};
use roost_node::Node;
use roost_types::egress::Domain;
use roost_types::tuning::{REQUEST_DEADLINE, RETRY_INTERVAL};
use roost_types::{Code, Encrypted, Error, Result};
use tokio::time::{Instant, sleep};

use super::Vault;
use super::store::{check_domain, check_giver};
use crate::tuning::SECRET_HOLD_LASTS;

/// Where rules send secrets, by the keys of the secrets' records.
pub(super) type DomainsByKey = BTreeMap<String, BTreeSet<Domain>>;

/// The secrets that one call holds.
pub struct FirstUses {
    call: u64,
    held: Mutex<DomainsByKey>,
}

impl Default for FirstUses {
    fn default() -> Self {
        Self { call: rand::random(), held: Mutex::default() }
    }
}

/// The secret in `last`, unless the caller may not send it to `domains`. Another call may have bound it by now.
fn checked(node: &Node, last: Option<Secret>, domains: &BTreeSet<Domain>) -> Result<Secret> {
    let secret =
        last.ok_or_else(|| Code::Unprocessable.because("a secret has just been deleted"))?;
    check_giver(node, &secret)?;
    if secret.giver.is_none() {
        domains.iter().try_for_each(|domain| check_domain(&secret, domain))?;
    }
    Ok(secret)
}

/// Whether some call may be about to give `secret` its first domains.
fn is_held(node: &Node, secret: &Secret) -> bool {
    let is_live = |hold: &Hold| node.unix_time_ms() < hold.until_unix_ms;
    secret.giver.is_some() && secret.hold.as_ref().is_some_and(is_live)
}

impl Vault {
    /// Holds all that are `wanted`, or none. Every call takes them in one order, so no two wait for each other.
    pub(super) async fn hold_all(
        &self,
        node: &Node,
        uses: &FirstUses,
        wanted: DomainsByKey,
    ) -> Result<()> {
        for (key, domains) in wanted {
            uses.held.lock().insert(key.clone(), domains.clone());
            if let Err(error) = self.hold(node, uses, &key, &domains).await {
                self.let_go(node, uses).await;
                // A hold that lands late only expires, which no client takes for an effect.
                let code =
                    if error.code == Code::Interrupted { Code::Unavailable } else { error.code };
                return Err(code.because(error.message));
            }
        }
        Ok(())
    }

    /// Takes or joins the hold on the secret at `key`, unless that turns out to be bound.
    async fn hold(
        &self,
        node: &Node,
        uses: &FirstUses,
        key: &str,
        wanted: &BTreeSet<Domain>,
    ) -> Result<()> {
        let (call, domains) = (Some(uses.call), Vec::from_iter(wanted.iter().cloned()));
        let from_now = |time: Duration| node.unix_time_ms() + time.as_millis() as u64;
        let take = |last| {
            let mut secret = checked(node, last, wanted)?;
            let until_unix_ms = from_now(SECRET_HOLD_LASTS);
            if !is_held(node, &secret) && secret.giver.is_some() {
                secret.hold = Some(Hold { call, domains: domains.clone(), until_unix_ms });
            } else if let Some(hold) = &mut secret.hold
                && secret.giver.is_some()
                && hold.domains == domains
                && hold.call != call
            {
                // All who join make the same change, so only the first has to write.
                hold.call = None;
                if hold.until_unix_ms < from_now(REQUEST_DEADLINE) {
                    hold.until_unix_ms = until_unix_ms;
                }
            }
            Ok(Some(secret))
        };
        let began = Instant::now();
        loop {
            let secret = self.change(node, key, take).await?;
            // What this host read to check the rules does not show the hold.
            self.cache.forget(key);
            let Some(secret) = secret.filter(|it| it.giver.is_some()) else {
                uses.held.lock().remove(key);
                return Ok(());
            };
            if secret.hold.is_some_and(|it| it.domains == domains) {
                return Ok(());
            } else if began.elapsed() >= REQUEST_DEADLINE / 2 {
                let why = "another call is giving a secret in these rules its first domains";
                return Err(Code::Unavailable.because(why));
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// The secret at `key` for a request under `rule`, which takes effect before its call binds the secret.
    pub(super) async fn once_bound(
        &self,
        key: &str,
        rule: &Encrypted,
    ) -> Result<Option<Arc<Secret>>> {
        let began = Instant::now();
        loop {
            let secret = self.cache.get(key, rule).await?;
            let must_wait = secret.as_ref().is_some_and(|it| is_held(self.cache.node(), it));
            if !must_wait || began.elapsed() >= SECRET_HOLD_LASTS {
                return Ok(secret);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// A hold that is shared, or that this fails to end, expires.
    async fn let_go(&self, node: &Node, uses: &FirstUses) {
        let held = std::mem::take(&mut *uses.held.lock());
        let end = |last: Option<Secret>| {
            let mut secret = last.ok_or_else(|| Code::NotFound.because("it has been deleted"))?;
            secret.hold.take_if(|it| it.call == Some(uses.call));
            Ok(Some(secret))
        };
        join_all(Vec::from_iter(held.keys().map(|key| self.change(node, key, end)))).await;
    }

    /// Gives the secrets that a call holds their domains, unless its `outcome` is a refusal.
    pub async fn bind_after<T>(
        &self,
        node: &Node,
        uses: FirstUses,
        outcome: Result<T>,
    ) -> Result<T> {
        if outcome.as_ref().is_err_and(|error| error.code != Code::Interrupted) {
            self.let_go(node, &uses).await;
            return outcome;
        }
        let bind = |(key, domains): (String, BTreeSet<Domain>)| async move {
            let give = |last| {
                let mut secret = checked(node, last, &domains)?;
                if secret.giver.take().is_some() {
                    (secret.domains, secret.hold) = (Some(Vec::from_iter(domains.clone())), None);
                }
                Ok(Some(secret))
            };
            self.change_and_announce(node, &key, give).await
        };
        let bound = try_join_all(uses.held.into_inner().into_iter().map(bind)).await;
        let unbound = |error: Error| {
            Code::Interrupted.because(format!(
                "the machine has its rules, but a secret in them may not have got its domains: {}",
                error.message
            ))
        };
        outcome.and_then(|done| bound.map(|_| done).map_err(unbound))
    }
}

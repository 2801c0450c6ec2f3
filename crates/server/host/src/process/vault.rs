//! Opening a host's vault.

use std::sync::Arc;

use roost_fence::Fence;
use roost_node::{Node, Parts};
use roost_qemu::Policy;

use super::cluster_key::ClusterKey;
use crate::secrets::{Keyring, Vault};
use crate::tuning::KEYS_STARTUP_WAIT;

/// Begins to read the fleet's data keys. Gives what makes the vault once there is a node, and a short
/// wait for those keys.
pub fn prepare(
    parts: &Parts,
    key: &ClusterKey,
) -> (impl FnOnce(&Node, &Policy) -> Arc<Vault> + use<>, impl Future<Output = ()> + use<>) {
    let (env, fleet_id) = (&parts.env, parts.fleet.fleet_id());
    let fence = Fence::new(env.clone(), parts.bucket.clone());
    let keyring = Keyring::new(env.clone(), fence.clone(), fleet_id, key.texts.clone());
    let loading = tokio::time::timeout(KEYS_STARTUP_WAIT, tokio::spawn(keyring.clone().start()));
    tokio::spawn(keyring.clone().keep_stored());
    let open = move |node: &Node, policy: &Policy| {
        let vault = Vault::start(node.clone(), fence, keyring);
        policy.set_secrets(vault.clone());
        vault
    };
    (open, async { drop(loading.await) })
}

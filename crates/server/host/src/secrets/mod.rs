//! What is encrypted in the bucket: projects' secrets, the headers in egress rules, and sandboxes'
//! environments.
//!
//! | module | does |
//! | --- | --- |
//! | `keyring` | holds the data keys, which the cluster key wraps |
//! | `store` | creates, changes and lists secrets |
//! | `cache` | remembers those that this host's guests use |
//! | `template`, `headers` | read the headers of a rule, and put them on a request |
//! | `first_uses` | gives a secret the domains of its first rules |
//! | `environment` | encrypts a sandbox's variables |

mod cache;
mod environment;
mod first_uses;
mod headers;
mod keyring;
mod store;
mod template;

use std::sync::Arc;

use roost_fence::Fence;
use roost_node::Node;

use self::cache::Cache;
pub use self::first_uses::FirstUses;
pub use self::headers::PlainHeaders;
pub use self::keyring::Keyring;
pub use self::store::{Changes, SecretName};
pub use self::template::{has_handle, placeholder};

/// A host's way to all of that.
pub struct Vault {
    pub keyring: Arc<Keyring>,
    fence: Fence,
    cache: Arc<Cache>,
}

impl Vault {
    pub fn start(node: Node, fence: Fence, keyring: Arc<Keyring>) -> Arc<Self> {
        Arc::new(Self { keyring, cache: Cache::start(node, fence.clone()), fence })
    }
}

//! Has a guest's programs trust the fleet's authority, once its machine has `headers`.
//!
//! The host adds the certificate to the guest's files through its agent. That asks nothing of the image,
//! and every agent that has ever been put in one can do it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use roost_driver::Variables;
use roost_init::defaults::{self, Defaults};
use tokio::runtime::Handle;

use super::guest_files::{read, write};
use crate::net::{Authority, Network, Policy};

/// Where Debian, Ubuntu, Alpine and Arch have all that they trust. A guest that lacks it is given it.
const BUNDLE: &str = "/etc/ssl/certs/ca-certificates.crt";
/// The same for Fedora, SUSE and LibreSSL.
const OTHER_BUNDLES: [&str; 3] = [
    "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
    "/etc/ssl/ca-bundle.pem",
    "/etc/ssl/cert.pem",
];
/// What `update-ca-certificates` adds when it makes the bundle anew.
const LOCAL_AUTHORITIES: &str = "/usr/local/share/ca-certificates";
/// What Node adds to the roots that are built into it.
const EXTRAS: &str = "/etc/ssl/roost.pem";
/// This is there once those files are complete, until the next boot.
const INSTALLED: &str = "/run/roost/trusted";
/// These lead the programs that bring roots of their own, as Python's `certifi` does, to those files.
const VARIABLES: Variables = &[
    ("CURL_CA_BUNDLE", BUNDLE),
    ("GRPC_DEFAULT_SSL_ROOTS_FILE_PATH", BUNDLE),
    ("NODE_EXTRA_CA_CERTS", EXTRAS),
    ("REQUESTS_CA_BUNDLE", BUNDLE),
    ("SSL_CERT_FILE", BUNDLE),
];

pub struct Trust {
    runtime: Handle,
    network: Network,
    /// The id of the authority that the guest has, or 0. It is saved with the guest's memory, so that a
    /// wake does nothing.
    installed: AtomicU64,
    installing: tokio::sync::Mutex<()>,
}

impl Trust {
    pub fn new(network: Network, installed: u64) -> Arc<Self> {
        let (runtime, installing) = (Handle::current(), Default::default());
        Arc::new(Self { runtime, network, installed: installed.into(), installing })
    }

    pub fn installed(&self) -> u64 {
        self.installed.load(SeqCst)
    }

    /// Does [`Trust::prepare`] in the background, for the programs that the guest starts by itself.
    pub fn follow_rules(self: &Arc<Self>) {
        if self.network.outlet().is_some_and(|it| it.rules_with_headers().is_some()) {
            let own = self.clone();
            self.runtime.spawn(async move { own.prepare().await });
        }
    }

    /// Installs the authority if that is due, and gives the variables that a new program is to have. A
    /// guest that cannot take it, as with a full disk, must still run commands.
    pub async fn prepare(&self) -> Variables {
        let Some(outlet) = self.network.outlet() else { return &[] };
        let Some(rules) = outlet.rules_with_headers() else { return &[] };
        let installing = async {
            let authority = outlet.policy.secrets().await.authority(&rules).await?;
            let _turn = self.installing.lock().await;
            if self.installed() != authority.id {
                Box::pin(self.install(&authority, &outlet.policy)).await?;
                self.installed.store(authority.id, SeqCst);
            }
            anyhow::Ok(VARIABLES)
        };
        installing.await.unwrap_or_else(|error| {
            outlet.console.note(format_args!("cannot add the fleet's certificate yet: {error:#}"));
            &[]
        })
    }

    async fn install(&self, authority: &Authority, policy: &Policy) -> anyhow::Result<()> {
        let (own, mut usual_roots) = (Bytes::from(authority.certificate.clone()), None);
        self.add(
            &format!("{LOCAL_AUTHORITIES}/roost-{:016x}.crt", authority.id),
            None,
            [own.clone()],
        )
        .await?;
        for path in OTHER_BUNDLES {
            if let Some(old) = read(&self.network, path).await? {
                self.add(path, Some(usual_roots.insert(old).clone()), [own.clone()]).await?;
            }
        }
        let image =
            read(&self.network, &format!("{}/{}", roost_init::HOME, defaults::FILE)).await?;
        let image: Defaults =
            image.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default();
        for path in [BUNDLE, EXTRAS] {
            let (old, mut parts) = (read(&self.network, path).await?, vec![own.clone()]);
            if old.is_none() && path == BUNDLE {
                let roots = &policy.roots().await.certificates;
                let hosts = Vec::from_iter(
                    roots.iter().map(|it| pem::Pem::new("CERTIFICATE", it.to_vec())),
                );
                parts.push(usual_roots.take().unwrap_or_else(|| pem::encode_many(&hosts).into()));
            }
            // Each variable replaces the image's own, so its file must have all that the image's has.
            for (name, file) in VARIABLES {
                if let Some(replaced) = image.environment.get(*name)
                    && *file == path
                {
                    parts.extend(read(&self.network, replaced).await?);
                }
            }
            self.add(path, old, parts).await?;
        }
        write(&self.network, INSTALLED, Bytes::new()).await
    }

    /// Appends those `parts` that a file lacks to what it had.
    async fn add(
        &self,
        path: &str,
        old: Option<Bytes>,
        parts: impl IntoIterator<Item = Bytes>,
    ) -> anyhow::Result<()> {
        let mut text = Vec::from(old.unwrap_or_default());
        let old_length = text.len();
        for part in parts {
            if memchr::memmem::find(&text, &part).is_none() {
                text.extend(text.last().is_some_and(|it| *it != b'\n').then_some(b'\n'));
                text.extend_from_slice(&part);
            }
        }
        if text.len() > old_length {
            write(&self.network, path, text.into()).await?;
        }
        Ok(())
    }
}

/// The start of a script that is run many times, so that each run has the variables once they are due.
/// `given` is what [`Trust::prepare`] gives now.
pub fn exports(given: Variables) -> String {
    let pairs = String::from_iter(VARIABLES.iter().map(|(name, value)| format!(" {name}={value}")));
    match given {
        [] => format!("[ ! -e {INSTALLED} ] || export{pairs}; "),
        _ => format!("export{pairs}; "),
    }
}

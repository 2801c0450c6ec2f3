//! What a local fleet is made of.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use roost_client::Tls;

/// How to start one process, beyond what the fleet decides.
#[derive(Clone, Debug, Default)]
pub struct ProcessSpec {
    /// Put before the binary, such as `ip netns exec NAME`. It must end in an `exec`, so that
    /// signals reach Roost.
    pub prefix: Vec<String>,
    /// Another `roost` than the fleet's, such as an earlier release.
    pub binary: Option<PathBuf>,
    /// Where it listens. By default a port on the fleet's own loopback address.
    pub listen: Option<SocketAddr>,
    /// Extra flags.
    pub args: Vec<String>,
    /// Extra environment. It overrides the fleet's.
    pub env: Vec<(String, String)>,
}

/// One host.
#[derive(Clone, Debug, Default)]
pub struct HostSpec {
    /// By default `host-N`.
    pub name: Option<String>,
    /// By default a port on the fleet's own loopback address.
    pub peer_listen: Option<SocketAddr>,
    /// If this host reaches the bucket at another URL than the rest.
    pub bucket_endpoint: Option<String>,
    /// How clients speak to it, if its flags give it a certificate.
    pub tls: Option<Tls>,
    /// Its prefix, public address, flags and environment.
    pub process: ProcessSpec,
}

/// The fleet's object store.
#[derive(Clone, Debug)]
pub enum BucketSpec {
    /// A `roost bucket` that the fleet starts.
    Local(ProcessSpec),
    /// A store that is running already.
    Outside {
        /// Such as `http://127.0.0.1:8333`.
        endpoint: String,
        /// Such as `s3://roost/some-prefix`.
        url: String,
    },
}

/// A whole fleet. Start from [`FleetSpec::new`] and change what matters.
#[derive(Clone)]
pub struct FleetSpec {
    /// The `roost` binary.
    pub binary: PathBuf,
    /// Holds `bucket/`, `cache/` and `logs/`. By default a temporary directory that goes with the
    /// fleet.
    pub dir: Option<PathBuf>,
    /// The object store.
    pub bucket: BucketSpec,
    /// The first hosts.
    pub hosts: Vec<HostSpec>,
    /// Extra flags for every host, later ones too.
    pub host_args: Vec<String>,
    /// Extra environment for every process.
    pub env: Vec<(String, String)>,
    /// `ROOST_TOKEN`.
    pub token: String,
    /// `ROOST_CLUSTER_KEY`.
    pub cluster_key: String,
    /// `AWS_ACCESS_KEY_ID`.
    pub access_key_id: String,
    /// `AWS_SECRET_ACCESS_KEY`.
    pub secret_access_key: String,
    /// How long a process may take to become ready.
    pub ready_timeout: Duration,
}

impl FleetSpec {
    /// A bucket with no added delay and `hosts` hosts, with fresh secrets.
    pub fn new(binary: impl Into<PathBuf>, hosts: usize) -> Self {
        let secret = || hex::encode(rand::random::<[u8; 20]>());
        Self {
            binary: binary.into(),
            dir: None,
            bucket: BucketSpec::Local(ProcessSpec::default()),
            hosts: vec![HostSpec::default(); hosts],
            host_args: Vec::new(),
            env: Vec::new(),
            token: secret(),
            cluster_key: secret(),
            access_key_id: "roost".into(),
            secret_access_key: secret(),
            ready_timeout: Duration::from_secs(120),
        }
    }

    /// Adds flags to a local bucket.
    pub fn bucket_args(mut self, args: impl IntoIterator<Item = impl ToString>) -> Self {
        if let BucketSpec::Local(bucket) = &mut self.bucket {
            bucket.args.extend(args.into_iter().map(|arg| arg.to_string()));
        }
        self
    }

    /// Adds flags to every host.
    pub fn host_args(mut self, args: impl IntoIterator<Item = impl ToString>) -> Self {
        self.host_args.extend(args.into_iter().map(|arg| arg.to_string()));
        self
    }
}

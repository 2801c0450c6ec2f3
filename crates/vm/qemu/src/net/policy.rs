//! Where a guest with outbound network may connect: the public internet, less the fleet itself.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use ipnet::Ipv4Net;
use parking_lot::RwLock;
use tokio::sync::{OnceCell, SetOnce};

use super::descriptors::Descriptors;
use super::interception::{Roots, Secrets};
use super::names::NameServers;
use super::orphan::EndedUploads;

const fn range(a: u8, b: u8, c: u8, bits: u8) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::new(a, b, c, 0), bits)
}

const fn address(a: u8, b: u8, c: u8, d: u8) -> Ipv4Net {
    Ipv4Net::new_assert(Ipv4Addr::new(a, b, c, d), 32)
}

/// This host by other names, and the clouds' metadata services, which hand out its credentials.
const NEVER: [Ipv4Net; 7] = [
    range(0, 0, 0, 8),
    range(127, 0, 0, 8),
    range(169, 254, 0, 16),
    range(224, 0, 0, 3),
    // Azure's platform address, and the metadata services of Alibaba's and Oracle's clouds.
    address(168, 63, 129, 16),
    address(100, 100, 100, 200),
    address(192, 0, 0, 192),
];
const PRIVATE: [Ipv4Net; 6] = [
    range(10, 0, 0, 8),
    range(100, 64, 0, 10),
    range(172, 16, 0, 12),
    range(192, 0, 0, 24),
    range(192, 168, 0, 16),
    range(198, 18, 0, 15),
];

/// One host's rules, for all its guests.
#[derive(Default)]
pub struct Policy {
    also_allowed: Vec<Ipv4Net>,
    /// The names of the bucket's servers.
    bucket: Vec<String>,
    peers: RwLock<Vec<IpAddr>>,
    pub(super) name_servers: NameServers,
    pub(super) descriptors: Descriptors,
    pub(super) ended_uploads: EndedUploads,
    secrets: SetOnce<Arc<dyn Secrets>>,
    pub(super) roots: OnceCell<Roots>,
}

impl Policy {
    /// Allows the private ranges in `also_allowed` too, and never the `bucket`'s servers.
    pub fn new(also_allowed: Vec<Ipv4Net>, bucket: Vec<String>) -> Self {
        Self { also_allowed, bucket, name_servers: NameServers::OfThisHost, ..Self::default() }
    }

    /// Says where the other hosts are now.
    pub fn set_peers(&self, peers: &[SocketAddr]) {
        *self.peers.write() = peers.iter().map(SocketAddr::ip).collect();
    }

    /// Gives it the secrets that machines' rules name. Whatever needs them waits for this.
    pub fn set_secrets(&self, secrets: Arc<dyn Secrets>) {
        let _ = self.secrets.set(secrets);
    }

    /// Completes when servers have taken all the uploads that guests have ended. A guest takes those for
    /// delivered, but they would be cut off with this process.
    pub async fn until_ended_uploads_are_sent(&self) {
        self.ended_uploads.until_sent().await;
    }

    pub(crate) async fn secrets(&self) -> &dyn Secrets {
        &**self.secrets.wait().await
    }

    pub(crate) async fn roots(&self) -> &Roots {
        let load = || async {
            tokio::task::spawn_blocking(Roots::load).await.expect("a panic ends the host")
        };
        self.roots.get_or_init(load).await
    }

    pub(super) fn is_in_range(&self, to: SocketAddrV4) -> bool {
        let is_in = |ranges: &[Ipv4Net]| ranges.iter().any(|range| range.contains(to.ip()));
        !is_in(&NEVER) && (!is_in(&PRIVATE) || is_in(&self.also_allowed))
    }

    /// Whether a connection may be made to this address.
    pub async fn allows(&self, to: SocketAddrV4) -> bool {
        if !self.is_in_range(to)
            || !is_foreign(to)
            || self.peers.read().contains(&(*to.ip()).into())
        {
            return false;
        }
        for server in &self.bucket {
            if roost_store::is_address_of(server, (*to.ip()).into()).await.unwrap_or(true) {
                return false;
            }
        }
        true
    }
}

/// Whether the address is known not to be this host's. With `ip_nonlocal_bind` any address can be bound,
/// but there is a route only from the host's own. Nothing is sent.
fn is_foreign(to: SocketAddrV4) -> bool {
    use std::io::ErrorKind::{AddrNotAvailable, NetworkUnreachable};
    let routed = std::net::UdpSocket::bind((*to.ip(), 0)).and_then(|socket| socket.connect(to));
    routed.is_err_and(|error| matches!(error.kind(), AddrNotAvailable | NetworkUnreachable))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_internet_and_what_the_operator_adds_is_allowed() {
        let added = ["10.1.0.0/16", "127.0.0.0/8", "169.254.0.0/16"].map(|it| it.parse().unwrap());
        let policy = Policy::new(added.into(), vec!["203.0.113.9".into()]);
        policy.set_peers(&["203.0.113.7:7171".parse().unwrap(), "10.1.0.7:1".parse().unwrap()]);
        let allows =
            async |ip: &str| policy.allows(SocketAddrV4::new(ip.parse().unwrap(), 80)).await;
        assert!(allows("203.0.113.1").await && allows("10.1.2.3").await);
        let fleet = ["203.0.113.7", "203.0.113.9", "10.1.0.7"];
        let others = ["10.2.0.1", "192.168.0.1", "127.0.0.1", "0.0.0.0", "169.254.169.254"];
        for ip in fleet.into_iter().chain(others) {
            assert!(!allows(ip).await, "{ip}");
        }
    }

    #[test]
    fn no_clouds_metadata_service_is_in_range_whatever_the_operator_adds() {
        let policy = Policy::new(vec!["0.0.0.0/0".parse().unwrap()], Vec::new());
        let is_in_range = |ip: &str| policy.is_in_range(SocketAddrV4::new(ip.parse().unwrap(), 80));
        let services = ["168.63.129.16", "100.100.100.200", "192.0.0.192", "169.254.169.254"];
        assert_eq!(services.map(is_in_range), [false; 4]);
        assert_eq!(["168.63.129.17", "100.100.100.201", "192.0.0.193"].map(is_in_range), [true; 3]);
    }
}

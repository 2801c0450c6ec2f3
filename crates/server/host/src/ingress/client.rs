//! What a guest is told of a request's client, in `X-Forwarded-For`, `-Host` and `-Proto`.

use std::net::IpAddr;

use http::{HeaderMap, HeaderName};
use ipnet::IpNet;

pub const FORWARDED_FOR: &str = "x-forwarded-for";
pub const FORWARDED_HOST: &str = "x-forwarded-host";
pub const FORWARDED_PROTO: &str = "x-forwarded-proto";

/// How clients reach this host.
#[derive(Default)]
pub struct Entrance {
    pub has_tls: bool,
    pub trusted_proxies: Vec<IpNet>,
}

/// The other end of the connection on which a request came.
#[derive(Clone, Copy)]
pub struct Client {
    pub address: IpAddr,
    pub has_tls: bool,
    /// Whether it is a proxy whose word about its own client is believed.
    pub is_trusted: bool,
}

impl Entrance {
    pub fn client_at(&self, address: IpAddr) -> Client {
        let is_trusted = self.trusted_proxies.iter().any(|range| range.contains(&address));
        Client { address, has_tls: self.has_tls, is_trusted }
    }
}

impl Client {
    /// Who has sent the request that has these `headers`. A trusted proxy puts that last in its list.
    pub fn sender(&self, headers: &HeaderMap) -> IpAddr {
        let said = || headers.get_all(FORWARDED_FOR).iter().next_back()?.to_str().ok();
        let last = self.is_trusted.then(said).flatten().and_then(|it| it.rsplit(',').next());
        last.and_then(|it| it.trim().parse().ok()).unwrap_or(self.address)
    }

    /// Whether that request began on this computer. A proxy here passes on requests from anywhere.
    pub fn is_local(&self, headers: &HeaderMap) -> bool {
        let is_proxy = self.is_trusted || headers.keys().any(is_a_proxys);
        self.address.to_canonical().is_loopback() && !is_proxy
    }
}

/// Whether only a proxy may say this of a request. Servers in the manner of CGI take `_` for `-`.
pub fn is_a_proxys(name: &HeaderName) -> bool {
    let letters = || name.as_str().bytes().map(|byte| if byte == b'_' { b'-' } else { byte });
    [FORWARDED_FOR, FORWARDED_HOST, FORWARDED_PROTO, "forwarded"]
        .iter()
        .any(|it| letters().eq(it.bytes()))
}

/// Whether a request says that it began in HTTPS. This will do for the URLs and the cookies that
/// its own sender is given, since a lie hurts nobody else.
pub fn claims_tls(headers: &HeaderMap) -> bool {
    headers.get(FORWARDED_PROTO).is_some_and(|it| it.as_bytes().starts_with(b"https"))
}

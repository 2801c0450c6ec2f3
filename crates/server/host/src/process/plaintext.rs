//! Keeps a host from taking tokens in the clear at an address that the internet can reach.

use std::io;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, bail};
use ipnet::IpNet;

/// The ranges that IANA's registries of special addresses list as not globally reachable, and multicast.
/// In IPv6, only `2000::/3` is given out at all.
const NOT_GLOBAL: [&str; 18] = [
    "0.0.0.0/8",
    "10.0.0.0/8",
    "100.64.0.0/10",
    "127.0.0.0/8",
    "169.254.0.0/16",
    "172.16.0.0/12",
    "192.0.0.0/24",
    "192.0.2.0/24",
    "192.168.0.0/16",
    "198.18.0.0/15",
    "198.51.100.0/24",
    "203.0.113.0/24",
    "224.0.0.0/3",
    "::/3",
    "4000::/2",
    "8000::/1",
    "2001:db8::/32",
    "3fff::/20",
];

fn is_global(address: &IpAddr) -> bool {
    !NOT_GLOBAL.iter().any(|range| range.parse::<IpNet>().expect("a range").contains(address))
}

/// Fails if a host that has no certificate would be reached at a public address through `listen`.
pub fn check(listen: SocketAddr) -> anyhow::Result<()> {
    let exposed = exposed_address(listen.ip(), own_addresses);
    if let Some(address) = exposed.context("cannot list this computer's addresses")? {
        bail!(
            "--listen {listen} would take tokens in the clear at the public address {address}: give \
             --tls-cert and --tls-key, or listen on a private address. If a balancer or a tunnel \
             encrypts all that reaches this port, give --encrypted-elsewhere"
        );
    }
    Ok(())
}

fn exposed_address(
    listen: IpAddr,
    own: impl FnOnce() -> io::Result<Vec<IpAddr>>,
) -> io::Result<Option<IpAddr>> {
    let listen = listen.to_canonical();
    let reached = if listen.is_unspecified() { own()? } else { vec![listen] };
    // A socket on `::` takes connections in IPv4 too.
    Ok(reached.into_iter().filter(|it| it.is_ipv4() || listen.is_ipv6()).find(is_global))
}

fn own_addresses() -> io::Result<Vec<IpAddr>> {
    Ok(if_addrs::get_if_addrs()?.iter().map(if_addrs::Interface::ip).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_exposed(listen: &str, own: &[&str]) -> bool {
        let own = || Ok(own.iter().map(|it| it.parse().unwrap()).collect());
        exposed_address(listen.parse().unwrap(), own).unwrap().is_some()
    }

    #[test]
    fn only_an_address_that_the_internet_routes_needs_tls() {
        for public in ["11.0.0.1", "172.32.0.1", "100.128.0.1", "2600::1", "::ffff:11.0.0.1"] {
            assert!(is_exposed(public, &[]), "{public}");
        }
        let others = "127.9.0.1 10.1.2.3 172.31.0.1 192.168.0.1 100.64.0.1 192.0.2.2 ::1 fd00::2 \
                      fe80::1 2001:db8::1 ::ffff:10.0.0.1";
        for private in others.split(' ') {
            assert!(!is_exposed(private, &["11.0.0.1"]), "{private}");
        }
    }

    #[test]
    fn a_wildcard_is_as_public_as_the_addresses_that_it_covers() {
        for (own, expected) in [
            (&["127.0.0.1", "10.0.0.1", "fe80::1"][..], [false, false, false]),
            (&["10.0.0.1", "11.0.0.1"], [true, true, true]),
            (&["10.0.0.1", "2600::1"], [false, true, false]),
        ] {
            assert_eq!(["0.0.0.0", "::", "::ffff:0.0.0.0"].map(|it| is_exposed(it, own)), expected);
        }
    }
}

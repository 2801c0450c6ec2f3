//! Keeps a host from taking tokens in the clear from other computers.

use std::net::SocketAddr;

use anyhow::ensure;

/// Fails if a host that has no certificate could be reached from elsewhere through `listen`. A private
/// address is no safer than a public one, since a host cannot see what is translated to it.
pub fn check(listen: SocketAddr) -> anyhow::Result<()> {
    ensure!(
        listen.ip().to_canonical().is_loopback(),
        "--listen {listen} would take tokens in the clear from other computers: give --tls-cert and \
         --tls-key, or listen on a loopback address. If a balancer or a tunnel encrypts all that \
         reaches this port, give --encrypted-elsewhere"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_address_but_loopback_needs_tls() {
        let needs_tls = |ip: &str| check(SocketAddr::new(ip.parse().unwrap(), 80)).is_err();
        for other in "0.0.0.0 :: 11.0.0.1 10.1.2.3 2600::1 fd00::2 ::ffff:10.0.0.1".split(' ') {
            assert!(needs_tls(other), "{other}");
        }
        for loopback in ["127.0.0.1", "127.9.0.1", "::1", "::ffff:127.0.0.1"] {
            assert!(!needs_tls(loopback), "{loopback}");
        }
    }
}

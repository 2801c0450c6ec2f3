//! Remembers the hosts that have died or left.
//!
//! Gossip forgets a host about a minute after its lease has ended. An operator who looks later would
//! see a smaller fleet in which all is well.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use roost_node::{HostInfo, HostStatus};
use roost_types::HostName;

use crate::tuning::{MAX_HOSTS_REMEMBERED, REMEMBER_HOSTS_FOR};

/// When each host was last seen to be up, by the bucket's clock.
#[derive(Default)]
pub struct LastSeen(Mutex<BTreeMap<HostName, u64>>);

impl LastSeen {
    /// Notes how the `hosts` are now. Returns those that were seen earlier and are no longer listed.
    pub fn note(&self, hosts: &[HostInfo], now_unix_ms: u64) -> BTreeMap<HostName, u64> {
        let mut seen = self.0.lock();
        for host in hosts {
            let at = seen.entry(host.name.clone()).or_insert(now_unix_ms);
            if host.status != HostStatus::Dead {
                *at = now_unix_ms;
            }
        }
        let age = |at: u64| Duration::from_millis(now_unix_ms.saturating_sub(at));
        seen.retain(|_, at| age(*at) < REMEMBER_HOSTS_FOR);
        while seen.len() > MAX_HOSTS_REMEMBERED
            && let Some(oldest) = seen.iter().min_by_key(|(_, at)| **at).map(|it| it.0.clone())
        {
            seen.remove(&oldest);
        }
        let mut gone = seen.clone();
        for host in hosts {
            gone.remove(&host.name);
        }
        gone
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(name: &str, status: HostStatus) -> HostInfo {
        HostInfo {
            name: name.parse().unwrap(),
            zone: None,
            status,
            slots: 1,
            machines: 0,
            running: 0,
            build: None,
            pressure: None,
            is_settled: true,
        }
    }

    #[test]
    fn a_host_that_gossip_has_forgotten_is_gone_until_it_returns_or_a_day_has_passed() {
        let seen = LastSeen::default();
        let gone = |hosts: &[HostInfo], now| Vec::from_iter(seen.note(hosts, now).into_values());
        assert!(gone(&[host("ash", HostStatus::Alive)], 1000).is_empty());
        assert!(gone(&[host("ash", HostStatus::Dead)], 2000).is_empty());
        assert_eq!(gone(&[], 70_000), [1000]);
        assert!(gone(&[host("ash", HostStatus::Alive)], 80_000).is_empty());
        assert_eq!(gone(&[], 86_400_000), [80_000]);
        assert!(gone(&[], 86_480_000).is_empty());
    }
}

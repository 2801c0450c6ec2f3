//! A machine's rules for its guest's outbound traffic.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
use std::str::FromStr;
use std::sync::Arc;

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize};

use crate::{Code, Encrypted, Error, Result};

/// Headers' values by name. A value may name secrets.
pub type Headers = BTreeMap<String, Encrypted>;

/// Where a guest may connect. These only ever narrow what its host allows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Egress {
    /// If there is such a list, even an empty one, all else is refused.
    pub allow: Option<Vec<Destination>>,
    /// What is refused, unless it is in `allow`.
    pub deny: Vec<AddressRange>,
    /// What the host sets on HTTPS requests to each domain. This allows nothing.
    pub headers: BTreeMap<Domain, Headers>,
}

impl Egress {
    /// The most entries in each list.
    pub const MAX_ENTRIES: usize = 1000;
    /// Why a machine that could connect nowhere is not given rules.
    pub const NEEDS_OUTBOUND: &str =
        "`egress` narrows what `outbound` allows: set that to true too";

    /// Reads the lists as a client writes them.
    pub fn parse(allow: Option<&[String]>, deny: &[String]) -> Result<Self> {
        let allow = allow.map(|list| parse_list("allow", list)).transpose()?;
        Ok(Self { allow, deny: parse_list("deny", deny)?, ..Self::default() })
    }

    /// The rules that say the same as a machine's `outbound` and its own `rules` together.
    pub fn in_effect(outbound: bool, rules: Option<Arc<Self>>) -> Option<Arc<Self>> {
        if outbound {
            rules
        } else {
            Some(Self { allow: Some(Vec::new()), ..Self::default() }.into())
        }
    }

    /// Whether these are no rules at all.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether anything may be sent to `address`, under any name.
    pub fn allows_address(&self, address: Ipv4Addr) -> bool {
        let has_it = |range: &AddressRange| range.v4().is_some_and(|it| it.contains(&address));
        match self.allow {
            Some(_) => self.allowed_ranges().any(has_it),
            None => !self.deny.iter().any(has_it),
        }
    }

    /// Whether `allow` covers `name`.
    pub fn allows_domain(&self, name: &Domain) -> bool {
        self.allowed_domains().any(|it| it.covers(name))
    }

    /// Whether any name may be looked up. A name can carry data to whoever owns it.
    pub fn allows_any_lookup(&self) -> bool {
        match self.allow {
            Some(_) => is_everywhere(self.allowed_ranges()),
            None => !is_everywhere(self.deny.iter()),
        }
    }

    /// The headers for `name`, and the domain that has them: itself, or else the longest wildcard.
    pub fn headers_for(&self, name: &Domain) -> Option<(&Domain, &Headers)> {
        let covering = self.headers.iter().filter(|(domain, _)| domain.covers(name));
        covering.max_by_key(|(domain, _)| (*domain == name, domain.0.len()))
    }

    /// The domains in `allow`.
    pub fn allowed_domains(&self) -> impl Iterator<Item = &Domain> {
        self.allow.iter().flatten().filter_map(|it| match it {
            Destination::Domain(domain) => Some(domain),
            Destination::Range(_) => None,
        })
    }

    fn allowed_ranges(&self) -> impl Iterator<Item = &AddressRange> {
        self.allow.iter().flatten().filter_map(|it| match it {
            Destination::Range(range) => Some(range),
            Destination::Domain(_) => None,
        })
    }
}

fn is_everywhere<'a>(ranges: impl Iterator<Item = &'a AddressRange>) -> bool {
    Ipv4Net::aggregate(&ranges.filter_map(AddressRange::v4).collect()) == [Ipv4Net::default()]
}

/// Reads a list of domains or ranges, and names its `field` in any error.
pub fn parse_list<T: FromStr<Err = Error>>(field: &str, list: &[String]) -> Result<Vec<T>> {
    if list.len() > Egress::MAX_ENTRIES {
        let why = format!("`{field}` may have {} entries", Egress::MAX_ENTRIES);
        return Err(Code::BadRequest.because(why));
    }
    let parsed: Result<_> = list.iter().map(|text| text.parse()).collect();
    parsed.map_err(|error| Code::BadRequest.because(format!("in `{field}`, {error}")))
}

fn unfit(text: &str, advice: &str) -> Error {
    let shown: String = text.chars().take(80).collect();
    Code::BadRequest.because(format!("{shown:?} is not {advice}"))
}

/// An entry of [`Egress::allow`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destination {
    /// Whatever has this name.
    Domain(Domain),
    /// Whatever is at these addresses.
    Range(AddressRange),
}

impl FromStr for Destination {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let advice = "a domain or a CIDR: write it like example.com, *.example.com or \
            203.0.113.0/24, in ASCII and with no scheme, port or path";
        let parsed = text.parse().map(Self::Range).or_else(|_| text.parse().map(Self::Domain));
        parsed.map_err(|_| unfit(text, advice))
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Domain(domain) => domain.fmt(f),
            Self::Range(range) => range.fmt(f),
        }
    }
}

/// A CIDR, or one address. Guests have no IPv6, so a range of that holds nothing which they reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressRange {
    address: IpAddr,
    bits: Option<u8>,
}

impl AddressRange {
    /// Whether it holds all that a guest could reach.
    pub fn is_everywhere(&self) -> bool {
        is_everywhere(std::iter::once(self))
    }

    fn v4(&self) -> Option<Ipv4Net> {
        let IpAddr::V4(address) = self.address else { return None };
        Ipv4Net::new(address, self.bits.unwrap_or(32)).ok()
    }
}

impl FromStr for AddressRange {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let advice = "a CIDR: write it like 203.0.113.0/24. Only `allow` takes domains";
        match (text.parse::<IpNet>(), text.parse()) {
            (Ok(range), _) => Ok(Self { address: range.addr(), bits: Some(range.prefix_len()) }),
            (_, Ok(address)) => Ok(Self { address, bits: None }),
            _ => Err(unfit(text, advice)),
        }
    }
}

impl fmt::Display for AddressRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)?;
        self.bits.map_or(Ok(()), |bits| write!(f, "/{bits}"))
    }
}

/// A DNS name in lower case. After `*.` it stands for the names under it at any depth, and not for itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Domain(String);

impl Domain {
    /// The one name that a guest has given, unless `text` is none.
    pub fn exact(text: &str) -> Option<Self> {
        text.parse().ok().filter(|it: &Self| !it.is_wildcard())
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether it begins with `*.`.
    pub fn is_wildcard(&self) -> bool {
        self.0.starts_with('*')
    }

    /// Whether it stands for every name that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.0.strip_prefix('*').map_or(self == other, |end| other.0.ends_with(end))
    }
}

impl FromStr for Domain {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let whole = text.strip_suffix('.').unwrap_or(text);
        let mut labels = whole.strip_prefix("*.").unwrap_or(whole).split('.');
        let is_label = |label: &str| {
            (1..=63).contains(&label.len())
                && label.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
        };
        // Otherwise a mistyped address would pass for a name.
        let is_word = |label: &str| !label.bytes().all(|it| it.is_ascii_digit() || it == b'-');
        if whole.len() <= 253
            && labels.clone().all(is_label)
            && labels.next_back().is_some_and(is_word)
        {
            return Ok(Self(whole.to_ascii_lowercase()));
        }
        let advice = "a domain: write it like example.com or *.example.com, in ASCII and with no \
            scheme, port or path";
        Err(unfit(text, advice))
    }
}

impl fmt::Display for Domain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a machine's present host has refused its guest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Refusals {
    /// How many connections, look-ups and requests that comes to.
    pub total: u64,
    /// The last few kinds, oldest first.
    pub recent: Vec<Refusal>,
}

/// The refusals of one thing for one reason.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    /// A name that was looked up, or a name or an address with its port.
    pub destination: String,
    /// Why, for a person.
    pub reason: String,
    /// How often.
    pub count: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rules(allow: Option<&str>, deny: &str) -> Result<Egress> {
        let list = |text: &str| Vec::from_iter(text.split_terminator(',').map(String::from));
        Egress::parse(allow.map(list).as_deref(), &list(deny))
    }

    #[test]
    fn an_allowance_beats_a_denial_and_refuses_all_else() {
        for (allow, deny, expected) in [
            (None, "", [true, true, true]),
            (None, "203.0.113.0/24,::/0", [false, true, true]),
            (None, "0.0.0.0/1,128.0.0.0/1", [false, false, false]),
            (Some(""), "", [false, false, false]),
            (Some("example.com"), "", [false, false, false]),
            (Some("203.0.113.7"), "203.0.113.0/24", [true, false, false]),
            (Some("0.0.0.0/0"), "0.0.0.0/0", [true, true, true]),
        ] {
            let rules = rules(allow, deny).unwrap();
            let [one, other] =
                [[203, 0, 113, 7], [198, 51, 100, 7]].map(|it| rules.allows_address(it.into()));
            assert_eq!([one, other, rules.allows_any_lookup()], expected, "{allow:?} {deny}");
        }
    }

    #[test]
    fn a_wildcard_covers_any_depth_but_neither_its_own_domain_nor_a_longer_word() {
        let rules = rules(Some("*.Example.com,pypi.org."), "").unwrap();
        let allows = |name| Domain::exact(name).is_some_and(|it| rules.allows_domain(&it));
        assert!(["a.example.com", "A.b.EXAMPLE.com.", "pypi.org"].into_iter().all(allows));
        let others =
            ["example.com", "anexample.com", "a.pypi.org", "pypi.org.test", "*.example.com"];
        assert!(!others.into_iter().any(allows));
    }

    #[test]
    fn a_name_gets_its_own_headers_or_else_the_longest_wildcards() {
        let headers =
            ["*.com", "*.a.com", "b.a.com"].map(|it| (it.parse().unwrap(), Headers::new()));
        let rules = Egress { headers: headers.into(), ..Egress::default() };
        let chosen = |name| Some(rules.headers_for(&Domain::exact(name)?)?.0.as_str());
        let expected = [Some("b.a.com"), Some("*.a.com"), Some("*.com"), None];
        assert_eq!(["b.a.com", "c.b.a.com", "a.com", "a.org"].map(chosen), expected);
    }

    #[test]
    fn a_malformed_entry_is_named_with_its_list() {
        let long = "a.".repeat(127) + "a";
        for entry in [
            " ",
            "*",
            "*.",
            "a.*.com",
            "*a.com",
            "a..com",
            "https://a.com",
            "a.com:443",
            "a.com/b",
            "a.com\r",
            "bücher.de",
            "10.0.0.0/33",
            "10.0.0.256",
            "10.0.0",
            "10.0.0.1-9",
            &long,
        ] {
            assert!(rules(Some(entry), "").unwrap_err().message.starts_with("in `allow`, \""));
        }
        assert!(rules(None, "a.com").unwrap_err().message.contains("Only `allow` takes domains"));
        assert!(rules(Some(&"a.com,".repeat(1000)), "").is_ok());
        assert!(rules(Some(&"a.com,".repeat(1001)), "").is_err());
    }
}

//! Who is asking. Every token, on an address or on the API, is judged here.
//!
//! A machine token is `roost_` and the base64 of `claims ++ tag`. Its id is its hash, so no claim
//! can be changed, and it is good because the fleet has that id on record. The tag, made with the
//! cluster key, only tells a token that gossip has yet to bring from junk that is not worth a look
//! in the bucket. `journal/tokens.md` says why.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use roost_model::codec::Format;
use roost_model::{Code, Env, Error, Instant, Name, Result};
use roost_node::{Node, TokenInfo};
use serde::{Deserialize, Serialize};

const SANDBOX_PREFIX: &str = "sandbox_";
const MACHINE_PREFIX: &str = "roost_";
/// About 190 machines with the longest names, and over a thousand with ones like `brisk-vole`.
const MAX_TOKEN_BYTES: usize = 16 << 10;
const ID_BYTES: usize = 16;
const STRANGER_POLL: std::time::Duration = std::time::Duration::from_millis(16);

/// What a request's token is good for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Caller {
    /// It has none, or not a good one.
    Stranger,
    /// These machines' addresses, and the calls on them.
    Tenant(Vec<Name>),
    /// Everything.
    Operator,
}

impl Caller {
    /// Whether it may use `machine`.
    pub fn has(&self, machine: &Name) -> bool {
        match self {
            Self::Stranger => false,
            Self::Tenant(machines) => machines.contains(machine),
            Self::Operator => true,
        }
    }

    /// The answer to what it may not do. `header` is where a token belongs.
    pub fn refused(&self, header: &str) -> Error {
        match self {
            Self::Stranger => Code::Unauthorized.because(format!("send a good token in {header}")),
            _ => Code::Forbidden.because("this token is good only for its own machines"),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Claims {
    secret: [u8; 16],
    expires_unix_ms: u64,
    machines: Vec<Name>,
}

impl Format for Claims {
    const NAME: &'static str = "a machine token";
    const VERSION: u8 = 1;
}

/// What reads as a machine token. Nothing in it is believed until its id is found to stand.
struct Shown {
    id: Name,
    claims: Claims,
    seems_ours: bool,
}

/// The tokens that this host accepts.
pub struct Tokens {
    operator: blake3::Hash,
    /// One for each cluster key. New tokens are tagged with the first.
    tag_keys: Vec<[u8; 32]>,
}

impl Tokens {
    /// Accepts the operator's token, and the machine tokens of the fleet that has `cluster_key`.
    pub fn new(operator: &str, cluster_key: &str, also: &[&str]) -> Self {
        let derive = |key: &&str| blake3::derive_key("roost token tags v1", key.as_bytes());
        let tag_keys = [cluster_key].iter().chain(also).map(derive).collect();
        Self { operator: blake3::hash(operator.as_bytes()), tag_keys }
    }

    /// Whose `token` is. Without a `node`, as in a host that is starting, it may be too soon to say.
    pub async fn identify(
        &self,
        token: Option<&[u8]>,
        env: &Env,
        node: Option<&Node>,
        deadline: Instant,
    ) -> Result<Caller> {
        let Some(token) = token else { return Ok(Caller::Stranger) };
        if self.is_operators(token) {
            return Ok(Caller::Operator);
        }
        let is_fresh = |shown: &Shown| env.unix_time_ms() < shown.claims.expires_unix_ms;
        let Some(Shown { id, claims, seems_ours }) = self.read(token).filter(is_fresh) else {
            return Ok(Caller::Stranger);
        };
        let node = node.ok_or_else(crate::front::starting)?;
        let stands = node.token_stands(&id, seems_ours, deadline).await?;
        Ok(if stands { Caller::Tenant(claims.machines) } else { Caller::Stranger })
    }

    /// Hashes are compared, in constant time, so timing tells nothing of a token, even its length.
    fn is_operators(&self, token: &[u8]) -> bool {
        blake3::hash(token) == self.operator
    }

    /// A new machine token, which is good once the node has recorded it.
    pub fn mint(&self, machines: Vec<Name>, expires_unix_ms: u64) -> Result<(TokenInfo, String)> {
        let mut bytes = Claims { secret: rand::random(), expires_unix_ms, machines }.encode();
        bytes.extend(blake3::keyed_hash(&self.tag_keys[0], &bytes).as_bytes());
        let token = format!("{MACHINE_PREFIX}{}", BASE64.encode(&bytes));
        if token.len() > MAX_TOKEN_BYTES {
            return Err(Code::TooLarge.because("these are too many machines for one token"));
        }
        Ok((TokenInfo { id: id_of(token.as_bytes()), expires_unix_ms }, token))
    }

    fn read(&self, token: &[u8]) -> Option<Shown> {
        let encoded = token.strip_prefix(MACHINE_PREFIX.as_bytes());
        let bytes = BASE64.decode(encoded.filter(|_| token.len() <= MAX_TOKEN_BYTES)?).ok()?;
        let (claims, tag) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let seems_ours = self.tag_keys.iter().any(|key| blake3::keyed_hash(key, claims) == *tag);
        Some(Shown { id: id_of(token), claims: Claims::decode(claims).ok()?, seems_ours })
    }

    /// What the holder of `token` is given to work in `machine` with: never more than it has.
    pub fn for_sandbox(&self, machine: &Name, token: &[u8]) -> String {
        if self.is_operators(token) {
            format!("{SANDBOX_PREFIX}{}", self.seal(machine))
        } else {
            String::from_utf8_lossy(token).into_owned()
        }
    }

    /// Whether `token` is what the operator is given for `machine`. It is good for its addresses.
    pub fn is_for_sandbox(&self, machine: &Name, token: Option<&[u8]>) -> bool {
        let seal = token.and_then(|token| token.strip_prefix(SANDBOX_PREFIX.as_bytes()));
        seal.is_some_and(|hex| {
            blake3::Hash::from_hex(hex).is_ok_and(|seal| seal == self.seal(machine))
        })
    }

    fn seal(&self, machine: &Name) -> blake3::Hash {
        blake3::keyed_hash(self.operator.as_bytes(), machine.as_str().as_bytes())
    }
}

fn id_of(token: &[u8]) -> Name {
    blake3::hash(token).to_hex()[..2 * ID_BYTES].parse().expect("hex digits make a DNS label")
}

/// Whether a stranger may be let through to `machine`. Its request is held until this host can
/// tell, which a host that has no `node` yet cannot; at `deadline` the answer is no.
pub async fn is_public<'a>(
    env: &Env,
    node: impl Fn() -> Option<&'a Node>,
    machine: &Name,
    deadline: Instant,
) -> bool {
    let mut doubt = None;
    loop {
        match node().and_then(|node| node.is_public(machine, &mut doubt)) {
            None if env.now() < deadline => env.sleep(STRANGER_POLL).await,
            answer => return answer == Some(true),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn minted(tokens: &Tokens) -> (TokenInfo, String) {
        tokens.mint(vec!["vole".parse().unwrap()], 7).unwrap()
    }

    #[test]
    fn a_token_keeps_its_id_through_a_rotation_and_loses_only_its_tag() {
        let (info, token) = minted(&Tokens::new("op", "old", &[]));
        for (also, seems_ours) in [(&["old"][..], true), (&[], false)] {
            let shown = Tokens::new("op", "new", also).read(token.as_bytes()).unwrap();
            assert_eq!((&shown.id, shown.seems_ours), (&info.id, seems_ours));
        }
    }

    proptest! {
        /// A second spelling of a revoked token would be a new id that is worth a look in the bucket.
        #[test]
        fn a_changed_token_has_neither_the_id_nor_the_tag(
            place: prop::sample::Index,
            cut in 0..3usize,
            junk in "[ -~]{0,3}",
        ) {
            let tokens = Tokens::new("op", "key", &[]);
            let (info, token) = minted(&tokens);
            let (mut changed, place) = (token.clone(), place.index(token.len() + 1));
            changed.replace_range(place..token.len().min(place + cut), &junk);
            if let Some(shown) = tokens.read(changed.as_bytes()) {
                prop_assert_eq!(shown.id == info.id, changed == token);
                prop_assert_eq!(shown.seems_ours, changed == token);
            }
        }

        #[test]
        fn junk_never_seems_ours(junk: Vec<u8>) {
            let token = format!("{MACHINE_PREFIX}{}", BASE64.encode([&[1], &junk[..]].concat()));
            let shown = Tokens::new("op", "key", &[]).read(token.as_bytes());
            prop_assert!(!shown.is_some_and(|shown| shown.seems_ours));
        }
    }
}

//! Authentication. Every token, at a machine's address or on the API, is checked here.
//!
//! A token that Roost makes is `e2b_` and the hex of `claims ++ tag`, which is the shape that E2B's
//! tools expect of a key. The claims name each machine together with its [`Life`]. This host only
//! reads that; the machine's owner compares it, so a token ends with its machine.
//!
//! A project's token names its project instead, and the owner compares that. Its id, and that of a machine
//! token which it makes, is qualified with the project.
//!
//! A machine token's id is its hash, so no claim can be changed, and it is good because the fleet
//! has that id on record. Its tag, made with the fleet's identity, only tells a token that gossip
//! has yet to bring from junk that is not worth a look in the bucket. A sandbox's access token is on
//! no record, and is good by its tag, which is made with the operator's token and that identity.
//! Whatever is derived from a token on record also names that as its [`Source`], and ends with it.
//! `journal/decisions/tokens.md` says why.

mod access;
mod links;
mod redact;
mod repeats;
mod source;
mod verified;

use std::sync::OnceLock;

use constant_time_eq::constant_time_eq;
use roost_node::{Credential, Node, TokenInfo};
use roost_types::codec::Format;
use roost_types::tuning::SHORT_PAUSE;
use roost_types::{Code, Encrypted, Env, Epoch, Error, Instant, Life, Name, ProjectId, Result};
use serde::{Deserialize, Serialize};

pub use self::links::Link;
pub use self::repeats::TokenRequest;
pub use self::source::Source;
pub use self::verified::Verified;

const PREFIX: &str = "e2b_";
/// About 165 machines with the longest names, and 360 with generated ones.
const MAX_TOKEN_BYTES: usize = 24 << 10;
const ID_BYTES: usize = 16;
const HALF_TAG_BYTES: usize = blake3::OUT_LEN / 2;

/// What a request's token is good for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Caller {
    /// The request has no token, or not a valid one.
    Stranger,
    /// An E2B access token, good at this machine's addresses. Anywhere else it counts as no token.
    Sandbox(Name, Life),
    /// A machine token, good at these machines' addresses and for API calls on them.
    Tenant(Vec<(Name, Life)>),
    /// A project's token, good for what that project has, and for making more.
    Project(Name),
    /// The operator's token, which is good for everything.
    Operator,
}

impl roost_listener::Identity for Caller {
    fn is_anonymous(&self) -> bool {
        *self == Self::Stranger
    }
}

impl Caller {
    /// The caller's credential at the addresses of `machine`.
    pub fn at_address(&self, machine: &Name) -> Credential {
        match self {
            Self::Sandbox(name, life) if name == machine => Credential::For(*life),
            _ => self.for_calls(machine),
        }
    }

    /// The caller's credential for an API call on `machine`.
    pub fn for_calls(&self, machine: &Name) -> Credential {
        match self {
            Self::Stranger | Self::Sandbox(..) => Credential::None,
            Self::Tenant(machines) => (machines.iter().find(|(name, _)| name == machine))
                .map_or(Credential::None, |(_, life)| Credential::For(*life)),
            Self::Project(project) => Credential::Project(ProjectId::of(project)),
            Self::Operator => Credential::Operator,
        }
    }

    /// The project that the caller is confined to, if it has a project's token.
    pub fn project(&self) -> Option<Name> {
        if let Self::Project(project) = self { Some(project.clone()) } else { None }
    }

    /// The error for a request that the caller may not make. `header` is where a token belongs.
    pub fn refused(&self, header: &str) -> Error {
        match self {
            Self::Stranger | Self::Sandbox(..) => {
                Code::Unauthorized.because(format!("send a good token in {header}"))
            }
            Self::Project(_) => Code::Forbidden.because("only the operator may make this call"),
            _ => Code::Forbidden.because("this token is good only for its own machines"),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Claims {
    Machines {
        secret: [u8; 16],
        expires_unix_ms: u64,
        machines: Vec<(Name, Life)>,
    },
    Sandbox(Name, Life),
    /// Like an access token, but it runs no command.
    Traffic(Name, Life),
    /// It is for the whole project, unless it names machines. Their list may end with
    /// the id of the token that made it, which is no machine's name.
    Project {
        secret: [u8; 16],
        expires_unix_ms: u64,
        machines: Vec<(Name, Life)>,
        project: Name,
    },
    /// It is no token: it counts only in a link's URL or cookie.
    Link(links::SignedLink),
    /// In place of `Sandbox` or `Traffic`, if it was fetched with a token that is on record.
    Derived {
        machine: Name,
        life: Life,
        runs_commands: bool,
        source: Source,
    },
    /// In place of `Link`, likewise.
    DerivedLink {
        link: Link,
        proof: Encrypted,
    },
}

impl Claims {
    /// The id and the expiry of the `token` that makes these claims, if it is of a kind that is on record.
    fn info(&self, token: &[u8]) -> Option<TokenInfo> {
        let (expires_unix_ms, project) = match self {
            Self::Machines { expires_unix_ms, .. } => (*expires_unix_ms, None),
            Self::Project { expires_unix_ms, project, .. } => {
                project.validate_for_project().ok()?;
                (*expires_unix_ms, Some(project))
            }
            _ => return None,
        };
        Some(TokenInfo { id: id_of(token).within(project), expires_unix_ms })
    }

    /// Who makes these claims, once they are known to be true.
    fn into_caller(self) -> Caller {
        match self {
            Self::Project { machines, project, .. } if machines.is_empty() => {
                Caller::Project(project)
            }
            Self::Machines { mut machines, .. } | Self::Project { mut machines, .. } => {
                machines.pop_if(|(name, _)| name.project().is_some());
                Caller::Tenant(machines)
            }
            Self::Sandbox(name, life) | Self::Traffic(name, life) => Caller::Sandbox(name, life),
            Self::Derived { machine, life, .. } => Caller::Sandbox(machine, life),
            Self::Link(_) | Self::DerivedLink { .. } => Caller::Stranger,
        }
    }
}

impl Format for Claims {
    const NAME: &'static str = "a token";
    const VERSION: u8 = 2;
}

/// A token that has the form of Roost's, and whose claims have not been verified.
struct UnverifiedToken {
    claims: Claims,
    has_our_tag: bool,
}

/// The tokens that this host accepts.
pub struct Tokens {
    operator: blake3::Hash,
    /// The operator's token is kept in the clear only so that it can be removed from headers.
    operators_text: Box<[u8]>,
    /// One key for each cluster key. Formats 1 and 2 tagged machine tokens with them.
    tag_keys: Vec<[u8; 32]>,
    /// What tags machine tokens, once this host has joined a fleet. No rotation changes it.
    lasting_key: OnceLock<[u8; 32]>,
    /// What tags sandboxes' access tokens, once this host has joined a fleet.
    sandbox_key: OnceLock<[u8; 32]>,
    confirmed: access::Confirmed,
    /// While the operator's token is being rotated, what the other one opens.
    other: Option<Box<Self>>,
}

impl Tokens {
    /// Accepts the operator's token, and the machine tokens of the fleet that has `cluster_key`.
    pub fn new(operator: &str, cluster_key: &str, also: &[&str]) -> Self {
        let derive = |key: &&str| blake3::derive_key("roost token tags v1", key.as_bytes());
        let tag_keys = [cluster_key].iter().chain(also).map(derive).collect();
        let operators_text = operator.as_bytes().into();
        let operator = blake3::hash(operator.as_bytes());
        let (lasting_key, sandbox_key, confirmed) = Default::default();
        Self {
            operator,
            operators_text,
            tag_keys,
            lasting_key,
            sandbox_key,
            confirmed,
            other: None,
        }
    }

    /// Also accepts this token of the operator's, and whatever has been signed with it.
    pub fn also_accepting(self, operator: &str) -> Self {
        Self {
            other: Some(Self { tag_keys: Vec::new(), ..Self::new(operator, "", &[]) }.into()),
            ..self
        }
    }

    /// One for each of the operator's tokens. This host signs with the first, and accepts what any signed.
    pub fn signers(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.other.as_deref())
    }

    /// Binds access tokens to one fleet, because another has the same names and lives for other
    /// machines. The prefix counts too, since a copy of a fleet has its identity.
    pub fn join_fleet(&self, fleet_id: &str, prefix: &str) {
        self.other.iter().for_each(|other| other.join_fleet(fleet_id, prefix));
        let fleet = format!("access tokens of fleet {fleet_id} at {prefix}");
        let key = blake3::keyed_hash(self.operator.as_bytes(), fleet.as_bytes());
        self.sandbox_key.set(key.into()).expect("a host joins one fleet");
        self.lasting_key
            .get_or_init(|| blake3::derive_key("roost token tags v2", fleet_id.as_bytes()));
    }

    /// Finds out whose `token` is. A host that is starting has no `node`, and cannot check a
    /// machine token.
    pub async fn identify(
        &self,
        token: Option<&[u8]>,
        node: Option<&Node>,
        deadline: Instant,
    ) -> Result<Caller> {
        let Some(token) = token else { return Ok(Caller::Stranger) };
        if self.is_operators(token) {
            return Ok(Caller::Operator);
        }
        let Some(UnverifiedToken { claims, has_our_tag }) = self.read(token) else {
            return Ok(Caller::Stranger);
        };
        let is_on_record = matches!(claims, Claims::Machines { .. } | Claims::Project { .. });
        if let (Claims::Sandbox(machine, _) | Claims::Traffic(machine, _), Some(node)) =
            (&claims, node)
            && has_our_tag
        {
            if !node.has_heard_of(machine) {
                Box::pin(node.hear_of(machine, deadline)).await?;
            }
            // An early build gave these for projects' machines too, and nothing says whose they are.
            if node.shown_project_of(machine).flatten().is_some() {
                return Ok(Caller::Stranger);
            }
        }
        let is_valid = match claims.source(token) {
            Some(source) if is_on_record || has_our_tag => {
                source
                    .stands(node.ok_or_else(crate::error::starting)?, has_our_tag, deadline)
                    .await?
            }
            _ => has_our_tag && !is_on_record,
        };
        Ok(if is_valid { claims.into_caller() } else { Caller::Stranger })
    }

    /// The id and the expiry that a machine's or a project's token claims.
    pub fn info(&self, token: &[u8]) -> Option<TokenInfo> {
        self.read(token)?.claims.info(token)
    }

    /// Whether `token`, which has been found good, is for a whole project.
    fn is_projects(&self, token: &[u8]) -> bool {
        self.read(token).is_some_and(|it| it.claims.into_caller().project().is_some())
    }

    /// Hashes are compared, in constant time, so timing tells nothing of a token, even its length.
    pub fn is_operators(&self, token: &[u8]) -> bool {
        let hash = blake3::hash(token);
        self.signers().any(|it| hash == it.operator)
    }

    /// Refuses names that cannot fit in one token, before anything is looked up about them.
    pub fn check_room(&self, machines: &[Name]) -> Result<()> {
        let machines = machines.iter().map(|name| (name.clone(), Life(Epoch::default())));
        self.mint([0; 16], None, machines.collect(), 0).map(drop)
    }

    /// A new token for `machines`, or with none for all of `project`. It is good once the node has
    /// recorded it.
    pub fn mint(
        &self,
        secret: [u8; 16],
        project: Option<Name>,
        machines: Vec<(Name, Life)>,
        expires_unix_ms: u64,
    ) -> Result<(TokenInfo, String)> {
        project.as_ref().map_or(Ok(()), Name::validate_for_project)?;
        let claims = match project {
            Some(project) => Claims::Project { secret, expires_unix_ms, machines, project },
            None => Claims::Machines { secret, expires_unix_ms, machines },
        };
        let key = self.lasting_key.get().expect("a host has joined its fleet before it serves");
        let token = write(&claims, key);
        if token.len() > MAX_TOKEN_BYTES {
            return Err(Code::TooLarge.because("these are too many machines for one token"));
        }
        Ok((claims.info(token.as_bytes()).expect("it is to be on record"), token))
    }

    /// The same, for `machines` of the project whose token is `maker`. It ends with that token.
    pub fn mint_under(
        &self,
        secret: [u8; 16],
        maker: TokenInfo,
        mut machines: Vec<(Name, Life)>,
        expires_unix_ms: u64,
    ) -> Result<(TokenInfo, String)> {
        machines.push((maker.id.clone(), Life(Epoch::default())));
        // It expires just before its maker, which the search for a URL's signer thus tries first.
        self.mint(
            secret,
            maker.id.project(),
            machines,
            expires_unix_ms.min(maker.expires_unix_ms - 1),
        )
    }

    /// The keys that may have tagged `claims`.
    fn keys_for(&self, claims: &Claims) -> impl Iterator<Item = &[u8; 32]> {
        let (key, older) = match claims {
            Claims::Project { .. } | Claims::DerivedLink { .. } => {
                (self.lasting_key.get(), &[][..])
            }
            Claims::Machines { .. } => (self.lasting_key.get(), &self.tag_keys[..]),
            Claims::Sandbox(..)
            | Claims::Traffic(..)
            | Claims::Derived { .. }
            | Claims::Link(_) => (self.sandbox_key.get(), &[][..]),
        };
        key.into_iter().chain(older)
    }

    fn read(&self, token: &[u8]) -> Option<UnverifiedToken> {
        let digits = token.strip_prefix(PREFIX.as_bytes())?;
        // A token has one spelling, or each of the others would be a new id with a good tag.
        if token.len() > MAX_TOKEN_BYTES || digits.iter().any(u8::is_ascii_uppercase) {
            return None;
        }
        let bytes = hex::decode(digits).ok()?;
        let (encoded, tag) = bytes.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let claims = Claims::decode(encoded).ok()?;
        // The rest of an access token's tag is for `Tokens::fits_machine` to check.
        let known =
            if matches!(claims, Claims::Sandbox(..) | Claims::Traffic(..) | Claims::Derived { .. })
            {
                HALF_TAG_BYTES
            } else {
                tag.len()
            };
        let has_our_tag = self.signers().flat_map(|it| it.keys_for(&claims)).any(|key| {
            constant_time_eq(&blake3::keyed_hash(key, encoded).as_bytes()[..known], &tag[..known])
        });
        Some(UnverifiedToken { claims, has_our_tag })
    }
}

fn write(claims: &Claims, key: &[u8; 32]) -> String {
    let bytes = claims.encode();
    format!("{PREFIX}{}{}", hex::encode(&bytes), blake3::keyed_hash(key, &bytes))
}

fn id_of(token: &[u8]) -> Name {
    blake3::hash(token).to_hex()[..2 * ID_BYTES].parse().expect("hex digits make a DNS label")
}

/// Whether a request without a token may reach a `port` of `machine`. This waits until the host has
/// a `node` whose replica can tell, and returns false at `deadline`.
pub async fn is_public<'a>(
    env: &Env,
    node: impl Fn() -> Option<&'a Node>,
    machine: &Name,
    port: Option<u16>,
    deadline: Instant,
) -> bool {
    let mut doubt = None;
    loop {
        match node().and_then(|node| node.is_public(machine, port, &mut doubt)) {
            None if env.now() < deadline => env.sleep(SHORT_PAUSE).await,
            answer => return answer == Some(true),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn minted(tokens: &Tokens) -> (TokenInfo, String) {
        tokens
            .mint(rand::random(), None, vec![("vole".parse().unwrap(), Life(Epoch(1)))], 7)
            .unwrap()
    }

    fn in_fleet(operator: &str, fleet_id: &str, prefix: &str) -> Tokens {
        let tokens = Tokens::new(operator, "key", &[]);
        tokens.join_fleet(fleet_id, prefix);
        tokens
    }

    #[test]
    fn an_access_token_is_good_in_no_other_fleet_nor_in_a_copy_of_its_own() {
        let ours = in_fleet("op", "ours", "here");
        let token = ours.of_sandbox_named(&"vole".parse().unwrap(), Life(Epoch(1)), None);
        for (id, prefix, is_good) in
            [("ours", "here", true), ("theirs", "here", false), ("ours", "there", false)]
        {
            let parsed = in_fleet("op", id, prefix).read(token.as_bytes()).unwrap();
            assert_eq!(parsed.has_our_tag, is_good, "in fleet {id} at {prefix}");
        }
    }

    #[test]
    fn a_token_of_format_2_keeps_its_id_through_a_rotation_and_loses_only_its_tag() {
        let claims = Claims::Machines { secret: [7; 16], expires_unix_ms: 7, machines: Vec::new() };
        let token = write(&claims, &Tokens::new("op", "old", &[]).tag_keys[0]);
        let info = TokenInfo { id: id_of(token.as_bytes()), expires_unix_ms: 7 };
        for (also, seems_ours) in [(&["old"][..], true), (&[], false)] {
            let parsed = Tokens::new("op", "new", also).read(token.as_bytes()).unwrap();
            assert_eq!((&id_of(token.as_bytes()), parsed.has_our_tag), (&info.id, seems_ours));
        }
    }

    #[test]
    fn a_token_keeps_its_tag_when_every_secret_of_its_fleet_is_changed() {
        let token = minted(&in_fleet("op", "ours", "here")).1;
        for (fleet_id, seems_ours) in [("ours", true), ("theirs", false)] {
            let tokens = Tokens::new("new operator", "new key", &[]);
            tokens.join_fleet(fleet_id, "here");
            assert_eq!(tokens.read(token.as_bytes()).unwrap().has_our_tag, seems_ours);
        }
    }

    #[test]
    fn during_a_rotation_the_other_operators_token_is_kept_from_guests_and_its_access_tokens_are_good()
     {
        let token = in_fleet("old", "fleet", "prefix").of_sandbox_named(
            &"vole".parse().unwrap(),
            Life(Epoch(1)),
            None,
        );
        let tokens = Tokens::new("new", "key", &[]).also_accepting("old");
        tokens.join_fleet("fleet", "prefix");
        assert!(tokens.read(token.as_bytes()).unwrap().has_our_tag);
        let mut headers = http::HeaderMap::new();
        headers.insert("authorization", http::HeaderValue::from_static("Bearer old"));
        tokens.redact(&mut headers);
        assert!(headers.is_empty());
    }

    #[test]
    fn a_token_in_capitals_is_not_a_token() {
        let tokens = in_fleet("op", "fleet", "prefix");
        let digits = minted(&tokens).1[PREFIX.len()..].to_uppercase();
        assert!(tokens.read(format!("{PREFIX}{digits}").as_bytes()).is_none());
    }

    #[test]
    fn an_access_token_ends_with_the_operators_token_and_is_kept_from_guests() {
        let tokens = in_fleet("op", "fleet", "prefix");
        let token = tokens.of_sandbox_named(&"vole".parse().unwrap(), Life(Epoch(1)), None);
        assert!(tokens.read(token.as_bytes()).unwrap().has_our_tag);
        assert!(!in_fleet("new", "fleet", "prefix").read(token.as_bytes()).unwrap().has_our_tag);
        let mut headers = http::HeaderMap::new();
        headers.insert("e2b-traffic-access-token", token.try_into().unwrap());
        tokens.redact(&mut headers);
        assert!(headers.is_empty());
    }

    proptest! {
        /// A second spelling of a revoked token would be a new id that is worth a look in the
        /// bucket.
        #[test]
        fn a_changed_token_has_neither_the_id_nor_the_tag(
            place: prop::sample::Index,
            cut in 0..3usize,
            junk in "[ -~]{0,3}",
        ) {
            let tokens = in_fleet("op", "fleet", "prefix");
            let (info, token) = minted(&tokens);
            let (mut changed, place) = (token.clone(), place.index(token.len() + 1));
            changed.replace_range(place..token.len().min(place + cut), &junk);
            if let Some(parsed) = tokens.read(changed.as_bytes()) {
                prop_assert_eq!(id_of(changed.as_bytes()) == info.id, changed == token);
                prop_assert_eq!(parsed.has_our_tag, changed == token);
            }
        }

        #[test]
        fn junk_never_seems_ours(junk: Vec<u8>) {
            let token = format!("{PREFIX}{}", hex::encode([&[Claims::VERSION], &junk[..]].concat()));
            let parsed = Tokens::new("op", "key", &[]).read(token.as_bytes());
            prop_assert!(!parsed.is_some_and(|parsed| parsed.has_our_tag));
        }
    }

    #[test]
    fn fixtures() {
        use roost_fixtures::{Kept, check_format};

        check_format::<Claims>("machine-token", Kept::Stored);
    }
}

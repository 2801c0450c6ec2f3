//! Who is asking. Every token, on an address or on the API, is judged here.

use roost_model::Name;

const SANDBOX_PREFIX: &str = "sandbox_";

/// What a request's token is good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// It has none, or not a good one.
    Stranger,
    /// Everything.
    Operator,
}

/// The tokens that this host accepts.
pub struct Tokens {
    operator: blake3::Hash,
}

impl Tokens {
    /// Accepts the operator's token.
    pub fn new(operator: &str) -> Self {
        Self { operator: blake3::hash(operator.as_bytes()) }
    }

    /// Hashes are compared, in constant time, so timing tells nothing of a token, even its length.
    pub fn identify(&self, token: Option<&[u8]>) -> Caller {
        match token {
            Some(token) if blake3::hash(token) == self.operator => Caller::Operator,
            _ => Caller::Stranger,
        }
    }

    /// What the holder of `token` is given to work in `machine` with: never more than it has.
    pub fn for_sandbox(&self, machine: &Name, token: &[u8]) -> String {
        match self.identify(Some(token)) {
            Caller::Operator => format!("{SANDBOX_PREFIX}{}", self.seal(machine)),
            _ => String::from_utf8_lossy(token).into_owned(),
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

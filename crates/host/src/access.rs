//! Who is asking. Every token, on an address or on the API, is judged here.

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
}

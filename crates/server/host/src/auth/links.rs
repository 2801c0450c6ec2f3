//! The secrets of links, each of which opens one port of one machine for a time.
//!
//! A link is on no record. It has the form of a token, so that it is kept from guests as those are. The
//! operator's is good by its tag, as an access token is, and so ends with the operator's token. Any other
//! has to outlast that token, so its proof is made with a data key.

use roost_types::codec::Format;
use roost_types::{Encrypted, Life, Name, Result};
use serde::{Deserialize, Serialize};

use super::{Claims, Source, Tokens, write};
use crate::secrets::Keyring;

/// What a link opens, and until when.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub machine: Name,
    pub life: Life,
    /// None is the machine's default port.
    pub port: Option<u16>,
    /// It has no ids if the operator made the link.
    pub source: Source,
}

/// A link as the operator's token signs it.
#[derive(Serialize, Deserialize)]
pub(super) struct SignedLink {
    machine: Name,
    life: Life,
    port: Option<u16>,
    expires_unix_ms: u64,
    /// Only an early build set this. Such a link is refused, since it may not name all that it rests on.
    maker: Option<Name>,
}

impl Link {
    /// Its proof is an empty text that has been encrypted for this purpose.
    fn purpose(&self) -> String {
        let unproven =
            Claims::DerivedLink { link: self.clone(), proof: Encrypted(Default::default()) };
        format!("the link {}", hex::encode(unproven.encode()))
    }
}

impl Tokens {
    /// The secret of a new link that ends with the operator's token.
    pub fn sign_link(&self, Link { machine, life, port, source }: Link) -> String {
        let key = self.sandbox_key.get().expect("a host has joined its fleet before it serves");
        let (expires_unix_ms, maker) = (source.expires_unix_ms, None);
        write(&Claims::Link(SignedLink { machine, life, port, expires_unix_ms, maker }), key)
    }

    /// The secret of a new link that ends only with its source.
    pub async fn prove_link(&self, keyring: &Keyring, link: Link) -> Result<String> {
        let key = self.lasting_key.get().expect("a host has joined its fleet before it serves");
        let proof = keyring.encrypt(&link.purpose(), "").await?;
        Ok(write(&Claims::DerivedLink { link, proof }, key))
    }

    /// The link that has this `secret`, if this fleet has made it. It may have ended.
    pub async fn read_link(&self, keyring: &Keyring, secret: &[u8]) -> Result<Option<Link>> {
        match self.read(secret).filter(|it| it.has_our_tag).map(|it| it.claims) {
            Some(Claims::DerivedLink { link, proof }) => {
                Ok(keyring.decrypt(&link.purpose(), &proof).await?.map(|_| link))
            }
            _ => Ok(self.read_signed_link(secret)),
        }
    }

    fn read_signed_link(&self, secret: &[u8]) -> Option<Link> {
        let Claims::Link(link) = self.read(secret).filter(|it| it.has_our_tag)?.claims else {
            return None;
        };
        let SignedLink { machine, life, port, expires_unix_ms, maker } = link;
        let source = Source { expires_unix_ms, ..Source::OPERATOR };
        maker.is_none().then_some(Link { machine, life, port, source })
    }
}

#[cfg(test)]
mod tests {
    use http::HeaderMap;
    use roost_types::{Epoch, Instant};

    use super::super::Caller;
    use super::*;

    #[tokio::test]
    async fn a_links_secret_is_no_token_and_is_kept_from_guests() {
        let [ours, theirs] = ["ours", "theirs"].map(|fleet| {
            let tokens = Tokens::new("operator", "key", &[]);
            tokens.join_fleet(fleet, "prefix");
            tokens
        });
        let (machine, life) = ("vole".parse().unwrap(), Life(Epoch(1)));
        let source = Source { ids: Vec::new(), expires_unix_ms: u64::MAX };
        let link = Link { machine, life, port: Some(80), source };
        let secret = ours.sign_link(link.clone());
        assert_eq!(ours.read_signed_link(secret.as_bytes()), Some(link));
        assert_eq!(theirs.read_signed_link(secret.as_bytes()), None);
        let caller = ours.identify(Some(secret.as_bytes()), None, Instant::default()).await;
        assert_eq!(caller, Ok(Caller::Stranger));

        let mut headers = HeaderMap::new();
        headers.insert("cookie", format!("a=1; roost-link={secret}; b=2").try_into().unwrap());
        headers.insert("referer", format!("http://vole/?roost-link={secret}").try_into().unwrap());
        ours.redact(&mut headers);
        assert_eq!(Vec::from_iter(headers.values()), ["a=1; b=2"]);
    }
}

//! Keeps Roost's tokens from guests.
//!
//! A client that has one token for the API often sends it with everything, under whatever header
//! its library likes. An application in the guest has credentials of its own, under the same
//! headers. So a header is dropped for what it holds, and not for its name.

use base64::prelude::{BASE64_STANDARD, Engine};
use constant_time_eq::constant_time_eq;
use http::header::{COOKIE, HOST};
use http::{HeaderMap, HeaderValue};

use super::{PREFIX, Tokens};

/// No application's own header holds a given secret of this length by chance.
const UNMISTAKABLE_BYTES: usize = 16;

impl Tokens {
    /// Removes each header, and each cookie, that holds the operator's token or one made by Roost.
    pub fn redact(&self, headers: &mut HeaderMap) {
        let is_secret =
            |name: &_, value: &HeaderValue| name != HOST && self.is_in(value.as_bytes());
        if !headers.iter().any(|(name, value)| is_secret(name, value)) {
            return;
        }
        for (name, value) in &std::mem::take(headers) {
            if !is_secret(name, value) {
                headers.append(name, value.clone());
            } else if name == COOKIE {
                let cookies = value.as_bytes().split(|&byte| byte == b';').map(<[u8]>::trim_ascii);
                let kept: Vec<_> = cookies.filter(|cookie| !self.is_in(cookie)).collect();
                if let Ok(kept) = HeaderValue::from_bytes(&kept.join(&b"; "[..]))
                    && !kept.is_empty()
                {
                    headers.append(name, kept);
                }
            }
        }
    }

    fn is_in(&self, value: &[u8]) -> bool {
        let login = (value.split_at_checked("Basic ".len()))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(b"Basic "))
            .and_then(|(_, login)| BASE64_STANDARD.decode(login.trim_ascii()).ok());
        let holds_one = |text: &[u8]| {
            self.signers().any(|it| it.holds_operators(text)) || self.holds_minted(text)
        };
        holds_one(value) || login.is_some_and(|login| holds_one(&login))
    }

    /// A token that is short enough to match by chance counts only as a whole word.
    fn holds_operators(&self, text: &[u8]) -> bool {
        let token = &self.operators_text[..];
        let is_a_word = |at: usize| {
            text[..at].last().is_none_or(is_separator)
                && text.get(at + token.len()).is_none_or(is_separator)
        };
        text.windows(token.len().max(1)).enumerate().any(|(at, window)| {
            (token.len() >= UNMISTAKABLE_BYTES || is_a_word(at)) && constant_time_eq(window, token)
        })
    }

    /// The tag is not checked, because a token outlives the cluster key that tagged it.
    fn holds_minted(&self, text: &[u8]) -> bool {
        let starts = text.windows(PREFIX.len()).enumerate().filter(|it| it.1 == PREFIX.as_bytes());
        starts.map(|(at, _)| &text[at..]).any(|rest| {
            let is_digit = |byte: &&u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
            let digits = rest[PREFIX.len()..].iter().take_while(is_digit).count();
            self.read(&rest[..PREFIX.len() + digits]).is_some()
        })
    }
}

fn is_separator(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t' | b',' | b';' | b':' | b'=' | b'&' | b'"' | b'\'')
}

#[cfg(test)]
mod tests {
    use super::*;
    use roost_types::{Epoch, Life};

    #[test]
    fn a_long_token_is_found_whatever_touches_it() {
        let operators = "an-operators-long-token";
        let tokens = Tokens::new(operators, "key", &[]);
        tokens.join_fleet("fleet", "prefix");
        let minted = tokens.of_sandbox_named(&"vole".parse().unwrap(), Life(Epoch(1)), None);
        for token in [operators, &minted] {
            for value in ["auth=Bearer%20{}", "%22{}%22", "token_{}", "{}_x"] {
                assert!(tokens.is_in(value.replace("{}", token).as_bytes()), "{token} in {value}");
            }
        }
    }

    #[test]
    fn the_operators_token_is_found_as_a_whole_word_whatever_it_is_made_of() {
        for token in ["x", "e2b_5a5a", "c2VjcmV0+/==", "two words"] {
            let tokens = Tokens::new(token, "key", &[]);
            for value in ["{}", "Bearer {}", "a=1; b={}; c=3", "Token key=\"{}\""] {
                assert!(tokens.is_in(value.replace("{}", token).as_bytes()), "{token} in {value}");
            }
            for value in ["", "my-{}", "{}2", "Basic {}2"] {
                assert!(!tokens.is_in(value.replace("{}", token).as_bytes()), "{token} in {value}");
            }
        }
    }
}

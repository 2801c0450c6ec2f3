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
        self.is_a_word_of(value) || login.is_some_and(|login| self.is_a_word_of(&login))
    }

    /// Only whole words count, so that a short operator's token does not match by chance. That
    /// token may itself hold separators, so it is compared with all that follows the start of a
    /// word.
    fn is_a_word_of(&self, text: &[u8]) -> bool {
        let mut rest = text;
        for word in text.split(is_separator) {
            let is_operators = |(start, after): (&[u8], &[u8])| {
                after.first().is_none_or(is_separator)
                    && constant_time_eq(start, &self.operators_text)
            };
            // The tag is not checked, because a token outlives the cluster key that tagged it.
            if rest.split_at_checked(self.operators_text.len()).is_some_and(is_operators)
                || word.starts_with(PREFIX.as_bytes()) && self.read(word).is_some()
            {
                return true;
            }
            rest = rest.get(word.len() + 1..).unwrap_or_default();
        }
        false
    }
}

fn is_separator(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t' | b',' | b';' | b':' | b'=' | b'&' | b'"' | b'\'')
}

#[cfg(test)]
mod tests {
    use super::*;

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

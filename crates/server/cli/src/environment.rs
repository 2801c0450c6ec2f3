//! Variables as files really leave them.
//!
//! A secret that is made from a file keeps that file's line ending, and a file of variables from
//! Windows leaves a carriage return on every value. Libraries read some of these variables
//! themselves, so they are tidied once, in the environment, before anything reads them.

use anyhow::ensure;

/// These travel in headers or sign them, so they have no space at either end.
const SECRETS: [&str; 7] = [
    "ROOST_TOKEN",
    "ROOST_TOKEN_ALSO",
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "ROOST_BACKUP_ACCESS_KEY_ID",
    "ROOST_BACKUP_SECRET_ACCESS_KEY",
];

/// A fleet's record may hold this key with its line ending, so a host tidies it when it has read
/// that record.
const CLUSTER_KEY: &str = "ROOST_CLUSTER_KEY";

/// Tidies every variable of Roost's and of AWS's, and refuses a secret that no header could carry.
///
/// # Safety
///
/// The process must have no other thread.
#[allow(unsafe_code)]
pub unsafe fn tidy() -> anyhow::Result<()> {
    for (name, value) in std::env::vars_os() {
        let (Some(name), Some(value)) = (name.to_str(), value.to_str()) else { continue };
        let tidy = tidied(name, value)?;
        if tidy != value {
            // SAFETY: no other thread exists to read the environment.
            unsafe { std::env::set_var(name, tidy) };
        }
    }
    Ok(())
}

/// Whether a file of settings may leave this where it gives no value.
fn is_padding(character: char) -> bool {
    character.is_whitespace() || matches!(character, '"' | '\'' | ';' | '\u{feff}')
}

fn tidied<'a>(name: &str, value: &'a str) -> anyhow::Result<&'a str> {
    if name.starts_with(CLUSTER_KEY) {
        // A generated key may begin with `#`, but has no space. Stored values need that very key.
        let is_comment = |line: &str| line.starts_with('#') && line.trim().contains(' ');
        let has_comment = value.lines().map(|it| it.trim_start_matches(is_padding)).any(is_comment);
        ensure!(!has_comment, "{name} has a `#` comment for a key");
    }
    if SECRETS.contains(&name) {
        let secret = roost_types::one_line(value).trim();
        ensure!(
            !secret.contains(char::is_control),
            "{name} has a line break or another control character in it"
        );
        // Neither systemd nor Docker drops one, so `ROOST_TOKEN_ALSO= # none` would be a token.
        ensure!(
            !secret.split(' ').any(|word| word.starts_with('#')),
            "{name} has a `#` comment in it"
        );
        // Docker keeps the quotes of `ROOST_TOKEN_ALSO=""`.
        Ok(if secret.chars().all(is_padding) { "" } else { secret })
    } else if name != CLUSTER_KEY && (name.starts_with("ROOST_") || name.starts_with("AWS_")) {
        Ok(roost_types::one_line(value))
    } else {
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_from_a_file_is_the_same_as_a_clean_one() {
        for value in ["abc\n", "abc\r", "abc\r\n", "abc\n\n", "\u{feff}abc\r\n"] {
            for name in SECRETS.into_iter().chain(["ROOST_BUCKET", "AWS_REGION"]) {
                assert_eq!(tidied(name, value).unwrap(), "abc", "{name}");
            }
            assert_eq!(tidied("IFS", value).unwrap(), value);
        }
        assert_eq!(tidied("ROOST_TOKEN", " abc \n").unwrap(), "abc");
        assert_eq!(tidied("ROOST_CLUSTER_KEY_ALSO", "a\nb \r").unwrap(), "a\nb ");
    }

    #[test]
    fn a_comment_is_not_taken_for_a_secret_or_a_part_of_one() {
        for value in [" # none", "# none", "abc # ours", " #none", "#none", "abc #ours"] {
            assert!(tidied("ROOST_TOKEN_ALSO", value).is_err(), "{value}");
        }
        assert_eq!(tidied("ROOST_TOKEN", "a#b#").unwrap(), "a#b#");
    }

    /// S1571.
    #[test]
    fn empty_quotes_are_no_token() {
        for value in ["\"\"", "''", "\"\"\r\n", "\" \"", "\"\";"] {
            assert_eq!(tidied("ROOST_TOKEN_ALSO", value).unwrap(), "");
        }
    }

    /// S1572.
    #[test]
    fn a_comment_is_not_taken_for_a_cluster_key() {
        for name in [CLUSTER_KEY, "ROOST_CLUSTER_KEY_ALSO"] {
            for value in [
                " # set this in a rotation",
                "#set this\r",
                "abc\n# the old key",
                "\"\" # none yet",
                "\u{feff}# a key",
            ] {
                assert!(tidied(name, value).is_err(), "{value}");
            }
            for value in ["#a9$x", "abc # ours"] {
                assert_eq!(tidied(name, value).unwrap(), value);
            }
        }
    }

    #[test]
    fn a_secret_of_two_lines_is_refused_by_its_name_and_not_shown() {
        let error = tidied("ROOST_TOKEN", "first\nsecond").unwrap_err().to_string();
        assert!(error.contains("ROOST_TOKEN") && !error.contains("first"), "{error}");
    }
}

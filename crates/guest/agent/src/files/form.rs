//! The names of the files in a form. `multer` would leave their backslashes doubled.

use http::HeaderMap;
use http::header::CONTENT_DISPOSITION;

/// The `filename` in the headers of a part.
pub fn file_name(headers: &HeaderMap) -> Option<String> {
    let mut rest = std::str::from_utf8(headers.get(CONTENT_DISPOSITION)?.as_bytes()).ok()?;
    loop {
        let (name, after) = rest.split_once(';')?.1.split_once('=')?;
        let value;
        (value, rest) = match after.trim_start().strip_prefix('"') {
            Some(quoted) => unquote(quoted)?,
            None => {
                let (token, rest) = after.split_at(after.find(';').unwrap_or(after.len()));
                (token.trim().into(), rest)
            }
        };
        if name.trim().eq_ignore_ascii_case("filename") {
            return Some(value);
        }
    }
}

/// A string up to its closing quote, and what follows that. Browsers and JavaScript escape no
/// backslash, so one stands for itself unless another or a quote follows it.
fn unquote(text: &str) -> Option<(String, &str)> {
    let (mut value, mut chars) = (String::new(), text.chars());
    loop {
        match chars.next()? {
            '"' => return Some((value, chars.as_str())),
            // A quote that ends the header closes the string.
            '\\' if chars.as_str().starts_with(['\\', '"']) && chars.as_str() != "\"" => {
                value.extend(chars.next());
            }
            other => value.push(other),
        }
    }
}

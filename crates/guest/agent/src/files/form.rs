//! The names of the files in a form. `multer` would leave their backslashes doubled.

use http::HeaderMap;
use http::header::CONTENT_DISPOSITION;

/// Browsers and JavaScript's runtimes escape no backslash. They put these in a form's boundary.
const LITERAL_MAKERS: [&str; 2] = ["formdata-undici", "formboundary"];
/// How curl's boundaries begin. Whether it escapes a backslash depends on its version and its flags.
const CURL_BOUNDARY: &str = "------------------------";

/// The `filename` in the headers of a part, in a form that has this `boundary`.
pub fn file_name(headers: &HeaderMap, boundary: &str) -> Option<String> {
    let boundary = boundary.to_ascii_lowercase();
    let is_literal = LITERAL_MAKERS.iter().any(|maker| boundary.contains(maker));
    let mut rest = std::str::from_utf8(headers.get(CONTENT_DISPOSITION)?.as_bytes()).ok()?;
    loop {
        let (name, after) = rest.split_once(';')?.1.split_once('=')?;
        let value;
        (value, rest) = match after.trim_start().strip_prefix('"') {
            Some(quoted) if is_literal => {
                quoted.split_once('"').map(|(value, rest)| (value.into(), rest))?
            }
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

/// Whether `name` may stand for another. Clients write a quote or a control character as a percent
/// sign and its code, but do not escape a percent sign. And two backslashes from curl may be one.
pub fn is_ambiguous(name: &str, headers: &HeaderMap, boundary: &str) -> bool {
    let sent = headers.get(CONTENT_DISPOSITION).map_or(&[][..], |it| it.as_bytes());
    if boundary.starts_with(CURL_BOUNDARY) && sent.windows(2).any(|it| it == br"\\") {
        return true;
    }
    name.as_bytes()
        .windows(3)
        .any(|it| matches!(it, b"%22" | [b'%', b'0' | b'1', b'0'..=b'9' | b'A'..=b'F']))
}

/// A string up to its closing quote, and what follows that. Not every client escapes a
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

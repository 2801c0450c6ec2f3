//! What is checked and changed in a request's head, in either version of HTTP.

use http::uri::Authority;
use http::{HeaderMap, HeaderName, HeaderValue, Uri};
use roost_types::egress::Domain;
use roost_types::{Code, Error};

/// A header, with its name as it was spelled.
pub type Field = (Vec<u8>, Vec<u8>);

/// The values of the headers that are called `name`.
pub fn values<'a>(fields: &'a [Field], name: &'a str) -> impl Iterator<Item = &'a [u8]> {
    fields.iter().filter(move |it| it.0.eq_ignore_ascii_case(name.as_bytes())).map(|it| &*it.1)
}

/// The items of those values, as of one list with commas, in lower case.
pub fn items(fields: &[Field], name: &str) -> Vec<String> {
    let items = values(fields, name).flat_map(|list| list.split(|&it| it == b','));
    items.map(|it| String::from_utf8_lossy(it.trim_ascii()).to_ascii_lowercase()).collect()
}

/// The body's length, if one is given. This fails if servers could disagree about it.
pub fn content_length(fields: &[Field]) -> Result<Option<u64>, Error> {
    let mut lengths = Vec::from_iter(values(fields, "content-length"));
    lengths.dedup();
    match lengths[..] {
        [] => Ok(None),
        [digits] if digits.iter().all(u8::is_ascii_digit) => {
            String::from_utf8_lossy(digits).parse().map(Some).map_err(|_| unclear("length"))
        }
        _ => Err(unclear("length")),
    }
}

pub fn unclear(part: &str) -> Error {
    Code::BadRequest.because(format!("a request's {part} is malformed or ambiguous"))
}

/// Refuses a request whose headers could reach another site than `name`, or come back to the guest.
pub fn check(name: &Domain, method: &[u8], target: &[u8], hosts: &[&[u8]]) -> Result<(), Error> {
    http::Method::from_bytes(method).map_err(|_| unclear("method"))?;
    if [&b"TRACE"[..], b"TRACK", b"CONNECT"].iter().any(|it| it.eq_ignore_ascii_case(method)) {
        return Err(Code::Forbidden
            .because("TRACE and CONNECT are not passed to a domain that has `headers`"));
    }
    let mut hosts = Vec::from_iter(hosts.iter().map(|&it| Authority::try_from(it).ok()));
    if target.iter().any(|it| *it == b' ' || it.is_ascii_control()) {
        return Err(unclear("target"));
    } else if !target.starts_with(b"/") && target != b"*" {
        hosts.push(Uri::try_from(target).map_err(|_| unclear("target"))?.into_parts().authority);
    }
    let is_name = |it: Authority| {
        !it.as_str().contains('@') && Domain::exact(it.host()).as_ref() == Some(name)
    };
    if hosts.is_empty() || !hosts.into_iter().all(|it| it.is_some_and(is_name)) {
        return Err(Code::Forbidden.because("a request's Host must be the name in its TLS hello"));
    }
    Ok(())
}

/// This fails if a name or a value has a byte that none may have, such as a line ending.
pub fn to_map(fields: &[Field]) -> Result<HeaderMap, Error> {
    let mut map = HeaderMap::new();
    for (name, value) in fields {
        let valid = HeaderName::from_bytes(name).ok().zip(HeaderValue::from_bytes(value).ok());
        let added = valid.and_then(|(name, value)| map.try_append(name, value).ok());
        added.ok_or_else(|| unclear("header"))?;
    }
    Ok(map)
}

/// Makes in `fields` the change from `old` to `new`. The others keep their order and spelling.
pub fn apply(fields: &mut Vec<Field>, old: &HeaderMap, new: &HeaderMap) {
    let names = old.keys().chain(new.keys().filter(|it| !old.contains_key(*it)));
    for name in names.filter(|it| old.get_all(*it) != new.get_all(*it)) {
        let is_named = |it: &Field| it.0.eq_ignore_ascii_case(name.as_ref());
        let at = fields.iter().position(is_named).unwrap_or(fields.len());
        let spelling = fields.get(at).map_or_else(|| title_case(name), |it| it.0.clone());
        fields.retain(|it| !is_named(it));
        let set = new.get_all(name).iter().map(|it| (spelling.clone(), it.as_bytes().into()));
        fields.splice(at..at, set);
    }
}

fn title_case(name: &HeaderName) -> Vec<u8> {
    let mut name = Vec::from(name.as_str());
    name.split_inclusive_mut(|&it| it == b'-').for_each(|word| word[0].make_ascii_uppercase());
    name
}

/// The headers and the body of the host's own answer, in the shape of the API's errors.
pub fn refusal(Error { code, message }: &Error) -> (Vec<Field>, Vec<u8>) {
    let error = serde_json::json!({"code": code.as_str(), "message": format!("Roost: {message}"), "retryable": code.is_retryable()});
    let fields = [("roost-error", code.as_str()), ("content-type", "application/json")];
    let body = serde_json::json!({"error": error}).to_string();
    (fields.map(|(name, value)| (name.into(), value.into())).into(), body.into())
}

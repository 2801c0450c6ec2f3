//! Whether an answer with a status of success is the answer to the call.
//!
//! Amazon may send an error with a 200, and so may a gateway. `object_store` would read any such
//! document as a listing with nothing in it, and packs that are in use would then be deleted.

use md5::{Digest, Md5};
use serde::Deserialize;

use crate::{ETag, Listed, StoreError};

/// One answer to a listing. Its keys are as the store has them, however odd.
#[derive(Clone)]
pub(super) struct Listing {
    pub objects: Vec<Listed>,
    /// Where to go on from, unless this is the end.
    pub token: Option<String>,
}

/// The variants are the names of root elements.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    ListBucketResult {
        is_truncated: bool,
        next_continuation_token: Option<String>,
        #[serde(default)]
        contents: Vec<Contents>,
    },
    DeleteResult {
        #[serde(default)]
        error: Vec<Failure>,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Contents {
    key: String,
    size: u64,
    e_tag: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Failure {
    #[serde(default)]
    code: String,
}

pub(super) fn unclear(what: &str) -> StoreError {
    StoreError::Unknown(format!("it answered with a status of success, but {what}"))
}

pub(super) fn parse_listing(body: &[u8]) -> Result<Listing, StoreError> {
    let Ok(Document::ListBucketResult { is_truncated, next_continuation_token, contents }) =
        quick_xml::de::from_reader(body)
    else {
        return Err(unclear("not with a listing"));
    };
    let token = next_continuation_token.filter(|token| !token.is_empty());
    if is_truncated && token.is_none() {
        return Err(unclear("with part of a listing and no way to the rest"));
    }
    let listed = |Contents { key, size, e_tag }| Listed { key, size, etag: e_tag.map(ETag) };
    Ok(Listing { objects: contents.into_iter().map(listed).collect(), token })
}

pub(super) fn check_deletion(body: &[u8]) -> Result<(), StoreError> {
    let Ok(Document::DeleteResult { error }) = quick_xml::de::from_reader(body) else {
        return Err(unclear("not with the outcome of a delete"));
    };
    if !error.is_empty() && error.iter().all(|failure| failure.code == "SlowDown") {
        return Err(StoreError::Busy);
    }
    error.first().map_or(Ok(()), |Failure { code }| {
        Err(unclear(&format!("an object was not deleted: {:.64}", code.escape_debug().to_string())))
    })
}

/// A write that has landed is answered with no body.
pub(super) fn check_write(body: &[u8]) -> Result<(), StoreError> {
    if body.trim_ascii().is_empty() { Ok(()) } else { Err(unclear("with a page of some kind")) }
}

/// Roost stores no XML and no HTML. So what looks like either is an error page, unless its tag shows
/// that someone has really stored it.
pub(super) fn check_whole_object(body: &[u8], ETag(tag): &ETag) -> Result<(), StoreError> {
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii_start();
    let begins_with = |start: &&str| {
        text.get(..start.len()).is_some_and(|it| it.eq_ignore_ascii_case(start.as_bytes()))
    };
    let is_markup =
        ["<?xml", "<!doctype", "<!--", "<html", "<head", "<error"].iter().any(begins_with);
    if is_markup && !tag.contains(&hex::encode(Md5::digest(body))) {
        return Err(unclear("with a page in place of the object"));
    }
    Ok(())
}

pub(super) fn check_length(received_bytes: u64, due_bytes: u64) -> Result<(), StoreError> {
    if received_bytes == due_bytes { Ok(()) } else { Err(unclear("not with the bytes it named")) }
}

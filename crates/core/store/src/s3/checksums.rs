//! Every upload carries a checksum, so that the store refuses one that was spoilt on its way.
//!
//! It is a CRC32, which costs next to nothing. A store that knows that header sends it back. Any
//! other store gets `Content-MD5`, which is older and takes 90 times as long. Uploads carry both
//! until the first has been accepted. journal/decisions/upload-checksums.md has the figures.

use std::sync::OnceLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::{HeaderMap, HeaderValue};
use md5::{Digest, Md5};
use object_store::client::HttpRequest;

const CRC32: &str = "x-amz-checksum-crc32";
const MD5: &str = "content-md5";

/// The body of an upload, which goes along with the call to the transport.
#[derive(Clone)]
pub(super) struct Upload {
    pub pieces: Vec<Bytes>,
    /// Whether to flip a bit once the checksums have been made, as a test of the store.
    pub is_to_be_spoilt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Algorithm {
    Crc32,
    Md5,
}

/// Which checksum one store takes.
#[derive(Debug, Default)]
pub(super) struct Checksums(OnceLock<Algorithm>);

impl Checksums {
    /// Adds the checksums of `upload` to its `request`, which must then be signed again. An upload
    /// that `was_rejected` goes without the CRC32, unless the store is known to take that.
    pub fn add(&self, request: &mut HttpRequest, upload: &Upload, was_rejected: bool) {
        let only = self.0.get().copied().or(was_rejected.then_some(Algorithm::Md5));
        let headers = request.headers_mut();
        // `AWS_CHECKSUM_ALGORITHM` has `object_store` send one, and a store takes no second.
        let has_one = headers.keys().any(|name| name.as_str().starts_with("x-amz-checksum-"));
        if !has_one && only != Some(Algorithm::Md5) {
            let mut crc = crc32fast::Hasher::new();
            upload.pieces.iter().for_each(|piece| crc.update(piece));
            headers.insert(CRC32, encode(&crc.finalize().to_be_bytes()));
        }
        if !has_one && only != Some(Algorithm::Crc32) {
            let md5 = upload.pieces.iter().fold(Md5::new(), Digest::chain_update);
            headers.insert(MD5, encode(&md5.finalize()));
        }
        if upload.is_to_be_spoilt {
            let mut bytes = upload.pieces.concat();
            bytes[0] ^= 1;
            *request.body_mut() = bytes.into();
        }
    }

    /// Learns from the headers of the answer to an upload that the store has accepted.
    pub fn record_accepted(&self, answer: &HeaderMap) {
        let knows_crc = answer.contains_key(CRC32);
        self.0.get_or_init(|| if knows_crc { Algorithm::Crc32 } else { Algorithm::Md5 });
    }
}

fn encode(sum: &[u8]) -> HeaderValue {
    BASE64_STANDARD.encode(sum).try_into().expect("Base64 is lawful in a header")
}

//! The `x-amz-checksum-*` sums that a client sends with a body, in its headers or its trailers.

use http::{HeaderMap, HeaderValue};
use s3s::checksum::ChecksumHasher;
use s3s::crypto::Checksum as _;
use s3s::{S3Result, s3_error};

const CRC32: &str = "x-amz-checksum-crc32";
const CRC32C: &str = "x-amz-checksum-crc32c";
const CRC64NVME: &str = "x-amz-checksum-crc64nvme";
const SHA1: &str = "x-amz-checksum-sha1";
const SHA256: &str = "x-amz-checksum-sha256";

/// Checks the `pieces` of a body against each sum among `declared`. Returns those sums, which the
/// answer repeats to show that they were checked.
pub(crate) fn verify(pieces: &[bytes::Bytes], declared: &HeaderMap) -> S3Result<HeaderMap> {
    let has = |name| declared.contains_key(name);
    let mut hasher = ChecksumHasher {
        crc32: has(CRC32).then(s3s::crypto::Crc32::new),
        crc32c: has(CRC32C).then(s3s::crypto::Crc32c::new),
        crc64nvme: has(CRC64NVME).then(s3s::crypto::Crc64Nvme::new),
        sha1: has(SHA1).then(s3s::crypto::Sha1::new),
        sha256: has(SHA256).then(s3s::crypto::Sha256::new),
    };
    pieces.iter().for_each(|piece| hasher.update(piece));
    let (sums, mut verified) = (hasher.finalize(), HeaderMap::new());
    for (name, sum) in [
        (CRC32, sums.checksum_crc32),
        (CRC32C, sums.checksum_crc32c),
        (CRC64NVME, sums.checksum_crc64nvme),
        (SHA1, sums.checksum_sha1),
        (SHA256, sums.checksum_sha256),
    ] {
        let Some(sum) = sum else { continue };
        if declared[name] != sum {
            return Err(s3_error!(BadDigest, "The body does not match its {name}."));
        }
        verified.insert(name, declared[name].clone());
    }
    Ok(verified)
}

/// The sums that the end of an upload in parts lists for one part.
pub(crate) fn of_part(part: &s3s::dto::CompletedPart) -> S3Result<HeaderMap> {
    let mut declared = HeaderMap::new();
    for (name, sum) in [
        (CRC32, &part.checksum_crc32),
        (CRC32C, &part.checksum_crc32c),
        (CRC64NVME, &part.checksum_crc64nvme),
        (SHA1, &part.checksum_sha1),
        (SHA256, &part.checksum_sha256),
    ] {
        let Some(sum) = sum else { continue };
        declared.insert(name, HeaderValue::try_from(sum).map_err(|_| s3_error!(InvalidPart))?);
    }
    Ok(declared)
}

/// Those of a request's `headers` that can be sums of a whole object in parts. A sum of the parts'
/// sums ends in `-` and their number, and says no more than those do.
pub(crate) fn of_whole(mut headers: HeaderMap) -> HeaderMap {
    let is_composite = headers.get("x-amz-checksum-type").is_some_and(|it| it == "COMPOSITE");
    for name in [CRC32, CRC32C, CRC64NVME, SHA1, SHA256] {
        if is_composite || headers.get(name).is_some_and(|sum| sum.as_bytes().contains(&b'-')) {
            headers.remove(name);
        }
    }
    headers
}

//! The PROXY protocol, in which a balancer that passes TCP on says whose connection it is.

use std::io;
use std::net::IpAddr;

use ppp::{v1, v2};
use tokio::io::{AsyncRead, AsyncReadExt};

/// No header is shorter, so this much can be read without taking any of the client's own bytes.
const LEAST_BYTES: usize = "PROXY UNKNOWN\r\n".len();
const MAX_V1_BYTES: usize = 107;
/// The last two of them are the length of the rest.
const V2_FIXED_BYTES: usize = 16;

/// Reads a header of either version, and no more. It names no client if the connection is the balancer's
/// own, as for a health check.
pub async fn read_client(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<IpAddr>> {
    let mut header = vec![0; LEAST_BYTES];
    stream.read_exact(&mut header).await?;
    let client = if header.starts_with(v2::PROTOCOL_PREFIX) {
        header.push(stream.read_u8().await?);
        let rest = u16::from_be_bytes(*header.last_chunk().expect("it is longer"));
        header.resize(V2_FIXED_BYTES + usize::from(rest), 0);
        stream.read_exact(&mut header[V2_FIXED_BYTES..]).await?;
        let header = v2::Header::try_from(&header[..]).map_err(io::Error::other)?;
        match (header.command, header.addresses) {
            (v2::Command::Proxy, v2::Addresses::IPv4(it)) => Some(it.source_address.into()),
            (v2::Command::Proxy, v2::Addresses::IPv6(it)) => Some(it.source_address.into()),
            _ => None,
        }
    } else {
        while header.starts_with(b"PROXY ")
            && !header.ends_with(b"\n")
            && header.len() < MAX_V1_BYTES
        {
            header.push(stream.read_u8().await?);
        }
        match v1::Header::try_from(&header[..]).map_err(io::Error::other)?.addresses {
            v1::Addresses::Tcp4(it) => Some(it.source_address.into()),
            v1::Addresses::Tcp6(it) => Some(IpAddr::from(it.source_address)),
            v1::Addresses::Unknown => None,
        }
    };
    Ok(client.map(|it: IpAddr| it.to_canonical()))
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::prelude::*;

    use super::*;

    /// The client, and what is left unread.
    fn read(mut bytes: &[u8]) -> Option<(Option<String>, &[u8])> {
        let client = block_on(read_client(&mut bytes)).ok()?;
        Some((client.map(|it| it.to_string()), bytes))
    }

    #[test]
    fn a_header_gives_its_client_and_leaves_what_follows_but_any_part_of_one_is_refused() {
        let v2 = |rest: &[u8]| [v2::PROTOCOL_PREFIX, rest].concat();
        let addresses = b"\xc0\x00\x02\x07\x0a\x00\x00\x01\x30\x39\x01\xbb";
        for (header, client) in [
            (b"PROXY TCP4 192.0.2.7 10.0.0.1 12345 443\r\n".to_vec(), Some("192.0.2.7")),
            (b"PROXY TCP6 2001:db8::7 ::1 12345 443\r\n".to_vec(), Some("2001:db8::7")),
            (b"PROXY TCP6 ::ffff:192.0.2.7 ::1 12345 443\r\n".to_vec(), Some("192.0.2.7")),
            (b"PROXY UNKNOWN\r\n".to_vec(), None),
            (v2(&[b"\x21\x11\x00\x0c", &addresses[..]].concat()), Some("192.0.2.7")),
            // Amazon's balancer adds fields.
            (
                v2(&[b"\x21\x11\x00\x10", &addresses[..], b"\xea\x00\x01x"].concat()),
                Some("192.0.2.7"),
            ),
            (v2(&[b"\x20\x11\x00\x0c", &addresses[..]].concat()), None),
            (v2(b"\x20\x00\x00\x00"), None),
        ] {
            let expected = (client.map(String::from), &b"GET"[..]);
            assert_eq!(read(&[&header[..], b"GET"].concat()), Some(expected), "{header:?}");
            assert!((0..header.len()).all(|end| read(&header[..end]).is_none()), "{header:?}");
        }
        assert_eq!(read(b"GET /healthz HTTP/1.1\r\n\r\n"), None);
    }

    proptest! {
        #[test]
        fn junk_never_panics(start in 0..3usize, junk: Vec<u8>) {
            read(&[[&b""[..], b"PROXY TCP4 ", v2::PROTOCOL_PREFIX][start], &junk].concat());
        }
    }
}

//! An answer, and what Roost says in its headers.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What a request waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Wake {
    /// The guest was there.
    None,
    /// A paused guest was thawed.
    Hot,
    /// A new guest resumed from its host's cache alone.
    Warm,
    /// A new guest resumed with chunks from elsewhere.
    Cold,
    /// A new guest started from its disks, with fresh memory.
    Boot,
}

/// The body of one of Roost's own errors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoostError {
    /// For programs.
    pub code: String,
    /// For people.
    pub message: String,
    /// Whether the same request may succeed later.
    pub retryable: bool,
}

/// A whole HTTP answer, from Roost or from a guest.
#[derive(Clone, Debug)]
pub struct Answer {
    /// The status.
    pub status: StatusCode,
    /// Every header.
    pub headers: HeaderMap,
    /// The whole body.
    pub body: Bytes,
}

impl Answer {
    /// A header's first value, if it is text.
    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    /// `Roost-Host`: the host that ran the guest.
    pub fn host(&self) -> Option<&str> {
        self.header("roost-host")
    }

    /// `Roost-Epoch`.
    pub fn epoch(&self) -> Option<u64> {
        self.header("roost-epoch")?.parse().ok()
    }

    /// `Roost-Wake`.
    pub fn wake(&self) -> Option<Wake> {
        match self.header("roost-wake")? {
            "none" => Some(Wake::None),
            "hot" => Some(Wake::Hot),
            "warm" => Some(Wake::Warm),
            "cold" => Some(Wake::Cold),
            "boot" => Some(Wake::Boot),
            _ => None,
        }
    }

    /// `Roost-Error`: there if, and only if, this is Roost's own error.
    pub fn error_code(&self) -> Option<&str> {
        self.header("roost-error")
    }

    /// The body of Roost's own error.
    pub fn error(&self) -> Option<RoostError> {
        #[derive(Deserialize)]
        struct Envelope {
            error: RoostError,
        }
        self.error_code()?;
        self.json::<Envelope>().ok().map(|envelope| envelope.error)
    }

    /// Whether Roost itself refused with 502 or 503.
    pub fn is_retryable(&self) -> bool {
        self.error_code().is_some() && matches!(self.status.as_u16(), 502 | 503)
    }

    /// `Retry-After`.
    pub fn retry_after(&self) -> Option<Duration> {
        self.header("retry-after")?.parse().ok().map(Duration::from_secs)
    }

    /// The steps in `Server-Timing` that have a duration, in milliseconds.
    pub fn server_timing(&self) -> impl Iterator<Item = (&str, f64)> {
        let values = self.headers.get_all("server-timing").into_iter();
        values
            .filter_map(|value| value.to_str().ok())
            .flat_map(|value| value.split(','))
            .filter_map(|step| {
                let mut parts = step.split(';').map(str::trim);
                let name = parts.next()?;
                Some((name, parts.find_map(|part| part.strip_prefix("dur="))?.parse().ok()?))
            })
    }

    /// The body as JSON.
    pub fn json<T: DeserializeOwned>(&self) -> serde_json::Result<T> {
        serde_json::from_slice(&self.body)
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.error() {
            Some(error) => write!(f, "{} ({}): {}", self.status, error.code, error.message),
            None => {
                let start = &self.body[..self.body.len().min(200)];
                write!(f, "{}: {}", self.status, String::from_utf8_lossy(start))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn answer(value: &str, body: Vec<u8>) -> Answer {
        let mut headers = HeaderMap::new();
        for name in ["server-timing", "retry-after", "roost-epoch", "roost-wake", "roost-error"] {
            headers.insert(name, value.parse().unwrap());
        }
        Answer { status: StatusCode::OK, headers, body: body.into() }
    }

    #[test]
    fn reads_server_timing() {
        let answer = answer("wake;desc=x;dur=1.5, mark, guest; dur=0.25", Vec::new());
        assert_eq!(answer.server_timing().collect::<Vec<_>>(), [("wake", 1.5), ("guest", 0.25)]);
    }

    proptest! {
        #[test]
        fn junk_never_panics(value in "([ -~]|;dur=|,|[0-9]{20}){0,12}", body: Vec<u8>) {
            let answer = answer(&value, body);
            let _ = (answer.server_timing().count(), answer.retry_after(), answer.epoch());
            let _ = (answer.wake(), answer.to_string());
        }
    }
}

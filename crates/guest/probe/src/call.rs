//! From a request to what it asks for. All checks are made here, before anything is done.

use roost_types::PAGE_BYTES;
use serde::Deserialize;

use crate::channel::{Device, Sizes};
use crate::http::{Refusal, Request};
use crate::tuning::{MAX_BODY_BYTES, MAX_WORK_BODY_BYTES};

/// The pages at the start of memory that are the guest's own.
const OWN_PAGES: u64 = 16;
const SEED_LIMIT: u64 = 1 << 53;

/// A row of pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Space {
    Memory,
    Disk,
    Volume,
}

impl Space {
    /// The device that holds it, unless it is memory.
    pub fn device(self) -> Option<Device> {
        match self {
            Self::Memory => None,
            Self::Disk => Some(Device::Disk),
            Self::Volume => Some(Device::Volume),
        }
    }
}

/// Pages that follow one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Run {
    pub space: Space,
    pub page: u64,
    #[serde(default = "one")]
    pub count: u64,
    /// Present in every run that is to be written from a seed.
    pub seed: Option<u64>,
}

fn one() -> u64 {
    1
}

/// What a request asks for. Its runs are in range.
#[derive(Debug, PartialEq, Eq)]
pub enum Call {
    Status,
    Count,
    Get(Run),
    Put(Run, Vec<u8>),
    Work {
        read: Vec<Run>,
        write: Vec<(Run, u64)>,
    },
    /// With the client's WebSocket key.
    Echo(Vec<u8>),
}

/// The longest body that can be of any use to a machine of these sizes.
pub fn max_body_bytes(sizes: Sizes) -> u64 {
    let pages = sizes.memory_pages.max(sizes.disk_pages).max(sizes.volume_pages);
    pages.saturating_mul(PAGE_BYTES as u64).clamp(MAX_WORK_BODY_BYTES, MAX_BODY_BYTES)
}

/// Understands a request, or refuses it.
pub fn parse(request: Request, sizes: Sizes) -> Result<Call, Refusal> {
    let (path, query) = request.target.split_once('?').unwrap_or((&request.target, ""));
    let path = match path.strip_prefix("http://") {
        Some(absolute) => absolute.find('/').map_or("/", |at| &absolute[at..]),
        None => path,
    };
    let whole = request.body.len() as u64 == request.body_bytes;
    match (request.method.as_str(), path) {
        ("GET" | "HEAD", "/") => Ok(Call::Status),
        ("POST", "/count") => Ok(Call::Count),
        ("POST", "/work") if whole => work(&request.body, sizes),
        ("POST", "/work") => Err(Refusal::TooLarge),
        ("GET", "/echo") => request.websocket_key.map(Call::Echo).ok_or(bad("not a WebSocket")),
        (_, "/") => Err(Refusal::WrongMethod("GET, HEAD")),
        (_, "/count" | "/work") => Err(Refusal::WrongMethod("POST")),
        (_, "/echo") => Err(Refusal::WrongMethod("GET")),
        ("GET" | "HEAD", _) => {
            let count = query.split('&').find_map(|pair| pair.strip_prefix("count="));
            transfer(path, count.map_or(Some(1), number), sizes).map(Call::Get)
        }
        ("PUT", _) => {
            let (bytes, page_bytes) = (request.body_bytes, PAGE_BYTES as u64);
            let count = bytes.is_multiple_of(page_bytes).then_some(bytes / page_bytes);
            transfer(path, count, sizes).map(|run| Call::Put(run, request.body))
        }
        _ => locate(path).and(Err(Refusal::WrongMethod("GET, HEAD, PUT"))),
    }
}

fn locate(path: &str) -> Result<(Space, &str), Refusal> {
    match path.strip_prefix('/').and_then(|path| path.split_once('/')) {
        Some(("memory", page)) => Ok((Space::Memory, page)),
        Some(("disk", page)) => Ok((Space::Disk, page)),
        Some(("volume", page)) => Ok((Space::Volume, page)),
        _ => Err(Refusal::NotFound),
    }
}

fn transfer(path: &str, count: Option<u64>, sizes: Sizes) -> Result<Run, Refusal> {
    let (space, page) = locate(path)?;
    let page = number(page).ok_or(bad("the page is not a number"))?;
    let count = count.filter(|&count| count > 0).ok_or(bad("not a whole number of pages"))?;
    let run = checked(Run { space, page, count, seed: None }, sizes)?;
    if count > MAX_BODY_BYTES / PAGE_BYTES as u64 { Err(Refusal::TooLarge) } else { Ok(run) }
}

fn work(body: &[u8], sizes: Sizes) -> Result<Call, Refusal> {
    #[derive(Deserialize)]
    struct Work {
        read: Option<Vec<Run>>,
        write: Option<Vec<Run>>,
    }
    let body = if body.is_empty() { b"{}" } else { body };
    let work: Work = serde_json::from_slice(body).map_err(|error| bad(&error.to_string()))?;
    let read = work.read.into_iter().flatten().map(|run| checked(run, sizes));
    let write = work.write.into_iter().flatten().map(|run| match run.seed {
        Some(seed) if seed < SEED_LIMIT => Ok((checked(run, sizes)?, seed)),
        _ => Err(bad("a write needs a seed below 2^53")),
    });
    Ok(Call::Work {
        read: read.collect::<Result<_, _>>()?,
        write: write.collect::<Result<_, _>>()?,
    })
}

fn checked(run: Run, sizes: Sizes) -> Result<Run, Refusal> {
    let allowed = match run.space {
        Space::Memory => OWN_PAGES..sizes.memory_pages,
        Space::Disk => 0..sizes.disk_pages,
        Space::Volume if sizes.volume_pages == 0 => return Err(bad("no volume is attached")),
        Space::Volume => 0..sizes.volume_pages,
    };
    if allowed.contains(&run.page) && run.count <= allowed.end - run.page {
        return Ok(run);
    }
    let Run { page, count, .. } = run;
    Err(Refusal::Bad(format!("{count} pages from page {page} are not all within {allowed:?}")))
}

fn number(digits: &str) -> Option<u64> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

fn bad(why: &str) -> Refusal {
    Refusal::Bad(why.to_owned())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SIZES: Sizes = Sizes { memory_pages: 256, disk_pages: 1 << 20, volume_pages: 0 };

    fn call(method: &str, target: &str, body: &[u8]) -> Result<Call, Refusal> {
        let (method, target, body_bytes) = (method.into(), target.into(), body.len() as u64);
        parse(
            Request { method, target, body: body.into(), body_bytes, ..Request::default() },
            SIZES,
        )
    }

    #[test]
    fn bad_pages_are_refused() {
        for target in [
            "/memory/15",
            "/memory/256",
            "/memory/255?count=2",
            "/memory/16?count=0",
            "/memory/17?count=18446744073709551615",
            "/disk/-1",
            "/disk/x",
            "/volume/0",
        ] {
            assert!(matches!(call("GET", target, b""), Err(Refusal::Bad(_))), "{target}");
        }
        for bytes in [0, 1, PAGE_BYTES + 1, 2 * PAGE_BYTES] {
            assert!(matches!(call("PUT", "/memory/255", &vec![0; bytes]), Err(Refusal::Bad(_))));
        }
        for work in [
            r#"{"write":[{"space":"disk","page":0,"count":1}]}"#,
            r#"{"write":[{"space":"disk","page":0,"count":1,"seed":9007199254740992}]}"#,
            r#"{"read":[{"space":"memory","page":0,"count":1}]}"#,
            r#"{"read":[{"space":"tape","page":0,"count":1}]}"#,
        ] {
            assert!(matches!(call("POST", "/work", work.as_bytes()), Err(Refusal::Bad(_))));
        }
    }

    #[test]
    fn paths_and_methods_are_told_apart() {
        let run = Run { space: Space::Memory, page: 16, count: 240, seed: None };
        assert_eq!(call("GET", "/memory/16?x=1&count=240", b""), Ok(Call::Get(run)));
        assert_eq!(call("HEAD", "http://vole.localhost/?a", b""), Ok(Call::Status));
        assert_eq!(call("GET", "/tape/1", b""), Err(Refusal::NotFound));
        assert_eq!(call("GET", "/count", b""), Err(Refusal::WrongMethod("POST")));
        assert_eq!(call("GET", "/disk/0?count=1000000", b""), Err(Refusal::TooLarge));
    }

    proptest! {
        #[test]
        fn whatever_is_accepted_is_in_range(
            target in r"/(memory|.{0,3})/([0-9]{0,3}|[0-9]{19,21}|.)(\?count=([0-9]{0,3}|[0-9]{20}))?",
            work in r#"\{"read":\[\{"space":"memory","page":[0-9]{1,3},"count":([0-9]{1,20}|.)\}.?\]\}"#,
        ) {
            let runs = match (call("GET", &target, b""), call("POST", "/work", work.as_bytes())) {
                (Ok(Call::Get(run)), _) => vec![run],
                (_, Ok(Call::Work { read, .. })) => read,
                _ => vec![],
            };
            for run in runs {
                prop_assert!(run.page >= 16 && u128::from(run.page) + u128::from(run.count) <= 256);
            }
        }
    }
}

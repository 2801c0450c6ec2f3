//! Downloads an image from an OCI registry. Nothing is unpacked here.

mod digest;
mod proxy;
mod retries;
mod session;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use oci_client::Reference;
use oci_client::manifest::{self, ImageIndexEntry, OciDescriptor, OciImageManifest};
use oci_spec::image::{Arch, Os};
use roost_types::Code;
use serde::Deserialize;
use tokio::fs::File;
use tokio::io::{AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::time::{Instant, timeout, timeout_at};

use self::proxy::Proxy;
pub use self::proxy::{Rules, allowed_registry};
use self::retries::{Passing, broken, pause_asked_by, retried};
use self::session::{Session, whole};
use crate::oci::{CONFIGURATION, can_run, is_baseline};
use crate::records::log::plain;
use crate::tuning::{
    LAYERS_AT_ONCE, MANIFEST_TIMEOUT, MAX_LAYERS, MAX_LINE_BYTES, MAX_SOURCE_BYTES, MAX_TEXT_BYTES,
    READ_BYTES, SLOWEST_DOWNLOAD_BYTES_PER_S, STALL_TIMEOUT,
};

const MANIFEST_TYPES: [&str; 4] = [
    manifest::OCI_IMAGE_INDEX_MEDIA_TYPE,
    manifest::OCI_IMAGE_MEDIA_TYPE,
    manifest::IMAGE_MANIFEST_LIST_MEDIA_TYPE,
    manifest::IMAGE_MANIFEST_MEDIA_TYPE,
];
/// An index may lead to another.
const MAX_INDEX_DEPTH: usize = 2;
const USER_AGENT: &str = concat!("roost/", env!("CARGO_PKG_VERSION"));
const STALLED: &str = "the server has stalled";

/// A password, and the one registry that it may be sent to. It is neither `Debug` nor `Serialize`.
#[derive(Clone)]
pub struct Login {
    pub(crate) registry: String,
    pub(crate) user: String,
    pub(crate) password: String,
}

/// Reads a reference as Docker does.
pub fn parse(text: &str) -> roost_types::Result<Reference> {
    let refuse = |why: &dyn std::fmt::Display| {
        Code::Unprocessable.because(format!("{:?} is no OCI reference: {why}", plain(text, 200)))
    };
    let text = Some(text).filter(|it| it.len() <= MAX_LINE_BYTES && it.is_ascii());
    text.ok_or_else(|| refuse(&"it is too long, or not ASCII"))?.parse().map_err(|it| refuse(&it))
}

/// One image of a registry, whose manifest has been read.
pub struct Pull {
    session: Session,
    /// The digest of its manifest.
    pub digest: String,
    configuration: OciDescriptor,
    /// From the lowest up.
    pub layers: Vec<OciDescriptor>,
}

/// As much of a manifest as tells an index from an image.
#[derive(Deserialize)]
struct MaybeIndex {
    manifests: Option<Vec<ImageIndexEntry>>,
}

/// A manifest that is still to be read.
struct Lead {
    /// None for the one that the reference's tag names.
    digest: Option<String>,
    /// How many indexes have led to it.
    depth: usize,
    /// If not, only its configuration tells whether it is the image that is wanted.
    is_certain: bool,
}

/// As much of an image's configuration as the host's own process reads.
#[derive(Deserialize)]
struct Platform {
    os: Os,
    architecture: Arch,
}

impl Pull {
    /// Finds the image for linux/amd64 that `text` refers to.
    pub async fn begin(rules: &Rules, text: &str, login: Option<&Login>) -> anyhow::Result<Self> {
        let reference = parse(text)?;
        let mut session = Session::new(rules, &reference, login).await?;
        let found = async {
            session.open(rules.allows_plain(reference.registry())).await?;
            session.retried(|| find_manifest(&session, &reference)).await
        };
        let (manifest, digest) = timeout(MANIFEST_TIMEOUT, found).await.ok().context(STALLED)??;
        let pull =
            Self { session, digest, configuration: manifest.config, layers: manifest.layers };
        ensure!(pull.layers.len() <= MAX_LAYERS, "it has over {MAX_LAYERS} layers");
        let most_gib = MAX_SOURCE_BYTES >> 30;
        ensure!(pull.bytes() <= MAX_SOURCE_BYTES, "it is too large: the limit is {most_gib} GiB");
        Ok(pull)
    }

    /// The size of its layers, as they are sent.
    pub fn bytes(&self) -> u64 {
        self.layers.iter().fold(0, |sum, layer| sum.saturating_add(layer.size as u64))
    }

    /// Fills `directory` with its configuration, and its layers by their numbers.
    pub async fn download(&self, directory: &Path, say: impl Fn(String)) -> anyhow::Result<()> {
        ensure!(self.configuration.size as u64 <= MAX_TEXT_BYTES, "its configuration is too long");
        tokio::fs::create_dir(directory).await?;
        let configuration = directory.join(CONFIGURATION);
        self.blob(&self.configuration, &configuration).await.context("its configuration")?;
        let platform = serde_json::from_slice(&tokio::fs::read(configuration).await?);
        let Platform { os, architecture } = platform.context("it is not a container image")?;
        let mut others = BTreeSet::new();
        if !can_run(&os, &architecture, &mut others) {
            bail!(for_others(others));
        }
        let count = self.layers.len();
        let download = async |index: usize| {
            let (layer, which) = (&self.layers[index], format!("layer {} of {count}", index + 1));
            self.blob(layer, &directory.join(index.to_string())).await.context(which.clone())?;
            say(format!("Downloaded {which}, {}", indicatif::HumanBytes(layer.size as u64)));
            Ok(())
        };
        let downloads = Vec::from_iter((0..count).map(download));
        stream::iter(downloads).buffer_unordered(LAYERS_AT_ONCE).try_collect().await
    }

    /// A descriptor's `urls` are not followed.
    async fn blob(&self, blob: &OciDescriptor, to: &Path) -> anyhow::Result<()> {
        let download = || async {
            let mut check = digest::Check::against(&blob.digest)?;
            let answer = self.session.get(&format!("blobs/{}", blob.digest), &["*/*"]).await?;
            let body = answer.bytes_stream().map_err(broken).inspect_ok(|it| check.update(it));
            let bytes = save(body, blob.size as u64, File::create(to).await?).await?;
            match check.finish() {
                Err(_) if bytes < blob.size as u64 => {
                    bail!(Passing(anyhow!("it was cut short"), None))
                }
                checked => checked,
            }
        };
        self.session.retried(download).await
    }
}

fn for_others(platforms: BTreeSet<String>) -> String {
    let platforms = Vec::from_iter(platforms.into_iter().filter(|it| it != "unknown/unknown"));
    match platforms.join(", ") {
        none if none.is_empty() => "it holds no image".into(),
        platforms => format!("it is for {}, not linux/amd64", plain(&platforms, MAX_LINE_BYTES)),
    }
}

fn client(proxy: &Proxy) -> reqwest::Result<reqwest::Client> {
    let client = reqwest::Client::builder().proxy(reqwest::Proxy::all(&proxy.url)?);
    client.read_timeout(STALL_TIMEOUT).user_agent(USER_AGENT).build()
}

/// The manifest of the image for linux/amd64, and its digest.
async fn find_manifest(
    session: &Session,
    reference: &Reference,
) -> anyhow::Result<(OciImageManifest, String)> {
    const MALFORMED: &str = "its manifest is malformed";
    let first = Lead { digest: reference.digest().map(String::from), depth: 0, is_certain: true };
    let (mut leads, mut others) = (vec![first], BTreeSet::new());
    while let Some(Lead { digest: wanted, depth, is_certain }) = leads.pop() {
        ensure!(depth <= MAX_INDEX_DEPTH, "its indexes lead to no image");
        let check = wanted.as_deref().map(digest::Check::against).transpose()?;
        let name = wanted.as_deref().or(reference.tag()).unwrap_or("latest");
        let answer = session.get(&format!("manifests/{name}"), &MANIFEST_TYPES).await?;
        let stated = answer.headers().get("docker-content-digest");
        let check = check.or_else(|| digest::Check::against(stated?.to_str().ok()?).ok());
        let json = whole(answer, MAX_TEXT_BYTES).await?;
        if let Some(mut check) = check {
            check.update(&json);
            check.finish()?;
        }
        let MaybeIndex { manifests } = serde_json::from_slice(&json).ok().context(MALFORMED)?;
        if let Some(entries) = manifests {
            let lead = |entry: ImageIndexEntry| Lead {
                is_certain: entry.platform.is_some(),
                digest: Some(entry.digest),
                depth: depth + 1,
            };
            leads.extend(candidates(entries, &mut others).into_iter().rev().map(lead));
            continue;
        }
        let manifest: OciImageManifest = serde_json::from_slice(&json).ok().context(MALFORMED)?;
        if is_certain || is_for_machines(session, &manifest.config, &mut others).await? {
            return Ok((manifest, digest::of(&json)));
        }
    }
    bail!(for_others(others))
}

/// The entries that may lead to an image that a machine can run, with the best first.
fn candidates(
    mut entries: Vec<ImageIndexEntry>,
    others: &mut BTreeSet<String>,
) -> Vec<ImageIndexEntry> {
    entries.retain(|entry| {
        entry.platform.as_ref().is_none_or(|it| can_run(&it.os, &it.architecture, others))
    });
    entries.sort_by_key(|entry| match &entry.platform {
        Some(platform) if is_baseline(platform.variant.as_deref()) => 0,
        Some(_) => 1,
        None => 2,
    });
    entries
}

/// Whether the image with this `configuration` is for linux/amd64.
async fn is_for_machines(
    session: &Session,
    configuration: &OciDescriptor,
    others: &mut BTreeSet<String>,
) -> anyhow::Result<bool> {
    let mut check = digest::Check::against(&configuration.digest)?;
    let answer = session.get(&format!("blobs/{}", configuration.digest), &["*/*"]).await?;
    let json = whole(answer, MAX_TEXT_BYTES).await?;
    check.update(&json);
    check.finish()?;
    let platform = serde_json::from_slice::<Platform>(&json);
    Ok(platform.is_ok_and(|it| can_run(&it.os, &it.architecture, others)))
}

/// Downloads any URL under the same rules.
pub async fn fetch(rules: &Rules, url: &str, max_bytes: u64, to: &Path) -> anyhow::Result<()> {
    let proxy = Proxy::start(rules.clone()).await?;
    let client = client(&proxy)?;
    let download = || async {
        let answer = client.get(url).send().await.map_err(broken)?;
        let (refusal, pause) =
            (anyhow!("the server answers {}", answer.status()), pause_asked_by(&answer));
        ensure!(pause.is_none(), Passing(refusal, pause));
        ensure!(answer.status().is_success(), refusal);
        let date = answer.headers().get(http::header::LAST_MODIFIED);
        let date = date.and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
        let mut file = File::create(to).await?;
        save(answer.bytes_stream().map_err(broken), max_bytes, &mut file).await?;
        if let Some(date) = date {
            file.into_std().await.set_modified(date)?;
        }
        Ok(())
    };
    retried(&proxy, download).await
}

/// Returns the length of `body`.
async fn save(
    mut body: impl Stream<Item = anyhow::Result<Bytes>> + Unpin,
    max_bytes: u64,
    to: impl AsyncWrite + Unpin,
) -> anyhow::Result<u64> {
    let (mut to, began, mut bytes) =
        (BufWriter::with_capacity(READ_BYTES as usize, to), Instant::now(), 0);
    loop {
        let allowed = MANIFEST_TIMEOUT + Duration::from_secs(bytes / SLOWEST_DOWNLOAD_BYTES_PER_S);
        let piece = timeout_at(began + allowed, body.try_next()).await.ok().context(STALLED)?;
        let Some(piece) = piece? else { return Ok(to.flush().await.map(|()| bytes)?) };
        bytes += piece.len() as u64;
        ensure!(bytes <= max_bytes, "it is longer than {max_bytes} bytes");
        to.write_all(&piece).await.context("cannot keep it on the host's disk")?;
    }
}

//! Finds the image in an OCI archive, or in the output of `docker save`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufReader, Read};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use oci_spec::image::{Arch, Descriptor, ImageIndex, ImageManifest, MediaType, Os};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::Configuration;
use super::streams::{Allowance, Checked, Extent, Spool};
use crate::tuning::{MAX_ARCHIVE_MEMBERS, MAX_IMAGE_PATH_BYTES, MAX_TEXT_BYTES};
use roost_agent::archive::members::{BLOCK_BYTES, Members};

const DOCKER_MANIFEST: &str = "manifest.json";
const OCI_MARKER: &str = "oci-layout";
const OCI_INDEX: &str = "index.json";
const DOCKER_INDEX_TYPE: &str = "application/vnd.docker.distribution.manifest.list.v2+json";
const DOCKER_CONFIG_TYPE: &str = "application/vnd.docker.container.image.v1+json";

/// The files of an archive. They come in any order, so all are kept before any is understood.
pub struct Archive {
    spool: Spool,
    files: BTreeMap<String, Extent>,
    /// `docker save` writes a layer that occurs twice as a link.
    links: BTreeMap<String, String>,
}

pub struct Image {
    pub configuration: Configuration,
    /// Their names in the archive, from the lowest up.
    pub layers: Vec<String>,
}

/// The names of one image's files, as Docker's `manifest.json` lists them.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    config: String,
    layers: Option<Vec<String>>,
}

impl Archive {
    /// Returns nothing if `input` is not an image's archive, and so may be a filesystem.
    pub fn read(input: impl Read, disk_bytes: u64, scratch: &Path) -> anyhow::Result<Option<Self>> {
        let (files, links) = Default::default();
        let mut archive = Self { spool: Spool::new(scratch)?, files, links };
        let mut has_blobs = false;
        let is_the_hosts = |error: &anyhow::Error| {
            error.downcast_ref().and_then(std::io::Error::raw_os_error).is_some()
        };
        match archive.fill(input, Allowance::for_disk(disk_bytes), &mut has_blobs) {
            Err(error) if has_blobs || is_the_hosts(&error) => Err(error),
            // What is wrong with a filesystem is for `tar` to say.
            Err(_) | Ok(false) => Ok(None),
            Ok(true) => Ok(Some(archive)),
        }
    }

    /// Says whether `input` is an image's archive.
    fn fill(
        &mut self,
        input: impl Read,
        mut allowance: Allowance,
        has_blobs: &mut bool,
    ) -> anyhow::Result<bool> {
        let mut members = Members::new(input);
        while let Some(member) = members.advance()? {
            let longest = member.path.len().max(member.target.len());
            ensure!(longest <= MAX_IMAGE_PATH_BYTES, "a name is too long");
            let [name, target] =
                [&member.path, &member.target].map(|it| String::from_utf8_lossy(it));
            let (name, kind) = (normal(&name), member.header.entry_type());
            let top = name.split('/').next().unwrap_or_default();
            // A filesystem needs `/bin/sh`, and may well have a `manifest.json` too.
            if matches!(top, "bin" | "usr") {
                return Ok(false);
            }
            *has_blobs |= top == "blobs" || digest_in(top).is_some();
            allowance.spend(member.size.saturating_add(BLOCK_BYTES))?;
            if kind.is_file() {
                self.files.insert(name, self.spool.keep(&mut members)?);
            } else if kind.is_symlink() {
                self.links.insert(name.clone(), normal(&format!("{name}/../{target}")));
            } else if kind.is_hard_link() {
                self.links.insert(name, normal(&target));
            }
            let count = self.files.len() + self.links.len();
            ensure!(count <= MAX_ARCHIVE_MEMBERS, "it has over {MAX_ARCHIVE_MEMBERS} members");
        }
        let is_image = self.has(DOCKER_MANIFEST) || self.has(OCI_MARKER);
        ensure!(is_image, "it has layers, but neither {DOCKER_MANIFEST} nor {OCI_MARKER}");
        Ok(true)
    }

    fn has(&self, name: &str) -> bool {
        self.files.contains_key(name)
    }

    fn find(&self, name: &str) -> anyhow::Result<Extent> {
        let name = normal(name);
        let extent = self.files.get(self.links.get(&name).unwrap_or(&name));
        extent.copied().with_context(|| format!("{name:?} is missing from the archive"))
    }

    /// Opens a file. One that is named by its digest is checked first.
    pub fn open(&self, name: &str) -> anyhow::Result<impl Read + use<'_>> {
        let extent = self.find(name)?;
        if let Some(digest) = digest_in(&normal(name)) {
            Checked::new(self.spool.open(extent), &digest)?.finish()?;
        }
        Ok(self.spool.open(extent))
    }

    fn json<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<T> {
        ensure!(self.find(name)?.length <= MAX_TEXT_BYTES, "{name:?} is too long");
        serde_json::from_reader(BufReader::new(self.open(name)?))
            .with_context(|| format!("{name:?} is malformed"))
    }

    /// The one image for linux/amd64. It may be listed under several tags.
    pub fn choose_image(&self) -> anyhow::Result<Image> {
        let mut others = BTreeSet::new();
        let mut images = Vec::new();
        if self.has(DOCKER_MANIFEST) {
            images = self.runnable(self.json(DOCKER_MANIFEST)?, &mut others)?;
        }
        // Where there are both, Docker's list has only the platform of the computer that saved it.
        if images.is_empty() && self.has(OCI_MARKER) {
            images = self.runnable(self.indexed(&mut others)?, &mut others)?;
        }
        let is_baseline = |it: &Image| is_baseline(it.configuration.variant.as_deref());
        if images.iter().any(is_baseline) {
            images.retain(is_baseline);
        }
        let count = images.len();
        ensure!(count <= 1, "it holds {count} images for linux/amd64; save only the one you want");
        match (images.pop(), Vec::from_iter(others).join(", ")) {
            (Some(image), _) => Ok(image),
            (None, others) if others.is_empty() => bail!("it holds no image"),
            (None, others) => bail!("it is for {}, not linux/amd64", others.escape_debug()),
        }
    }

    /// The distinct images that a machine can run. The platforms of the rest go into `others`.
    fn runnable(
        &self,
        listed: Vec<Listed>,
        others: &mut BTreeSet<String>,
    ) -> anyhow::Result<Vec<Image>> {
        let mut images = Vec::new();
        for (config, layers) in
            BTreeMap::from_iter(listed.into_iter().map(|it| (it.config, it.layers)))
        {
            let configuration: Configuration = self.json(&config)?;
            if can_run(&configuration.os, &configuration.architecture, others) {
                images.push(Image { configuration, layers: layers.unwrap_or_default() });
            }
        }
        Ok(images)
    }

    /// The images that the OCI index leads to. Those that it marks as for `others` may be absent.
    fn indexed(&self, others: &mut BTreeSet<String>) -> anyhow::Result<Vec<Listed>> {
        let mut waiting = self.json::<ImageIndex>(OCI_INDEX)?.manifests().clone();
        let (mut seen, mut listed) = (BTreeSet::new(), Vec::new());
        while let Some(descriptor) = waiting.pop() {
            ensure!(waiting.len() <= MAX_ARCHIVE_MEMBERS, "its index is too long");
            let (name, platform) = (blob_name(&descriptor), descriptor.platform().as_ref());
            if platform.is_some_and(|it| !can_run(it.os(), it.architecture(), others))
                || !seen.insert(name.clone())
            {
                continue;
            }
            if has_type(&descriptor, &MediaType::ImageIndex, DOCKER_INDEX_TYPE) {
                waiting.extend_from_slice(self.json::<ImageIndex>(&name)?.manifests());
                continue;
            }
            let manifest: ImageManifest = self.json(&name)?;
            // Signatures and other artifacts have manifests too.
            if has_type(manifest.config(), &MediaType::ImageConfig, DOCKER_CONFIG_TYPE) {
                let layers = Some(manifest.layers().iter().map(blob_name).collect());
                listed.push(Listed { config: blob_name(manifest.config()), layers });
            }
        }
        Ok(listed)
    }
}

/// An index may add builds for newer processors, which a guest's need not be.
pub fn is_baseline(variant: Option<&str>) -> bool {
    matches!(variant, None | Some("" | "v1"))
}

/// Whether a machine can run this platform. If not, it is added to `others`.
pub fn can_run(os: &Os, architecture: &Arch, others: &mut BTreeSet<String>) -> bool {
    let can_run = (os, architecture) == (&Os::Linux, &Arch::Amd64);
    if !can_run {
        others.insert(format!("{os}/{architecture}"));
    }
    can_run
}

fn has_type(descriptor: &Descriptor, oci: &MediaType, docker: &str) -> bool {
    [oci, &MediaType::from(docker)].contains(&descriptor.media_type())
}

fn blob_name(descriptor: &Descriptor) -> String {
    format!("blobs/{}/{}", descriptor.digest().algorithm(), descriptor.digest().digest())
}

/// The digest that a file's name states: `blobs/sha256/HEX`, `sha256:HEX` or `HEX.json`.
fn digest_in(name: &str) -> Option<String> {
    if let Some(blob) = name.strip_prefix("blobs/") {
        return Some(blob.replacen('/', ":", 1));
    }
    let digits = name.strip_prefix("sha256:").or(name.strip_suffix(".json"))?;
    let is_hash = digits.len() == 64 && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_hash.then(|| format!("sha256:{digits}"))
}

/// A member's name without `.` and `..`. It is only ever a key.
fn normal(name: &str) -> String {
    let mut parts = Vec::new();
    for part in name.split('/') {
        match part {
            "" | "." => {}
            ".." => drop(parts.pop()),
            part => parts.push(part),
        }
    }
    parts.join("/")
}

//! Turns a container image into one tar file of a root filesystem.
//!
//! [`archive`] finds an image in what `docker save` or an OCI tool wrote. [`layers`] applies its
//! layers to a tree in memory, wherever they come from. No name in an image ever becomes a path on
//! this computer: all data goes into unnamed scratch files.

mod archive;
mod layers;
mod signals;
mod streams;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use oci_spec::image::{Arch, Config, Os, RootFs};
use roost_init::accounts::Accounts;
use roost_init::defaults::Defaults;
use serde::Deserialize;

use self::archive::Archive;
pub use self::archive::{can_run, is_baseline};
use self::layers::Layers;
pub use self::signals::signal_number;
pub use self::streams::{Allowance, Limited};

/// The name of an image's configuration among its downloaded layers.
pub const CONFIGURATION: &str = "configuration.json";

/// As much of an image's configuration as Roost uses.
#[derive(Deserialize)]
pub struct Configuration {
    os: Os,
    architecture: Arch,
    variant: Option<String>,
    rootfs: RootFs,
    config: Option<Settings>,
}

/// OCI's settings, and those that only Docker writes.
#[derive(Clone, Default, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Settings {
    #[serde(flatten)]
    config: Config,
    shell: Option<Vec<String>>,
    on_build: Option<Vec<String>>,
}

/// If the uncompressed tar file `input` holds a container image, writes its files to `output` and
/// returns its settings. They must fit a disk of `disk_bytes`. This blocks.
pub fn flatten(
    input: impl Read,
    output: impl Write,
    disk_bytes: u64,
    scratch: &Path,
) -> anyhow::Result<Option<Defaults>> {
    let Some(archive) = Archive::read(input, disk_bytes, scratch)? else { return Ok(None) };
    let image = archive.choose_image()?;
    let layers = image.layers.iter().map(|name| archive.open(name));
    merge(&image.configuration, layers, output, disk_bytes, scratch).map(Some)
}

/// The same for a `directory` that holds an image's [`CONFIGURATION`], and its layers by number.
pub fn flatten_layers(
    directory: &Path,
    output: impl Write,
    disk_bytes: u64,
    scratch: &Path,
) -> anyhow::Result<Defaults> {
    let configuration = serde_json::from_slice(&fs::read(directory.join(CONFIGURATION))?)?;
    let take = |number: usize| {
        let path = directory.join(number.to_string());
        let layer = File::open(&path)?;
        Ok(fs::remove_file(path).map(|()| layer)?)
    };
    let layers = (0..fs::read_dir(directory)?.count() - 1).map(take);
    merge(&configuration, layers, output, disk_bytes, scratch)
}

fn merge(
    configuration: &Configuration,
    each: impl ExactSizeIterator<Item = anyhow::Result<impl Read>>,
    output: impl Write,
    disk_bytes: u64,
    scratch: &Path,
) -> anyhow::Result<Defaults> {
    let digests = configuration.rootfs.diff_ids();
    let (count, listed) = (each.len(), digests.len());
    ensure!(count == listed, "it has {count} layer(s), but its configuration lists {listed}");
    let mut layers = Layers::new(disk_bytes, scratch)?;
    for (index, (layer, digest)) in each.zip(digests).enumerate() {
        let applied = layer.and_then(|layer| layers.apply(layer, digest));
        applied.with_context(|| format!("layer {} of {count}", index + 1))?;
    }

    let defaults = defaults(configuration.config.clone().unwrap_or_default())?;
    if let Some(user) = &defaults.user {
        let (passwd, group) = (layers.text("etc/passwd")?, layers.text("etc/group")?);
        let accounts = Accounts::new(passwd, group, Some(user.clone()));
        ensure!(accounts.user(None).is_some(), "its USER, {user:?}, is not among its accounts");
    }
    layers.write(output)?;
    Ok(defaults)
}

/// As in Docker, an entrypoint of one empty word is none.
pub fn entrypoint(words: Vec<String>) -> Vec<String> {
    if words == [""] { Vec::new() } else { words }
}

fn defaults(Settings { config, shell, on_build }: Settings) -> anyhow::Result<Defaults> {
    let given = |text: &Option<String>| text.clone().filter(|text| !text.is_empty());
    let variables = config.env().iter().flatten();
    let mut texts = variables.clone().chain(config.working_dir()).chain(config.user());
    ensure!(!texts.any(|text| text.contains('\0')), "its ENV, WORKDIR or USER has a zero byte");
    // A name with no value stands for a variable that is not set.
    let pairs = variables.filter_map(|variable| variable.split_once('='));
    Ok(Defaults {
        environment: pairs.map(|(name, value)| (name.into(), value.into())).collect(),
        directory: given(config.working_dir()).map(|path| Path::new("/").join(path)),
        user: given(config.user()),
        entrypoint: entrypoint(config.entrypoint().clone().unwrap_or_default()),
        command: config.cmd().clone().unwrap_or_default(),
        shell: shell.unwrap_or_default(),
        has_triggers: on_build.is_some_and(|it| !it.is_empty()),
        volumes: config.volumes().iter().flatten().cloned().collect(),
        stop_signal: config.stop_signal().as_deref().and_then(signal_number),
    })
}

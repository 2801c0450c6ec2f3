//! The options of `RUN --mount`.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::Serialize;

use super::UNKNOWN;
use super::context::normal;

/// A directory that covers `target` while a step runs, and is not in the image.
#[derive(Debug, PartialEq, Serialize)]
pub struct CacheMount {
    pub target: String,
    /// Steps that agree on this, and on the owner and the mode, find each other's files.
    id: String,
    source: String,
    owner: (u32, u32),
    mode: u32,
    is_read_only: bool,
}

impl CacheMount {
    /// Refuses a mount of any other type. A value that is not known yet is let through.
    pub fn parse(options: &str) -> anyhow::Result<Self> {
        let (target, id, source, owner, is_read_only) = Default::default();
        let mut mount = Self { target, id, source, owner, mode: 0o755, is_read_only };
        let options = options.split(',').map(|it| it.split_once('=').unwrap_or((it, "true")));
        let options = Vec::from_iter(options.map(|(key, value)| (key.to_lowercase(), value)));
        let kind = options.iter().rfind(|it| it.0 == "type").map_or("bind", |it| it.1);
        ensure!(kind == "cache", "Roost does not support RUN --mount=type={kind}");
        for (key, value) in options {
            let unfit = || format!("a cache cannot have {key}={value}");
            let number = |radix| u32::from_str_radix(value, radix).ok().with_context(unfit);
            let is_true = || match &*value.to_lowercase() {
                "true" | "t" | "1" => Ok(true),
                "false" | "f" | "0" => Ok(false),
                _ => bail!(unfit()),
            };
            match &*key {
                "target" | "dst" | "destination" => mount.target = value.into(),
                "from" => bail!("Roost does not support a cache that begins with a stage's files"),
                _ if value.contains(UNKNOWN) => {}
                "type" => {}
                "id" => mount.id = value.into(),
                "source" | "src" => mount.source = value.into(),
                // A cache is one build's, whose steps run one at a time.
                "sharing" if matches!(value, "shared" | "private" | "locked") => {}
                "uid" => mount.owner.0 = number(10)?,
                "gid" => mount.owner.1 = number(10)?,
                "mode" => mount.mode = number(8)? & 0o7777,
                "ro" | "readonly" => mount.is_read_only = is_true()?,
                "rw" | "readwrite" => mount.is_read_only = !is_true()?,
                _ => bail!(unfit()),
            }
        }
        ensure!(!mount.target.is_empty(), "a mount needs a target");
        if mount.id.is_empty() {
            mount.id = Path::new("/").join(normal(mount.target.as_ref())).display().to_string();
        }
        Ok(mount)
    }

    /// The arguments of `mount_cache` in `steps.sh`.
    pub fn arguments(&self) -> [String; 5] {
        let Self { target, id, source, owner: (uid, gid), mode, is_read_only } = self;
        let name = blake3::hash(format!("{:?}", (id, source, uid, gid, mode)).as_bytes());
        let access = if *is_read_only { "ro" } else { "rw" };
        [
            name.to_string(),
            target.clone(),
            format!("{uid}:{gid}"),
            format!("{mode:o}"),
            access.into(),
        ]
    }
}

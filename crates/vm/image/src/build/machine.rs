//! The guest in which a stage's steps run. It belongs to its build alone: it has no name, no address
//! and no slot, and its root disk is saved as a hidden image after each step.

use std::fs::File;
use std::io::Cursor;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use bytes::Bytes;
use roost_init::defaults::Defaults;
use roost_types::Pairs;
use serde::Serialize;
use tar::EntryType;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_util::io::StreamReader;

use super::Build;
use super::agent::Agent;
use super::stage::Point;
use crate::builder::{Network, RootDisk};
use crate::dockerfile::CacheMount;
use crate::dockerfile::context::{header, normal};
use crate::records::steps::Key;
use crate::records::uploads::Upload;
use crate::tuning::{MAX_SETTINGS_BYTES, MIN_STEPS_MEMORY_MIB, READ_BYTES};
use crate::workshop::Stored;
use roost_agent::archive::members::BLOCK_BYTES;

/// Where a guest takes or gives the files of a copy. The agent would encode them as text.
const FILES_PORT: u16 = 1022;

/// What a step does to a root disk, with its variables filled in. Its JSON is hashed for the cache.
#[derive(Serialize)]
pub enum Action {
    /// Nothing, but for finding out what the disk's commands get.
    ReadDefaults,
    Run {
        words: Vec<String>,
        arguments: Pairs,
        defaults: Defaults,
        mounts: Vec<CacheMount>,
    },
    MakeDirectory {
        path: String,
        owner: String,
    },
    /// Makes a working directory, and finds out where it is: only the disk knows a user's home.
    EnterFromHome {
        user: String,
        path: String,
    },
    /// One of the functions in `steps.sh`.
    Own {
        function: &'static str,
        arguments: Vec<String>,
    },
    Copy {
        /// It stands for `files`.
        identity: Key,
        #[serde(skip)]
        files: Incoming,
        placement: Placement,
    },
    /// Leaves no data of cache mounts, or of files that steps have removed. It ends the guest.
    Wipe,
}

/// The files of a copy.
pub enum Incoming {
    Upload(Upload),
    /// What matches these patterns there.
    Stage(Box<Point>, Vec<String>),
    /// One file, with its name.
    Text(String, String),
    File(String, File),
}

/// The arguments of `place` in `steps.sh`.
#[derive(Serialize)]
pub struct Placement {
    pub destination: String,
    pub owner: String,
    pub mode: String,
    pub unpacks: bool,
    pub follows_links: bool,
    pub only: Option<String>,
}

/// It boots at the first step that the cache lacks.
#[derive(Default)]
pub struct Machine(Option<(Agent, Arc<RootDisk>)>);

impl Machine {
    pub fn is_running(&self) -> bool {
        self.0.is_some()
    }
}

/// They are given to a guest as one argument, which Linux limits.
pub fn json_of(defaults: &Defaults) -> anyhow::Result<String> {
    let json = serde_json::to_string(defaults)?;
    ensure!(json.len() <= MAX_SETTINGS_BYTES, "ENV and CMD may take {MAX_SETTINGS_BYTES} bytes");
    Ok(json)
}

impl Build {
    /// Does `action` to the root disk of `point`, and caches the result at `key`.
    pub(super) async fn carry_out(
        &self,
        point: &Point,
        machine: &mut Machine,
        action: &Action,
        key: Key,
    ) -> anyhow::Result<(Stored, Defaults)> {
        let mut builder = self.fork(&point.stored, point.shape, Some(key)).await?;
        let (agent, disk) = match machine.0.take() {
            Some(running) => running,
            None => {
                let network = match action {
                    Action::ReadDefaults => Network::Closed,
                    _ => Network::Open,
                };
                let guest = builder.boot_aside(MIN_STEPS_MEMORY_MIB, network).await?;
                (Agent { guest, log: self.log.clone() }, builder.disk())
            }
        };
        builder.go_on_with(disk.clone());
        let defaults = builder.during(self.act(&agent, action)).await?;
        if matches!(action, Action::Wipe) {
            builder.save_wiped_disk(&*agent.guest).await?;
        } else {
            builder.save_disk(&*agent.guest).await?;
            machine.0 = Some((agent, disk));
        }
        Ok((self.keep(builder, &defaults).await?, defaults))
    }

    async fn act(&self, agent: &Agent, action: &Action) -> anyhow::Result<Defaults> {
        match action {
            Action::ReadDefaults => {
                return Ok(serde_json::from_slice(&agent.own("show_defaults", &[]).await?)?);
            }
            Action::Run { words, arguments, defaults, mounts } => {
                let mut variables = self.recipe.proxies.clone();
                variables.extend(arguments.clone());
                variables.retain(|name, _| !defaults.environment.contains_key(name));
                agent.own("settle", &[&json_of(defaults)?]).await?;
                for mount in mounts {
                    agent
                        .own("mount_cache", &mount.arguments().each_ref().map(String::as_str))
                        .await?;
                }
                if self.recipe.stages.iter().any(|it| it.is_dockers) {
                    agent.own("watch_accounts", &[]).await?;
                }
                agent.run(words, &variables).await?;
                // If the step has removed its directory, that stays removed.
                let after = Defaults { directory: Some("/".into()), ..defaults.clone() };
                agent.own("settle", &[&json_of(&after)?]).await?;
            }
            Action::MakeDirectory { path, owner } => {
                agent.own("make_workdir", &[path, owner]).await?;
            }
            Action::EnterFromHome { user, path } => {
                let home = String::from_utf8(agent.own("home_of", &[user]).await?)?;
                let path = Path::new("/").join(normal(&Path::new(&home).join(path)));
                agent.own("make_workdir", &[&path.display().to_string(), user]).await?;
                return Ok(Defaults { directory: Some(path), ..Defaults::default() });
            }
            Action::Own { function, arguments } => {
                agent.own(function, &Vec::from_iter(arguments.iter().map(String::as_str))).await?;
            }
            Action::Wipe => drop(agent.own("drop_caches_and_freeze", &[]).await?),
            Action::Copy { files, placement, .. } => {
                self.bring(agent, files).await?;
                let Placement { destination, owner, mode, unpacks, follows_links, only } =
                    placement;
                let (unpacks, only) = (unpacks.to_string(), only.as_deref().unwrap_or_default());
                agent
                    .own(
                        "place",
                        &[destination, owner, mode, &unpacks, only, &follows_links.to_string()],
                    )
                    .await?;
            }
        }
        Ok(Defaults::default())
    }

    /// Gets `files` into the guest, which unpacks them.
    async fn bring(&self, agent: &Agent, files: &Incoming) -> anyhow::Result<()> {
        match files {
            Incoming::Upload(upload) => {
                receive(agent, StreamReader::new(self.shop.read_upload(upload)), false).await
            }
            Incoming::Text(name, text) => {
                receive(agent, tar_of(name, text.len() as u64, 0, text.as_bytes())?, false).await
            }
            Incoming::File(name, file) => {
                let data = tokio::fs::File::from_std(file.try_clone()?);
                let metadata = file.metadata()?;
                let date = metadata.modified()?.duration_since(UNIX_EPOCH)?.as_secs();
                receive(agent, tar_of(name, metadata.len(), date, data)?, true).await
            }
            Incoming::Stage(from, patterns) => {
                // This fork is never finished. It keeps that disk's packs while they are read.
                let mut source = self.fork(&from.stored, from.shape, None).await?;
                let guest = source.boot_aside(MIN_STEPS_MEMORY_MIB, Network::Closed).await?;
                let (source, port) =
                    (Agent { guest, log: self.log.clone() }, FILES_PORT.to_string());
                let arguments = Vec::from_iter([&port].into_iter().chain(patterns).map(|it| &**it));
                let relay = async {
                    let tar = source.connect(FILES_PORT).await?;
                    receive(agent, BufReader::with_capacity(READ_BYTES as usize, tar), true).await
                };
                tokio::try_join!(source.own("send", &arguments), relay).map(drop)
            }
        }
    }
}

/// A tar file of one file, in a numbered directory.
fn tar_of(
    name: &str,
    size: u64,
    unix_date: u64,
    data: impl AsyncRead,
) -> anyhow::Result<impl AsyncBufRead> {
    let mut start = tar::Builder::new(Vec::new());
    let mut header = header(EntryType::Regular, 0o644, size);
    header.set_mtime(unix_date);
    start.append_data(&mut header, format!("0/{name}"), &[][..])?;
    let start = Cursor::new(Bytes::from(start.get_ref().clone()));
    let end = tokio::io::repeat(0).take(size.wrapping_neg() % BLOCK_BYTES + 2 * BLOCK_BYTES);
    Ok(BufReader::with_capacity(READ_BYTES as usize, start.chain(data).chain(end)))
}

async fn receive(agent: &Agent, tar: impl AsyncBufRead, keeps_dates: bool) -> anyhow::Result<()> {
    let mut tar = std::pin::pin!(tar);
    let is_gzipped = tar.fill_buf().await?.starts_with(&[0x1f, 0x8b]);
    let flags = [if keeps_dates { "" } else { "m" }, if is_gzipped { "z" } else { "" }].concat();
    let send = async {
        let mut stream = agent.connect(FILES_PORT).await?;
        while let piece = tar.fill_buf().await.context("cannot read the files")?
            && !piece.is_empty()
        {
            // If the guest has given up, its own words say why.
            let Ok(written @ 1..) = stream.write(piece).await else { break };
            tar.as_mut().consume(written);
        }
        let _ = stream.shutdown().await;
        std::future::pending().await
    };
    let port = FILES_PORT.to_string();
    let arguments = [&*port, &flags];
    tokio::select! {
        received = agent.own("receive", &arguments) => received.map(drop),
        failed = send => failed,
    }
}

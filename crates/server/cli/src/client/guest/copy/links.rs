//! Links in a machine that are in the way of an upload.
//!
//! An agent follows them, as it should for a path that a user has named. They are dealt with here, and not
//! there, since a resumed guest may have an older agent.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, ensure};
use roost_agent::protocol::filesystem::{At, Entry, Found, Kind, Listing, Move, spell};
use roost_agent::protocol::{Code, Empty};

use super::super::{Agent, is_fault, printable};
use super::Copying;
use super::upload::Source;

fn is_in_the_way(link: &Path) -> String {
    let link = printable(&link.to_string_lossy());
    format!("{link} is a symbolic link in the machine; remove it, or name it as the destination")
}

impl Copying<'_> {
    /// Puts `source` in place of a link, which stays until all of a file has arrived beside it.
    pub(super) async fn replace_link(&self, source: &Source) -> anyhow::Result<()> {
        let Source { to, metadata, .. } = source;
        if metadata.is_dir() {
            // A directory cannot be renamed over a link.
            self.agent.at::<Empty>("Remove", to).await?;
            return self.send_alone(source, to).await;
        }
        let beside = to.with_file_name(format!(".roost-cp-{:016x}", rand::random::<u64>()));
        let sent = self.send_alone(source, &beside).await;
        sent.with_context(|| format!("cannot replace {}", printable(&to.to_string_lossy())))?;
        let rename = Move { source: spell(&beside).0, destination: spell(to).0 };
        let Err(error) = self.agent.in_turn::<Found>("Move", &rename).await else { return Ok(()) };
        // A try whose answer was lost may have moved it.
        if is_fault(&error, Code::NotFound)
            && self.agent.entry(to).await?.is_some_and(|it| !it.is_symlink)
        {
            return Ok(());
        }
        let _ = self.agent.at::<Empty>("Remove", &beside).await;
        Err(error)
    }
}

impl Agent<'_> {
    /// What is at `path`, if anything is.
    pub(super) async fn entry(&self, path: &Path) -> anyhow::Result<Option<Entry>> {
        match self.at::<Found>("Stat", path).await {
            Err(error) if is_fault(&error, Code::NotFound) => Ok(None),
            found => Ok(Some(found?.entry)),
        }
    }

    /// As [`Self::entry`], but a link is an error.
    pub(super) async fn entry_unless_link(&self, path: &Path) -> anyhow::Result<Option<Entry>> {
        let entry = self.entry(path).await?;
        ensure!(!entry.as_ref().is_some_and(|it| it.is_symlink), is_in_the_way(path));
        Ok(entry)
    }

    /// The mode of what `entry` leads to. A link's own allows everything.
    pub(super) async fn mode_behind(&self, entry: &Entry) -> anyhow::Result<u32> {
        let Some(target) = &entry.symlink_target else { return Ok(entry.mode) };
        // A link in /proc may lead to a file that has no name.
        Ok(self.entry(target.as_ref()).await?.map_or(entry.mode & 0o700, |it| it.mode))
    }

    /// Marks each of `sources` that is to take the place of a link under `top`. A directory never replaces
    /// a link to a directory, such as `/lib`, since that would hide all that the other holds.
    pub(super) async fn find_links(
        &self,
        top: &Path,
        sources: &mut [Source],
    ) -> anyhow::Result<()> {
        let depths = sources.iter().map(|it| it.to.components().count() - top.components().count());
        let Some(depth) = depths.max() else { return Ok(()) };
        let names = self.names_of_links(top, depth as u32).await?;
        for source in sources.iter_mut().filter(|it| !it.metadata.is_symlink()) {
            let Source { to, metadata, replaces_link, .. } = source;
            let name = to.file_name().unwrap_or_default().to_string_lossy();
            if names.as_ref().is_none_or(|names| names.contains(&*name))
                && let Some(link) = self.entry(to).await?.filter(|it| it.is_symlink)
            {
                let can_replace = match metadata.is_dir() {
                    true => link.kind != Kind::Directory,
                    // `Move` takes only paths that are text.
                    false => to.to_str().is_some(),
                };
                ensure!(can_replace, is_in_the_way(to));
                *replaces_link = true;
            }
        }
        Ok(())
    }

    /// The names that links have under `top`, if one listing can tell. It may hold too much for that.
    async fn names_of_links(
        &self,
        top: &Path,
        depth: u32,
    ) -> anyhow::Result<Option<HashSet<String>>> {
        let (path, raw) = spell(top);
        let all = At { path, raw, depth, mode: None };
        let Ok(Listing { entries }) = self.call("/filesystem.Filesystem/ListDir", &all).await
        else {
            // The agent may have counted that call, so one that succeeds takes its place.
            return self.at::<Found>("Stat", top).await.map(|_| None);
        };
        Ok(Some(entries.into_iter().filter(|it| it.is_symlink).map(|it| it.name).collect()))
    }
}

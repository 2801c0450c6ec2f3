//! Links in a machine that are in the way of an upload.
//!
//! An agent follows them, as it should for a path that a user has named. They are dealt with here, and not
//! there, since a machine keeps the agent of its image.

use std::collections::HashSet;
use std::path::Path;

use anyhow::ensure;
use roost_agent::protocol::filesystem::{At, Entry, Found, Kind, Listing, spell};
use roost_agent::protocol::{Code, Empty};

use super::super::{Agent, is_fault, printable};
use super::upload::Source;

pub fn is_in_the_way(link: &Path) -> String {
    let link = printable(&link.to_string_lossy());
    format!("{link} is a symbolic link in the machine; remove it, or name it as the destination")
}

impl Agent<'_> {
    /// What is at `path`, if anything is.
    pub(super) async fn entry(&self, path: &Path) -> anyhow::Result<Option<Entry>> {
        match self.at::<Found>("Stat", path).await {
            Err(error) if is_fault(&error, Code::NotFound) => Ok(None),
            found => Ok(Some(found?.entry)),
        }
    }

    /// The mode of what `entry` leads to. A link's own allows everything.
    pub(super) async fn mode_behind(&self, entry: &Entry) -> anyhow::Result<u32> {
        let Some(target) = &entry.symlink_target else { return Ok(entry.mode) };
        // A link in /proc may lead to a file that has no name.
        Ok(self.entry(target.as_ref()).await?.map_or(entry.mode & 0o700, |it| it.mode))
    }

    /// Removes each link under `top` whose place one of `sources` is to take. A directory never replaces
    /// a link to a directory, such as `/lib`, since that would hide all that the other holds.
    pub(super) async fn remove_links(&self, top: &Path, sources: &[Source]) -> anyhow::Result<()> {
        let depths = sources.iter().map(|it| it.to.components().count() - top.components().count());
        let Some(depth) = depths.max() else { return Ok(()) };
        let (names, mut links) = (self.names_of_links(top, depth as u32).await?, Vec::new());
        for Source { to, metadata, .. } in sources.iter().filter(|it| !it.metadata.is_symlink()) {
            let name = to.file_name().unwrap_or_default().to_string_lossy();
            if names.as_ref().is_none_or(|names| names.contains(&*name))
                && let Some(link) = self.entry(to).await?.filter(|it| it.is_symlink)
            {
                ensure!(!metadata.is_dir() || link.kind != Kind::Directory, is_in_the_way(to));
                links.push(to);
            }
        }
        for link in links {
            self.at::<Empty>("Remove", link).await?;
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

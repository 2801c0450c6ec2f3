//! Reads and writes a machine's files.

use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http::Method;
use http::header::CONTENT_TYPE;
use roost_agent::protocol::filesystem::{
    Entry, Found, Transfer, lets_anybody_plant, names_directory,
};
use roost_agent::protocol::process::Program;
use roost_agent::protocol::{Code, RpcError, parse};
use roost_types::Name;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use crate::client::{Client, whole};
use crate::command::{Command, SCRIPT_TIMEOUT};

pub struct Files<'a> {
    pub client: &'a Client,
    pub machine: &'a Name,
    /// Whose home a relative path starts from, and who owns a new file.
    pub user: Option<&'a str>,
}

impl Files<'_> {
    pub async fn read(&self, path: &str) -> anyhow::Result<Bytes> {
        let request = self.client.to_agent(self.machine, None).uri(self.url_of(path)?);
        whole(self.client.send(request, "").await?.into_body()).await
    }

    /// A file that is there keeps its owner, its group and its mode, unless any account could have made it.
    pub async fn write(&self, path: &str, bytes: Vec<u8>) -> anyhow::Result<()> {
        // An older agent would make a file of that name.
        ensure!(!names_directory(path.as_ref()), "path must name a file, and not a directory");
        let path = &self.as_it_is_read(path).await?;
        let old = self.behind(path).await?;
        let written = self.post(&self.url_of(path)?, "application/octet-stream", bytes).await?;
        let is_kept = parse::<Value>(&written)?[0]["keptOwner"] == true;
        match old.filter(|_| !is_kept) {
            Some(old) => {
                self.give_back(old).await.context("it was written, but may have a new owner")
            }
            None => Ok(()),
        }
    }

    /// The agent would take a relative path to the home of `user`, where [`Self::read`] does not look.
    async fn as_it_is_read(&self, path: &str) -> anyhow::Result<String> {
        if self.user.is_none() || path.starts_with('/') {
            return Ok(path.into());
        }
        let home = Files { user: None, ..*self }.entry(".").await?;
        let home = home.context("there is no home directory, so give the whole path")?;
        let path = Path::new(path).strip_prefix("~").unwrap_or(path.as_ref());
        Ok(Path::new(&home.path).join(path).display().to_string())
    }

    /// An older agent gives a file to the call's user, whatever it is asked.
    async fn give_back(&self, Entry { path, owner, group, .. }: Entry) -> anyhow::Result<()> {
        let Some(new) = self.entry(&path).await? else { return Ok(()) };
        let stays = match new.owner == owner {
            true => new.group == group,
            false => owner != "root" && self.may_be_planted(path.as_ref(), &owner).await?,
        };
        if stays {
            return Ok(());
        }
        let (args, cwd) = (vec!["-h".into(), format!("{owner}:{group}"), path], Some("/".into()));
        let envs = [("PATH".into(), "/usr/bin:/bin".into())].into();
        let chown = Command::new(self.client, self.machine, Some("root"), CancellationToken::new());
        let ran =
            chown.run(Program { cmd: "chown".into(), args, envs, cwd }, SCRIPT_TIMEOUT).await?;
        ensure!(ran["exit_code"] == 0, "chown has failed: {}", ran["stderr"]);
        Ok(())
    }

    async fn may_be_planted(&self, file: &Path, owner: &str) -> anyhow::Result<bool> {
        let parent = file.parent().unwrap_or(file);
        for directory in parent.ancestors() {
            let entry = self.behind(&directory.to_string_lossy()).await?;
            let entry = entry.context("its directory has gone")?;
            if entry.owner != owner {
                return Ok(lets_anybody_plant(directory, entry.mode, parent));
            }
        }
        Ok(false)
    }

    /// What `path` leads to.
    async fn behind(&self, path: &str) -> anyhow::Result<Option<Entry>> {
        match self.entry(path).await? {
            Some(Entry { symlink_target: Some(target), .. }) => {
                Ok(self.entry(&target).await?.filter(|it| !it.is_symlink))
            }
            entry => Ok(entry),
        }
    }

    async fn entry(&self, path: &str) -> anyhow::Result<Option<Entry>> {
        let at = json!({"path": path}).to_string();
        let is_absent = |fault: &RpcError| fault.code == Code::NotFound;
        match self.post("/filesystem.Filesystem/Stat", "application/json", at.into()).await {
            Err(error) if error.downcast_ref().is_some_and(is_absent) => Ok(None),
            found => Ok(Some(parse::<Found>(&found?)?.entry)),
        }
    }

    async fn post(&self, url: &str, content_type: &str, body: Vec<u8>) -> anyhow::Result<Bytes> {
        let request = self.client.to_agent(self.machine, self.user).method(Method::POST).uri(url);
        whole(self.client.send(request.header(CONTENT_TYPE, content_type), body).await?.into_body())
            .await
    }

    fn url_of(&self, path: &str) -> anyhow::Result<String> {
        let (path, username) = (Some(path.into()), self.user.map(String::from));
        let query = Transfer { path, raw: None, username, mode: None, keep_owner: true };
        Ok(format!("/files?{}", serde_urlencoded::to_string(query)?))
    }
}

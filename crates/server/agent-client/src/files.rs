//! Reads, writes, lists and removes a machine's files.

use std::path::Path;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http::{HeaderMap, Response, request};
use hyper::body::Incoming;
use roost_agent::protocol::filesystem::{
    At, Entry, Found, Listing, Transfer, lets_anybody_plant, names_directory,
};
use roost_agent::protocol::process::{Program, Start};
use roost_agent::protocol::{Code, MAX_MESSAGE_BYTES};
use serde_json::Value;

use crate::agent::{Agent, code_of, json_of};
use crate::command::{Command, SCRIPT_TIMEOUT};
use crate::intake::{parse, whole};

#[roost_types::boxed]
impl Agent {
    /// The answer whose body is the file at `path`.
    pub async fn download(&self, path: &str) -> anyhow::Result<Response<Incoming>> {
        self.client.send(self.request(&self.url_of(path, None)?), Bytes::new()).await
    }

    /// The request whose body becomes the file at `path`. A file that is there keeps its owner, its group
    /// and its mode, unless any account could have made it.
    pub fn upload(&self, path: &str, mode: Option<u32>) -> anyhow::Result<request::Builder> {
        // An older agent would make a file of that name.
        if names_directory(path.as_ref()) {
            return Err(Code::InvalidArgument
                .because("path must name a file, and not a directory")
                .into());
        }
        Ok(self.post(&self.url_of(path, mode)?, "application/octet-stream"))
    }

    /// What the directory at `path` holds, by name.
    pub async fn list(&self, path: &str) -> anyhow::Result<Vec<Entry>> {
        Ok(parse::<Listing>(&self.on_path("ListDir", path).await?)?.entries)
    }

    /// Removes a file, or a directory and all that it holds. What is not there is no error.
    pub async fn remove(&self, path: &str) -> anyhow::Result<()> {
        self.remove_with(path, HeaderMap::new()).await
    }

    /// The same, with more `headers` for the agent.
    pub async fn remove_with(&self, path: &str, headers: HeaderMap) -> anyhow::Result<()> {
        let mut request = self.post("/filesystem.Filesystem/Remove", "application/json");
        request.headers_mut().into_iter().for_each(|own| own.extend(headers.clone()));
        let at = json_of(&At { path: path.into(), ..At::default() });
        whole(self.client.send(request, at).await?, MAX_MESSAGE_BYTES).await.map(drop)
    }

    /// Like [`Self::upload`], but a relative path starts where it does for a reader that names no user, and a
    /// file keeps its owner under an older agent too.
    pub async fn write(&self, path: &str, bytes: Vec<u8>) -> anyhow::Result<()> {
        drop(self.upload(path, None)?);
        let path = &self.as_it_is_read(path).await?;
        let old = self.behind(path).await?;
        let written = self.client.send(self.upload(path, None)?, bytes.into()).await?;
        let written = whole(written, MAX_MESSAGE_BYTES).await?;
        let is_kept = parse::<Value>(&written)?[0]["keptOwner"] == true;
        match old.filter(|_| !is_kept) {
            Some(old) => {
                self.give_back(old).await.context("it was written, but may have a new owner")
            }
            None => Ok(()),
        }
    }

    /// The agent would take a relative path to the home of `user`, where a reader that names none does not look.
    async fn as_it_is_read(&self, path: &str) -> anyhow::Result<String> {
        if self.user.is_none() || path.starts_with('/') {
            return Ok(path.into());
        }
        let home = self.as_user(None).entry(".").await?;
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
        let process = Program { cmd: "chown".into(), args, envs, cwd };
        let timeout_ms = Some(SCRIPT_TIMEOUT.as_millis() as u64);
        let chown = Command::new(self.as_user(Some("root")), None);
        let mut chown = chown.start(Start { process, timeout_ms, ..Start::default() }).await?;
        let mut said = crate::Excerpt::new(1 << 10);
        let exit_code = chown.collect(|bytes, _| said.push(bytes)).await?.exit_code;
        ensure!(exit_code == 0, "chown has failed: {}", said.into_text());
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
    pub async fn behind(&self, path: &str) -> anyhow::Result<Option<Entry>> {
        match self.entry(path).await? {
            Some(Entry { symlink_target: Some(target), .. }) => {
                Ok(self.entry(&target).await?.filter(|it| !it.is_symlink))
            }
            entry => Ok(entry),
        }
    }

    async fn entry(&self, path: &str) -> anyhow::Result<Option<Entry>> {
        match self.on_path("Stat", path).await {
            Err(error) if code_of(&error) == Some(Code::NotFound) => Ok(None),
            found => Ok(Some(parse::<Found>(&found?)?.entry)),
        }
    }

    async fn on_path(&self, call: &str, path: &str) -> anyhow::Result<Bytes> {
        let at = At { path: path.into(), ..At::default() };
        self.call(&format!("/filesystem.Filesystem/{call}"), json_of(&at)).await
    }

    fn url_of(&self, path: &str, mode: Option<u32>) -> anyhow::Result<String> {
        let (path, username) = (Some(path.into()), self.user.clone());
        let query = Transfer { path, raw: None, username, mode, keep_owner: true };
        Ok(format!("/files?{}", serde_urlencoded::to_string(query)?))
    }
}

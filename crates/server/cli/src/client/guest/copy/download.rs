//! Copying out of a machine, which may be hostile.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use http::Method;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use roost_agent::protocol::Blob;
use roost_agent::protocol::filesystem::{
    Batch, Contents, Entry, Found, Kind, Listing, Paths, exactly,
};
use roost_agent::{Staged, replace_with_link};
use rustix::fs::OFlags;

use super::super::{Body, printable};
use super::{BYTES_TYPE, Copying, destination, is_descriptor};

/// A machine may not make a file here set-user-id, or open to others' writes.
const ALLOWED_MODE: u32 = 0o755;

/// What a directory's owner needs to fill it.
const OWNERS_MODE: u32 = 0o700;

/// The read-only directories that are writable while they are filled, parents first, with their own modes.
type Opened = Vec<(PathBuf, Permissions)>;

/// Something in the machine, and where it is to go.
struct Wanted {
    from: PathBuf,
    to: PathBuf,
    /// What a listing has said of it, which is all that an agent without batches tells.
    listed: Option<Box<Entry>>,
}

impl Wanted {
    fn child(&self, name: &Path) -> anyhow::Result<Self> {
        Ok(Self { from: self.from.join(plain(name)?), to: self.to.join(name), listed: None })
    }

    fn cannot_write(&self) -> impl Fn() -> String {
        || format!("cannot write {}", printable(&self.to.to_string_lossy()))
    }

    fn make_directory(&self, mode: u32, opened: &mut Opened) -> io::Result<()> {
        fs::create_dir_all(self.to.parent().unwrap_or(&self.to))?;
        DirBuilder::new().recursive(true).mode(mode).create(&self.to)?;
        let own = self.to.metadata()?.permissions();
        if mode & OWNERS_MODE != OWNERS_MODE && own.mode() & OWNERS_MODE != OWNERS_MODE {
            fs::set_permissions(&self.to, Permissions::from_mode(own.mode() | OWNERS_MODE))?;
            opened.push((self.to.clone(), own));
        }
        Ok(())
    }
}

/// A name that the agent gave, if it cannot lead out of its directory.
fn plain(name: &Path) -> anyhow::Result<&Path> {
    let bytes = name.as_os_str().as_encoded_bytes();
    let is_plain = !matches!(bytes, b"" | b"." | b"..") && !bytes.contains(&b'/');
    ensure!(is_plain, "the machine lists a file named {name:?}, which cannot be");
    Ok(name)
}

/// A stream is added to. Standard output and standard error are not opened again: whoever writes to such a
/// file next shares its position, and a socket cannot be opened.
fn open_descriptor(path: &Path) -> io::Result<File> {
    let named = path.metadata()?;
    if named.is_file() || named.file_type().is_socket() {
        for output in [rustix::stdio::stdout(), rustix::stdio::stderr()] {
            let output = File::from(output.try_clone_to_owned()?);
            let own = output.metadata()?;
            if (own.dev(), own.ino()) == (named.dev(), named.ino()) {
                return Ok(output);
            }
        }
    }
    File::options().append(true).open(path)
}

/// Where a download is written.
enum Sink {
    /// A new file, a device or a pipe.
    Direct(File),
    /// The file that is there stays as it is until all has arrived.
    Replacement(Staged),
}

impl Sink {
    fn open(path: &Path, mode: u32) -> io::Result<Self> {
        match Staged::open_old(path, OFlags::empty()) {
            Ok(old) if old.metadata()?.is_file() => {
                Staged::new(path, Some(old)).map(Self::Replacement)
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let new = File::options()
                    .write(true)
                    .create(true)
                    .truncate(true)
                    .mode(mode)
                    .open(path)?;
                // The umask may have narrowed its mode.
                new.set_permissions(Permissions::from_mode(mode))?;
                Ok(Self::Direct(new))
            }
            special => special.map(Self::Direct),
        }
    }

    /// The same for a file that may break off, of which no part must then be left.
    fn for_stream(path: &Path, mode: u32) -> io::Result<Self> {
        if is_descriptor(path) {
            return open_descriptor(path).map(Self::Direct);
        }
        if path.try_exists()? {
            return Self::open(path, mode);
        }
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        Staged::new(path, None).map(Self::Replacement)
    }

    fn file(&self) -> &File {
        match self {
            Self::Direct(file) | Self::Replacement(Staged { file, .. }) => file,
        }
    }

    fn finish(self, mode: u32) -> io::Result<()> {
        let Self::Replacement(staged) = self else { return Ok(()) };
        staged.commit(|file| file.set_permissions(Permissions::from_mode(mode)))
    }
}

impl Copying<'_> {
    pub async fn download(&self, from: &str, to: &Path) -> anyhow::Result<()> {
        let Found { entry } = self.agent.at("Stat", from.as_ref()).await?;
        let (mode, mut opened) = (self.agent.mode_behind(&entry).await?, Opened::new());
        let top = Wanted {
            from: from.into(),
            to: destination(from.as_ref(), to, to.is_dir()),
            listed: None,
        };
        ensure!(
            top.to == to || !top.to.is_symlink(),
            "{} is a symbolic link, which the machine may have made; remove it, or name it as the destination",
            printable(&top.to.to_string_lossy())
        );
        let contents = if entry.kind == Kind::Directory {
            Contents::LargeDirectory
        } else {
            Contents::LargeFile
        };
        let mut outcome = self.receive_all(&top, mode, contents, &mut opened).await;
        for (directory, own) in opened.into_iter().rev() {
            outcome =
                outcome.and(fs::set_permissions(directory, own).with_context(top.cannot_write()));
        }
        outcome?;
        // What has arrived stays here, so it need only be from one history of the machine.
        if self.agent.epochs.borrow().len() != 1 {
            return self.agent.confirm().await;
        }
        // This only lets the agent forget the copy.
        drop(tokio::time::timeout(crate::tuning::LEAVE_TIMEOUT, self.agent.confirm()).await);
        Ok(())
    }

    /// Makes `top` here, with all that it holds.
    async fn receive_all(
        &self,
        top: &Wanted,
        mode: u32,
        contents: Contents,
        opened: &mut Opened,
    ) -> anyhow::Result<()> {
        let mut unseen = self.receive(top, mode, contents, opened).await?;
        while !unseen.is_empty() {
            let read = self.read_last(&unseen).await?;
            let taken = unseen.split_off(unseen.len().saturating_sub(read.len()));
            for (wanted, (mode, contents)) in taken.iter().rev().zip(read) {
                // The machine may have made this link, now or in an earlier copy, so it is never followed.
                if wanted.to.is_symlink() && !matches!(contents, Contents::Special) {
                    fs::remove_file(&wanted.to).with_context(wanted.cannot_write())?;
                }
                unseen.extend(self.receive(wanted, mode, contents, opened).await?);
            }
        }
        Ok(())
    }

    /// The modes and the contents of one or more of `unseen`, from its end backwards.
    async fn read_last(&self, unseen: &[Wanted]) -> anyhow::Result<Vec<(u32, Contents)>> {
        let asked = unseen.iter().rev().take(self.batch_items.get());
        let paths = Paths { paths: asked.map(|it| Blob::of_path(&it.from)).collect() };
        if let Some(Batch { items }) = self.batch("ReadBatch", &paths).await? {
            ensure!(!items.is_empty(), "the machine gives none of the files that it has listed");
            return Ok(items.into_iter().map(|it| (it.mode, it.contents)).collect());
        }
        let entry = unseen
            .last()
            .and_then(|it| it.listed.as_ref())
            .context("the machine's agent has changed")?;
        let contents = match entry.permissions.chars().next() {
            Some('-') => Contents::LargeFile,
            Some('d') => Contents::LargeDirectory,
            _ => Contents::Special,
        };
        Ok(vec![(entry.mode, contents)])
    }

    /// Makes `wanted` here, and returns what it holds.
    async fn receive(
        &self,
        wanted: &Wanted,
        mode: u32,
        contents: Contents,
        opened: &mut Opened,
    ) -> anyhow::Result<Vec<Wanted>> {
        let mode = mode & ALLOWED_MODE;
        match contents {
            Contents::Directory(names) => {
                wanted.make_directory(mode, opened).with_context(wanted.cannot_write())?;
                return names.iter().map(|name| wanted.child(name.as_path())).collect();
            }
            Contents::LargeDirectory => {
                wanted.make_directory(mode, opened).with_context(wanted.cannot_write())?;
                let Listing { entries } = self.agent.at("ListDir", &wanted.from).await?;
                let child = |entry: Entry| {
                    let child = wanted.child(exactly(&entry.name, &entry.raw))?;
                    Ok(Wanted { listed: Some(entry.into()), ..child })
                };
                return entries.into_iter().map(child).collect();
            }
            Contents::File(Blob(bytes)) => {
                let write =
                    |sink: Sink| sink.file().write_all(&bytes).and_then(|()| sink.finish(mode));
                Sink::open(&wanted.to, mode).and_then(write).with_context(wanted.cannot_write())?;
                self.progress.inc_length(bytes.len() as u64);
                self.progress.inc(bytes.len() as u64);
                self.count_file();
            }
            Contents::LargeFile => self.fetch(wanted, mode).await?,
            Contents::Link(target) => replace_with_link(&wanted.to, target.as_path())
                .with_context(wanted.cannot_write())?,
            Contents::Special => {
                self.skip(&wanted.from, wanted.listed.as_ref().is_some_and(|it| it.is_symlink))
            }
        }
        Ok(Vec::new())
    }

    async fn fetch(&self, wanted: &Wanted, mode: u32) -> anyhow::Result<()> {
        let (agent, url) = (&self.agent, self.agent.file_url(&wanted.from, None)?);
        let ask = async || agent.send(Method::GET, &url, BYTES_TYPE, || Ok(Body::default())).await;
        let body = agent.repeat(ask).await?.into_body();
        self.progress.inc_length(body.size_hint().lower());
        let mut pieces = body.into_data_stream();
        let sink = Sink::for_stream(&wanted.to, mode).with_context(wanted.cannot_write())?;
        while let Some(piece) = pieces.try_next().await.context("the download broke off")? {
            sink.file().write_all(&piece).with_context(wanted.cannot_write())?;
            self.progress.inc(piece.len() as u64);
        }
        self.count_file();
        sink.finish(mode).with_context(wanted.cannot_write())
    }
}

//! SFTP, which `scp` speaks too. This runs as the user, in a process of its own that does one thing at a
//! time, so it may block.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, Metadata, Permissions, ReadDir};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt, chown, symlink};
use std::path::{Path, PathBuf};

use russh_sftp::extensions::{FSYNC, FsyncExtension, HARDLINK, HardlinkExtension, POSIX_RENAME};
use russh_sftp::protocol::{
    self, Attrs, Data, FileAttributes, Handle, Name, OpenFlags, Packet, SftpHandle, SftpString,
    Status, StatusCode, Version,
};
use russh_sftp::server::{Handler, StatusReply};
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, RenameFlags, Timespec, Timestamps, renameat_with, utimensat,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;

use crate::files::entry::mode_letters;
use crate::tuning::{MAX_SFTP_READ_BYTES, SFTP_NAMES_AT_ONCE};

type Answer<T = Status> = Result<T, Failure>;

/// Serves a client until it has gone.
pub async fn serve(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
    let (_serving, served) = oneshot::channel();
    let (files, directories, handles_made) = Default::default();
    russh_sftp::server::run(stream, Server { files, directories, handles_made, _serving }).await;
    let _ = served.await;
}

struct Server {
    files: HashMap<SftpHandle, File>,
    directories: HashMap<SftpHandle, ReadDir>,
    handles_made: u64,
    /// The library tells of the end only by dropping its handler.
    _serving: oneshot::Sender<()>,
}

struct Failure(StatusReply);

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        let code = match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => StatusCode::NoSuchFile,
            ErrorKind::PermissionDenied => StatusCode::PermissionDenied,
            _ => StatusCode::Failure,
        };
        Self(code.with_message(error.to_string()))
    }
}

impl From<Failure> for StatusReply {
    fn from(failure: Failure) -> Self {
        failure.0
    }
}

impl Server {
    fn new_handle(&mut self) -> SftpHandle {
        self.handles_made += 1;
        self.handles_made.to_string().into()
    }

    fn file(&self, handle: &SftpHandle) -> io::Result<&File> {
        self.files.get(handle).ok_or_else(not_open)
    }
}

fn not_open() -> io::Error {
    rustix::io::Errno::BADF.into()
}

fn done(id: u32, outcome: io::Result<()>) -> Answer {
    outcome?;
    let (error_message, language_tag) = Default::default();
    Ok(Status { id, status_code: StatusCode::Ok, error_message, language_tag })
}

fn named(id: u32, path: PathBuf) -> Answer<Name> {
    Ok(Name { id, files: vec![protocol::File::dummy(path)] })
}

/// SFTP's flags are independent, as the kernel's are. `OpenOptions` would refuse some of their combinations.
fn open_flags(flags: OpenFlags) -> OFlags {
    let writes = flags.intersects(OpenFlags::WRITE | OpenFlags::APPEND);
    let mut all = match (flags.contains(OpenFlags::READ), writes) {
        (true, true) => OFlags::RDWR,
        (false, true) => OFlags::WRONLY,
        (_, false) => OFlags::RDONLY,
    };
    all.set(OFlags::APPEND, flags.contains(OpenFlags::APPEND));
    all.set(OFlags::CREATE, flags.contains(OpenFlags::CREATE));
    all.set(OFlags::TRUNC, flags.contains(OpenFlags::TRUNCATE));
    all.set(OFlags::EXCL, flags.contains(OpenFlags::CREATE | OpenFlags::EXCLUDE));
    all | OFlags::CLOEXEC
}

/// Clients show an entry's line as it comes, and the library's knows only directories and nine bits.
fn listed(name: SftpString, metadata: &Metadata) -> protocol::File {
    let (mut file, mode) =
        (protocol::File::new(name, metadata.into()), metadata.permissions().mode());
    let mut letters = mode_letters(mode);
    for (bit, at, with_x, alone) in
        [(0o4000, 3, "s", "S"), (0o2000, 6, "s", "S"), (0o1000, 9, "t", "T")]
    {
        if mode & bit != 0 {
            letters.replace_range(at..=at, if &letters[at..=at] == "x" { with_x } else { alone });
        }
    }
    file.longname.replace_range(..letters.len(), &letters);
    file
}

/// Sets all but the size. The owner comes first, since a change of it clears some of the mode.
fn set_attributes(path: &Path, attributes: &FileAttributes) -> io::Result<()> {
    let &FileAttributes { uid, gid, permissions, atime, mtime, .. } = attributes;
    if uid.or(gid).is_some() {
        chown(path, uid, gid)?;
    }
    if let Some(mode) = permissions {
        fs::set_permissions(path, Permissions::from_mode(mode))?;
    }
    if let Some((atime, mtime)) = atime.zip(mtime) {
        let [last_access, last_modification] =
            [atime, mtime].map(|it| Timespec { tv_sec: it.into(), tv_nsec: 0 });
        utimensat(CWD, path, &Timestamps { last_access, last_modification }, AtFlags::empty())?;
    }
    Ok(())
}

/// Clients ask for the full path of what they are about to make, so its last part need not exist.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = Path::new(".").join(path);
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Err(error), Some((parent, name))) if error.kind() == ErrorKind::NotFound => {
            Ok(parent.canonicalize()?.join(name))
        }
        (resolved, _) => resolved,
    }
}

impl Handler for Server {
    type Error = Failure;

    fn unimplemented(&self) -> Failure {
        Failure(StatusCode::OpUnsupported.into())
    }

    async fn init(&mut self, _: u32, _: HashMap<String, String>) -> Answer<Version> {
        let extensions = [POSIX_RENAME, HARDLINK, FSYNC].map(|name| (name.into(), "1".into()));
        Ok(Version { extensions: extensions.into(), ..Version::new() })
    }

    async fn open(
        &mut self,
        id: u32,
        path: SftpString,
        flags: OpenFlags,
        attributes: FileAttributes,
    ) -> Answer<Handle> {
        let mode = Mode::from_raw_mode(attributes.permissions.unwrap_or(0o666));
        let opened = rustix::fs::open(path.as_bytes(), open_flags(flags), mode);
        let (file, handle) = (opened.map_err(io::Error::from)?.into(), self.new_handle());
        self.files.insert(handle.clone(), file);
        Ok(Handle { id, handle })
    }

    async fn close(&mut self, id: u32, handle: SftpHandle) -> Answer {
        let was_open =
            self.files.remove(&handle).is_some() || self.directories.remove(&handle).is_some();
        done(id, was_open.then_some(()).ok_or_else(not_open))
    }

    async fn read(
        &mut self,
        id: u32,
        handle: SftpHandle,
        offset: u64,
        length: u32,
    ) -> Answer<Data> {
        let mut data = vec![0; MAX_SFTP_READ_BYTES.min(length as usize)];
        let count = self.file(&handle)?.read_at(&mut data, offset)?;
        data.truncate(count);
        if count == 0 && length > 0 {
            Err(Failure(StatusCode::Eof.into()))
        } else {
            Ok(Data { id, data })
        }
    }

    async fn write(&mut self, id: u32, handle: SftpHandle, offset: u64, data: Vec<u8>) -> Answer {
        done(id, self.file(&handle)?.write_all_at(&data, offset))
    }

    async fn stat(&mut self, id: u32, path: SftpString) -> Answer<Attrs> {
        Ok(Attrs { id, attrs: (&fs::metadata(path)?).into() })
    }

    async fn lstat(&mut self, id: u32, path: SftpString) -> Answer<Attrs> {
        Ok(Attrs { id, attrs: (&fs::symlink_metadata(path)?).into() })
    }

    async fn fstat(&mut self, id: u32, handle: SftpHandle) -> Answer<Attrs> {
        Ok(Attrs { id, attrs: (&self.file(&handle)?.metadata()?).into() })
    }

    async fn setstat(&mut self, id: u32, path: SftpString, attributes: FileAttributes) -> Answer {
        if let Some(size) = attributes.size {
            File::options().write(true).open(&path)?.set_len(size)?;
        }
        done(id, set_attributes(path.as_ref(), &attributes))
    }

    async fn fsetstat(
        &mut self,
        id: u32,
        handle: SftpHandle,
        attributes: FileAttributes,
    ) -> Answer {
        let file = self.file(&handle)?;
        if let Some(size) = attributes.size {
            file.set_len(size)?;
        }
        done(
            id,
            set_attributes(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref(), &attributes),
        )
    }

    async fn opendir(&mut self, id: u32, path: SftpString) -> Answer<Handle> {
        let (entries, handle) = (fs::read_dir(path)?, self.new_handle());
        self.directories.insert(handle.clone(), entries);
        Ok(Handle { id, handle })
    }

    async fn readdir(&mut self, id: u32, handle: SftpHandle) -> Answer<Name> {
        let (entries, mut files) =
            (self.directories.get_mut(&handle).ok_or_else(not_open)?, Vec::new());
        while files.len() < SFTP_NAMES_AT_ONCE
            && let Some(entry) = entries.next().transpose()?
        {
            match entry.metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                metadata => files.push(listed(entry.file_name().into(), &metadata?)),
            }
        }
        if files.is_empty() { Err(Failure(StatusCode::Eof.into())) } else { Ok(Name { id, files }) }
    }

    async fn remove(&mut self, id: u32, path: SftpString) -> Answer {
        done(id, fs::remove_file(path))
    }

    async fn mkdir(&mut self, id: u32, path: SftpString, attributes: FileAttributes) -> Answer {
        done(id, DirBuilder::new().mode(attributes.permissions.unwrap_or(0o777)).create(path))
    }

    async fn rmdir(&mut self, id: u32, path: SftpString) -> Answer {
        done(id, fs::remove_dir(path))
    }

    async fn realpath(&mut self, id: u32, path: SftpString) -> Answer<Name> {
        named(id, resolve(path.as_ref())?)
    }

    async fn rename(&mut self, id: u32, old: SftpString, new: SftpString) -> Answer {
        let renamed =
            renameat_with(CWD, old.as_bytes(), CWD, new.as_bytes(), RenameFlags::NOREPLACE);
        done(id, renamed.map_err(Into::into))
    }

    async fn readlink(&mut self, id: u32, path: SftpString) -> Answer<Name> {
        named(id, fs::read_link(path)?)
    }

    /// OpenSSH sends the two paths the wrong way round, and other clients have followed it.
    async fn symlink(&mut self, id: u32, target: SftpString, link: SftpString) -> Answer {
        done(id, symlink(target, link))
    }

    async fn extended(&mut self, id: u32, request: String, data: Vec<u8>) -> Answer<Packet> {
        let outcome = match &*request {
            FSYNC => self.file(&parse::<FsyncExtension>(data)?.handle)?.sync_all(),
            HARDLINK | POSIX_RENAME => {
                let HardlinkExtension { oldpath: old, newpath: new } = parse(data)?;
                if request == HARDLINK { fs::hard_link(old, new) } else { fs::rename(old, new) }
            }
            _ => return Err(self.unimplemented()),
        };
        done(id, outcome).map(Packet::Status)
    }
}

fn parse<T: serde::de::DeserializeOwned>(data: Vec<u8>) -> io::Result<T> {
    russh_sftp::de::from_bytes(&mut data.into()).map_err(io::Error::other)
}

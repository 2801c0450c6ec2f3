//! The messages of the service `filesystem.Filesystem`, and of `/files`.

use std::path::Path;
use std::str::FromStr;

use roost_types::Pairs;
use serde::{Deserialize, Serialize};

use super::{Blob, Code, Empty, RpcError};

/// Roost's own: the header in which a copy gives its [`super::process::Place`], as a query. It
/// counts the calls that have succeeded.
pub const PLACE_HEADER: &str = "copy-place";

/// Roost's own: the header in which an upload or a `Remove` gives its [`Attempt`].
pub const ATTEMPT_HEADER: &str = "change-attempt";

/// One try at a call that changes a file. As text it is its numbers in order, with spaces between.
#[derive(Debug)]
pub struct Attempt {
    /// A number that the client has chosen at random for the call.
    pub call: u64,
    /// It rises with each try of that call.
    pub number: u64,
    /// Other calls, which the client has given up.
    pub abandoned: Vec<u64>,
}

impl Attempt {
    /// The most abandoned calls that one may name.
    pub const MAX_ABANDONED: usize = 100;
}

impl FromStr for Attempt {
    type Err = RpcError;

    fn from_str(text: &str) -> Result<Self, RpcError> {
        let numbers: Result<Vec<u64>, _> = text.split(' ').map(str::parse).collect();
        match numbers.as_deref() {
            Ok(&[call, number, ref abandoned @ ..]) if abandoned.len() <= Self::MAX_ABANDONED => {
                Ok(Self { call, number, abandoned: abandoned.into() })
            }
            _ => {
                let most = 2 + Self::MAX_ABANDONED;
                let why = format!("an attempt is 2 to {most} numbers, with spaces between");
                Err(Code::InvalidArgument.because(why))
            }
        }
    }
}

/// A path as text, and its bytes too if text cannot hold them.
pub fn spell(path: &Path) -> (String, Option<Blob>) {
    let raw = path.to_str().is_none().then(|| Blob::of_path(path));
    (path.display().to_string(), raw)
}

/// The path that [`spell`] was given.
pub fn exactly<'a>(text: &'a str, raw: &'a Option<Blob>) -> &'a Path {
    raw.as_ref().map_or(text.as_ref(), Blob::as_path)
}

/// `Stat`, `MakeDir`, `Remove` and `ListDir`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct At {
    /// Absolute, or from the user's home.
    pub path: String,
    /// Roost's own: its bytes, if they are not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub raw: Option<Blob>,
    /// How many levels to list; 0 counts as 1.
    pub depth: u32,
    /// The permissions of a directory that is made. This is Roost's own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mode: Option<u32>,
}

/// `Move`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Move {
    /// What to move.
    pub source: String,
    /// Its new path.
    pub destination: String,
}

/// Roost's own: what `WriteBatch` takes, and what `ReadBatch` answers.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// Each directory comes before what it holds.
    pub items: Vec<Item>,
}

impl Batch {
    /// The most items that one may have.
    pub const MAX_ITEMS: usize = 512;
    /// Once its items have this many [bytes](Item::bytes), it gets no more.
    pub const FULL_BYTES: usize = 512 << 10;
    /// A larger file travels by itself.
    pub const MAX_FILE_BYTES: u64 = 128 << 10;
}

/// Roost's own: `ReadBatch`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Paths {
    /// The answer has an item for each of the first few.
    pub paths: Vec<Blob>,
}

/// One thing in a [`Batch`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Item {
    /// Absolute, or from the user's home.
    pub path: Blob,
    /// Its permission bits.
    pub mode: u32,
    /// What it is.
    pub contents: Contents,
}

impl Item {
    /// The length of its path and its contents.
    pub fn bytes(&self) -> usize {
        self.path.0.len()
            + match &self.contents {
                Contents::File(bytes) | Contents::Link(bytes) => bytes.0.len(),
                Contents::Directory(names) => names.iter().map(|name| name.0.len()).sum(),
                _ => 0,
            }
    }
}

/// What an [`Item`] is. Only the first three can be written.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Contents {
    /// A file with these bytes.
    File(Blob),
    /// A symbolic link with this target.
    Link(Blob),
    /// A directory. One that was read has the names in it.
    Directory(Vec<Blob>),
    /// A file that has to be downloaded.
    LargeFile,
    /// A directory that has to be listed.
    LargeDirectory,
    /// A pipe, a socket or a device.
    Special,
}

/// A file, a directory or a link.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Entry {
    /// The last part of its path.
    pub name: String,
    /// Roost's own: that name's bytes, if they are not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub raw: Option<Blob>,
    /// What it is, or what it links to.
    #[serde(rename = "type")]
    pub kind: Kind,
    /// Its absolute path.
    pub path: String,
    /// Its size in bytes.
    pub size: u64,
    /// Its permission bits.
    pub mode: u32,
    /// The same, as `ls -l` shows them.
    pub permissions: String,
    /// Its user's name.
    pub owner: String,
    /// Its group's name.
    pub group: String,
    /// When it last changed, as in RFC 3339.
    pub modified_time: String,
    /// Whether it is a link.
    pub is_symlink: bool,
    /// Where it leads, if it is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub symlink_target: Option<String>,
    /// What it was uploaded with.
    pub metadata: Pairs,
}

/// What an [`Entry`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A directory.
    #[serde(rename = "FILE_TYPE_DIRECTORY")]
    Directory,
    /// A link that leads nowhere.
    #[serde(rename = "FILE_TYPE_SYMLINK")]
    BrokenLink,
    /// Anything else.
    #[serde(rename = "FILE_TYPE_FILE")]
    File,
}

/// The answer to `Stat`, `MakeDir` and `Move`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Found {
    /// What is there.
    pub entry: Entry,
}

/// The answer to `ListDir`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    /// By name, each directory before what it holds.
    pub entries: Vec<Entry>,
}

/// Whether `path` is spelt as only a directory can be, as with a slash at its end.
pub fn names_directory(path: &Path) -> bool {
    let last = path.as_os_str().as_encoded_bytes().rsplit(|byte| *byte == b'/').next();
    matches!(last, Some(b"" | b"." | b".."))
}

/// The query of `/files`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Transfer {
    /// The file. A form may name its files itself.
    pub path: Option<String>,
    /// Roost's own: the bytes of its path, if they are not UTF-8.
    pub raw: Option<Blob>,
    /// Whose home a relative path starts from, and who owns what is made.
    pub username: Option<String>,
    /// Roost's own: the permission bits of what is uploaded.
    pub mode: Option<u32>,
    /// Roost's own: whether a file that is replaced keeps its owner and group. E2B gives it to the call's user.
    #[serde(default)]
    pub keep_owner: bool,
}

/// A file that was uploaded.
#[derive(Debug, Serialize)]
pub struct Written {
    /// The last part of its path.
    pub name: String,
    /// Always `file`.
    #[serde(rename = "type")]
    pub kind: &'static str,
    /// Its absolute path.
    pub path: String,
    /// What it was uploaded with.
    pub metadata: Pairs,
    /// Roost's own: whether the query's `keep_owner` was heeded. An older agent takes no notice of it.
    #[serde(rename = "keptOwner", skip_serializing_if = "std::ops::Not::not")]
    pub kept_owner: bool,
}

/// `WatchDir` and `CreateWatcher`.
#[derive(Debug, Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Watch {
    /// The directory.
    pub path: String,
    /// Whether to watch those inside it too.
    pub recursive: bool,
    /// Whether changes come with their entries.
    pub include_entry: bool,
}

/// A watcher that is polled.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Watcher {
    /// Its id.
    pub watcher_id: String,
}

/// Something that happened in a watched directory. The answer to `GetWatcherEvents` has a list of them,
/// named `events`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Change {
    /// A path from the directory.
    pub name: String,
    /// Such as `EVENT_TYPE_CREATE`.
    #[serde(rename = "type")]
    pub kind: String,
    /// What is there now, if that was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entry: Option<Box<Entry>>,
}

/// One message of `WatchDir`'s stream.
#[derive(Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum Watched {
    /// Always the first.
    Start(Empty),
    /// Something happened.
    Filesystem(Change),
    /// Nothing, for a while.
    Keepalive(Empty),
}

/// Whether any account could have made a file in `parent`. `directory`, which has `mode`, is the nearest one
/// above the file that has another owner. A directory of an account's own on the volume is a service's data.
pub fn lets_anybody_plant(directory: &Path, mode: u32, parent: &Path) -> bool {
    mode & 0o002 != 0
        && (directory == parent || directory != Path::new(roost_init::VOLUME_MOUNT_POINT))
}

//! Uploads, into a directory of this computer.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, symlink};
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::HeaderMap;
use http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use roost_init::accounts::User;
use rustix::fs::{CWD, FileType, Mode, OFlags};
use tempfile::TempDir;

use super::staging::Staged;
use super::transfer::{download, upload};
use crate::protocol::filesystem::{At, Listing, Move};
use crate::protocol::{Code, RpcError};
use crate::spool::Room;
use crate::tuning::{MAX_FILE_THREADS, PAGE_BYTES, SMALL_FILE_BYTES, WIDE_PIECE_BYTES};
use crate::window::{Places, Window};

const PIECE_BYTES: usize = SMALL_FILE_BYTES as usize;

pub struct Home(TempDir);

impl Home {
    /// It has `file`, which holds "old contents".
    pub fn new() -> Self {
        let home = Self(tempfile::tempdir().unwrap());
        fs::write(home.path("file"), "old contents").unwrap();
        home
    }

    pub fn user(&self) -> User {
        let (home, own) = (self.0.path().to_owned(), self.0.path().metadata().unwrap());
        let (name, shell, groups) = Default::default();
        User { name, uid: own.uid(), gid: own.gid(), groups, home, shell }
    }

    pub fn path(&self, name: &str) -> std::path::PathBuf {
        self.0.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn names(&self) -> Vec<String> {
        let entries = fs::read_dir(self.0.path()).unwrap();
        let mut names =
            Vec::from_iter(entries.map(|it| it.unwrap().file_name().display().to_string()));
        names.sort();
        names
    }

    async fn send(
        &self,
        path: Option<&str>,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<(), RpcError> {
        upload(
            &self.user(),
            path.map(AsRef::as_ref),
            Default::default(),
            &headers,
            stream::iter([Ok(body)]),
            Window::default(),
        )
        .await
        .map(drop)
    }

    pub async fn write(&self, path: &str) -> Result<(), RpcError> {
        self.send(Some(path), HeaderMap::new(), "new".into()).await
    }

    /// Sends a form with one file, of which `rest` is the contents and all that follows them.
    async fn send_form(&self, parameters: &str, rest: &str) -> Result<(), RpcError> {
        let kind = (CONTENT_TYPE, "multipart/form-data; boundary=edge".parse().unwrap());
        let form = format!("--edge\r\nContent-Disposition: form-data; {parameters}\r\n\r\n{rest}");
        self.send(None, HeaderMap::from_iter([kind]), form.into()).await
    }
}

#[tokio::test]
async fn an_upload_that_breaks_off_changes_nothing() {
    let home = Home::new();
    fs::write(home.path("linked"), "old contents").unwrap();
    fs::hard_link(home.path("linked"), home.path("other")).unwrap();
    for name in ["file", "linked", "new"] {
        let parameters = format!(r#"name="file"; filename="{name}""#);
        home.send_form(&parameters, &"cut short".repeat(100)).await.unwrap_err();
        let gzip = HeaderMap::from_iter([(CONTENT_ENCODING, "gzip".parse().unwrap())]);
        let cut_short = Bytes::from_static(b"\x1f\x8b\x08\0\0\0\0\0\0\x03\xcb\x4b\x2d\x07\0");
        home.send(Some(name), gzip, cut_short).await.unwrap_err();
    }
    assert_eq!([home.read("file"), home.read("linked")], ["old contents"; 2]);
    assert_eq!(home.names(), ["file", "linked", "other"]);
}

#[test]
fn uploads_that_wait_for_their_bodies_leave_the_threads_to_other_calls() {
    let (home, contents) = (Home::new(), "0123456789".repeat(PIECE_BYTES));
    fs::write(home.path("source"), &contents).unwrap();
    let copy = async |number: usize| {
        let (user, name) = (home.user(), number.to_string());
        let (_, pieces) =
            download(&user, Some("source".as_ref()), &Room::default(), Window::default())
                .await
                .unwrap();
        let pieces = pieces.map_err(|error| panic!("{error}")).boxed();
        upload(
            &user,
            Some(name.as_ref()),
            Default::default(),
            &HeaderMap::new(),
            pieces,
            Window::default(),
        )
        .await
        .unwrap();
        assert!(home.read(&name) == contents);
    };
    let copies = futures::future::join_all((0..2 * MAX_FILE_THREADS).map(copy));
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().max_blocking_threads(MAX_FILE_THREADS).build().unwrap();
    let ended =
        runtime.block_on(async { tokio::time::timeout(Duration::from_secs(60), copies).await });
    ended.expect("they deadlocked");
}

#[tokio::test]
async fn a_compressed_upload_may_come_in_any_pieces() {
    let (home, contents) = (Home::new(), "0123456789".repeat(10_000));
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(contents.as_bytes()).unwrap();
    let pieces = stream::iter(encoder.finish().unwrap()).map(|byte| Ok(vec![byte].into()));
    let headers = HeaderMap::from_iter([(CONTENT_ENCODING, "gzip".parse().unwrap())]);
    upload(
        &home.user(),
        Some("file".as_ref()),
        Default::default(),
        &headers,
        pieces,
        Window::default(),
    )
    .await
    .unwrap();
    assert!(home.read("file") == contents);
}

#[tokio::test]
async fn an_upload_keeps_links_and_modes_and_refuses_a_special_file() {
    let home = Home::new();
    fs::set_permissions(home.path("file"), Permissions::from_mode(0o710)).unwrap();
    symlink("file", home.path("link")).unwrap();
    symlink("missing", home.path("dangling")).unwrap();
    fs::write(home.path("linked"), "old contents").unwrap();
    fs::hard_link(home.path("linked"), home.path("other")).unwrap();
    for (sent, written) in [("link", "file"), ("dangling", "missing"), ("linked", "other")] {
        home.write(sent).await.unwrap();
        assert_eq!([home.read(sent), home.read(written)], ["new"; 2]);
    }
    assert_eq!(home.path("file").metadata().unwrap().mode() & 0o7777, 0o710);

    rustix::fs::mknodat(CWD, home.path("pipe"), FileType::Fifo, Mode::RWXU, 0).unwrap();
    symlink("loop", home.path("loop")).unwrap();
    for name in ["pipe", "loop", "."] {
        home.write(name).await.unwrap_err();
    }
    assert!(home.path("pipe").metadata().unwrap().file_type().is_fifo());
    let names = ["dangling", "file", "link", "linked", "loop", "missing", "other", "pipe"];
    assert_eq!(home.names(), names);
}

#[test]
fn an_upload_lands_though_its_file_was_replaced_or_removed_meanwhile() {
    let home = Home::new();
    let path = home.path("file");
    fs::write(home.path("other"), "another upload").unwrap();
    for disturb in [&|| fs::rename(home.path("other"), &path), &|| fs::remove_file(&path)]
        as [&dyn Fn() -> io::Result<()>; 2]
    {
        let old = File::options().write(true).open(&path).unwrap();
        let mut staged = Staged::new(&path, Some(old)).unwrap();
        staged.file.write_all(b"new").unwrap();
        disturb().unwrap();
        staged.commit(|_| Ok(())).unwrap();
        assert_eq!(home.read("file"), "new");
    }
}

#[test]
fn two_uploads_that_overwrite_one_file_take_turns() {
    let home = Home::new();
    fs::hard_link(home.path("file"), home.path("other")).unwrap();
    let staged = |name, contents: &str| {
        let old = File::options().write(true).open(home.path(name)).unwrap();
        let mut staged = Staged::new(&home.path(name), Some(old)).unwrap();
        staged.file.write_all(contents.as_bytes()).unwrap();
        staged
    };
    let (first, second) = (staged("file", "the first"), staged("other", "second"));
    let (begin, begun) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(move || begun.recv().map(|()| second.commit(|_| Ok(())).unwrap()));
        // This gives the second the time to overtake the first, if it can.
        let pause = |_: &File| {
            begin.send(()).unwrap();
            std::thread::sleep(Duration::from_millis(200));
            Ok(())
        };
        first.commit(pause).unwrap();
    });
    assert_eq!(home.read("file"), "second");
}

#[tokio::test]
async fn a_download_gives_one_version_of_a_file_or_fails() {
    let (home, contents) = (Home::new(), |byte| Bytes::from(vec![byte; 3 * PIECE_BYTES]));
    home.send(Some("file"), HeaderMap::new(), contents(1)).await.unwrap();
    let begin = async || {
        download(&home.user(), Some("file".as_ref()), &Room::default(), Window::default())
            .await
            .unwrap()
            .1
    };
    let pieces = begin().await;
    home.send(Some("file"), HeaderMap::new(), contents(2)).await.unwrap();
    assert!(pieces.try_collect::<Vec<_>>().await.unwrap().concat() == contents(1));

    fs::hard_link(home.path("file"), home.path("other")).unwrap();
    let pieces = begin().await;
    home.send(Some("other"), HeaderMap::new(), contents(3)).await.unwrap();
    assert!(pieces.try_collect::<Vec<_>>().await.is_err());
    assert!(begin().await.try_collect::<Vec<_>>().await.unwrap().concat() == contents(3));
}

#[tokio::test]
async fn downloads_that_are_not_read_hold_little_and_go_on_when_they_are() {
    let (home, room, places) = (Home::new(), Room::new(0, &std::env::temp_dir()), Places::new(4));
    for length in [PIECE_BYTES - 1, 3 * PIECE_BYTES + 1] {
        let contents = Vec::from_iter((0..length).map(|n| (n % 251) as u8));
        fs::write(home.path("file"), &contents).unwrap();
        let mut unread = Vec::new();
        for _ in 0..100 {
            let begun = download(&home.user(), Some("file".as_ref()), &room, places.window()).await;
            let mut pieces = begun.unwrap().1.map(Result::unwrap).boxed();
            unread.push((pieces.next().await.unwrap(), pieces));
        }
        let held_bytes: usize = unread.iter().map(|it| it.0.len()).sum();
        assert_eq!(held_bytes, 4 * WIDE_PIECE_BYTES + 96 * PAGE_BYTES);
        let (first, pieces) = unread.pop().unwrap();
        assert!(stream::iter([first]).chain(pieces).collect::<Vec<_>>().await.concat() == contents);
    }
}

#[tokio::test]
async fn a_file_is_downloaded_with_neither_room_nor_a_disk_and_so_is_one_in_proc() {
    let (home, room) = (Home::new(), Room::new(0, "/dev/missing".as_ref()));
    fs::write(home.path("file"), vec![7; PIECE_BYTES]).unwrap();
    for path in [home.path("file"), "/proc/version".into()] {
        let begun = download(&home.user(), Some(&path), &room, Window::default()).await;
        let (length, pieces) = begun.unwrap();
        let got = pieces.try_collect::<Vec<_>>().await.unwrap().concat();
        assert!(got == fs::read(path).unwrap() && got.len() as u64 == length);
    }
}

#[tokio::test]
async fn an_upload_replaces_a_program_that_is_running() {
    let home = Home::new();
    // A copy that this process wrote could still be open in another test's child.
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("/bin/sh").arg(home.path("server")).status().unwrap().success());
    fs::hard_link(home.path("server"), home.path("other")).unwrap();
    let start = |name| tokio::process::Command::new(home.path(name)).stdin(Stdio::piped()).spawn();
    let old = Staged::open_old(&home.path("server"), OFlags::empty()).unwrap();
    let _under_way = Staged::new(&home.path("server"), Some(old)).unwrap();
    let mut server = start("server").expect("an upload that is under way kept it from starting");
    home.write("server").await.unwrap();
    assert_eq!(home.read("server"), "new");
    assert!(server.wait().await.unwrap().success());
    assert!(fs::read(home.path("other")).unwrap() == fs::read("/bin/sh").unwrap());
}

/// The SDKs choose their exception and their advice by the code.
#[tokio::test]
async fn a_mistake_in_a_call_is_not_blamed_on_the_disk_or_taken_for_success() {
    let home = Home::new();
    symlink("missing", home.path("dangling")).unwrap();
    symlink("loop", home.path("loop")).unwrap();
    for path in ["dangling", "dangling/below"] {
        let made = super::make_directory(&home.user(), At { path: path.into(), ..At::default() });
        assert_eq!(made.unwrap_err().code, Code::InvalidArgument);
    }
    assert_eq!(home.write("loop").await.unwrap_err().code, Code::InvalidArgument);
    let long = ("x-metadata-key".parse().unwrap(), "x".repeat(70_000).parse().unwrap());
    for header in [long, (CONTENT_ENCODING, "gzip".parse().unwrap())] {
        let sent = home.send(Some("file"), HeaderMap::from_iter([header]), "\x1f".into()).await;
        assert_eq!(sent.unwrap_err().code, Code::InvalidArgument);
    }
}

#[tokio::test]
async fn a_long_listing_takes_a_fraction_of_its_length_and_arrives_whole() {
    let (home, mut names) = (Home::new(), vec!["file".to_owned()]);
    for directory in ["one", "two"] {
        fs::create_dir(home.path(directory)).unwrap();
        names.push(directory.into());
        for name in (0..2000).map(|number| format!("{directory}/module-{number:04}.js")) {
            fs::hard_link(home.path("file"), home.path(&name)).unwrap();
            names.push(name);
        }
    }
    let room = Room::new(1 << 20, "/dev/missing".as_ref());
    let packed = super::list(&home.user(), At { depth: 2, ..At::default() }, &room).unwrap();
    let length = packed.length() as usize;
    assert!(room.used_bytes() < length / 4, "{} of {length}", room.used_bytes());
    let json = packed.into_pieces().try_collect::<Vec<_>>().await.unwrap().concat();
    assert_eq!(json.len(), length);
    let listing: Listing = serde_json::from_slice(&json).unwrap();
    assert!(serde_json::to_vec(&listing).unwrap() == json);
    let paths = names.iter().map(|name| home.path(name).display().to_string());
    assert!(listing.entries.into_iter().map(|it| it.path).eq(paths));
}

/// The upload is empty, since any write drops the bits unless the tests run as root, as an agent does.
#[tokio::test]
async fn an_upload_by_a_files_owner_keeps_its_set_id_bits() {
    let home = Home::new();
    fs::set_permissions(home.path("file"), Permissions::from_mode(0o6755)).unwrap();
    home.send(Some("file"), HeaderMap::new(), Bytes::new()).await.unwrap();
    assert_eq!(home.path("file").metadata().unwrap().mode() & 0o7777, 0o6755);
}

#[tokio::test]
async fn an_upload_to_a_descriptor_reaches_the_file_that_is_open() {
    let home = Home::new();
    let open = File::open(home.path("file")).unwrap();
    home.write(&format!("/proc/self/fd/{}", open.as_raw_fd())).await.unwrap();
    assert_eq!(io::read_to_string(open).unwrap(), "new");
}

#[test]
fn an_upload_succeeds_where_there_is_nothing_to_sync() {
    let path = "/proc/thread-self/comm";
    let old = File::options().write(true).open(path).unwrap();
    let mut staged = Staged::new(path.as_ref(), Some(old)).unwrap();
    staged.file.write_all(b"new").unwrap();
    staged.commit(|_| Ok(())).unwrap();
    assert_eq!(fs::read_to_string(path).unwrap(), "new\n");
}

#[tokio::test]
async fn the_name_of_a_file_in_a_form_is_unquoted() {
    for (parameter, name) in [
        (r#"filename="my\\x2ddisk""#, r"my\x2ddisk"),
        (r#"filename="last\\"; more="x""#, r"last\"),
        (r#"filename="a \"b\"; c""#, r#"a "b"; c"#),
        (r#"filename="as\a browser sends it""#, r"as\a browser sends it"),
        ("filename=bare ; more=x", "bare"),
    ] {
        let home = Home::new();
        let parameters = format!(r#"name="file"; {parameter}"#);
        home.send_form(&parameters, "new\r\n--edge--\r\n").await.unwrap();
        assert!(home.names().contains(&name.into()), "{parameter}: {:?}", home.names());
    }
}

#[tokio::test]
async fn a_name_in_a_form_that_may_stand_for_another_is_refused() {
    for (name, is_plain) in [
        ("a%09b", false),
        ("c%0Ad", false),
        ("h%00i", false),
        ("%22e%22", false),
        ("f%20g", true),
        ("100%", true),
    ] {
        let home = Home::new();
        let parameters = format!(r#"name="file"; filename="{name}""#);
        let sent = home.send_form(&parameters, "new\r\n--edge--\r\n").await;
        assert_eq!((sent.is_ok(), home.names().contains(&name.into())), (is_plain, is_plain));
    }
}

#[tokio::test]
async fn a_form_from_javascript_keeps_every_backslash() {
    let (home, name) = (Home::new(), r"\\server\share\\");
    for boundary in ["----formdata-undici-012345678901", "----WebKitFormBoundary0123456789abcdef"] {
        let kind = format!("multipart/form-data; boundary={boundary}").parse().unwrap();
        let head = format!(r#"Content-Disposition: form-data; name="file"; filename="{name}""#);
        let form = format!("--{boundary}\r\n{head}\r\n\r\nnew\r\n--{boundary}--\r\n");
        home.send(None, HeaderMap::from_iter([(CONTENT_TYPE, kind)]), form.into()).await.unwrap();
        assert_eq!(home.names(), [name, "file"]);
    }
}

#[tokio::test]
async fn two_backslashes_in_a_form_from_curl_write_no_file_of_another_name() {
    let (home, boundary) = (Home::new(), "------------------------0123456789abcdef");
    for (name, is_clear) in [(r"a\\b", false), (r"c\d", true)] {
        let kind = format!("multipart/form-data; boundary={boundary}").parse().unwrap();
        let head = format!(r#"Content-Disposition: form-data; name="file"; filename="{name}""#);
        let form = format!("--{boundary}\r\n{head}\r\n\r\nnew\r\n--{boundary}--\r\n");
        let sent = home.send(None, HeaderMap::from_iter([(CONTENT_TYPE, kind)]), form.into()).await;
        assert_eq!(sent.err().map(|it| it.code), (!is_clear).then_some(Code::InvalidArgument));
    }
    assert_eq!(home.names(), [r"c\d", "file"]);
}

#[tokio::test]
async fn no_file_is_moved_or_uploaded_to_a_path_that_is_spelt_as_a_directory() {
    let home = Home::new();
    let rename = |source: &str, destination: &str| {
        super::rename(&home.user(), Move { source: source.into(), destination: destination.into() })
    };
    for path in ["out/", "out/.", "deep/out//"] {
        assert_eq!(rename("file", path).unwrap_err().code, Code::InvalidArgument);
        assert_eq!(home.write(path).await.unwrap_err().code, Code::InvalidArgument);
    }
    assert_eq!(home.names(), ["file"]);
    fs::create_dir(home.path("directory")).unwrap();
    rename("directory/", "out/").unwrap();
    assert_eq!(home.names(), ["file", "out"]);
}

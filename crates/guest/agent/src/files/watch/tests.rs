//! Watchers, on a directory of this computer.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;

use rustix::fs::CWD;

use super::*;
use crate::files::tests::Home;
use crate::protocol::filesystem::Change;
use crate::tuning::MAX_UNREAD_CHANGES;
use crate::window::Window;

async fn poll(watchers: &Watchers, watcher: &Watcher) -> Result<Vec<Change>, RpcError> {
    let (length, pieces) = watchers.poll(watcher).await?.into_answer(Window::default());
    let json = pieces.try_collect::<Vec<_>>().await.unwrap().concat();
    assert_eq!(json.len() as u64, length);
    let mut answer: BTreeMap<String, _> = serde_json::from_slice(&json).unwrap();
    Ok(answer.remove("events").unwrap())
}

fn recursive(path: &str) -> Watch {
    Watch { path: path.into(), recursive: true, include_entry: false }
}

#[tokio::test]
async fn a_watcher_sees_an_upload_as_changes_of_that_file_alone() {
    let (home, watchers) = (Home::new(), Watchers::default());
    let watch = serde_json::from_str(r#"{"path": "."}"#).unwrap();
    let watcher = watchers.create(&home.user(), watch).await.unwrap();
    for (name, first) in [("new", "CREATE"), ("file", "WRITE")] {
        home.write(name).await.unwrap();
        let events = poll(&watchers, &watcher).await.unwrap();
        let seen = Vec::from_iter(events.iter().map(|it| format!("{} {}", it.name, it.kind)));
        assert_eq!(seen, [first, "CHMOD", "WRITE"].map(|kind| format!("{name} EVENT_TYPE_{kind}")));
    }
}

#[tokio::test]
async fn a_watcher_tells_when_its_own_directory_is_removed_or_renamed() {
    for kind in ["REMOVE", "RENAME"] {
        let (home, watchers) = (Home::new(), Watchers::default());
        fs::create_dir_all(home.path("top/sub")).unwrap();
        let watch = serde_json::from_str(r#"{"path": "top", "recursive": true}"#).unwrap();
        let watcher = watchers.create(&home.user(), watch).await.unwrap();
        fs::remove_dir(home.path("top/sub")).unwrap();
        match kind {
            "REMOVE" => fs::remove_dir(home.path("top")).unwrap(),
            _ => fs::rename(home.path("top"), home.path("other")).unwrap(),
        }
        let events = poll(&watchers, &watcher).await.unwrap();
        let seen = Vec::from_iter(events.iter().map(|it| format!("{} {}", it.name, it.kind)));
        assert_eq!(seen, ["sub EVENT_TYPE_REMOVE".to_owned(), format!(". EVENT_TYPE_{kind}")]);
    }
}

#[tokio::test]
async fn a_watcher_tells_when_it_cannot_follow_a_directory_whose_parent_was_renamed() {
    for fate in ["renamed", "replaced", "removed"] {
        let (home, watchers) = (Home::new(), Watchers::default());
        fs::create_dir_all(home.path("app/src")).unwrap();
        let watch = serde_json::from_str(r#"{"path": "app/src", "recursive": true}"#).unwrap();
        let watcher = watchers.create(&home.user(), watch).await.unwrap();
        fs::rename(home.path("app"), home.path("other")).unwrap();
        fs::create_dir(home.path("other/src/new")).unwrap();
        let mut expected = vec!["new EVENT_TYPE_CREATE", ". EVENT_TYPE_RENAME"];
        match fate {
            "replaced" => fs::create_dir_all(home.path("app/src/new/stranger")).unwrap(),
            "removed" => {
                fs::remove_dir(home.path("other/src/new")).unwrap();
                fs::remove_dir(home.path("other/src")).unwrap();
                expected.splice(1.., ["new EVENT_TYPE_REMOVE", ". EVENT_TYPE_REMOVE"]);
            }
            _ => {}
        }
        let events = poll(&watchers, &watcher).await.unwrap();
        let seen = Vec::from_iter(events.iter().map(|it| format!("{} {}", it.name, it.kind)));
        assert_eq!(seen, expected, "{fate}");
    }
}

#[tokio::test]
async fn a_watcher_follows_two_directories_that_are_exchanged_and_none_that_has_left() {
    let (home, watchers) = (Home::new(), Watchers::default());
    for name in ["top/live/sub", "top/next/sub", "outside/sub"] {
        fs::create_dir_all(home.path(name)).unwrap();
    }
    let watch = serde_json::from_str(r#"{"path": "top", "recursive": true}"#).unwrap();
    let watcher = watchers.create(&home.user(), watch).await.unwrap();
    for (new, other) in [("a", "top/next"), ("b", "outside")] {
        let (from, to) = (home.path(other), home.path("top/live"));
        rustix::fs::renameat_with(CWD, from, CWD, to, rustix::fs::RenameFlags::EXCHANGE).unwrap();
        poll(&watchers, &watcher).await.unwrap();
        let wanted = ["live", "live/sub", "next", "next/sub"].map(|it| format!("{it}/{new}"));
        wanted.iter().for_each(|it| fs::create_dir(home.path("top").join(it)).unwrap());
        fs::create_dir(home.path("outside/sub").join(format!("unwatched-{new}"))).unwrap();
        let events = poll(&watchers, &watcher).await.unwrap();
        assert_eq!(Vec::from_iter(events.into_iter().map(|it| it.name)), wanted);
    }
}

#[tokio::test]
async fn a_watcher_follows_no_directory_that_has_left_a_link_in_its_place() {
    let (home, watchers) = (Home::new(), Watchers::default());
    fs::create_dir_all(home.path("top/moved/sub")).unwrap();
    let watch = serde_json::from_str(r#"{"path": "top", "recursive": true}"#).unwrap();
    let watcher = watchers.create(&home.user(), watch).await.unwrap();
    fs::rename(home.path("top/moved"), home.path("outside")).unwrap();
    symlink("../outside", home.path("top/moved")).unwrap();
    poll(&watchers, &watcher).await.unwrap();
    fs::create_dir(home.path("outside/sub/new")).unwrap();
    assert!(poll(&watchers, &watcher).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_watcher_tells_of_a_gap_before_any_change_that_follows_it() {
    let (home, watchers) = (Home::new(), Watchers::default());
    let watch = serde_json::from_str(r#"{"path": "."}"#).unwrap();
    let watcher = watchers.create(&home.user(), watch).await.unwrap();
    for _ in 0..=MAX_UNREAD_CHANGES / 2 {
        fs::hard_link(home.path("file"), home.path("link")).unwrap();
        fs::remove_file(home.path("link")).unwrap();
    }
    poll(&watchers, &watcher).await.unwrap();
    fs::create_dir(home.path("later")).unwrap();
    assert_eq!(poll(&watchers, &watcher).await.err().map(|it| it.code), Some(Code::DataLoss));
    fs::create_dir(home.path("last")).unwrap();
    assert_eq!(poll(&watchers, &watcher).await.unwrap()[0].name, "last");
}

#[tokio::test]
async fn watchers_with_no_room_keep_their_changes_on_the_disk() {
    let (home, watchers) = (Home::new(), Watchers::new(Room::new(0, &std::env::temp_dir())));
    let stream = follow(&watchers, &home.user(), recursive(".")).await.unwrap();
    let watcher = watchers.create(&home.user(), recursive(".")).await.unwrap();
    let names = Vec::from_iter((0..1000).map(|number| format!("line\n{number}")));
    names.iter().for_each(|name| symlink("file", home.path(name)).unwrap());
    let polled = poll(&watchers, &watcher).await.unwrap();
    assert_eq!(Vec::from_iter(polled.into_iter().map(|it| it.name)), names);
    let streamed = stream.skip(1).take(names.len()).map(|it| match it.unwrap() {
        Watched::Filesystem(change) => change.name,
        other => panic!("{other:?}"),
    });
    assert_eq!(streamed.collect::<Vec<_>>().await, names);
}

#[tokio::test]
async fn a_watcher_that_cannot_follow_a_directory_fails_from_then_on() {
    let (home, watchers) = (Home::new(), Watchers::default());
    let long = vec!["x".repeat(250); 10].join("/");
    for top in ["top", "outside"] {
        fs::create_dir_all(home.path(top).join(&long)).unwrap();
    }
    let watcher = watchers.create(&home.user(), recursive("top")).await.unwrap();
    // No path may be so long, and this needs no limit of the whole computer's to be reached.
    fs::rename(home.path("outside"), home.path("top").join(&long).join("deeper")).unwrap();
    assert!(!poll(&watchers, &watcher).await.unwrap().is_empty());
    for _ in 0..3 {
        assert!(poll(&watchers, &watcher).await.unwrap_err().message.contains("has stopped"));
    }
}

#[tokio::test]
async fn a_watcher_finds_the_directories_that_were_made_while_the_kernel_dropped_events() {
    let (home, watchers) = (Home::new(), Watchers::default());
    let watcher = watchers.create(&home.user(), recursive(".")).await.unwrap();
    let queued = fs::read_to_string("/proc/sys/fs/inotify/max_queued_events").unwrap();
    for _ in 0..=queued.trim().parse::<usize>().unwrap() / 2 {
        fs::hard_link(home.path("file"), home.path("link")).unwrap();
        fs::remove_file(home.path("link")).unwrap();
    }
    fs::create_dir(home.path("src")).unwrap();
    poll(&watchers, &watcher).await.unwrap();
    assert_eq!(poll(&watchers, &watcher).await.unwrap_err().code, Code::DataLoss);
    fs::create_dir(home.path("src/new")).unwrap();
    assert_eq!(poll(&watchers, &watcher).await.unwrap()[0].name, "src/new");
}

/// For each of this process's queues that watches `path`, how many directories it watches.
fn kernel_watches(path: &std::path::Path) -> Vec<usize> {
    let inode =
        format!(" ino:{:x} ", std::os::unix::fs::MetadataExt::ino(&path.metadata().unwrap()));
    let descriptors = fs::read_dir("/proc/self/fdinfo").unwrap();
    let infos = descriptors.filter_map(|it| fs::read_to_string(it.unwrap().path()).ok());
    infos.filter(|it| it.contains(&inode)).map(|it| it.matches("inotify wd:").count()).collect()
}

#[tokio::test]
async fn the_kernel_keeps_one_copy_of_a_change_however_many_watchers_there_are() {
    let (home, watchers) = (Home::new(), Watchers::default());
    let mut all = Vec::new();
    for _ in 0..MAX_POLLED_WATCHERS {
        all.push(watchers.create(&home.user(), recursive(".")).await.unwrap());
    }
    assert_eq!(kernel_watches(&home.path(".")).len(), 1);
    fs::create_dir(home.path("new")).unwrap();
    for watcher in &all {
        assert_eq!(poll(&watchers, watcher).await.unwrap()[0].name, "new");
    }
}

#[tokio::test]
async fn watchers_of_one_directory_begin_and_end_apart() {
    let (home, watchers) = (Home::new(), Watchers::default());
    let names = async |watcher: &Watcher| {
        Vec::from_iter(poll(&watchers, watcher).await.unwrap().into_iter().map(|it| it.name))
    };
    fs::create_dir_all(home.path("top/sub")).unwrap();
    let outer = watchers.create(&home.user(), recursive("top")).await.unwrap();
    fs::create_dir(home.path("top/sub/early")).unwrap();
    let inner = watchers.create(&home.user(), recursive("top/sub")).await.unwrap();
    assert_eq!(names(&outer).await, ["sub/early"]);
    assert_eq!(kernel_watches(&home.path("top/sub")), [3]);

    watchers.remove(&outer).unwrap();
    assert!(names(&inner).await.is_empty());
    assert_eq!(kernel_watches(&home.path("top/sub")), [2]);
    fs::create_dir(home.path("top/sub/early/late")).unwrap();
    assert_eq!(names(&inner).await, ["early/late"]);
}

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, symlink};
use std::time::{Duration, SystemTime};

use rustix::fs::{CWD, FileType, Mode, mknodat};

use super::give_away;
use super::own_files::OwnFiles;
use super::pack::pack;
use super::unpack::unpack;

#[test]
fn a_tree_keeps_its_links_modes_dates_and_long_names() {
    let (from, to) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (from, to, long) = (from.path(), to.path(), format!("deep/{}\n", "n".repeat(200)));
    fs::create_dir(from.join("deep")).unwrap();
    fs::write(from.join(&long), "data").unwrap();
    fs::set_permissions(from.join(&long), Permissions::from_mode(0o4751)).unwrap();
    fs::hard_link(from.join(&long), from.join("hard")).unwrap();
    symlink(&long, from.join("soft")).unwrap();
    mknodat(CWD, from.join("pipe"), FileType::Fifo, Mode::RUSR, 0).unwrap();
    let date = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000);
    File::open(from.join("deep")).unwrap().set_modified(date).unwrap();

    let mut archive = Vec::new();
    pack(from, &OwnFiles::default(), &mut archive).unwrap();
    unpack(&archive[..], to, true).unwrap();
    let metadata = |name: &str| fs::symlink_metadata(to.join(name)).unwrap();
    give_away(to, metadata("hard").uid(), metadata("hard").gid()).unwrap();

    assert_eq!(fs::read(to.join("soft")).unwrap(), b"data");
    assert!(metadata("soft").is_symlink() && metadata("pipe").file_type().is_fifo());
    assert_eq!(metadata("hard").ino(), metadata(&long).ino());
    assert_eq!(metadata("hard").mode() & 0o7777, 0o4751);
    assert_eq!(metadata("deep").modified().unwrap(), date);
}

#[test]
fn an_archive_that_ends_within_a_file_is_refused() {
    let (from, to) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    fs::write(from.path().join("file"), [1; 10_000]).unwrap();
    let mut archive = Vec::new();
    pack(from.path(), &OwnFiles::default(), &mut archive).unwrap();
    let error = unpack(&archive[..5000], to.path(), true).unwrap_err();
    assert!(format!("{error:#}").ends_with("file: it is not a whole tar file"), "{error:#}");
}

#[test]
fn a_copy_of_a_stage_leaves_out_only_what_roost_added() {
    let sources = tempfile::tempdir().unwrap();
    let root = sources.path().join("0/all");
    for file in [".roost/roost", "etc/passwd", "etc/mine", "etc/sudoers.d/roost"] {
        fs::create_dir_all(root.join(file).parent().unwrap()).unwrap();
        fs::write(root.join(file), "").unwrap();
    }
    let added = ["etc", "etc/passwd", "etc/sudoers.d", "etc/sudoers.d/roost", "absent"];
    let own = OwnFiles::among(&root.join(".roost"), added.map(|it| root.join(it)).into());
    let (mut archive, to) = (Vec::new(), tempfile::tempdir().unwrap());
    pack(sources.path(), &own, &mut archive).unwrap();
    unpack(&archive[..], to.path(), true).unwrap();
    let copied = walkdir::WalkDir::new(to.path().join("0/all")).min_depth(1).into_iter();
    assert_eq!(
        Vec::from_iter(copied.map(|it| it.unwrap().file_name().to_owned())),
        ["etc", "mine"]
    );
}

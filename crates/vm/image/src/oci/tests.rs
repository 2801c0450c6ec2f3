use std::collections::BTreeMap;

use ruzstd::encoding::{CompressionLevel, compress_to_vec};
use serde_json::{Value, json};
use tar::{EntryType, Header};

use super::*;
use roost_agent::archive::members::{self, Members, Records};

const DISK_BYTES: u64 = 1 << 20;
const MANIFEST: &str = "application/vnd.oci.image.manifest.v1+json";

fn append(tar: &mut tar::Builder<Vec<u8>>, kind: EntryType, path: &str, rest: &[u8]) {
    let is_link = kind.is_symlink() || kind.is_hard_link();
    let (target, data) = if is_link { (rest, &[][..]) } else { (&[][..], rest) };
    let records = [("path", path.as_bytes()), ("linkpath", target)];
    tar.append_pax_extensions(records).unwrap();
    let mut header = Header::new_ustar();
    header.set_entry_type(kind);
    header.set_mode(0o755);
    header.set_size(data.len() as u64);
    tar.append_data(&mut header, "short", data).unwrap();
}

/// Each word is `directory/`, `file=text`, `link->target`, `hard:link` or an empty file.
fn layer(words: &str) -> Vec<u8> {
    let mut tar = tar::Builder::new(Vec::new());
    let marks = [("->", EntryType::Symlink), (":", EntryType::Link), ("=", EntryType::Regular)];
    for word in words.split_whitespace() {
        let plain = if word.ends_with('/') { EntryType::Directory } else { EntryType::Regular };
        let marked = marks.iter().find_map(|(mark, kind)| Some((word.split_once(mark)?, *kind)));
        let ((path, rest), kind) = marked.unwrap_or(((word, ""), plain));
        append(&mut tar, kind, path, rest.as_bytes());
    }
    tar.into_inner().unwrap()
}

/// The words of [`layer`] for an archive, as the `tar` crate reads it.
fn words(archive: &[u8]) -> String {
    let mut archive = tar::Archive::new(archive);
    let word = |mut entry: tar::Entry<_>| {
        let path = entry.path().unwrap().display().to_string();
        let target = entry.link_name().unwrap().unwrap_or_default().display().to_string();
        match entry.header().entry_type() {
            EntryType::Directory => format!("{path}/"),
            EntryType::Symlink => format!("{path}->{target}"),
            EntryType::Link => format!("{path}:{target}"),
            _ => format!("{path}={}", std::io::read_to_string(&mut entry).unwrap()),
        }
    };
    Vec::from_iter(archive.entries().unwrap().map(Result::unwrap).map(word)).join(" ")
}

fn sha256(bytes: &[u8]) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA256, bytes))
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

/// Two frames, with one to be skipped between them.
fn zstd(bytes: &[u8]) -> Vec<u8> {
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let [first, second] = [first, second].map(|it| compress_to_vec(it, CompressionLevel::Fastest));
    [&first[..], b"\x50\x2a\x4d\x18\x02\0\0\0ab", &second].concat()
}

fn configuration(architecture: &str, layers: &[Vec<u8>], config: &Value) -> Vec<u8> {
    let digests = Vec::from_iter(layers.iter().map(|it| format!("sha256:{}", sha256(it))));
    let rootfs = json!({"type": "layers", "diff_ids": digests});
    let all =
        json!({"os": "linux", "architecture": architecture, "rootfs": rootfs, "config": config});
    all.to_string().into()
}

type Compress = fn(&[u8]) -> Vec<u8>;

/// An archive in the making.
#[derive(Default)]
struct Saved {
    files: BTreeMap<String, Vec<u8>>,
    links: Vec<(&'static str, &'static str)>,
    config: Value,
    compress: Option<Compress>,
}

impl Saved {
    fn of(layers: &[Vec<u8>]) -> Self {
        Self::default().with(layers)
    }

    fn with(mut self, layers: &[Vec<u8>]) -> Self {
        let image = self.image("amd64", layers);
        self.index(&[image]);
        self
    }

    fn blob(&mut self, kind: &str, bytes: Vec<u8>) -> Value {
        let (digits, size) = (sha256(&bytes), bytes.len());
        self.files.insert(format!("blobs/sha256/{digits}"), bytes);
        json!({"mediaType": kind, "digest": format!("sha256:{digits}"), "size": size})
    }

    fn image(&mut self, architecture: &str, layers: &[Vec<u8>]) -> Value {
        let config = configuration(architecture, layers, &self.config);
        let config = self.blob("application/vnd.oci.image.config.v1+json", config);
        let compress = self.compress.unwrap_or(<[u8]>::to_vec);
        let kind = "application/vnd.oci.image.layer.v1.tar";
        let layers = Vec::from_iter(layers.iter().map(|it| self.blob(kind, compress(it))));
        let manifest = json!({"schemaVersion": 2, "config": config, "layers": layers});
        self.blob(MANIFEST, manifest.to_string().into())
    }

    fn index(&mut self, manifests: &[Value]) {
        self.put("oci-layout", &json!({"imageLayoutVersion": "1.0.0"}));
        self.put("index.json", &json!({"schemaVersion": 2, "manifests": manifests}));
    }

    fn put(&mut self, name: &str, json: &Value) {
        self.files.insert(name.into(), json.to_string().into());
    }

    fn tar(&self) -> Vec<u8> {
        let mut tar = tar::Builder::new(Vec::new());
        for (name, target) in &self.links {
            append(&mut tar, EntryType::Symlink, name, target.as_bytes());
        }
        for (name, bytes) in &self.files {
            append(&mut tar, EntryType::Regular, &format!("./{name}"), bytes);
        }
        tar.into_inner().unwrap()
    }

    fn words(&self) -> String {
        words(&flattened(&self.tar()).unwrap().0)
    }

    #[track_caller]
    fn is_refused(&self, expected: &str) {
        let error = format!("{:#}", flattened(&self.tar()).map(drop).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

fn flattened(archive: &[u8]) -> anyhow::Result<(Vec<u8>, Option<Defaults>)> {
    let (scratch, mut output) = (tempfile::tempdir().unwrap(), Vec::new());
    let defaults = flatten(archive, &mut output, DISK_BYTES, scratch.path());
    assert_eq!(std::fs::read_dir(&scratch).unwrap().count(), 0);
    Ok((output, defaults?))
}

/// The image whose layers have these words, from the lowest up, with `|` between them.
fn stack(layers: &str) -> Saved {
    Saved::of(&Vec::from_iter(layers.split('|').map(layer)))
}

#[test]
fn a_whiteout_removes_only_what_lower_layers_have() {
    for (layers, expected) in [
        ("a=1 b=1 | .wh.a .wh.none", "b=1"),
        ("d/ d/e/f=1 d.x=1 dd=1 | .wh.d", "d.x=1 dd=1"),
        ("a=1 | a=2 .wh.a", "a=2"),
        ("a=1 | .wh.a | a=3", "a=3"),
        ("d/old=1 | .wh.d d/new=2", "d/ d/new=2"),
        ("d/old=1 d/e/old=1 x=1 | d/e/new=2 d/.wh..wh..opq d/z=2", "d/ d/e/ d/e/new=2 d/z=2 x=1"),
        ("d/old=1 | d/.wh..wh..opq", "d/"),
        ("a=1 | b=2 .wh..wh..opq", "b=2"),
        ("d/a=1 d/b=1 l->d | l/.wh.a", "d/ d/b=1 l->d"),
        ("d/e/a=1 l->/d | l/e/.wh..wh..opq", "d/ d/e/ l->/d"),
        ("d/a=1 l->d | l/.wh..wh..opq l/", "d/ d/a=1 l/"),
        ("d/a=1 l->d | .wh.l", "d/ d/a=1"),
    ] {
        assert_eq!(stack(layers).words(), expected, "{layers}");
    }
}

#[test]
fn a_later_layer_replaces_a_name_of_any_type_but_adds_to_a_directory() {
    for (layers, expected) in [
        ("d/a=1 | ./d/ /d/b=2", "d/ d/a=1 d/b=2"),
        ("d/e/a=1 | d=2", "d=2"),
        ("d/a=1 e/a=1 | d->e d/.wh.a", "d->e e/ e/a=1"),
        ("d/a=1 | d=2 | d/", "d/"),
        ("e/a=1 d->e | d/ d/b=2", "d/ d/b=2 e/ e/a=1"),
        ("a=1 l->a | l=2", "a=1 l=2"),
    ] {
        assert_eq!(stack(layers).words(), expected, "{layers}");
    }
}

#[test]
fn a_hard_link_keeps_its_data_whatever_becomes_of_the_first_name() {
    for (layers, expected) in [
        ("z=1 | a:./z", "a=1 z:a"),
        ("a=1 b:a c:b | .wh.a", "b=1 c:b"),
        ("a=1 b:a | a=2", "a=2 b=1"),
        (".roost/roost=1 b:.roost/roost", "b=1"),
    ] {
        assert_eq!(stack(layers).words(), expected, "{layers}");
    }
}

#[test]
fn a_symbolic_link_in_a_layers_path_leads_nowhere_but_into_the_image() {
    assert_eq!(stack("d/l->/etc | d/l/a=1").words(), "d/ d/l->/etc etc/ etc/a=1");
    assert_eq!(stack("l->../../x l/a=1 h:l/a").words(), "h=1 l->../../x x/ x/a:h");
    assert_eq!(stack("l->.roost l/roost=1").words(), "l->.roost");
}

#[test]
fn a_layer_that_escapes_or_makes_no_sense_is_refused() {
    for (layers, expected) in [
        ("a=1 | d/../../x=1", "layer 2 of 2: d/../../x: it leads outside the image"),
        ("h:../etc/passwd", "outside the image"),
        ("l->/etc h:l/passwd", "not a file"),
        ("d/ h:d", "not a file"),
        ("a->b b->a a/x=1", "loop"),
        ("a=1 a/b=1", "not a directory"),
        ("d/a=1 | d/.wh..", "names no file"),
        (&"d/".repeat(3000), "too long"),
    ] {
        stack(layers).is_refused(expected);
    }
    Saved::of(&[layer("a=12345")[..1538].into()]).is_refused("not a whole tar file");
}

#[test]
fn a_layers_long_names_owners_modes_dates_and_attributes_are_kept() {
    let (name, target) = ("n".repeat(200), "t".repeat(300));
    let attributes = Records::from([(b"SCHILY.xattr.security.capability".into(), b"\n\0=".into())]);
    let mut tar = tar::Builder::new(Vec::new());
    let records = [("SCHILY.xattr.security.capability", &b"\n\0="[..]), ("uid", b"3000000000")];
    tar.append_pax_extensions(records).unwrap();
    let mut header = Header::new_gnu();
    header.set_mode(0o4711);
    header.set_gid(8);
    header.set_mtime(4_102_444_800);
    header.set_size(0);
    tar.append_data(&mut header, &name, &[][..]).unwrap();
    header.set_entry_type(EntryType::Symlink);
    tar.append_link(&mut header, "z", &target).unwrap();

    let (output, _) = flattened(&Saved::of(&[tar.into_inner().unwrap()]).tar()).unwrap();
    let mut members = Members::new(&output[..]);
    let [file, link] = [(); 2].map(|()| members.advance().unwrap().unwrap());
    assert_eq!((file.path, link.target), (name.into(), target.into()));
    assert_eq!((file.records, link.records), (attributes, Records::new()));
    let header = file.header;
    assert_eq!((header.uid().unwrap(), header.gid().unwrap()), (3_000_000_000, 8));
    assert_eq!((header.mode().unwrap(), header.mtime().unwrap()), (0o4711, 4_102_444_800));
}

#[test]
fn a_pax_record_of_any_length_states_that_length() {
    for length in 0..1100 {
        let data = members::encode(&Records::from([(b"k".into(), vec![b'v'; length])]));
        assert!(data.starts_with(format!("{} k=", data.len()).as_bytes()));
    }
}

#[test]
fn layers_may_be_plain_gzip_or_zstd_and_may_lack_their_end() {
    let layers = [layer("a=1"), layer(""), layer("b=2")[..1537].into()];
    for compress in [<[u8]>::to_vec, gzip, zstd] {
        let saved = Saved { compress: Some(compress), ..Saved::default() }.with(&layers);
        assert_eq!(saved.words(), "a=1 b=2");
    }
}

#[test]
fn both_layouts_of_docker_save_are_read_and_checked() {
    let layers = [layer("a=1"), layer("a=2 b=2"), layer("a=1")];
    let config = configuration("amd64", &layers, &Value::Null);
    let blob = |bytes: &Vec<u8>| format!("blobs/sha256/{}", sha256(bytes));
    let mut new = Saved::of(&layers);
    let names = layers.each_ref().map(blob);
    new.put("manifest.json", &json!([{"Config": blob(&config), "Layers": names}]));
    assert_eq!(new.words(), "a=1 b=2");

    let mut old = Saved { links: vec![("3/layer.tar", "../1/layer.tar")], ..Saved::default() };
    let (name, names) = (sha256(&config) + ".json", ["1/layer.tar", "2/layer.tar", "3/layer.tar"]);
    old.put("manifest.json", &json!([{"Config": name, "Layers": names}]));
    old.files.extend(names[..2].iter().map(|it| it.to_string()).zip(layers));
    old.files.insert(name.clone(), config);
    assert_eq!(old.words(), "a=1 b=2");
    old.files.insert("2/layer.tar".into(), layer("a=2 b=3"));
    old.is_refused("layer 2 of 3: wrong digest");
    old.put("manifest.json", &json!([{"Config": name, "Layers": names[..1]}]));
    old.is_refused("lists 3");
    old.files.get_mut(&name).unwrap().push(b' ');
    old.is_refused("wrong digest");
}

#[test]
fn an_archive_with_any_blob_spoilt_or_missing_is_refused() {
    let whole = || Saved { compress: Some(gzip), ..Saved::default() }.with(&[layer("a=1")]);
    let blobs = Vec::from_iter(whole().files.into_keys().filter(|it| it.starts_with("blobs/")));
    assert_eq!(blobs.len(), 3);
    for name in blobs {
        let mut saved = whole();
        saved.files.get_mut(&name).unwrap()[5] ^= 1;
        saved.is_refused("wrong digest");
        saved.files.remove(&name);
        saved.is_refused("is missing from the archive");
    }
}

#[test]
fn the_one_image_for_linux_on_amd64_is_chosen() {
    let mut saved = Saved::default();
    let [ours, second] = ["a=1", "a=2"].map(|words| saved.image("amd64", &[layer(words)]));
    let arm = saved.image("arm64", &[layer("a=3")]);
    let (digest, platform) =
        (format!("sha256:{}", sha256(b"")), json!({"os": "linux", "architecture": "s390x"}));
    let absent = json!({"mediaType": MANIFEST, "digest": digest, "size": 0, "platform": platform});
    let nested = json!({"schemaVersion": 2, "manifests": [arm, absent, ours]}).to_string();
    let nested = saved.blob("application/vnd.oci.image.index.v1+json", nested.into());
    saved.index(&[nested.clone(), ours]);
    assert_eq!(saved.words(), "a=1");
    saved.index(&[nested, second]);
    saved.is_refused("2 images");
    saved.index(&[arm, absent]);
    saved.is_refused("it is for linux/arm64, linux/s390x, not linux/amd64");
    saved.index(&[]);
    saved.is_refused("no image");
}

#[test]
fn an_image_that_unpacks_to_more_than_its_disk_is_refused() {
    let large = |disks: u64| layer(&format!("a={}", "0".repeat((disks * DISK_BYTES) as usize + 1)));
    let squeezed = |layers| Saved { compress: Some(gzip), ..Saved::default() }.with(layers);
    let (one, replaced) = ([large(1)], [large(1), layer("a=1")]);
    squeezed(&one).is_refused("its files need a larger --disk-mib");
    assert_eq!(squeezed(&replaced).words(), "a=1");
    let (many, tail) = (vec![large(1); 5], [vec![0; 5 * DISK_BYTES as usize]]);
    for saved in [squeezed(&many), squeezed(&tail), Saved::of(&[large(5)])] {
        saved.is_refused("more than 4 times the disk's size");
    }
}

#[test]
fn a_filesystem_is_not_taken_for_an_image_though_it_has_a_manifest() {
    let archives = ["manifest.json=[] oci-layout blobs/a bin/sh", "etc/a=1", ""].map(layer);
    for archive in archives.into_iter().chain([b"junk".repeat(500)]) {
        assert_eq!(flattened(&archive).unwrap(), (Vec::new(), None));
    }
}

#[test]
fn an_images_env_workdir_and_user_are_taken_and_an_unknown_user_is_refused() {
    let mut tar = tar::Builder::new(Vec::new());
    append(&mut tar, EntryType::Regular, "etc/passwd", b"app:x:5:6::/app:/bin/sh\n");
    let layers = [tar.into_inner().unwrap()];
    let saved = |config| Saved { config, ..Saved::default() }.with(&layers);
    let defaults = |config| flattened(&saved(config).tar()).unwrap().1.unwrap();
    let config = json!({"Env": ["A=1", "UNSET", "A=b=c"], "WorkingDir": "srv", "User": "app"});
    let expected = Defaults {
        environment: [("A".into(), "b=c".into())].into(),
        directory: Some("/srv".into()),
        user: Some("app".into()),
        ..Defaults::default()
    };
    assert_eq!(defaults(config), expected);
    assert_eq!(defaults(json!({"Env": null, "WorkingDir": "", "User": ""})), Defaults::default());
    assert_eq!(defaults(json!({"Entrypoint": [""], "OnBuild": []})), Defaults::default());
    let dockers = json!({"Shell": ["zsh"], "OnBuild": ["RUN a"], "ExposedPorts": {"1/tcp": {}}, "Volumes": null});
    assert_eq!(
        defaults(dockers),
        Defaults { shell: vec!["zsh".into()], has_triggers: true, ..Defaults::default() }
    );
    let Defaults { volumes, stop_signal, .. } =
        defaults(json!({"Volumes": {"/data": {}}, "StopSignal": "SIGQUIT"}));
    assert_eq!((volumes, stop_signal), (["/data".into()].into(), Some(3)));
    let signals = ["9", "winch", "SIGSYS", "SIGRTMIN+3", "RTMAX", "0", "65", "SIG", "SIGNAL"];
    let numbers = signals.map(|it| super::signal_number(it).unwrap_or(-1));
    assert_eq!(numbers, [9, 28, 31, 37, 64, -1, -1, -1, -1]);
    saved(json!({"User": "ghost"})).is_refused("its USER, \"ghost\", is not among its accounts");
    saved(json!({"Env": ["A=\u{0}"]})).is_refused("zero byte");
}

#[test]
fn an_archive_is_not_taken_for_a_filesystem_because_the_hosts_disk_has_failed() {
    struct Failing;
    impl std::io::Read for Failing {
        fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
            Err(rustix::io::Errno::NOSPC.into())
        }
    }
    let (start, scratch) = (layer("manifest.json=[]"), tempfile::tempdir().unwrap());
    let input = std::io::Read::chain(&start[..1536], Failing);
    assert!(super::flatten(input, std::io::sink(), 1 << 30, scratch.path()).is_err());
}

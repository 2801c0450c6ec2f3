//! Importing, listing and deleting images.

use super::*;
use crate::backups::on_bucket;
use crate::harness::processes::fails;

async fn image_bytes(lab: &Lab) -> u64 {
    lab.objects("images/").await.iter().map(|(_, size)| size).sum()
}

/// `scripts/test` runs this first, to make the image that the other tests copy.
#[tokio::test]
async fn the_base_image_is_built_and_listed_as_ready() {
    // The host founds the fleet, which a copy of the image does not do.
    let lab = Lab::start(1).await;
    lab.kill(0).await;
    lab.add_base_image().await;
    lab.restart(0).await.unwrap();
    let client = lab.client(0);
    let listed: Value = retried(async || client.call_json(&get("/v1/images")).await).await;
    let [base] = &listed["images"].as_array().unwrap()[..] else { panic!("{listed}") };
    assert_eq!((&base["name"], &base["ready"]), (&json!("base"), &json!(true)));
}

#[tokio::test]
async fn an_imported_image_runs_and_is_kept_only_as_long_as_a_machine_needs_it() {
    let lab = Lab::with_linux(2).await;
    succeeds(&mut lab.cli("image rm base")).await;
    make_tar(&lab, "echo hello >greeting").await;
    succeeds(&mut lab.image_command("import tiny root.tar --memory-mib 128 --disk-mib 200")).await;
    assert!(fails(&mut lab.image_command("import tiny root.tar")).await.contains("already"));
    let listed: Value = lab.client(1).call_json(&get("/v1/images")).await.unwrap();
    let [tiny] = &listed["images"].as_array().unwrap()[..] else { panic!("{listed}") };
    assert_eq!((&tiny["name"], &tiny["ready"]), (&json!("tiny"), &json!(true)));

    let too_small = fails(&mut lab.cli("create vole --image tiny --disk-mib 100")).await;
    assert!(too_small.contains("200 or more"), "{too_small}");
    succeeds(&mut lab.cli("create vole --image tiny --idle-timeout-ms 0")).await;
    assert_eq!(lab.client(0).machine("vole").await.unwrap().memory_mib, 128);
    succeeds(&mut lab.cli("image rm tiny")).await;
    for host in lab.clients() {
        let create = post("/v1/machines").json(&json!({"image": "tiny"}));
        assert_eq!(refusal(host.call(&create).await), 422);
    }
    until("the unused image is collected", async || {
        lab.objects("images/base/").await.iter().all(|(_, size)| *size < 1 << 20)
    })
    .await;
    assert_eq!(
        lab.sh("vole", "read word </greeting; echo $word >/tmp/x; echo $word").await,
        "hello"
    );

    // Even the kernel is still there to boot from.
    lab.client(0).flush("vole").await.unwrap();
    let client = lab.destroy_owner("vole").await;
    retried(async || client.wake("vole").await).await;
    assert_eq!(lab.sh("vole", "read word </tmp/x; echo $word").await, "hello");
    assert!(image_bytes(&lab).await > 20 << 20);
    client.delete("vole").await.unwrap();
    until("the image is collected", async || image_bytes(&lab).await < 1 << 20).await;
}

#[tokio::test]
async fn a_host_does_not_take_a_new_image_for_one_whose_log_was_lost() {
    let lab = Lab::with_linux(1).await;
    make_tar(&lab, "echo hello >greeting").await;
    for memory_mib in [128, 160] {
        let objects = [lab.objects("images/tiny/").await, lab.objects("index/").await].concat();
        let lost: Vec<_> =
            objects.into_iter().map(|it| it.0).filter(|it| it.contains("tiny")).collect();
        if !lost.is_empty() {
            roost_store::Backend::delete(&lab.store, &lost).await.unwrap();
        }
        let import = format!("import tiny root.tar --memory-mib {memory_mib} --disk-mib 200");
        succeeds(&mut lab.image_command(&import)).await;
        let name = format!("vole-{memory_mib}");
        succeeds(&mut lab.cli(&format!("create {name} --image tiny"))).await;
        assert_eq!(lab.client(0).machine(&name).await.unwrap().memory_mib, memory_mib);
    }
    assert_eq!(lab.sh("vole-160", "read word </greeting; echo $word").await, "hello");
}

#[tokio::test]
async fn a_host_does_not_take_a_new_image_for_a_deleted_one_that_its_replica_has_no_word_of() {
    let lab = Lab::with_linux(1).await;
    let env = roost_types::Env::new(roost_types::SystemRuntime::current());
    let ((endpoint, url), spec) = (lab.bucket_location(), lab.spec());
    let (id, secret) = (&spec.access_key_id, &spec.secret_access_key);
    let store = roost_store::S3Backend::connect_with_keys(&url, Some(&endpoint), id, secret);
    let bucket = roost_store::Bucket::new(env.clone(), std::sync::Arc::new(store.unwrap()));
    let fence = roost_fence::Fence::new(env.clone(), bucket);
    fence.join_fleet(|_| Vec::new()).await.unwrap();
    make_tar(&lab, "true").await;
    for memory_mib in [128, 160] {
        let import = format!("import tiny root.tar --memory-mib {memory_mib} --disk-mib 200");
        succeeds(&mut lab.image_command(&import)).await;
        let name = format!("vole-{memory_mib}");
        succeeds(&mut lab.cli(&format!("create {name} --image tiny"))).await;
        assert_eq!(lab.client(0).machine(&name).await.unwrap().memory_mib, memory_mib);
        // Behind the host's back, which leaves it as it is once its replica has forgotten a delete.
        let deadline = env.now() + TEST_TIMEOUT;
        fence.delete_image(&"tiny".parse().unwrap(), deadline).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn an_image_and_a_sandbox_with_its_memory_and_its_time_left_go_to_another_fleet() {
    let (from, to) = tokio::join!(Lab::with_linux(1), Lab::start(1));
    let create = post("/v2/sandboxes").json(&json!({"templateID": "base", "timeout": 3000}));
    let sandbox: Value = from.client(0).call_json(&create).await.unwrap();
    let name = sandbox["sandboxID"].as_str().unwrap();
    let ends_at = async |lab: &Lab| {
        let shown: Value =
            lab.client(0).call_json(&get(format!("/sandboxes/{name}"))).await.unwrap();
        shown["endAt"].as_str().unwrap().to_owned()
    };
    from.sh(name, "echo in memory >/dev/shm/word; echo on disk >word").await;
    let first_end = ends_at(&from).await;
    from.client(0).checkpoint(name).await.unwrap();
    let file = from.dir().join("backup.tar").display().to_string();
    succeeds(&mut on_bucket(&from, &format!("export {file}"))).await;
    // The bucket's clock counts whole seconds.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;

    let said = succeeds(&mut on_bucket(&to, &format!("import {file}"))).await;
    assert!(said.contains("1 machine, 0 volumes, 1 image;"), "{said}");
    assert_eq!(to.sh(name, "cat /dev/shm/word word").await, "in memory\non disk");
    assert!(ends_at(&to).await > first_end);
    to.create_linux("vole", "").await;
    to.client(0).delete(name).await.unwrap();
    to.client(0).call(&delete("/v1/images/base")).await.unwrap();
    to.sh("vole", "python3 -c pass").await;
    to.client(0).delete("vole").await.unwrap();
    until("the image's space returns", async || image_bytes(&to).await < 1 << 20).await;
}

#[tokio::test]
async fn an_image_that_is_made_without_root_keeps_its_owners_and_modes() {
    let lab = Lab::with_linux(1).await;
    let tools = "/bin/stat $(ldd /bin/stat | grep -o '/[^ ]*')";
    let odd = "mkdir shut && echo secret >shut/file && chmod 4711 shut/file && chmod 555 shut";
    make_tar(&lab, &format!("cp -nL --parents {tools} . ; {odd}")).await;

    // All that it needs goes where anyone can read it: the checkout may be in root's home.
    let (scratch, import) =
        (tempfile::tempdir().unwrap(), lab.image_command("import odd root.tar"));
    let import = import.as_std();
    let script = r#"set -e; chmod u+w "$1/root/shut"
        cp "$0" "$1/root.tar" "$ROOST_DOWNLOADS"/*-kernel.tar .; chmod -R a+rwX .; shift
        [ "$(id -u)" != 0 ] || nobody="setpriv --reuid 65534 --regid 65534 --clear-groups"
        ROOST_DOWNLOADS=. TMPDIR=$PWD exec $nobody ./roost "$@""#;
    let mut shell = tokio::process::Command::new("sh");
    shell.args(["-c", script]).arg(import.get_program()).arg(lab.dir()).args(import.get_args());
    shell.envs(import.get_envs().filter_map(|(name, value)| Some((name, value?))));
    succeeds(shell.current_dir(&scratch).kill_on_drop(true)).await;

    succeeds(&mut lab.cli("create vole --image odd")).await;
    let modes = lab.sh("vole", "/bin/stat -c '%u %a' /shut /shut/file /.roost/roost").await;
    assert_eq!(modes, "7 555\n7 4711\n0 755");
}

#[tokio::test]
async fn what_cannot_become_an_image_gets_a_clear_error_and_leaves_the_name_free() {
    let lab = Lab::with_linux(1).await;
    let import = async || fails(&mut lab.image_command("import bad root.tar --disk-mib 200")).await;
    let cases = [
        ("touch proc", "did not boot: roost-init: cannot mount /proc"),
        ("touch bin/bash", "cannot run /bin/bash"),
        ("yes | head -c 200M >large", "larger --disk-mib"),
    ];
    for (change, expected) in cases {
        make_tar(&lab, change).await;
        let complaint = import().await;
        assert!(expected.split(": ").all(|part| complaint.contains(part)), "{complaint}");
    }
    let tar = std::fs::File::options().write(true).open(lab.dir().join("root.tar")).unwrap();
    // The second cut is between two members.
    for length in [100_000, 512] {
        tar.set_len(length).unwrap();
        let complaint = import().await;
        assert!(complaint.contains("not a whole tar file"), "{complaint}");
    }
    assert_eq!(refusal(lab.client(0).call(&get("/v1/images/bad")).await), 404);
}

/// GNU tar puts off the links that lead outside until the end. By then `way` leads to the folder
/// `argv[1]`, so `loot` becomes a hard link to a file in it.
const ADD_STEALING_LINKS: &str = r#"
import sys, tarfile
with tarfile.open("root.tar", "a") as tar:
    for name, kind, target in [
        ("decoy", tarfile.DIRTYPE, ""),
        ("decoy/token", tarfile.SYMTYPE, "/nowhere"),
        ("way", tarfile.SYMTYPE, "decoy"),
        ("loot", tarfile.LNKTYPE, "way/token"),
        ("way", tarfile.SYMTYPE, "outside"),
        ("outside", tarfile.SYMTYPE, sys.argv[1]),
    ]:
        member = tarfile.TarInfo(name)
        member.type, member.linkname, member.mode = kind, target, 0o755
        tar.addfile(member)
"#;

#[tokio::test]
async fn a_hostile_archive_cannot_link_this_computers_files_into_an_image() {
    let lab = Lab::with_linux(1).await;
    std::fs::write(lab.dir().join("token"), "the operator's").unwrap();
    make_tar(&lab, "true").await;
    let import = |words: &str| {
        let mut import = lab.image_command(&format!("import {words} --disk-mib 200"));
        // A hard link cannot leave its filesystem.
        import.env("TMPDIR", lab.dir());
        import
    };
    let mut gzip = tokio::process::Command::new("gzip");
    succeeds(gzip.args(["--keep", "root.tar"]).current_dir(lab.dir())).await;
    succeeds(&mut import("honest root.tar.gz")).await;

    let mut python = tokio::process::Command::new("python3");
    succeeds(python.args(["-c", ADD_STEALING_LINKS]).arg(lab.dir()).current_dir(lab.dir())).await;
    let complaint = fails(&mut import("hostile root.tar")).await;
    assert!(complaint.contains("loot: Cannot hard link"), "{complaint}");
}

/// `/disk` is what the jail calls the new filesystem. A block that `pwrite` fails is tried again with `write`.
#[tokio::test]
async fn one_failed_write_to_a_new_filesystem_fails_its_image() {
    let lab = Lab::with_linux(1).await;
    make_tar(&lab, "head -c 8M /dev/urandom >data").await;
    let import = lab.image_command("import odd root.tar --memory-mib 128 --disk-mib 200");
    let import = import.as_std();
    for failing in ["2000", "400", "30", "2000+"] {
        let mut strace = tokio::process::Command::new("strace");
        strace.args("-f --seccomp-bpf -o /dev/null -P /disk -e trace=write,pwrite64".split(' '));
        strace.arg(format!("--inject=pwrite64:error=ENOSPC:when={failing}"));
        strace.arg("--inject=write:error=ENOSPC").arg(import.get_program()).args(import.get_args());
        strace.envs(import.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let complaint = fails(strace.current_dir(lab.dir()).kill_on_drop(true)).await;
        assert!(complaint.contains("a write to the host's disk failed"), "{failing}: {complaint}");
        assert_eq!(lab.client(0).send(&get("/v1/images/odd")).await.unwrap().status, 404);
    }
}

/// Fedora's `/etc/shadow` is such a file, and nothing in the jail has the capability to read it.
#[tokio::test]
async fn a_file_that_not_even_its_owner_may_read_keeps_its_contents_and_its_mode() {
    let lab = Lab::with_linux(1).await;
    make_tar(&lab, "cp -nL --parents /bin/stat $(ldd /bin/stat | grep -o '/[^ ]*') . ; true").await;
    let add = "echo secret >shadow && tar --owner 0 --mode 0 -rf root.tar shadow";
    succeeds(tokio::process::Command::new("sh").args(["-c", add]).current_dir(lab.dir())).await;
    succeeds(&mut lab.image_command("import odd root.tar --memory-mib 128 --disk-mib 200")).await;
    succeeds(&mut lab.cli("create vole --image odd")).await;
    assert_eq!(lab.sh("vole", "/bin/stat -c '%u %a %s' /shadow").await, "0 0 7");
}

#[tokio::test]
async fn an_import_keeps_a_date_after_2038() {
    let lab = Lab::with_linux(1).await;
    let tools = "/bin/stat $(ldd /bin/stat | grep -o '/[^ ]*')";
    make_tar(&lab, &format!("cp -nL --parents {tools} . ; touch -d @4102444800 late")).await;
    succeeds(&mut lab.image_command("import odd root.tar --memory-mib 128 --disk-mib 200")).await;
    succeeds(&mut lab.cli("create vole --image odd")).await;
    assert_eq!(lab.sh("vole", "/bin/stat -c %Y /late").await, "4102444800");
}

/// The capabilities are `CAP_DAC_OVERRIDE` and `CAP_FOWNER`, whose bits make a newline.
const ADD_ATTRIBUTES: &str = r#"
import io, struct, tarfile
text = lambda *it: struct.pack(*it).decode("utf-8", "surrogateescape")
acl = text("<I" + 5 * "HHi", 2, 1, 6, -1, 2, 4, 1000, 4, 0, -1, 16, 4, -1, 32, 0, -1)
cat, capable = open("/bin/cat", "rb").read(), text("<5I", 0x2000001, 0xA, 0, 0, 0)
with tarfile.open("root.tar", "a", format=tarfile.PAX_FORMAT) as tar:
    for name, mode, data, headers in [
        ("secret", 0o600, b"secret", {"SCHILY.acl.access": "user:someone:r--"}),
        ("shared", 0o640, b"shared", {"SCHILY.xattr.system.posix_acl_access": acl}),
        ('a "' + 100 * "c", 0o755, cat, {"SCHILY.xattr.security.capability": capable}),
        ("replaced", 0o755, cat, {"SCHILY.xattr.security.capability": capable}),
        ("./replaced", 0o755, cat, {}),
        # `debugfs` would run the end of a long line as a command, and shorten a long name.
        ("sly", 0o644, b"", {"SCHILY.xattr.user." + 9000 * "!": "", "SCHILY.xattr.user." + 300 * "n": ""}),
    ]:
        member = tarfile.TarInfo(name)
        member.mode, member.size, member.pax_headers = mode, len(data), headers
        tar.addfile(member, io.BytesIO(data))
"#;

#[tokio::test]
async fn an_import_keeps_capabilities_and_other_attributes_or_says_which_it_cannot() {
    let lab = Lab::with_linux(1).await;
    make_tar(&lab, "cp --parents /bin/cat .").await;
    let mut shell = tokio::process::Command::new("sh");
    let add = ["-c", "python3 -c \"$0\" && gzip root.tar", ADD_ATTRIBUTES];
    succeeds(shell.args(add).current_dir(lab.dir())).await;
    let mut import = lab.image_command("import odd root.tar.gz --memory-mib 128 --disk-mib 200");
    let output = import.output().await.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");

    succeeds(&mut lab.cli("create vole --image odd")).await;
    let read = "/a\\ * /secret; /bin/cat /shared; /replaced /secret 2>/dev/null || echo refused";
    assert_eq!(lab.sh("vole", read).await, "secretsharedrefused");
    assert!(said.contains("left out, such as SCHILY.acl.access of /secret"), "{said}");
    assert!(said.contains(" 3 attribute(s)"), "{said}");
}

/// Writes `app.tar.xz`, an OCI archive of `root.tar` and a second layer.
const MAKE_CONTAINER_IMAGE: &str = r#"
import gzip, hashlib, io, json, tarfile
def add(tar, name, data=b"", **fields):
    member = tarfile.TarInfo(name)
    for field, value in {"size": len(data), **fields}.items():
        setattr(member, field, value)
    tar.addfile(member, io.BytesIO(data))
upper = io.BytesIO()
with tarfile.open(fileobj=upper, mode="w") as tar:
    add(tar, ".wh.gone")
    add(tar, "opaque/.wh..wh..opq")
    add(tar, "opaque/né", uid=3000000, mode=0o4711)
    add(tar, "linked", type=tarfile.LNKTYPE, linkname="opaque/né")
    add(tar, "etc/passwd", b"app:x:5:6::/nonexistent:/bin/sh\n")
    add(tar, "etc/profile", b'PATH=/bin; for it in /etc/profile.d/*.sh; do . "$it"; done\n')
    add(tar, "secret", b"secret", mode=0o600)
    capable = {"SCHILY.xattr.security.capability": "\1\0\0\2\n" + 15 * "\0"}
    add(tar, "opt/bin/peek", open("/bin/cat", "rb").read(), mode=0o755, pax_headers=capable)
layers = [open("root.tar", "rb").read(), upper.getvalue()]
digest = lambda data: "sha256:" + hashlib.sha256(data).hexdigest()
text = lambda **fields: json.dumps(fields).encode()
with tarfile.open("app.tar.xz", "w:xz", preset=0) as tar:
    def blob(kind, data):
        add(tar, "blobs/" + digest(data).replace(":", "/"), data)
        return {"mediaType": "application/vnd.oci.image." + kind, "digest": digest(data), "size": len(data)}
    settings = {"Env": ["PATH=/opt/bin:/bin", "WORD=it's"], "WorkingDir": "/srv/app", "User": "app"}
    rootfs = {"type": "layers", "diff_ids": [digest(it) for it in layers]}
    config = blob("config.v1+json", text(os="linux", architecture="amd64", config=settings, rootfs=rootfs))
    layers = [blob("layer.v1.tar+gzip", gzip.compress(it, 1)) for it in layers]
    manifest = blob("manifest.v1+json", text(schemaVersion=2, config=config, layers=layers))
    add(tar, "index.json", text(schemaVersion=2, manifests=[manifest]))
    add(tar, "oci-layout", text(imageLayoutVersion="1.0.0"))
"#;

#[tokio::test]
async fn a_container_image_runs_with_its_layers_env_workdir_and_user() {
    let lab = Lab::with_linux(1).await;
    let tools = "cp -nL --parents /bin/stat $(ldd /bin/stat | grep -o '/[^ ]*') .";
    make_tar(&lab, &format!("{tools}; mkdir opaque; touch gone opaque/old")).await;
    let mut python = tokio::process::Command::new("python3");
    succeeds(python.args(["-c", MAKE_CONTAINER_IMAGE]).current_dir(lab.dir())).await;
    succeeds(&mut lab.image_command("import app app.tar.xz --memory-mib 128 --disk-mib 200")).await;
    succeeds(&mut lab.cli("create vole --image app")).await;

    let files = "stat -c '%n %u %a %h' /opaque/*; echo /gon?; peek /secret";
    assert_eq!(lab.sh("vole", files).await, "/opaque/né 3000000 4711 2\n/gon?\nsecret");
    let show = "echo $(stat -c %u:%g /proc/$$) $PWD $WORD $PATH";
    let expected = "5:6 /srv/app it's /opt/bin:/bin";
    let login = async |flags: &str| {
        succeeds(lab.cli(&format!("exec vole {flags} -- sh -l -c")).arg(show)).await
    };
    assert_eq!(lab.sh("vole", show).await, expected);
    assert_eq!(login("").await.trim(), expected);
    let own = login("--user root --cwd /opt --env WORD=own --env PATH=/own:/bin").await;
    assert_eq!(own.trim(), "0:0 /opt own /own:/bin");

    succeeds(lab.cli("service set vole").arg(format!("{show} >/tmp/shown"))).await;
    let shown = async || lab.sh("vole", "peek /tmp/shown; true").await;
    until("the service has run", async || !shown().await.is_empty()).await;
    assert_eq!(shown().await, expected);
}

//! Images that hosts make: pulls, imports, Dockerfiles and commits.

use std::process::Stdio;

use tokio::process::{Child, Command};

use super::*;
use crate::backups::on_bucket;
use crate::harness::processes::fails;

const PASSWORD: &str = "open-sesame-42";
const ACCOUNTS: &str = "vole:$2b$04$zbyRAiP.sbSDzN6epx9udOWm3BLtMY0M9ouBL3ak5UuOiiPEp9dHa";

/// Starts a registry that wants a password, and returns its address. No other test has that address,
/// and the registry cannot say which port it was given.
async fn start_registry(directory: &std::path::Path) -> (Child, String) {
    let [_, a, b, c] = std::process::id().to_be_bytes();
    let free = std::net::TcpListener::bind((std::net::Ipv4Addr::new(127, 128 + a, b, c), 0));
    let address = free.unwrap().local_addr().unwrap().to_string();
    let settings = json!({
        "version": 0.1,
        "http": {"addr": address},
        "storage": {"filesystem": {"rootdirectory": "stored"}},
        "auth": {"htpasswd": {"realm": "test", "path": "accounts"}},
    });
    std::fs::write(directory.join("settings.yml"), settings.to_string()).unwrap();
    std::fs::write(directory.join("accounts"), ACCOUNTS).unwrap();
    let mut registry = Command::new("docker-registry");
    registry.args(["serve", "settings.yml"]).current_dir(directory).kill_on_drop(true);
    let registry = registry.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    until("the registry listens", async || std::net::TcpStream::connect(&address).is_ok()).await;
    (registry, address)
}

async fn bytes_under(lab: &Lab, prefix: &str) -> u64 {
    lab.objects(prefix).await.iter().map(|(_, size)| size).sum()
}

async fn image(client: &Client, name: &str) -> Value {
    retried(async || client.call_json(&get(format!("/v1/images/{name}"))).await).await
}

/// Waits until no build has packs, uploads or scratch files left.
async fn until_nothing_is_left(lab: &Lab) {
    let scratch =
        |host| std::fs::read_dir(lab.cache_dir(host).join("builds")).into_iter().flatten();
    until("nothing is left of the builds", async || {
        lab.objects("images/0---").await.iter().all(|(_, size)| *size < 4096)
            && lab.objects("builds/parts/").await.is_empty()
            && lab.running().into_iter().flat_map(scratch).count() == 0
    })
    .await;
}

#[tokio::test]
async fn pulled_images_share_their_layers_and_a_bad_one_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let (_registry, address) = start_registry(directory.path()).await;
    let lab = Lab::with_flags(2, &["--registry-allow", &address]).await;
    lab.add_base_image().await;
    make_tar(&lab, "cp --parents /usr/bin/md5sum .").await;
    let mut push = Command::new("python3");
    push.args(["-c", include_str!("push_images.py"), &address, &format!("vole:{PASSWORD}")]);
    let digest = succeeds(push.current_dir(lab.dir())).await;
    let pull = |name: &str, tag_and_flags: &str| {
        let mut pull = lab.cli(&format!("image pull {name} {address}/app:{tag_and_flags}"));
        pull.env("ROOST_USERNAME", "vole").env("ROOST_REGISTRY_PASSWORD", PASSWORD);
        pull
    };

    let wrong = fails(pull("app", "one").env("ROOST_REGISTRY_PASSWORD", "guess")).await;
    assert!(wrong.contains("refuses this username and password"), "{wrong}");
    for (tag, expected) in [
        ("arm", "it is for linux/arm64"),
        ("none", "manifest unknown"),
        ("escape", "it leads outside the image"),
        ("bomb --disk-mib 64", "it unpacks to more than"),
    ] {
        let complaint = fails(&mut pull("app", tag)).await;
        let shown = image(&lab.client(1), "app").await;
        assert!(complaint.contains(expected), "{complaint}");
        assert!(
            shown["state"] == "failed" && shown["error"].to_string().contains(expected),
            "{shown}"
        );
    }
    until_nothing_is_left(&lab).await;

    succeeds(&mut pull("app", "one --memory-mib 128")).await;
    assert!(fails(&mut pull("app", "two")).await.contains("name_taken"));
    succeeds(&mut lab.cli("create old --image app")).await;
    let first_bytes = bytes_under(&lab, "images/0---").await;
    let create = async {
        for client in lab.clients().iter().cycle() {
            let create = post("/v1/machines").json(&json!({"image": "app"}));
            let made: Value = retried(async || client.call_json(&create).await).await;
            retried(async || client.delete(made["name"].as_str().unwrap()).await).await;
            if made["memory_mib"] == 160 {
                break;
            }
        }
    };
    let mut replace = pull("app", "two --memory-mib 160 --replace");
    tokio::join!(succeeds(&mut replace), create);
    let added_bytes = bytes_under(&lab, "images/0---").await.saturating_sub(first_bytes);
    assert!(added_bytes + (30 << 20) < first_bytes, "{added_bytes} were added to {first_bytes}");

    let show = "read own </own; echo $own $WORD $PWD";
    assert_eq!(lab.sh("old", show).await, "one one /srv");
    succeeds(&mut lab.cli("rm old")).await;
    succeeds(&mut lab.cli("create new --image app")).await;
    succeeds(&mut lab.cli("image rm app")).await;
    assert_eq!(lab.sh("new", show).await, "two two /srv");
    assert!(lab.sh("new", "md5sum /shared").await.starts_with(digest.trim()));
    succeeds(&mut on_bucket(&lab, "fsck")).await;
    succeeds(&mut lab.cli("rm new")).await;
    until_nothing_is_left(&lab).await;
    let found = Command::new("grep").args(["-rlF", PASSWORD]).arg(lab.dir()).output().await;
    assert_eq!(String::from_utf8_lossy(&found.unwrap().stdout), "");
}

/// The capabilities are `CAP_DAC_OVERRIDE` and `CAP_FOWNER`, whose bits make a newline.
const MAKE_BUNDLE: &str = r#"
import io, os, struct, tarfile
capable = {"SCHILY.xattr.security.capability": struct.pack("<5I", 0x2000001, 0xA, 0, 0, 0).decode()}
os.mkdir("context")
with tarfile.open("context/bundle.tar.xz", "w:xz", format=tarfile.PAX_FORMAT) as tar:
    for name, data, fields in [
        ("cat", open("/bin/cat", "rb").read(), {"mode": 0o755, "pax_headers": capable}),
        ("secret", b"secret", {"mode": 0o4600, "uid": 3000000, "pax_headers": {"SCHILY.xattr.com.apple.x": ""}}),
        ("out", b"", {"type": tarfile.SYMTYPE, "linkname": "/"}),
        ("out/../inside", b"", {}),
    ]:
        member = tarfile.TarInfo(name)
        for field, value in {"size": len(data), **fields}.items():
            setattr(member, field, value)
        tar.addfile(member, io.BytesIO(data))
"#;

#[tokio::test]
async fn add_and_copy_keep_capabilities_and_large_owners_and_stay_in_their_destination() {
    let lab = Lab::with_linux(1).await;
    make_tar(&lab, "true").await;
    succeeds(&mut lab.cli("image import tiny root.tar --memory-mib 128 --disk-mib 200")).await;
    succeeds(Command::new("python3").args(["-c", MAKE_BUNDLE]).current_dir(lab.dir())).await;
    let dockerfile = "FROM tiny AS first\nADD bundle.tar.xz /added\nFROM tiny\n\
        COPY --from=first /added /kept\nCOPY --from=first --chown=5:6 /added /given\n";
    std::fs::write(lab.dir().join("Dockerfile"), dockerfile).unwrap();
    succeeds(&mut lab.cli("image build app -f Dockerfile context --disk-mib 300")).await;
    succeeds(&mut lab.cli("create vole --image app")).await;
    let show = "for it in /kept /given; do
        echo $($it/cat $it/secret) $(/.roost/bin/stat -c '%u %a' $it/secret) $it/insid* /insid*; done";
    assert_eq!(
        lab.sh("vole", show).await,
        "secret 3000000 4600 /kept/inside /insid*\nsecret 5 4600 /given/inside /insid*"
    );
}

const DOCKERFILE: &str = r#"
ARG SOURCE=nothing
FROM $SOURCE AS tools
RUN <<END
mkdir /out && echo made >/out/tool && /.roost/bin/ln -s tool /out/link
END
FROM $SOURCE AS unused
RUN exit 1

FROM $SOURCE
ARG WORD=default
ENV GREETING="hello, $WORD" PATH=/.roost/bin:$PATH
WORKDIR /srv/app
COPY --chown=5:6 . .
COPY --from=tools /out/link /out /opt/
ADD bundle.tar.gz /unpacked
RUN cat <<'END' >literal && touch /run/stale && (sleep 1000 >/dev/null 2>&1 &)
$WORD
END
RUN ! pidof sleep && [ ! -e /run/stale ] && cat /proc/sys/kernel/random/uuid >drawn
COPY --chmod=755 <<END /bin/greet
#!/bin/sh
echo $GREETING
END
USER 5:6
CMD ["greet"]
RUN id -u >/tmp/last
"#;

#[tokio::test]
async fn a_dockerfile_is_built_on_an_import_and_a_rebuild_runs_only_the_step_that_changed() {
    let lab = Lab::with_linux(2).await;
    make_tar(&lab, "cp -nL --parents /bin/mkdir $(ldd /bin/mkdir | grep -o '/[^ ]*') . ; true")
        .await;
    succeeds(&mut lab.cli("image import tiny root.tar --memory-mib 128 --disk-mib 200")).await;
    let fill = "mkdir -p context/src && cd context && echo code >src/main && ln -s main src/link &&
        echo no >secret && echo secret >.dockerignore && tar -czf bundle.tar.gz src";
    succeeds(Command::new("sh").args(["-c", fill]).current_dir(lab.dir())).await;
    let build = async |name: &str, text: &str, host: usize| {
        std::fs::write(lab.dir().join("Dockerfile"), text).unwrap();
        let words = format!("image build {name} -f Dockerfile context --disk-mib 300");
        let mut build = lab.cli(&format!("{words} --build-arg SOURCE=tiny --build-arg WORD=vole"));
        let built = build.env("ROOST_URL", format!("http://{}", lab.client(host).addr())).output();
        let built = built.await.unwrap();
        let log = String::from_utf8_lossy(&built.stderr).into_owned();
        assert!(built.status.success(), "{log}");
        succeeds(&mut lab.cli(&format!("create {name} --image {name}"))).await;
        log
    };

    assert_eq!(build("one", DOCKERFILE, 0).await.matches("Cached").count(), 0);
    let show = "echo $PWD $(id -u):$(id -g) $WORD * $(stat -c %u:%g src/main) $(readlink src/link)
        echo $(cat literal /opt/* /unpacked/src/main /tmp/last); /.roost/entrypoint";
    assert_eq!(
        lab.sh("one", show).await,
        "/srv/app 5:6 bundle.tar.gz drawn literal src 5:6 main\n$WORD made made code 5\nhello, vole"
    );
    let log = build("two", &DOCKERFILE.replace("RUN id -u", "RUN id -g"), 1).await;
    assert_eq!(log.matches("Cached").count(), 8, "{log}");
    let drawn = lab.sh("one", "cat drawn").await;

    for words in ["rm one", "image rm one", "image rm two", "image rm tiny", "image prune"] {
        succeeds(&mut lab.cli(words)).await;
    }
    assert_eq!(lab.sh("two", "cat drawn /tmp/last").await, format!("{drawn}\n6"));
    succeeds(&mut on_bucket(&lab, "fsck")).await;
    succeeds(&mut lab.cli("rm two")).await;
    until_nothing_is_left(&lab).await;
}

#[tokio::test]
async fn a_build_that_fails_is_deleted_or_loses_its_host_says_so_and_leaves_nothing_behind() {
    let lab = Lab::with_linux(2).await;
    let begin = async |host: usize, name: &str, script: &str| {
        let new = json!({"name": name, "dockerfile": format!("FROM scratch\nRUN {script}")});
        lab.client(host).call_json::<Value>(&post("/v1/images").json(&new)).await
    };
    let other = lab.client(1);
    let until_it_runs = async |begun: Value| {
        let build = get(format!("/v1/builds/{}", begun["build"].as_str().unwrap()));
        let log =
            async || retried(async || other.call_json::<Value>(&build).await).await["log"].take();
        until("the step runs", async || {
            log().await.as_array().unwrap().contains(&json!("running"))
        })
        .await;
    };
    let error_of = async |name: &str| {
        until("it has failed", async || image(&other, name).await["state"] == "failed").await;
        image(&other, name).await["error"].as_str().unwrap().to_owned()
    };

    let endless = "echo running; /.roost/bin/sleep 1000";
    until_it_runs(begin(0, "orphan", endless).await.unwrap()).await;
    assert_eq!(refusal(begin(1, "orphan", endless).await), 409);
    lab.kill(0).await;
    until_it_runs(begin(1, "deleted", endless).await.unwrap()).await;
    other.call(&delete("/v1/images/deleted")).await.unwrap();
    assert_eq!(refusal(other.call(&get("/v1/images/deleted")).await), 404);
    assert!(error_of("orphan").await.contains("the host that was making it has stopped"));

    begin(1, "orphan", "echo no $((6 * 7)) >&2; exit 3").await.unwrap();
    let error = error_of("orphan").await;
    assert!(
        error.starts_with("step 1 (RUN ") && error.ends_with("exited with 3: no 42"),
        "{error}"
    );
    let listed: Value = other.call_json(&get("/v1/images")).await.unwrap();
    assert_eq!(listed["images"].as_array().unwrap().len(), 1, "{listed}");
    succeeds(&mut lab.cli("image prune")).await;
    until_nothing_is_left(&lab).await;
}

#[tokio::test]
async fn a_committed_image_has_its_machines_memory_and_outlives_that_machine_and_its_image() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    start_counter(&lab, "vole", "").await;
    let (before, _) = ask(&client, "vole", Method::POST).await;
    lab.sh("vole", "echo kept >word").await;
    succeeds(&mut lab.cli("image commit vole golden")).await;
    let checkpoints = get("/v1/machines/vole/checkpoints");
    let left =
        async || client.call_json::<Value>(&checkpoints).await.unwrap()["checkpoints"].take();
    until("the commit's checkpoint is gone", async || left().await == json!([])).await;
    for words in ["rm vole", "image rm base", "create wren --image golden"] {
        succeeds(&mut lab.cli(words)).await;
    }
    assert_eq!(lab.sh("wren", "cat word").await, "kept");
    let (after, _) = ask(&client, "wren", Method::GET).await;
    assert_eq!(
        (after.count, after.identity, &*after.name),
        (before.count, before.identity, "wren")
    );
    succeeds(&mut on_bucket(&lab, "fsck")).await;
}

#[tokio::test]
async fn variables_that_are_filled_in_only_as_a_step_runs_count_towards_the_budget() {
    let lab = Lab::with_linux(1).await;
    let (long, patterns) = ("x".repeat(100_000), "$A ".repeat(200));
    let text = format!("FROM base AS a\nFROM a\nENV A={long}\nCOPY --from=a {patterns}/d/\n");
    std::fs::create_dir(lab.dir().join("context")).unwrap();
    std::fs::write(lab.dir().join("Dockerfile"), text).unwrap();
    let complaint = fails(&mut lab.cli("image build app -f Dockerfile context")).await;
    assert!(complaint.contains("step 2") && complaint.contains("may take 8 MiB"), "{complaint}");
}

#[tokio::test]
async fn a_tag_that_is_moving_is_waited_for_and_a_pinned_build_is_that_build() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let assign = post("/templates/tags").json(&json!({"target": "base", "tags": ["v1"]}));
    let assign = async || retried(async || client.call_json::<Value>(&assign).await).await;
    let pinned = format!("base:{}", assign().await["buildID"].as_str().unwrap());

    let tombstone = lab.tap.hold_next_write("images/base--", Stage::Answer);
    let read = async {
        tombstone.caught_one().await;
        let release = async {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            tombstone.release().await;
        };
        let call = get("/templates/base/tags");
        tokio::join!(retried(async || client.call_json::<Value>(&call).await), release).0
    };
    assert_eq!(tokio::join!(read, assign()).0[1]["tag"], "v1");

    import_small_image(&lab, "--replace").await;
    // A create reads the default tag after it has listed the others.
    let listed = lab.tap.hold_reads("images/base/");
    let overtake = async {
        listed.caught_one().await;
        lab.tap.stop_catching();
        assign().await;
        listed.release().await;
    };
    let create = post("/sandboxes").json(&json!({"templateID": pinned}));
    let made = tokio::join!(client.call_json::<Value>(&create), overtake).0;
    assert!(!made.is_ok_and(|it| it["memoryMB"] == 128), "it is of the later build");
}

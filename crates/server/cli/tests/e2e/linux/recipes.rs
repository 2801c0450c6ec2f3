//! A Dockerfile gives the image that Docker's reference says it does.

use tokio::process::Command;

use super::*;
use crate::harness::processes::fails;

/// A fleet, and a directory `context` that the shell script `fill` has filled.
async fn lab_with_context(fill: &str) -> Lab {
    let lab = Lab::with_linux(1).await;
    let fill = format!("set -e; umask 022; mkdir context; cd context; {fill}");
    succeeds(Command::new("sh").args(["-c", &fill]).current_dir(lab.dir())).await;
    lab
}

/// The command that builds `app` from no files, with BusyBox on its `PATH`, and then these `steps`.
fn build(lab: &Lab, steps: &str, flags: &str) -> Command {
    let text = format!("FROM scratch AS empty\nENV PATH=/.roost/bin\n{steps}");
    std::fs::write(lab.dir().join("Dockerfile"), text).unwrap();
    let disk = if steps.contains("FROM base") { "" } else { " --disk-mib 300" };
    let sizes = format!("--memory-mib 128{disk}");
    lab.cli(&format!("image build app --replace -f Dockerfile context {sizes} {flags}"))
}

/// Builds `app`, and makes the machine `vole` of it. Returns the build's log.
async fn build_vole(lab: &Lab, steps: &str, flags: &str) -> String {
    let built = build(lab, steps, flags).output().await.unwrap();
    let log = String::from_utf8_lossy(&built.stderr).into_owned();
    assert!(built.status.success(), "{log}");
    succeeds(&mut lab.cli("create vole --image app")).await;
    log
}

async fn assert_shows(lab: &Lab, table: &[(&str, &str)]) {
    for (script, expected) in table {
        assert_eq!(lab.sh("vole", &format!("echo $({script})")).await, *expected, "{script}");
    }
}

const RUNS: &str = r#"
ARG A=1 B=$A$A ID=5
SHELL ["/.roost/bin/bash", "-ec"]
WORKDIR /build
RUN echo $B $http_proxy $HTTP_PROXY >/seen && mkdir -p /opt/c && touch /opt/c/own && rmdir /build
RUN --mount=type=cache,target=/opt/c,uid=$ID,gid=6,mode=0700 --mount=type=cache,dst=new/deep \
    [ ! -e /opt/c/own ]; [ "$(stat -c %u:%g:%a /opt/c)" = 5:6:700 ]; echo se$((1))cret >/opt/c/key; \
    truncate -s 12G new/deep/file; cat /opt/c/key >>new/deep/file; sync
RUN --mount=type=cache,id=/opt/c,target=/other,uid=5,gid=6,mode=700,ro,sharing=locked \
    --network=default --security=insecure [ -s /other/key ] && ! touch /other/key
RUN rmdir /build
WORKDIR /
EXPOSE 80
ENTRYPOINT [""]
CMD echo ${BASH_VERSION:+ran}
"#;

#[tokio::test]
async fn steps_get_their_arguments_and_caches_and_the_image_keeps_only_what_it_should() {
    let lab = lab_with_context("true").await;
    let log = build_vole(&lab, RUNS, "--build-arg http_proxy=first --build-arg TYPO=1").await;
    assert!(log.contains("no use for EXPOSE") && log.contains("no ARG declares TYPO"), "{log}");
    let table = [
        ("cat /seen; printenv http_proxy", "11 first first"),
        ("id -un; id -u; stat -c %U /home/user", "user 1000 user"),
        ("ls -d /opt/c/* /build /other /.roost/caches 2>/dev/null", "/opt/c/own"),
        ("/.roost/entrypoint", "ran"),
    ];
    assert_shows(&lab, &table).await;
    let mut search = lab.cli("exec vole --user root -- sh -c");
    search.arg("strings /dev/vda | grep -Fo -e se$((1))cret -e '11 first' | uniq");
    assert_eq!(succeeds(&mut search).await.trim(), "11 first");

    succeeds(&mut lab.cli("rm vole")).await;
    build_vole(&lab, RUNS, "--build-arg http_proxy=second").await;
    assert_shows(&lab, &table).await;
}

/// A copy of all of `files` brings none of what Roost has added to that (W1615).
const BESIDE_USER: &str = "
RUN echo svc:x:10001:10001::/:/bin/sh >>/etc/passwd && rm /etc/sudoers.d/roost
FROM scratch AS files
COPY data /etc/
FROM base
COPY --from=files / /
COPY --from=files / /whole
RUN id www-data && [ $(stat -c %a /root) = 700 ]
COPY --from=empty /etc/passwd /etc/group /etc/
COPY --chown=1000:1000 . /app
RUN groupadd docker && usermod -aG docker user && useradd -ou 1000 twin
";

#[tokio::test]
async fn user_is_there_from_the_first_step_with_the_rights_that_the_steps_leave_it() {
    let lab = lab_with_context("touch data").await;
    build_vole(&lab, "RUN rm -rf /etc/sudoers.d/* /home && ln -s /volume/home /home", "").await;
    assert_shows(&lab, &[("id -un; ls /etc/sudoers.d", "user")]).await;
    succeeds(&mut lab.cli("rm vole")).await;
    build_vole(&lab, BESIDE_USER, "").await;
    let table = [
        ("id -u; id -Gn; stat -c %U /app/data", "1000 user docker user"),
        ("find /whole /etc/data", "/whole /whole/etc /whole/etc/data /etc/data"),
    ];
    assert_shows(&lab, &table).await;
}

const CLAIMS_OF_NUMBERS: &str = r#"
FROM base
ARG ID=1000
COPY --chown=1000:1000 . /app
COPY --chown=user . /home/user
RUN groupadd -g $ID app && /usr/sbin/useradd -u $ID -g app app && usermod -aG app user
RUN echo 'adduser --disabled-password --gecos "" --uid $(id -u user) second' | sh
RUN ["usermod", "-u", "1002", "www-data"]
"#;

#[tokio::test]
async fn user_gives_its_number_to_a_step_that_asks_for_it_and_keeps_its_home() {
    let lab = lab_with_context("touch data").await;
    build_vole(&lab, CLAIMS_OF_NUMBERS, "").await;
    let table = [
        ("id -u app second www-data user; id -Gn", "1000 1001 1002 1003 user app"),
        ("stat -c %U:%G /app/data ~ ~/data", "app:app user:user user:user"),
    ];
    assert_shows(&lab, &table).await;
}

const CLAIMS_OF_THE_NAME: &str = r#"
FROM base
RUN ! useradd -G missing user
RUN [ "$(id -u user) $(stat -c %U:%G /home/user)" = "1000 user:user" ]
RUN groupadd -g 2000 user && useradd -m -u 3000 -g user user
RUN ! useradd -u 3000 other && ! useradd user
"#;

#[tokio::test]
async fn user_gives_its_name_to_a_step_that_makes_such_an_account() {
    let lab = lab_with_context("true").await;
    build_vole(&lab, CLAIMS_OF_THE_NAME, "").await;
    let script = "id -u; id -g; stat -c %U:%G ~ ~/.bashrc";
    assert_shows(&lab, &[(script, "3000 2000 user:user user:user")]).await;
}

const FILL: &str = "mkdir -p tree/web tree/keys root/etc root/usr/lib root/tmp root/srv
    touch tree/web/a root/etc/hostname root/tmp/a; chmod 700 tree/keys; chmod 750 root/srv
    echo 127.0.0.9 mine >root/etc/hosts; echo nameserver 127.0.0.53 >root/etc/resolv.conf
    ln -s usr/lib root/lib; tar -C root --owner 7 --group 8 -czf root.tgz etc usr lib srv tmp/a
    printf '\\050\\265\\057\\375' >root.tar.zst";

const COPIES: &str = "
RUN mkdir -p /app/web /app/keys /srv
ADD root.tgz /
ADD root.tgz /second
COPY --chown=user:user --link tree /app
";

#[tokio::test]
async fn a_copy_describes_the_directories_that_it_lists_and_leaves_the_machine_its_names() {
    let lab = lab_with_context(FILL).await;
    build_vole(&lab, COPIES, "").await;
    let table = [
        ("stat -c %U:%a /app /app/web /app/keys", "root:755 user:755 user:700"),
        ("stat -c %u:%a /srv /tmp /second/tmp", "7:750 0:1777 0:755"),
        ("cat /etc/hostname /etc/hosts", "vole 127.0.0.1 localhost vole 127.0.0.9 mine"),
        ("grep -c nameserver /etc/resolv.conf; grep -c 127.0.0.53 /etc/resolv.conf", "1 0"),
        ("readlink /lib; readlink /lib/modules/*", "usr/lib /.roost/modules"),
    ];
    assert_shows(&lab, &table).await;
    let complaint = fails(&mut build(&lab, "ADD root.tar.zst /", "")).await;
    assert!(complaint.contains("it is damaged"), "{complaint}");
}

const VOLUMES_AND_SIGNAL: &str = r#"
ARG SIGNAL=SIGRTMIN+3 DATA=/srv/data
VOLUME $DATA /made
RUN mkdir /made && touch /made/a /made/b
STOPSIGNAL $SIGNAL
SHELL ["/.roost/bin/bash", "-c"]
CMD trap 'touch /tmp/stopped; exit' 37; touch /tmp/started; while :; do sleep 1; done
FROM empty
COPY --from=empty /made/[!a] /picked/
COPY . /picked/
"#;

#[tokio::test]
async fn an_image_has_the_directories_of_its_volumes_and_its_program_gets_its_stop_signal() {
    let lab = lab_with_context("mkfifo pipe").await;
    let log = build_vole(&lab, VOLUMES_AND_SIGNAL, "").await;
    assert!(!log.contains("warning"), "{log}");
    assert_shows(&lab, &[("ls /srv; ls /made; ls -F /picked", "data a b a pipe|")]).await;
    for (service, file) in [("/.roost/entrypoint", "started"), ("true", "stopped")] {
        succeeds(&mut lab.cli(&format!("service set vole {service}"))).await;
        let wait = format!("timeout 60 sh -c 'until ls /tmp/{file}; do sleep 1; done' 2>/dev/null");
        assert_shows(&lab, &[(&wait, &format!("/tmp/{file}"))]).await;
    }
}

#[tokio::test]
async fn a_copy_does_not_put_a_directory_over_a_file_or_follow_a_link_that_it_must_not() {
    let lab = lab_with_context("mkdir -p tree/file; tar -C tree -cf tree.tar file").await;
    let start = "RUN mkdir /real && touch /real/file && ln -s real /link";
    for (copy, expected) in [
        ("COPY tree /real", "onto the file /real/file"),
        ("COPY --link tree /link/new", "through the link /link"),
    ] {
        let complaint = fails(&mut build(&lab, &format!("{start}\n{copy}"), "")).await;
        assert!(complaint.contains(expected), "{complaint}");
    }
    succeeds(&mut build(&lab, &format!("{start}\nADD tree.tar /link\nRUN [ -d /real/file ]"), ""))
        .await;
}

/// Makes the output of `docker save` for two images with no files.
const SAVE: &str = r#"echo '[{"Config": "c.json", "Layers": []}]' >manifest.json
    save() {
        echo '{"os": "linux", "architecture": "amd64", "rootfs": {"type": "layers", "diff_ids": []},
            "config": '"$2}" >c.json && tar -cf "../$1.tar" manifest.json c.json
    }
    save shelled '{"Shell": ["/.roost/bin/env", "WORD=vole", "/.roost/bin/sh", "-c"], "Volumes": {"/data": {}}}'
    save triggered '{"OnBuild": ["RUN make"]}'"#;

#[tokio::test]
async fn a_dockerfile_gets_the_shell_of_its_image_and_refuses_its_triggers() {
    let lab = lab_with_context(SAVE).await;
    for name in ["shelled", "triggered"] {
        let import = format!("image import {name} {name}.tar --memory-mib 128 --disk-mib 200");
        succeeds(&mut lab.cli(&import)).await;
    }
    succeeds(&mut build(&lab, "FROM shelled\nRUN [ $WORD = vole ] && [ -d /data ]", "")).await;
    let complaint = fails(&mut build(&lab, "FROM triggered\nRUN true", "")).await;
    assert!(complaint.contains("has ONBUILD"), "{complaint}");
}

/// Each key reaches the disk. The second is removed by a later step, and the third from a cache.
const KEYS: &str = "
RUN yes ke$((1))pt | head -c 1000000 >/kept; echo se$((1))cret >/a; echo se$((2))cret >/b; sync; rm /a
RUN --mount=type=cache,target=/c echo se$((3))cret >/c/key; sync; rm /b /c/key
";

#[tokio::test]
async fn an_image_has_no_data_of_the_files_that_its_steps_removed() {
    let lab = lab_with_context("true").await;
    for more in ["", "ENV ALL=cached"] {
        build_vole(&lab, &format!("SHELL [\"/.roost/bin/sh\", \"-c\"]{KEYS}{more}"), "").await;
        let mut search = lab.cli("exec vole --user root -- sh -c");
        search.arg("strings /dev/vda | grep -x -e 'se[1-3]cret' -e ke1pt | sort -u; uniq -c /kept");
        let found = succeeds(&mut search).await;
        assert_eq!(
            Vec::from_iter(found.split_whitespace()),
            ["ke1pt", "166666", "ke1pt", "1", "ke1p"]
        );
        succeeds(&mut lab.cli("rm vole")).await;
    }
}

const UNENDED_ACCOUNTS: &str = "
RUN printf app:x:5000:5001::/:/bin/sh >>/etc/passwd && printf staff:x:5002: >>/etc/group
COPY --chown=app:staff data /
USER app
WORKDIR /app
";

#[tokio::test]
async fn a_build_finds_an_account_on_a_last_line_that_has_no_newline() {
    let lab = lab_with_context("touch data").await;
    build_vole(&lab, UNENDED_ACCOUNTS, "").await;
    assert_shows(&lab, &[("stat -c %u:%g /data /app", "5000:5002 5000:5001")]).await;
}

/// `packed` is a zstd frame with one block that is not compressed, of a tar file's 10,240 bytes. As from
/// `pzstd`, a frame that is to be skipped comes first (W1614). `wide` has a window of 2 GiB.
/// Only the checksums of `bad.gz` and `bad.xz` show that a byte of their file has changed (W1950).
const ARCHIVES: &str = r"mkdir tree; seq 1000 >tree/file
    tar --format=v7 -czf old.tgz tree; tar -c tree | xz --x86 --lzma2 >filtered
    xz --x86 --lzma2 <tree/file >text.xz; head -c 40 filtered >cut.tar.xz
    frame() { printf '\050\265\057\375\000\070\001\100\001'; head -c 10240; }
    { printf '\120\052\115\030\1\0\0\0-'; tar -c tree | frame; } >packed
    { printf '\050\265\057\375\000\250\001\100\001'; tar -c tree; } >wide; seq 9999 | frame >text.zst
    head -c 300000 /dev/urandom >noise; tar -czf bad.gz noise; tar -cJf bad.xz noise
    for bad in bad.*; do printf changed | dd of=$bad bs=1 seek=20000 conv=notrunc status=none; done";

#[tokio::test]
async fn add_tells_a_tar_file_by_its_contents_and_never_leaves_one_packed() {
    let lab = lab_with_context(ARCHIVES).await;
    let steps = "ADD old.tgz /a/\nADD filtered text.xz text.zst tree/file /b/\nADD packed /c/";
    build_vole(&lab, steps, "").await;
    let table = [
        ("ls /a; ls /b", "tree file text.xz text.zst tree"),
        ("cat /a/tree/file /b/tree/file /c/tree/file | wc -l", "3000"),
    ];
    assert_shows(&lab, &table).await;
    for (file, expected) in [
        ("wide", "its window is over"),
        ("cut.tar.xz", "it is damaged"),
        ("bad.gz", "crc error"),
        ("bad.xz", "checksum"),
    ] {
        let complaint = fails(&mut build(&lab, &format!("ADD {file} /"), "")).await;
        assert!(complaint.contains(expected), "{complaint}");
    }
}

#[tokio::test]
async fn an_image_has_the_directories_that_copy_and_workdir_make_in_run() {
    let lab = lab_with_context("mkdir -p run/copied").await;
    // The second build takes the copy from the cache.
    for (more, expected) in [("", "copied"), ("WORKDIR /run/entered\nWORKDIR /", "copied entered")]
    {
        build_vole(&lab, &format!("COPY . /\n{more}"), "").await;
        assert_shows(&lab, &[("ls /run | grep -x -e copied -e entered", expected)]).await;
        succeeds(&mut lab.cli("rm vole")).await;
    }
}

const OWNERS_IN_RUN: &str = "
RUN mkdir -p /usr/lib/tmpfiles.d /etc/tmpfiles.d /run/db /run/admin && chown 5 /run /run/db && \
    printf 'd /run/%s 700 7\\n' db new >/usr/lib/tmpfiles.d/db.conf && chmod 777 /run && \
    echo d /run/admin 750 8 >/etc/tmpfiles.d/admin.conf
";

#[tokio::test]
async fn an_image_keeps_the_owners_that_its_steps_give_to_run_and_its_directories() {
    let lab = lab_with_context("true").await;
    build_vole(&lab, OWNERS_IN_RUN, "").await;
    let script = "stat -c %u:%a /run /run/db /run/new /run/admin";
    assert_shows(&lab, &[(script, "5:777 5:755 7:700 8:750")]).await;
}

const LINKS_AND_ATTRIBUTES: &str = r#"mkdir files; echo x >files/a; ln files/a files/b
    unshare -r python3 -c 'import os; os.setxattr("files/a", "security.capability", bytes([1, 0, 0, 2, 0, 32] + 14 * [0]))'
    python3 -c 'import tarfile; file = tarfile.TarInfo("large"); file.pax_headers["SCHILY.xattr.user.a"] = 6000 * "a"
with tarfile.open("large.tar", "w") as archive: archive.addfile(file)'"#;

#[tokio::test]
async fn a_copy_from_the_context_keeps_hard_links_and_capabilities() {
    let lab = lab_with_context(LINKS_AND_ATTRIBUTES).await;
    build_vole(
        &lab,
        "FROM base\nCOPY --chown=user files /c/\nCOPY files/a files/* /d/\nADD large.tar /",
        "",
    )
    .await;
    let table = [
        ("stat -c %h /c/a /c/b /d/a /d/b", "2 2 2 2"),
        (r#"python3 -c 'import os; print(*os.listxattr("/c/b"))'"#, "security.capability"),
        // P1612.
        (r#"python3 -c 'import os; print(len(os.getxattr("/large", "user.a")))'"#, "6000"),
    ];
    assert_shows(&lab, &table).await;
}

/// It fills a directory if that is missing, as a database's script does, and waits half-way.
const FIRST_BOOT: &str = r"
    printf '#!/.roost/bin/sh\nPATH=/.roost/bin; hostname >>/ran\n[ -d /db ] || { mkdir /db; %s; touch /db/whole; }\n%s\n' \
        'until [ -e /dev/shm/go ]; do sleep 0.1; done' ': >/dev/shm/up' >rc.local
    printf '#!/.roost/bin/sh\nPATH=/.roost/bin; : >/dev/shm/go\nuntil [ -e /dev/shm/up ]; do sleep 0.1; done\n' >rc.ready";

/// W1560 and W1561.
#[tokio::test]
async fn rc_local_runs_in_a_build_only_if_rc_ready_says_when_it_is_done() {
    let lab = lab_with_context(FIRST_BOOT).await;
    let script = "sh /etc/ready; ls /db; cat /ran";
    let steps = "COPY --chmod=755 rc.local /etc/\nCOPY rc.ready /etc/ready\nFROM empty\nRUN true";
    build_vole(&lab, steps, "").await;
    assert_shows(&lab, &[(script, "whole vole")]).await;
    succeeds(&mut lab.cli("create boots --image app --memory-mib 160")).await;
    assert_eq!(lab.sh("boots", script).await, "whole\nboots");

    succeeds(&mut lab.cli("rm vole")).await;
    build_vole(&lab, &format!("{steps}\nCOPY --chmod=755 rc.ready /etc/"), "").await;
    assert_shows(&lab, &[("ls /db; cat /ran", "whole 1-image")]).await;
}

/// P1616. Its boot writes more than a build holds uncommitted, as it grows the filesystem.
#[tokio::test]
async fn a_step_runs_on_the_largest_disk() {
    let lab = lab_with_context("true").await;
    // The step fails, which spares the wait for the image.
    let steps = "FROM base\nRUN echo ran:$((6 * 7)); false";
    let complaint = fails(&mut build(&lab, steps, "--disk-mib 1048576")).await;
    assert!(complaint.contains("ran:42"), "{complaint}");
}

/// P1563.
#[tokio::test]
async fn steps_can_be_built_on_a_filesystem_whose_groups_are_small() {
    let lab = lab_with_context("echo inside >file; tar -cf ../root.tar file").await;
    succeeds(&mut lab.cli("image import small root.tar --disk-mib 420 --memory-mib 128")).await;
    std::fs::write(lab.dir().join("Dockerfile"), "FROM small\nCOPY file /other").unwrap();
    succeeds(&mut lab.cli("image build app -f Dockerfile context")).await;
    succeeds(&mut lab.cli("create vole --image app")).await;
    assert_eq!(
        succeeds(&mut lab.cli("exec vole -- /.roost/bin/cat /other")).await.trim(),
        "inside"
    );
}

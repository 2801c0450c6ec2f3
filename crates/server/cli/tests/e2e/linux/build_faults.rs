//! Builds beside other builds, deletes, quotas and outages.

use std::collections::BTreeSet;

use roost_store::Backend;
use tokio::process::Command;

use super::*;
use crate::fsck::fsck;
use crate::harness::processes::fails;
use crate::projects::project;

/// Returns the request that shows the build.
async fn begin(client: &Client, new: Value) -> Request {
    let begun: Value = client.call_json(&post("/v1/images").json(&new)).await.unwrap();
    get(format!("/v1/builds/{}", begun["build"].as_str().unwrap()))
}

/// Waits for a build's end, and returns its error or else null.
async fn error_of(client: &Client, build: &Request) -> Value {
    loop {
        let mut shown: Value = retried(async || client.call_json(build).await).await;
        if shown["state"] != "building" {
            return shown["error"].take();
        }
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
}

async fn lab_with_small_base() -> Lab {
    let lab = Lab::start(1).await;
    import_small_image(&lab, "--cpus 1").await;
    lab
}

#[tokio::test]
async fn a_commit_that_has_waited_does_not_copy_a_later_machine_of_the_name() {
    let lab = lab_with_small_base().await;
    let operator = lab.client(0);
    let acme = project(&operator, "acme", json!({})).await;
    let create = post("/v1/machines").json(&json!({"name": "vole", "image": "base"}));
    retried(async || operator.call(&create).await).await;

    let hold = lab.tap.hold_reads("images/held");
    for number in 0..4 {
        let dockerfile = format!("FROM held{number}");
        begin(&operator, json!({"name": format!("slow{number}"), "dockerfile": dockerfile})).await;
    }
    let read = std::cell::RefCell::new(BTreeSet::new());
    until("four builds have their turns", async || {
        let keys = lab.tap.take_calls("images/held").into_iter().map(|call| call.key);
        read.borrow_mut().extend(keys.map(|key| key.split('/').nth(1).map(str::to_owned)));
        read.borrow().len() == 4
    })
    .await;
    let commit = begin(&operator, json!({"name": "golden", "machine": "vole"})).await;
    operator.delete("vole").await.unwrap();
    retried(async || acme.call(&create).await).await;
    for number in 0..4 {
        operator.call(&delete(format!("/v1/images/slow{number}"))).await.unwrap();
    }
    assert_eq!(error_of(&operator, &commit).await, "machine vole has been deleted");
    drop(hold);
}

#[tokio::test]
async fn a_commit_waits_for_the_bucket() {
    let lab = lab_with_small_base().await;
    succeeds(&mut lab.cli("create vole --image base")).await;
    lab.sh("vole", "echo kept >/tmp/word").await;
    let hold = lab.tap.hold_writes("machines/vole/", Stage::Request);
    let commit = begin(&lab.client(0), json!({"name": "golden", "machine": "vole"})).await;
    hold.caught_one().await;
    tokio::time::sleep(roost_types::tuning::REQUEST_DEADLINE * 3 / 2).await;
    hold.release().await;
    assert_eq!(error_of(&lab.client(0), &commit).await, Value::Null);
    succeeds(&mut lab.cli("create wren --image golden")).await;
    assert_eq!(lab.sh("wren", "cat /tmp/word").await, "kept");
}

#[tokio::test]
async fn a_second_import_of_an_archive_lacks_what_the_first_ones_boot_wrote() {
    let lab = lab_with_small_base().await;
    let scripts = r"mkdir -p etc && printf '#!/bin/sh\necho ran >>/runs\n' >etc/rc.local &&
        printf '#!/bin/sh\nuntil [ -s /runs ]; do :; done\n' >etc/rc.ready && chmod +x etc/rc.*";
    make_tar(&lab, scripts).await;
    for name in ["one", "two"] {
        let import = format!("image import {name} root.tar --memory-mib 128 --disk-mib 200");
        succeeds(&mut lab.cli(&import)).await;
        succeeds(&mut lab.cli(&format!("create {name} --image {name}"))).await;
        assert_eq!(lab.sh(name, "/.roost/bin/cat /runs").await, "ran");
    }
}

/// `tar` is told that it has made a link which it has not, as if that had been deleted at once.
#[tokio::test]
async fn a_file_that_vanishes_as_an_archive_is_unpacked_fails_its_image() {
    let lab = Lab::start(1).await;
    make_tar(&lab, "echo data >twin-a && ln twin-a twin-b").await;
    let import = lab.image_command("import odd root.tar --memory-mib 128 --disk-mib 200");
    let (import, mut strace) = (import.as_std(), Command::new("strace"));
    strace.args("-f --seccomp-bpf -o /dev/null -e trace=linkat".split(' '));
    strace.arg("--inject=linkat:retval=0").arg(import.get_program()).args(import.get_args());
    strace.envs(import.get_envs().filter_map(|(name, value)| Some((name, value?))));
    // Debian's packages are downloaded and unpacked with no fault.
    succeeds(&mut lab.image_command("kernel kernel")).await;
    strace.args(["--kernel", "kernel"]);
    let complaint = fails(strace.current_dir(lab.dir()).kill_on_drop(true)).await;
    assert!(complaint.contains("/twin-") && complaint.contains("was deleted"), "{complaint}");
}

#[tokio::test]
async fn fsck_reports_the_lost_pin_of_a_builds_deleted_step() {
    let lab = lab_with_small_base().await;
    succeeds(&mut lab.cli("image import app root.tar --memory-mib 128 --disk-mib 200")).await;
    let is_tidy = async || lab.objects("builds/untidy/").await.is_empty();
    until("the hidden images are deleted", is_tidy).await;
    let pins = lab.objects("forks/image.0---").await;
    let (pin, _) = pins.into_iter().find(|(key, _)| key.matches("0---").count() == 2).unwrap();
    succeeds(&mut fsck(&lab)).await;
    lab.store.delete(std::slice::from_ref(&pin)).await.unwrap();
    let said = String::from_utf8(fsck(&lab).output().await.unwrap().stdout).unwrap();
    assert!(said.contains(&format!("Write an empty object at {pin}")), "{said}");
}

#[tokio::test]
async fn an_import_with_no_host_is_refused_a_name_that_a_host_is_building() {
    let lab = lab_with_small_base().await;
    let dockerfile = "FROM base\nRUN /.roost/bin/sleep 1000";
    begin(&lab.client(0), json!({"name": "app", "replace": true, "dockerfile": dockerfile})).await;
    let complaint = fails(&mut lab.image_command("import app root.tar --disk-mib 200")).await;
    assert!(complaint.contains("is already being made"), "{complaint}");
}

#[tokio::test]
async fn a_command_that_cannot_follow_its_build_does_not_say_that_the_build_has_failed() {
    let lab = lab_with_small_base().await;
    std::fs::write(lab.dir().join("Dockerfile"), "FROM base\nRUN /.roost/bin/sleep 1000").unwrap();
    std::fs::create_dir(lab.dir().join("context")).unwrap();
    let mut build = lab.cli("image build app -f Dockerfile context --replace --retry-s 1");
    let outage = async {
        let has_log = async || !lab.objects("builds/logs/").await.is_empty();
        until("the build has begun", has_log).await;
        lab.tap.set(Mode::Throttled("builds/records/"));
    };
    let (complaint, ()) = tokio::join!(fails(&mut build), outage);
    assert!(complaint.contains("goes on") && !complaint.contains("cannot make"), "{complaint}");
}

#[tokio::test]
async fn racing_builds_stay_within_the_quota_and_a_replaced_image_makes_room() {
    let lab = lab_with_small_base().await;
    let operator = lab.client(0);
    let acme = project(&operator, "acme", json!({})).await;
    let build = async |name: &str| {
        let new = json!({"name": name, "dockerfile": "FROM base", "replace": true});
        begin(&acme, new).await
    };
    let stored_mib = async || {
        let usage = retried(async || acme.call_json::<Value>(&get("/v1/usage")).await).await;
        usage["stored_bytes"].as_u64().unwrap() >> 20
    };
    assert_eq!(error_of(&acme, &build("first").await).await, Value::Null);
    let most_mib = stored_mib().await * 5 / 2;
    let quota = Request::api(Method::PATCH, "/v1/projects/acme");
    operator.call(&quota.json(&json!({"max_stored_mib": most_mib}))).await.unwrap();

    let mut errors = Vec::new();
    for racing in [build("a").await, build("b").await, build("c").await] {
        errors.extend(error_of(&acme, &racing).await.as_str().map(str::to_owned));
    }
    assert!(
        errors.len() == 2 && errors.iter().all(|it| it.contains("max_stored_mib")),
        "{errors:?}"
    );
    assert_eq!(error_of(&acme, &build("first").await).await, Value::Null);
    assert!(stored_mib().await <= most_mib);
}

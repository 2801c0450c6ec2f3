//! A project's sandboxes, snapshots and images.

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};

use super::*;
use crate::backups::on_bucket;
use crate::projects::project;

/// What E2B's `download_url` makes of `file` and a sandbox's access `token`.
fn signed_path(file: &str, token: &str) -> String {
    let hash =
        ring::digest::digest(&ring::digest::SHA256, format!("{file}:read::{token}").as_bytes());
    let signature = BASE64_STANDARD_NO_PAD.encode(hash).replace('+', "%2B");
    format!("/files?path={file}&signature=v1_{signature}")
}

#[tokio::test]
async fn a_projects_sandboxes_snapshots_and_images_are_its_own_and_it_may_use_the_operators_images()
{
    let lab = Lab::with_linux(1).await;
    let operator = lab.client(0);
    let (alpha, beta) =
        (project(&operator, "alpha", json!({})).await, project(&operator, "beta", json!({})).await);
    let as_alpha = async |words: String| {
        succeeds(lab.cli(&words).env("ROOST_TOKEN", alpha.token().unwrap())).await
    };
    let from = |template: &str| post("/sandboxes").json(&json!({"templateID": template}));
    let made: Value = alpha
        .without_token()
        .call_json(&from("base").header("x-api-key", alpha.token().unwrap()))
        .await
        .unwrap();
    let sandbox = made["sandboxID"].as_str().unwrap();
    let for_sandbox = alpha.with_token(made["envdAccessToken"].as_str().unwrap());
    assert_eq!(refusal(for_sandbox.machines().await), 401);
    as_alpha(format!("exec {sandbox} -- touch private")).await;
    let download = get(signed_path("private", for_sandbox.token().unwrap()));
    alpha.without_token().call(&download).await.unwrap();
    let snapshot = post(format!("/sandboxes/{sandbox}/snapshots")).json(&json!({"name": "kept"}));
    let keyed = snapshot.clone().header("idempotency-key", "key");
    retried(async || alpha.call(&keyed).await).await;
    as_alpha(format!("image commit {sandbox} golden")).await;
    let image: Value = alpha.call_json(&get("/v1/images/golden")).await.unwrap();
    let build = image["build"].as_str().unwrap();

    for (request, status) in [
        (from("golden"), 422),
        (from("alpha__golden"), 422),
        (from("kept"), 422),
        (post("/v1/machines").json(&json!({"image": "alpha__golden"})), 404),
        (get("/v1/images/golden"), 404),
        (get("/v1/images/alpha__golden"), 404),
        (delete("/v1/images/alpha__golden"), 404),
        (delete("/v1/images/base"), 404),
        (get(format!("/v1/builds/{build}")), 404),
        (get(format!("/templates/golden/builds/{build}/status")), 404),
        (post("/templates/tags").json(&json!({"target": "golden", "tags": ["v1"]})), 404),
        (delete("/templates/golden"), 404),
        (delete("/templates/kept"), 404),
        (post(format!("/sandboxes/{sandbox}/connect")), 404),
        (post(format!("/sandboxes/{sandbox}/fork")), 404),
        (delete(format!("/sandboxes/{sandbox}")), 404),
        (snapshot, 404),
    ] {
        assert_eq!(beta.send(&request).await.unwrap().status, status, "{request:?}");
    }
    for (list, name) in [
        ("/v2/sandboxes", sandbox),
        ("/snapshots", "kept"),
        ("/templates", "golden"),
        ("/v1/images", "golden"),
    ] {
        let has = async |client: &Client| {
            client.call_json::<Value>(&get(list)).await.unwrap().to_string().contains(name)
        };
        assert_eq!((has(&alpha).await, has(&beta).await), (true, false), "{list}");
    }
    as_alpha("create wren --image golden".into()).await;
    assert_eq!(as_alpha("exec wren -- ls private".into()).await.trim(), "private");
    assert_eq!(alpha.machine("wren").await.unwrap().image, "golden");
    as_alpha("image rm golden".into()).await;
}

#[tokio::test]
async fn the_operator_removes_a_projects_image_by_the_name_that_is_listed() {
    let lab = Lab::with_linux(1).await;
    let acme = project(&lab.client(0), "acme", json!({})).await;
    std::fs::create_dir(lab.dir().join("context")).unwrap();
    std::fs::write(lab.dir().join("context/Dockerfile"), "FROM base\n").unwrap();
    let build = "image build app -f context/Dockerfile context";
    succeeds(lab.cli(build).env("ROOST_TOKEN", acme.token().unwrap())).await;
    for command in ["logs", "rm"] {
        succeeds(&mut lab.cli(&format!("image {command} acme__app"))).await;
    }
    assert_eq!(acme.send(&get("/v1/images/app")).await.unwrap().status, 404);
}

#[tokio::test]
async fn a_sandboxs_tokens_and_signed_urls_do_no_more_and_last_no_longer_than_the_key_that_fetched_them()
 {
    let lab = Lab::with_linux(1).await;
    let operator = lab.client(0);
    let kept = project(&operator, "alpha", json!({})).await;
    let (doomed, revoke) = crate::derived_tokens::another_token(&operator).await;
    let create = post("/sandboxes").json(&json!({"templateID": "base"}));
    let first: Value = doomed.call_json(&create).await.unwrap();
    let sandbox = first["sandboxID"].as_str().unwrap();
    let connect = post(format!("/sandboxes/{sandbox}/connect")).json(&json!({"timeout": 300}));
    let second: Value = kept.call_json(&connect).await.unwrap();
    let read =
        Request::machine(&format!("49983-{sandbox}"), Method::GET, "/files?path=/etc/passwd");
    let statuses = async |fetched: &Value| {
        let token = fetched["envdAccessToken"].as_str().unwrap();
        let path = signed_path("/etc/passwd", token);
        let named = Request::machine(&format!("49983-{sandbox}"), Method::GET, &path);
        let answers = [
            operator.with_token(token).send(&read).await,
            operator.without_token().send(&named).await,
            operator.without_token().send(&get(path)).await,
        ];
        answers.map(|answer| answer.unwrap().status.as_u16())
    };
    assert_eq!(statuses(&first).await, [200; 3]);
    operator.call(&revoke).await.unwrap();
    assert_eq!((statuses(&first).await, statuses(&second).await), ([401; 3], [200; 3]));
    let traffic = operator.with_token(first["trafficAccessToken"].as_str().unwrap());
    assert_eq!(refusal(traffic.status(sandbox).await), 401);

    let ask = post("/v1/tokens").json(&json!({"machines": [sandbox]}));
    let key: Value = operator.call_json(&ask).await.unwrap();
    let holder = operator.with_token(key["token"].as_str().unwrap());
    let third: Value = holder.call_json(&connect).await.unwrap();
    let traffic = operator.with_token(third["trafficAccessToken"].as_str().unwrap());
    assert_eq!(traffic.send(&read).await.unwrap().status, 401);
    assert_eq!(refusal(traffic.delete(sandbox).await), 401);
}

#[tokio::test]
async fn an_imported_sandbox_takes_the_urls_that_its_new_tokens_sign_and_no_earlier_ones() {
    let lab = Lab::with_linux(1).await;
    let operator = lab.client(0);
    let alpha = project(&operator, "alpha", json!({})).await;
    let create = post("/sandboxes").json(&json!({"templateID": "base", "timeout": 900}));
    let first: Value = alpha.call_json(&create).await.unwrap();
    let sandbox = first["sandboxID"].as_str().unwrap();
    succeeds(&mut on_bucket(&lab, &format!("export backup.tar {sandbox}"))).await;
    retried(async || operator.delete(sandbox).await).await;
    succeeds(&mut on_bucket(&lab, "import backup.tar")).await;
    let reads = |fetched: &Value| {
        let path = signed_path("/etc/passwd", fetched["envdAccessToken"].as_str().unwrap());
        [Request::machine(&format!("49983-{sandbox}"), Method::GET, &path), get(path)]
    };
    let stranger = operator.without_token();
    let connect = post(format!("/sandboxes/{sandbox}/connect")).json(&json!({"timeout": 900}));
    for client in [&alpha, &operator] {
        for read in reads(&retried(async || client.call_json(&connect).await).await) {
            retried(async || stranger.call(&read).await).await;
        }
    }
    for read in reads(&first) {
        assert_eq!(stranger.send(&read).await.unwrap().status, 401);
    }
}

#[tokio::test]
async fn a_restart_in_place_does_not_bill_a_guests_processor_time_again() {
    let lab = Lab::with_linux(1).await;
    lab.make_upgradable().await;
    let alpha = project(&lab.client(0), "alpha", json!({})).await;
    let fields = json!({"name": "vole", "image": "base", "idle_timeout_ms": 0});
    alpha.call(&post("/v1/machines").json(&fields)).await.unwrap();
    let cpu_seconds = async |path: &str| {
        let figures: Value = retried(async || alpha.call_json(&get(path)).await).await;
        figures["cpu_seconds"].as_f64().unwrap()
    };
    while cpu_seconds("/v1/machines/vole/metrics").await < 3.0 {
        lab.sh("vole", "timeout 2 sh -c 'while :; do :; done'; true").await;
    }
    for _ in 0..2 {
        lab.restart_in_place(0).await;
        lab.sh("vole", "sleep 2").await;
    }
    let (billed, used) =
        (cpu_seconds("/v1/usage").await, cpu_seconds("/v1/machines/vole/metrics").await);
    assert!(billed > 0.0 && billed <= used, "{billed} s were billed for {used} s");
}

#[tokio::test]
async fn a_signed_url_is_good_however_many_machines_and_machine_tokens_its_project_has() {
    use futures::StreamExt;

    let lab = Lab::with_flags(1, &["--slots", "1000"]).await;
    lab.add_base_image().await;
    let operator = lab.client(0);
    let lasting = &project(&operator, "alpha", json!({})).await;
    let add = |number| async move {
        let name = format!("m{number}");
        let create = post("/v1/machines").json(&json!({"name": name, "image": "base"}));
        let token = post("/v1/tokens").json(&json!({"machines": [name]}));
        for call in [create.header("idempotency-key", "key"), token] {
            retried(async || lasting.call(&call).await).await;
        }
    };
    futures::stream::iter(0..520).for_each_concurrent(16, add).await;
    let (brief, _) = crate::derived_tokens::another_token(&operator).await;
    let create = post("/sandboxes").json(&json!({"templateID": "base", "timeout": 300}));
    let made: Value = brief.call_json(&create).await.unwrap();
    let download = |token| get(signed_path("/etc/passwd", token));
    let stranger = operator.without_token();
    stranger.call(&download(made["envdAccessToken"].as_str().unwrap())).await.unwrap();
    assert_eq!(stranger.send(&download("wrong")).await.unwrap().status, 401);
}

#[tokio::test]
async fn a_projects_snapshot_is_never_one_of_the_operators_templates() {
    let lab = Lab::with_linux(1).await;
    let operator = lab.client(0);
    let acme = project(&operator, "acme", json!({})).await;
    let from =
        |template: &str| post("/sandboxes").json(&json!({"templateID": template, "timeout": 3000}));
    let start = async |client: &Client, template: &str| {
        let made: Value = client.call_json(&from(template)).await.unwrap();
        made["sandboxID"].as_str().unwrap().to_owned()
    };
    let sandbox = start(&acme, "base").await;
    lab.sh(&sandbox, "touch /var/tmp/private").await;
    let snapshot = post(format!("/sandboxes/{sandbox}/snapshots")).json(&json!({"name": "dev"}));
    let snapshot = snapshot.header("idempotency-key", "key");
    retried(async || acme.call(&snapshot).await).await;
    for (request, status) in
        [(from("dev"), 422), (get("/templates/aliases/dev"), 404), (delete("/templates/dev"), 404)]
    {
        assert_eq!(operator.send(&request).await.unwrap().status, status, "{request:?}");
    }
    assert_eq!(operator.call_json::<Value>(&get("/snapshots")).await.unwrap(), json!([]));

    for (name, source) in [("dev", "base"), ("shared", "dev")] {
        let order = post("/v3/templates").json(&json!({"name": name}));
        let order: Value = operator.call_json(&order).await.unwrap();
        let build = format!("/templates/{name}/builds/{}", order["buildID"].as_str().unwrap());
        let begin = post(format!("/v2{build}")).json(&json!({"fromTemplate": source}));
        operator.call(&begin).await.unwrap();
        let status = async || operator.call_json::<Value>(&get(format!("{build}/status"))).await;
        while status().await.unwrap()["status"] == "building" {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
        assert_eq!(status().await.unwrap()["status"], "ready");
    }
    let is_the_snapshot = async |client: &Client, template: &str| {
        lab.sh(&start(client, template).await, "ls /var/tmp").await.contains("private")
    };
    assert!(
        !is_the_snapshot(&operator, "dev").await && !is_the_snapshot(&operator, "shared").await
    );
    assert!(is_the_snapshot(&acme, "dev").await);
    operator.call(&delete("/templates/dev")).await.unwrap();
    assert_eq!(operator.send(&get("/v1/images/dev")).await.unwrap().status, 404);
    acme.call(&delete("/templates/dev")).await.unwrap();
}

#[tokio::test]
async fn a_project_counts_once_for_what_its_images_add_and_an_import_does_not_change_that() {
    let (lab, other) = tokio::join!(Lab::with_linux(1), Lab::start(1));
    let acme = project(&lab.client(0), "acme", json!({})).await;
    let usage = async |client: &Client| {
        retried(async || client.call_json::<Value>(&get("/v1/usage")).await).await
    };
    let stored = async |client: &Client| usage(client).await["stored_bytes"].as_u64().unwrap();
    let recipe = "FROM base\nRUN head -c 20M /dev/urandom >/var/tmp/data\n";
    let build = async |name: &str| {
        let order = post("/v1/images").json(&json!({"name": name, "dockerfile": recipe}));
        let begun: Value = acme.call_json(&order).await.unwrap();
        let show = get(format!("/v1/builds/{}", begun["build"].as_str().unwrap()));
        while acme.call_json::<Value>(&show).await.unwrap()["state"] == "building" {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
        stored(&acme).await
    };
    // The second has the first's step from the cache, and a memory of its own.
    let (one, both) = (build("first").await, build("second").await);
    for target in ["second", "base"] {
        let tag = post("/templates/tags").json(&json!({"target": target, "tags": ["v1"]}));
        acme.call(&tag).await.unwrap();
    }
    assert_eq!(stored(&acme).await, both);
    acme.call(&delete("/v1/images/first")).await.unwrap();
    acme.call(&delete("/v1/images/second")).await.unwrap();
    let tagged = stored(&acme).await;
    assert!(one + tagged >= both + (20 << 20), "{one}, {both}, {tagged}");

    acme.call(&post("/v1/machines").json(&json!({"name": "vole", "image": "base"}))).await.unwrap();
    let file = lab.dir().join("backup.tar").display().to_string();
    succeeds(&mut on_bucket(&lab, &format!("export {file}"))).await;
    succeeds(&mut on_bucket(&other, &format!("import {file}"))).await;
    let quota =
        Request::api(Method::PATCH, "/v1/projects/acme").json(&json!({"max_stored_mib": 20}));
    other.client(0).call(&quota).await.unwrap();
    let acme = other.client(0).with_token(acme.token().unwrap());
    until("the token is known", async || acme.machines().await.is_ok()).await;
    retried(async || acme.call(&post("/v1/machines/vole/suspend")).await).await;
    let is_measured = async || !other.objects("usage/host-").await.is_empty();
    until("its host has measured the machine", is_measured).await;
    assert_eq!((stored(&acme).await, &usage(&acme).await["machines"]), (tagged, &json!(1)));
    assert_eq!(acme.send(&post("/v1/machines").json(&json!({}))).await.unwrap().status, 429);
}

#[tokio::test]
async fn what_machines_keep_of_a_projects_image_counts_once_before_and_after_it_is_deleted() {
    let lab = Lab::with_linux(1).await;
    let acme = project(&lab.client(0), "acme", json!({})).await;
    let stored = async || {
        let usage = retried(async || acme.call_json::<Value>(&get("/v1/usage")).await).await;
        usage["stored_bytes"].as_u64().unwrap()
    };
    let recipe = "FROM base\nRUN head -c 20M /dev/urandom >/var/tmp/data\n";
    let order = post("/v1/images").json(&json!({"name": "app", "dockerfile": recipe}));
    let begun: Value = acme.call_json(&order).await.unwrap();
    let show = get(format!("/v1/builds/{}", begun["build"].as_str().unwrap()));
    while acme.call_json::<Value>(&show).await.unwrap()["state"] == "building" {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    let of_image = stored().await;
    assert!(of_image >= 20 << 20, "{of_image}");

    acme.call(&post("/v1/machines").json(&json!({"name": "vole", "image": "app"}))).await.unwrap();
    acme.call(&post("/v1/machines/vole/fork").json(&json!({"name": "mole"}))).await.unwrap();
    acme.call(&delete("/v1/machines/vole")).await.unwrap();
    until("its host has listed the fork", async || !lab.objects("holdings/").await.is_empty())
        .await;
    assert_eq!(stored().await, of_image);
    acme.call(&delete("/v1/images/app")).await.unwrap();
    assert_eq!(stored().await, of_image);
}

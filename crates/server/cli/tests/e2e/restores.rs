//! Restoring a whole fleet from a backup: its projects, tokens, secrets, webhooks, usage and sharing.

use roost_store::Backend;
use tokio::process::Command;

use crate::backups::on_bucket;
use crate::harness::processes::succeeds;
use crate::harness::*;
use crate::projects::project;
use crate::vault::create;

/// `roost export` or `roost import` on the bucket of `lab`, with a file that lies in the folder of `keeper`.
pub fn with_file(lab: &Lab, keeper: &Lab, verb: &str) -> Command {
    on_bucket(lab, &format!("{verb} {}", keeper.dir().join("backup.tar").display()))
}

/// Kills the fleet's only host, and deletes its cache and all that the bucket has.
pub async fn wipe(lab: &Lab) {
    lab.cut_power(0).await;
    lab.wipe_cache(0).unwrap();
    let keys = Vec::from_iter(lab.objects("").await.into_iter().map(|(key, _)| key));
    lab.store.delete(&keys).await.unwrap();
}

async fn field(client: &Client, path: &str, pointer: &str) -> Value {
    let answer: Value = retried(async || client.call_json(&get(path)).await).await;
    answer.pointer(pointer).unwrap_or_else(|| panic!("{answer}")).clone()
}

async fn awake_s(operator: &Client, project: &str) -> f64 {
    let usage =
        field(operator, &format!("/v1/usage?project={project}"), "/projects/0/awake_seconds").await;
    usage.as_f64().unwrap()
}

fn webhook(name: &str, url: &str) -> Request {
    post("/v1/webhooks").json(&json!({"name": name, "url": url, "enabled": false}))
}

/// A client with a new token of `acme`, and the call that revokes that.
async fn revocable(operator: &Client) -> (Client, Request) {
    let ask = post("/v1/tokens").json(&json!({"project": "acme"}));
    let made: Value = operator.call_json(&ask).await.unwrap();
    let [token, id] = ["token", "id"].map(|it| made[it].as_str().unwrap());
    (operator.with_token(token), delete(format!("/v1/tokens/{id}")))
}

/// Has the project `acme` run the machine `vole` for long enough to be billed.
async fn use_acme(lab: &Lab) -> Client {
    let tenant = project(&lab.client(0), "acme", json!({"max_machines": 2})).await;
    tenant.create(&sleepless("vole")).await.unwrap();
    tenant.mark("vole", 1).await;
    tenant.call(&create("key", "telltale")).await.unwrap();
    tenant.call(&webhook("hook", "https://first.invalid")).await.unwrap();
    until("it is billed", async || awake_s(&lab.client(0), "acme").await > 0.0).await;
    tenant.suspend("vole").await.unwrap();
    tenant
}

#[tokio::test]
async fn a_wiped_fleet_has_its_projects_tokens_secrets_webhooks_and_usage_back() {
    let lab = Lab::start(1).await;
    let (operator, tenant) = (lab.client(0), use_acme(&lab).await);
    let mut holders = Vec::new();
    for (maker, name) in [(&operator, "wren"), (&tenant, "shrew")] {
        maker.make(name).await;
        let ended = maker.create_token(&[name], 3600).await.unwrap().token;
        maker.delete(name).await.unwrap();
        maker.make(name).await;
        let standing = maker.create_token(&[name], 3600).await.unwrap().token;
        holders.push((name, operator.with_token(&standing), operator.with_token(&ended)));
    }
    let (revoked, revocation) = revocable(&operator).await;
    let of_revoked = revoked.create_token(&["vole"], 3600).await.unwrap().token;
    operator.call(&revocation).await.unwrap();
    let billed_s = awake_s(&operator, "acme").await;
    let said = succeeds(&mut with_file(&lab, &lab, "export")).await;
    assert!(
        said.contains("1 project, 5 tokens, 1 secret, 1 webhook, and the usage of 1"),
        "{said}"
    );
    let backup = std::fs::read(lab.dir().join("backup.tar")).unwrap();
    assert!(!String::from_utf8_lossy(&backup).contains("telltale"));

    wipe(&lab).await;
    succeeds(&mut with_file(&lab, &lab, "import")).await;
    lab.restart(0).await.unwrap();
    let restored_s = awake_s(&operator, "acme").await;
    assert!(restored_s >= billed_s, "{restored_s} < {billed_s}");
    succeeds(&mut with_file(&lab, &lab, "import")).await;
    assert_eq!(awake_s(&operator, "acme").await, restored_s);

    retried(async || tenant.wake("vole").await).await;
    tenant.check_mark("vole", 1).await;
    assert_eq!(field(&tenant, "/v1/secrets/key", "/name").await, "key");
    assert_eq!(field(&tenant, "/v1/webhooks/hook", "/url").await, "https://first.invalid");
    assert_eq!(refusal(tenant.create(&sleepless("third")).await), 429);
    for (name, standing, ended) in holders {
        retried(async || standing.count(name).await).await;
        assert_eq!(refusal(ended.count(name).await), 403);
    }
    for holder in [revoked, operator.with_token(&of_revoked)] {
        assert_eq!(refusal(holder.count("vole").await), 401);
    }
    succeeds(&mut on_bucket(&lab, "fsck")).await;
}

#[tokio::test]
async fn the_token_of_a_deleted_machine_is_refused_for_good_by_a_restored_fleet() {
    let lab = Lab::start(1).await;
    let operator = lab.client(0);
    operator.make("vole").await;
    operator.make("wren").await;
    operator.delete("wren").await.unwrap();
    operator.make("wren").await;
    let ended = operator.create_token(&["wren"], 3600).await.unwrap().token;
    let of_both = operator.create_token(&["vole", "wren"], 3600).await.unwrap().token;
    operator.delete("wren").await.unwrap();
    succeeds(&mut with_file(&lab, &lab, "export")).await;

    wipe(&lab).await;
    succeeds(&mut with_file(&lab, &lab, "import")).await;
    lab.restart(0).await.unwrap();
    operator.make("wren").await;
    for token in [ended, of_both] {
        assert_eq!(refusal(operator.with_token(&token).count("wren").await), 401);
    }
}

#[tokio::test]
async fn an_import_into_the_same_fleet_undoes_no_revocation_or_delete() {
    let lab = Lab::start(1).await;
    let (operator, tenant) = (lab.client(0), use_acme(&lab).await);
    let (revoked, revocation) = revocable(&operator).await;
    let of_machine = tenant.create_token(&["vole"], 3600).await.unwrap().token;
    succeeds(&mut with_file(&lab, &lab, "export")).await;
    operator.call(&revocation).await.unwrap();
    for path in ["/v1/machines/vole", "/v1/secrets/key", "/v1/webhooks/hook"] {
        tenant.call(&delete(path)).await.unwrap();
    }

    let said = succeeds(&mut with_file(&lab, &lab, "import")).await;
    for line in ["secret acme/key has been deleted", "acme/hook has been deleted", "been revoked"] {
        assert!(said.contains(line), "{said}");
    }
    until("the machine is back", async || tenant.wake("vole").await.is_ok()).await;
    assert_eq!(refusal(revoked.count("vole").await), 401);
    assert_eq!(refusal(operator.with_token(&of_machine).count("vole").await), 403);
    for path in ["/v1/secrets/key", "/v1/webhooks/hook"] {
        assert_eq!(refusal(tenant.call(&get(path)).await), 404);
    }
}

#[tokio::test]
async fn an_import_into_another_fleet_replaces_nothing_and_opens_no_namesake_of_a_project() {
    let (lab, other) = tokio::join!(Lab::start(1), Lab::start(1));
    let (tenant, operator) = (use_acme(&lab).await, other.client(0));
    let newcomer = project(&lab.client(0), "beta", json!({})).await;
    let namesake = project(&operator, "acme", json!({"max_machines": 7})).await;
    namesake.call(&create("key", "its own")).await.unwrap();
    let secret = field(&namesake, "/v1/secrets/key", "").await;
    for name in ["both", "exported"] {
        lab.client(0).call(&webhook(name, "https://first.invalid")).await.unwrap();
    }
    operator.call(&webhook("both", "https://second.invalid")).await.unwrap();
    succeeds(&mut with_file(&lab, &lab, "export")).await;

    let said = succeeds(&mut with_file(&other, &lab, "import")).await;
    for line in [
        "project acme is another one here",
        "secret acme/key is different",
        "webhook both is different",
        "ROOST_CLUSTER_KEY_ALSO",
    ] {
        assert!(said.contains(line), "{said}");
    }
    let [newcomer, tenant] = [newcomer, tenant].map(|it| operator.with_token(it.token().unwrap()));
    until("the token is known", async || newcomer.machines().await.is_ok()).await;
    assert_eq!(refusal(tenant.machines().await), 401);
    until("the machine is known", async || namesake.wake("vole").await.is_ok()).await;
    assert_eq!(field(&namesake, "/v1/secrets/key", "").await, secret);
    assert_eq!(field(&operator, "/v1/projects/acme", "/max_machines").await, 7);
    assert_eq!(field(&operator, "/v1/webhooks/both", "/url").await, "https://second.invalid");
    assert_eq!(field(&operator, "/v1/webhooks/exported", "/url").await, "https://first.invalid");
    assert!(awake_s(&operator, "acme").await > 0.0);
    succeeds(&mut on_bucket(&other, "fsck")).await;
}

pub async fn packs_bytes(lab: &Lab) -> u64 {
    lab.stored_bytes().await + lab.objects("images/").await.iter().map(|it| it.1).sum::<u64>()
}

#[tokio::test]
async fn imported_forks_share_as_before_and_none_is_harmed_by_the_delete_of_another() {
    let (lab, empty) = tokio::join!(Lab::start(1), Lab::start(0));
    let tenant = project(&lab.client(0), "acme", json!({})).await;
    tenant.make_with_volume("root", "of-root").await;
    tenant.fill("root", Memory, 1000..4000, 1).await;
    tenant.fill("root", Volume, 0..1000, 2).await;
    for (parent, fork) in [("root", "a"), ("root", "b"), ("a", "c"), ("a", "d")] {
        let new = json!({"name": fork, "volume": format!("of-{fork}")});
        tenant.call(&post(format!("/v1/machines/{parent}/fork")).json(&new)).await.unwrap();
        if fork == "a" {
            tenant.fill("a", Disk, 0..1000, 3).await;
        }
    }
    let mut names = vec!["d", "b", "c", "a", "root"];
    for name in &names {
        tenant.suspend(name).await.unwrap();
    }
    succeeds(&mut with_file(&lab, &lab, "export")).await;
    succeeds(&mut with_file(&empty, &lab, "import")).await;
    let (stored, imported) = (packs_bytes(&lab).await, packs_bytes(&empty).await);
    assert!(imported * 10 <= stored * 12, "{stored} became {imported}");

    empty.add_host(HostSpec::default()).await.unwrap();
    let (operator, tenant) = (empty.client(0), empty.client(0).with_token(tenant.token().unwrap()));
    let billed = field(&operator, "/v1/usage?project=acme", "/projects/0/stored_bytes").await;
    assert!((stored * 9 / 10..=stored * 12 / 10).contains(&billed.as_u64().unwrap()), "{billed}");
    loop {
        empty.replace_every_host().await;
        succeeds(&mut on_bucket(&empty, "fsck")).await;
        for name in &names {
            retried(async || tenant.wake(name).await).await;
            tenant.check(name, Memory, 1000..4000, Some(1)).await;
            tenant.check(name, Volume, 0..1000, Some(2)).await;
            tenant.check(name, Disk, 0..1000, ["a", "c", "d"].contains(name).then_some(3)).await;
        }
        for name in names.split_off(names.len().saturating_sub(2)) {
            retried(async || tenant.delete(name).await).await;
            retried(async || tenant.delete_volume(&format!("of-{name}")).await).await;
        }
        if names.is_empty() {
            break;
        }
    }
    until("the space returns", async || packs_bytes(&empty).await < 64 << 10).await;
}

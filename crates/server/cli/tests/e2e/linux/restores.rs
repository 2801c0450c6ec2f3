//! Restoring Linux machines from a backup.

use super::headers::set_headers;
use super::internet::{Internet, is_inside_namespaces};
use super::*;
use crate::backups::on_bucket;
use crate::projects::project;
use crate::restores::{packs_bytes, wipe, with_file};
use crate::vault::create;

#[tokio::test]
async fn after_a_wipe_a_projects_old_token_opens_its_machine_which_still_uses_its_secret() {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::start().await;
    let lab = internet.fleet(1).await;
    let tenant = project(&lab.client(0), "acme", json!({})).await;
    let as_tenant = async |words: &str, script: &str| {
        let mut command = lab.cli(words);
        let command = command.env("ROOST_TOKEN", tenant.token().unwrap());
        succeeds(command.args(Some(script).filter(|it| !it.is_empty()))).await
    };
    as_tenant("create vole --image base --outbound", "").await;
    tenant.call(&create("key", "telltale")).await.unwrap();
    tenant.call(&set_headers("vole")).await.unwrap();
    as_tenant("exec vole -- sh -c", "echo kept >/dev/shm/note").await;
    as_tenant("fork vole --count 4", "").await;
    tenant.suspend("vole").await.unwrap();
    tenant.wake("vole").await.unwrap();
    tenant.checkpoint("vole").await.unwrap();
    succeeds(&mut with_file(&lab, &lab, "export")).await;
    let stored = packs_bytes(&lab).await;

    wipe(&lab).await;
    succeeds(&mut with_file(&lab, &lab, "import")).await;
    let imported = packs_bytes(&lab).await;
    println!("{stored} bytes became {imported}");
    assert!(imported * 10 <= stored * 12);
    lab.restart(0).await.unwrap();
    succeeds(&mut lab.cli("image rm base")).await;
    let script = "cat /dev/shm/note; curl -sS https://api.test/restored";
    assert_eq!(as_tenant("exec vole -- sh -c", script).await, "kept\nok");
    assert!(internet.heard().contains("/restored Bearer telltale"));
    succeeds(&mut on_bucket(&lab, "fsck")).await;
}

//! A boot gets its host's init and agent, and the fleet's kernel.

use super::*;

/// Makes the folder `other`, with a copy of the kernel whose date is another. Its modules still fit.
fn copy_kernel(lab: &Lab) {
    let file = lab.dir().join("other/vmlinuz");
    let mut kernel = std::fs::read(&file).unwrap();
    let text = 0x200 + usize::from(u16::from_le_bytes([kernel[0x20e], kernel[0x20f]]));
    let end = text + kernel[text..].iter().position(|&byte| byte == 0).unwrap();
    kernel[end - 2] ^= 1;
    std::fs::write(file, kernel).unwrap();
}

async fn status(lab: &Lab, name: &str) -> Value {
    lab.client(0).call_json(&get(format!("/v1/machines/{name}"))).await.unwrap()
}

async fn until_outdated(lab: &Lab, expected: &[&str]) {
    for host in lab.running() {
        until(&format!("{expected:?} are outdated"), async || {
            let list = get("/v1/machines?outdated=true");
            let list: Value = retried(async || lab.client(host).call_json(&list).await).await;
            list["machines"].as_array().unwrap().iter().map(|it| &it["name"]).eq(expected)
        })
        .await;
    }
}

/// Says whose modules the guest has, and uses them.
const MODULES: &str = "grep -c ' /.roost/modules ' /proc/mounts; /.roost/bin/ls /lib/modules/$(uname -r)/modules.dep >/dev/null &&
    exec 3</dev/fuse && grep -c ^fuse /proc/modules";

#[tokio::test]
async fn a_reboot_updates_a_machines_agent_and_kernel_and_a_list_says_which_need_one() {
    let lab = Lab::with_linux(2).await;
    let client = lab.client(0);
    client.create_volume("data", 16).await.unwrap();
    lab.create_linux("vole", "").await;
    lab.create_linux("unsaved", "--volume data").await;
    // What the disk has in place of Roost's programs no longer matters.
    let spoil = "sudo sh -c 'cd /.roost; umount roost; echo old >roost; rm archive guest-init'";
    lab.sh("vole", spoil).await;
    retried(async || client.suspend("vole").await).await;
    let before = status(&lab, "vole").await;
    assert_eq!(before["outdated"], false);
    assert_eq!(before["kernel"], lab.sh("unsaved", "uname -r").await);
    until_outdated(&lab, &[]).await;

    succeeds(&mut lab.image_command("kernel other")).await;
    make_tar(&lab, "true").await;
    let import = async |words: &str| {
        let words =
            format!("import {words} root.tar --memory-mib 128 --disk-mib 200 --kernel other");
        let output = lab.image_command(&words).output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    import("own").await;
    succeeds(&mut lab.cli("create keeper --image own")).await;
    copy_kernel(&lab);
    import("base --replace").await;
    assert!(succeeds(&mut lab.cli("ls --outdated")).await.contains("vole"));
    until_outdated(&lab, &["unsaved", "vole"]).await;
    let after = status(&lab, "vole").await;
    assert_eq!(after["outdated"], true);
    assert_ne!(after["state"], "running");

    // The second boot finds the modules on its disk.
    for _ in 0..2 {
        succeeds(&mut lab.cli("reboot vole")).await;
        assert_eq!(lab.sh("vole", MODULES).await, "1\n1");
        let stored = "cmp /.roost/archive /.roost/guest-init && until [ -s /.roost/supplied/kernel ]; do sleep 0.1; done";
        lab.sh("vole", stored).await;
    }
    assert_eq!(lab.total_so_far("roost_linux_modules_sent_total").await, 1.0);
    until_outdated(&lab, &["unsaved"]).await;

    // A full disk has them in memory.
    lab.sh("unsaved", "sudo sh -c 'fallocate -l 9G /a; cat /dev/zero >/b; sync' 2>/dev/null").await;
    succeeds(&mut lab.cli("reboot unsaved")).await;
    assert_eq!(lab.sh("unsaved", MODULES).await, "1\n1");

    // A resumed guest has its modules, whatever has become of the image that they came from.
    retried(async || client.suspend("vole").await).await;
    succeeds(&mut lab.cli("image rm base")).await;
    let boot_id = lab.sh("vole", "cat /proc/sys/kernel/random/boot_id").await;
    retried(async || client.fork("vole", "pup", None).await).await;
    let script = "sudo /.roost/bin/modprobe overlay && cat /proc/sys/kernel/random/boot_id";
    assert_eq!(lab.sh("pup", script).await, boot_id);
    until_outdated(&lab, &[]).await;
    succeeds(&mut lab.cli("reboot pup")).await;
    assert_eq!(lab.sh("pup", MODULES).await, "0\n1");
    assert_eq!(status(&lab, "pup").await["agent"], before["agent"]);
}

//! What a boot does with a volume.

use super::*;

fn with_volume(name: &str, image: &str, volume: &str) -> NewMachine {
    NewMachine { image: Some(image.into()), volume: Some(volume.into()), ..sleepless(name) }
}

async fn reboot(lab: &Lab) {
    succeeds(&mut lab.cli("reboot vole")).await;
    retried(async || lab.client(0).wake("vole").await).await;
}

async fn booted_with_a_volume(size_mib: u64) -> Lab {
    let lab = Lab::with_linux(1).await;
    lab.client(0).create_volume("data", size_mib).await.unwrap();
    lab.create_linux("vole", "--volume data").await;
    retried(async || lab.client(0).wake("vole").await).await;
    lab
}

#[tokio::test]
async fn a_volume_too_small_for_a_journal_is_refused_and_stays_free() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    client.create_volume("data", 7).await.unwrap();
    assert_eq!(refusal(client.create(&with_volume("vole", "base", "data")).await), 422);
    client.create(&with_volume("vole", "probe", "data")).await.unwrap();
}

#[tokio::test]
async fn a_filesystem_without_a_journal_is_not_written_until_it_has_been_checked() {
    let lab = booted_with_a_volume(8).await;
    let without_journal = "sudo dumpe2fs -h /dev/vdb | grep has_journal && sudo umount /volume &&
        sudo tune2fs -O ^has_journal /dev/vdb && sudo mount /dev/vdb /volume &&
        echo kept >/volume/file && sync";
    lab.sh("vole", without_journal).await;
    reboot(&lab).await;
    assert_eq!(
        lab.sh("vole", "cat /volume/file; touch /volume/new && echo wrote; :").await,
        "kept"
    );
    assert!(succeeds(&mut lab.cli("logs vole")).await.contains("e2fsck"));
}

#[tokio::test]
async fn a_volume_with_data_is_not_formatted_though_its_first_page_is_zeros() {
    let lab = Lab::with_linux(1).await;
    let client = lab.client(0);
    let mut data = vec![7; 255 * 4096];
    // The mark of btrfs, which leaves its first pages empty too.
    data[15 * 4096 + 64..][..8].copy_from_slice(b"_BHRfS_M");
    client.create_volume("data", 64).await.unwrap();
    client.create(&with_volume("writer", "probe", "data")).await.unwrap();
    client.put_pages("writer", Volume, 1, data.clone()).await.unwrap();
    client.delete("writer").await.unwrap();

    lab.create_linux("vole", "--volume data").await;
    retried(async || client.wake("vole").await).await;
    assert_eq!(lab.sh("vole", "touch /volume/new && echo wrote; sync").await, "");
    client.delete("vole").await.unwrap();
    client.create(&with_volume("reader", "probe", "data")).await.unwrap();
    assert!(client.get_pages("reader", Volume, 1, 255).await.unwrap().body == data);
}

#[tokio::test]
async fn a_new_volume_is_open_to_all_and_then_keeps_the_mode_that_it_is_given() {
    let lab = booted_with_a_volume(64).await;
    assert_eq!(lab.sh("vole", "stat -c %a /volume; sudo chmod 755 /volume; sync").await, "1777");
    reboot(&lab).await;
    assert_eq!(lab.sh("vole", "stat -c %a /volume").await, "755");

    // This is what a crash just after init's format leaves.
    let format =
        "sudo umount /volume && sudo mke2fs -qF -t ext4 -b 4096 -O ^metadata_csum /dev/vdb";
    lab.sh("vole", format).await;
    reboot(&lab).await;
    assert_eq!(lab.sh("vole", "stat -c %a /volume").await, "1777");
}

#[tokio::test]
async fn a_fork_with_a_copy_of_the_volume_carries_on_with_it_mounted() {
    let lab = booted_with_a_volume(64).await;
    let boot_id = "cat /proc/sys/kernel/random/boot_id";
    let before = lab.sh("vole", &format!("echo both >/volume/file; {boot_id}")).await;
    succeeds(&mut lab.cli("fork vole shrew --volume copy")).await;
    for name in ["vole", "shrew"] {
        assert_eq!(lab.sh(name, &format!("echo {name} >>/volume/file; {boot_id}")).await, before);
    }
    let from_the_disk =
        "sync; echo 3 | sudo tee /proc/sys/vm/drop_caches >/dev/null; cat /volume/file";
    for name in ["vole", "shrew"] {
        assert_eq!(lab.sh(name, from_the_disk).await, format!("both\n{name}"));
    }
}

/// P631.
#[tokio::test]
async fn a_machine_with_a_volume_is_committed_while_a_command_runs() {
    let lab = booted_with_a_volume(64).await;
    let mut attached = lab.cli("exec vole -- sh -c");
    let _attached = attached.arg("echo kept >word; sleep 600").kill_on_drop(true).spawn().unwrap();
    lab.sh("vole", "until test -s word; do sleep 0.1; done").await;
    for words in ["image commit vole app", "create wren --image app"] {
        succeeds(&mut lab.cli(words)).await;
    }
    assert_eq!(lab.sh("wren", "cat word").await, "kept");
}

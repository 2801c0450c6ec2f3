//! A machine's whole life under KVM. `scripts/test kvm` runs this, on an emulated computer if this
//! one has no KVM.

use roost_store::{Backend, Condition, Part};

use super::*;

/// How many processors KVM is running for a host's guests.
fn kvm_processors(lab: &Lab, host: usize) -> usize {
    let files = |pid| std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let targets = qemus(lab, host).into_iter().flat_map(files).flat_map(|it| it.path().read_link());
    targets.filter(|target| target.to_string_lossy().contains("kvm-vcpu")).count()
}

/// Checks that a machine has the memory that `vole` began with, and gives a random number of its.
async fn check_memory(lab: &Lab, name: &str) -> String {
    let said = lab.sh(name, "nproc; cat /dev/shm/file /proc/sys/kernel/random/uuid").await;
    said.strip_prefix("2\nkept\n").unwrap_or_else(|| panic!("{name}: {said}")).to_owned()
}

#[tokio::test]
async fn machines_boot_pause_sleep_fork_move_and_fail_over() {
    let lab = Lab::with_flags(2, &["--accel=kvm"]).await;
    import_small_image(&lab, "--accel kvm --cpus 2").await;
    let client = lab.client(0);
    lab.create_linux("vole", "").await;
    lab.sh("vole", "echo kept >/dev/shm/file").await;
    assert!(kvm_processors(&lab, lab.owner("vole").await) >= 2);
    let flags = lab.sh("vole", "cat /proc/cpuinfo").await;
    assert!(!flags.split_whitespace().any(|flag| matches!(flag, "vmx" | "svm")), "{flags}");

    succeeds(&mut lab.cli("update vole --idle-timeout-ms 100")).await;
    let copies = Copies::of(&lab, lab.owner("vole").await);
    for _ in 0..3 {
        // The processor, KVM and QEMU's devices all write to pages that have been protected.
        lab.sh("vole", "dd if=/bin/dd of=/dev/shm/copy iflag=direct conv=notrunc bs=16k").await;
        until_paused(&client, "vole").await;
        copies.assert_all_are_saved();
    }
    succeeds(&mut lab.cli("update vole --idle-timeout-ms 0")).await;
    check_memory(&lab, "vole").await;
    client.suspend("vole").await.unwrap();
    client.fork("vole", "pup", None).await.unwrap();
    assert_ne!(check_memory(&lab, "vole").await, check_memory(&lab, "pup").await);
    client.delete("pup").await.unwrap();

    let first = lab.name(lab.owner("vole").await);
    client.drain(&first).await.unwrap();
    until_moved(&client, "vole", &first).await;
    check_memory(&lab, "vole").await;
    client.suspend("vole").await.unwrap();

    // This one boots, on the only host that takes machines.
    succeeds(&mut lab.cli("volume create data --size-mib 32")).await;
    lab.create_linux("mole", "--volume data --cpus 1").await;
    retried(async || client.wake("mole").await).await;
    lab.sh("mole", "echo kept >/volume/file; sync").await;

    succeeds(&mut lab.cli(&format!("drain {first} --undo"))).await;
    let survivor = lab.destroy_owner("vole").await;
    for name in ["vole", "mole"] {
        retried(async || survivor.wake(name).await).await;
    }
    check_memory(&lab, "vole").await;
    assert_eq!(lab.sh("mole", "cat /volume/file").await, "kept");
}

#[tokio::test]
async fn a_new_machine_runs_under_kvm_though_its_image_was_made_under_emulation() {
    let lab = Lab::with_flags(1, &["--accel=kvm"]).await;
    import_small_image(&lab, "--accel tcg").await;
    lab.create_linux("vole", "").await;
    retried(async || lab.client(0).wake("vole").await).await;
    assert!(kvm_processors(&lab, 0) >= 1);
}

#[tokio::test]
async fn a_guest_that_kvm_gives_up_on_counts_as_crashed() {
    let lab = Lab::with_flags(1, &["--accel=kvm"]).await;
    import_small_image(&lab, "--accel kvm").await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "echo kept >/tmp/file; sync").await;
    // In place of the return after `sti; hlt`, an idle kernel now has `fld` read its interrupt controller.
    // KVM would have to emulate that, and cannot.
    let unemulated = [0xfb, 0xf4, 0xdd, 0x04, 0x25, 0x00, 0xc0, 0x5f, 0xff];
    let copies = Copies::of(&lab, 0);
    let spoil = move || copies.overwrite(|it| matches!(it, [0xfb, 0xf4, 0xc3 | 0xe9]), &unemulated);
    // The host reads the bucket for that, through this runtime.
    assert!(tokio::task::spawn_blocking(spoil).await.unwrap() > 0);
    let epoch = async || lab.client(0).machine("vole").await.unwrap().epoch;
    until("it has gone back", async || epoch().await == 2).await;
    assert!(lab.log_tail(0, 100).contains("KVM has given up"));
    retried(async || lab.client(0).wake("vole").await).await;
    assert_eq!(lab.sh("vole", "cat /tmp/file").await, "kept");
}

#[tokio::test]
async fn memory_keeps_the_processor_that_it_was_saved_on_whichever_model_its_host_is_given() {
    let (first, second) = ("qemu64-v1,+ssse3,+sse4.1,+sse4.2,+popcnt", "qemu64-v1,+ssse3");
    let lab = Lab::with_flags(1, &["--accel=kvm"]).await;
    let restart_with = async |model: &str| {
        lab.terminate(0, std::time::Duration::from_secs(60)).await.unwrap();
        lab.set_args(0, ["--cpu-model", model]);
        lab.restart(0).await.unwrap();
    };
    let features = async |name: &str| {
        retried(async || lab.client(0).wake(name).await).await;
        let said = lab.sh(name, "cat /proc/cpuinfo /proc/sys/kernel/random/boot_id").await;
        retried(async || lab.client(0).suspend(name).await).await;
        let has = |feature| said.split_whitespace().any(|it| it == feature);
        (["tsc_adjust", "popcnt"].map(has), said.lines().last().unwrap().to_owned())
    };
    import_small_image(&lab, "--accel kvm").await;
    let mut before = Vec::new();
    for (name, model) in [("own", None), ("first", Some(first)), ("second", Some(second))] {
        if let Some(model) = model {
            restart_with(model).await;
        }
        lab.create_linux(name, "").await;
        before.push(features(name).await);
    }
    assert_eq!(
        Vec::from_iter(before.iter().map(|it| it.0)),
        [[true, true], [false, true], [false, false]]
    );
    assert_eq!([features("own").await, features("first").await], before[..2]);

    // No processor has both of these.
    restart_with("qemu64-v1,+xop,+amx-tile").await;
    assert!(lab.log_tail(0, 100).contains("cannot run the processor qemu64-v1"));
}

fn fleet_command(lab: &Lab, words: &str) -> tokio::process::Command {
    let mut command = crate::fleet::tool(lab, words, &lab.spec().cluster_key);
    command.env("PATH", std::env::var_os("PATH").unwrap());
    command
}
#[tokio::test]
async fn a_new_fleet_names_its_processor_and_a_host_that_cannot_run_that_adds_its_own() {
    let lab = Lab::with_flags(1, &["--accel=kvm"]).await;
    let models = async || {
        let shown = succeeds(&mut fleet_command(&lab, "fleet show")).await;
        Vec::from_iter(shown.lines().filter_map(|it| it.strip_prefix("cpu     ")).map(String::from))
    };
    let [model] = &models().await[..] else { panic!("the fleet has one") };
    println!("the fleet's model is {model}");
    let advice = fleet_command(&lab, "doctor").output().await.unwrap().stdout;
    assert!(String::from_utf8_lossy(&advice).contains(&format!("the fleet's, {model}")));
    import_small_image(&lab, "--accel kvm").await;
    lab.create_linux("vole", "").await;
    lab.sh("vole", "echo kept >/dev/shm/file").await;
    let name = model.split(',').next().unwrap();
    let arguments =
        |pid| std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    assert!(
        qemus(&lab, 0).into_iter().any(|pid| arguments(pid).contains(&format!("-cpu\0{name},")))
    );
    assert_eq!(lab.client(0).machine("vole").await.unwrap().epoch, 1, "its image was not used");
    lab.terminate(0, std::time::Duration::from_secs(60)).await.unwrap();

    // No processor has both of these. And with other flags, this one looks as it would after new microcode.
    let foreign = "qemu64-v1,+xop,+amx-tile";
    let record = lab.store.get("fleet.json", Part::Whole).await.unwrap().bytes;
    let mut record: Value = serde_json::from_slice(&record).unwrap();
    record.as_object_mut().unwrap().remove("checksum");
    record["cpu_models"] = json!([foreign]);
    lab.store.put("fleet.json", vec![record.to_string().into()], Condition::None).await.unwrap();
    let changed = lab.dir().join("cpuinfo");
    let flags =
        std::fs::read_to_string("/proc/cpuinfo").unwrap().replace(" svm ", " svm md_clear ");
    std::fs::write(&changed, flags).unwrap();
    let script = "mount --bind \"$0\" /proc/cpuinfo && exec \"$@\"";
    let mut host = HostSpec::default();
    host.process.prefix = ["unshare", "--mount", "sh", "-c", script, changed.to_str().unwrap()]
        .map(String::from)
        .into();
    let client = lab.client(lab.add_host(host).await.unwrap());
    assert_eq!(models().await, [foreign, model]);
    retried(async || client.wake("vole").await).await;
    assert_eq!(lab.sh("vole", "cat /dev/shm/file").await, "kept");
}

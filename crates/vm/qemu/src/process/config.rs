//! The virtual hardware, as QEMU's arguments. Memory is resumed on the hardware that it was saved
//! on. So a change that a guest could notice needs a field in [`Hardware`](crate::vm::Hardware), and
//! applies from a machine's next boot.

use roost_init::protocol::MTU;
use roost_types::{PAGE_BYTES, PAGES_PER_MIB};

use crate::cpu_model::{CONFINED, CpuModel};
use crate::jail::{DISK_FD, KVM_FD, NETWORK_FD, VOLUME_FD};
use crate::memory::{INITRD, KERNEL, MEMORY};
use crate::net::GUEST_MAC;
use crate::tuning::TRANSLATION_MIB;

/// x86-64-v2, which today's Python wheels need. Wider vectors are slower to emulate than to do
/// without. With `arat` the kernel trusts its timer, and stops its tick while it is idle.
const EMULATED_CPU: &str = "qemu64,+ssse3,+sse4.1,+sse4.2,+popcnt,+arat";
/// A panic or a reboot ends QEMU at once. The rest saves time, or keeps the kernel from doubting a
/// clock that stops whenever the host is busy. A security module that has no policy still runs its
/// hooks, so only those are named that programs use by themselves.
const KERNEL_ARGUMENTS: &str = "console=ttyS0 quiet panic=-1 oops=panic reboot=t pci=off \
    tsc=reliable no_timer_check nowatchdog rcupdate.rcu_cpu_stall_suppress=1 cryptomgr.notests \
    8250.nr_uarts=1 i8042.noaux i8042.nokbd transparent_hugepage=never audit=0 psi=0 \
    lsm=landlock,yama";

/// All that QEMU must know before it starts. Machines that agree on it can use the same pooled
/// process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct VmConfig {
    /// The major and minor version, which an upgrade may change under a running host.
    pub qemu: (u16, u16),
    pub under_kvm: bool,
    /// See [`Hardware::is_confined`](crate::vm::Hardware::is_confined).
    pub is_confined: bool,
    /// See [`Hardware::has_3dnow`](crate::vm::Hardware::has_3dnow).
    pub has_3dnow: bool,
    /// See [`Hardware::has_balloon`](crate::vm::Hardware::has_balloon).
    pub has_balloon: bool,
    /// Under KVM, the processor, unless it is the host's own.
    pub cpu_model: Option<CpuModel>,
    pub cpus: u32,
    pub memory_pages: u64,
    pub disk_pages: u64,
    pub volume_pages: Option<u64>,
}

impl VmConfig {
    /// The arguments of a QEMU that boots on a processor whose counter has the given rate. With no
    /// rate, it waits to resume a guest.
    pub fn arguments(&self, boot_at_khz: Option<u32>) -> Vec<String> {
        let (mib, cpus) = (self.memory_pages / PAGES_PER_MIB, self.cpus);
        let mac = GUEST_MAC.map(|byte| format!("{byte:02x}")).join(":");
        let model = match self.cpu_model {
            Some(model) => model.argument(cpus),
            None if self.is_confined => format!("host,{CONFINED}"),
            None => "host".into(),
        };
        let more = if self.has_3dnow { ",+3dnow,+3dnowext" } else { "" };
        let processor = match self.under_kvm {
            true => {
                format!("-add-fd fd={KVM_FD},set=1 -accel kvm,device=/dev/fdset/1 -cpu {model}")
            }
            // An emulated processor is QEMU's own code, and can start a device's work itself. Handing that
            // to the main loop takes a descriptor for each queue, which every turn of that loop polls.
            false => format!(
                "-accel tcg,tb-size={TRANSLATION_MIB} -cpu {EMULATED_CPU}{more}
                 -global virtio-mmio.ioeventfd=off"
            ),
        };
        let mut line = format!(
            "-S -nodefaults -no-user-config -no-reboot -display none {processor} -smp {cpus}
             -sandbox on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny
             -machine microvm,memory-backend=ram,rtc=on,suppress-vmdesc=on,mem-merge=off -m {mib}
             -object memory-backend-file,id=ram,size={mib}M,mem-path={},share=off
             -global migration.send-configuration=off -global virtio-mmio.force-legacy=false
             -chardev socket,id=monitor,fd=0 -mon monitor,mode=control
             -chardev socket,id=console,fd=1 -serial chardev:console
             -netdev stream,id=net,server=off,addr.type=fd,addr.str={NETWORK_FD}
             -device virtio-net-device,netdev=net,mac={mac},host_mtu={MTU},guest_announce=off",
            MEMORY.path(),
        );
        let disks = [("disk", DISK_FD), ("volume", VOLUME_FD)];
        for (name, fd) in disks.into_iter().take(1 + usize::from(self.volume_pages.is_some())) {
            // With a geometry given, QEMU reads nothing from the disk until the guest does.
            line += &format!(
                " -blockdev nbd,node-name={name},server.type=fd,server.str={fd}
                  -device virtio-blk-device,drive={name},cyls=1,heads=1,secs=8,discard=off,\
                  write-zeroes=off,logical_block_size={PAGE_BYTES},physical_block_size={PAGE_BYTES}"
            );
        }
        if self.has_balloon {
            // A freed page may come back with any contents, so the guest is not promised zeros.
            line += " -device virtio-balloon-device,free-page-reporting=on,page-poison=off";
        }
        let mut arguments: Vec<_> = line.split_whitespace().map(String::from).collect();
        let Some(khz) = boot_at_khz else {
            return [arguments, vec!["-incoming".into(), "defer".into()]].concat();
        };
        // An emulated processor does not speculate, and is too jittery to time its own counter.
        let emulated = format!("mitigations=off noreplace-smp tsc_early_khz={khz}");
        let append = format!("{KERNEL_ARGUMENTS} {}", if self.under_kvm { "" } else { &emulated });
        let boot = [("-kernel", KERNEL.path()), ("-initrd", INITRD.path()), ("-append", append)];
        arguments.extend(boot.into_iter().flat_map(|(flag, value)| [flag.into(), value]));
        arguments
    }
}

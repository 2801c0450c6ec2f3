"""QEMU with no Roost, as a yardstick: memory in a shared file, a raw disk, and its own user-mode network.

It runs the kernel and the packages of the fleet's image, from the files that `roost image build` downloaded.
"""

import asyncio
import contextlib
import json
import socket
import subprocess
from pathlib import Path
from typing import Any

from testing.blackbox import rig

from .client import SET_UP_S, exchange, now
from .fleet import IMAGE_ROOT, Site
from .machine import SERVERS, Heap
from .record import Call

FIRST_PORT = 21000
PREPARE = """set -e; mkdir root kernel ramdisk
    tar -xf "$0/$1" -C root; tar -xf "$0"/bookworm-kernel.tar -C kernel; cp kernel/boot/vmlinuz-* vmlinuz
    modules="virtio_ring virtio virtio_mmio virtio_blk failover net_failover virtio_net"
    for module in $modules; do cp "$(find kernel -name $module.ko)" ramdisk; done
    cp kernel/bin/busybox ramdisk; printf %s "$2" >root/server
    echo "#!/busybox sh
        for module in $modules; do /busybox insmod /\\$module.ko; done
        /busybox mkdir -p /root /dev; /busybox mount -t devtmpfs dev /dev
        /busybox mount -t ext4 -o noatime,noinit_itable /dev/vda /root
        /busybox ifconfig eth0 10.0.2.15; /busybox mount -t devtmpfs dev /root/dev
        /busybox mount -t proc proc /root/proc; /busybox hostname $3
        exec /busybox switch_root /root /usr/bin/python3 /server $4" >ramdisk/init
    chmod +x ramdisk/init; (cd ramdisk; ls | ./busybox cpio -o -H newc >../initrd 2>/dev/null)
    mke2fs -q -t ext4 -d root disk 1G >/dev/null; rm -rf root kernel"""
ACCELS = {"tcg": "-accel tcg,tb-size=256 -cpu qemu64,+ssse3,+sse4.1,+sse4.2,+popcnt,+arat", "kvm": "-accel kvm -cpu host"}


class Bare:
    """One guest with the Python server, on the hosts' cores. It ends with the rig's namespaces."""

    def __init__(self, site: Site, number: int) -> None:
        self.site, self.name, self.port = site, f"bare-{number}", FIRST_PORT + number
        self.dir, self.heap = Path(site.fleet.dir, self.name), Heap(site.args.heap_mb)

    async def boot(self) -> None:
        self.dir.mkdir()
        # Roost reaches a guest's loopback address, and QEMU's own network does not.
        source = (SERVERS / "server.py").read_text().replace("127.0.0.1", "0.0.0.0")
        command = ["sh", "-c", PREPARE, str(rig.DOWNLOADS), IMAGE_ROOT, source, self.name, str(self.heap.objects)]
        await asyncio.to_thread(subprocess.run, command, cwd=self.dir, check=True)
        await self.start()
        async with asyncio.timeout(SET_UP_S):
            while True:
                with contextlib.suppress(OSError, EOFError):
                    await asyncio.wait_for(self.exchange(b"GET / HTTP/1.1\r\n\r\n"), 5)
                    return
                await asyncio.sleep(0.2)

    async def start(self, *more: str) -> None:
        mhz = float(Path("/proc/cpuinfo").read_text().split("cpu MHz")[1].split()[1])
        kernel = f"quiet pci=off mitigations=off nowatchdog tsc=reliable no_timer_check tsc_early_khz={mhz * 1000:.0f}"
        line = f"""taskset -c {",".join(map(str, self.site.host_cores))}
            qemu-system-x86_64 -nodefaults -no-user-config -display none -m 1024 {ACCELS[self.site.args.accel]}
            -machine microvm,memory-backend=ram,rtc=on -global virtio-mmio.force-legacy=false
            -object memory-backend-file,id=ram,size=1024M,mem-path=ram,share=on
            -drive file=disk,format=raw,if=none,id=disk -device virtio-blk-device,drive=disk
            -netdev user,id=net,hostfwd=tcp:127.0.0.1:{self.port}-:8080 -device virtio-net-device,netdev=net
            -chardev socket,id=monitor,fd=0 -mon monitor,mode=control -kernel vmlinuz -initrd initrd -append"""
        ours, theirs = socket.socketpair()
        with theirs:
            self.process = subprocess.Popen([*line.split(), kernel, *more], cwd=self.dir, stdin=theirs.fileno())
        self.monitor = await asyncio.open_unix_connection(sock=ours)
        await self.monitor[0].readline()
        await self.order("qmp_capabilities")
        await self.order("migrate-set-capabilities", capabilities=[{"capability": "x-ignore-shared", "state": True}])

    async def order(self, command: str, **arguments: object) -> Any:
        self.monitor[1].write(json.dumps({"execute": command, "arguments": arguments}).encode())
        while "event" in (answer := json.loads(await self.monitor[0].readline())):
            pass
        return answer["return"]

    async def exchange(self, request: bytes) -> tuple[int, dict[str, str], bytes]:
        stream = await asyncio.open_connection("127.0.0.1", self.port)
        with contextlib.closing(stream[1]):
            return await exchange(stream, request)

    async def save(self) -> None:
        await self.order("stop")
        await self.order("migrate", uri="file:state")
        while (await self.order("query-migrate"))["status"] != "completed":
            await asyncio.sleep(0.002)
        self.process.kill()
        await asyncio.to_thread(self.process.wait)

    async def call(self, wake: str = "none") -> Call:
        """Makes and records a request. A `hot` one first thaws the guest, and a `warm` one restores what was saved."""
        call = Call(self.name, "request", now(), wake=wake, tries=1)
        self.site.client.calls.append(call)
        with self.heap.request(call) as request:
            call.due = call.began = call.sent = now()
            if wake == "warm":
                await self.start("-incoming", "defer")
                await self.order("migrate-incoming", uri="file:state")
                while (await self.order("query-status"))["status"] == "inmigrate":
                    pass
            if wake != "none":
                await self.order("cont")
            call.status, _, body = await self.exchange(request.encode())
            call.ended, call.answer = now(), json.loads(body)
        return call

"""Gives a process a wall clock that can be set while it runs. It needs a C compiler."""
import struct, subprocess

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static volatile long *offset_s;

__attribute__((constructor)) static void start(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int file = getenv("CLOCK_OFFSET") ? open(getenv("CLOCK_OFFSET"), O_RDONLY) : -1;
    if (file >= 0) offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, file, 0), close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = true_clock ? true_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (!failed && offset_s && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += *offset_s;
    return failed;
}
"""


class Clock:
    """A process that is started with `env` has this clock."""

    def __init__(self, folder, name):
        shim, self.file = folder / "clock.so", folder / f"clock-{name}"
        if not shim.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=SHIM, text=True, check=True)
        self.file.write_bytes(bytes(8))
        self.env = {"LD_PRELOAD": str(shim), "CLOCK_OFFSET": str(self.file)}

    def set(self, offset_s):
        with open(self.file, "r+b") as file:
            file.write(struct.pack("q", offset_s))

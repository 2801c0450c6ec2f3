# The host supplies init, the agent and the kernel

## The problem

A machine kept its image's init, agent and kernel for life. No fix in a guest reached a machine that existed, so each changelog said
"make your images again", and one old init could overwrite a volume ([L1541](../bugs/L1541-old-init-overwrites-a-volume.md)).

Two things limit any design. A resumed guest may page its code in at any time, on any host, so those bytes must never change or go
missing. And a host of format 6 must resume and boot whatever this build leaves, so the guest can have no new device.

## Init and the agent

They are one static program of 5.7 MB.

| Option | Outcome |
| --- | --- |
| A second, read-only disk that the host serves | Not built. A host of format 6 cannot resume that hardware, and every build's program would have to be kept in the bucket for as long as any checkpoint. |
| Init writes the program to the root disk | Not built. Each machine uploads 2.5 MB at each release, and a full disk gets no fix. |
| The program is added to the kernel's RAM disk, and stays in the guest's memory | **Chosen.** It is saved with the memory, so nothing else has to be kept. Init mounts it over `/.roost/roost`. |

The program also replaces the RAM disk's shell script, so more of a boot comes before the host's snapshot of the kernel. New images still
have the script and a copy of the program, for hosts of format 6. Both can go when the oldest format is 7.

## The kernel

The fleet's kernel is that of `base`, as it already was for new images. A kernel is known by a hash of its first 32 KiB and its sizes, so a
boot from the host's snapshot now reads ten pages of its boot area, and not 15 MB.

The modules and tools are 18 MB in 1,100 files, and must fit the kernel.

| Option | Outcome |
| --- | --- |
| Fetch each module from the host when it is loaded | Not built. After a resume, no host may have that kernel any more. |
| Put them in the RAM disk | Not built. They would take a fifth of the smallest guest for good, and be saved again after every boot. |
| Send them during the boot, and store them on the root disk | **Chosen.** Only a machine whose image has another kernel pays, and only once for each kernel. The image's own stay underneath, so it still boots with no `base`, and on a host of format 6. |

A boot that cannot read the fleet's kernel in time uses its image's. The machine is then listed as outdated, which seemed better than a
machine that does not start.

## What a machine runs

The guest's device state says so, and each capture copies that to the record and the row. It changes only with a boot or a restore, so a wake
costs no row. An entry at each boot would have cost a write. Instead a list asks the owners of the running machines that have saved no memory yet.

The record gets the field only from format 7. A host of format 6 carries unknown fields along, and would have kept this one through a boot of its own.

## Measurements

Guests were emulated, on four cores of a busy computer. Each of three rounds started a host of each build in turn, and booted five machines of 320 MiB
from an image that `51536816` had made. That build was a release build, and the new one a test build.

| | `51536816` | With this |
| --- | --- | --- |
| A host's first boot | 2.7 to 3.5 s | 2.7 to 3.4 s |
| Later boots: median and range of 12 | 1.10 s, 0.89 to 1.26 | 0.91 s, 0.62 to 1.22 |
| The same, until a command has ended | 1.60 s, 1.27 to 1.84 | 1.34 s, 0.96 to 1.80 |
| The first sleep's upload | 55.0 MiB | 55.2 to 55.8 MiB |
| Memory that commands may use | 214 MiB | 208 MiB, until the reserve stopped counting the program a second time |

A machine of a format 2 image took 2.0 s for its first boot with the fleet's kernel, which stored the modules, and 0.9 s for its next.

## What went wrong

Hosts hear of an image that a command has made only at their next scan of the index. So `roost ls --outdated` listed nothing for some seconds after a new
`base`. That list now reads `base` from the bucket first. A full disk had no room even for the mount point of the modules in memory, which is now in `/run`.

Init first listened for the modules on the guest's own address, but the host connects to 127.0.0.1. It took the refusal to mean that the guest had them, and
the boot hung.

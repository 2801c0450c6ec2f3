# Pulls and builds

## The problem

A team that moves to Roost has its environment in a registry, a Dockerfile or one of E2B's templates. Roost could only
[import a file](container-images.md), on a computer with the bucket's keys. Each image was stored whole, and none could be replaced.

## Where a step's result is kept

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Checkpoints of a real machine | The machine needs a slot and an owner for as long as the cache lasts, and shows in lists. A dead host's would be taken over and woken. |
| Layers as tar files, merged for each image | A rebuild would unpack everything again, and no chunk would be shared. |
| Hidden images, each a fork of the last | Chosen. An image has no owner and costs no slot. It pins its parent as a machine does, so collection needed no new rule. |

The order of a pin, its check and the birth is the same as for a machine, so the model was not changed. Tests in `fence/tests/fence/images.rs` play the race out.

A named image is one more fork, with no packs of its own. So a tag costs a few small objects, and `replace` is a delete and a birth.
The name is free between the two. Its log says so, which makes a create wait, and the build's record lets any host finish the move.

## Sharing layers

| Option | Verdict |
| --- | --- |
| Apply each layer in a guest, as a step | Exact sharing, but an emulated guest unpacks many times slower than a host. |
| Apply each layer to the last filesystem with `debugfs` | It needs whiteouts, links and attributes a second time, in a program that reports errors badly. |
| Make each filesystem afresh, and leave out the chunks that a donor image has | Chosen. ext4 keeps a file's data in whole pages, so the same files give the same chunks anywhere on a disk. |

The donor is the image that has the most bytes of the same layers, or else `base`, which has the kernel. There is one donor, so an image
that has layers of two unrelated images shares only with one. Shared layers are still downloaded.

A first guess was that a deleted donor could be kept whole, as an image is for its machines. But an image that is replaced daily is its
successor's donor, so every version would have stayed for ever. An image now lists in its pin the packs that it has kept.

## A dead host

A build could go on elsewhere only if its recipe were stored, and with it the registry's password. So it fails, and a repeat finds the finished steps in the cache.
Its record is written every 3 s, and after 20 s of silence another host marks it failed with a conditional write.
Age alone [failed builds in an outage](../bugs/P569-outage-fails-a-build.md). So either the builder's lease must have ended too, or the other host must watch for 14 s while its own writes land.
Leases alone would not do, since a command with the bucket's keys has none. A wrong clock can only fail a build, since the host that was taken for dead then stops.

## Which build gets a name

The last build to end used to get the name, so [an earlier one could replace a later one's image](../bugs/L564-name-goes-back-to-an-earlier-build.md). Only the last option was built.

| Option | Verdict |
| --- | --- |
| Compare the dates in builds' ids | Clocks would decide, and a deleted image leaves no date. |
| Make `latest/<name>` the sole right to name | A build would fail as soon as another began, even one that then failed. Builds that always overlap would never end well. Older releases write that key blindly. |
| A list of bids for each name, changed by conditional writes | Chosen. A build overtakes the bids before its own only when its image is ready. |

A check of the bid is not enough, since a host may pause after it. So a build reads the end of the name's log first, and writes only what follows that.
A delete that revokes a bid writes a tombstone even if no image is there. One build could clear another's mark under `builds/moving`,
so the tombstone and the birth now say that the name is moving. The mark is still written and read, for `4f9b157d`. A host of that release heeds no bids, so the order holds once none is left.

At first a build failed once a later one had taken its names. That broke parallel jobs which each build the same template
([P842](../bugs/P842-same-template-built-at-once-fails.md)). An overtaken bid now stays, with the id of the build that overtook it.
Ending its build as ready at once would hide an error in its recipe, and could do so before the name had any image. So it runs to its end,
waits until the later build is ready, and writes nothing.

A read that meets a silent build which was naming its image still has its host finish that build. It can do only what the build's bid allows.

`service/tests/histories.rs` runs seeded builds, tags, deletes, prunes and faults in virtual time, and judges each name's log. The model has no images.

## Keeping the steps that a build uses

A hidden fork at each stage's end would cost five more calls to the bucket, and leave the moments between steps open. So an entry of the cache
lists its users, in the conditional write that already dated it. The first version copied an entry aside while it could still gain users; it is now closed first.

## When a Dockerfile's image gets the account `user`

Docker's images have no such account, and Dockerfiles often take its name or its number. But Dockerfiles that were written for Roost may count on it.
The fifth option and the last were built.

| Option | Verdict |
| --- | --- |
| Before the first step, as at first | `useradd -u 1000 app` and `useradd user` fail, and a plain `useradd app` silently gets 1001. |
| After the last step | `USER user`, `COPY --chown=user` and `RUN chown user` no longer build. |
| With a number above 60,000 during the steps | `useradd user` still fails. |
| Run a failed step again with the account | A step's effects outside the guest would happen twice. |
| After the last step, or before the first that counts on it | A wrong guess. It judged that from a step's text, and within hours caused five bugs: S1070, W1071, W1072, P1073 and P1074. |
| Before the first step, with wrappers of `useradd` on the `PATH` | They miss `/usr/sbin/useradd` and `sudo`, mislead `command -v`, and end up in any file to which a step writes its `PATH`. |
| The same, with wrappers that are mounted over the programs | A package manager could not replace them, and one that the step installs would be missed. |
| Before the first step, and it gives way to a program that claims its number or name | Chosen. `fanotify` holds each open in `/etc` while `yielding` in the agent's crate reads the arguments of its process. |

A step that claims nothing thus finds the accounts that it always did, so a plain `useradd app` still gets 1001. Only the home follows a new number:
`COPY --chown=1000` before `useradd -u 1000` is common, and on the disk it looks like `COPY --chown=user`. Templates are left alone, since E2B has `user` too.

## Cache mounts

Docker lets a cache be empty at any step, but many Dockerfiles fill one in one step and read it in the next. So its files are kept in `/.roost/caches`,
on the root disk, where a cached step has them too. A tmpfs would not hold a large one. They are removed after the last step.

## Removed files

A disk has no discard, so a removed file's data stayed in the image (S1550). A last hidden step now freezes the filesystem, which empties its journal, and ends the guest.
The host reads ext4's bitmaps, and writes zeros over those free blocks that the disk's map says are stored. The options below were weighed, and not built.

- Discard and `fstrim` would change the device of every saved guest.
- Filling the free space with zeros writes 8 GiB or more through an emulated guest, and misses the blocks that ext4 reserves.
- Wiping after each step costs each a freeze and a thaw. No machine can read a cached step.
- e2fsprogs needs the whole disk in a file. The bitmaps take 80 lines to read, and each is checked against its group's count.

## Uploads

E2B's hash covers a step's source and destination, which an upload does not have, so a host cannot check it on arrival. Refusing a mismatch in the build
would shut out any SDK that hashes differently. So the build caches the step under the hash that it works out, and only a match is offered to other tokens.

## Libraries

- `oci-client` has no hook for redirects or for a token's realm, and reads manifests, tokens and errors whole. It can be given a proxy, so each pull has one on loopback that checks every connection. Counting the bytes there [did not suffice](containment.md#pulls).
- `parse-dockerfile` 0.1.9 reads a here-document only at the start of a `RUN`, and so fails on `RUN cat <<EOF >file`. It leaves quotes and variables to its caller too. So the parser is Roost's own.
- `glob` matches the patterns of `COPY` and `.dockerignore`. A library for `.gitignore` would not do: Docker's patterns are anchored, and can bring back a file under an ignored directory.

## Measured

`scripts/bench-images` made these, on four cores of a busy computer, with emulated guests and all files in memory. The image has 1,081 MB
and 18,000 files in three gzipped layers. The bucket ran on the same cores.

| Seconds, in turn | 1 | 2 | 3 |
| --- | --- | --- | --- |
| `skopeo copy` and `umoci unpack` | 23.1 | 25.5 | 23.9 |
| `roost image pull`, with its boot and its snapshot | 37.0 | 26.2 | 21.8 |
| the same, until it begins to boot | 27.8 | 22.1 | 19.1 |

The download takes 2 s, the filesystem 11 to 13 s, and storing it 6 to 12 s. Each waits for the one before, and the second uses one core. That meets the
target of 1.5 times and a boot, so they were not overlapped. The host's process peaked at 444 MB, which leaves out the jail and QEMU.

A build of three steps on that image took 26.3 s. After a change to its last step it took 5.3 s, and ran only that step.

## What went wrong

- `reqwest` drops a proxy's password at a redirect in plain HTTP, so the proxy asks for it only for tunnels.
- Busybox's `tar` does not notice compression by itself, so `ADD` copied a `.tar.gz` whole. It now tries each kind.
- A host that died between a name's delete and its birth left creates waiting until the next sweep. A host that meets the mark now takes the build over, after 6 s of silence.
- `FROM app` ignored that mark, and so would have pulled a registry's `app` during a replace. It now waits too.
- A file in `/run` reached the next step only if that ran in the same guest. Such files are now removed between steps.

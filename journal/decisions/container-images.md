# Importing container images

## The problem

A team that moves to Roost has its environment as a container image. `roost image import` took only a flat filesystem, so the image had to be run and exported first, which lost its `ENV`, `WORKDIR` and `USER`.

This is the first part only. `ENTRYPOINT` and `CMD` are not run, nothing is pulled from a registry, and an image still needs `/bin/sh`.

## Applying the layers

Only the last option was built. The others were rejected on paper, and nothing here was timed.

| Option | Verdict |
| --- | --- |
| Call `umoci unpack` | One more program to install. It does not read the old layout of `docker save`, and without root it does not keep owners in the files. |
| Run `tar` for each layer in the jail, and remove whiteouts with a script | An opaque whiteout may come after its own layer's files, and `rm` follows a lower layer's links. Extended attributes would need the same logic a second time. |
| Read the layers from the top down, and pass on each name that is not yet hidden | It needs no scratch space. But a hard link may need the data of a name that a higher layer removed, and a path may lead through a link in a layer not yet read. |
| Read them from the bottom up into a tree in memory, with the data in one unnamed file | Chosen. It behaves as a filesystem does, reads each layer once, and so can take a registry's stream. It costs one more copy of the data on disk. |

The result is one tar file, which goes the old way: unpacked in the jail, then `mke2fs`. Memory grows with the number of names, which is bounded, and not with the files' sizes.

A symbolic link in a member's path is followed within the image. A whiteout follows none, since a layer that turns a directory into a link may also list what that directory lost.

## Libraries

`oci-spec` reads the JSON, `flate2` and `ruzstd` decompress layers, and `ring` hashes. Layers are decompressed in the `roost` process, outside the jail, which is why `ruzstd` was taken rather than the C library. The archive itself is
decompressed in the jail, by the system's programs, so xz and bzip2 work too.

The `tar` crate writes the result, but does not read layers: it ends a pax value at its first newline, and a file capability may hold one. The reader that extended attributes already had became `members.rs`, and serves both.

## The settings

They are a file on the root disk, `/.roost/defaults.json`, which init and the agent read whenever they start a program. A field in the image's record would have needed a new format and a way into the guest. A file needs neither, and
passes to forks and exports by itself. An older image has no such file, and keeps an init and an agent that do not look for it.

- Debian's `/etc/profile` replaces `PATH`, and E2B's SDKs run every command in a login shell. So init puts a script in `/etc/profile.d`. A profile that sets `PATH` and does not read that directory still wins.
- With no `USER`, Docker runs as root. Roost keeps its own default, `user`, which is also E2B's.
- `USER nobody` is common, and that account has no home. Such a command now starts in `/`, as the service already did.

## Checked by hand

Archives from buildah 1.28.2 and skopeo 1.9.3 were imported and run: OCI with gzip, zstd and `zstd:chunked` layers, and the old layout of `docker save`, gzipped. Their second layer removed files, removed one name of a hard link, and made a
directory a link. One for arm64 was refused. Docker itself was not tried, so its newer layout is checked only on archives that the tests make.

# What becomes of each part of a recipe

## The problem

A recipe must be honoured or refused, and never ignored. [A first comparison](../bugs/W936-parts-of-a-recipe-are-dropped.md) covered about half of Docker's reference.
This one covers all of it, at BuildKit's `009822b3`, with Docker's page on `.dockerignore` and E2B's SDKs 2.68. Neither Docker nor E2B was run.
Each row was checked in Roost's code. The ids are those of the bugs that it found.

## The choices

| Question | Options | Choice |
| --- | --- | --- |
| When is a `VOLUME` made? | At its line, at the first boot, or after the last step | The last. With either other, a later `RUN mkdir` fails, which BuildKit allows. |
| Who gets a `STOPSIGNAL`? | Any service, or one that names `/.roost/entrypoint` | The second. Apache's is SIGWINCH, which another program would ignore. |
| `--link` through a link | Replace the link as Docker does, follow it, or refuse | Refuse. On Debian a copy to `/bin/` would hide every program there. |
| Patterns | `glob`, or a translation to `regex` | The second. `glob` has no escapes in a class, and no `**` within a name. |
| An unset variable in a template's path | Drop it as E2B's shell does, or keep it | Keep it. A copy to `routes/$id.tsx` has always worked. |

## The outcomes

"Noted" means that the build goes on and its log says so. "Differs" marks what is neither honoured nor refused.

| Part | Form | Outcome |
| --- | --- | --- |
| File | any case, comments, leading space, continued lines, comments among them | Honoured |
| | an unknown instruction, anything but `ARG` before `FROM` | Refused |
| | `--` after the flags of `RUN`, `COPY`, `ADD`, `FROM`, `CMD`, `ENTRYPOINT` | Honoured |
| | a flag twice, or with no value | Refused, W1393 |
| Directives | only at the top, any case and spacing, unknown ones are comments | Honoured |
| | one twice | Refused, W1393 |
| | `escape` | Honoured |
| | `syntax`, `check` with `skip` or `error` | Noted, W1393 |
| Variables | `$a`, `${a}`, `\$a`, quotes, nesting, one value throughout an instruction | Honoured |
| | `:-`, `-`, `:+`, `+`, `:?`, `?` | Honoured, W1391 |
| | `#`, `##`, `%`, `%%`, with `*`, `?` and their escapes | Honoured |
| | `/`, `//` | Honoured. A wildcard is refused |
| | the image's own, in a source or in a variable's name | Refused, W1391 |
| | in `RUN`, `CMD`, `ENTRYPOINT` | Honoured: left to the shell |
| `FROM` | tag, digest, `AS`, a stage, `scratch`, global arguments | Honoured |
| | `--platform` | Honoured for linux/amd64, else refused |
| `RUN` | shell form, exec form, bad JSON as shell form, the cache, `--no-cache` | Honoured |
| | here-documents: alone, with `#!`, several, `<<-`, quoted | Honoured |
| | `--mount=type=cache`: `id`, `target`, `dst`, `destination`, `ro`, `readonly`, `sharing`, `source`, `mode`, `uid`, `gid` | Honoured. It begins empty, which the reference allows |
| | a cache's `from`; `bind`, `tmpfs`, `secret`, `ssh` with any option | Refused |
| | `--network=default`, `host`; `--security=sandbox`, `insecure` | Honoured: a step has all of its own machine |
| | `--network=none`, `--device` | Refused |
| | files that it leaves in `/run` | Differs: they are in memory |
| `CMD`, `ENTRYPOINT` | both forms, the last counts, all nine pairs, arguments, a source's `CMD` is reset | Honoured by `/.roost/entrypoint` |
| `LABEL`, `MAINTAINER`, `EXPOSE` | all forms | Noted |
| `HEALTHCHECK` | `NONE`, `CMD`, its five flags | Noted. In Docker it only sets a status |
| `ENV` | pairs, the older form, quotes, inheritance | Honoured |
| | a variable in a name | Honoured, W1391 |
| `ARG` | defaults, several, scope, inheritance, the cache | Honoured |
| | `ENV` overrides it | Honoured. BuildKit's code lets a later `ARG` win, against its reference |
| | ten proxies, eight platform arguments | Honoured |
| | `BUILDKIT_SANDBOX_HOSTNAME` | Refused |
| | the seven other `BUILDKIT_` arguments, `SOURCE_DATE_EPOCH` | Noted, or a plain argument if declared. They concern Docker's builder and its records |
| `COPY`, `ADD` | both forms, several sources, `..` and slashes, merging, modes, relative and missing destinations | Honoured |
| | wildcards, classes, named pipes | Honoured, W1392 |
| | here-documents, with and without variables | Honoured, W1391 |
| | a directory onto a file, a file onto a directory | Refused as in Docker, W1393 |
| | dates, access lists, security labels and devices in the context | Differs: they are not sent |
| | hard links, capabilities and `user.*` attributes in the context | Honoured, W1558 |
| | `--chown`, `--chmod`, with variables | Honoured. A name alone gets its own group, as in BuildKit's code; the reference says its number |
| | `--link` | Honoured. Through a link it is refused, W1393 |
| | `--from` an earlier stage, a number, an image | Honoured |
| | `--from` a later stage | Refused, W1393 |
| | `--parents`, `--exclude`, `--checksum`, `--keep-git-dir`, `--unpack` | Refused |
| | named contexts, a context that is a repository or a tar file | Refused: the command takes only a directory |
| `ADD` | tar, gzip, bzip2, xz, told by contents | Honoured. `.tar.zst` is refused |
| | a URL: its name, `Last-Modified`, not unpacked | Honoured, W1394 |
| | a URL's mode, 600 | Differs: 644, as the manual has promised, so that `user` can read it |
| | a git repository | Refused |
| `VOLUME` | both forms, variables, later changes are kept | Honoured, W1390 |
| `STOPSIGNAL` | a name, a number, a variable | Honoured, W1390. Noted on an image that an earlier release made |
| `USER` | names, numbers, only the given group, root's group if it has none | Honoured |
| `WORKDIR` | relative, with variables, made if missing | Honoured |
| Neither of those two | a machine's commands | Differs: they run as `user`, at home, as the manual has promised. Steps run as root in `/` |
| `SHELL` | JSON, repeated, from the image | Honoured. Another form is refused |
| `ONBUILD` | in the file, or in its image | Refused |
| `.dockerignore` | its place, a Dockerfile's own, comments, space, slashes, `.`, `!`, the last match decides | Honoured |
| | `*`, `?`, classes, escapes, `**`, `..` | Honoured, W1392 |
| | `a/**.log`, which the page does not define | Matches at any depth. Docker's code matches only the name `.log` |
| E2B's order | `name`, `alias`, `tags`, `cpuCount`, `memoryMB` | Honoured |
| | `maxCpuCount`, `maxMemoryMB` | Honoured, though a sandbox may have more |
| | `minFreeDiskMb` | The disk grows by that much. Steps that write over 8 GiB leave less; E2B too promises only its best effort |
| | `teamID` | Differs: the key decides the project. No SDK sends it |
| E2B's template | `fromImage`, `fromTemplate`, and each `from_…_image` | Honoured. Both at once are refused |
| | `fromImageRegistry`: `registry`, `gcp` | Honoured. `aws` is refused |
| | `force` of the build or a step, `startCmd`, `readyCmd`, each `wait_for_…` | Honoured |
| | `RUN` with a user, and all that makes one, such as `pip_install` and `git_clone` | Honoured |
| | `add_mcp_server`, dev containers | Refused, unless the fleet has a template of the name that they need |
| | `COPY`: source, wildcard, user, mode, `filesHash`, `gzip` | Honoured |
| | `forceUpload`, `resolveSymlinks`, ignored files, `from_dockerfile` | The SDK carries them out |
| | `WORKDIR` and a copy's destination, with variables | Honoured, W1395 |
| | `ENV`, `ARG`, `USER` | Honoured. A variable in a user is refused |
| | `$(command)` in a value or a path | Differs: it is text, where E2B's shell may run it |
| | any other step | Refused |
| E2B's lists | `tags`, `statuses` | Honoured, W1395. Only builds that a tag stands for are listed |
| | `limit`, `nextToken` | Differs: all come in one page |
| | a log's `logsOffset`, `limit` | Honoured |
| | a log's `level` | Differs: all lines come. No SDK sends it |
| | changing `public` | Refused: there is no such call |

# Containing what a tenant sends

Tests of bad input found that a project could end every host with one volume's name, end one with a registry's token, take all of a host's memory with 17 KB of Dockerfile, and
shut other projects out with a few slow calls (H500 to H504). Parts had limits, but nothing had a total, and limits were shared by token or not at all.

## Panics

| Option | Verdict |
| --- | --- |
| Abort at every panic, as before. | Any panic that a tenant can reach, in any library, then ends the whole fleet, one call for each host. |
| Catch every panic in a call. | A call changes shared state, such as the replica, and locks are not poisoned. The host would go on with that half changed. |
| Catch them, and mark each change to shared state as uncontained. | There are over a hundred locks, and each new one would be a chance to forget. |
| **Catch a panic only if its thread holds no lock.** | Chosen. `crates/core/locks` counts them, and the workspace has it under the name `parking_lot`, so none can be missed. |

Tokio's locks are not counted, since they move between threads. Their holders must already allow for being dropped at a deadline. A panic in a task that a library starts, such as that of a
connection to a registry, still ends the host. So does one in a machine's owner, where an assertion guards what is stored.

## Recipes

A limit for each word, list and stage cannot bound their product. Parsing in a child process would bound memory and time, but a build fills in variables later, in the host. A deadline would
refuse a good file on a busy host. So one budget is charged for each copy, and for the worst case of each match, before the work is done. It gives the same answer on the client and on any host.

The budget is 8 MiB, which is eight times the longest file. The Dockerfile that took 20 GB is refused in 30 ms. A file of 990 ordinary steps, or with a script of nearly 1 MB, is within it.

## Pulls

`oci-client` reads errors and tokens whole, and has no hook. The proxy's count of bytes could not be made tight, since under TLS it cannot tell a layer from an error, and JSON as a tree took twenty times
its text. A child process would have bounded the memory, but left the library's other faults: it panics at a token with a newline, answers a challenge only at `/v2/`, and gives one error for every
status of a token server's. A pull is only four kinds of GET, so Roost now makes them with `reqwest`. It keeps `oci-client` for references and manifests, and `http-auth` for challenges.

## Shared limits

Calls, lists, uploads and long computations each have a `FairLimit` by project. It keeps a reserve for holders that have little, and those that wait are served in turns, until their call's deadline.

Counting a project's machine tokens simply as the project would have let one of its users shut out all the others. So a project's room for calls is shared out again, by token. Connections are
still counted by token. By project, a large one would lose connections to a flood of strangers that today costs it none.

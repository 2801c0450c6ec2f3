# Room for images

## The problem

Four racing pulls stored 355 MiB under a quota of 100 ([P3226](../bugs/P3226-images-pass-the-storage-quota.md)). A volume reserves its size when it
is ordered, but an image's size is known only when it has been built.

## Options

They were weighed by reading, and only the last was built.

| Option | Outcome |
| --- | --- |
| reserve the disk's size with the order | A small pull would need 2 GiB of room, and a reservation lasts 60 s where a build may take hours. |
| check again before naming, with no reservation | Builds that end together would all pass. |
| a third ledger in the project's record | Hosts of format 7 drop it whenever they write, so it would protect nothing until format 8. |
| **a reservation in the ledger of volumes, under the build's hidden name** | Every release counts it, and clears it once it has expired, since no such volume exists. |

## Details

- The reservation is made before the build is recorded as naming. A refusal after that could leave a name with neither its old image nor its new one.
- It is for what the project's total would rise by. So a tag needs nothing, and an image that is replaced makes room unless machines still keep it.
- It is released after the naming and before the build reads as ready. Released later, it would count twice against the client's next call.
- Like any reservation it lasts 60 s, so an outage that holds the naming up for longer can let another call take the room.

# A snapshot is a machine that its owner has sealed

## The problem

A snapshot was a fork that nobody was expected to wake, so [anyone could change it](../bugs/W132-snapshot-changes-after-it-was-taken.md). Snapshots that exist must stay
usable and stop changing too. Later, a snapshot should be usable wherever an image is.

## The options

They were weighed by reasoning, and only the last was built.

| Option | What is wrong with it |
| --- | --- |
| Refuse in the API's handlers and at the ingress. | Each needs the machine's purpose, which only the owner knows for sure, and each new call must remember to ask. |
| Keep a checkpoint in the snapshot, and fork from that. | The machine could still run, take a guest's memory and drop the checkpoint. Snapshots that exist have none. |
| Store a snapshot in an image's log. | An image has no origin, so it would have to copy its parent's pages or learn to pin them, which changes collection, exports and the model. Snapshots that exist would still be machines, and need the last option as well. |
| The owner refuses all that would run or change it. | It still takes a slot. Chosen. |

## How it works

`crates/core/node/src/machine/sealed.rs` lists the commands that leave a snapshot as it is, and refuses every other command and every request. The owner checks each message
against it, and so does a host that is about to take a snapshot over. It goes by the purpose that every snapshot's record has always had, so nothing stored changes.

An old snapshot may have been left running. A host of this build gets it only by a claim, which clears the two marks that would wake it unasked: that it has to stay awake, and that
it has yet to sync. Its forks get the unsynced files with its memory.

## How it leads to images

A sealed machine holds what an image does: a shape and one saved moment. Both give a new machine the same thing, a snapshot and an origin to pin. So letting `image` name a snapshot
takes only a second source for that, and a step of a build can be cached as a sealed fork, which copies nothing.

## A wrong guess

Refusing wakes looked like enough. But a fork inherits its parent's settings and service, and a reboot or a restore replaces saved state without any guest.

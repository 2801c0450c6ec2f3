# S5. A machine's token could lift that machine's limits

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

The holder of a machine token gave its machine `outbound`, made it public, and took 64 GiB, 32
processors and a disk of 1 TiB. All of it outlasted the token.

## Cause

A PATCH asked only whether the token was good for the machine.

## Fix

A machine's token may change only `idle_timeout_ms` and `pause`. A PATCH that has any other field
gets 403 and changes nothing. The check names what is allowed, so a new setting is the operator's.

Every other call that such a token may make was read. A fork has its parent's settings, and a
restore changes none. E2B's `connect` refuses sizes, its call for the network is not supported, and
its forks and snapshots need the operator's token. A token can still set a service, and move or
remove a sandbox's timeout, as the SDKs do at every `connect` and `pause`. Like `idle_timeout_ms`,
those decide what runs and for how long, and `SECURITY.md` says so.

## Tests

`tokens::a_token_changes_how_its_machine_idles_and_none_of_its_limits` got 200 without the fix. The
reproduction on real processes now holds.

## Cost

A client that changed other settings with a machine token now needs the operator's.

## Attempts to break it

Made separately from the fix, on real processes. PATCHes that mixed allowed and other fields, or
that set a field to what it was, got 403, and forks with settings got 400.

That a token sets a service and moves a timeout was judged right. The interface gives it every call
on its machines but those fields of a PATCH. It is root in the guest and may keep it awake for ever,
so neither gives it more.

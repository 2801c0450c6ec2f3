# W658. A guest's own `Server-Timing` was dropped

**State:** fixed

**Found by:** a separate test of the front door.

## How it showed

A client got only Roost's.

## Cause

It was treated as a forgery, though only `Roost-*` headers are Roost's alone.

## Fix

Roost's comes first, and the guest's follow.

## Test

`neither_a_guest_nor_its_client_can_say_anything_in_roosts_name`

## Cost

None.

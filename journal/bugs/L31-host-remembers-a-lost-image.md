# L31. A host made machines from an image whose log was lost, after another had been imported under its name

**State:** fixed

**Found by:** a tester who followed up what earlier testers had suspected, on `dec3641f`.

**Attacked:** by reading

## How it showed

An image's log was deleted, and then its intent record, as `roost fsck` advises. Another image of that name was
imported. A host that had used the first made a machine with 201, ran it from its cache and acknowledged a suspend. Once
that host was gone the machine could not start, since a pack was missing. Its files were lost.

## Cause

A host trusted the record that it remembered unless a later position was known. The new image had the same positions,
and no tombstone.

## Fix

A host reads the remembered entry again before it uses it, and compares the nonce.

## Test

`linux::images::a_host_does_not_take_a_new_image_for_one_whose_log_was_lost`

## Cost

Creating a Linux machine takes two more reads of the bucket, one after the other.

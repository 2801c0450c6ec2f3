# W674. Hosts went by damaged documents, and `fsck` passed them

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** wrong/fsck-passes-damaged-secrets-and-projects

## How it showed

With one bit flipped, a secret had another domain and a project another quota. `fsck` found neither, nor a deleted project.

## Cause

The objects in JSON had no checksum, and nothing recorded that one had existed.

## Fix

Each has a checksum, as have the parts of uploads. Those that are never removed leave a mark under `written/`. See [the decision](../decisions/keys-and-checksums.md).

## Test

`damage_to_any_kind_of_object_in_a_fleet_or_a_backup_is_named_or_harmless`, an end-to-end test. A unit test in `crates/core/fence/src/json.rs` flips every bit of each shape of value.
`no_host_aborts_or_acts_on_a_flipped_bit_in_any_kind_of_object` and `no_host_aborts_or_acts_on_the_loss_of_any_kind_of_object` start a host beside each kind of damage.

## Cost

Each object is 30 bytes longer, and a document's first write takes a second call.

# P34. An import or a new image founded a fleet above `ROOST_MAX_FORMAT`

**State:** fixed

**Found by:** a reading of the operator's tools, and confirmed by the test below.

**Attacked:** yes

## How it showed

With `ROOST_MAX_FORMAT=2`, an import into an empty prefix founded a fleet of format 4. Hosts with the same environment would be refused,
and a format never goes back.

## Cause

Only a host and the doctor read that setting, but whoever comes first founds the fleet.

## Fix

`roost import`, `roost image build` and `roost image import` have `--max-format`, with the same variable.

## Tests

`an_import_founds_a_fleet_in_no_newer_a_format_than_its_hosts_are_held_at` failed without the fix. The commands for images have no test of
their own for this.

## Cost

Like a host, these commands refuse a fleet that is above a `ROOST_MAX_FORMAT` that was left in their environment.

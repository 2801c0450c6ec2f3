# P1332. A mistyped log level silenced a host

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** promised/mistyped-log-level-silences-a-host

## How it showed

With `ROOST_LOG=warning`, an empty value or a space after the level, a host logged nothing, even in an outage.

## Cause

The library takes any word that is no level for a module's name, and silences every module that is not named.

## Fix

A word by itself must be a level. Spaces are dropped, an empty value is the default, and modules that the list does not cover log their warnings.

## Test

`no_slip_in_a_filter_silences_the_log`

## Cost

A module's name alone must now be written as `name=trace`.

# S505. A project's uploads had the operator's connections cut

**State:** fixed

**Found by:** a separate test of bad input.

**Reproduction:** security/projects-uploads-cut-the-operators-connections

## How it showed

A project opened 500 connections to the signed URL for a template's files. At its limit of connections, the host cut the operator's stream of events.

## Cause

Every connection to such a URL was counted as the operator's.

## Fix

It counts as its project's, and so do the call's room and its turn.

## Tests

`a_projects_uploads_to_a_signed_url_are_not_the_operators`.

## Cost

None.

# L130. Removing a template's tag deleted a snapshot named `tags`

**State:** fixed

**Found by:** a check of Roost against E2B's newest SDKs, on `90e4309c`.

## How it showed

`Template.remove_tags("base", ["v1"])` reported success, and the snapshot `tags` was gone.

## Cause

The SDKs send `DELETE /templates/tags`. Roost had no route for that, so it matched `DELETE /templates/{name}`.

## Fix

Every path of Python's SDK 2.68.1 and JavaScript's 2.68.0 was compared with the routes. Three have a fixed part where another has a name.

| Path | It was taken for | Now |
| --- | --- | --- |
| `/templates/tags` | the snapshot `tags` | It gets 422, whatever its method and body. |
| `/templates/aliases/{alias}` | a call on the template `aliases`, which was refused too | It has a route of its own. |
| `/sandboxes/metrics?sandbox_ids=…` | the info of the sandbox `metrics` | It gets 422. Without that query it is still that sandbox's info. |

A snapshot named `tags` or `aliases` gets the id `tags:default` or `aliases:default`, which means the same and makes no fixed path. So no name is refused, and those that exist can
still be deleted. The body would have told `remove_tags` from `delete_snapshot("tags")`, but a proxy may drop the body of a `DELETE`, and the snapshot would be lost again.

Roost's own API has no such path, and a test keeps it so. Of addresses, `api` and `<port>-<name>` were refused as names already.

## Tests

`linux::e2b_control::a_call_at_one_of_e2bs_fixed_paths_is_not_taken_for_a_call_on_that_name`, and `no_path_has_a_fixed_part_where_another_has_a_name` in `roost-host`.

## Cost

`delete_snapshot("tags")` gets 422, which gives the id to use.

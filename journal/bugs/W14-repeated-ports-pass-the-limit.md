# W14. A list of more than 64 ports was accepted if some were repeats

**State:** fixed

**Found by:** the API's fuzzer in CI, on `925f5a7d`.

**Attacked:** yes

## How it showed

`scripts/schemathesis --seed 138147700406247157073683984154975891090` made a machine with one port
65 times over in `public_ports`, and got 201. The OpenAPI document allows 64 items.

## Cause

The limit was applied after repeats had been dropped. The other way round, the document allowed the
agent's port in that list, which hosts refuse.

## Fix

The list is counted as it was sent, and the document excludes the agent's port. The fuzzer also no
longer takes any 422 from PATCH, but only one for a disk that would shrink.

## Tests

`repeats_count_towards_the_limit_on_ports` and `no_port_may_be_the_agents`, in `crates/server/host`.

## Cost

None.

# Bugs found

Each with how it was found, and the test that now holds it.

- **A host that was out of touch called the fleet full.** Cut from the bucket and with no peer in view, it answered a create with 507, which is final, while 14,000 slots were free. Found by `roost trial`, seed 2927295186. Now only a host with a live lease and no doubt about any peer says so. `rescue::a_host_that_is_out_of_touch_does_not_call_the_fleet_full`.
- **A fork was refused with no fault,** when its parent's share closed under it. Found by the end-to-end tests. It now begins again. `forks::a_fork_that_races_with_its_parents_deletion_is_whole_or_absent`.

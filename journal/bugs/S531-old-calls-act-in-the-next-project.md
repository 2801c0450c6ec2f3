# S531. A deleted project's calls and tokens acted in the next of its name

**State:** fixed

**Found by:** a review of the design.

**Reproduction:** security/slow-create-crosses-into-the-next-project

**Reproduction:** security/deleted-projects-token-opens-the-next

## How it showed

A create whose body came slowly put its secret into the next project. At a host that was cut off, an old token made volumes for the new team, and listed its secrets.

## Cause

A call kept only its project's name, and a deleted project passed for one with no quotas.

## Fix

A call keeps its token's id, which is checked again after its body has come and whenever the project's record is read. A delete rewrites the records of
webhooks and secrets, which refuses late writes. A used name is given out only once every host refuses the old tokens.

## Test

`a_call_whose_body_comes_after_its_project_was_deleted_gives_the_next_of_its_name_nothing`,
`writes_that_land_long_after_a_projects_delete_leave_nothing_to_the_next`,
`a_projects_name_is_given_out_again_only_once_a_host_that_is_cut_off_refuses_its_tokens`

## Cost

While a host cannot be reached, a name stays taken for 52 s. A new secret takes two writes.

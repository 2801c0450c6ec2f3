# H502. A short Dockerfile took all of a host's memory, or its guests' threads

**State:** fixed

**Found by:** a separate test of bad input.

**Reproduction:** stuck/small-dockerfile-takes-all-of-a-hosts-memory

**Reproduction:** stuck/copy-from-a-stage-takes-all-of-a-hosts-memory

**Reproduction:** stuck/slow-dockerfiles-stop-a-hosts-other-work

## How it showed

To parse a Dockerfile of 17 KB, a host asked for 20 GB. Another took as much at one `COPY`. Eight others took 40 minutes each to parse, and meanwhile no
Linux machine on that host ran a command or was saved.

## Cause

Each word had a limit, but nothing limited how often words, variables and stages were copied, or patterns matched. Parsing ran on the blocking threads that
also decode and save guests' pages. A call with a recipe of 1 MiB was charged for 64 KiB.

## Fix

Every copy and every match is paid for from one budget of 8 MiB, while a recipe is read and again while it is built ([the decision](../decisions/containment.md)). Recipes and
lists are worked out on the builds' threads, four at a time, in turns by project. A call is charged for its whole recipe.

## Tests

`each_way_in_which_a_short_file_stands_for_much_meets_the_budget`, `the_longest_ordinary_files_are_within_the_budget`,
`variables_that_are_filled_in_only_as_a_step_runs_count_towards_the_budget`, `a_recipe_is_charged_in_full` and
`costly_recipes_and_lists_take_little_memory_and_stop_no_other_projects_machine`.

## Cost

A recipe that comes to more than 8 MiB is refused.

# W1395. A template's paths kept their variables, and its builds were not filtered

**State:** fixed

**Found by:** [a comparison with all of Docker's reference and E2B's SDKs](../decisions/recipes.md).

## How it showed

`WORKDIR $APP` in `from_dockerfile` made a directory named `$APP`. `list_builds` gave every build, whatever its `tags` and `statuses`.

## Cause

The SDKs leave both to the server.

## Fix

Variables that are set are filled in, and both filters are applied.

## Test

`each_field_and_step_of_a_template_is_honoured_or_refused` and `python_templates.py`.

## Cost

None.

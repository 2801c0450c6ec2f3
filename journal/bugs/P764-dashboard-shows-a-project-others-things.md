# P764. The dashboard showed a project things that were not its own

**State:** fixed

**Found by:** a separate test of the dashboard.

## How it showed

After one project signed out, the next got a page with the first one's machine for its heading. A project was also offered Delete and Log on the operator's images, and both failed.

## Cause

Signing out kept the address, and an image's row did not depend on who was looking.

## Fix

Signing out clears the address. A project gets those buttons only on its own images.

## Test

`a_project_is_shown_only_what_is_its_own_and_is_warned_of_an_outage`

## Cost

None.

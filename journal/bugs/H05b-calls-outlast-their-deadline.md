# H5b. API calls took over 10 s without progress, or never returned

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A suspend whose packs the bucket refused was held for 15 minutes, with every call behind it. A flush or a
fork of a machine that kept writing saved it again and again, and was never answered. Calls of several
steps, or with a token to look up, took up to 17 s.

## Cause

Each step of a call began a deadline of its own. An owner told any caller to ask again while a large commit
was queued, whether or not that was moving. And what was asked again made a new save.

## Fix

- A call gets one deadline as it arrives, and every step shares it (`Node::for_call`). A last step that
  must not be dropped, such as dropping the checkpoint of several forks, goes on by itself if
  the call cannot wait for it.
- Only a save or a reboot goes past the deadline, and only while its guest's sync moves or the bucket takes
  its machine's packs. It ends 9 s after its last progress. A large commit that is waiting its turn for the
  link counts other machines' packs as progress, for up to a minute, unless one of its own has failed.
- A call that is sent again joins the save that was begun for it
  (`crates/core/node/src/machine/long_calls.rs`).
- A list of checkpoints waits for no commit.

## Tests

Each failed without the fix. In `deadlines`:
`time_that_a_call_has_spent_before_its_last_step_counts_against_its_deadline` (13 s),
`a_save_that_makes_no_progress_is_answered_in_time_and_holds_up_no_other_call` and
`a_long_save_of_a_machine_that_keeps_writing_is_made_once_and_answered` (no answer). With a real guest,
`e2b_control::the_steps_of_making_a_sandbox_share_one_deadline` (14 s). The four reproductions on real
processes hold.

## Cost

Other calls on a machine, such as a wake, a PATCH or a new timeout, get 502 or 503 after 9 s behind a long
save, where some used to wait. A save gets 502 if the link is so narrow that no pack of 1 MiB lands in 9 s,
and goes on all the same. A call whose steps together need over 9 s is refused.

A guest's sync whose writes were held back also counted other machines' packs as progress, and now counts only its own. No late answer could be traced to that. In the simulator,
on a link of 2 MiB/s that 6 or 20 neighbours filled, a suspend had the same outcome with and without the change, in four schedules each. With its own writes to the bucket swallowed it got 502
8.4 to 10.2 s after its guest's last whole file, since a log whose write has failed counts no neighbour's packs anyway.

## A last step undid the client's next call

**Found by:** a tester of this fix

At first two more steps went on after their call had been answered. One put a timeout back, and is
[W6b](W06b-paused-sandbox-killed-at-its-old-timeout.md). The other woke a sandbox that had just been made or forked.
With a slow create and a link that failed for 2 s, the create got 201, a pause got 204, and the wake then arrived
and started the paused sandbox.

That wake now keeps to the call's deadline, after which no owner begins it. So a sandbox whose making has used up all
9 s starts only at its first request.
`e2b_control::the_wake_of_a_new_sandbox_does_not_come_after_the_pause_that_follows_its_making` failed without that.

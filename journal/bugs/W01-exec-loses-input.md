# W1. `roost exec` exited with 0 though input was lost, and died in a move

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host crashed while `cat > file` was fed. The file lacked its middle, and `exec` exited with 0. A non-blocking
input ended at its first pause. A drain with input pending ended `exec` with "cannot send input".

## Cause

Input had no offset, so the agent could tell neither a gap nor a repeat. Any error in reading was taken for the end.

## Fix

Each piece of input, its end, and each new attachment say how much this client has sent. The agent counts what the
pipe has taken from each client, drops a repeat and refuses a gap (`crates/guest/agent/src/commands/input.rs`).
`exec` repeats a call that was cut off. It waits for an input that is not ready, and fails at any other error.

Three siblings are fixed too. A machine that went back could write other output, which was joined to the old, so
an attachment now carries a checksum of the output so far. After a suspend with input pending, `exec` advised an
attachment that would have ended that input early. Input that another client had closed was dropped in silence.

## Tests

- `linux::interruptions::input_that_is_pending_follows_a_move`
- `linux::interruptions::exec_fails_if_the_machine_forgets_input_or_writes_other_output`
- `linux::working::input_may_be_opened_by_name_and_ends_only_at_its_end`
- `commands::input::tests::a_repeat_is_dropped_and_a_gap_is_refused`, in `roost-agent`

## Cost

The agent's messages have new fields, and both ends compute a CRC of the output. A machine keeps the agent of its
image. With an older one, `exec` and `shell` fail at a broken stream once they have sent input, even in a move.

## Input that was turned down was missing after the machine went back

**Found by:** a tester of the fix for W1

A command read 100,000 bytes, closed its input and ran on. Its machine then went back to before it had read
them. This time it got 65,535 bytes and a clean end, and `exec` exited with 0.

Once the agent had turned a piece down, `exec` threw away that piece and the rest of its input. At its next
attachment it had nothing left to send, and so ended the input. It now keeps both, and offers them again at each
attachment. That costs one call. The test is
`linux::interruptions::input_that_a_command_turned_down_is_sent_again_if_the_machine_goes_back`.

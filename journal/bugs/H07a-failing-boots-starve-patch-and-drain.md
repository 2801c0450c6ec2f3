# H7a. A machine that could not boot starved a drain, and the PATCH that would repair it

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

With a broken init and 50 requests a second, a drain did not move the machine in 30 s, and PATCHes got 503.

## Cause

A failed boot answered one request, and the oldest message that was still waiting began the next. That was
nearly always a request.

## Fix

After a failed start, commands that need no guest go ahead of requests. They also cut short a boot that
follows a failed start, since that may hang for longer than any call waits.

## Tests

In the simulator, `starting::a_machine_that_cannot_boot_is_updated_and_drained_under_traffic`, with boots
that fail after 2 s and after 28 s. Without the fix the first update got 503. The reproduction with a real
guest held in 3 runs of 3.

## Cost

A command can make a boot begin again, if the start before it had failed. During a first boot, commands
still wait, and get 503 if it takes over 9 s.

## Commands kept a sound machine from booting

**Found by:** a tester of this fix

A boot that had been cut short counted as failed too. So after one reboot during a boot, a client that set its timeout
twice a second cut 123 boots short in a minute, and the machine never ran. One real failure would have done the same.

Only a start that ran to its end now counts, and at most eight boots in a row are cut short. The ninth command waits
as it does during a first boot. In the simulator, `starting::a_boot_that_a_reboot_cut_short_does_not_count_as_failed`
and `starting::commands_that_keep_coming_leave_a_boot_its_chance_after_one_has_failed` failed without that.

The first fix had left no test with a real guest. `linux::starting::a_machine_whose_boots_fail_is_drained_and_updated_under_traffic`
has the reproduction's load and limits, and fails if commands do not go first.

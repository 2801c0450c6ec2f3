# L23a. A thaw or a resume of over 30 s could lose the memory of a machine with a volume

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

It had been found by reading. Staged in the simulator, a thaw of 100 s was given up at 30 s. The guest wrote
to its volume before it died, and the machine went back in a new epoch, with memory that no longer fitted.

## Cause

The host looked whether the guest had written, and then killed it. A guest runs until the signal reaches it,
and a write to a volume cannot be taken back. QEMU's driver had a limit of its own too, of 25 s, which
covered the moment at which the guest begins to run and looked at nothing.

## Fix

The look and the decision are one step, under the volume's lock: if the guest has not written, the volume
refuses its writes until it is gone. If it has, it is kept, as before. The driver's limit now ends before the
guest is let run.

## Tests

`paused::a_thaw_or_a_resume_that_is_given_up_does_not_cost_a_machine_with_a_volume_its_memory`, in the
simulator. Without the fix the oracle reported `back-only-on-crash`. It was not staged with a real guest, and
no test covers the driver's limit.

## Cost

None.

## Attempts to break it

Separately from the fix, by reading: the seal is lifted on every path, preemption included, and only once the guest's
disk servers have ended, so no late write gets through and no later guest is refused. Nothing was found. The oracle now
hears that a start was abandoned, which only stops it taking that guest for a rival of the next. It excuses no loss.

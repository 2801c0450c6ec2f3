# Testing KVM without KVM

## The problem

Every real fleet would use KVM, and no test had. The computers at hand have a `/dev/kvm` that boots no
ordinary kernel. But QEMU emulates AMD's SVM, so the kernel's own `kvm_amd` runs inside an emulated
computer. `scripts/emulated-host` makes one from this computer's QEMU, the test binary and a Debian kernel.
A guest in there is so slow that it comes up against Roost's real timeouts, such as the 9 s of a request.

## The options

Each ran `linux::kvm` while other programs kept all of 24 cores busy.

| The emulated computer's clock | Outcome |
| --- | --- |
| Real time | One run. Cold wakes and their commands took 11 and 12 s, and hosts stalled for up to 1.7 s against a lease of 2.5 s. A pass would depend on the load outside. |
| Counting instructions, with `-icount` | Load no longer matters. But a guest with two processors hung in its boot, in two runs of two, one of them with no Roost. A run with one processor had not ended after five minutes. |
| Longer timeouts in a test build | Not built. It would test other code than users run. |
| **Five times too slow** | The kernel is told a false rate for its counter, and passes that on to KVM's guests. Everything that Roost times gets five times as long, and its idle work shrinks as much. |

With three emulated processors the test took 2 min 25 s, against 2 min 55 s with one, in one run each.
One was kept, since an earlier trial by hand had lost one run of four with two.

## Why it is not a default stage

With the slow clock, `linux::kvm` passed all of its 10 runs. They took from 2.5 to 8 minutes, with the load
outside. But of 13 runs of `linux::shortage` on the same emulated computer, one stopped dead.

In the run that hung, the emulator's processor thread was not scheduled once in five seconds, so the
emulated kernel was getting no timer interrupts at all. No fault of Roost's can cause that, and its cause was
not found. A check that fails for no reason teaches people to run it again, so `scripts/test kvm` runs
only when it is named. The stage `linux` runs both tests on a computer that needs no emulation for them,
and otherwise reports them as skipped.

## What it does not show

Speed, Intel's VMX, and a real processor's features. Neither the test nor `scripts/bench-kvm` has run on real KVM.

# P49. `roost doctor` promised emulation to a host that was told to use KVM

**State:** fixed

**Found by:** a tester of the operator's tools, on `6fecece0`.

**Attacked:** yes

## How it showed

With `ROOST_ACCEL=kvm` and no access to `/dev/kvm`, the doctor said that Linux guests would be emulated. The host then ran none.

## Cause

The doctor did not read that setting.

## Fix

It reads it, and says that Linux guests cannot run (`crates/server/host/src/commands/doctor.rs`).

## Test

`a_host_that_is_told_to_use_kvm_is_promised_no_emulation` tests the new choice of words, which the old code did not have. The tester's script broke before, and holds now.

## Cost

None. The first fix made the setting a flag of the doctor, which then stopped at a bad value before any check. A tester of the fix found that, and the flag is gone.

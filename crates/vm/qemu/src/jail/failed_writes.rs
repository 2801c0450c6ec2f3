//! Ends `mke2fs` or `debugfs` at the first block that it fails to write.
//!
//! Their library, libext2fs 1.47.0, drops the error of a write that makes room in its cache. The program
//! then exits with 0 though blocks are missing, or it never ends. But the library writes every block with
//! `pwrite`, and only if that fails does it try again with `write`. A seccomp filter can see that.

use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Output};

use anyhow::{Context, ensure};
use rustix::process::{Resource, Rlimit, setrlimit};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

/// Changes to the superblock are shorter than this, and `fakeroot`'s messages are no multiple of it.
const SMALLEST_BLOCK_BYTES: u64 = 1024;

/// Runs a program of e2fsprogs, and fails if one of its writes to the filesystem's file does. This blocks.
pub fn run_e2fsprogs(command: &mut Command) -> anyhow::Result<Output> {
    // The filter's signal would leave a core dump on the disk that is full.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    let program = command.get_program().display().to_string();
    let run = || {
        kill_at_second_tries().context("cannot set a seccomp filter")?;
        let output = command.env("EXT2FS_NO_MTAB_OK", "1").output();
        output.with_context(|| format!("cannot run {program}; is it installed?"))
    };
    let ran = std::thread::scope(|scope| scope.spawn(run).join());
    let output = ran.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    let why = "a write to the host's disk failed, perhaps because that was full";
    ensure!(output.status.signal() != Some(libc::SIGSYS), why);
    Ok(output)
}

/// This holds for the calling thread, and for all that it starts.
fn kill_at_second_tries() -> anyhow::Result<()> {
    let argument = |index, op, to| SeccompCondition::new(index, SeccompCmpArgLen::Dword, op, to);
    let whole_blocks_to_a_file = SeccompRule::new(vec![
        argument(0, SeccompCmpOp::Gt, libc::STDERR_FILENO as u64)?,
        argument(2, SeccompCmpOp::Ge, SMALLEST_BLOCK_BYTES)?,
        argument(2, SeccompCmpOp::MaskedEq(SMALLEST_BLOCK_BYTES - 1), 0)?,
    ])?;
    let rules = [(libc::SYS_write, vec![whole_blocks_to_a_file])];
    let (pass, kill) = (SeccompAction::Allow, SeccompAction::KillProcess);
    let filter = SeccompFilter::new(rules.into(), pass, kill, std::env::consts::ARCH.try_into()?)?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}

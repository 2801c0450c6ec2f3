//! The floor: the time to start a trivial process, copy 256 pages into it and get one reply over
//! a socket. Waits are given as multiples of it, so that they mean the same on another computer.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::{Duration, Instant};

use roost_client::probe::page_bytes;
use rustix::fs::{MemfdFlags, memfd_create};

const PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/floor"));

/// Measures it `count` times, `gap` apart, in microseconds. This blocks.
pub(super) fn measure(count: u64, gap: Duration) -> io::Result<Vec<u32>> {
    let data: Vec<u8> = (0..256).flat_map(|page| page_bytes(1, page)).collect();
    let (program, pages) = (in_memory(PROGRAM)?, in_memory(&data)?);
    let once = |_| {
        std::thread::sleep(gap);
        let (mut ours, theirs) = UnixStream::pair()?;
        let mut command = Command::new(format!("/proc/self/fd/{}", program.as_raw_fd()));
        command.env_clear().stdin(pages.try_clone()?).stdout(OwnedFd::from(theirs));
        let (started, mut reply) = (Instant::now(), [0]);
        let mut child = command.spawn()?;
        // Closes our copy of the child's end, so that its death is not waited on for ever.
        drop(command);
        let replied = ours.read_exact(&mut reply);
        let took = started.elapsed();
        child.wait()?;
        replied?;
        if data.ends_with(&reply) {
            Ok(took.as_micros() as u32)
        } else {
            Err(io::Error::other("a wrong reply"))
        }
    };
    (0..count).map(once).collect()
}

fn in_memory(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("floor", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_process_replies_with_the_last_byte_that_it_was_given() {
        assert_eq!(super::measure(3, std::time::Duration::ZERO).unwrap().len(), 3);
    }
}

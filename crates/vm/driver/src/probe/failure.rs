//! The ways in which a probe guest fails.

use crate::DiskError;

/// Why a guest that nobody asked to stop cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it exited")]
    Exited,
    #[error("it broke the rules of its channel: {0}")]
    ProtocolViolation(String),
    #[error("a page of its memory cannot be had: {0}")]
    Memory(#[from] roost_chunks::ReadError),
    #[error("its disk failed: {0}")]
    Disk(#[from] DiskError),
    #[error("a system call on it failed: {0}")]
    System(#[from] std::io::Error),
}

/// Whether the kernel is merely short of something.
pub fn is_shortage(error: &std::io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

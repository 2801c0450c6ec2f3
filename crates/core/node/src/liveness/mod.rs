//! Which of the other hosts are alive, and what becomes of requests while that is in doubt.

pub(crate) mod backlog;
pub(crate) mod failure_detector;

//! Tunables of failure detection.

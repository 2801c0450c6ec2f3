//! Tunables of admission control.

//! Tunables of the background tasks.

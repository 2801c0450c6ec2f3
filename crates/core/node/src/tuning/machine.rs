//! Tunables of a machine's life on its owner.

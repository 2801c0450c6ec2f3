//! Tunables of the replica's reconciliation with the bucket.

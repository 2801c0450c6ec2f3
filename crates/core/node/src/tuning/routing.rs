//! Tunables of routing, and of calls between hosts.

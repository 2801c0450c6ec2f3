//! Tunables of the API's calls.

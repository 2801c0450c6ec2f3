//! The bound on a generator's requests in flight, each of which holds a socket.
//!
//! Requests that are being retried have a bound of their own. In an outage they are many, and under
//! one bound they would delay new requests that the fleet could serve at once.

use std::time::Instant;

use tokio::sync::{Semaphore, SemaphorePermit};

/// The bound on first attempts, and again on requests that are being retried. Past it a request
/// waits for a place, and that is part of its wait.
const MAX_IN_FLIGHT: usize = 16_384;

/// One thread's share of the places.
pub(super) struct Sockets {
    first: Semaphore,
    retried: Semaphore,
}

/// One request's place, until it is dropped.
pub(super) struct Place<'a> {
    sockets: &'a Sockets,
    permit: Option<SemaphorePermit<'a>>,
    give_up_at: Instant,
}

impl Sockets {
    pub fn new(threads: usize) -> Self {
        let share = || Semaphore::new(MAX_IN_FLIGHT / threads);
        Self { first: share(), retried: share() }
    }

    /// A place for a first attempt, or None if none is free in time.
    pub async fn place(&self, give_up_at: Instant) -> Option<Place<'_>> {
        let permit = Some(acquire(&self.first, give_up_at).await?);
        Some(Place { sockets: self, permit, give_up_at })
    }
}

impl Place<'_> {
    /// Exchanges it for a place among the requests that are being retried. False if none is free in
    /// time.
    pub async fn begin_retries(&mut self) -> bool {
        self.permit = None;
        self.permit = acquire(&self.sockets.retried, self.give_up_at).await;
        self.permit.is_some()
    }
}

async fn acquire(places: &Semaphore, give_up_at: Instant) -> Option<SemaphorePermit<'_>> {
    if let Ok(permit) = places.try_acquire() {
        return Some(permit);
    }
    tokio::time::timeout_at(give_up_at.into(), places.acquire()).await.ok()?.ok()
}

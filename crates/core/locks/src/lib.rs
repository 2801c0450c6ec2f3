//! `parking_lot`'s locks, with a count of how many each thread holds. The workspace has this crate
//! under that name, so no lock goes uncounted.
//!
//! These locks are not poisoned. So a host can go on after a call has panicked only if the call held
//! none, and therefore left nothing half changed: see `roost_driver::panics`.

#![allow(unsafe_code, reason = "the traits of raw locks are unsafe")]

use std::cell::Cell;

use parking_lot::lock_api::{self, GuardNoSend};

type RawMutex = Counted<parking_lot::RawMutex>;
type RawRwLock = Counted<parking_lot::RawRwLock>;

/// A lock that has one holder at a time.
pub type Mutex<T> = lock_api::Mutex<RawMutex, T>;
/// Holds a [`Mutex`].
pub type MutexGuard<'a, T> = lock_api::MutexGuard<'a, RawMutex, T>;
/// A lock that has one writer, or any number of readers.
pub type RwLock<T> = lock_api::RwLock<RawRwLock, T>;
/// Holds an [`RwLock`] for reading.
pub type RwLockReadGuard<'a, T> = lock_api::RwLockReadGuard<'a, RawRwLock, T>;
/// The same, for a part of its value.
pub type MappedRwLockReadGuard<'a, T> = lock_api::MappedRwLockReadGuard<'a, RawRwLock, T>;
/// Holds an [`RwLock`] for writing.
pub type RwLockWriteGuard<'a, T> = lock_api::RwLockWriteGuard<'a, RawRwLock, T>;

thread_local! {
    static HELD: Cell<usize> = const { Cell::new(0) };
}

/// How many locks this thread holds.
pub fn held() -> usize {
    HELD.get()
}

#[inline]
fn count(more: isize) {
    HELD.set(HELD.get().wrapping_add_signed(more));
}

/// A raw lock that counts towards [`held`]. Its guards stay on their thread.
pub struct Counted<R>(R);

// SAFETY: Each method does just what that of the lock within does, and cannot unwind after it.
unsafe impl<R: lock_api::RawMutex> lock_api::RawMutex for Counted<R> {
    const INIT: Self = Self(R::INIT);
    type GuardMarker = GuardNoSend;

    #[inline]
    fn lock(&self) {
        self.0.lock();
        count(1);
    }

    #[inline]
    fn try_lock(&self) -> bool {
        let is_locked = self.0.try_lock();
        count(is_locked.into());
        is_locked
    }

    #[inline]
    unsafe fn unlock(&self) {
        count(-1);
        // SAFETY: The caller holds this lock, and so the one within it.
        unsafe { self.0.unlock() }
    }
}

// SAFETY: Each method does just what that of the lock within does, and cannot unwind after it.
unsafe impl<R: lock_api::RawRwLock> lock_api::RawRwLock for Counted<R> {
    const INIT: Self = Self(R::INIT);
    type GuardMarker = GuardNoSend;

    #[inline]
    fn lock_shared(&self) {
        self.0.lock_shared();
        count(1);
    }

    #[inline]
    fn try_lock_shared(&self) -> bool {
        let is_locked = self.0.try_lock_shared();
        count(is_locked.into());
        is_locked
    }

    #[inline]
    unsafe fn unlock_shared(&self) {
        count(-1);
        // SAFETY: The caller holds this lock, and so the one within it.
        unsafe { self.0.unlock_shared() }
    }

    #[inline]
    fn lock_exclusive(&self) {
        self.0.lock_exclusive();
        count(1);
    }

    #[inline]
    fn try_lock_exclusive(&self) -> bool {
        let is_locked = self.0.try_lock_exclusive();
        count(is_locked.into());
        is_locked
    }

    #[inline]
    unsafe fn unlock_exclusive(&self) {
        count(-1);
        // SAFETY: The caller holds this lock, and so the one within it.
        unsafe { self.0.unlock_exclusive() }
    }
}

// SAFETY: Each method does just what that of the lock within does, and cannot unwind after it.
unsafe impl<R: lock_api::RawRwLockFair> lock_api::RawRwLockFair for Counted<R> {
    unsafe fn unlock_shared_fair(&self) {
        count(-1);
        // SAFETY: The caller holds this lock, and so the one within it.
        unsafe { self.0.unlock_shared_fair() }
    }

    unsafe fn unlock_exclusive_fair(&self) {
        count(-1);
        // SAFETY: The caller holds this lock, and so the one within it.
        unsafe { self.0.unlock_exclusive_fair() }
    }
}

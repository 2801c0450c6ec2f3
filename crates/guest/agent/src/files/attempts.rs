//! Refuses a write or a removal that its client has given up, and that the network delivers late.
//!
//! An [`Attempt`] voids the earlier ones of its call, and those of the calls that it names as abandoned.
//! It waits for any of those that is already changing a file, so none lands after it has been answered.
//!
//! The record is in the guest's memory. That is lost only with a change of epoch, and the host refuses
//! an attempt of an earlier epoch.

use std::sync::LazyLock;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::protocol::filesystem::Attempt;
use crate::protocol::{Code, RpcError};
use crate::remembered::Remembered;

static STATE: LazyLock<Mutex<State>> = LazyLock::new(|| {
    State { first_valid: Remembered::in_run("attempts"), changing: Vec::new() }.into()
});
static ENDED: Notify = Notify::const_new();

struct State {
    /// By call, the number below which its attempts are void. A call that is neither repeated nor
    /// abandoned takes no room.
    first_valid: Remembered<1>,
    changing: Vec<Ticket>,
}

impl State {
    fn is_void(&self, Ticket { call, number }: Ticket) -> bool {
        self.first_valid.get(call).is_some_and(|[first]| number < first)
    }

    fn void_below(&mut self, call: u64, first: u64) {
        if first > 0 && !self.is_void(Ticket { call, number: first - 1 }) {
            self.first_valid.insert(call, [first]);
        }
    }
}

/// An attempt whose predecessors can no longer change anything.
#[derive(Clone, Copy, PartialEq)]
pub struct Ticket {
    call: u64,
    number: u64,
}

/// Voids what `attempt` replaces, and waits until none of that is changing a file.
pub async fn admit(attempt: Option<Attempt>) -> Option<Ticket> {
    let Attempt { call, number, abandoned } = attempt?;
    {
        let mut state = STATE.lock();
        state.void_below(call, number);
        abandoned.iter().for_each(|it| state.void_below(*it, u64::MAX));
    }
    let is_replaced =
        |it: &Ticket| it.call == call && it.number < number || abandoned.contains(&it.call);
    loop {
        let ended = ENDED.notified();
        if !STATE.lock().changing.iter().any(is_replaced) {
            return Some(Ticket { call, number });
        }
        ended.await;
    }
}

/// Makes `change`, unless the attempt is void by now.
pub fn unless_void<T>(
    ticket: Option<Ticket>,
    change: impl FnOnce() -> Result<T, RpcError>,
) -> Result<T, RpcError> {
    let _changing = ticket.map(Changing::begin).transpose()?;
    change()
}

struct Changing(Ticket);

impl Changing {
    fn begin(ticket: Ticket) -> Result<Self, RpcError> {
        let mut state = STATE.lock();
        if state.is_void(ticket) {
            let why = "a later call of the same client has overtaken this one";
            return Err(Code::InvalidArgument.because(why));
        }
        state.changing.push(ticket);
        Ok(Self(ticket))
    }
}

impl Drop for Changing {
    fn drop(&mut self) {
        let changing = &mut STATE.lock().changing;
        changing.iter().position(|it| *it == self.0).map(|own| changing.swap_remove(own));
        ENDED.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn admitted(header: &str) -> impl Future<Output = Option<Ticket>> + use<> {
        admit(Some(header.parse().unwrap()))
    }

    fn lands(header: &str) -> bool {
        unless_void(admitted(header).now_or_never().unwrap(), || Ok(())).is_ok()
    }

    #[test]
    fn an_attempt_is_refused_once_it_has_been_repeated_or_abandoned_and_no_other_is() {
        assert!(lands("1 2") && !lands("1 1") && !lands("1 0") && lands("1 3"));
        assert!(lands("3 0 2") && !lands("2 0") && !lands("2 7"));
        assert!(lands("5 0") && lands("4 0"));
    }

    #[test]
    fn an_attempt_that_was_uploading_is_refused_and_one_that_was_changing_is_waited_for() {
        let uploading = admitted("11 0").now_or_never().unwrap();
        let changing = admitted("11 1").now_or_never().unwrap();
        let mut last = Box::pin(admitted("11 2"));
        assert_eq!(unless_void(changing, || Ok((&mut last).now_or_never().is_none())), Ok(true));
        assert!(last.now_or_never().is_some());
        assert!(unless_void(uploading, || Ok(())).is_err());
    }
}

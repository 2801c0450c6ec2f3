//! Tells an agent when the output of a command may not have reached its client's computer.
//!
//! E2B's SDKs acknowledge nothing, so the agent takes output for received once its client has left,
//! or some time has passed. Only the hosts can see that one of them, or the client's computer, has
//! crashed or fallen silent.

use std::future::pending;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use roost_peer::Recipient;
use roost_types::Env;

use super::guest_connection::GuestConnection;
use crate::tuning::CONFIRM_TIMEOUT;

/// What is known of a command's stream.
pub struct Delivery {
    recipient: Arc<dyn Recipient>,
    /// Whether more has been sent since the recipient was last asked to confirm.
    has_news: bool,
    /// Tells whether the recipient has confirmed in time.
    question: Option<BoxFuture<'static, bool>>,
    is_in_doubt: bool,
}

impl Delivery {
    pub fn new(recipient: Arc<dyn Recipient>) -> Self {
        Self { recipient, has_news: false, question: None, is_in_doubt: false }
    }

    /// Notes a piece, which is sent before anything else here is called.
    pub fn note_piece(&mut self) {
        self.has_news = true;
    }

    /// Completes if the recipient fails to confirm a piece, and only once. This is cancel-safe.
    pub async fn doubted(&mut self, env: &Env) {
        if self.is_in_doubt || self.is_confirmed(env).await {
            pending().await
        }
    }

    /// Whether the recipient has all that was sent. This is cancel-safe.
    pub async fn is_confirmed(&mut self, env: &Env) -> bool {
        while !self.is_in_doubt && (self.has_news || self.question.is_some()) {
            let question = self.question.get_or_insert_with(|| {
                self.has_news = false;
                let (env, answer) = (env.clone(), self.recipient.confirm());
                async move { matches!(env.timeout(CONFIRM_TIMEOUT, answer).await, Ok(Ok(()))) }
                    .boxed()
            });
            self.is_in_doubt = !question.await;
            self.question = None;
        }
        !self.is_in_doubt
    }

    /// The stream is given up. Unless it is told otherwise, the agent takes it that its client has left.
    pub fn abandon(&self, connection: &mut GuestConnection) {
        if self.recipient.is_lost() {
            connection.send_doubt();
        }
    }
}

/// Resets a connection that is given up before its answer is read, if the recipient has been lost.
/// The agent may have sent output already, and it is not yet known whether it hears doubts.
pub struct Unanswered<'a, F: Fn()> {
    pub recipient: Option<&'a dyn Recipient>,
    pub reset: F,
}

impl<F: Fn()> Drop for Unanswered<'_, F> {
    fn drop(&mut self) {
        if self.recipient.is_some_and(Recipient::is_lost) {
            (self.reset)();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use roost_peer::Broken;

    use super::*;

    struct Gone {
        is_lost: bool,
    }

    impl Recipient for Gone {
        fn confirm(&self) -> BoxFuture<'static, Result<(), Broken>> {
            pending().boxed()
        }

        fn is_lost(&self) -> bool {
            self.is_lost
        }
    }

    #[test]
    fn an_unanswered_connection_is_reset_only_if_its_recipient_was_lost() {
        for is_lost in [false, true] {
            let (recipient, is_reset) = (Gone { is_lost }, Cell::new(false));
            drop(Unanswered { recipient: Some(&recipient), reset: || is_reset.set(true) });
            assert_eq!(is_reset.get(), is_lost);
        }
    }
}

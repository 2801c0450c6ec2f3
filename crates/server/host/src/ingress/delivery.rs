//! Tells an agent when the output of a command may not have reached the host that its client talks to.
//!
//! E2B's SDKs acknowledge nothing, so the agent takes output for received once its client has left,
//! or some time has passed. Only the owner can see that the other host has crashed or fallen silent.

use std::future::pending;

use futures::FutureExt;
use futures::future::BoxFuture;
use roost_peer::Requester;
use roost_types::Env;

use super::guest_connection::GuestConnection;
use crate::tuning::CONFIRM_TIMEOUT;

/// What is known of a command's stream that goes to another host.
pub struct Delivery {
    requester: Requester,
    /// Whether more has been sent since the requester was last asked to confirm.
    has_news: bool,
    /// Tells whether the requester has confirmed in time.
    question: Option<BoxFuture<'static, bool>>,
    is_in_doubt: bool,
}

impl Delivery {
    pub fn new(requester: Requester) -> Self {
        Self { requester, has_news: false, question: None, is_in_doubt: false }
    }

    /// Notes a piece, which is sent before anything else here is called.
    pub fn note_piece(&mut self) {
        self.has_news = true;
    }

    /// Completes if the requester fails to confirm a piece, and only once. This is cancel-safe.
    pub async fn doubted(&mut self, env: &Env) {
        if self.is_in_doubt || self.is_confirmed(env).await {
            pending().await
        }
    }

    /// Whether the requester has all that was sent. This is cancel-safe.
    pub async fn is_confirmed(&mut self, env: &Env) -> bool {
        while !self.is_in_doubt && (self.has_news || self.question.is_some()) {
            let question = self.question.get_or_insert_with(|| {
                self.has_news = false;
                let (env, answer) = (env.clone(), self.requester.confirm());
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
        if self.requester.is_lost() {
            connection.send_doubt();
        }
    }
}

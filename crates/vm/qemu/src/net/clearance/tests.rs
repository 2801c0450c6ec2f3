//! Whatever leaves a guest is judged, waits for the gate, and is judged again.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use async_trait::async_trait;
use futures::poll;
use http::HeaderValue;
use roost_driver::{Console, Gate};
use roost_types::Name;
use tokio::sync::watch;

use super::*;
use crate::net::authority::Authority;
use crate::net::interception::Secrets;
use crate::net::lookups::Transport;
use crate::net::names::{self, NameServers};
use crate::net::policy::Policy;

/// A host with one secret, and the gate of one guest.
struct Host {
    secret: Mutex<Option<&'static str>>,
    rules: Mutex<Option<Arc<Egress>>>,
    is_open: watch::Sender<bool>,
    was_passed: AtomicBool,
}

#[async_trait]
impl Gate for Host {
    fn is_allowed(&self) -> bool {
        true
    }

    fn rules(&self) -> Option<Arc<Egress>> {
        self.rules.lock().clone()
    }

    async fn cleared(&self) -> bool {
        drop(self.is_open.subscribe().wait_for(|&is_open| is_open).await);
        self.was_passed.store(true, SeqCst);
        true
    }
}

#[async_trait]
impl Secrets for Host {
    async fn authority(&self, _: &Egress) -> Result<Arc<Authority>, Error> {
        unreachable!("no handshake is made")
    }

    async fn set_headers(
        &self,
        _: Option<&Name>,
        _: &Egress,
        _: &Domain,
        headers: &mut HeaderMap,
    ) -> Result<(), Error> {
        let secret = self.secret.lock().ok_or_else(|| Code::Unprocessable.because("it is gone"))?;
        headers.insert("x-key", HeaderValue::from_static(secret));
        Ok(())
    }
}

fn connection() -> (Arc<Host>, Clearance) {
    let (secret, is_open) = (Some("old").into(), watch::Sender::new(true));
    let host = Arc::new(Host { secret, rules: None.into(), is_open, was_passed: false.into() });
    let mut policy = Policy::default();
    policy.name_servers = NameServers::These(Vec::new());
    policy.set_secrets(host.clone());
    let outlet = Outlet::new(policy.into(), host.clone(), Console::default());
    (host, Clearance::new(outlet, NAME_SERVER))
}

async fn key_of_a_request(clearance: &Clearance) -> Result<HeaderValue, Code> {
    let set = clearance.set_headers(&"api.test".parse().unwrap(), &HeaderMap::new()).await;
    set.map(|set| set["x-key"].clone()).map_err(|error| error.code)
}

/// S3065.
#[tokio::test]
async fn a_request_that_is_made_while_the_gate_is_shut_gets_the_secret_as_it_is_afterwards() {
    for then in [Some("new"), None] {
        let (host, clearance) = connection();
        host.is_open.send_replace(false);
        let mut request = pin!(key_of_a_request(&clearance));
        assert!(poll!(&mut request).is_pending());
        *host.secret.lock() = then;
        host.is_open.send_replace(true);
        assert_eq!(request.await, then.map(HeaderValue::from_static).ok_or(Code::Unprocessable));
    }
}

/// S3065.
#[tokio::test]
async fn bytes_that_have_waited_leave_only_if_their_headers_would_still_be_set() {
    for then in [Some("old"), Some("new"), None] {
        let (host, clearance) = connection();
        key_of_a_request(&clearance).await.unwrap();
        host.is_open.send_replace(false);
        let mut sending = pin!(clearance.cleared());
        assert!(poll!(&mut sending).is_pending());
        *host.secret.lock() = then;
        host.is_open.send_replace(true);
        assert_eq!(sending.await.is_ok(), then == Some("old"));
    }
}

#[tokio::test]
async fn an_upload_that_has_not_had_to_wait_outlasts_a_change_of_its_secret() {
    let (host, clearance) = connection();
    key_of_a_request(&clearance).await.unwrap();
    *host.secret.lock() = Some("new");
    assert!(clearance.cleared().await.is_ok());
}

const QUERY: &[u8] = b"\0\x07\x01\0\0\x01\0\0\0\0\0\0\x03api\x04test\0\0\x01\0\x01";

fn allow_nothing(host: &Host) {
    *host.rules.lock() = Some(Egress { allow: Some(Vec::new()), ..Egress::default() }.into());
}

/// L3066. The gate takes whatever passes it for a sign that the machine has been seen.
#[tokio::test]
async fn a_look_up_that_the_rules_forbid_does_not_pass_the_gate() {
    let (host, clearance) = connection();
    allow_nothing(&host);
    assert_eq!(clearance.outlet.answer(QUERY, Transport::Udp).await, Some(names::refusal(QUERY)));
    assert!(!host.was_passed.load(SeqCst));
}

#[tokio::test(start_paused = true)]
async fn a_look_up_that_is_forbidden_while_it_waits_is_refused() {
    let (host, clearance) = connection();
    host.is_open.send_replace(false);
    let mut asking = pin!(clearance.outlet.answer(QUERY, Transport::Udp));
    assert!(poll!(&mut asking).is_pending());
    allow_nothing(&host);
    host.is_open.send_replace(true);
    assert_eq!(asking.await, Some(names::refusal(QUERY)));
    assert_eq!(clearance.outlet.console.refusals().total, 1);
}

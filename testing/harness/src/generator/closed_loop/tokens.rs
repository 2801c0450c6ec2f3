//! This client makes machine tokens, tries each on machines that it names and on another,
//! and revokes it. The history does not say which token a request carried, so it judges for itself.

use std::time::Duration;

use futures::future::join_all;
use roost_client::{Client, Method, Request};
use tokio::time::{Instant, sleep};

use super::{Caller, RETRY_PAUSE, create, on_machine};
use crate::checker::Promise;

const IDLE_TIMEOUT_MS: u64 = 500;
/// Longer than a trial, so that a token is refused for its revocation and not for its age.
const TOKEN_LIFE_S: u64 = 24 * 3600;
/// Twice the longest gap between the index scans that find a revocation which gossip lost.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(60);

struct TokenClient {
    caller: Caller,
    /// Asked only with good tokens, so that no lawful refusal looks like a slow failover.
    home: String,
    /// Named by the same tokens, and asked only once they are revoked.
    spare: String,
    /// Named by no token.
    foreign: String,
    revoked: Vec<String>,
}

pub(super) async fn run(mut caller: Caller) {
    let [home, spare, foreign] = [(); 3].map(|()| caller.fresh_name());
    for name in [&home, &spare, &foreign] {
        if caller.make(create(name, None, IDLE_TIMEOUT_MS)).await.is_none() {
            return;
        }
    }
    let mut client = TokenClient { caller, home, spare, foreign, revoked: Vec::new() };
    while !client.caller.stop.is_cancelled() {
        sleep(Duration::from_millis(rand::random_range(0..1000))).await;
        client.use_a_token().await;
    }
    join_all((0..client.caller.balancer.count()).map(|host| client.try_all_revoked(host))).await;
}

impl TokenClient {
    fn any_host(&self) -> Client {
        self.caller.balancer.any(self.caller.role)
    }

    async fn use_a_token(&mut self) {
        let names = [self.home.as_str(), self.spare.as_str()];
        let Ok(made) = self.any_host().create_token(&names, TOKEN_LIFE_S).await else { return };
        let forged = format!("{}x", made.token);
        let tries = [
            (&made.token, visit(&self.home), 200),
            (&made.token, on_machine(Method::POST, &self.home, "/flush"), 200),
            (&made.token, visit(&self.foreign), 403),
            (&made.token, on_machine(Method::POST, &self.foreign, "/wake"), 403),
            (&forged, visit(&self.foreign), 401),
        ];
        for (token, request, status) in tries {
            self.expect(&self.any_host().with_token(token), &request, status).await;
        }
        let host = self.any_host();
        if host.call(&Request::api(Method::DELETE, format!("/v1/tokens/{}", made.id))).await.is_ok()
        {
            self.expect(&host.with_token(&made.token), &visit(&self.spare), 401).await;
            self.revoked.push(made.token);
        }
    }

    /// A retryable error, or no answer, says nothing of the token.
    async fn expect(&self, client: &Client, request: &Request, status: u16) {
        let Some(answer) = client.send(request).await.ok().filter(|it| !it.is_retryable()) else {
            return;
        };
        let (recorder, got) = (&self.caller.balancer.recorder, answer.status.as_u16());
        let (host, path) = (recorder.host_name(client.addr()), &request.path);
        let machine = request.machine.as_deref().unwrap_or_default();
        let detail = format!("{machine}{path} through {host} got {got}, and should get {status}");
        recorder.find(Promise::TokenScope, got == status, detail);
    }

    /// The faults are over, so `host` must come to refuse every token that was revoked.
    async fn try_all_revoked(&self, host: usize) {
        let balancer = &self.caller.balancer;
        for token in &self.revoked {
            let client = balancer.client(host, self.caller.role).with_token(token);
            let began = Instant::now();
            let status = loop {
                let answer = client.send(&visit(&self.spare)).await;
                let status = answer.ok().map(|answer| answer.status.as_u16());
                if status == Some(401) || began.elapsed() > REVOCATION_TIMEOUT {
                    break status;
                }
                sleep(RETRY_PAUSE).await;
            };
            let detail =
                format!("in the end, {} gave a revoked token {status:?}", balancer.name(host));
            balancer.recorder.find(Promise::TokenScope, status == Some(401), detail);
            if status != Some(401) {
                return;
            }
        }
    }
}

fn visit(name: &str) -> Request {
    Request::machine(name, Method::GET, "/")
}

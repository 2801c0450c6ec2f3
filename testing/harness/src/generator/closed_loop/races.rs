//! This client asks several hosts for the same name or volume at once, and then at once asks
//! whether they know what became of it.

use std::time::Duration;

use futures::future::join_all;
use roost_client::{Client, Method, Request};
use tokio::time::sleep;

use super::{Caller, create, is_doubtful, keyed, on_machine};

const RIVALS: usize = 3;
const IDLE_TIMEOUT_MS: u64 = 500;

pub(super) async fn run(mut caller: Caller) {
    while !caller.stop.is_cancelled() {
        sleep(Duration::from_millis(rand::random_range(0..500))).await;
        let name = caller.fresh_name();
        let claim = |name: &str, volume| keyed(create(name, volume, IDLE_TIMEOUT_MS));
        let entrants = match rand::random_range(0..3) {
            0 => (0..RIVALS).map(|_| (Some(name.clone()), claim(&name, None))).collect(),
            1 => vec![(Some(name.clone()), claim(&name, None)); RIVALS],
            _ => {
                let Some(volume) = caller.make_volume().await else { continue };
                let names = (0..RIVALS).map(|rival| format!("{name}-{rival}"));
                let mut entrants: Vec<_> =
                    names.map(|name| (Some(name.clone()), claim(&name, Some(&volume)))).collect();
                if rand::random() {
                    let delete = Request::api(Method::DELETE, format!("/v1/volumes/{volume}"));
                    entrants.push((None, delete));
                }
                entrants
            }
        };
        race(&mut caller, entrants).await;
    }
}

/// Each entrant is a call, with the name of the machine that it would make.
async fn race(caller: &mut Caller, entrants: Vec<(Option<String>, Request)>) {
    let (balancer, role) = (caller.balancer.clone(), caller.role);
    let ran = join_all(entrants.into_iter().map(|(name, request)| {
        let host = balancer.any(role);
        async move { (name, host.send(&request).await.ok(), host) }
    }));
    let ran = ran.await;
    let settled = !ran.iter().any(|(_, answer, _)| is_doubtful(answer.as_ref()));
    let mut winners = Vec::new();
    for (name, answer, host) in ran {
        let Some(name) = name else { continue };
        caller.send(&Request::machine(&name, Method::GET, "/")).await;
        if answer.is_some_and(|answer| answer.status.is_success()) && !winners.contains(&name) {
            ask_about(&host, &name).await;
            let _ =
                balancer.anonymous().send(&Request::machine(&name, Method::POST, "/count")).await;
            caller.send(&Request::machine(&name, Method::POST, "/count")).await;
            winners.push(name);
        }
    }
    // A create that is still on its way could bring a deleted machine back, lawfully.
    for name in winners.iter().filter(|_| settled) {
        let host = balancer.any(role);
        let _ = host.send(&on_machine(Method::DELETE, name, "")).await;
        ask_about(&host, name).await;
        caller.send(&Request::machine(name, Method::GET, "/")).await;
    }
}

async fn ask_about(host: &Client, name: &str) {
    let just_before = name[..name.len() - 1].trim_end_matches('-');
    let list = Request::api(Method::GET, format!("/v1/machines?limit=20&after={just_before}"));
    let _ = host.send(&list).await;
    let _ = host.send(&on_machine(Method::GET, name, "")).await;
}

//! `Roost-If-Epoch` and `Roost-If-Life`, on tunnels and on the API's other calls.

use crate::harness::*;

fn tunnel() -> Request {
    as_websocket(get("/v1/machines/vole/tunnel"))
}

#[tokio::test]
async fn a_tunnel_that_is_refused_for_its_epoch_starts_no_guest_in_either_format() {
    let refuse = async |flags: &[&str]| {
        let lab = Lab::with_flags(3, flags).await;
        let sleepy = NewMachine { idle_timeout_ms: Some(600_000), ..NewMachine::named("vole") };
        lab.client(0).create(&sleepy).await.unwrap();
        let owner = lab.owner("vole").await;
        let (entry, epoch) =
            (lab.besides(owner), lab.client(owner).machine("vole").await.unwrap().epoch);
        lab.converged(1).await;
        lab.stop_past_its_lease(owner).await;
        let named = tunnel().header("roost-if-epoch", epoch);
        until("it is refused for good", async || entry.send(&named).await.unwrap().status == 409)
            .await;
        let machine = entry.machine("vole").await.unwrap();
        assert_eq!((&*machine.state, machine.epoch), ("asleep", epoch + 1), "{flags:?}");
        let next = tunnel().header("roost-if-epoch", epoch + 1);
        until("it is open", async || entry.send(&next).await.unwrap().status == 101).await;
    };
    tokio::join!(refuse(&[]), refuse(&["--max-format", "7"]));
}

#[tokio::test]
async fn no_call_that_names_a_life_reaches_a_later_machine_of_the_name() {
    let lab = Lab::start(2).await;
    let (client, status) = (lab.client(0), get("/v1/machines/vole"));
    let life =
        async || client.call(&status).await.unwrap().header("roost-life").unwrap().to_owned();
    client.make("vole").await;
    let earlier = life().await;
    client.delete("vole").await.unwrap();
    client.make("vole").await;
    client.suspend("vole").await.unwrap();
    let holder = client.with_token(&client.create_token(&["vole"], 600).await.unwrap().token);
    let calls =
        [status.clone(), tunnel(), post("/v1/machines/vole/wake"), delete("/v1/machines/vole")];
    for client in lab.clients().iter().chain([&holder]) {
        for call in &calls {
            let answer =
                client.send(&call.clone().header("roost-if-life", &earlier)).await.unwrap();
            assert_eq!(error_status(&answer), 404, "{}", call.path);
        }
    }
    assert_eq!(refusal(client.call(&status.clone().header("roost-if-life", "fffff")).await), 404);
    assert_eq!(refusal(client.call(&status.clone().header("roost-if-life", "x")).await), 400);
    assert_eq!(client.machine("vole").await.unwrap().state, "asleep");
    let own = life().await;
    for call in calls {
        assert!(holder.send(&call.header("roost-if-life", &own)).await.unwrap().error().is_none());
    }
}

//! Someone on the network between hosts, who can record and send but has no cluster key.

use std::net::SocketAddr;
use std::time::Duration;

use roost_peer::{Keys, PeerPort};
use roost_store::prefix_of;
use roost_types::{Env, IncarnationId, Network, Service, SystemRuntime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};

use crate::harness::*;

/// What one host sends another to drain it: a version, no trace, the run that is meant in groups of
/// seven bits, no third host, the call, and `true`.
async fn drain_call(lab: &Lab) -> Vec<u8> {
    let (lease, _) = lab.objects("leases/").await.remove(0);
    let IncarnationId(run) = lease.rsplit('/').next().unwrap().parse().unwrap();
    let group = |at: u32| (run >> at) as u8 & 127 | u8::from(run >> at > 127) << 7;
    let groups = (0..=run.ilog2()).step_by(7).map(group);
    [9, 0].into_iter().chain(groups).chain([0, 2, 1]).collect()
}

async fn dropped(client: &Client, kind: &str) -> usize {
    let metrics = client.metrics().await.unwrap();
    metrics.sum("roost_peer_dropped_total", &format!("kind=\"{kind}\"")).unwrap() as usize
}

async fn is_draining(client: &Client) -> bool {
    client.hosts().await.unwrap().hosts.iter().any(|host| host.status == "draining")
}

/// Sends bytes, and waits for the host to hang up.
async fn play(to: SocketAddr, bytes: &[u8]) {
    let mut stream = TcpStream::connect(to).await.unwrap();
    let _ = stream.write_all(bytes).await;
    let _ = tokio::time::timeout(TEST_TIMEOUT, stream.read_to_end(&mut Vec::new())).await.unwrap();
}

#[tokio::test]
async fn a_call_without_the_cluster_key_does_nothing() {
    let lab = Lab::start(1).await;
    let (client, port, key) = (lab.client(0), lab.peer_addr(0), &lab.spec().cluster_key);
    let drain = drain_call(&lab).await;
    let (fleet, prefix) = (crate::fleet::record(&lab).await, prefix_of(&lab.bucket_location().1));
    let (fleet, prefix) = (fleet["id"].as_str().unwrap(), prefix.unwrap());
    // The forger knows the fleet and accepts the host's key, so it is the host that must refuse.
    let drain_with = async |sending: &str| {
        let (env, keys) = (Env::new(SystemRuntime::current()), Keys::new(sending, &[key]).unwrap());
        let keys = keys.for_fleet(fleet, &prefix);
        let own = PeerPort::bind(env.clone(), &keys, ([127, 0, 0, 1], 0).into(), None).unwrap();
        let deadline = env.now() + Duration::from_secs(9);
        own.peer_client().call(port, Service::Node, drain.clone().into(), deadline).await.is_ok()
    };
    assert!(!drain_with(&"a guess ".repeat(4)).await);
    let length = drain.len();
    let head = format!("POST / HTTP/1.1\r\nRoost-Purpose: node\r\nContent-Length: {length}");
    play(
        port,
        &[format!("{head}\r\nRoost-Deadline: {}\r\n\r\n", u64::MAX).as_bytes(), &drain].concat(),
    )
    .await;
    until("both are counted", async || dropped(&client, "handshake").await >= 2).await;
    assert!(!is_draining(&client).await);

    until("the same call works with the key", async || drain_with(key).await).await;
    assert!(is_draining(&client).await);
}

#[tokio::test]
async fn a_recording_tells_nothing_and_does_nothing_when_it_is_played_again() {
    let (lab, mut relay) = (Lab::start(0).await, Relay::bind().await);
    let mut spec = HostSpec::default();
    spec.process.args = vec![format!("--peer-advertise={}", relay.front)];
    let victim = lab.client(lab.add_host(spec).await.unwrap());
    let port = lab.peer_addr(0);
    relay.lead_to(port);
    victim.make("secret-vole").await;
    let entry = lab.client(lab.add_host(HostSpec::default()).await.unwrap());
    lab.acquainted().await;
    let counted = entry.count("secret-vole").await.unwrap().1;
    assert_eq!(counted.host(), Some("host-0"));
    entry.create_volume("secret-data", 1).await.unwrap();

    // A sender's first datagrams on each channel lack the receiver's session, and are never taken
    // at all. Hosts that know each other, and are each other's witnesses, are past that.
    until("each has a witness", async || lab.total("roost_lease_witnesses").await == 2.0).await;
    let first_taken = relay.tape.lock().datagrams.len();
    until("gossip and heartbeats have been recorded", async || {
        let taken = &relay.tape.lock().datagrams[first_taken..];
        [1, 2].iter().all(|channel| taken.iter().filter(|bytes| bytes[0] == *channel).count() >= 10)
    })
    .await;

    let tape = relay.tape.lock().clone();
    for bytes in tape.datagrams.iter().chain(&tape.connections) {
        assert!(!String::from_utf8_lossy(bytes).contains("secret-"));
    }
    for connection in &tape.connections {
        play(port, connection).await;
    }
    // A connection is counted just after it has been closed.
    let played = tape.connections.len();
    until("all are counted", async || dropped(&victim, "handshake").await >= played).await;
    assert_eq!(victim.status("secret-vole").await.unwrap().0.counter, 1);

    let taken = &tape.datagrams[first_taken..];
    let (socket, before) =
        (UdpSocket::bind((port.ip(), 0)).await.unwrap(), dropped(&victim, "replay").await);
    for (place, datagram) in taken.iter().enumerate() {
        socket.send_to(datagram, port).await.unwrap();
        let mut forged = datagram.clone();
        forged[place * datagram.len() / taken.len()] ^= 1;
        socket.send_to(&forged, port).await.unwrap();
    }
    until("every one has been thrown away", async || {
        dropped(&victim, "replay").await >= before + taken.len()
            && dropped(&victim, "datagram").await == taken.len()
    })
    .await;
    assert_eq!(entry.count("secret-vole").await.unwrap().1.epoch(), counted.epoch());
}

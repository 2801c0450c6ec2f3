//! Pooled HTTP/1.1 against one HTTP/2 connection, both over the fleet's TLS.
//!
//! Both ends share one thread, so the time of an exchange is its cost in CPU.
//! Run it with `cargo bench -p roost-wire`.

#[allow(dead_code)]
#[path = "../src/keys.rs"]
mod keys;

use std::time::Instant;

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{client::conn as client, server::conn as server};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

type Outcome<T> = Result<T, Box<dyn std::error::Error>>;

const EXCHANGES: usize = 64_000;
const PEERS: usize = 400;

enum Sender {
    One(client::http1::SendRequest<Full<Bytes>>),
    Two(client::http2::SendRequest<Full<Bytes>>),
}

async fn answer(request: Request<Incoming>) -> hyper::Result<Response<Full<Bytes>>> {
    request.into_body().collect().await?;
    Ok(Response::new(Full::new(Bytes::from_static(&[b'a'; 120]))))
}

async fn connect(http2: bool) -> Outcome<Sender> {
    let keys = keys::Keys::new(&"k".repeat(32), &[])?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?;
    let (near, (far, _)) = tokio::try_join!(TcpStream::connect(address), listener.accept())?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let (near, far) = tokio::try_join!(
        TlsConnector::from(keys.client_config()).connect(address.ip().into(), near),
        TlsAcceptor::from(keys.server_config()).accept(far),
    )?;
    let (near, far) = (TokioIo::new(near), TokioIo::new(far));
    let service = hyper::service::service_fn(answer);
    if http2 {
        let executor = TokioExecutor::new();
        tokio::spawn(server::http2::Builder::new(executor.clone()).serve_connection(far, service));
        let (sender, connection) = client::http2::handshake(executor, near).await?;
        tokio::spawn(connection);
        return Ok(Sender::Two(sender));
    }
    tokio::spawn(server::http1::Builder::new().serve_connection(far, service));
    let (sender, connection) = client::http1::handshake(near).await?;
    tokio::spawn(connection);
    Ok(Sender::One(sender))
}

async fn exchange(sender: &mut Sender, times: usize) -> Outcome<()> {
    for number in 0..times {
        let request = Request::post("http://brisk-vole.localhost/work")
            .header("content-type", "application/json")
            .header("roost-deadline", number)
            .body(Full::new(Bytes::from_static(&[b'q'; 200])))?;
        let response = match sender {
            Sender::One(sender) => {
                sender.ready().await?;
                sender.send_request(request).await?
            }
            Sender::Two(sender) => sender.send_request(request).await?,
        };
        response.into_body().collect().await?;
    }
    Ok(())
}

async fn micros_per_exchange(http2: bool, at_once: usize) -> Outcome<f64> {
    let mut senders = vec![connect(http2).await?];
    while senders.len() < at_once {
        senders.push(match &senders[0] {
            Sender::One(_) => connect(false).await?,
            Sender::Two(shared) => Sender::Two(shared.clone()),
        });
    }
    let began = Instant::now();
    let all = senders.iter_mut().map(|sender| exchange(sender, EXCHANGES / at_once));
    futures::future::try_join_all(all).await?;
    Ok(began.elapsed().as_secs_f64() * 1e6 / EXCHANGES as f64)
}

fn resident_kib() -> Outcome<usize> {
    let statm = std::fs::read_to_string("/proc/self/statm")?;
    Ok(statm.split(' ').nth(1).ok_or("no resident size")?.parse::<usize>()? * 4)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome<()> {
    let versions = [("HTTP/1.1", false), ("HTTP/2", true)];
    let mut kept = Vec::new();
    for (name, http2) in versions {
        let (before, began) = (resident_kib()?, Instant::now());
        for _ in 0..PEERS / 2 {
            let mut sender = connect(http2).await?;
            exchange(&mut sender, 1).await?;
            kept.push(sender);
        }
        let kib = (resident_kib()? - before) / (PEERS / 2);
        let each = began.elapsed() / (PEERS as u32 / 2);
        println!("{name:8} a connection's two ends: {kib} KiB, {each:.0?} to make");
    }
    drop(kept);
    for at_once in [1, 1, 1, 32, 32, 32] {
        for (name, http2) in versions {
            let micros = micros_per_exchange(http2, at_once).await?;
            println!("{name:8} {at_once:2} at once: {micros:.1} µs an exchange");
        }
    }
    Ok(())
}

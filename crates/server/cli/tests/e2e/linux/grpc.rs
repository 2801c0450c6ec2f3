//! Calls in the manner of gRPC, to a server that speaks only HTTP/2. The image has no such server, so
//! this process is that, behind a port which SSH forwards from the guest.

use std::convert::Infallible;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::join_all;
use futures::{SinkExt, StreamExt, stream};
use http::{HeaderMap, Response};
use http_body_util::{BodyExt, BodyStream, Either, Empty, StreamBody};
use hyper::body::{Body, Frame, Incoming};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::{TcpListener, TcpStream};

use super::ssh::logged_in;
use super::*;

/// `/echo` gives back its messages as they come, and then trailers. `/cancel` is reset. Any other call fails.
async fn answer(
    call: http::Request<Incoming>,
) -> Result<
    Response<impl Body<Data = Bytes, Error = Box<dyn std::error::Error + Send + Sync>>>,
    h2::Error,
> {
    let (head, body) = call.into_parts();
    let response = Response::builder().header("content-type", "application/grpc");
    if head.uri.path() == "/cancel" {
        return Err(h2::Reason::CANCEL.into());
    }
    if head.uri != "http://50051-vole.localhost/echo" {
        return Ok(response.header("grpc-status", 12).body(Either::Left(Empty::new())).unwrap());
    }
    assert!(
        head.headers["x-forwarded-proto"] == "http" && !head.headers.contains_key("roost-token")
    );
    let mut trailers = HeaderMap::new();
    trailers.insert("grpc-status", 0.into());
    for detail in 0..120 {
        trailers.append("detail", detail.into());
    }
    let trailers = stream::iter([Ok(Frame::trailers(trailers))]);
    Ok(response
        .body(Either::Right(StreamBody::new(BodyStream::new(body).chain(trailers))))
        .unwrap())
}

#[tokio::test]
async fn a_grpc_call_reaches_its_guest_in_http2_with_its_streams_and_trailers() {
    let lab = Lab::with_linux(2).await;
    lab.create_linux("vole", "").await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let forward = format!("RemoteForward 50051 {}", listener.local_addr().unwrap());
    let _ssh = logged_in(lab.cli("ssh vole -o").arg(forward)).await;
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
            tokio::spawn(server.serve_connection(TokioIo::new(socket), service_fn(answer)));
        }
    });
    let entry = TcpStream::connect(lab.besides(lab.owner("vole").await).addr()).await.unwrap();
    let handshake =
        hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(entry));
    let (channel, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let call = async |method: &str| {
        let (messages, body) = mpsc::channel::<Result<Frame<Bytes>, Infallible>>(0);
        let request = http::Request::post(format!("http://50051-vole.localhost/{method}"))
            .header("content-type", "application/grpc+proto")
            .header("roost-token", &lab.spec().token)
            .header("te", "trailers");
        let request = request.body(StreamBody::new(body)).unwrap();
        let response = channel.clone().send_request(request).await.unwrap();
        assert!(response.status() == 200 && response.headers().contains_key("roost-epoch"));
        (messages, response)
    };

    for (method, status) in [("missing", "12"), ("cancel", "1")] {
        let (_, refusal) = call(method).await;
        assert!(refusal.headers()["grpc-status"] == status && refusal.body().is_end_stream());
    }

    let converse = async |byte: u8| {
        let (mut messages, mut response) = call("echo").await;
        for turn in ["one", "two"] {
            messages.send(Ok(Frame::data(turn.into()))).await.unwrap();
            assert_eq!(response.frame().await.unwrap().unwrap().into_data().unwrap(), turn);
        }
        let large = Bytes::from(vec![byte; 1 << 20]);
        messages.send(Ok(Frame::data(large.clone()))).await.unwrap();
        drop(messages);
        let rest = response.collect().await.unwrap();
        assert_eq!(rest.trailers().unwrap()["grpc-status"], "0");
        assert!(rest.to_bytes() == large);
    };
    // The second round finds connections in the pool.
    for _ in 0..2 {
        join_all((0..4).map(converse)).await;
    }

    lab.client(0).make("wren").await;
    let others = lab.client(0).create_token(&["wren"], 600).await.unwrap().token;
    for (address, token, status) in [
        ("50051-nobody", &*lab.spec().token, "5"),
        ("50051-vole", "wrong", "16"),
        ("50051-vole", &others, "7"),
    ] {
        let request = http::Request::post(format!("http://{address}.localhost/echo"))
            .header("content-type", "application/grpc")
            .header("roost-token", token);
        let request = request.body(StreamBody::new(mpsc::channel(0).1)).unwrap();
        let (head, body) = channel.clone().send_request(request).await.unwrap().into_parts();
        assert_eq!(head.headers["grpc-status"], status);
        assert!(head.status == 200 && head.headers.contains_key("grpc-message"));
        assert!(body.is_end_stream());
    }

    let (_messages, response) = call("echo").await;
    succeeds(&mut lab.cli("suspend vole")).await;
    assert_eq!(response.collect().await.unwrap().trailers().unwrap()["grpc-status"], "14");
}

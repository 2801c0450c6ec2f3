//! HTTP to a guest, as a host would speak it.

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use roost_client::probe::{Read, Space, Status, Work, Write};
use roost_driver::Guest;

pub struct Client(SendRequest<Full<Bytes>>);

impl Client {
    pub async fn to(guest: &dyn Guest) -> Self {
        let stream = guest.connect(None).await.expect("a connection");
        let (sender, connection) = handshake(TokioIo::new(stream)).await.expect("a handshake");
        tokio::spawn(connection);
        Self(sender)
    }

    pub async fn try_send(
        &mut self,
        method: &str,
        path: &str,
        body: Vec<u8>,
    ) -> hyper::Result<(u16, Bytes)> {
        let request = http::Request::builder().method(method).uri(path).body(body.into());
        self.0.ready().await?;
        let response = self.0.send_request(request.expect("a request")).await?;
        Ok((response.status().as_u16(), response.collect().await?.to_bytes()))
    }

    pub async fn send(&mut self, method: &str, path: &str, body: Vec<u8>) -> (u16, Bytes) {
        self.try_send(method, path, body).await.expect("an answer")
    }

    pub async fn json(&mut self, method: &str, path: &str, body: Vec<u8>) -> Status {
        let (status, body) = self.send(method, path, body).await;
        assert_eq!(status, 200, "{body:?}");
        serde_json::from_slice(&body).expect("a status")
    }

    pub async fn status(&mut self) -> Status {
        self.json("GET", "/", Vec::new()).await
    }

    pub async fn work(&mut self, read: Vec<Read>, write: Vec<Write>) -> Status {
        self.json("POST", "/work", serde_json::to_vec(&Work { read, write }).expect("JSON")).await
    }
}

pub fn read(page: u64, count: u64) -> Read {
    Read { space: Space::Memory, page, count }
}

pub fn write(page: u64, count: u64, seed: u64) -> Write {
    Write { space: Space::Memory, page, count, seed }
}

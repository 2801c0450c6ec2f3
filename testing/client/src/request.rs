//! A request, not yet bound to a host or a token.

use std::net::SocketAddr;

use bytes::Bytes;
use http::Method;
use http_body_util::Full;
use serde::Serialize;

use crate::probe::Work;

/// A call on the API or a request to a machine's address. It can be sent again, to any host.
#[derive(Clone, Debug)]
pub struct Request {
    /// The machine addressed, or `None` for the API.
    pub machine: Option<String>,
    /// The method.
    pub method: Method,
    /// The path and query.
    pub path: String,
    /// Extra headers. They replace the client's own of the same name.
    pub headers: Vec<(String, String)>,
    /// The body.
    pub body: Bytes,
}

impl Request {
    /// A call on the API.
    pub fn api(method: Method, path: impl Into<String>) -> Self {
        Self { machine: None, method, path: path.into(), headers: Vec::new(), body: Bytes::new() }
    }

    /// A request to a machine's address.
    pub fn machine(name: &str, method: Method, path: impl Into<String>) -> Self {
        Self { machine: Some(name.to_owned()), ..Self::api(method, path) }
    }

    /// The probe's `POST /work`.
    pub fn work(name: &str, work: &Work) -> Self {
        Self::machine(name, Method::POST, "/work").json(work)
    }

    /// Adds a header.
    pub fn header(mut self, name: &str, value: impl ToString) -> Self {
        self.headers.push((name.to_ascii_lowercase(), value.to_string()));
        self
    }

    /// Sets the body.
    pub fn body(self, body: impl Into<Bytes>) -> Self {
        Self { body: body.into(), ..self }
    }

    /// Sets a JSON body.
    pub fn json(self, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("request bodies are plain data");
        self.header("content-type", "application/json").body(body)
    }

    pub(super) fn encode(
        &self,
        addr: SocketAddr,
        domain: &str,
        token: Option<&str>,
    ) -> Result<http::Request<Full<Bytes>>, http::Error> {
        let own = match &self.machine {
            Some(name) => {
                [("host", Some(format!("{name}.{domain}"))), ("roost-token", token.map(Into::into))]
            }
            None => [
                ("host", Some(addr.to_string())),
                ("authorization", token.map(|token| format!("Bearer {token}"))),
            ],
        };
        let mut message = http::Request::builder().method(&self.method).uri(&self.path);
        for (name, value) in own {
            if let Some(value) = value
                && !self.headers.iter().any(|(given, _)| given == name)
            {
                message = message.header(name, value);
            }
        }
        for (name, value) in &self.headers {
            message = message.header(name, value);
        }
        message.body(Full::new(self.body.clone()))
    }
}

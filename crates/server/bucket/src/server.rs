//! The HTTP front: connections, `/_stats`, and the limit on calls.

use std::net::SocketAddr;
use std::sync::Arc;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Method, Request, Response, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rustix::process::{Resource, getrlimit};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpError};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;

use crate::api::Api;
use crate::stats::Report;
use crate::tuning::{
    ACCEPT_BACKOFF, BACKLOG, CONNECTION_BUFFER_BYTES, MAX_CONNECTIONS, MAX_KEPT_CONNECTIONS,
};

const SLOW_DOWN: &str = "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Error><Code>SlowDown</Code>\
                         <Message>Please reduce your request rate.</Message></Error>";

pub(crate) struct Server {
    api: Api,
    s3: S3Service,
}

pub(crate) fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

fn response(status: StatusCode, content_type: &'static str, body: String) -> Response<Body> {
    let mut response = Response::new(Body::from(body));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

impl Server {
    pub fn new(api: Api, auth: impl s3s::auth::S3Auth) -> Arc<Self> {
        let mut builder = S3ServiceBuilder::new(api.clone());
        builder.set_auth(auth);
        Arc::new(Self { api, s3: builder.build() })
    }

    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let kept = Arc::new(Semaphore::new(MAX_KEPT_CONNECTIONS.min(descriptors / 2) as usize));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((stream, _)) => {
                    let (server, keep) = (self.clone(), kept.clone().try_acquire_owned());
                    tokio::spawn(async move {
                        server.serve_connection(stream, keep.is_ok()).await;
                        drop((permit, keep));
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }

    async fn serve_connection(&self, stream: TcpStream, is_kept: bool) {
        let service = service_fn(|request| self.handle(request));
        let mut builder = http1::Builder::new();
        builder.max_buf_size(CONNECTION_BUFFER_BYTES).keep_alive(is_kept);
        if let Err(error) = builder.serve_connection(TokioIo::new(stream), service).await {
            tracing::debug!(%error, "a connection ended badly");
        }
    }

    async fn handle(&self, request: Request<Incoming>) -> Result<Response<Body>, HttpError> {
        if request.method() == Method::GET && request.uri().path() == "/_stats" {
            let (objects, stored_bytes) = self.api.objects.totals();
            let report = Report { totals: &self.api.stats, objects, stored_bytes };
            let json = serde_json::to_string(&report).map_err(|e| HttpError::new(e.into()))?;
            return Ok(response(StatusCode::OK, "application/json", json));
        }
        if !self.api.shaping.admits_call() {
            self.api.stats.slow_downs.add(1);
            // An unread body would reset the connection, and leave the client in doubt.
            let mut body = request.into_body();
            while let Some(Ok(_)) = body.frame().await {}
            return Ok(response(
                StatusCode::SERVICE_UNAVAILABLE,
                "application/xml",
                SLOW_DOWN.into(),
            ));
        }
        self.s3.call(request.map(Body::from)).await
    }
}

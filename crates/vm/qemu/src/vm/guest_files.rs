//! Reads and writes a guest's files through its agent, as root. The agent of every image can do that.

use bytes::Bytes;
use http::{Method, Request, StatusCode};
use http_body_util::{BodyExt, Full, Limited};
use hyper_util::rt::TokioIo;
use roost_driver::panics::contain_async;
use roost_types::Settings;

use crate::net::Network;
use crate::tuning::MAX_BUNDLE_BYTES;

pub async fn write(network: &Network, path: &str, bytes: Bytes) -> anyhow::Result<()> {
    let (status, _) = call(network, Method::POST, path, bytes).await?;
    anyhow::ensure!(status.is_success(), "writing {path} gave {status}");
    Ok(())
}

/// The file at `path`, unless there is none.
pub async fn read(network: &Network, path: &str) -> anyhow::Result<Option<Bytes>> {
    match call(network, Method::GET, path, Bytes::new()).await? {
        (StatusCode::OK, bytes) => Ok(Some(bytes)),
        (StatusCode::NOT_FOUND | StatusCode::BAD_REQUEST, _) => Ok(None),
        (status, _) => anyhow::bail!("reading {path} gave {status}"),
    }
}

async fn call(
    network: &Network,
    method: Method,
    path: &str,
    body: Bytes,
) -> anyhow::Result<(StatusCode, Bytes)> {
    let query = serde_urlencoded::to_string([("path", path), ("username", "root")])?;
    let request = Request::builder().method(method).uri(format!("/files?{query}"));
    let request = request.header("host", "agent").body(Full::new(body))?;
    let agent = TokioIo::new(network.connect(Settings::AGENT_PORT).await?);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(agent).await?;
    let asking = async move {
        let (head, body) = sender.send_request(request).await?.into_parts();
        let body = Limited::new(body, MAX_BUNDLE_BYTES).collect().await;
        Ok((head.status, body.map_err(anyhow::Error::from_boxed)?.to_bytes()))
    };
    contain_async(async { Ok(tokio::join!(asking, connection).0) }).await?
}

//! Forwarded ports and sockets, in both directions, and the client's key agent.

use std::ffi::{c_char, c_int};
use std::fs::{self, Permissions};
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::AsFd;
use std::os::unix::fs::{PermissionsExt, lchown};
use std::pin::pin;
use std::sync::Once;
use std::time::Duration;

use futures::future::try_maybe_done;
use roost_init::accounts::User;
use roost_types::tuning::SHORT_PAUSE;
use russh::server::{ChannelOpenHandle, Handle, Msg};
use russh::{Channel, ChannelMsg, ChannelOpenFailure, ChannelReadHalf, ChannelWriteHalf};
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio_util::net::Listener;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::channels::Channels;
use crate::tuning::{MAX_UNREAD_FORWARD_BYTES, PIPE_READ_BYTES};

pub trait Socket: AsyncRead + AsyncWrite + AsFd + Send + Unpin + 'static {}

impl<S: AsyncRead + AsyncWrite + AsFd + Send + Unpin + 'static> Socket for S {}

/// A socket whose connections are passed to the client, until this is dropped.
pub struct Listening {
    _accepting: AbortOnDropHandle<()>,
    path: Option<String>,
}

impl Drop for Listening {
    fn drop(&mut self) {
        self.path.iter().for_each(|path| drop(fs::remove_file(path)));
    }
}

/// Connects to a server as any program in the machine could.
pub async fn connect(host: String, port: u32) -> io::Result<TcpStream> {
    keep_to_built_in_lookups();
    let socket = TcpStream::connect((host, u16::try_from(port).map_err(io::Error::other)?)).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// This program has its own C library, which may not fit the plug-ins that the image names for hosts.
#[allow(unsafe_code)]
fn keep_to_built_in_lookups() {
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
    }
    static CONFIGURED: Once = Once::new();
    // SAFETY: it only reads the two strings, and no look-up has begun.
    CONFIGURED.call_once(|| unsafe {
        __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr());
    });
}

/// Gives the client the channel that it has asked for, if `connecting` succeeds.
pub async fn open<S: Socket>(
    channel: Channel<Msg>,
    reply: ChannelOpenHandle,
    connecting: impl Future<Output = io::Result<S>>,
    channels: Channels,
) {
    let Ok(socket) = connecting.await else {
        return reply.reject(ChannelOpenFailure::ConnectFailed).await;
    };
    reply.accept().await;
    channels.serve(channel.id(), |closed| join(channel, socket, closed));
}

/// Until the channel has ended well, whatever closes a TCP socket resets it, even the end of this process.
async fn join(channel: Channel<Msg>, mut socket: impl Socket, closed: CancellationToken) {
    let _ = set_socket_linger(&socket, Some(Duration::ZERO));
    let (from_client, to_client) = channel.split();
    if carry(from_client, &to_client, &mut socket, closed).await.is_ok() {
        let _ = set_socket_linger(&socket, None);
    } else {
        super::unix_reset::prepare(socket.as_fd());
    }
    drop(socket);
    let _ = to_client.close().await;
}

async fn carry(
    from_client: ChannelReadHalf,
    to_client: &ChannelWriteHalf<Msg>,
    socket: &mut impl Socket,
    closed: CancellationToken,
) -> anyhow::Result<()> {
    let (mut from_socket, to_socket) = tokio::io::split(socket);
    let mut delivering = pin!(try_maybe_done(deliver(from_client, to_socket)));
    let answering = async {
        loop {
            let mut bytes = Vec::with_capacity(PIPE_READ_BYTES);
            // A send fails only once the client has gone, of which `closed` tells.
            if from_socket.read_buf(&mut bytes).await? == 0 {
                let _ = to_client.eof().await;
                return anyhow::Ok(());
            }
            let _ = to_client.data_bytes(bytes).await;
        }
    };
    let both = async { tokio::try_join!(delivering.as_mut(), answering) };
    if let Some(outcome) = closed.run_until_cancelled(both).await {
        return outcome.map(drop);
    }
    // A server may read the rest only once it has been able to write.
    let (mut unread, mut nowhere) = (from_socket.take(MAX_UNREAD_FORWARD_BYTES), tokio::io::sink());
    tokio::select! {
        outcome = delivering => outcome,
        Ok(MAX_UNREAD_FORWARD_BYTES) = tokio::io::copy(&mut unread, &mut nowhere) => {
            anyhow::bail!("the client has gone")
        }
    }
}

/// Passes on all that the client has sent, or all that the socket takes. Fails if that broke off.
async fn deliver(
    mut from_client: ChannelReadHalf,
    mut socket: impl AsyncWrite + Unpin,
) -> anyhow::Result<()> {
    loop {
        match from_client.wait().await {
            Some(ChannelMsg::Data { data }) if socket.write_all(&data).await.is_err() => break,
            Some(ChannelMsg::Eof | ChannelMsg::Close) => break,
            Some(_) => {}
            None => anyhow::bail!("the connection broke"),
        }
    }
    // A server that takes no more may still have something to say.
    let _ = socket.shutdown().await;
    Ok(())
}

/// Listens on loopback, unless `address` is a number. A `port` of 0 is replaced with a free one.
pub async fn listen_on_port(
    address: &str,
    port: &mut u32,
    client: Handle,
    channels: &Channels,
) -> io::Result<Listening> {
    let ip = address.parse().unwrap_or(IpAddr::V4(Ipv4Addr::LOCALHOST));
    let listener = TcpListener::bind((ip, u16::try_from(*port).map_err(io::Error::other)?)).await?;
    rustix::net::sockopt::set_tcp_nodelay(&listener, true)?;
    *port = listener.local_addr()?.port().into();
    let (address, port) = (address.to_owned(), *port);
    Ok(accept(listener, None, channels.clone(), move |from| {
        let (client, address) = (client.clone(), address.clone());
        async move {
            client
                .channel_open_forwarded_tcpip(
                    address,
                    port,
                    from.ip().to_string(),
                    from.port().into(),
                )
                .await
        }
    }))
}

pub fn listen_at_path(
    path: &str,
    user: &User,
    client: Handle,
    channels: &Channels,
) -> io::Result<Listening> {
    let path = path.to_owned();
    Ok(accept(bind_for(user, &path)?, Some(path.clone()), channels.clone(), move |_| {
        let (client, path) = (client.clone(), path.clone());
        async move { client.channel_open_forwarded_streamlocal(path).await }
    }))
}

/// Whatever is at `path` was left by a server that was killed.
pub fn listen_for_key_agent(
    path: &str,
    user: &User,
    client: Handle,
    channels: &Channels,
) -> io::Result<Listening> {
    drop(fs::remove_file(path));
    Ok(accept(bind_for(user, path)?, Some(path.into()), channels.clone(), move |_| {
        let client = client.clone();
        async move { client.channel_open_agent().await }
    }))
}

fn bind_for(user: &User, path: &str) -> io::Result<UnixListener> {
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o600))?;
    lchown(path, Some(user.uid), Some(user.gid))?;
    Ok(listener)
}

fn accept<L, F>(
    mut listener: L,
    path: Option<String>,
    channels: Channels,
    open: impl Fn(L::Addr) -> F + Send + 'static,
) -> Listening
where
    L: Listener<Io: Socket, Addr: Send> + Send + 'static,
    F: Future<Output = Result<Channel<Msg>, russh::Error>> + Send + 'static,
{
    let accepting = tokio::spawn(async move {
        loop {
            let Ok((socket, from)) = listener.accept().await else {
                tokio::time::sleep(SHORT_PAUSE).await;
                continue;
            };
            let (opening, channels) = (open(from), channels.clone());
            tokio::spawn(async move {
                if let Ok(channel) = opening.await {
                    channels.serve(channel.id(), |closed| join(channel, socket, closed));
                }
            });
        }
    });
    Listening { _accepting: AbortOnDropHandle::new(accepting), path }
}

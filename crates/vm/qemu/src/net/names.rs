//! The host's name servers, which answer its guests' look-ups.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpStream, UdpSocket};
use tokio::time::sleep;

use crate::tuning::{MAX_NAME_SERVERS, NEXT_NAME_SERVER_AFTER};

const MAX_DNS_BYTES: usize = 4096;
const PORT: u16 = 53;

/// The codes with which a server says that it cannot help, and not that a name is unknown.
const SERVER_FAILURE: u8 = 2;
const NOT_IMPLEMENTED: u8 = 4;
const REFUSED: u8 = 5;

/// Where look-ups go.
#[derive(Default)]
pub enum NameServers {
    #[default]
    None,
    /// Those in `/etc/resolv.conf`, which may change while the host runs.
    OfThisHost,
    #[cfg(test)]
    These(Vec<SocketAddr>),
}

impl NameServers {
    fn list(&self) -> Vec<SocketAddr> {
        match self {
            Self::None => Vec::new(),
            Self::OfThisHost => parse(&String::from_utf8_lossy(
                &std::fs::read("/etc/resolv.conf").unwrap_or_default(),
            )),
            #[cfg(test)]
            Self::These(servers) => servers.clone(),
        }
    }

    /// The answer to `query`. It is a refusal if no server can help.
    pub async fn ask(&self, query: &[u8]) -> Vec<u8> {
        let ask = async |server: SocketAddr| {
            let any: IpAddr = match server {
                SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
                SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
            };
            let socket = UdpSocket::bind((any, 0)).await?;
            socket.connect(server).await?;
            socket.send(query).await?;
            let mut answer = Vec::with_capacity(MAX_DNS_BYTES);
            socket.recv_buf(&mut answer).await?;
            match answer.get(3).map(|flags| flags & 0x0f) {
                None | Some(SERVER_FAILURE | NOT_IMPLEMENTED | REFUSED) => {
                    Err(io::ErrorKind::InvalidData.into())
                }
                Some(_) => Ok(answer),
            }
        };
        first_success(self.list().into_iter().map(ask).collect())
            .await
            .unwrap_or_else(|_| refusal(query))
    }

    /// A connection for a look-up whose answer is too long for a datagram.
    pub async fn connect(&self) -> io::Result<TcpStream> {
        first_success(self.list().into_iter().map(TcpStream::connect).collect()).await
    }
}

/// As the C library reads it: with no server named, this computer is asked.
fn parse(settings: &str) -> Vec<SocketAddr> {
    let address = |line: &str| {
        let address = line.strip_prefix("nameserver")?.split_whitespace().next()?;
        Some(SocketAddr::new(address.parse().ok()?, PORT))
    };
    let servers = Vec::from_iter(settings.lines().filter_map(address).take(MAX_NAME_SERVERS));
    if servers.is_empty() { vec![(Ipv4Addr::LOCALHOST, PORT).into()] } else { servers }
}

/// Begins each attempt when the one before it has failed or is late. A late one may still win.
async fn first_success<T>(attempts: Vec<impl Future<Output = io::Result<T>>>) -> io::Result<T> {
    let (mut waiting, mut running) = (attempts.into_iter(), FuturesUnordered::new());
    let mut failure = io::ErrorKind::NotFound.into();
    loop {
        running.extend(waiting.next());
        tokio::select! {
            outcome = running.next() => match outcome {
                Some(Ok(success)) => return Ok(success),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(NEXT_NAME_SERVER_AFTER), if waiting.len() > 0 => {}
        }
    }
}

/// The answer that refuses a DNS query, so that a guest with no way out fails at once.
pub fn refusal(query: &[u8]) -> Vec<u8> {
    const IS_ANSWER: u8 = 0x80;
    let mut answer = query[..query.len().min(MAX_DNS_BYTES)].to_vec();
    if let [_, _, kind, code, ..] = &mut answer[..] {
        (*kind, *code) = (*kind | IS_ANSWER, REFUSED);
    }
    answer
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUERY: [u8; 4] = [0, 7, 1, 0];
    const NO_SUCH_NAME: u8 = 3;

    /// A server that answers one query with this code, or never does.
    async fn server(code: Option<u8>) -> SocketAddr {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        tokio::spawn(async move {
            let (_, client) = socket.recv_from(&mut [0; 16]).await.unwrap();
            match code {
                Some(code) => drop(socket.send_to(&[0, 7, 0x81, code], client).await),
                None => std::future::pending().await,
            }
        });
        address
    }

    #[tokio::test]
    async fn a_look_up_goes_on_to_the_next_server_while_one_is_silent_or_cannot_help() {
        for first in [None, Some(SERVER_FAILURE), Some(REFUSED)] {
            let servers = NameServers::These(vec![server(first).await, server(Some(0)).await]);
            assert_eq!(servers.ask(&QUERY).await, [0, 7, 0x81, 0], "{first:?}");
        }
    }

    #[tokio::test]
    async fn an_unknown_name_is_an_answer_and_only_a_failure_of_all_servers_is_a_refusal() {
        let servers = vec![server(Some(SERVER_FAILURE)).await, server(Some(NO_SUCH_NAME)).await];
        assert_eq!(NameServers::These(servers).ask(&QUERY).await[3], NO_SUCH_NAME);
        let servers = vec![server(Some(SERVER_FAILURE)).await];
        assert_eq!(NameServers::These(servers).ask(&QUERY).await, refusal(&QUERY));
    }

    #[tokio::test]
    async fn a_look_up_over_tcp_passes_a_server_that_is_down() {
        let down = tokio::net::TcpSocket::new_v4().unwrap();
        down.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let up = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let servers = vec![down.local_addr().unwrap(), up.local_addr().unwrap()];
        let reached = NameServers::These(servers.clone()).connect().await.unwrap();
        assert_eq!(reached.peer_addr().unwrap(), servers[1]);
    }

    #[test]
    fn the_servers_are_read_in_order_whatever_surrounds_them() {
        let settings =
            "# nameserver 192.0.2.9\r\nnameserver\t192.0.2.1 # first\r\nnameserver ::1\n";
        assert_eq!(parse(settings), ["192.0.2.1:53", "[::1]:53"].map(|it| it.parse().unwrap()));
        assert_eq!(parse("search example.com\n"), ["127.0.0.1:53".parse().unwrap()]);
    }
}

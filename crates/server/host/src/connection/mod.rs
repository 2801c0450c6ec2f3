//! A client's connection, beneath HTTP: what it may cost the host, and when its bytes arrived.

mod buffers;
mod limit;
mod paused_reader;
mod socket_age;
mod stream;
mod watched_client;

#[cfg(test)]
pub use self::buffers::BufferBudget;
pub use self::buffers::{
    AccountedBody, BufferAccount, Charge, RECEIVE_BUFFERS, SEND_BUFFERS, request_bytes,
};
pub use self::limit::{Connection, Connections};
pub use self::paused_reader::PausedReader;
pub use self::socket_age::{PollClock, SocketAge};
pub use self::stream::ClientStream;
pub use self::watched_client::{WatchedClient, WatchedStream};

//! A client's connection, beneath HTTP: what it may cost the host, and when its bytes arrived.

mod buffers;
pub mod guessing;
mod holder;
mod limit;
mod paused_reader;
mod socket_age;
mod stream;

#[cfg(test)]
pub use self::buffers::BufferBudget;
pub use self::buffers::{
    AccountedBody, BufferAccount, Charge, RECEIVE_BUFFERS, SEND_BUFFERS, request_bytes,
};
pub(crate) use self::guessing::{WatchedClient, WatchedStream};
pub use self::holder::Identity;
pub use self::limit::{Connection, Connections};
pub use self::paused_reader::PausedReader;
pub use self::socket_age::{PollClock, SocketAge};
pub use self::stream::ClientStream;

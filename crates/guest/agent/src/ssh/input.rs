//! A session's input, which ends only where the client has ended it.

use futures::future::join_all;
use russh::{ChannelMsg, ChannelReadHalf};
use rustix::process::Pid;

use super::hang_up::hang_up;
use crate::commands::Pipe;
use crate::tuning::SSH_HANG_UP_DELAY;

/// Passes on the client's data until the client ends it, or no process can read it any more.
///
/// A pipe cannot carry an error. So after a break the session of `leader` is hung up, as on a terminal, and
/// the pipe stays open for any reader that survives that. So do later pipes of its pipeline whose writers are hung up.
pub async fn feed(mut from_client: ChannelReadHalf, input: Option<Pipe>, leader: Option<Pid>) {
    let Some(input) = input else { return };
    let mut cut_pipes = Vec::new();
    let pass_on = async {
        while let Some(message) = from_client.wait().await {
            match message {
                ChannelMsg::Data { data } if input.write_all(&data).await.is_err() => return,
                ChannelMsg::Eof => return,
                _ => {}
            }
        }
        tokio::time::sleep(SSH_HANG_UP_DELAY).await;
        cut_pipes.extend(leader.into_iter().flat_map(hang_up));
        std::future::pending().await
    };
    tokio::select! {
        () = pass_on => {}
        () = input.without_reader() => {}
    }
    join_all(cut_pipes.iter().map(Pipe::without_reader)).await;
}

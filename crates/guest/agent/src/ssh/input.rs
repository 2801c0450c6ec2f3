//! A session's input, which ends only where the client has ended it.

use std::collections::BTreeSet;

use russh::{ChannelMsg, ChannelReadHalf};
use rustix::process::{Pid, Signal, kill_process_group};

use crate::commands::Pipe;
use crate::tuning::SSH_HANG_UP_DELAY;

/// Passes on the client's data until the client ends it, or no process can read it any more.
///
/// A pipe cannot carry an error. So after a break the session of `leader` is hung up, as on a terminal, and
/// the pipe stays open for any reader that survives that.
pub async fn feed(mut from_client: ChannelReadHalf, input: Option<Pipe>, leader: Option<Pid>) {
    let Some(input) = input else { return };
    let pass_on = async {
        while let Some(message) = from_client.wait().await {
            match message {
                ChannelMsg::Data { data } if input.write_all(&data).await.is_err() => return,
                ChannelMsg::Eof => return,
                _ => {}
            }
        }
        tokio::time::sleep(SSH_HANG_UP_DELAY).await;
        leader.into_iter().for_each(hang_up);
        std::future::pending().await
    };
    tokio::select! {
        () = pass_on => {}
        () = input.without_reader() => {}
    }
}

/// Programs such as `timeout` make a process group of their own. The newest group comes first, so that the
/// end of a pipeline does not see its beginning finish.
fn hang_up(leader: Pid) {
    let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let groups = BTreeSet::from_iter(processes.filter_map(|process| {
        let stat = std::fs::read(process.path().join("stat")).ok()?;
        let after_name = stat.rsplit(|byte| *byte == b')').next()?;
        let mut fields = str::from_utf8(after_name).ok()?.split_whitespace().skip(2);
        let mut number = || fields.next()?.parse::<i32>().ok();
        let (group, session) = (number()?, number()?);
        (session == leader.as_raw_pid()).then_some(group)
    }));
    for group in groups.into_iter().rev().filter_map(Pid::from_raw) {
        let _ = kill_process_group(group, Signal::HUP);
    }
}

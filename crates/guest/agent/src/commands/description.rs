//! What `List` says of a command. Its arguments and variables may take megabytes, so they are kept in a spool.

use std::io;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};

use crate::protocol::process::{Listed, State};
use crate::spool::{Room, Spool};
use crate::window::Window;

/// A [`Listed`], in JSON.
#[derive(Clone)]
pub struct Description(Spool);

impl Description {
    /// [`Self::settle`] must follow.
    pub fn new(room: &Room, listed: &Listed) -> Self {
        let json = room.spool();
        json.push(&serde_json::to_vec(listed).expect("it is plain data"));
        Self(json)
    }

    /// Moves it to the disk, unless there is room to spare for output. If the disk is full, it stays.
    pub async fn settle(&self) {
        drop(self.0.settle().await);
        self.0.retire().await;
    }
}

/// The length of the answer to `List`, and its bytes.
pub fn list(
    all: Vec<Description>,
    states: Option<Vec<State>>,
    window: Window,
) -> (u64, impl Stream<Item = io::Result<Bytes>> + use<>) {
    let states = states.map(|it| serde_json::to_string(&it).expect("it is plain data"));
    let tail = states.map_or("]}".into(), |states| format!(r#"],"states":{states}}}"#));
    let head = r#"{"processes":["#;
    let punctuation = head.len() + all.len().saturating_sub(1) + tail.len();
    let length = punctuation as u64 + all.iter().map(|it| it.0.length()).sum::<u64>();
    let text = |text: Option<&'static str>| stream::iter(text.map(|it| Ok(Bytes::from(it))));
    let items = stream::iter(all).enumerate().flat_map(move |(index, Description(json))| {
        let length = json.length();
        text((index > 0).then_some(",")).chain(json.into_pieces(length, window.clone()))
    });
    (length, text(Some(head)).chain(items).chain(stream::iter([Ok(tail.into())])))
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use serde_json::{Value, json};

    use super::*;

    #[tokio::test]
    async fn large_commands_leave_their_room_to_output_and_are_listed_whole() {
        let room = Room::new(256 << 10, &std::env::temp_dir());
        let (mut all, mut expected) = (Vec::new(), Vec::new());
        for (pid, size) in [1, 100_000, 100_000, 1_000_000, 1].into_iter().enumerate() {
            let (length, pieces) = list(all.clone(), None, Window::default());
            let answer = pieces.try_collect::<Vec<_>>().await.unwrap().concat();
            assert_eq!(answer.len() as u64, length);
            let answer: Value = serde_json::from_slice(&answer).unwrap();
            assert!(answer == json!({"processes": expected}));

            let config = json!({"cmd": "true", "args": ["x".repeat(size)]});
            let listed = serde_json::from_value(json!({"config": config, "pid": pid})).unwrap();
            all.push(Description::new(&room, &listed));
            all[pid].settle().await;
            assert!(room.used_bytes() <= 128 << 10);
            expected.push(json!(listed));
        }
    }
}

use futures::{StreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use proptest::prelude::*;

use super::*;
use crate::protocol::process::{Start, Which};
use crate::protocol::{Blob, Empty, Envelopes, envelope, last_envelope};

fn in_pieces(json: &[u8], piece_bytes: usize) -> impl Stream<Item = Result<Bytes, RpcError>> {
    stream::iter(json.chunks(piece_bytes)).map(|piece| Ok(Bytes::copy_from_slice(piece)))
}

async fn whole(input: &Spool) -> Vec<u8> {
    input.read_exactly(0, input.length() as usize).await.unwrap()
}

async fn send(messages: &Messages, bytes: &[u8]) -> Result<Spool, RpcError> {
    let input = Input::Stdin(Blob(bytes.into()));
    let json = serde_json::to_vec(&SendInput { process: Which::Pid(1), input, place: None });
    Ok(messages.receive_input::<SendInput>(in_pieces(&json.unwrap(), 5000)).await?.1)
}

fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|n| (n % 251) as u8).collect()
}

#[tokio::test]
async fn input_that_cannot_be_kept_is_not_taken_for_the_end_of_its_command() {
    let messages = Messages::new(Room::new(0, "/dev/missing".as_ref()));
    assert_eq!(send(&messages, &[0; 100_000]).await.err().unwrap().code, Code::Internal);
}

#[tokio::test]
async fn a_little_input_needs_neither_room_nor_the_disk() {
    let messages = Messages::new(Room::new(0, "/dev/missing".as_ref()));
    assert_eq!(whole(&send(&messages, &[0; 4000]).await.unwrap()).await, [0; 4000]);
}

#[tokio::test]
async fn input_past_the_limit_waits_on_the_disk_and_comes_back_whole() {
    let (room, long) = (Room::new(1 << 20, &std::env::temp_dir()), pattern(300_000));
    let (messages, mut all) = (Messages::new(room.clone()), Vec::new());
    for _ in 0..8 {
        all.push(send(&messages, &long).await.unwrap());
    }
    for input in all {
        assert!(input.fits() && whole(&input).await == long);
    }
    assert_eq!(room.used_bytes(), 0);
}

/// What the messages of a stream carry, if it comes in pieces of `piece_bytes`.
async fn receive_stream(bytes: &[u8], piece_bytes: usize) -> Result<Vec<Vec<u8>>, RpcError> {
    let messages = Messages::new(Room::new(0, &std::env::temp_dir()));
    let frames = in_pieces(bytes, piece_bytes).map_ok(Frame::data);
    let (mut envelopes, mut all) = (Envelopes::new(StreamBody::new(frames)), Vec::new());
    while let Some(pieces) = envelopes.next_in_pieces().await.map_err(malformed)? {
        let (_, input) = messages.receive_input::<StreamInput>(pieces).await?;
        assert!(input.fits());
        all.push(whole(&input).await);
    }
    Ok(all)
}

#[tokio::test]
async fn streamed_input_past_the_limit_waits_on_the_disk_too() {
    let inputs = [vec![1; 10], pattern(13_000), vec![2; 10]];
    let data = |bytes| envelope(&StreamInput::Data { input: Input::Stdin(Blob(bytes)) });
    let idle = envelope(&StreamInput::Keepalive(Empty {}));
    let sent = [inputs.clone().map(data).concat(), idle.into()].concat();
    let ended = [&sent[..], &last_envelope(None)].concat();
    for (sent, piece_bytes) in [(&sent, 3), (&sent, 5000), (&ended, 7), (&ended, 1 << 20)] {
        let all = receive_stream(sent, piece_bytes).await.unwrap();
        assert!(all == [&inputs[..], &[Vec::new()]].concat());
    }
    for length in [3, 5, 9000, sent.len() - 1] {
        let cut_short = receive_stream(&sent[..length], 5000).await.err().unwrap();
        assert_eq!(cut_short.code, Code::InvalidArgument);
    }
}

#[tokio::test]
async fn a_long_call_is_parsed_from_the_disk_and_a_longer_one_is_refused() {
    let messages = Messages::new(Room::new(0, &std::env::temp_dir()));
    for (length, is_taken) in [(100_000, true), (MAX_CALL_BYTES, false)] {
        let json = format!(r#"{{"process": {{"cmd": "{}"}}}}"#, "x".repeat(length));
        let start = messages.receive::<Start>(in_pieces(json.as_bytes(), 8000)).await;
        assert_eq!(start.ok().map(|it| it.process.cmd.len()), is_taken.then_some(length));
    }
}

proptest! {
    #[test]
    fn input_is_decoded_in_any_pieces_as_it_would_be_whole(
        text in r#"([A-Za-z0-9+/]{4}|\\/AA\\u002b){0,6}(|QQ|QQ==|QUI\\u003d|Q|QQ==QQ==|\\n|\\u12|\\")"#,
        key in r#"stdin|pty|\\u0070ty|other"#,
        decoy in r#"|"x": \{"input": \{"pty": "QQ"\}\},|"y": \["input", "\\"\}"\],"#,
        piece_bytes in 1..40usize,
    ) {
        let json = format!(r#"{{{decoy} "input": {{"{key}" : "{text}"}}, "process": {{"tag": "pty"}}}}"#);
        let expected = parse::<SendInput>(json.as_bytes()).ok().map(|it| match it.input {
            Input::Stdin(bytes) | Input::Pty(bytes) => bytes.0,
        });
        let got = futures::executor::block_on(async {
            let (messages, pieces) =
                (Messages::new(Room::default()), in_pieces(json.as_bytes(), piece_bytes));
            Some(whole(&messages.receive_input::<SendInput>(pieces).await.ok()?.1).await)
        });
        prop_assert_eq!(got, expected, "{}", json);
    }
}

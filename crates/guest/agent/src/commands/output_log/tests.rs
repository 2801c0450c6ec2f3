use futures::FutureExt;
use proptest::prelude::*;
use tokio::task::unconstrained;

use super::*;
use crate::protocol::Blob;
use crate::protocol::process::{Output, extend_checksum};
use crate::tuning::{OWN_OUTPUT_PAGES, RETURN_TIMEOUT};

pub static BLOCK: [u8; 300 << 10] = [7; _];

pub fn write(output_log: &OutputLog, bytes: &[u8]) -> bool {
    unconstrained(output_log.write(Channel::Stdout, bytes.into())).now_or_never().is_some()
}

const CLIENT: Name = Name::Own(1);

fn attach(output_log: &OutputLog, offset: Option<u64>) -> Result<Reader, RpcError> {
    let mut reader = output_log.read(offset, Reading::Acknowledged, &Connection::default())?;
    reader.serve(Arrival { name: CLIENT, is_starter: false, has_input: false, replaces: None });
    Ok(reader)
}

pub fn read(output_log: &OutputLog, offset: Option<u64>) -> Result<Reader, RpcError> {
    output_log.read(offset, Reading::Silent, &Connection::default())
}

pub fn drain(reader: &mut Reader) -> Vec<u8> {
    let mut all = Vec::new();
    while let Some(Ok(Event::Data(Output::Stdout(Blob(bytes))))) =
        unconstrained(reader.next()).now_or_never()
    {
        all.extend(bytes);
    }
    all
}

#[test]
fn a_client_that_comes_back_gets_what_it_missed_or_what_it_asks_for() {
    let output_log = OutputLog::new(&Room::default());
    write(&output_log, b"seen ");
    assert_eq!(drain(&mut read(&output_log, None).unwrap()), b"seen ");
    write(&output_log, b"missed");
    assert_eq!(drain(&mut read(&output_log, None).unwrap()), b"missed");
    assert_eq!(drain(&mut read(&output_log, Some(2)).unwrap()), b"en missed");
    assert!(read(&output_log, Some(12)).is_err());
}

/// P2103.
#[tokio::test]
async fn a_command_does_not_wait_for_a_stream_that_its_client_has_given_up() {
    let output_log = OutputLog::new(&Room::default());
    let mut stuck = attach(&output_log, Some(0)).unwrap();
    write(&output_log, &BLOCK);
    stuck.next().await.unwrap();
    let mut again = attach(&output_log, Some(0)).unwrap();
    for _ in 0..10 {
        assert_eq!(drain(&mut again).len(), BLOCK.len());
        output_log.acknowledge(CLIENT, again.offset, false);
        assert!(write(&output_log, &BLOCK));
    }
    assert_eq!(stuck.next().await.unwrap_err().code, Code::Unavailable);
}

#[test]
fn a_whole_mib_is_kept_however_short_its_writes() {
    let dots = OutputLog::new(&Room::default());
    assert!((0..MAX_OUTPUT_BYTES).all(|_| write(&dots, b".")));
    assert_eq!(drain(&mut read(&dots, Some(0)).unwrap()).len(), MAX_OUTPUT_BYTES);

    let lines = OutputLog::new(&Room::default());
    let channels = [Channel::Stdout, Channel::Stderr];
    for channel in channels.into_iter().cycle().take(MAX_OUTPUT_BYTES / 16) {
        lines.write(channel, vec![b'.'; 16]).now_or_never().unwrap();
    }
    assert_eq!(read(&lines, None).unwrap().dropped, 0);
}

#[test]
fn a_command_waits_for_an_attached_client_and_for_no_other() {
    let output_log = OutputLog::new(&Room::default());
    let mut reader = read(&output_log, None).unwrap();
    assert_eq!([(); 4].map(|()| write(&output_log, &BLOCK)), [true, true, true, false]);
    assert_eq!(drain(&mut reader).len(), 4 * BLOCK.len());
    drop(reader);
    assert!((0..20).all(|_| write(&output_log, &BLOCK)));
    assert_eq!(read(&output_log, Some(0)).err().unwrap().code, Code::DataLoss);
    assert_eq!(drain(&mut read(&output_log, None).unwrap()).len(), MAX_OUTPUT_BYTES);
}

#[tokio::test(start_paused = true)]
async fn output_is_kept_until_it_is_acknowledged_or_its_client_is_long_gone() {
    let output_log = OutputLog::new(&Room::default());
    let attach = |offset| attach(&output_log, offset);
    let mut reader = attach(None).unwrap();
    let send = |()| (write(&output_log, &BLOCK), drain(&mut reader)).0;
    assert_eq!([(); 4].map(send), [true, true, true, false]);
    drop(reader);
    let reader = attach(None).unwrap();
    assert_eq!((reader.offset, reader.dropped), (0, 0));
    drop(reader);
    output_log.acknowledge(CLIENT, 2 * BLOCK.len() as u64, false);
    assert!(write(&output_log, &BLOCK));

    let began = Instant::now();
    output_log.write(Channel::Stdout, BLOCK.into()).await;
    assert_eq!(began.elapsed(), RETURN_TIMEOUT);

    let reader = attach(None).unwrap();
    output_log.acknowledge(CLIENT, 0, true);
    drop(reader);
    assert!((0..20).all(|_| write(&output_log, &BLOCK)));
}

fn pattern(from: usize, to: usize) -> Vec<u8> {
    (from..to).map(|n| (n % 251) as u8).collect()
}

async fn write_pattern(output_log: &OutputLog, length: usize) {
    for piece in pattern(0, length).chunks(PIPE_READ_BYTES) {
        output_log.write(Channel::Stdout, piece.into()).await;
    }
    output_log.finish(crate::commands::end_of(Ok(Default::default())));
}

async fn read_to_end(mut reader: Reader) -> Vec<u8> {
    let mut all = Vec::new();
    while let Event::Data(Output::Stdout(Blob(bytes))) = reader.next().await.unwrap() {
        all.extend(bytes);
    }
    all
}

#[tokio::test]
async fn each_command_keeps_its_last_mib_however_many_there_are() {
    let (room, length) = (Room::new(2 << 20, &std::env::temp_dir()), 3 * MAX_OUTPUT_BYTES / 2);
    let (logs, last) = ([(); 80].map(|()| OutputLog::new(&room)), length - MAX_OUTPUT_BYTES);
    for log in &logs {
        write_pattern(log, length).await;
        assert!(log.0.borrow().pages.spool.fits());
    }
    for log in &logs {
        assert!(read_to_end(read(log, None).unwrap()).await == pattern(last, length));
    }
}

#[tokio::test(start_paused = true)]
async fn with_neither_room_nor_a_disk_a_client_misses_nothing_and_a_tail_is_kept() {
    let (room, length) = (Room::new(0, "/dev/missing".as_ref()), 2 * MAX_OUTPUT_BYTES);
    let output_log = OutputLog::new(&room);
    let reader = attach(&output_log, None).unwrap();
    let ((), got) = tokio::join!(write_pattern(&output_log, length), read_to_end(reader));
    assert!(got == pattern(0, length));

    let output_log = OutputLog::new(&room);
    write_pattern(&output_log, length).await;
    let reader = read(&output_log, None).unwrap();
    let dropped = reader.dropped as usize;
    assert_eq!((length - dropped) / PAGE_BYTES, OWN_OUTPUT_PAGES);
    assert!(read_to_end(reader).await == pattern(dropped, length));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn any_offset_gives_its_checksum_and_each_later_byte_on_its_own_channel(
        writes in prop::collection::vec((any::<bool>(), prop_oneof![1..4usize, 4085..4100usize, 1..20_000usize]), 1..30),
        offset: prop::sample::Index,
    ) {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            let (log, mut all) = (OutputLog::new(&Room::new(0, &std::env::temp_dir())), Vec::new());
            for (is_error, length) in writes {
                let bytes = pattern(all.len(), all.len() + length);
                all.extend(bytes.iter().map(|byte| (is_error, *byte)));
                log.write(if is_error { Channel::Stderr } else { Channel::Stdout }, bytes).await;
            }
            log.finish(crate::commands::end_of(Ok(Default::default())));
            let (offset, mut got) = (offset.index(all.len() + 1), Vec::new());
            let mut reader = read(&log, Some(offset as u64)).unwrap();
            assert_eq!(reader.checksum().await.unwrap(), extend_checksum(0, &pattern(0, offset)));
            while let Event::Data(output) = reader.next().await.unwrap() {
                let (Output::Stdout(bytes) | Output::Stderr(bytes) | Output::Pty(bytes)) = &output;
                got.extend(bytes.0.iter().map(|byte| (matches!(output, Output::Stderr(_)), *byte)));
            }
            assert!(got == all[offset..]);
        });
    }
}

//! What a client that acknowledges nothing is sent again.

use std::time::Duration;

use parking_lot::Mutex;

use super::tests::{BLOCK, drain, read, write};
use super::*;
use crate::guessing::Progress;
use crate::tuning::{DELIVERY_TIME, UNNOTICED_TIME};

fn on(reset: &Reset) -> Connection {
    let mut connection = Connection::default();
    connection.reports.reset = reset.clone();
    connection
}

#[tokio::test(start_paused = true)]
async fn output_that_was_on_its_way_at_a_reset_is_sent_again_and_so_is_the_end() {
    let (output_log, reset) = (OutputLog::new(&Room::default()), Reset::default());
    let mut reader = output_log.read(None, Reading::Silent, &on(&reset)).unwrap();
    for bytes in [&b"seen "[..], b"in flight"] {
        tokio::time::sleep(DELIVERY_TIME).await;
        write(&output_log, bytes);
        assert_eq!(drain(&mut reader), bytes);
    }
    output_log.finish(crate::commands::end_of(Ok(Default::default())));
    drain(&mut reader);
    drop(reader);
    assert!(output_log.is_told());
    reset.set();
    assert!(!output_log.is_told());
    assert_eq!(drain(&mut read(&output_log, None).unwrap()), b"in flight");
    assert!(output_log.is_told());
}

#[tokio::test(start_paused = true)]
async fn much_output_is_sent_again_however_long_ago_it_was_sent_and_a_gap_is_told() {
    let output_log = OutputLog::new(&Room::default());
    let mut reader = read(&output_log, None).unwrap();
    write(&output_log, &BLOCK);
    drain(&mut reader);
    tokio::time::sleep(10 * DELIVERY_TIME).await;
    drop(reader);
    assert_eq!(drain(&mut read(&output_log, None).unwrap()).len(), BLOCK.len());
    assert!((0..4).all(|_| write(&output_log, &BLOCK)));
    assert_eq!(
        read(&output_log, None).unwrap().dropped,
        (5 * BLOCK.len() - MAX_OUTPUT_BYTES) as u64
    );
}

/// How many of the bytes that a command wrote, one a second, come again at a second attachment.
async fn repeated_after_steady_output(seconds: usize, is_reset: bool) -> usize {
    let (output_log, reset) = (OutputLog::new(&Room::default()), Reset::default());
    let mut reader = output_log.read(None, Reading::Silent, &on(&reset)).unwrap();
    for _ in 0..seconds {
        tokio::time::sleep(DELIVERY_TIME / 2).await;
        write(&output_log, b".");
        drain(&mut reader);
    }
    if is_reset {
        reset.set();
        drop(reader);
        tokio::time::sleep(2 * UNNOTICED_TIME).await;
    }
    drain(&mut read(&output_log, None).unwrap()).len()
}

#[tokio::test(start_paused = true)]
async fn steady_output_comes_again_for_as_long_as_its_loss_could_have_gone_unnoticed() {
    assert_eq!(repeated_after_steady_output(400, false).await as u64, UNNOTICED_TIME.as_secs());

    // A stalled host notices nothing, and its reset comes only afterwards.
    let (mut stream, unnoticed) = (Watched::new().await, UNNOTICED_TIME.as_secs() as usize);
    let lost = "s".repeat(unnoticed);
    stream.send_slowly(&(".".repeat(400 - unnoticed) + &lost), DELIVERY_TIME / 2).await;
    stream.reset.set();
    tokio::time::sleep(2 * UNNOTICED_TIME).await;
    assert_eq!(stream.repeated_after(Reset::close), format!("..{lost}"));
}

#[tokio::test(start_paused = true)]
async fn steady_output_comes_again_only_from_just_before_a_reset() {
    for seconds in [8, 400] {
        assert_eq!(repeated_after_steady_output(seconds, true).await, 2);
    }
}

/// A silent client's stream, on a connection that is watched for stalls.
struct Watched {
    output_log: OutputLog,
    reader: Reader,
    reset: Reset,
    progress: Arc<Mutex<Progress>>,
}

impl Watched {
    async fn new() -> Self {
        let (output_log, reset) = (OutputLog::new(&Room::default()), Reset::default());
        let progress = Arc::<Mutex<Progress>>::default();
        let (watched, socket) = (reset.clone(), progress.clone());
        tokio::spawn(async move { watched.watch(|| *socket.lock()).await });
        tokio::task::yield_now().await;
        let reader = output_log.read(None, Reading::Silent, &on(&reset)).unwrap();
        Self { output_log, reader, reset, progress }
    }

    /// Sends one byte, which the host acknowledges unless it is an `s`, for a stall. The host is an
    /// older one, which confirms nothing.
    fn send(&mut self, byte: u8) {
        write(&self.output_log, &[byte]);
        drain(&mut self.reader);
        let mut progress = self.progress.lock();
        progress.written += 1;
        if byte != b's' {
            progress.acknowledged = progress.written;
        }
    }

    async fn send_slowly(&mut self, bytes: &str, pause: Duration) {
        for byte in bytes.bytes() {
            self.send(byte);
            tokio::time::sleep(pause).await;
        }
    }

    /// Ends the connection, and gives what the next client gets.
    fn repeated_after(self, end: fn(&Reset)) -> String {
        end(&self.reset);
        drop(self.reader);
        assert!(!self.output_log.is_told(), "the end was skipped");
        String::from_utf8(drain(&mut read(&self.output_log, None).unwrap())).unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn all_that_was_written_while_the_host_was_stalled_comes_again() {
    for end in [Reset::set, Reset::close] {
        for pause in [DELIVERY_TIME / 2, 2 * DELIVERY_TIME] {
            for bytes in ["0123456789ssssss", "0123456789ssssssa"] {
                let mut stream = Watched::new().await;
                let (before, last) = bytes.split_at(bytes.len() - 1);
                stream.send_slowly(before, pause).await;
                stream.send_slowly(last, DELIVERY_TIME / 2).await;
                let again = stream.repeated_after(end);
                assert!(again.ends_with(&bytes[10..]) && !again.contains('7'), "{again}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_end_that_was_written_while_the_host_was_stalled_comes_again() {
    let mut stream = Watched::new().await;
    stream.output_log.finish(crate::commands::end_of(Ok(Default::default())));
    stream.send(b's');
    tokio::time::sleep(3 * DELIVERY_TIME).await;
    assert_eq!(stream.repeated_after(Reset::set), "s");
}

#[tokio::test(start_paused = true)]
async fn output_from_just_before_a_stall_of_the_guest_comes_again() {
    let mut stream = Watched::new().await;
    stream.send(b'a');
    tokio::time::advance(3 * DELIVERY_TIME).await;
    stream.send(b'b');
    assert_eq!(stream.repeated_after(Reset::set), "ab");
}

#[tokio::test(start_paused = true)]
async fn a_stall_that_the_stream_has_outlived_repeats_nothing() {
    for (end, expected) in [(Reset::set as fn(&Reset), "9"), (Reset::close, "")] {
        let mut stream = Watched::new().await;
        stream.send_slowly("ssssss0123456789", DELIVERY_TIME / 2).await;
        assert_eq!(stream.repeated_after(end), expected);
    }
}

impl Watched {
    /// Sends bytes that the host acknowledges. It confirms all but an `a`, with which it stalls.
    async fn send_to_be_confirmed(&mut self, bytes: &str, pause: Duration) {
        for byte in bytes.bytes() {
            self.send(byte);
            let written = self.progress.lock().written;
            self.reset.expect_confirmation(written);
            tokio::time::sleep(pause / 2).await;
            if byte != b'a' {
                self.reset.confirm(written);
            }
            tokio::time::sleep(pause / 2).await;
        }
    }
}

/// W3. Both bytes have reached the client's computer, and no host can tell which its program has taken.
#[tokio::test(start_paused = true)]
async fn a_client_that_disconnects_is_not_sent_again_what_its_computer_has_confirmed() {
    let mut stream = Watched::new().await;
    stream.send_to_be_confirmed("12", DELIVERY_TIME / 4).await;
    assert_eq!(stream.repeated_after(Reset::close), "");
}

#[tokio::test(start_paused = true)]
async fn output_that_a_host_acknowledged_just_as_it_stalled_comes_again() {
    for end in [Reset::set, Reset::close] {
        for has_ended in [false, true] {
            let mut stream = Watched::new().await;
            stream.send_to_be_confirmed("01", 3 * DELIVERY_TIME).await;
            if has_ended {
                write(&stream.output_log, b"last ");
                stream.output_log.finish(crate::commands::end_of(Ok(Default::default())));
            }
            stream.send_to_be_confirmed("a", 3 * DELIVERY_TIME).await;
            let expected = if has_ended { "last a" } else { "a" };
            assert_eq!(stream.repeated_after(end), expected, "it was skipped");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_leaves_gets_nothing_again_though_its_last_confirmation_is_on_its_way() {
    for pause in [DELIVERY_TIME / 100, DELIVERY_TIME / 2, 3 * DELIVERY_TIME] {
        let mut stream = Watched::new().await;
        stream.send_to_be_confirmed(&".".repeat(200), pause).await;
        stream.send_to_be_confirmed("a", DELIVERY_TIME / 4).await;
        assert_eq!(stream.repeated_after(Reset::close), "");
    }
}

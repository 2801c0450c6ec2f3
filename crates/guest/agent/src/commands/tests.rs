use futures::FutureExt;

use super::*;
use crate::protocol::process::Place;
use crate::tuning::{CLIENT_BUFFER_BYTES, DELIVERY_TIME, RETURN_TIMEOUT};

/// Adds a command that has no process.
fn add(commands: &Commands, pid: u32) -> Arc<Command> {
    add_with_input(commands, pid, None)
}

fn add_with_input(commands: &Commands, pid: u32, input: Option<Pipe>) -> Arc<Command> {
    let config = serde_json::from_str(r#"{"cmd": "true"}"#).unwrap();
    let command = Arc::new(Command {
        listed: Listed { config, pid, tag: Some(pid.to_string()) },
        output_log: OutputLog::new(),
        budget: commands.budget.clone(),
        remarks: Output::Stderr,
        input: Inlet::new(input),
        late_close: Once::new(),
        terminal: None.into(),
        exited: CancellationToken::new(),
    });
    commands.known.lock().push_back(command.clone());
    command
}

#[tokio::test(start_paused = true)]
async fn a_command_that_has_ended_is_kept_while_its_client_is_expected_back() {
    let commands = Commands::default();
    let count = || commands.known.lock().len();
    let end = |pid, hears| {
        let log = add(&commands, pid).output_log.clone();
        let mut reader = log.read(None, Reading::Acknowledged, &Reset::default()).unwrap();
        log.finish(end_of(Ok(ExitStatus::default())));
        if hears {
            reader.next().now_or_never().unwrap();
        }
    };
    (0..30).for_each(|pid| end(pid, false));
    (30..1000).for_each(|pid| end(pid, true));
    commands.make_room().unwrap();
    assert_eq!(count(), 30 + MAX_ENDED);

    (30..MAX_RUNNING as u32).for_each(|pid| end(1000 + pid, false));
    assert_eq!(commands.make_room().unwrap_err().code, Code::ResourceExhausted);
    tokio::time::sleep(RETURN_TIMEOUT).await;
    commands.make_room().unwrap();
    assert_eq!(count(), MAX_ENDED);
}

/// Ends a command that writes so many bytes. If it `is_sent`, a silent client is sent everything.
async fn end_after(command: &Command, bytes: usize, is_sent: bool) {
    let log = &command.output_log;
    let mut reader = log.read(None, Reading::Silent, &Reset::default()).unwrap();
    log.write(Output::Stdout, &vec![0; bytes]).await;
    log.finish(end_of(Ok(ExitStatus::default())));
    while is_sent && !matches!(reader.next().await, Event::End(_)) {}
    tokio::time::sleep(DELIVERY_TIME / 100).await;
}

#[tokio::test(start_paused = true)]
async fn an_end_that_was_sent_behind_much_output_is_sent_again() {
    let commands = Commands::default();
    let attach = |pid: u32| {
        let message = serde_json::from_value(serde_json::json!({"process": {"pid": pid}}));
        commands.attach(message.unwrap(), &Reset::default())
    };
    end_after(&add(&commands, 1), 10, true).await;
    end_after(&add(&commands, 2), 2 * CLIENT_BUFFER_BYTES, true).await;
    tokio::time::sleep(10 * DELIVERY_TIME).await;
    assert!(attach(1).is_err());
    let events: Vec<_> = attach(2).unwrap().map(|it| it.unwrap().event).collect().await;
    assert!(matches!(
        &events[..],
        [Event::Start { offset: 0, .. }, Event::Data(Output::Stdout(Blob(bytes))), Event::End(_)]
            if bytes.len() == 2 * CLIENT_BUFFER_BYTES
    ));
}

#[tokio::test(start_paused = true)]
async fn the_commands_whose_ends_are_likeliest_to_be_wanted_are_kept() {
    let (short, long, unsent) = ((10, true), (2 * CLIENT_BUFFER_BYTES, true), (10, false));
    // Each case has the command that must be kept, the others, and whether those end after it.
    for (kept, others, are_later) in [
        (long, short, true),
        (long, long, false),
        (long, unsent, false),
        (short, long, false),
        (unsent, short, true),
        (unsent, long, true),
    ] {
        let commands = Commands::default();
        let first = add(&commands, 0);
        if are_later {
            end_after(&first, kept.0, kept.1).await;
        }
        for pid in 1..=2 * MAX_ENDED as u32 {
            commands.make_room().unwrap();
            end_after(&add(&commands, pid), others.0, others.1).await;
            // A quick run of commands must not push out one whose end was never sent.
            if kept != unsent {
                tokio::time::sleep(DELIVERY_TIME).await;
            }
        }
        if !are_later {
            end_after(&first, kept.0, kept.1).await;
        }
        commands.make_room().unwrap();
        // An end that was never sent is kept besides the last, if it is among the last of its kind.
        let besides = usize::from([(long, unsent), (unsent, long)].contains(&(kept, others)));
        assert_eq!(commands.known.lock().len(), MAX_ENDED + besides);
        assert!(commands.find(&Which::Pid(0), |_| true).is_ok(), "{kept:?} among {others:?}");
    }
}

/// One command, and the calls that `roost exec` makes on it.
struct Shared {
    commands: Commands,
    command: Arc<Command>,
    _input: io::PipeReader,
}

fn starter() -> Which {
    Which::Tag("1".into())
}

const VIEWER: Which = Which::Pid(1);

impl Shared {
    fn new() -> Self {
        let (commands, (_input, ours)) = (Commands::default(), io::pipe().unwrap());
        let command = add_with_input(&commands, 1, Some(Pipe::new(ours).unwrap()));
        Self { commands, command, _input }
    }

    fn attach(
        &self,
        process: Which,
        offset: Option<u64>,
    ) -> Result<impl Stream<Item = Result<EventMessage, RpcError>> + use<>, RpcError> {
        let reading = Reading::Acknowledged;
        let attach = Attach { process, offset, checksum: None, input: None, reading };
        self.commands.attach(attach, &Reset::default())
    }

    fn acknowledge(&self, process: Which, offset: u64, is_leaving: bool) {
        self.commands.acknowledge(Acknowledge { process, offset, is_leaving }).unwrap();
    }

    /// Writes more than is kept, and says whether the command could go on.
    fn flood(&self) -> bool {
        let write = || self.command.output_log.write(Output::Stdout, &[0; PIPE_READ_BYTES]);
        (0..2 * MAX_OUTPUT_BYTES / PIPE_READ_BYTES).all(|_| write().now_or_never().is_some())
    }

    async fn close(&self, process: Which) {
        let place = Some(Place { client: 1, offset: 0 });
        self.commands.close_input(Select { process, place }).await.unwrap();
    }

    /// How the first input of another client would be refused, a moment from now.
    async fn refusal(&self) -> Option<Code> {
        tokio::time::sleep(SHORT_PAUSE).await;
        let (nothing, place) = (Vec::new().into(), Some(Place { client: 2, offset: 0 }));
        let written = self.command.input.write(&backlog::Kept::Memory(nothing, None), place).await;
        written.err().map(|error| error.code)
    }
}

#[tokio::test(start_paused = true)]
async fn a_viewer_ends_the_input_only_once_the_starter_has_gone_and_that_is_told() {
    let shared = Shared::new();
    let first = shared.attach(starter(), None).unwrap();
    let _viewer = shared.attach(VIEWER, None).unwrap();
    shared.close(VIEWER).await;
    tokio::time::sleep(2 * RETURN_TIMEOUT).await;
    drop(first);
    assert_eq!(shared.refusal().await, None);
    let second = shared.attach(starter(), Some(0)).unwrap();
    tokio::time::sleep(2 * RETURN_TIMEOUT).await;
    assert_eq!(shared.refusal().await, None);
    drop(second);
    tokio::time::sleep(RETURN_TIMEOUT).await;
    assert_eq!(shared.refusal().await, Some(Code::DataLoss));
}

#[tokio::test(start_paused = true)]
async fn a_viewer_that_has_gone_ends_the_input_only_if_it_comes_back_and_asks_again() {
    let shared = Shared::new();
    let [first, viewer] = [starter(), VIEWER].map(|which| shared.attach(which, None).unwrap());
    shared.close(VIEWER).await;
    drop((viewer, first));
    let _another = shared.attach(VIEWER, None).unwrap();
    tokio::time::sleep(2 * RETURN_TIMEOUT).await;
    assert_eq!(shared.refusal().await, None);
    let [first, _viewer] = [starter(), VIEWER].map(|which| shared.attach(which, None).unwrap());
    shared.close(VIEWER).await;
    drop(first);
    tokio::time::sleep(RETURN_TIMEOUT).await;
    assert_eq!(shared.refusal().await, Some(Code::DataLoss));
}

#[tokio::test(start_paused = true)]
async fn the_input_stays_open_for_the_starters_successor_whatever_a_viewer_asked_before() {
    for viewer_stays in [false, true] {
        let shared = Shared::new();
        let [first, viewer] = [starter(), VIEWER].map(|which| shared.attach(which, None).unwrap());
        shared.close(VIEWER).await;
        let _viewer = viewer_stays.then_some(viewer);
        drop(first);
        let _successor = shared.attach(VIEWER, Some(0)).unwrap();
        tokio::time::sleep(2 * RETURN_TIMEOUT).await;
        assert_eq!(shared.refusal().await, None, "{viewer_stays}");
    }
}

#[tokio::test(start_paused = true)]
async fn but_it_ends_for_a_client_that_has_fed_the_command_and_is_still_there() {
    let shared = Shared::new();
    let [first, _feeder] = [starter(), VIEWER].map(|which| shared.attach(which, None).unwrap());
    drop(first);
    let place = |offset| Some(Place { client: 1, offset });
    let line = backlog::Kept::Memory(b"line".to_vec().into(), None);
    shared.command.input.write(&line, place(0)).await.unwrap();
    shared.commands.close_input(Select { process: VIEWER, place: place(4) }).await.unwrap();
    let _successor = shared.attach(VIEWER, Some(0)).unwrap();
    assert_eq!(shared.refusal().await, Some(Code::DataLoss));
}

#[tokio::test(start_paused = true)]
async fn the_input_ends_at_once_for_the_starter_or_if_that_has_left_or_is_replaced() {
    let [own, left, replaced] = [(); 3].map(|()| Shared::new());
    let _attached = [&own, &left].map(|it| it.attach(starter(), None).unwrap());
    own.close(starter()).await;
    assert_eq!(own.refusal().await, Some(Code::FailedPrecondition));
    left.acknowledge(starter(), 0, true);
    drop(replaced.attach(starter(), None).unwrap());
    let _next = replaced.attach(VIEWER, Some(0)).unwrap();
    for shared in [&left, &replaced] {
        shared.close(VIEWER).await;
        assert_eq!(shared.refusal().await, Some(Code::DataLoss));
    }
}

#[tokio::test(start_paused = true)]
async fn the_starter_is_told_of_no_success_if_an_sdk_has_closed_the_input_before_it() {
    for is_starter_first in [false, true] {
        let shared = Shared::new();
        let streams = [starter(), VIEWER].map(|which| shared.attach(which, None).unwrap());
        if is_starter_first {
            shared.close(starter()).await;
        }
        shared.commands.close_input(Select { process: VIEWER, place: None }).await.unwrap();
        shared.command.output_log.finish(end_of(Ok(ExitStatus::default())));
        let succeeded = join_all(streams.map(|it| it.all(async |event| event.is_ok()))).await;
        assert_eq!(succeeded, [is_starter_first, true]);
    }
}

#[tokio::test(start_paused = true)]
async fn output_is_kept_for_the_starter_whatever_a_viewer_has_said() {
    let shared = Shared::new();
    let first = shared.attach(starter(), None).unwrap();
    drop(shared.attach(VIEWER, Some(0)).unwrap());
    assert!(!shared.flood());
    shared.acknowledge(VIEWER, u64::MAX, true);
    drop(first);
    assert!(!shared.flood());
    drop(shared.attach(starter(), Some(0)).unwrap());
    let began = tokio::time::Instant::now();
    shared.command.output_log.write(Output::Stdout, b".").await;
    assert_eq!(began.elapsed(), RETURN_TIMEOUT);
}

#[tokio::test(start_paused = true)]
async fn output_is_kept_for_a_viewer_though_another_has_left_earlier() {
    let shared = Shared::new();
    let first = shared.attach(VIEWER, None).unwrap();
    drop(shared.attach(VIEWER, None).unwrap());
    shared.acknowledge(VIEWER, 0, true);
    tokio::time::sleep(DELIVERY_TIME).await;
    drop(first);
    assert!(!shared.flood());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "is not kept")]
async fn known_bug_output_is_kept_for_a_viewer_that_is_behind_another() {
    let shared = Shared::new();
    let slow = shared.attach(VIEWER, None).unwrap();
    shared.flood();
    shared.acknowledge(VIEWER, u64::MAX, false);
    drop(slow);
    drop(shared.attach(VIEWER, Some(0)).unwrap());
}

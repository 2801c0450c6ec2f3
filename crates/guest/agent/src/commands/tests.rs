use futures::FutureExt;
use futures::stream::BoxStream;
use serde_json::{Value, json};
use tokio::task::unconstrained;

use super::*;
use crate::protocol::Blob;
use crate::protocol::process::Output;
use crate::tuning::{
    CLIENT_BUFFER_BYTES, DELIVERY_TIME, MAX_ABSENT_CLIENTS, MAX_OUTPUT_BYTES, PIPE_READ_BYTES,
    RETURN_TIMEOUT,
};

/// Adds a command that has no process.
fn add(commands: &Commands, pid: u32) -> Arc<Command> {
    add_with_input(commands, pid, None)
}

fn add_with_input(commands: &Commands, pid: u32, input: Option<Pipe>) -> Arc<Command> {
    let config = serde_json::from_str(r#"{"cmd": "true"}"#).unwrap();
    let listed = Listed { config, pid, tag: Some(pid.to_string()) };
    let command = Arc::new(Command {
        pid,
        started: SystemTime::now(),
        description: Description::new(&commands.room, &listed),
        tag: listed.tag,
        has_key: false,
        is_detached: false,
        output_log: OutputLog::new(&commands.room),
        remarks: Channel::Stderr,
        input: Inlet::new(input),
        terminal: None.into(),
        exited: CancellationToken::new(),
        cgroup: None,
        input_inode: None,
        due: None,
        deadlines: Deadlines::default(),
        killed: CancellationToken::new(),
        broken: Default::default(),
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
        let mut reader = log.read(None, Reading::Acknowledged, &Connection::default()).unwrap();
        reader.serve(Arrival {
            name: Name::ByTag,
            is_starter: true,
            has_input: true,
            replaces: None,
        });
        log.finish(end_of(Ok(ExitStatus::default())));
        if hears {
            unconstrained(reader.next()).now_or_never().unwrap().unwrap();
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
    let mut reader = log.read(None, Reading::Silent, &Connection::default()).unwrap();
    log.write(Channel::Stdout, vec![0; bytes]).await;
    log.finish(end_of(Ok(ExitStatus::default())));
    while is_sent && !matches!(reader.next().await, Ok(Event::End(_))) {}
    tokio::time::sleep(DELIVERY_TIME / 100).await;
}

#[tokio::test(start_paused = true)]
async fn an_end_that_was_sent_behind_much_output_is_sent_again() {
    let commands = Commands::default();
    let attach = async |pid: u32| {
        let message = serde_json::from_value(serde_json::json!({"process": {"pid": pid}}));
        commands.attach(message.unwrap(), &Connection::default(), None).await
    };
    end_after(&add(&commands, 1), 10, true).await;
    end_after(&add(&commands, 2), 2 * CLIENT_BUFFER_BYTES, true).await;
    tokio::time::sleep(10 * DELIVERY_TIME).await;
    assert!(attach(1).await.is_err());
    let events: Vec<_> = attach(2).await.unwrap().map(|it| it.unwrap().event).collect().await;
    let [Event::Start { offset: 0, .. }, data @ .., Event::End(_)] = &events[..] else { panic!() };
    let length = |event: &Event| match event {
        Event::Data(Output::Stdout(Blob(bytes))) => bytes.len(),
        other => panic!("{other:?}"),
    };
    assert_eq!(data.iter().map(length).sum::<usize>(), 2 * CLIENT_BUFFER_BYTES);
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

/// L3460.
#[tokio::test(start_paused = true)]
async fn results_that_were_sent_while_no_call_came_are_kept_until_their_readers_could_come_back() {
    let (commands, count) = (Commands::default(), 4 * MAX_ENDED);
    let all = Vec::from_iter((0..count as u32).map(|pid| add(&commands, pid)));
    commands.make_room().unwrap();
    tokio::time::sleep(DELIVERY_TIME).await;
    for command in all {
        end_after(&command, 10, true).await;
    }
    tokio::time::sleep(10 * RETURN_TIMEOUT).await;
    for kept in [count; 6].into_iter().chain([MAX_ENDED]) {
        commands.make_room().unwrap();
        assert_eq!(commands.known.lock().len(), kept);
        tokio::time::sleep(RETURN_TIMEOUT / 6).await;
    }
}

/// One command, and the calls that `roost exec` makes on it.
struct Shared {
    commands: Commands,
    command: Arc<Command>,
    /// Whether the clients give their names, which those of an earlier release do not.
    are_named: bool,
    _input: io::PipeReader,
}

/// The clients. Only the first names the command by its tag.
const STARTER: u64 = 0;
const VIEWER: u64 = 1;
const OTHER: u64 = 2;

type Events = BoxStream<'static, Result<EventMessage, RpcError>>;

fn which(client: u64) -> Which {
    if client == STARTER { Which::Tag("1".into()) } else { Which::Pid(1) }
}

impl Shared {
    fn new(are_named: bool) -> Self {
        let (commands, (_input, ours)) = (Commands::default(), io::pipe().unwrap());
        let command = add_with_input(&commands, 1, Some(Pipe::new(ours).unwrap()));
        let own = command.clone();
        tokio::spawn(async move { own.close_input_when_over().await });
        Self { commands, command, are_named, _input }
    }

    fn of_both_kinds() -> [Self; 2] {
        [false, true].map(Self::new)
    }

    fn name(&self, client: u64) -> Option<u64> {
        self.are_named.then_some(client)
    }

    /// Attaches, with more fields in the message.
    fn attach_with(&self, client: u64, mut message: Value) -> Result<Events, RpcError> {
        message["process"] = json!(which(client));
        message["reading"] = json!(Reading::Acknowledged);
        message["client"] = json!(self.name(client));
        let (attach, connection) =
            (serde_json::from_value(message).unwrap(), Connection::default());
        let attaching = unconstrained(self.commands.attach(attach, &connection, None));
        attaching.now_or_never().unwrap().map(StreamExt::boxed)
    }

    /// The starter always has input.
    fn attach(&self, client: u64) -> Events {
        self.attach_with(client, json!({"has_input": client == STARTER})).unwrap()
    }

    fn attach_to_feed(&self, client: u64) -> Events {
        self.attach_with(client, json!({"has_input": true})).unwrap()
    }

    /// Attaches as after a broken stream.
    fn come_back(&self, client: u64) -> Result<Events, RpcError> {
        self.attach_with(client, json!({"offset": 0, "input": Place { client, offset: 0 }}))
    }

    fn acknowledge(&self, client: u64, offset: u64, is_leaving: bool) {
        let (process, client) = (which(client), self.name(client));
        self.commands
            .acknowledge(Acknowledge {
                process,
                offset,
                is_leaving,
                are_broken: [false; 2],
                client,
            })
            .unwrap();
    }

    /// Writes more than is kept, and says whether the command could go on.
    fn flood(&self) -> bool {
        let write = || self.command.output_log.write(Channel::Stdout, vec![0; PIPE_READ_BYTES]);
        let mut writes = 0..2 * MAX_OUTPUT_BYTES / PIPE_READ_BYTES;
        writes.all(|_| unconstrained(write()).now_or_never().is_some())
    }

    async fn feed(&self, client: u64, bytes: &[u8]) -> Result<Empty, RpcError> {
        let (input, place) = (Room::default().spool(), Some(Place { client, offset: 0 }));
        input.push(bytes);
        self.commands.feed(&which(client), place, &input).await
    }

    async fn close(&self, client: u64) {
        let (process, place) = (which(client), Some(Place { client, offset: 0 }));
        self.commands.close_input(Select { process, place }).await.unwrap();
    }

    /// How the first input of another client would be refused, a moment from now.
    async fn refusal(&self) -> Option<Code> {
        tokio::time::sleep(SHORT_PAUSE).await;
        let (nothing, place) = (Room::default().spool(), Some(Place { client: 9, offset: 0 }));
        self.command.input.write(&nothing, place).await.err().map(|error| error.code)
    }

    /// Has the command succeed, and says which of the streams tell so.
    async fn succeed<const N: usize>(&self, streams: [Events; N]) -> Vec<bool> {
        self.command.output_log.finish(end_of(Ok(ExitStatus::default())));
        join_all(streams.map(|it| it.all(async |event| event.is_ok()))).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_viewer_ends_the_input_only_once_the_starter_has_gone_and_that_is_told() {
    for shared in Shared::of_both_kinds() {
        let [first, _viewer] = [STARTER, VIEWER].map(|client| shared.attach(client));
        shared.close(VIEWER).await;
        tokio::time::sleep(2 * RETURN_TIMEOUT).await;
        drop(first);
        assert_eq!(shared.refusal().await, None);
        let second = shared.come_back(STARTER).unwrap();
        tokio::time::sleep(2 * RETURN_TIMEOUT).await;
        assert_eq!(shared.refusal().await, None);
        drop(second);
        tokio::time::sleep(RETURN_TIMEOUT).await;
        assert_eq!(shared.refusal().await, Some(Code::DataLoss));
        assert_eq!(shared.succeed([shared.come_back(STARTER).unwrap()]).await, [false]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_viewer_that_has_gone_ends_the_input_only_if_it_comes_back_and_asks_again() {
    for shared in Shared::of_both_kinds() {
        let [first, viewer] = [STARTER, VIEWER].map(|client| shared.attach(client));
        shared.close(VIEWER).await;
        drop((viewer, first));
        let _another = shared.attach(OTHER);
        tokio::time::sleep(2 * RETURN_TIMEOUT).await;
        assert_eq!(shared.refusal().await, None);
        let [first, _viewer] = [STARTER, VIEWER].map(|client| shared.come_back(client).unwrap());
        shared.close(VIEWER).await;
        drop(first);
        tokio::time::sleep(RETURN_TIMEOUT).await;
        assert_eq!(shared.refusal().await, Some(Code::DataLoss));
    }
}

#[tokio::test(start_paused = true)]
async fn the_input_stays_open_for_the_starters_successor_whatever_a_viewer_asked_before() {
    let (advised, piped) =
        (json!({"offset": 0, "replaces": STARTER}), json!({"offset": 0, "has_input": true}));
    let unnamed = json!({"offset": 0});
    for (are_named, message) in [(true, advised), (true, piped), (false, unnamed)] {
        for viewer_stays in [false, true] {
            let shared = Shared::new(are_named);
            let [first, viewer] = [STARTER, VIEWER].map(|client| shared.attach(client));
            shared.close(VIEWER).await;
            let _viewer = viewer_stays.then_some(viewer);
            drop(first);
            let _successor = shared.attach_with(OTHER, message.clone()).unwrap();
            tokio::time::sleep(2 * RETURN_TIMEOUT).await;
            assert_eq!(shared.refusal().await, None, "{message}, {viewer_stays}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_input_ends_for_a_client_that_has_fed_the_command_though_another_replaces_the_starter()
{
    for shared in Shared::of_both_kinds() {
        let [first, _feeder] = [STARTER, VIEWER].map(|client| shared.attach(client));
        drop(first);
        shared.feed(VIEWER, b"line").await.unwrap();
        let place = Some(Place { client: VIEWER, offset: 4 });
        shared.commands.close_input(Select { process: which(VIEWER), place }).await.unwrap();
        let _successor = shared.attach_with(OTHER, json!({"offset": 0})).unwrap();
        assert_eq!(shared.refusal().await, Some(Code::DataLoss));
    }
}

#[tokio::test(start_paused = true)]
async fn the_input_ends_at_once_for_the_starter_or_if_that_has_left_or_is_replaced() {
    for are_named in [false, true] {
        let [own, left, replaced] = [are_named; 3].map(Shared::new);
        let _attached = [&own, &left].map(|it| it.attach(STARTER));
        own.close(STARTER).await;
        assert_eq!(own.refusal().await, Some(Code::FailedPrecondition));
        left.acknowledge(STARTER, 0, true);
        drop(replaced.attach(STARTER));
        let _next = replaced.attach_with(VIEWER, json!({"offset": 0})).unwrap();
        for shared in [&left, &replaced] {
            shared.close(VIEWER).await;
            assert_eq!(shared.refusal().await, Some(Code::DataLoss));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_input_ends_with_its_last_writer_whichever_that_is() {
    for order in [[STARTER, VIEWER, OTHER], [OTHER, VIEWER, STARTER]] {
        let shared = Shared::new(true);
        let streams = [shared.attach(STARTER), shared.attach_to_feed(VIEWER), shared.attach(OTHER)];
        // A client that types becomes a writer with its first byte.
        shared.feed(OTHER, b"typed").await.unwrap();
        for client in order {
            assert_eq!(shared.refusal().await, None);
            shared.close(client).await;
        }
        assert!(shared.refusal().await.is_some());
        assert_eq!(shared.succeed(streams).await, [true; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_is_killed_holds_the_input_open_only_while_it_is_expected_back() {
    let shared = Shared::new(true);
    drop((shared.attach(STARTER), shared.attach_to_feed(VIEWER)));
    shared.close(STARTER).await;
    assert_eq!(shared.refusal().await, None);
    tokio::time::sleep(RETURN_TIMEOUT).await;
    assert!(shared.refusal().await.is_some());
}

#[tokio::test(start_paused = true)]
async fn no_writer_is_told_of_a_success_if_an_sdk_has_closed_the_input_before_it() {
    for (are_named, writer) in [(false, STARTER), (true, STARTER), (true, OTHER)] {
        for is_writer_first in [false, true] {
            let shared = Shared::new(are_named);
            let [first, viewer] = [shared.attach_to_feed(writer), shared.attach(VIEWER)];
            if is_writer_first {
                shared.close(writer).await;
            }
            let by_sdk = Select { process: Which::Pid(1), place: None };
            shared.commands.close_input(by_sdk).await.unwrap();
            let streams = [first, viewer, shared.attach_to_feed(7)];
            assert_eq!(shared.succeed(streams).await, [is_writer_first, true, true]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn output_is_kept_for_the_starter_whatever_a_viewer_has_said() {
    for shared in Shared::of_both_kinds() {
        let first = shared.attach(STARTER);
        drop(shared.attach_with(VIEWER, json!({"offset": 0})));
        assert!(!shared.flood());
        shared.acknowledge(VIEWER, u64::MAX, true);
        drop(first);
        assert!(!shared.flood());
        drop(shared.come_back(STARTER).unwrap());
        let began = tokio::time::Instant::now();
        shared.command.output_log.write(Channel::Stdout, b".".into()).await;
        assert_eq!(began.elapsed(), RETURN_TIMEOUT);
    }
}

#[tokio::test(start_paused = true)]
async fn output_is_kept_for_a_viewer_though_another_has_left() {
    for (are_named, pause) in [(true, SHORT_PAUSE), (true, DELIVERY_TIME), (false, DELIVERY_TIME)] {
        let shared = Shared::new(are_named);
        let first = shared.attach(VIEWER);
        drop(shared.attach(OTHER));
        shared.acknowledge(OTHER, 0, true);
        tokio::time::sleep(pause).await;
        drop(first);
        assert!(!shared.flood());
    }
}

#[tokio::test(start_paused = true)]
async fn a_viewer_that_says_it_is_leaving_is_not_waited_for_whether_its_stream_ends_before_or_after()
 {
    for ends_before in [false, true] {
        for shared in Shared::of_both_kinds() {
            let stream = (!ends_before).then_some(shared.attach(VIEWER));
            shared.acknowledge(VIEWER, 0, true);
            drop(stream);
            assert!(shared.flood());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn output_is_kept_for_a_viewer_that_is_behind_another() {
    let shared = Shared::new(true);
    let slow = shared.attach(VIEWER);
    drop(shared.attach(OTHER));
    shared.flood();
    shared.acknowledge(OTHER, u64::MAX, false);
    drop(slow);
    drop(shared.come_back(VIEWER).unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_successor_takes_the_place_of_the_client_that_it_names_and_of_no_other() {
    let shared = Shared::new(true);
    drop((shared.attach(STARTER), shared.attach(VIEWER)));
    for (replaces, is_free) in [(VIEWER, false), (STARTER, true)] {
        let offset = shared.command.output_log.read(None, Reading::Silent, &Connection::default());
        let message = json!({"offset": offset.unwrap().offset, "replaces": replaces});
        drop(shared.attach_with(OTHER, message).unwrap());
        shared.acknowledge(OTHER, 0, true);
        assert_eq!(shared.flood(), is_free);
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_forgets_the_clients_that_have_been_away_longest_but_not_its_starter() {
    for (first, is_kept) in [(STARTER, true), (VIEWER, false)] {
        let shared = Shared::new(true);
        drop(shared.attach(first));
        let others = OTHER..OTHER + MAX_ABSENT_CLIENTS as u64;
        for client in others.clone() {
            tokio::time::sleep(SHORT_PAUSE).await;
            drop(shared.attach(client));
        }
        others.for_each(|client| shared.acknowledge(client, 0, true));
        assert_eq!(shared.flood(), !is_kept);
    }
}

/// L3284.
#[tokio::test(start_paused = true)]
async fn a_reader_that_is_away_is_not_forgotten_for_those_that_have_left() {
    let shared = Shared::new(true);
    drop(shared.attach(VIEWER));
    for client in OTHER..OTHER + 2 * MAX_ABSENT_CLIENTS as u64 {
        tokio::time::sleep(SHORT_PAUSE).await;
        drop(shared.attach(client));
        shared.acknowledge(client, 0, true);
    }
    assert!(!shared.flood());
}

/// L3283.
#[tokio::test(start_paused = true)]
async fn no_reader_of_the_api_takes_the_starters_place() {
    let shared = Shared::new(true);
    drop(shared.attach(STARTER));
    drop(shared.attach_with(VIEWER, json!(Attach::at(which(VIEWER), 0, Some(VIEWER)))).unwrap());
    shared.acknowledge(VIEWER, 0, true);
    assert!(!shared.flood());
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_not_waited_for_and_says_nothing_of_what_has_arrived() {
    let shared = Shared::new(true);
    let log = &shared.command.output_log;
    log.write(Channel::Stdout, b"unread".into()).await;
    let poll = || drop(shared.attach_with(POLLER, json!({"offset": 6})).unwrap());
    poll();
    shared.acknowledge(POLLER, 6, true);
    assert_eq!(log.read(None, Reading::Silent, &Connection::default()).unwrap().offset, 0);
    poll();
    assert!(shared.flood());
}

/// L3280.
#[tokio::test(start_paused = true)]
async fn an_attach_frees_nothing_that_its_reader_has_yet_to_acknowledge() {
    let shared = Shared::new(true);
    drop(shared.attach(VIEWER));
    assert!(!shared.flood());
    drop(shared.attach_with(VIEWER, json!({"offset": MAX_OUTPUT_BYTES})).unwrap());
    assert!(!shared.flood());
    drop(shared.come_back(VIEWER).unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_stream_has_broken_is_waited_for_while_it_acknowledges_what_was_on_its_way()
{
    let shared = Shared::new(true);
    drop(shared.attach(VIEWER));
    assert!(!shared.flood());
    for offset in 1..=3 {
        tokio::time::sleep(RETURN_TIMEOUT * 2 / 3).await;
        shared.acknowledge(VIEWER, offset, false);
    }
    assert!(!shared.flood());
    tokio::time::sleep(RETURN_TIMEOUT).await;
    assert!(shared.flood());
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_not_given_another_command_that_has_its_tag() {
    let (commands, connection) = (Commands::default(), Connection::default());
    let once = crate::protocol::process::Once { key: 7, fingerprint: 8, life: None };
    add(&commands, 1);
    commands.keys.lock().insert(once, 2);
    let start = Start { tag: Some("1".into()), once: Some(once), ..Start::default() };
    let (name, groups, home, shell) = Default::default();
    let user = User { name, uid: 0, gid: 0, groups, home, shell };
    let repeat = commands.start_once(start, &user, &Pairs::new(), &connection, None).await;
    assert_eq!(repeat.err().map(|it| it.code), Some(Code::AlreadyExists));
}

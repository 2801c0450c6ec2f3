use futures::FutureExt;

use super::*;
use crate::tuning::{CLIENT_BUFFER_BYTES, DELIVERY_TIME, RETURN_TIMEOUT};

/// Adds a command that has no process.
fn add(commands: &Commands, pid: u32) -> Arc<Command> {
    let config = serde_json::from_str(r#"{"cmd": "true"}"#).unwrap();
    let command = Arc::new(Command {
        listed: Listed { config, pid, tag: None },
        output_log: OutputLog::new(),
        budget: commands.budget.clone(),
        remarks: Output::Stderr,
        input: Inlet::new(None),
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

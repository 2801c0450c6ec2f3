use futures::FutureExt;

use super::*;
use crate::tuning::RETURN_TIMEOUT;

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

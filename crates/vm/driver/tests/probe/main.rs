//! The probe driver, with real guest processes over real spaces.

mod client;
mod disks;
mod life;
mod memory;
mod rig;
mod web;

use std::process::ExitCode;
use std::time::Duration;

use libtest_mimic::{Arguments, Trial};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Only there to turn a hang into a failure.
const TEST_LIMIT: Duration = Duration::from_secs(180);

fn block_on(test: impl Future<Output = ()>) {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).enable_all().build().expect("a runtime");
    runtime.block_on(async { tokio::time::timeout(TEST_LIMIT, test).await }).expect("a hang");
}

macro_rules! trials {
    ($($test:path,)*) => {
        vec![$(Trial::test(stringify!($test), || {
            block_on($test());
            Ok(())
        })),*]
    };
}

fn main() -> ExitCode {
    if std::env::var_os(life::BE_A_HOST).is_some() {
        block_on(life::be_a_host());
        return ExitCode::SUCCESS;
    }
    // Every test holds its own runtime and driver, and some hold hundreds of guests or connections.
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).expect("a limit");
    let trials = trials![
        disks::a_failed_disk_ends_the_guest,
        disks::large_transfers_arrive_whole_and_in_order,
        disks::volume_answers_wait_for_a_sync_that_writers_share,
        disks::a_capture_waits_for_the_sync_and_a_kill_does_not,
        life::a_guest_killed_from_outside_is_noticed_and_never_captured,
        life::a_guest_outlives_the_thread_and_the_driver_that_started_it,
        life::a_guest_that_dies_during_a_capture_never_yields_half_of_one,
        life::a_stopped_guest_can_be_killed_or_captured_later,
        life::an_unprivileged_host_runs_guests_that_inherit_nothing_and_die_with_it,
        life::a_kernel_that_refuses_is_reported_at_once,
        life::dropped_starts_and_guests_leave_no_process,
        life::pooled_guests_run_one_machine_each_and_are_replaced_when_taken_or_killed,
        life::the_zygote_is_replaced_when_killed_or_stopped,
        life::what_cannot_be_run_is_refused,
        memory::a_bucket_outage_stalls_a_guest_and_no_more,
        memory::a_capture_holds_exactly_the_written_pages,
        memory::a_capture_leaves_out_what_was_copied_ahead_and_not_written_since,
        memory::a_cold_sweep_is_fetched_in_few_reads,
        memory::a_fork_inherits_memory_but_not_the_name,
        memory::a_herd_of_wakes_all_find_their_pages,
        memory::a_lost_page_ends_the_guest_and_never_reads_as_zeros,
        memory::a_lost_working_set_never_reads_as_what_its_file_held_before,
        memory::a_sweep_of_a_large_memory_survives_a_sleep,
        memory::many_sleeps_match_a_model,
        memory::the_working_set_follows_what_the_guest_reads,
        web::bad_requests_do_nothing_and_keep_the_connection,
        web::chunked_expecting_and_pipelined_requests_are_served,
        web::many_connections_are_served_and_a_slow_one_delays_nobody,
        web::websockets_echo,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

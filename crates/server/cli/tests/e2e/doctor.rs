//! `roost doctor`.

use std::net::UdpSocket;

use crate::harness::processes::roost;
use crate::harness::*;

/// Whether it passed, and what it printed, when given a lab's bucket and these flags.
pub async fn examine(lab: &Lab, flags: &str) -> (bool, String) {
    let spec = lab.spec();
    let BucketSpec::Outside { url, endpoint } = &spec.bucket else { panic!("a lab has a tap") };
    let mut command = roost(lab.dir(), &format!("doctor --bucket {url} {flags}"));
    command.envs([
        ("ROOST_BUCKET_ENDPOINT", endpoint),
        ("ROOST_TOKEN", &spec.token),
        ("ROOST_CLUSTER_KEY", &spec.cluster_key),
        ("AWS_ACCESS_KEY_ID", &spec.access_key_id),
        ("AWS_SECRET_ACCESS_KEY", &spec.secret_access_key),
    ]);
    let output = tokio::time::timeout(TEST_TIMEOUT, command.output()).await.unwrap().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    for secret in [&spec.token, &spec.cluster_key, &spec.secret_access_key] {
        assert!(!report.contains(secret));
    }
    (output.status.success(), report)
}

/// The mark of a check, and all that is said of it.
pub fn finding<'a>(report: &'a str, subject: &str) -> (&'a str, String) {
    let mut lines = report.lines().skip_while(|line| !line[6..].starts_with(subject));
    let first = lines.next().unwrap_or_else(|| panic!("no {subject} in\n{report}"));
    let fix = lines.next().filter(|line| line.trim().starts_with("fix: "));
    (first[..4].trim(), [first, fix.unwrap_or_default()].concat())
}

#[tokio::test]
async fn it_passes_where_a_host_runs_and_leaves_nothing_behind() {
    let lab = Lab::start(1).await;
    let flags = "--listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 --cache new/cache --cache-mib 1";
    let (passed, report) = examine(&lab, flags).await;
    assert!(passed, "{report}");
    for subject in ["kernel", "port", "peer port", "cache", "secrets"] {
        assert_eq!(finding(&report, subject).0, "ok", "{report}");
    }
    assert!(finding(&report, "bucket").1.contains("write"), "{report}");
    assert_eq!(lab.objects("selftest/").await, []);
    assert!(!lab.dir().join("new").exists());
}

#[tokio::test]
async fn it_reports_everything_that_is_wrong_at_once_with_what_to_do() {
    let lab = Lab::start(1).await;
    let taken = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (listen, peer_listen) = (lab.client(0).addr(), taken.local_addr().unwrap());
    std::fs::write(lab.dir().join("file"), "").unwrap();
    lab.tap.set(Mode::Careless);
    let flags = format!(
        "--listen {listen} --peer-listen {peer_listen} --cache file/cache --tls-cert file --tls-key file"
    );
    let (passed, report) = examine(&lab, &flags).await;
    assert!(!passed, "{report}");
    // There is no PATH to find it on.
    assert!(finding(&report, "QEMU").1.contains("fix: install QEMU"), "{report}");
    for (subject, advice) in [
        ("port", "choose another port"),
        ("peer port", "choose another port"),
        ("HTTPS", "PEM"),
        ("cache", "a folder of its own"),
        ("bucket", "Use a store with atomic If-Match"),
    ] {
        let (mark, said) = finding(&report, subject);
        assert!(mark == "FAIL" && said.contains(advice), "{report}");
    }
}

#[tokio::test]
async fn it_fails_a_host_that_is_held_below_the_fleets_format() {
    let lab = Lab::start(1).await;
    let (passed, report) = examine(&lab, "--max-format 7").await;
    assert!(!passed && finding(&report, "bucket").1.contains("format"), "{report}");
}

#[tokio::test]
async fn it_fails_whatever_else_in_the_environment_would_stop_a_host() {
    let lab = Lab::start(0).await;
    let free =
        std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    std::os::unix::fs::symlink("unmounted/cache", lab.dir().join("link")).unwrap();
    for (subject, variables) in [
        ("settings", &[("ROOST_DOMAIN", "*.example.com")][..]),
        ("settings", &[("ROOST_RIDE_OUT_S", "60")]),
        ("peer port", &[("ROOST_LISTEN", &free), ("ROOST_PEER_LISTEN", &free)]),
        ("cache", &[("ROOST_CACHE", "link")]),
    ] {
        let output =
            roost(lab.dir(), "doctor").envs(variables.iter().copied()).output().await.unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        assert!(!output.status.success(), "{variables:?} passed:\n{report}");
        assert_eq!(finding(&report, subject).0, "FAIL", "{report}");
    }
}

#[tokio::test]
async fn it_fails_a_bucket_whose_fleet_record_or_leases_cannot_be_read() {
    for prefix in ["fleet.json", "leases/"] {
        let lab = Lab::start(0).await;
        lab.tap.set(Mode::Unreadable(prefix));
        let (passed, report) = examine(&lab, "").await;
        let (mark, said) = finding(&report, "bucket");
        assert!(!passed && mark == "FAIL" && said.contains(prefix), "{report}");
    }
}

#[tokio::test]
async fn it_fails_a_bucket_whose_leases_can_only_be_listed() {
    let lab = Lab::start(0).await;
    lab.tap.set(Mode::OnlyListable("leases/"));
    let (passed, report) = examine(&lab, "").await;
    let (mark, said) = finding(&report, "bucket");
    assert!(!passed && mark == "FAIL" && said.contains("leases/"), "{report}");
}

#[tokio::test]
async fn it_fails_a_bucket_whose_fleet_record_or_leases_cannot_be_written() {
    for prefix in ["fleet.json", "leases/"] {
        let lab = Lab::start(0).await;
        lab.tap.set(Mode::Unwritable(prefix));
        let (passed, report) = examine(&lab, "").await;
        let (mark, said) = finding(&report, "bucket");
        assert!(!passed && mark == "FAIL" && said.contains(prefix), "{report}");
    }
}

#[tokio::test]
async fn it_names_the_permission_if_only_deletes_are_denied() {
    let lab = Lab::start(0).await;
    lab.tap.set(Mode::Undeletable);
    let report = crate::backups::on_bucket(&lab, "doctor").output().await.unwrap().stdout;
    assert!(
        String::from_utf8_lossy(&report).contains("s3:DeleteObject"),
        "{}",
        report.escape_ascii()
    );
}

/// The addresses exist only in a network namespace of each command's own, and nothing is sent.
#[tokio::test]
async fn neither_it_nor_a_host_accepts_plain_http_from_other_computers_unless_told() {
    let scratch = tempfile::tempdir().unwrap();
    for (own, flags, is_refused) in [
        ("11.0.0.1", "--listen 0.0.0.0:80", true),
        ("11.0.0.1", "--listen 11.0.0.1:80", true),
        ("2600::1", "--listen [::]:80", true),
        ("11.0.0.1", "--listen 0.0.0.0:80 --encrypted-elsewhere", false),
        ("11.0.0.1", "--listen 127.0.0.1:80", false),
        ("10.0.0.1", "--listen 0.0.0.0:80", true),
        ("10.0.0.1", "--listen 10.0.0.1:80", true),
    ] {
        let run = async |words: &str| {
            let script = format!(
                r#"set -f; ip link set lo up && ip address add {own} dev lo && exec "$0" {words} {flags}"#
            );
            let mut command = tokio::process::Command::new("unshare");
            command.args(["--map-root-user", "--net", "sh", "-c", &script, ROOST]).env_clear();
            command.env("PATH", std::env::var_os("PATH").unwrap()).current_dir(&scratch);
            command.output().await.unwrap()
        };
        // A host that gets past this check stops at the next.
        let host = run("host --name a --peer-listen 127.0.0.1:1 --bucket s3://b --cache c").await;
        let complaint = String::from_utf8(host.stderr).unwrap();
        let expected =
            if is_refused { "tokens in the clear" } else { "ROOST_CLUSTER_KEY is not set" };
        assert!(!host.status.success() && complaint.contains(expected), "{flags}: {complaint}");
        let report = String::from_utf8(run("doctor").await.stdout).unwrap();
        assert_eq!(finding(&report, "HTTPS").0, if is_refused { "FAIL" } else { "ok" }, "{report}");
    }
}

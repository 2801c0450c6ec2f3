//! Wherever a stream is cut, and from whichever side, both its ends have every byte or an error.
//!
//! Each test is one cut. `cuts/table.py` has the kinds of stream, the points and the rule.

use std::fs;
use std::process::Stdio;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Command;

use super::internet::{Internet, is_inside_namespaces};
use super::*;
use crate::vault::create;

const TABLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/linux/cuts/table.py");

async fn cut_every_stream(cut: &str, side: &str) {
    if !is_inside_namespaces().await {
        return;
    }
    let internet = Internet::without_https().await;
    let lab = internet.fleet(2).await;
    lab.create_linux("vole", "--outbound").await;
    lab.client(0).call(&create("key", "telltale")).await.unwrap();
    lab.client(0).call(&headers::set_headers("vole")).await.unwrap();
    lab.client(0).wake("vole").await.unwrap();
    let owner = lab.owner("vole").await;
    let entry = lab.besides(owner);
    let survivor = if cut == "entry-crash" { lab.client(owner) } else { lab.besides(owner) };

    let mut table = Command::new(format!("{}/venv/bin/python", e2b::TOOLS));
    table.args(["-B", TABLE, ROOST, cut, side]).args(internet.whereabouts());
    table.env("ROOST_URL", format!("http://{}", entry.addr()));
    table.env("SURVIVOR_URL", format!("http://{}", survivor.addr()));
    table.env("ROOST_TOKEN", &lab.spec().token).current_dir(lab.dir());
    let said = lab.dir().join("table.log");
    table.stderr(fs::File::create(&said).unwrap());
    let mut table = table.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    if table.stdout.as_mut().unwrap().read_u8().await.is_ok() {
        match cut {
            "suspend" => drop(retried(async || entry.suspend("vole").await).await),
            "drain" => {
                succeeds(&mut lab.cli(&format!("drain {}", lab.name(owner)))).await;
                until_moved(&entry, "vole", &lab.name(owner)).await;
            }
            "crash" => {
                // The guest's ends outlive the crash only in saved memory.
                succeeds(&mut lab.cli("checkpoint create vole")).await;
                lab.destroy_owner("vole").await;
            }
            "entry-crash" => lab.cut_power(1 - owner).await,
            _ => assert_eq!(cut, "nothing"),
        }
        table.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
    }
    let (status, said) = (table.wait().await.unwrap(), fs::read_to_string(said).unwrap());
    // A report shows only how a failure begins, and the table's verdict comes last.
    let lines = Vec::from_iter(said.lines());
    let (earlier, verdict) = lines.split_at(lines.len().saturating_sub(20));
    assert!(status.success(), "{}\nand before that:\n{}", verdict.join("\n"), earlier.join("\n"));
}

#[tokio::test]
async fn every_stream_that_is_not_cut_arrives_whole() {
    cut_every_stream("nothing", "fleet").await;
}

#[tokio::test]
async fn both_ends_of_every_stream_have_all_or_an_error_after_a_close_outside() {
    cut_every_stream("close", "outside").await;
}

#[tokio::test]
async fn both_ends_of_every_stream_have_all_or_an_error_after_a_close_in_the_guest() {
    cut_every_stream("close", "inside").await;
}

#[tokio::test]
async fn both_ends_of_every_stream_have_all_or_an_error_after_a_reset_outside() {
    cut_every_stream("reset", "outside").await;
}

#[tokio::test]
async fn both_ends_of_every_stream_have_all_or_an_error_after_a_reset_in_the_guest() {
    cut_every_stream("reset", "inside").await;
}

#[tokio::test]
async fn both_ends_of_every_stream_have_all_or_an_error_after_a_suspend() {
    cut_every_stream("suspend", "fleet").await;
}

#[tokio::test]
async fn both_ends_of_every_stream_have_all_or_an_error_after_a_drain() {
    cut_every_stream("drain", "fleet").await;
}

#[tokio::test]
async fn both_ends_of_every_stream_have_all_or_an_error_after_a_crash_of_the_owner() {
    cut_every_stream("crash", "fleet").await;
}

#[tokio::test]
async fn both_ends_of_every_stream_have_all_or_an_error_after_a_crash_of_the_host_between() {
    cut_every_stream("entry-crash", "fleet").await;
}

//! A bucket in a process of its own.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use roost_store::S3Backend;

const BINARY: &str = env!("CARGO_BIN_EXE_roost-bucket");
pub const KEY_ID: &str = "test-key";
pub const SECRET: &str = "test-secret";

/// Dropping it is `kill -9`.
pub struct Server {
    child: Child,
    pub endpoint: String,
}

impl Server {
    pub fn start(dir: &Path, flags: &[&str]) -> Self {
        Self::start_as(Command::new(BINARY), dir, flags)
    }

    pub fn with_descriptors(dir: &Path, descriptors: usize) -> Self {
        let mut command = Command::new("prlimit");
        command.arg(format!("--nofile={descriptors}")).arg(BINARY);
        Self::start_as(command, dir, &[])
    }

    /// The disk is mounted in a namespace that only this server is in.
    pub fn on_disk_of(dir: &Path, mib: usize) -> Self {
        let mut command = Command::new("unshare");
        let script = format!(r#"mount -t tmpfs -o size={mib}m none "$0" && exec "$@""#);
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(dir).arg(BINARY);
        Self::start_as(command, dir, &[])
    }

    /// The same with ext4, which needs root.
    pub fn on_ext4_of(dir: &Path, mib: usize) -> Self {
        let mut command = Command::new("unshare");
        let script = format!(
            r#"mount -t tmpfs none "$0" && mke2fs -q -t ext4 -b 4096 -m 0 "$0/disk" {mib}m >&2 &&
               mount -o loop "$0/disk" "$0" && exec "$@""#
        );
        command.args(["--mount", "sh", "-c", &script]).arg(dir).arg(BINARY);
        Self::start_as(command, dir, &[])
    }

    /// Each of its writes to a file, and each sync, becomes a line of `trace`.
    pub fn traced(dir: &Path, trace: &Path) -> Self {
        let mut command = Command::new("strace");
        command.args(["-D", "-f", "-e", "trace=pwrite64,pwritev,fdatasync", "-o"]);
        command.arg(trace).arg(BINARY);
        Self::start_as(command, dir, &[])
    }

    /// Its disk as it sees that, which may be one from [`Self::on_disk_of`].
    pub fn view_of(&self, dir: &Path) -> PathBuf {
        format!("/proc/{}/root{}", self.child.id(), dir.display()).into()
    }

    fn start_as(mut command: Command, dir: &Path, flags: &[&str]) -> Self {
        let mut child = command
            .args(["--listen", "127.0.0.1:0", "--dir"])
            .arg(dir)
            .args(flags)
            .envs([("AWS_ACCESS_KEY_ID", KEY_ID), ("AWS_SECRET_ACCESS_KEY", SECRET)])
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut line = String::new();
        BufReader::new(child.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let endpoint = line.split_whitespace().last().expect("the bucket did not start").into();
        Self { child, endpoint }
    }

    pub fn client(&self) -> S3Backend {
        S3Backend::connect_with_keys("s3://roost", Some(&self.endpoint), KEY_ID, SECRET).unwrap()
    }

    pub fn stats(&self) -> serde_json::Value {
        let mut stream = TcpStream::connect(self.endpoint.trim_start_matches("http://")).unwrap();
        stream.write_all(b"GET /_stats HTTP/1.0\r\n\r\n").unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        drop(self.child.kill());
        drop(self.child.wait());
    }
}

//! Builds the `probe` program, which this library carries inside it.
//!
//! Guests are forked from it, and a fork, its faults and its exit all cost less the fewer mappings
//! and pages there are. So it is a program of its own: small, static, and at a fixed address.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

const STATIC: [&str; 2] = ["-Ctarget-feature=+crt-static", "-Crelocation-model=static"];

fn variable(name: &str) -> String {
    env::var(name).expect("cargo sets it")
}

fn build(directory: &Path, flags: &[&str]) -> bool {
    let mut cargo = Command::new(variable("CARGO"));
    cargo.args(["build", "--quiet", "--offline", "--package=roost-probe", "--profile=probe"]);
    cargo.args(["--target", &variable("TARGET"), "--target-dir"]).arg(directory);
    // Neither the outer build's flags, nor clippy, nor a directory that the outer build has locked.
    cargo.env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f")).env_remove("RUSTC_WORKSPACE_WRAPPER");
    cargo.env("CARGO_BUILD_BUILD_DIR", directory).status().expect("cargo runs").success()
}

fn main() {
    for source in ["../../guest/probe", "../../core/types", "../../../Cargo.toml"] {
        println!("cargo::rerun-if-changed={source}");
    }
    // Beside the profiles' directories, so that it is built once for all of them.
    let out = PathBuf::from(variable("OUT_DIR"));
    let directory = out.ancestors().nth(4).unwrap_or(&out).join("probe");
    if !build(&directory, &STATIC) {
        assert!(build(&directory, &[]), "roost-probe does not compile");
        println!("cargo::warning=no static C library was found, so probe guests will cost more");
    }
    let program = directory.join(variable("TARGET")).join("probe/roost-probe");
    std::fs::copy(program, out.join("roost-probe")).expect("it has just been built");
}

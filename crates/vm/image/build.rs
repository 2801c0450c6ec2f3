//! Builds the program that is a Linux guest's init and agent, which this library puts in every image.

#[path = "../../guest/embed.rs"]
mod embed;

use std::fs::File;
use std::io;
use std::path::PathBuf;

use flate2::Compression;
use flate2::read::GzEncoder;

fn main() -> io::Result<()> {
    for source in
        ["guest/agent", "guest/init", "core/locks", "core/types", "../Cargo.toml", "../Cargo.lock"]
    {
        println!("cargo::rerun-if-changed=../../{source}");
    }
    assert!(
        embed::build("roost-agent", "guest", &embed::STATIC),
        "roost-guest does not compile; it needs a static C library, which is in Debian's \
         libc6-dev and in Fedora's glibc-static"
    );
    let out = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets it"));
    let mut packed = GzEncoder::new(File::open(out.join("roost-guest"))?, Compression::best());
    io::copy(&mut packed, &mut File::create(out.join("roost-guest.gz"))?).map(drop)
}

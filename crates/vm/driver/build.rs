//! Builds the `probe` program, which this library carries inside it.
//!
//! Guests are forked from it, and a fork, its faults and its exit all cost less the fewer mappings
//! and pages there are. So it is a program of its own: small, static, and at a fixed address.

#[path = "../../guest/embed.rs"]
mod embed;

fn main() {
    for source in
        ["../../guest/probe", "../../core/locks", "../../core/types", "../../../Cargo.toml"]
    {
        println!("cargo::rerun-if-changed={source}");
    }
    if !embed::build("roost-probe", "probe", &embed::STATIC) {
        assert!(embed::build("roost-probe", "probe", &[]), "roost-probe does not compile");
        println!("cargo::warning=no static C library was found, so probe guests will cost more");
    }
}

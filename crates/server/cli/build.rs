//! Has the linker make `roost` smaller.

fn main() {
    // It merges identical functions, and packs relocations in a form that needs glibc 2.36.
    println!("cargo::rustc-link-arg-bins=-Wl,--icf=all,-z,pack-relative-relocs");
    println!("cargo::rerun-if-changed=build.rs");
}

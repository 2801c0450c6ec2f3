//! Has the linker make `roost` smaller, and give it an identity.

fn main() {
    // It merges identical functions, and packs relocations in a form that needs glibc 2.36.
    println!("cargo::rustc-link-arg-bins=-Wl,--icf=all,-z,pack-relative-relocs");
    // A host names its build by this hash.
    println!("cargo::rustc-link-arg-bins=-Wl,--build-id=sha1");
    println!("cargo::rerun-if-changed=build.rs");
}

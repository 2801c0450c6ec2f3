//! What tells this program from other builds of Roost.

use std::io::Read;
use std::sync::LazyLock;

/// The version, and the start of the linker's hash of the binary, as in `0.1.0+c82f644b`.
pub fn build_name() -> &'static str {
    static NAME: LazyLock<String> = LazyLock::new(|| {
        let id = build_id().map(|id| format!("+{:08x}", u32::from_be_bytes(id)));
        format!("{}{}", env!("CARGO_PKG_VERSION"), id.unwrap_or_default())
    });
    &NAME
}

/// The ELF note `NT_GNU_BUILD_ID` is in the file's first page, where a core dump keeps it.
fn build_id() -> Option<[u8; 4]> {
    const TYPE_AND_OWNER: [[u8; 4]; 2] = [3_u32.to_ne_bytes(), *b"GNU\0"];
    let mut page = [0; 4096];
    std::fs::File::open("/proc/self/exe").ok()?.read_exact(&mut page).ok()?;
    page.as_chunks().0.windows(3).find(|words| words[..2] == TYPE_AND_OWNER).map(|words| words[2])
}

//! The trivial process of the floor: it copies 256 pages from standard input into its own memory,
//! and replies with one byte. Rust's standard library would add a sixth to its start.

#![no_std]
#![no_main]

const BYTES: usize = 256 * 4096;

static mut MEMORY: [u8; BYTES] = [0; BYTES];

#[link(name = "c")]
unsafe extern "C" {
    fn pread(file: i32, into: *mut u8, count: usize, offset: isize) -> isize;
    fn write(file: i32, from: *const u8, count: usize) -> isize;
}

#[unsafe(no_mangle)]
extern "C" fn main() -> i32 {
    let memory = (&raw mut MEMORY).cast::<u8>();
    // SAFETY: `memory` is `BYTES` long, and nothing else uses it.
    let done = unsafe {
        pread(0, memory, BYTES, 0) == BYTES as isize && write(1, memory.add(BYTES - 1), 1) == 1
    };
    i32::from(!done)
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    loop {}
}

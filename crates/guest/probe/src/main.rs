//! The program that a host starts as its zygote.

fn main() {
    roost_probe::run()
}

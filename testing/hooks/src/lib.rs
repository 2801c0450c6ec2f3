//! What `cargo build --features test-hooks` adds to `roost`. The product's build has none of it.
//!
//! - `ROOST_SABOTAGE` names safeguards to take out, with commas between, so that a trial can show
//!   that the checker notices: `fence`, `lease-check`, `durable-ack` or `quiet-activity`.
//! - `--bucket-endpoint` takes several URLs with commas between, and [shards] the keys over them.

mod shards;

use roost_types::{REMOVED_SAFEGUARDS, Safeguard};

/// Installs the hooks in this process. Call it once, before a host starts.
pub fn install() {
    let names = std::env::var("ROOST_SABOTAGE").unwrap_or_default();
    REMOVED_SAFEGUARDS.get_or_init(|| names.split_terminator(',').map(safeguard).collect());
    roost_store::CONNECT_HOOK.get_or_init(|| shards::connect);
}

fn safeguard(name: &str) -> Safeguard {
    match name {
        "fence" => Safeguard::Fence,
        "lease-check" => Safeguard::LeaseCheck,
        "durable-ack" => Safeguard::DurableAck,
        "quiet-activity" => Safeguard::QuietActivity,
        _ => panic!("ROOST_SABOTAGE names `{name}`, which is not a safeguard"),
    }
}

//! `roost fleet`: shows the fleet record, and replaces the cluster key that it names.

use anyhow::Context;
use roost_fence::Fence;
use roost_fence::fleet::FleetError;
use roost_fence::lease::LeaseState;
use roost_store::{Bucket, Class};
use roost_types::{Env, FleetFormat, SystemRuntime};

use crate::process::cluster_key::ClusterKey;

/// The commands of `roost fleet`. They go to the bucket, and need no host.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show the fleet's identity, format and processors, and the newest format that each host reads
    Show(Location),
    /// Make ROOST_CLUSTER_KEY the key of a fleet whose hosts have all stopped
    ///
    /// The old key is not needed. To change the key of a running fleet, rotate it as SECURITY.md
    /// says.
    SetKey(Location),
}

/// Where the fleet keeps everything.
#[derive(Debug, clap::Args)]
pub struct Location {
    /// The fleet's bucket, with its keys in the environment
    #[arg(long, env = "ROOST_BUCKET", value_name = "s3://BUCKET[/PREFIX]")]
    bucket: String,
    /// The object store, if it is not Amazon's
    #[arg(long, env = "ROOST_BUCKET_ENDPOINT", value_name = "URL")]
    bucket_endpoint: Option<String>,
}

/// Runs the command.
pub fn run(command: Command) -> anyhow::Result<()> {
    let (Command::Show(location) | Command::SetKey(location)) = &command;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let env = Env::new(SystemRuntime::current());
        let endpoint = location.bucket_endpoint.as_deref();
        let backend = roost_store::connect(&env, &location.bucket, endpoint)?;
        let fence = Fence::new(env.clone(), Bucket::new(env, backend));
        let outcome = match command {
            Command::Show(_) => show(&fence).await,
            Command::SetKey(_) => set_key(&fence).await,
        };
        outcome.with_context(|| location.bucket.clone())
    })
}

async fn show(fence: &Fence) -> anyhow::Result<()> {
    let record = fence.read_fleet(Class::Waiting).await?.ok_or(FleetError::Absent)?;
    let (oldest, newest) = (FleetFormat::OLDEST, FleetFormat::NEWEST);
    println!("fleet   {}", record.id);
    println!("format  {} (this build has {oldest} to {newest})", record.format);
    match record.cpu_models.as_deref() {
        None => println!("cpu     each host's own, unless it has --cpu-model"),
        Some([]) => println!("cpu     none yet: the first host with KVM names it"),
        Some(models) => models.iter().for_each(|model| println!("cpu     {model}")),
    }
    for key in &record.keys {
        println!("key     {key}");
    }
    for incarnation in fence.leases(Class::Waiting).await? {
        match fence.read_lease(incarnation, Class::Waiting).await.map(|it| it.map(|it| it.record)) {
            Ok(Some(lease)) if lease.state != LeaseState::Ended => {
                println!(
                    "host    {} reads up to format {}",
                    lease.incarnation.host, lease.max_format
                );
            }
            Ok(_) => {}
            Err(error) => println!("host    unknown: {error}"),
        }
    }
    Ok(())
}

async fn set_key(fence: &Fence) -> anyhow::Result<()> {
    let key = ClusterKey::from_environment()?;
    fence.set_fleet_keys(|id| key.tidy().fingerprints(id)).await?;
    println!("The fleet has the new key. Start its hosts with it.");
    Ok(())
}

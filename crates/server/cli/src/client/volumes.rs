//! `roost volume`.

use http::Method;
use roost_types::Name;
use serde_json::json;

use super::api::Api;
use super::table::{Column, Output};

const COLUMNS: &[Column] = &[("NAME", "name"), ("SIZE MIB", "size_mib"), ("MACHINE", "machine")];

/// What `roost volume` can do.
#[derive(clap::Subcommand)]
pub enum Volume {
    /// Create a volume; attach it with `roost create --volume`
    Create {
        /// A DNS label
        name: Name,
        /// Its size
        #[arg(long, env = "ROOST_SIZE_MIB", value_name = "N", default_value_t = 1024)]
        size_mib: u32,
    },
    /// List the volumes
    #[command(alias = "list")]
    Ls,
    /// Show one volume
    Show {
        /// The volume's name
        name: Name,
    },
    /// Delete a volume that is not attached, and all that it holds
    #[command(alias = "delete")]
    Rm {
        /// The volume's name
        name: Name,
    },
}

pub async fn run(api: &Api, output: Output, command: Volume) -> anyhow::Result<()> {
    match command {
        Volume::Create { name, size_mib } => {
            let body = json!({"name": name, "size_mib": size_mib});
            output.fields(&api.call_repeatable(Method::POST, "/v1/volumes", Some(body)).await?)
        }
        Volume::Ls => output.table(&api.list("volumes").await?, "volumes", COLUMNS),
        Volume::Show { name } => {
            output.fields(&api.call(Method::GET, &format!("/v1/volumes/{name}"), None).await?)
        }
        Volume::Rm { name } => {
            api.call(Method::DELETE, &format!("/v1/volumes/{name}"), None).await?;
            output.say(&json!({"deleted": name}), format_args!("volume {name} is deleted"))
        }
    }
}

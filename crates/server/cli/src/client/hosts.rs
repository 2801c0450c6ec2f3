//! `roost hosts` and `roost drain`.

use http::Method;
use roost_types::HostName;
use serde_json::json;

use super::api::Api;
use super::table::{Column, Output};

const COLUMNS: &[Column] =
    &[("NAME", "name"), ("STATUS", "status"), ("MACHINES", "machines"), ("RUNNING", "running")];
const CONDITION: &[Column] =
    &[("PRESSURE", "pressure"), ("SETTLED", "settled"), ("BUILD", "build")];

pub async fn list(api: &Api, output: Output) -> anyhow::Result<()> {
    let fleet = api.call(Method::GET, "/v1/hosts", None).await?;
    let zone = fleet["zones"].get(0).map(|_| ("ZONE", "zone"));
    output.table(&fleet, "hosts", &[COLUMNS, zone.as_slice(), CONDITION].concat())
}

pub async fn drain(api: &Api, output: Output, host: &HostName, undo: bool) -> anyhow::Result<()> {
    let (method, outcome) = if undo {
        (Method::DELETE, "takes machines again")
    } else {
        (Method::POST, "is draining; `roost hosts` shows how many machines it has left")
    };
    api.call(method, &format!("/v1/hosts/{host}/drain"), None).await?;
    output.say(&json!({"name": host, "draining": !undo}), format_args!("{host} {outcome}"))
}

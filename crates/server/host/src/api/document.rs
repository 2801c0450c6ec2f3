//! The API's description.

use std::sync::LazyLock;

use axum::response::IntoResponse;
use http::header::CONTENT_TYPE;
use roost_types::Settings;
use serde_json::{Value, json};
use utoipa::OpenApi;

use crate::error::ErrorBody;

/// What each of Roost's own errors means for the caller.
const ERRORS: [(&str, &str); 3] = [
    ("4XX", "The caller's mistake. Nothing changed."),
    ("502", "Retryable, after `Retry-After`. It may or may not have had effect."),
    ("503", "Retryable, after `Retry-After`. It had no effect."),
];

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Roost",
        description = "Any host answers any call. A request whose `Host` is `<name>.<domain>` \
                       goes to that machine instead, with its token in `Roost-Token`."
    ),
    components(schemas(ErrorBody))
)]
struct Outline;

/// What the routes declare, with what they have in common filled in.
pub fn describe() -> Value {
    let mut document = json!(Outline::openapi().merge_from(super::routes().into_openapi()));
    let components = &mut document["components"];
    components["securitySchemes"] = json!({"token": {"type": "http", "scheme": "bearer"}});
    for port in ["NewMachine/properties/port", "Port"] {
        let port = components["schemas"].pointer_mut(&format!("/{port}")).expect("a schema");
        port["not"] = json!({"const": Settings::AGENT_PORT});
    }
    let schemas = components["schemas"].clone();
    for (path, item) in members(&mut document["paths"]).filter(|(path, _)| path.starts_with("/v1/"))
    {
        members(item).for_each(|(_, call)| complete(path, call, &schemas));
    }
    document
}

fn members(object: &mut Value) -> impl Iterator<Item = (&String, &mut Value)> {
    object.as_object_mut().into_iter().flatten()
}

fn complete(path: &str, call: &mut Value, schemas: &Value) {
    call["security"] = json!([{"token": []}]);
    let parameters = call.get_mut("parameters").and_then(Value::as_array_mut);
    for limit in parameters.into_iter().flatten().filter(|it| it["name"] == "limit") {
        limit["allowEmptyValue"] = true.into();
    }
    // No body counts as `{}`, which will do if no field is required.
    let body = call.pointer("/requestBody/content/application~1json/schema/$ref");
    if let Some(name) = body.and_then(Value::as_str).and_then(|it| it.rsplit('/').next()) {
        call["requestBody"]["required"] = schemas[name].get("required").is_some().into();
    }
    let error = json!({"application/json": {"schema": {"$ref": "#/components/schemas/ErrorBody"}}});
    for (status, meaning) in ERRORS {
        call["responses"][status] = json!({"description": meaning, "content": error});
    }
    let is_save = ["suspend", "flush", "create_checkpoint", "fork"]
        .map(Value::from)
        .contains(&call["operationId"]);
    for (status, response) in members(&mut call["responses"]) {
        if is_save && status.starts_with('2') {
            let meaning = "The machine's `went_back_unix_ms`. The save may lack earlier writes.";
            response["headers"]["Roost-Went-Back"] =
                json!({"schema": {"type": "integer"}, "description": meaning});
        }
        let mut promise = |header: &str, kind, meaning| {
            response["headers"][header] =
                json!({"required": true, "schema": {"type": kind}, "description": meaning});
        };
        promise("Roost-Request-Id", "string", "Finds this call in the logs of the hosts.");
        if status.starts_with(['4', '5']) {
            promise("Roost-Error", "string", "The error's code.");
        } else if path.starts_with("/v1/machines/{name}") {
            promise("Roost-Epoch", "integer", "The epoch that the call acted on.");
        }
        if matches!(status.as_str(), "502" | "503") {
            promise("Retry-After", "integer", "In seconds.");
        }
    }
}

/// This description
#[utoipa::path(get, path = "/openapi.json", operation_id = "describe", tag = "host",
    responses((status = 200, description = "An OpenAPI document", body = Object)))]
pub async fn serve() -> impl IntoResponse {
    static JSON: LazyLock<String> = LazyLock::new(|| describe().to_string());
    ([(CONTENT_TYPE, "application/json")], JSON.as_str())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_reference_leads_somewhere_and_no_two_calls_share_an_id() {
        let document = describe();
        let json = document.to_string();
        let after = |marker| json.split(marker).skip(1).map(|rest| rest.split('"').next().unwrap());
        let schemas = document["components"]["schemas"].as_object().unwrap();
        for name in after("#/components/schemas/") {
            assert!(schemas.contains_key(name), "{name}");
        }
        let mut ids = BTreeSet::new();
        let paths = document["paths"].as_object().unwrap().values();
        for call in paths.flat_map(|path| path.as_object().unwrap().values()) {
            assert!(ids.insert(call["operationId"].as_str().unwrap()), "{call}");
        }
        // Links name calls in the same way.
        assert!(after(r#""operationId":""#).all(|id| ids.contains(id)));
        assert!(ids.contains("create_machine"));
    }

    #[test]
    fn no_path_has_a_fixed_part_where_another_has_a_name() {
        let document = describe();
        let paths = Vec::from_iter(document["paths"].as_object().unwrap().keys());
        for (one, other) in paths.iter().flat_map(|one| paths.iter().map(move |it| (one, it))) {
            let mut parts = one.split('/').zip(other.split('/'));
            let difference = parts.find(|(one, other)| one != other);
            assert!(difference.is_none_or(|(it, _)| !it.starts_with('{')), "{one} and {other}");
        }
    }

    #[test]
    fn no_port_may_be_the_agents() {
        let schemas = &describe()["components"]["schemas"];
        for port in [&schemas["Port"], &schemas["NewMachine"]["properties"]["port"]] {
            assert_eq!(port["not"]["const"], Settings::AGENT_PORT);
        }
    }
}

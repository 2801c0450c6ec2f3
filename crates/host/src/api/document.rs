//! The API's description.

use std::sync::LazyLock;

use axum::response::IntoResponse;
use http::header::CONTENT_TYPE;
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa::{OpenApi, openapi};

use crate::refusal::ErrorBody;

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

fn describe() -> openapi::OpenApi {
    let mut document = Outline::openapi().merge_from(super::routes().into_openapi());
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    for (_, item) in document.paths.paths.iter_mut().filter(|(path, _)| path.starts_with("/v1/")) {
        [&mut item.get, &mut item.post, &mut item.delete].into_iter().flatten().for_each(complete);
    }
    document
}

/// Adds what every call has in common.
fn complete(call: &mut Operation) {
    call.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);
    for (status, meaning) in ERRORS {
        let body = Content::new(Some(Ref::from_schema_name("ErrorBody")));
        let response =
            ResponseBuilder::new().description(meaning).content("application/json", body);
        call.responses.responses.insert(status.into(), response.build().into());
    }
}

/// This description
#[utoipa::path(get, path = "/openapi.json", operation_id = "describe", tag = "host",
    responses((status = 200, description = "An OpenAPI document", body = Object)))]
pub async fn serve() -> impl IntoResponse {
    static JSON: LazyLock<String> =
        LazyLock::new(|| describe().to_json().expect("it is plain data"));
    ([(CONTENT_TYPE, "application/json")], JSON.as_str())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_reference_leads_somewhere_and_no_two_calls_share_an_id() {
        let document = describe();
        let json = document.to_json().unwrap();
        let after = |marker| json.split(marker).skip(1).map(|rest| rest.split('"').next().unwrap());
        let schemas = document.components.unwrap().schemas;
        for name in after("#/components/schemas/") {
            assert!(schemas.contains_key(name), "{name}");
        }
        let mut ids = BTreeSet::new();
        for id in after(r#""operationId":""#) {
            assert!(ids.insert(id), "{id}");
        }
        assert!(ids.contains("create_machine"));
    }
}

//! A machine's files.

use std::path::Path;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::FromRequestParts;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, StreamBody};
use roost_agent::protocol::Code as AgentCode;
use roost_agent::protocol::filesystem::{ATTEMPT_HEADER, Attempt, Entry, Kind};
use roost_agent_client::{code_of, success};
use roost_listener::Pings;
use roost_types::Code;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{GuestCall, InQuery};
use crate::api::CallRoom;
use crate::api::extract::{IfEpoch, Named, Refused, Reply, bad};
use crate::body::{BoxError, boxed};
use crate::error::ErrorBody;

/// Which file is meant.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AtPath {
    /// Absolute, or from the user's home.
    #[param(min_length = 1)]
    path: String,
    /// Whose home that is, and who owns what is made. By default, whoever commands run as. Any file may be
    /// used, whoever owns it.
    #[param(min_length = 1, pattern = "^[^:]*$")]
    user: Option<String>,
}

/// Who may use a file.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WithMode {
    /// Its permissions in octal, such as 755. By default a file keeps its own, and a new one has 644.
    #[param(pattern = "^0?[0-7]{3}$")]
    mode: Option<String>,
}

/// The header that keeps a late try from undoing a later call. It holds what the agent is to be sent.
#[derive(IntoParams)]
#[into_params(names("Roost-Attempt"), parameter_in = Header)]
pub struct WithAttempt(
    /// Numbers with spaces between: a random one for this call, one that rises with each of its tries, and
    /// those of up to 100 other calls that the client has given up. The machine then refuses the earlier tries
    /// and those calls, should they still arrive. Send `Roost-If-Epoch` too, since a reboot forgets them.
    #[param(value_type = Option<String>, nullable = false, pattern = "^[0-9]{1,19}( [0-9]{1,19}){1,101}$")]
    HeaderMap,
);

impl<S: Send + Sync> FromRequestParts<S> for WithAttempt {
    type Rejection = Refused;

    async fn from_request_parts(parts: &mut http::request::Parts, _: &S) -> Reply<Self> {
        let check = |value: &HeaderValue| match String::from_utf8_lossy(value.as_bytes()).parse() {
            Ok(Attempt { .. }) => Ok((HeaderName::from_static(ATTEMPT_HEADER), value.clone())),
            Err(error) => Err(bad(format!("Roost-Attempt: {error}"))),
        };
        let given = parts.headers.get("roost-attempt").filter(|it| !it.is_empty());
        given.into_iter().map(check).collect::<Reply<_>>().map(Self)
    }
}

/// A file's bytes.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes a body")]
struct FileBytes(Vec<u8>);

/// What a directory holds, by name. It may have 50,000 entries.
#[derive(Serialize, ToSchema)]
pub struct Directory {
    entries: Vec<DirectoryEntry>,
}

/// One thing in a directory.
#[derive(Serialize, ToSchema)]
pub struct DirectoryEntry {
    name: String,
    /// Its absolute path.
    path: String,
    #[serde(rename = "type")]
    kind: EntryType,
    size_bytes: u64,
    /// Its permissions, in octal.
    mode: String,
    owner: String,
    group: String,
    /// When it last changed, as in RFC 3339.
    modified: String,
    /// Only for a link: where it leads.
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<String>,
}

/// `file` is whatever is neither of the others.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum EntryType {
    File,
    Directory,
    Symlink,
}

impl From<Entry> for DirectoryEntry {
    fn from(entry: Entry) -> Self {
        Self {
            name: entry.name,
            path: entry.path,
            kind: match entry.kind {
                _ if entry.is_symlink => EntryType::Symlink,
                Kind::Directory => EntryType::Directory,
                Kind::File | Kind::BrokenLink => EntryType::File,
            },
            size_bytes: entry.size,
            mode: format!("{:03o}", entry.mode),
            owner: entry.owner,
            group: entry.group,
            modified: entry.modified_time,
            target: entry.symlink_target,
        }
    }
}

/// Read a file, or list a directory
#[utoipa::path(get, path = "/v1/machines/{name}/files", operation_id = "read_file", tag = "files",
    params(Named, AtPath, IfEpoch),
    responses(
        (status = 200, description = "A file's bytes, of any length, or JSON for a directory",
            content((FileBytes = "application/octet-stream"), (Directory = "application/json"))),
        (status = 422, description = "It is a pipe or a device, or the machine is a probe", body = ErrorBody)))]
pub async fn read(
    call: GuestCall,
    InQuery(AtPath { path, user }): InQuery<AtPath>,
) -> Reply<Response> {
    if path.is_empty() {
        return Err(bad("the query parameter `path` has no value"));
    }
    let agent = call.agent(user).await?;
    let reading = async {
        let error = match agent.download(&path).await {
            Ok(answer) => {
                let (head, body) = answer.into_parts();
                let length =
                    head.headers.get(CONTENT_LENGTH).map(|it| [(CONTENT_LENGTH, it.clone())]);
                let kind = [(CONTENT_TYPE, "application/octet-stream")];
                return Ok(call.answer((kind, length, Body::from_stream(body.into_data_stream()))));
            }
            Err(error) if code_of(&error) == Some(AgentCode::InvalidArgument) => error,
            Err(error) => return Err(error),
        };
        match agent.list(&path).await {
            Ok(all) => {
                let entries = all.into_iter().map(Into::into).collect();
                Ok(call.answer(Json(Directory { entries })))
            }
            Err(unlisted) => match agent.behind(&path).await? {
                Some(Entry { kind: Kind::Directory, .. }) => Err(unlisted),
                _ => Err(error),
            },
        }
    };
    let mut answer = call.attend(reading).await?;
    crate::ingress::agent::confine(answer.headers_mut());
    Ok(answer)
}

/// Write a file, and make any directories that lead to it
///
/// The file changes only once all of it has arrived. One that is there keeps its owner, unless any account
/// could have made it.
#[utoipa::path(put, path = "/v1/machines/{name}/files", operation_id = "write_file", tag = "files",
    params(Named, AtPath, WithMode, IfEpoch, WithAttempt),
    request_body(content = FileBytes, content_type = "application/octet-stream"),
    responses(
        (status = 204, description = "It is written. On a volume it is durable too"),
        (status = 422, description = "The path is a directory's, or is under `/volume` in a machine that has no volume. Or the disk is full, or the try has been overtaken, or the machine is a probe", body = ErrorBody)))]
pub async fn write(
    call: GuestCall,
    InQuery(AtPath { path, user }): InQuery<AtPath>,
    InQuery(WithMode { mode }): InQuery<WithMode>,
    WithAttempt(attempt): WithAttempt,
    request: axum::extract::Request,
) -> Reply<Response> {
    if request.headers().contains_key(http::header::CONTENT_RANGE) {
        return Err(bad("a file is written whole, so this call takes no Content-Range"));
    }
    let mode = mode.map(|it| u32::from_str_radix(&it, 8).ok().filter(|it| *it <= 0o777));
    let mode =
        mode.map(|it| it.ok_or_else(|| bad("mode must be octal, from 000 to 777"))).transpose()?;
    let (agent, (head, body)) = (call.agent(user).await?, request.into_parts());
    let writing = async {
        let mut request = agent.upload(&path, mode)?;
        if let Some(encoding) = head.headers.get(http::header::CONTENT_ENCODING) {
            request = request.header(http::header::CONTENT_ENCODING, encoding);
        }
        let mut request = request.body(confirmed(&call, body))?;
        request.headers_mut().extend(attempt);
        success(call.visit.send_once(request).await?).await
    };
    // The rest is read, so that the connection to the guest can be used again.
    let answer = call.attend(writing).await?;
    drop(roost_agent_client::whole(answer, crate::api::extract::MAX_BODY_BYTES).await);
    Ok(call.answer(StatusCode::NO_CONTENT))
}

/// In HTTP/2, holds back the end of a body of no stated length until it is known that no reset follows it.
/// Node ends a body whose source has failed as it would a whole one, and only then resets the stream.
fn confirmed(call: &GuestCall, body: Body) -> crate::body::Body {
    let pings = call.extensions.get::<Arc<Pings>>().cloned();
    let Some(pings) = pings.filter(|_| body.size_hint().exact().is_none()) else {
        return boxed(body);
    };
    let extensions = call.extensions.clone();
    let end = stream::once(async move {
        let hearing = async {
            pings.hear_out().await;
            Ok(stream::empty())
        };
        CallRoom::while_attended(&extensions, hearing).await.map_err(BoxError::from)
    });
    let pieces = body.into_data_stream().map_ok(Frame::data).map_err(BoxError::from);
    boxed(StreamBody::new(pieces.chain(end.try_flatten())))
}

/// Delete a file, or a directory and all that it holds
#[utoipa::path(delete, path = "/v1/machines/{name}/files", operation_id = "delete_file", tag = "files",
    params(Named, AtPath, IfEpoch, WithAttempt),
    responses(
        (status = 204, description = "It is gone, or was not there"),
        (status = 422, description = "Nothing was deleted. The path is `/`, `~` or `.`, or ends in `..`, or is or holds a mount point such as `/volume`. Or the try has been overtaken, or the machine is a probe", body = ErrorBody)))]
pub async fn delete(
    call: GuestCall,
    InQuery(AtPath { path, user }): InQuery<AtPath>,
    WithAttempt(attempt): WithAttempt,
) -> Reply<Response> {
    // Such a path is what is left of `$DIRECTORY/` when a variable was never set.
    if Path::new(&path).file_name().is_none() || Path::new(&path) == "~" {
        return Err(Code::Unprocessable
            .because("path must end in the name of what to delete")
            .into());
    }
    call.attend(call.agent(user).await?.remove_with(&path, attempt)).await?;
    Ok(call.answer(StatusCode::NO_CONTENT))
}

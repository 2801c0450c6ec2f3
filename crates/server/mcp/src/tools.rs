//! The tools. A model reads the comments on them and on their arguments.

use std::num::NonZero;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, ensure};
use base64::Engine;
use http::Method;
use http::header::CONTENT_TYPE;
use rmcp::handler::server::tool::{ToolCallContext, ToolRouter};
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::{CallToolRequestParams, CallToolResponse, CallToolResult, ContentBlock};
use rmcp::schemars::{self, JsonSchema};
use rmcp::service::RequestContext;
use rmcp::{ErrorData, RoleServer, ServerHandler, tool, tool_handler, tool_router};
use roost_agent::protocol::BASE64;
use roost_agent::protocol::process::Program;
use roost_driver::panics::contain_call_async;
use roost_types::{Name, Pairs};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use crate::client::{Client, whole};
use crate::command::Command;

const DEFAULT_TIMEOUT_S: u64 = 60;
const MAX_TIMEOUT_S: u64 = 3600;

static ROUTER: LazyLock<ToolRouter<Tools>> = LazyLock::new(Tools::tool_router);

#[derive(Clone)]
pub struct Tools(pub Arc<Client>);

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct NewMachine {
    /// Lower-case letters, digits and hyphens. By default one is made up.
    name: Option<String>,
    /// The default is `base`, which is Debian.
    image: Option<String>,
    /// The default is the image's.
    memory_mib: Option<u32>,
    /// The default is the image's.
    disk_mib: Option<u32>,
    /// The default is the image's.
    cpus: Option<u32>,
    /// Whether it may connect to the internet.
    outbound: Option<bool>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Page {
    /// Only the machines that have this label, as `key=value`.
    label: Option<String>,
    /// The `next` of the page before.
    after: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Machine {
    /// The machine's name.
    #[schemars(with = "String")]
    machine: Name,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Run {
    /// The machine's name.
    #[schemars(with = "String")]
    machine: Name,
    /// A script for bash. It has no input.
    command: String,
    /// Where it starts. The default is the image's working directory, or the user's home.
    cwd: Option<String>,
    /// More environment variables.
    #[serde(default)]
    env: Pairs,
    /// Such as `root`. The default is the image's user.
    user: Option<String>,
    /// It is killed after so many seconds: 60 by default, and 3600 at most.
    timeout_s: Option<NonZero<u64>>,
    /// Return at once and leave it running, as for a server. It sleeps whenever its machine does.
    #[serde(default)]
    background: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ReadFile {
    /// The machine's name.
    #[schemars(with = "String")]
    machine: Name,
    /// The file's path in the machine.
    path: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct WriteFile {
    /// The machine's name.
    #[schemars(with = "String")]
    machine: Name,
    /// The file's path in the machine.
    path: String,
    /// All that it is to hold.
    content: String,
    /// Whether `content` is in Base64.
    #[serde(default)]
    base64: bool,
    /// Who is to own a new file. The default is the image's user.
    user: Option<String>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Restore {
    /// The machine's name.
    #[schemars(with = "String")]
    machine: Name,
    /// The `id` that `checkpoint` gave.
    checkpoint: String,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Fork {
    /// The name of the machine to copy.
    #[schemars(with = "String")]
    machine: Name,
    /// The copy's name. By default one is made up.
    name: Option<String>,
    /// The `id` of a checkpoint to copy, in place of the present.
    checkpoint: Option<String>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Link {
    /// The machine's name.
    #[schemars(with = "String")]
    machine: Name,
    /// The port on which a server in the machine listens.
    port: u16,
    /// The default is an hour.
    expires_in_s: Option<u32>,
}

#[tool_router]
impl Tools {
    /// Create a Linux machine. It keeps its files and processes until it is deleted.
    #[tool(annotations(destructive_hint = false))]
    async fn create_machine(&self, Parameters(mut new): Parameters<NewMachine>) -> CallToolResult {
        new.image.get_or_insert_with(|| "base".into());
        self.call(Method::POST, "/v1/machines", Some(body_of(&new))).await
    }

    /// List machines by name, 50 at a time.
    #[tool(annotations(read_only_hint = true))]
    async fn list_machines(&self, Parameters(page): Parameters<Page>) -> CallToolResult {
        let query = serde_urlencoded::to_string(page).expect("it has only texts");
        self.call(Method::GET, &format!("/v1/machines?limit=50&{query}"), None).await
    }

    /// Delete a machine for good, with its files and its checkpoints.
    #[tool]
    async fn delete_machine(&self, Parameters(it): Parameters<Machine>) -> CallToolResult {
        self.call(Method::DELETE, &format!("/v1/machines/{}", it.machine), None).await
    }

    /// Run a shell command in a machine, and get its exit code and output. Of an output over 64 KiB,
    /// the middle is left out.
    #[tool]
    async fn run(
        &self,
        Parameters(run): Parameters<Run>,
        cancel: CancellationToken,
    ) -> CallToolResult {
        let command = Command::new(&self.0, &run.machine, run.user.as_deref());
        let args = vec!["-l".into(), "-c".into(), run.command];
        let program = Program { cmd: "/bin/bash".into(), args, envs: run.env, cwd: run.cwd };
        let timeout_s = run.timeout_s.map_or(DEFAULT_TIMEOUT_S, NonZero::get);
        let ran = async {
            if run.background {
                ensure!(run.timeout_s.is_none(), "a command in the background has no timeout_s");
                return command.detach(program).await;
            }
            ensure!(timeout_s <= MAX_TIMEOUT_S, "timeout_s may be {MAX_TIMEOUT_S} at most");
            let timeout = Duration::from_secs(timeout_s);
            command
                .run(program, async { tokio::time::timeout(timeout, cancel.cancelled()).await })
                .await
        };
        result_of(ran.await)
    }

    /// Read a file of up to 2 MiB. One that is not UTF-8 text comes in Base64.
    #[tool(annotations(read_only_hint = true))]
    async fn read_file(&self, Parameters(file): Parameters<ReadFile>) -> CallToolResult {
        let read = async {
            let request = self.0.to_agent(&file.machine, None).uri(url_of(&file.path, None));
            let bytes = whole(self.0.send(request, "").await?.into_body()).await?;
            Ok(match str::from_utf8(&bytes) {
                Ok(text) => json!({"content": text, "base64": false}),
                Err(_) => json!({"content": BASE64.encode(&bytes), "base64": true}),
            })
        };
        result_of(read.await)
    }

    /// Make or replace a file, and any directories that lead to it.
    #[tool(annotations(idempotent_hint = true))]
    async fn write_file(&self, Parameters(file): Parameters<WriteFile>) -> CallToolResult {
        let written = async {
            ensure!(!file.path.ends_with('/'), "path must name a file, and not a directory");
            let mut bytes = file.content.into_bytes();
            if file.base64 {
                // The program `base64` breaks its lines.
                bytes.retain(|byte| !byte.is_ascii_whitespace());
                bytes = BASE64.decode(bytes).context("content is not Base64")?;
            }
            let (url, length) = (url_of(&file.path, file.user.as_deref()), bytes.len());
            let request = self.0.to_agent(&file.machine, None).method(Method::POST).uri(url);
            self.0.send(request.header(CONTENT_TYPE, "application/octet-stream"), bytes).await?;
            Ok(json!({"bytes": length}))
        };
        result_of(written.await)
    }

    /// Save a machine's files and running processes, to go back to with `restore` or to `fork`.
    #[tool(annotations(destructive_hint = false))]
    async fn checkpoint(&self, Parameters(it): Parameters<Machine>) -> CallToolResult {
        self.post(&it.machine, "checkpoints", None).await
    }

    /// Take a machine back to a checkpoint. All that has happened in it since is lost.
    #[tool]
    async fn restore(&self, Parameters(restore): Parameters<Restore>) -> CallToolResult {
        self.post(&restore.machine, "restore", Some(body_of(&restore))).await
    }

    /// Make a new machine as a copy of another, with its files and running processes.
    #[tool(annotations(destructive_hint = false))]
    async fn fork(&self, Parameters(fork): Parameters<Fork>) -> CallToolResult {
        self.post(&fork.machine, "fork", Some(body_of(&fork))).await
    }

    /// Make a URL that opens a machine's port in a browser. Whoever has the URL can use it.
    #[tool(annotations(destructive_hint = false))]
    async fn link(&self, Parameters(link): Parameters<Link>) -> CallToolResult {
        self.post(&link.machine, "links", Some(body_of(&link))).await
    }
}

impl Tools {
    async fn post(&self, machine: &Name, call: &str, body: Option<Value>) -> CallToolResult {
        self.call(Method::POST, &format!("/v1/machines/{machine}/{call}"), body).await
    }

    async fn call(&self, method: Method, path: &str, body: Option<Value>) -> CallToolResult {
        result_of(self.0.call(method, path, body).await.map(|answer| {
            let (head, mut json) = answer.into_parts();
            if head.headers.contains_key("roost-went-back") {
                json["warning"] =
                    "the machine has crashed, and may lack the writes before that".into();
            }
            json
        }))
    }
}

#[tool_handler(
    router = ROUTER,
    name = "roost",
    instructions = "Private Linux machines. Each sleeps when it is idle, and any tool wakes it as it was."
)]
impl ServerHandler for Tools {
    /// A tool runs in a task of its own, outside the call that brought its message.
    async fn call_tool(
        &self,
        request: CallToolRequestParams,
        context: RequestContext<RoleServer>,
    ) -> Result<CallToolResponse, ErrorData> {
        let call = contain_call_async(ROUTER.call(ToolCallContext::new(self, request, context)));
        call.await.map_err(|error| ErrorData::internal_error(error.message, None))?
    }
}

/// The arguments that were given, but for the machine, which is in the call's path.
fn body_of(arguments: &impl Serialize) -> Value {
    let Value::Object(mut fields) = json!(arguments) else { unreachable!("arguments have names") };
    fields.retain(|name, value| name != "machine" && !value.is_null());
    fields.into()
}

fn url_of(path: &str, user: Option<&str>) -> String {
    let query = serde_urlencoded::to_string([("path", Some(path)), ("username", user)]);
    format!("/files?{}", query.expect("it has only texts"))
}

/// A failure is a result too, so that the model reads why.
fn result_of(outcome: anyhow::Result<Value>) -> CallToolResult {
    match outcome {
        Ok(json) => CallToolResult::structured(json),
        Err(error) => CallToolResult::error(vec![ContentBlock::text(format!("{error:#}"))]),
    }
}

//! The tools. A model reads the comments on them and on their arguments.

use std::num::NonZero;
use std::pin::pin;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, ensure};
use base64::Engine;
use futures::FutureExt;
use http::Method;
use rmcp::handler::server::tool::{ToolCallContext, ToolRouter};
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::{CallToolRequestParams, CallToolResponse, CallToolResult, ContentBlock};
use rmcp::schemars::{self, JsonSchema};
use rmcp::service::RequestContext;
use rmcp::{ErrorData, RoleServer, ServerHandler, tool, tool_handler, tool_router};
use roost_agent::protocol::BASE64;
use roost_agent::protocol::process::{Program, Start};
use roost_agent_client::{Agent, Client, Command, Excerpt, whole};
use roost_driver::panics::contain_call_async;
use roost_types::{Name, Pairs};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

const DEFAULT_TIMEOUT_S: u64 = 60;
const MAX_TIMEOUT_S: u64 = 3600;
/// No model has room for more, of each of a command's outputs and of a file.
const MAX_OUTPUT_BYTES: usize = 64 << 10;
const MAX_FILE_BYTES: usize = 2 << 20;
/// The official client takes no event of over 1 MiB, and a result has its output both as data and in a text.
const MAX_TEXT_BYTES: usize = 300 << 10;

static ROUTER: LazyLock<ToolRouter<Tools>> = LazyLock::new(Tools::tool_router);

#[derive(Clone)]
pub struct Tools {
    client: Arc<Client>,
    /// It is cancelled once a tool has been called.
    pub began: CancellationToken,
    /// It cancels every `run`.
    pub stop: CancellationToken,
    pub runs: TaskTracker,
}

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
    /// It is killed, with all that it has started, after so many seconds: 60 by default, and 3600 at most.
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
        let (_running, either) = (self.runs.token(), self.stop.child_token());
        let command = Command::new(self.agent(run.machine, run.user), None);
        let command = Command { cancel: either.clone(), ..command };
        let process = Program { envs: run.env, cwd: run.cwd, ..Program::of_script(run.command) };
        let start = Start { process, ..Start::default() };
        let timeout_s = run.timeout_s.map_or(DEFAULT_TIMEOUT_S, NonZero::get);
        let ran = async {
            if run.background {
                ensure!(run.timeout_s.is_none(), "a command in the background has no timeout_s");
                return Ok(json!({"pid": command.detach(start).await?}));
            }
            ensure!(timeout_s <= MAX_TIMEOUT_S, "timeout_s may be {MAX_TIMEOUT_S} at most");
            run_to_end(command, Start { timeout_ms: Some(timeout_s * 1000), ..start }).await
        };
        let mut ran = pin!(ran.map(|outcome| fit_in_event(result_of(outcome))));
        if let Some(result) = cancel.run_until_cancelled(&mut ran).await {
            return result;
        }
        either.cancel();
        ran.await
    }

    /// Read a file of up to 2 MiB. One that is not UTF-8 text comes in Base64.
    #[tool(annotations(read_only_hint = true))]
    async fn read_file(&self, Parameters(file): Parameters<ReadFile>) -> CallToolResult {
        let read = async {
            let answer = self.agent(file.machine, None).download(&file.path).await?;
            let bytes = whole(answer, MAX_FILE_BYTES).await;
            let bytes = bytes.context("it was not read; `run` can read a part of a file")?;
            Ok(match str::from_utf8(&bytes) {
                Ok(text) => json!({"content": text, "base64": false}),
                Err(_) => json!({"content": BASE64.encode(&bytes), "base64": true}),
            })
        };
        result_of(read.await)
    }

    /// Make or replace a file, and any directories that lead to it. A file that is there keeps its
    /// owner and its mode.
    #[tool(annotations(idempotent_hint = true))]
    async fn write_file(&self, Parameters(file): Parameters<WriteFile>) -> CallToolResult {
        let written = async {
            let mut bytes = file.content.into_bytes();
            if file.base64 {
                // The program `base64` breaks its lines.
                bytes.retain(|byte| !byte.is_ascii_whitespace());
                bytes = BASE64.decode(bytes).context("content is not Base64")?;
            }
            let length = bytes.len();
            self.agent(file.machine, file.user).write(&file.path, bytes).await?;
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
    pub fn new(client: Client) -> Self {
        let (began, stop, runs) = Default::default();
        Self { client: client.into(), began, stop, runs }
    }

    fn agent(&self, machine: Name, user: Option<String>) -> Agent {
        Agent { client: Client::clone(&self.client), machine, user }
    }

    async fn post(&self, machine: &Name, call: &str, body: Option<Value>) -> CallToolResult {
        self.call(Method::POST, &format!("/v1/machines/{machine}/{call}"), body).await
    }

    async fn call(&self, method: Method, path: &str, body: Option<Value>) -> CallToolResult {
        result_of(self.client.call(method, path, body).await.map(|answer| {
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
        self.began.cancel();
        // Only `run` has more to do once it is cancelled. Any other tool might otherwise act much later.
        let cancel =
            if request.name == "run" { CancellationToken::new() } else { context.ct.clone() };
        let call = contain_call_async(ROUTER.call(ToolCallContext::new(self, request, context)));
        let outcome = cancel.run_until_cancelled(call).await;
        let outcome =
            outcome.ok_or_else(|| ErrorData::internal_error("the call was cancelled", None))?;
        outcome.map_err(|error| ErrorData::internal_error(error.message, None))?
    }
}

async fn run_to_end(command: Command, start: Start) -> anyhow::Result<Value> {
    let mut outputs = [MAX_OUTPUT_BYTES; 2].map(Excerpt::new);
    let mut follower = command.start(start).await?;
    let end =
        follower.collect(|bytes, is_stderr| outputs[usize::from(is_stderr)].push(bytes)).await?;
    let [stdout, stderr] = outputs.map(Excerpt::into_text);
    let mut ran = json!({
        "exit_code": end.exit_code, "stdout": stdout, "stderr": stderr, "timed_out": end.timed_out,
    });
    if let Some(warning) = end.warning {
        ran["warning"] = warning.into();
    }
    Ok(ran)
}

/// The arguments that were given, but for the machine, which is in the call's path.
fn body_of(arguments: &impl Serialize) -> Value {
    let Value::Object(mut fields) = json!(arguments) else { unreachable!("arguments have names") };
    fields.retain(|name, value| name != "machine" && !value.is_null());
    fields.into()
}

/// JSON takes six bytes for a control character. If a command has printed very many, only the data keeps
/// them, and the text has a question mark for each.
fn fit_in_event(mut result: CallToolResult) -> CallToolResult {
    let is_large = |json: &&Value| json.to_string().len() > MAX_TEXT_BYTES;
    if let Some(mut json) = result.structured_content.as_ref().filter(is_large).cloned() {
        for output in ["stdout", "stderr"] {
            let text = json[output].as_str().unwrap_or_default();
            json[output] = text.replace(|it| it < ' ' && !"\t\n\r".contains(it), "?").into();
        }
        result.content = vec![ContentBlock::text(json.to_string())];
    }
    result
}

/// A failure is a result too, so that the model reads why.
fn result_of(outcome: anyhow::Result<Value>) -> CallToolResult {
    match outcome {
        Ok(json) => CallToolResult::structured(json),
        Err(error) => CallToolResult::error(vec![ContentBlock::text(format!("{error:#}"))]),
    }
}

//! `Template.build`. A client orders a build, sends the files of each `COPY`, sends the steps, and then
//! asks how it is going. Each of those calls may reach another host.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, Request, State};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use http::header::HOST;
use http::{HeaderMap, StatusCode, Uri};
use roost_image::dockerfile::{Budget, Word};
use roost_image::recipe::{Copy, Effect, Files, Owner, Recipe, Sizes, Source, Start, Step, base};
use roost_image::{KEEP_RECORDS_FOR, Line, Phase, Title, Uuid};
use roost_node::Node;
use roost_types::{Code, Name, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::templates::{date, status_of};
use super::{refuse_any, snapshots, unsupported};
use crate::api::Api;
use crate::api::builds::{LongInput, pieces_of};
use crate::api::extract::{InPath, Input, ProjectCall, Reply, bad, bearer, turn_to_upload};
use crate::auth::{Tokens, Verified};
use crate::error::starting;

/// E2B's own limit.
const MAX_LOG_ENTRIES: usize = 100;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NewBuild {
    name: Option<String>,
    alias: Option<String>,
    tags: Option<Vec<String>>,
    cpu_count: Option<u32>,
    #[serde(rename = "memoryMB")]
    memory_mib: Option<u32>,
    /// A sandbox may have any sizes, whatever its template, so these two are only checked.
    max_cpu_count: Option<u32>,
    #[serde(rename = "maxMemoryMB")]
    max_memory_mib: Option<u32>,
    min_free_disk_mb: Option<u32>,
}

pub async fn order(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    Input(new): Input<NewBuild>,
) -> Reply<(StatusCode, Json<Value>)> {
    let name = new.name.or(new.alias).ok_or_else(|| bad("a template needs a name"))?;
    let ranges = [new.cpu_count.zip(new.max_cpu_count), new.memory_mib.zip(new.max_memory_mib)];
    if ranges.into_iter().flatten().any(|(usual, most)| most < usual) {
        return Err(bad("maxCpuCount and maxMemoryMB must be at least cpuCount and memoryMB"));
    }
    let (title, mut tags) = (Title::parse(&name)?, new.tags.unwrap_or_default());
    if name.contains(':') || tags.is_empty() {
        tags.push(title.tag.clone());
    }
    tags.sort();
    tags.dedup();
    let titles = tags.iter().map(|tag| title.with_tag(tag)).collect::<Result<_>>()?;
    if snapshots::find_own(&call.node, &title.template_name()).await?.is_some() {
        return Err(Code::NameTaken.because(format!("there is a snapshot named {name}")).into());
    }
    let (memory_mib, more_disk_mib) = (new.memory_mib, new.min_free_disk_mb.unwrap_or(0));
    let sizes = Sizes { memory_mib, disk_mib: None, cpus: new.cpu_count, more_disk_mib };
    call.node.check_storage(call.node.project()).await?;
    let builds = api.builds(&call.node);
    let order = builds.order(builds.order_of(titles, true, sizes));
    let (id, names) = (api.in_time(&call.node, order).await?.id, [&title.template]);
    let answer = json!({
        "templateID": title.template_name(),
        "buildID": id,
        "public": false,
        "names": names,
        "aliases": names,
        "tags": tags,
    });
    Ok((StatusCode::ACCEPTED, Json(answer)))
}

const TICKET_LASTS_MS: u64 = KEEP_RECORDS_FOR.as_millis() as u64 / 12;

/// The query of an upload's URL. The SDKs send no key there, so it has a signature instead.
#[derive(Serialize, Deserialize)]
struct Ticket {
    project: Option<Name>,
    hash: String,
    expires_unix_ms: u64,
    /// The project's token that asked for it, and with which it ends.
    maker: Option<Name>,
    signature: String,
}

impl Ticket {
    fn signed_by(&self, tokens: &Tokens) -> blake3::Hash {
        let mut signed = vec![json!(self.project), json!(self.hash), json!(self.expires_unix_ms)];
        signed.extend(self.maker.iter().map(|maker| json!(maker)));
        tokens.sign_upload(json!(signed).to_string().as_bytes())
    }

    /// Makes `body` fail unless the ticket's token stands both before it and after it.
    fn guard<S: Stream<Item = Result<Bytes>> + Unpin>(
        &self,
        node: &Node,
        body: S,
    ) -> impl Stream<Item = Result<Bytes>> + Unpin + use<S> {
        let check = || {
            // An early build gave projects tickets that name no maker.
            let is_unnamed = self.project.is_some() && self.maker.is_none();
            let node = self.maker.iter().cloned().fold(node.clone(), Node::for_token);
            let checking = async move {
                match is_unnamed {
                    true => Err(Code::Unauthorized.because("this URL's token has ended")),
                    false => node.project_life().await.map(drop),
                }
            };
            let refusal = checking.map(|checked| stream::iter(checked.err().map(Err)));
            refusal.flatten_stream().boxed()
        };
        check().chain(body).chain(check())
    }
}

pub async fn offer_upload(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath((_template, hash)): InPath<(String, String)>,
    uri: Uri,
    headers: HeaderMap,
) -> Reply<(StatusCode, Json<Value>)> {
    let expires_unix_ms = call.node.unix_time_ms() + TICKET_LASTS_MS;
    let source = api.tokens.source_of(bearer(&headers));
    let expires_unix_ms =
        source.iter().map(|it| it.expires_unix_ms).fold(expires_unix_ms, u64::min);
    let mut ticket = Ticket {
        project: call.node.project().cloned(),
        hash,
        expires_unix_ms,
        maker: source.and_then(|mut it| it.ids.pop()),
        signature: String::new(),
    };
    let builds = api.builds(&call.node);
    let is_present =
        api.in_time(&call.node, builds.has_upload(&ticket.hash, ticket.maker.as_ref())).await?;
    ticket.signature = ticket.signed_by(&api.tokens).to_string();
    let query = serde_urlencoded::to_string(ticket).expect("a ticket is plain data");
    let header = |name: &str| headers.get(name).and_then(|value| value.to_str().ok());
    let host =
        uri.authority().map(|it| it.as_str()).or(header(HOST.as_str())).unwrap_or(&api.domain);
    let has_tls = api.has_tls || crate::ingress::claims_tls(&headers);
    let url = format!("{}://{host}/template-files?{query}", if has_tls { "https" } else { "http" });
    Ok((StatusCode::CREATED, Json(json!({"present": is_present, "url": url}))))
}

pub async fn upload(State(api): State<Arc<Api>>, request: Request) -> Reply<()> {
    let Query(ticket) = Query::<Ticket>::try_from_uri(request.uri()).map_err(bad)?;
    let node = api.node.get().ok_or_else(starting)?;
    let is_signed = ticket
        .signature
        .parse()
        .is_ok_and(|it: blake3::Hash| api.tokens.signers().any(|by| it == ticket.signed_by(by)));
    if !is_signed || ticket.expires_unix_ms < node.unix_time_ms() {
        return Err(Code::Forbidden.because("this URL has expired, or is not this fleet's").into());
    }
    let caller = Verified::of_signed_url(ticket.project.clone());
    let (head, body) = request.into_parts();
    // Otherwise it would be among the first connections to be closed when there are too many.
    roost_listener::Connection::attribute(&head.extensions, caller.caller(), || caller.project());
    api.calls.admit(&head.extensions, &caller)?;
    turn_to_upload(&api, &head.extensions, ticket.project.clone()).await?;
    let body = ticket.guard(node, pieces_of(body));
    let node = node.clone().for_project(ticket.project);
    Ok(api.builds(&node).receive(Some(ticket.hash), ticket.maker, body).await.map(drop)?)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Template {
    from_image: Option<String>,
    from_template: Option<String>,
    from_image_registry: Option<Registry>,
    steps: Option<Vec<TemplateStep>>,
    force: Option<bool>,
    start_cmd: Option<String>,
    ready_cmd: Option<String>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", rename_all_fields = "camelCase")]
enum Registry {
    #[serde(rename = "registry")]
    Plain {
        username: String,
        password: String,
    },
    Gcp {
        service_account_json: String,
    },
    Aws {},
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct TemplateStep {
    r#type: String,
    args: Option<Vec<String>>,
    files_hash: Option<String>,
    force: Option<bool>,
}

impl TemplateStep {
    fn into_step(self, budget: &Budget) -> Result<Step> {
        let (kind, arguments) = (self.r#type.to_ascii_uppercase(), self.args.unwrap_or_default());
        let given = |index: usize| arguments.get(index).filter(|it| !it.is_empty()).cloned();
        // A value that a shell could not read is meant as it is, and so are two backslashes.
        let word = |text: &str, read: fn(&str, &Budget) -> anyhow::Result<Word>| {
            read(&text.replace(r"\\", r"\\\\"), budget).unwrap_or_else(|_| Word::literal(text))
        };
        let pairs = || {
            arguments
                .as_chunks()
                .0
                .iter()
                .map(|[name, it]| (String::clone(name), word(it, Word::with_variables)))
                .collect()
        };
        let effect = match (&*kind, &arguments[..], self.files_hash) {
            ("RUN", [script, ..], _) => {
                Effect::RunAsInSandbox { script: script.clone(), user: given(1) }
            }
            ("COPY" | "ADD", [source, destination, ..], Some(upload)) => {
                // The client has sent only what matches, so the directory above a wildcard is copied.
                let names =
                    source.split('/').take_while(|name| !name.contains(['*', '?', '[', '{']));
                Effect::Copy(Copy {
                    files: Files::Within {
                        upload,
                        heading: format!("COPY {source} {destination}"),
                        path: Vec::from_iter(names).join("/"),
                    },
                    destination: word(destination, Word::keeping_unset),
                    owner: given(2)
                        .map_or(Owner::Usual, |owner| Owner::Named(Word::literal(owner))),
                    mode: given(3).map(Word::literal),
                    unpacks: false,
                    follows_links: true,
                })
            }
            ("ENV", _, _) if arguments.len().is_multiple_of(2) => Effect::Env(pairs()),
            ("ARG", _, _) if arguments.len().is_multiple_of(2) => Effect::Arg(pairs()),
            ("WORKDIR", [path], _) => Effect::WorkdirAsInSandbox(word(path, Word::keeping_unset)),
            ("USER", [name, ..], _) => Effect::Account {
                name: name.clone(),
                is_sudoer: given(1).is_some_and(|it| it == "true"),
            },
            _ => {
                return Err(unsupported(&format!(
                    "the step {kind:.40} with {} argument(s)",
                    arguments.len()
                )));
            }
        };
        // Values may be secrets, and a log is read more widely than a template.
        let shown = arguments.iter().step_by(if matches!(&*kind, "ENV" | "ARG") { 2 } else { 1 });
        let text = shown
            .take(if kind == "RUN" { 1 } else { usize::MAX })
            .fold(kind.clone(), |all, it| all + " " + it);
        budget.spend(size_of::<Step>()).map_err(|error| Code::TooLarge.because(error))?;
        Ok(Step { text, effect, skips_cache: self.force == Some(true) })
    }
}

impl Template {
    async fn source(&self, node: &Node) -> Result<Source> {
        let given = |text: &Option<String>| text.clone().filter(|it| !it.is_empty());
        Ok(match (given(&self.from_image), given(&self.from_template)) {
            // The SDKs ask for this unless they are told otherwise. It is what E2B's `base` is made from.
            (Some(image), None) if image.trim_end_matches(":latest") == "e2bdev/base" => {
                Source::Image(base().to_string())
            }
            (Some(reference), None) => Source::Registry(reference),
            (None, Some(title)) => {
                match snapshots::meant_by(node, &Title::parse(&title)?.name()).await? {
                    Some(snapshot) => Source::Machine(snapshot.name),
                    None => Source::Image(title),
                }
            }
            _ => {
                return Err(Code::BadRequest.because("give just one of fromImage and fromTemplate"));
            }
        })
    }

    fn into_recipe(self, from: Source) -> Result<Recipe> {
        let (steps, budget) = (self.steps.into_iter().flatten(), Budget::default());
        let steps = steps.map(|step| step.into_step(&budget)).collect::<Result<_>>()?;
        let mut recipe = Recipe::of_template(from, steps);
        match self.from_image_registry {
            Some(Registry::Plain { username, password }) => recipe.log_in(None, username, password),
            Some(Registry::Gcp { service_account_json }) => {
                recipe.log_in(None, "_json_key".into(), service_account_json)
            }
            other => refuse_any([(
                other.is_some(),
                "AWS keys for a registry; give the username AWS and `aws ecr get-login-password`",
            )]),
        }?;
        let [script, check] =
            [self.start_cmd, self.ready_cmd].map(|it| it.filter(|it| !it.is_empty()));
        let start = (script.is_some() || check.is_some()).then_some(Start { script, check });
        Ok(Recipe { start, skips_cache: self.force == Some(true), ..recipe })
    }
}

pub async fn start(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath((_template, id)): InPath<(String, Uuid)>,
    Input(template): LongInput<Template>,
) -> Reply<StatusCode> {
    api.refuse_builds_if_leaving()?;
    let (builds, source) = (api.builds(&call.node), template.source(&call.node).await?);
    let recipe = call.node.off_thread(move |_| template.into_recipe(source)).await??;
    call.node.check_storage(call.node.project()).await?;
    let waiting = api.in_time(&call.node, builds.read(id)).await?;
    api.in_time(&call.node, builds.check(&waiting.order, &recipe)).await?;
    api.see_through(&call.node, async move { builds.start(waiting, recipe).await }).await?;
    Ok(StatusCode::ACCEPTED)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct LogPart {
    logs_offset: Option<usize>,
    limit: Option<usize>,
}

pub async fn status(
    State(api): State<Arc<Api>>,
    call: ProjectCall,
    InPath((_template, id)): InPath<(String, Uuid)>,
    uri: Uri,
) -> Reply<Json<Value>> {
    let Query(LogPart { logs_offset, limit }) = Query::try_from_uri(&uri).map_err(bad)?;
    let build = api.in_time(&call.node, api.builds(&call.node).read(id)).await?;
    let builds = api.builds(&call.node);
    let most = limit.map_or(MAX_LOG_ENTRIES, |limit| limit.min(MAX_LOG_ENTRIES));
    let lines = api.in_time(&call.node, builds.lines(&build, logs_offset.unwrap_or(0), most));
    let entry = |Line { unix_ms, step, text }| {
        let step = step.as_deref().unwrap_or("base");
        json!({"timestamp": date(unix_ms), "level": "info", "message": text, "step": step})
    };
    let mut answer = json!({
        "templateID": build.order.titles[0].template_name(),
        "buildID": id,
        "status": status_of(&build.phase),
        "logs": [],
        "logEntries": Vec::from_iter(lines.await?.into_iter().map(entry)),
    });
    if let Phase::Failed(failure) = &build.phase {
        let step = failure.step.as_deref().unwrap_or("base");
        answer["reason"] = json!({"message": failure.message, "step": step, "logEntries": []});
    }
    Ok(Json(answer))
}

#[cfg(test)]
mod tests;

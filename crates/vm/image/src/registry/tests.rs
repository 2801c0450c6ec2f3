//! Registries that misbehave. Every server here is the test's own, on loopback.

use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::json;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use super::*;

const PASSWORD: &str = "open-sesame";
/// An answer with this at its end goes on for ever.
const ENDLESS: &str = "…";

/// Gives the address of a server that answers by the path, and the requests that it has had.
async fn serve(
    answer: impl Fn(&str) -> String + Send + 'static,
) -> (String, Arc<Mutex<Vec<String>>>) {
    serve_at(TcpListener::bind("127.0.0.1:0").await.unwrap(), answer)
}

fn serve_at(
    listener: TcpListener,
    answer: impl Fn(&str) -> String + Send + 'static,
) -> (String, Arc<Mutex<Vec<String>>>) {
    let (address, requests) = (listener.local_addr().unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let seen = requests.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let mut request = Vec::with_capacity(8192);
            stream.read_buf(&mut request).await.unwrap_or_default();
            let request = String::from_utf8_lossy(&request).into_owned();
            let path = request.strip_prefix("GET ").and_then(|rest| rest.split(' ').next());
            let answer = path.map_or("400 No TLS\r\n\r\n".into(), &answer);
            seen.lock().push(request);
            tokio::spawn(async move {
                let mut sent = stream.write_all(format!("HTTP/1.0 {answer}").as_bytes()).await;
                while sent.is_ok() && answer.ends_with(ENDLESS) {
                    sent = stream.write_all(&[b' '; 1 << 16]).await;
                }
            });
        }
    });
    (address.to_string(), requests)
}

fn digest(text: &str) -> String {
    super::digest::of(text.as_bytes())
}

/// A registry with an index, of which one image is for this platform and has the layer `layer`.
fn honest(path: &str) -> String {
    let described =
        |text: &str| json!({"mediaType": "x", "digest": digest(text), "size": text.len()});
    let rootfs = json!({"type": "layers", "diff_ids": []});
    let config = json!({"os": "linux", "architecture": "amd64", "rootfs": rootfs}).to_string();
    let manifest =
        json!({"schemaVersion": 2, "config": described(&config), "layers": [described("layer")]});
    let entries =
        [("absent".into(), "arm64"), (manifest.to_string(), "amd64")].map(|(text, it)| {
            let mut entry = described(&text);
            entry["platform"] = json!({"os": "linux", "architecture": it});
            entry
        });
    let index = json!({"schemaVersion": 2, "manifests": entries}).to_string();
    let body = [config, manifest.to_string(), "layer".into()]
        .into_iter()
        .find(|it| path.ends_with(&digest(it)));
    format!("200 OK\r\n\r\n{}", body.unwrap_or(index))
}

/// An honest registry, but for its `answer` to paths that end in `end`.
async fn registry_but(end: &str, answer: &str) -> String {
    let (end, answer) = (end.to_owned(), answer.to_owned());
    serve(move |path| if path.ends_with(&end) { answer.clone() } else { honest(path) }).await.0
}

/// The layer, or else the error.
async fn pull(registry: &str, allowed: &[&str]) -> String {
    let rules =
        Rules { allowed: allowed.iter().map(|&it| it.into()).collect(), ..Rules::default() };
    let login = Login { registry: registry.into(), user: "vole".into(), password: PASSWORD.into() };
    let scratch = tempfile::tempdir().unwrap();
    let pulled = async {
        let pull = Pull::begin(&rules, &format!("{registry}/app:v1"), Some(&login)).await?;
        pull.download(&scratch.path().join("layers"), drop).await?;
        anyhow::Ok(std::fs::read_to_string(scratch.path().join("layers/0"))?)
    };
    pulled.await.unwrap_or_else(|error| format!("{error:#}"))
}

#[tokio::test]
async fn neither_a_reference_nor_a_redirect_nor_a_realm_leads_to_a_server_that_is_not_allowed() {
    let (inner, requests) = serve(|path| match path.starts_with("/token") {
        true => "200 OK\r\n\r\n{\"token\": \"t\"}".into(),
        false => "200 OK\r\n\r\nlayer".into(),
    })
    .await;
    let by_name = inner.replace("127.0.0.1", "localhost");
    assert!(pull(&by_name, &[]).await.contains(&format!("--registry-allow {by_name}")));
    let mut plain = Vec::new();
    for scheme in ["https", "http"] {
        let redirect = format!("307 Moved\r\nlocation: {scheme}://{inner}/blob\r\n\r\n");
        let challenge = format!(
            "401 No\r\nwww-authenticate: Bearer realm=\"{scheme}://{inner}/token\"\r\n\r\n"
        );
        plain = vec![
            registry_but(&digest("layer"), &redirect).await,
            registry_but("/v2/", &challenge).await,
        ];
        for registry in &plain {
            let error = pull(registry, &[registry]).await;
            assert!(error.contains(&format!("--registry-allow {inner}")), "{error}");
        }
    }
    assert_eq!(*requests.lock(), [""; 0]);
    for registry in &plain {
        assert_eq!(pull(registry, &[registry, &inner]).await, "layer");
    }
    let logins =
        Vec::from_iter(requests.lock().iter().map(|it| it.matches("authorization").count()));
    assert_eq!(logins, [0, 1], "only the realm is given a password");
}

#[tokio::test]
async fn a_wrong_endless_or_telltale_answer_gets_a_clear_error() {
    let (layer, echo) = (digest("layer"), format!("500 No\r\n\r\n\x1b[2Jyou said {PASSWORD}"));
    for (end, answer, expected) in [
        (&*layer, "200 OK\r\n\r\nliar!", "layer 1 of 1: Invalid digest"),
        (&layer, "200 OK\r\n\r\n…", "layer 1 of 1: it is longer than 5 bytes"),
        ("v1", "200 OK\r\n\r\n…", "the server's answer is too long"),
        ("v1", "200 OK\r\n\r\n<html>", "its manifest is malformed"),
        ("v1", &echo, "message: you said …"),
    ] {
        let registry = registry_but(end, answer).await;
        let error = pull(&registry, &[&registry]).await;
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_that_trickles_is_given_up() {
    let began = Instant::now();
    let byte =
        |()| futures::FutureExt::map(tokio::time::sleep(STALL_TIMEOUT / 2), |()| Ok("x".into()));
    let saved = save(stream::repeat(()).then(byte).boxed(), u64::MAX, tokio::io::sink()).await;
    assert_eq!(
        (saved.unwrap_err().to_string(), began.elapsed()),
        (STALLED.into(), MANIFEST_TIMEOUT)
    );
}

/// A registry that wants a token only once its image is read. `tokens` answers for those.
async fn private_registry(tokens: impl Fn(usize) -> String + Send + 'static) -> (String, String) {
    let asked = Mutex::new(0..);
    let (realm, logins) = serve(move |_| tokens(asked.lock().next().unwrap())).await;
    let challenge =
        format!("401 No\r\nwww-authenticate: Bearer realm=\"http://{realm}/t\"\r\n\r\n");
    let login = proxy::encode_login("vole", PASSWORD);
    let is_let_in = Mutex::new(0);
    let answer = move |path: &str| {
        // Each token is good for one call, as if it then expired.
        let logins = logins.lock().iter().filter(|it| it.contains(&login)).count();
        let is_fresh = std::mem::replace(&mut *is_let_in.lock(), logins) < logins;
        if is_fresh || path == "/v2/" { honest(path) } else { challenge.clone() }
    };
    (serve(answer).await.0, realm)
}

#[tokio::test]
async fn a_challenge_is_answered_at_any_call_and_only_a_refusal_is_blamed_on_the_password() {
    const GRANTED: &str = "200 OK\r\n\r\n{\"access_token\": \"t\"}";
    for (second, expected) in [
        (GRANTED, "layer"),
        ("429 Busy\r\nretry-after: 1\r\n\r\n", "layer"),
        ("503 Down\r\nretry-after: 3600\r\n\r\n", "answers 503 Service Unavailable"),
        ("401 No\r\n\r\n", "refuses this username and password"),
        ("200 OK\r\n\r\n{\"token\": \"t\\n\"}", "token is malformed"),
        ("200 OK\r\n\r\n…", "the server's answer is too long"),
    ] {
        let (registry, realm) =
            private_registry(move |asked| if asked == 1 { second } else { GRANTED }.into()).await;
        let pulled = pull(&registry, &[&registry, &realm]).await;
        assert!(pulled.ends_with(expected), "{pulled}");
    }
}

#[tokio::test]
async fn a_pull_outlasts_one_busy_or_cut_answer_to_each_call() {
    for fault in ["429 Busy\r\n\r\n", "200 OK\r\ncontent-length: 5\r\n\r\nl"] {
        let seen = Mutex::new(BTreeSet::new());
        let answer = move |path: &str| match seen.lock().insert(path.to_owned()) {
            true => fault.into(),
            false => honest(path),
        };
        let registry = serve(answer).await.0;
        assert_eq!(pull(&registry, &[&registry]).await, "layer");
    }
}

#[tokio::test]
async fn an_error_of_megabytes_is_not_read() {
    let detail = "0,".repeat(1 << 20);
    let error =
        format!(r#"{{"errors":[{{"code":"DENIED","message":"read","detail":[{detail}0]}}]}}"#);
    for end in ["v1", &digest("layer")] {
        let registry = registry_but(end, &format!("404 No\r\n\r\n{error}")).await;
        let error = pull(&registry, &[&registry]).await;
        assert!(error.ends_with("the registry answers 404 Not Found"), "{error}");
    }
}

#[tokio::test]
async fn a_registry_that_refuses_connections_is_tried_again_and_is_not_taken_to_lack_tls() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let registry = socket.local_addr().unwrap().to_string();
    let reference = parse(&format!("{registry}/app:v1")).unwrap();
    let rules = Rules { allowed: vec![registry], ..Rules::default() };
    let mut session = Session::new(&rules, &reference, None).await.unwrap();
    assert!(session.open(true).await.unwrap_err().to_string().contains("cannot reach"));

    let (socket, requests) = (Mutex::new(Some(socket)), std::sync::OnceLock::new());
    let attempt = || async {
        let answer = session.get("manifests/v1", &[]).await;
        if let Some(socket) = socket.lock().take() {
            requests.set(serve_at(socket.listen(8).unwrap(), honest).1).unwrap();
        }
        answer
    };
    assert!(session.retried(attempt).await.is_err(), "it still speaks TLS");
    assert_eq!(requests.get().unwrap().lock().len(), 3);
}

#[tokio::test]
async fn a_download_outlasts_one_busy_cut_or_missing_answer() {
    for fault in ["503 Busy\r\n\r\n", "200 OK\r\ncontent-length: 9\r\n\r\nlonger", ""] {
        let first = Mutex::new(Some(fault));
        let answer = move |_: &str| first.lock().take().unwrap_or("200 OK\r\n\r\nfile").into();
        let (server, file) = (serve(answer).await.0, tempfile::NamedTempFile::new().unwrap());
        let rules = Rules { allowed: vec![server.clone()], ..Rules::default() };
        fetch(&rules, &format!("http://{server}/file"), 99, file.path()).await.unwrap();
        assert_eq!(std::fs::read_to_string(file).unwrap(), "file");
    }
}

#[tokio::test]
async fn a_download_has_the_date_that_its_server_gives() {
    let answer =
        |_: &str| "200 OK\r\nlast-modified: Fri, 02 Jan 1970 00:00:00 GMT\r\n\r\nfile".into();
    let (server, file) = (serve(answer).await.0, tempfile::NamedTempFile::new().unwrap());
    let rules = Rules { allowed: vec![server.clone()], ..Rules::default() };
    fetch(&rules, &format!("http://{server}/file"), 99, file.path()).await.unwrap();
    let date = file.path().metadata().unwrap().modified().unwrap();
    assert_eq!(date, std::time::UNIX_EPOCH + Duration::from_secs(86_400));
}

#[tokio::test]
async fn a_pull_looks_at_every_entry_of_an_index_that_names_no_platforms() {
    for (architectures, is_nested, expected) in [
        (["arm64", "amd64"], true, "amd64"),
        (["arm64", "amd64"], false, "amd64"),
        (["arm64", "s390x"], false, "it is for linux/arm64, linux/s390x, not linux/amd64"),
    ] {
        let mut blobs = Vec::new();
        let mut put = |text: String| {
            let described = json!({"mediaType": "x", "digest": digest(&text), "size": text.len()});
            blobs.push(text);
            described
        };
        let index = |entries: &[_]| json!({"schemaVersion": 2, "manifests": entries}).to_string();
        let entries = architectures.map(|architecture| {
            let platform = json!({"os": "linux", "architecture": architecture});
            let (config, layer) = (put(platform.to_string()), put(architecture.into()));
            let mut entry =
                put(json!({"schemaVersion": 2, "config": config, "layers": [layer]}).to_string());
            if is_nested {
                entry["platform"] = platform;
                entry = put(index(&[entry]));
            }
            entry
        });
        let top = index(&entries);
        let answer = move |path: &str| {
            let body = blobs.iter().find(|it| path.ends_with(&digest(it)));
            format!("200 OK\r\n\r\n{}", body.unwrap_or(&top))
        };
        let registry = serve(answer).await.0;
        assert_eq!(pull(&registry, &[&registry]).await, expected);
    }
}

//! Hosts that leave and come back behind a load balancer.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::future::join_all;
use roost_client::Tls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::admin::audit_lines;
use crate::harness::*;

const GUIDE: &str = include_str!("../../../../../docs/guide/installing.md");
const DOMAIN: &str = "machines.example.com";
/// Ports of the fleet's own address that no host has.
const FRONT_PORT: u16 = 20_443;
const STATS_PORT: u16 = 20_444;

fn in_guide(after: &str, until: &str) -> &'static str {
    GUIDE.split_once(after).unwrap().1.split_once(until).unwrap().0
}

/// Three hosts and an HAProxy, all set up as the guide says.
struct Site {
    fleet: Fleet,
    front: Client,
    stats: Client,
    _haproxy: Child,
}

impl Site {
    async fn start() -> Self {
        Self::with_proxy_protocol(false).await
    }

    async fn with_proxy_protocol(is_spoken: bool) -> Self {
        let fleet = Fleet::start(FleetSpec::new(ROOST, 0)).await.unwrap();
        let write = |name: &str, text: String| {
            std::fs::write(fleet.dir().join(name), text).unwrap();
            fleet.dir().join(name).display().to_string()
        };
        let made = rcgen::generate_simple_self_signed([format!("*.{DOMAIN}")]).unwrap();
        let pem = write("wildcard.pem", made.cert.pem() + &made.signing_key.serialize_pem());
        let tls = Tls::new(&format!("api.{DOMAIN}"), Some(pem.as_ref())).unwrap();
        let mut host = HostSpec { tls: Some(tls.clone()), ..HostSpec::default() };
        let linger_s = in_guide("ROOST_LINGER_S=", "\n");
        let flags =
            ["--tls-cert", &pem, "--tls-key", &pem, "--domain", DOMAIN, "--linger-s", linger_s];
        host.process.args = flags.map(String::from).into();

        let at = |port| SocketAddr::new(fleet.client(Member::Bucket).addr().ip(), port);
        let mut config = in_guide("```haproxy\n", "```").to_owned();
        if is_spoken {
            let flags = ["--proxy-protocol-from", "127.0.0.2/32", "--log-format", "json"];
            host.process.args.extend(flags.map(String::from));
            let more = in_guide("```text\n    default-server ", "\n");
            let line = format!("    default-server source 127.0.0.2 {more}\nlisten roost");
            config = config.replace("listen roost", &line);
        }
        for index in 0..3 {
            fleet.add_host(host.clone()).await.unwrap();
            let address = fleet.client(index).addr().to_string();
            config = config.replace(&format!("192.0.2.{}:443", 17 + index), &address);
        }
        config = config.replace(" :443 ", &format!(" {} ", at(FRONT_PORT)));
        config = config.replace("@system-ca", &write("authority.pem", made.cert.pem()));
        config += &format!("listen stats\n mode http\n bind {}\n stats uri /\n", at(STATS_PORT));
        let mut haproxy = Command::new("haproxy");
        haproxy.args(["-db", "-n", "200", "-f", &write("haproxy.cfg", config)]).kill_on_drop(true);

        let front = Client::new(at(FRONT_PORT)).with_token(&fleet.spec().token);
        let (front, stats) = (front.with_domain(DOMAIN).with_tls(tls), Client::new(at(STATS_PORT)));
        Self { fleet, front, stats, _haproxy: haproxy.spawn().unwrap() }
    }

    async fn await_all_up(&self) {
        self.await_all(",UP,", "L7OK,").await;
    }

    async fn await_all(&self, state: &str, check: &str) {
        until("HAProxy finds every host in that state", async || {
            let Ok(table) = self.stats.send(&get("/;csv")).await else { return false };
            let is_so = |row: &&str| {
                row.starts_with("roost,") && row.contains(state) && row.contains(check)
            };
            String::from_utf8_lossy(&table.body).lines().filter(is_so).count() == 3
        })
        .await;
    }
}

#[tokio::test]
async fn a_rolling_restart_behind_haproxy_with_the_guides_settings_fails_no_request() {
    let site = Site::start().await;
    let (Site { fleet, front, .. }, done) = (&site, Cell::new(false));
    site.await_all_up().await;
    let user = async |index: u64| {
        let name = format!("vole-{index}");
        let idle_timeout_ms = Some(index % 3 * 20);
        front.create(&NewMachine { idle_timeout_ms, ..NewMachine::named(&name) }).await.unwrap();
        for round in (1..).take_while(|_| !done.get()) {
            assert_eq!(front.mark(&name, round).await.counter, round);
            front.check_mark(&name, round).await;
            tokio::time::sleep(Duration::from_millis(round % 5 * 20)).await;
        }
    };
    let operator = async {
        for host in 0..3 {
            let signalled = Instant::now();
            assert!(fleet.terminate(host, TEST_TIMEOUT).await.unwrap().success());
            assert!(
                signalled.elapsed().as_secs() >= in_guide("ROOST_LINGER_S=", "\n").parse().unwrap()
            );
            fleet.restart(host).await.unwrap();
            site.await_all_up().await;
        }
        done.set(true);
    };
    tokio::join!(join_all((0..9).map(user)), operator);
}

/// HAProxy is given no key. So a client's TLS ends at a host, and nothing between can frame, repeat or add to a request.
#[tokio::test]
async fn haproxy_with_the_guides_settings_gives_hosts_each_clients_own_connection() {
    let site = Site::start().await;
    site.await_all_up().await;
    let mut ids = Vec::new();
    for _ in 0..4 {
        let answer = site.front.call(&get("/v1/machines")).await.unwrap();
        ids.push(u64::from_str_radix(answer.header("roost-request-id").unwrap(), 16).unwrap());
    }
    assert_eq!(ids, Vec::from_iter((0..4).map(|turn| ids[0].wrapping_add(turn))));
}

#[tokio::test]
async fn haproxy_with_the_guides_proxy_protocol_gives_hosts_each_clients_address() {
    let site = Site::with_proxy_protocol(true).await;
    site.await_all_up().await;
    site.front.make("vole").await;
    let lines = || (0..3).flat_map(|host| audit_lines(&site.fleet, host, &["path", "client"]));
    until("the call is logged", async || lines().count() > 0).await;
    assert_eq!(lines().next().unwrap(), json!(["/v1/machines", "127.0.0.1"]));
}

/// P1333.
#[tokio::test]
async fn haproxy_with_the_guides_settings_passes_on_the_503_when_no_host_is_healthy() {
    let site = Site::start().await;
    site.await_all_up().await;
    site.fleet.signal(Member::Bucket, Signal::STOP);
    site.await_all(",NOLB,", "L7OKC,").await;
    let create = post("/v1/machines").json(&json!({"name": "vole"}));
    let answer = site.front.send(&create).await.unwrap();
    assert_eq!(answer.status, 503);
    assert!(answer.header("roost-error").is_some() && answer.header("retry-after").is_some());
}

async fn answering_host(client: &Client) -> Result<String, CallError> {
    let hosts: Value = client.call_json(&get("/v1/hosts")).await?;
    Ok(hosts["self"].as_str().unwrap().to_owned())
}

/// Its kernel still answers, so this is harder to notice than a loss of power.
#[tokio::test]
async fn haproxy_with_the_guides_settings_ends_the_connections_to_a_host_that_falls_silent() {
    let site = Site::start().await;
    site.await_all_up().await;
    let patient = site.front.with_timeout(2 * TEST_TIMEOUT);
    let first = answering_host(&patient).await.unwrap();
    site.fleet.signal(site.fleet.index_of(&first).unwrap(), Signal::STOP);
    // The signal takes a moment to stop every thread.
    let until_cut = async {
        loop {
            match answering_host(&patient).await {
                Ok(host) if host == first => {}
                outcome => break outcome,
            }
        }
    };
    timeout(TEST_TIMEOUT, until_cut).await.expect("a call hung").unwrap_err();
    assert_ne!(retried(async || answering_host(&patient).await).await, first);
}

#[tokio::test]
async fn haproxy_with_the_guides_settings_lets_a_leaving_host_finish_a_long_request() {
    let site = Site::start().await;
    let Site { fleet, front, .. } = &site;
    site.await_all_up().await;
    let socket = TcpStream::connect(front.addr()).await.unwrap();
    let mut socket = front.tls().unwrap().connect(socket).await.unwrap();
    let token = &fleet.spec().token;
    let call = format!("GET /v1/hosts HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    socket.write_all(call.as_bytes()).await.unwrap();
    let mut text = String::new();
    let host = loop {
        text.push(socket.read_u8().await.unwrap().into());
        let is_named = |host: &usize| text.contains(&format!(r#""self":"{}""#, fleet.name(*host)));
        if let Some(host) = (0..3).find(is_named) {
            break host;
        }
    };
    // The machine must be elsewhere, since its owner would wait for the request before it began to close.
    fleet.client(host).call(&post(format!("/v1/hosts/{}/drain", fleet.name(host)))).await.unwrap();
    front.make("vole").await;
    let head = format!(
        "POST /work HTTP/1.1\r\nHost: vole.{DOMAIN}\r\nRoost-Token: {token}\r\n\
         Content-Length: 16\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).await.unwrap();
    fleet.signal(host, Signal::TERM);
    for byte in b"{              }" {
        tokio::time::sleep(Duration::from_secs(1)).await;
        socket.write_all(&[*byte]).await.unwrap();
    }
    drop(socket.read_to_string(&mut text).await);
    assert_eq!(text.matches("HTTP/1.1 200").count(), 2, "{text}");
    assert!(fleet.wait_exit(host, TEST_TIMEOUT).await.unwrap().success());
}

#[tokio::test]
async fn an_unhealthy_host_has_its_clients_connect_again() {
    use crate::harness::frames::*;

    let lab = Lab::start(1).await;
    let client = lab.client(0);
    let fields = [(":path", "/healthz"), (":authority", "localhost")];
    let mut socket = send_post(&client, &fields, frame(DATA, END_STREAM, 1, b"")).await;
    kinds_until(&mut socket, HEADERS).await;
    lab.tap.set(Mode::Away);
    let told = timeout(Duration::from_secs(60), kinds_until(&mut socket, GOAWAY));
    told.await.expect("a client of HTTP/2 was kept");
    until("a client of HTTP/1 is sent away", async || {
        client.send(&get("/healthz")).await.unwrap().header("connection") == Some("close")
    })
    .await;
}

#[tokio::test]
async fn the_dashboard_works_over_https_behind_haproxy_with_the_guides_settings() {
    let site = Site::start().await;
    site.await_all_up().await;
    let (url, token) = (format!("https://api.{DOMAIN}:{FRONT_PORT}/"), &site.fleet.spec().token);
    let mut browse = crate::dashboard::browser_at(&url, token, "dashboard_balanced.py");
    assert!(browse.arg(site.front.addr().ip().to_string()).status().await.unwrap().success());
}

#[tokio::test]
async fn a_lingering_host_hands_its_machines_over_at_once_and_forwards_until_it_is_signalled_again()
{
    let lab = Lab::with_flags(2, &["--linger-s", "3600"]).await;
    lab.client(0).make("vole").await;
    lab.client(0).mark("vole", 1).await;
    let host = lab.owner("vole").await;
    let (leaving, name) = (lab.client(host), lab.name(host));

    lab.signal(host, Signal::TERM);
    let is_elsewhere = async || leaving.check_mark("vole", 1).await.host() != Some(&name);
    until("the machine has moved", is_elsewhere).await;
    // Without the flag it would be gone within a second or two.
    assert_eq!(lab.wait_exit(host, Duration::from_secs(5)).await, None);
    let health = leaving.send(&get("/healthz")).await.unwrap();
    assert_eq!((health.status.as_u16(), health.header("connection")), (503, Some("close")));
    leaving.mark("vole", 2).await;
    leaving.make("mole").await;

    assert!(lab.terminate(host, TEST_TIMEOUT).await.unwrap().success());
    lab.besides(host).check_mark("vole", 2).await;
}

#[tokio::test]
async fn a_host_that_is_stopping_begins_no_build() {
    let lab = Lab::with_flags(2, &["--linger-s", "3600"]).await;
    let leaving = lab.client(0);
    lab.signal(0, Signal::TERM);
    let is_leaving = async || leaving.send(&get("/healthz")).await.is_ok_and(|it| it.status == 503);
    until("it is stopping", is_leaving).await;
    let build = post("/v1/images").json(&json!({"name": "app", "dockerfile": "FROM scratch"}));
    let answer = leaving.send(&build).await.unwrap();
    assert_eq!(answer.status, 503);
    assert!(answer.json::<Value>().unwrap().to_string().contains("this host is stopping"));
}

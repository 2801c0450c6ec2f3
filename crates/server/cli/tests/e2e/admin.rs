//! `--admin-listen` and `--proxy-protocol-from`.

use std::net::{IpAddr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;

use crate::harness::*;

/// A port of the fleet's own address that no host has.
const ADMIN_PORT: u16 = 20_445;

/// The audit lines of a host that logs JSON, each as a list of these `fields`.
pub fn audit_lines(fleet: &Fleet, host: usize, fields: &[&str]) -> Vec<Value> {
    let log = std::fs::read_to_string(fleet.log_path(host)).unwrap();
    let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let audited = lines.filter(|line| line["target"] == "roost::audit");
    audited.map(|line| fields.iter().map(|field| line[field].clone()).collect()).collect()
}

#[tokio::test]
async fn with_an_admin_port_metrics_are_served_there_and_no_call_of_the_api_is() {
    let lab = Fleet::start(FleetSpec::new(ROOST, 0)).await.unwrap();
    let (mut host, address) =
        (HostSpec::default(), SocketAddr::new(lab.client(Member::Bucket).addr().ip(), ADMIN_PORT));
    host.process.args = vec!["--admin-listen".into(), address.to_string()];
    lab.add_host(host).await.unwrap();
    let (operator, admin) = (lab.client(0), Client::new(address));

    assert_eq!(admin.metrics().await.unwrap().sum("roost_ready", ""), Some(1.0));
    assert!(admin.is_healthy().await && operator.is_healthy().await);
    let with_token = admin.with_token(operator.token().unwrap());
    assert_eq!(with_token.send(&get("/v1/machines")).await.unwrap().status, 404);
    for client in [&operator, &operator.without_token()] {
        assert_eq!(refusal(client.metrics().await), 404);
    }
    operator.call(&get("/dashboard/metrics")).await.unwrap();
    assert_eq!(refusal(operator.without_token().call(&get("/dashboard/metrics")).await), 401);

    let is_settled = async || admin.send(&get("/settled")).await.unwrap().status == 200;
    until("it has settled", is_settled).await;
    // The only host has nobody to give its machine to.
    operator.make("vole").await;
    operator.drain(&lab.name(0)).await.unwrap();
    until("it has not settled", async || !is_settled().await).await;
}

/// What the host answers to these bytes, if they come `from` that address.
async fn exchange(lab: &Lab, from: IpAddr, bytes: String) -> String {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((from, 0).into()).unwrap();
    let (mut stream, mut answer) =
        (socket.connect(lab.client(0).addr()).await.unwrap(), Vec::new());
    stream.write_all(bytes.as_bytes()).await.unwrap();
    drop(stream.read_to_end(&mut answer).await);
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn only_a_named_balancer_may_say_who_its_client_is_and_it_must() {
    let (balancer, other) = ([127, 0, 0, 2].into(), [127, 0, 0, 3].into());
    let flags = ["--proxy-protocol-from", "127.0.0.2/32", "--log-format", "json"];
    let lab = Lab::with_flags(1, &flags).await;
    let call = |header: &str, name: &str| {
        let token = &lab.spec().token;
        format!(
            "{header}DELETE /v1/machines/{name} HTTP/1.1\r\nHost: api\r\nConnection: close\r\n\
             X-Forwarded-For: 203.0.113.9\r\nAuthorization: Bearer {token}\r\n\r\n"
        )
    };
    let header = "PROXY TCP4 192.0.2.7 10.0.0.1 12345 443\r\n";
    assert_eq!(exchange(&lab, balancer, call("", "bare")).await, "");
    assert!(exchange(&lab, other, call(header, "forged")).await.starts_with("HTTP/1.1 400"));
    for (from, header, name) in [(balancer, header, "proxied"), (other, "", "direct")] {
        assert!(exchange(&lab, from, call(header, name)).await.starts_with("HTTP/1.1 404"));
    }
    let lines = || audit_lines(&lab, 0, &["path", "client"]);
    until("both are logged", async || lines().len() >= 2).await;
    let expected = [["/v1/machines/proxied", "192.0.2.7"], ["/v1/machines/direct", "127.0.0.3"]];
    assert_eq!(lines(), expected.map(|it| json!(it)));
}

/// S3294.
#[tokio::test]
async fn metrics_need_the_operators_token_unless_they_are_read_on_the_hosts_own_computer() {
    let (balancer, proxy, own) = ([127, 0, 0, 2], [127, 0, 0, 3], [127, 0, 0, 4]);
    let flags = ["--proxy-protocol-from", "127.0.0.2/32", "--trusted-proxies", "127.0.0.3/32"];
    let lab = Lab::with_flags(1, &flags).await;
    let afar = "PROXY TCP4 192.0.2.7 10.0.0.1 12345 443\r\n";
    let operator = format!("Authorization: Bearer {}\r\n", lab.spec().token);
    for (from, preamble, header, status) in [
        (own, "", "", 200),
        (own, "", "X-Forwarded-For: 203.0.113.9\r\n", 401),
        (proxy, "", "", 401),
        (balancer, afar, "", 401),
        (balancer, afar, "X-Forwarded-For: 127.0.0.1\r\n", 401),
        (balancer, afar, "Authorization: Bearer guessed\r\n", 401),
        (balancer, afar, &operator, 200),
    ] {
        let call = format!(
            "{preamble}GET /metrics HTTP/1.1\r\nHost: api\r\nConnection: close\r\n{header}\r\n"
        );
        let answer = exchange(&lab, from.into(), call).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{from:?}, {header}: {answer}");
    }
}

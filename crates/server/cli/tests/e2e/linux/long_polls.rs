//! A guest's limit on requests never keeps out the request that the others are waiting for.

use futures::future::join_all;

use super::*;

/// It answers a POST only once it has a hundred of them at once.
const RENDEZVOUS: &str = "
import http.server, threading
barrier = threading.Barrier(100)
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(204), self.end_headers()
    def do_POST(self):
        barrier.wait(), self.do_GET()
    def log_message(*_): pass
http.server.ThreadingHTTPServer.request_queue_size = 128
http.server.ThreadingHTTPServer(('', 8080), Handler).serve_forever()
";

#[tokio::test]
async fn a_hundred_requests_that_wait_for_each_other_all_reach_an_idle_guest_and_a_busy_one() {
    let lab = Lab::with_linux(1).await;
    lab.create_linux("vole", "").await;
    serve(&lab, "vole", RENDEZVOUS).await;
    let (client, request) = (lab.client(0), Request::machine("vole", Method::POST, "/"));
    let meet = || join_all((0..100).map(|_| retried(async || client.call(&request).await)));
    assert!(meet().await.iter().all(|answer| answer.status == 204));
    succeeds(lab.cli("exec vole --detach -- nice sh -c").arg("while :; do :; done")).await;
    assert!(meet().await.iter().all(|answer| answer.status == 204));
}

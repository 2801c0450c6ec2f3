#!/usr/bin/env python3
"""`links`: a link opens its port until it expires. docs/reference/connections.md: any other page "can send its user there".

A user clicks a link on another site, such as a chat, and gets the guest's page. That page registers a service worker which passes
requests on, as many web apps do. From then on, each click on the same good link gets 403 `forbidden`.

Cause: a visit that has passed a service worker has `Sec-Fetch-Mode: navigate`, but `Sec-Fetch-Dest: empty`.
`is_from_another_origin` (crates/server/host/src/ingress/links.rs) takes only `document` for a visit.

With CONTROL=1 the page registers no service worker.
"""

import subprocess

from rig import PORT, Fleet, given, until, verdict

SERVICE = (
    "echo -n welcome > index.html; echo 'onfetch = it => it.respondWith(fetch(it.request))' > worker.js; "
    "touch -d tomorrow index.html; exec python3 -m http.server 8080 2> /dev/null"
)
BROWSER = """
import os, shutil, sys
from playwright.sync_api import sync_playwright
with sync_playwright() as it:
    page = it.chromium.launch(executable_path=shutil.which("chromium"), args=[f"--host-resolver-rules=MAP * {sys.argv[1]}"]).new_page()
    def click():
        page.goto("http://chat.example/healthz"), page.set_content(f'<a href="{sys.argv[2]}">the preview</a>')
        page.click("a"), page.wait_for_url("**/m.localhost*/**")
        print(page.inner_text("body").strip().splitlines()[0])
    click()
    if not os.environ.get("CONTROL"):
        page.evaluate("navigator.serviceWorker.register('/worker.js').then(() => navigator.serviceWorker.ready).then(() => 0)")
    click()
"""

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(
        fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "service": SERVICE}).status == 201, "create"
    )
    given(until(lambda: fleet.call("GET", "/", to="m").body == b"welcome", 60), "the server did not start")
    link = fleet.insist("POST", "/v1/machines/m/links", {}).json["url"]
    run = subprocess.run(
        [".tools/venv/bin/python", "-c", BROWSER, f"{fleet.ip(0)}:{PORT}", link],
        capture_output=True,
        text=True,
        timeout=90,
    )
    pages = run.stdout.splitlines()
    given(len(pages) == 2 and pages[0] == "welcome", f"{pages} {run.stderr[-1000:]}")
    verdict(pages[1] == "welcome", f"the second click on the link gave {pages[1]}")

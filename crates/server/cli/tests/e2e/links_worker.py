"""Follows and frames a link to `vole`, whose page has a service worker. See linux/dashboard.rs."""

import shutil
import sys

from playwright.sync_api import sync_playwright

link, address = sys.argv[1:]
origin = link.split("/?")[0]
FRAME = """src => new Promise(onload => {
    document.body.append(Object.assign(document.createElement('iframe'), {src, onload: () => onload()}));
})"""

with sync_playwright() as playwright:
    flags = [f"--host-resolver-rules=MAP * {address}", "--no-proxy-server"]
    page = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=flags).new_page()
    page.goto(link)
    page.evaluate("navigator.serviceWorker.register('/worker.js').then(() => navigator.serviceWorker.ready).then(() => 0)")
    for other, may_frame in [
        (origin, True),
        (origin.replace("vole", "mole"), False),
        (origin.replace("vole.fleet.localhost", "chat.localhost") + "/healthz", False),
    ]:
        page.goto(other)
        page.evaluate(FRAME, origin)
        assert ("welcome" in page.frames[1].content()) == may_frame, other
        with page.expect_navigation():
            page.evaluate("url => { location = url }", link)
        assert page.inner_text("body") == "welcome", other

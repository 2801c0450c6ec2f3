"""Sibling of W768: a second Enter makes nothing. On Checkpoint it makes a second one.
Cause: button() in page.js keeps the focus, and the double-click guard does not see keys. CONTROL=1: one Enter."""

import os
import shutil
import sys

if ".tools/venv" not in sys.prefix:
    python = os.path.abspath(".tools/venv/bin/python")
    os.execv(python, [python, "-B", *sys.argv])
from playwright.sync_api import expect, sync_playwright
from rig import PORT, TOKEN, Fleet, given, verdict

CONTROL = os.environ.get("CONTROL")
expect.set_options(timeout=15000)
with Fleet() as fleet, sync_playwright() as playwright:
    fleet.start(1)

    def api(method, path, token=TOKEN, **body):
        reply = fleet.insist(method, "/v1/" + path, body or None, token=token, via=0)
        given(reply.status < 300, repr(reply))
        return reply.json if reply.body else None

    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.set_default_timeout(15000)
    sent = []
    page.on("request", lambda it: it.method != "GET" and sent.append(it.method + " " + it.url.split("/v1/")[1]))

    def sign_in(view="", token=TOKEN):
        page.goto(f"http://{fleet.ip(0)}:{PORT}/#/{view}")
        page.get_by_label("The operator's token").fill(token)
        page.keyboard.press("Enter")
        expect(page.locator("main")).to_be_visible()

    def row(table, text):
        return page.locator(f"#{table} tr").filter(has_text=text)

    def notice():
        return page.locator("#notice").text_content()

    api("POST", "machines", name="wren")
    sign_in("machines/wren")
    button = page.get_by_role("button", name="Checkpoint", exact=True)
    button.press("Enter")
    page.wait_for_timeout(300)
    expect(button).not_to_have_attribute("aria-busy", "true")
    expect(button).to_be_enabled()
    if not CONTROL:
        page.keyboard.press("Enter")
    page.wait_for_timeout(2000)
    made = api("GET", "machines/wren/checkpoints")["checkpoints"]
    verdict(len(made) == 1, f"{len(made)} checkpoints; sent {sent}")

"""Sibling of W768, from W762's fix: Enter twice on Suspend suspends the machine and wakes it again.
Cause: rows.js patch() keeps the focused button and gives it the opposite action. CONTROL=1: one Enter."""

import os
import shutil
import sys

if ".tools/venv" not in sys.prefix:
    python = os.path.abspath(".tools/venv/bin/python")
    os.execv(python, [python, "-B", *sys.argv])
from playwright.sync_api import expect, sync_playwright
from rig import PORT, TOKEN, Fleet, given, now, until, verdict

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

    api("POST", "machines", name="wren", idle_timeout_ms=3600000)
    api("POST", "machines/wren/wake")
    sign_in()
    button = row("machines", "wren").get_by_role("button")
    expect(button).to_have_text("Suspend")
    button.press("Enter")
    began = now()
    until(lambda: button.text_content() == "Wake", 10, 0.01)
    gap = now() - began
    if not CONTROL:
        page.keyboard.press("Enter")
    page.wait_for_timeout(2000)
    state = api("GET", "machines/wren")["state"]
    verdict(state == "asleep", f"{state}; sent {sent}; keys {gap:.2f} s apart")

"""Sibling of L760: the dashboard deletes only what it showed. A volume that takes the name while the question is open is deleted.
Cause: removal() in lists.js sends DELETE by name alone. CONTROL=1: the new volume has another name."""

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

    api("POST", "volumes", name="data", size_mib=8)
    new = "other" if CONTROL else "data"
    sign_in("volumes")

    def answer(dialog):
        api("DELETE", "volumes/data")
        api("POST", "volumes", name=new, size_mib=64)
        dialog.accept()

    page.once("dialog", answer)
    row("volumes", "data").get_by_role("button").press("Enter")
    page.wait_for_timeout(3000)
    left = api("GET", "volumes")["volumes"]
    verdict(bool(left), f"an 8 MiB volume was shown; after Delete, the new one of 64 MiB: {left}; sent {sent}")

"""Works a machine over HTTPS, through the balancer at the address argv[3]. See balancers.rs."""

import sys

from dashboard_tab import open_tab
from playwright.sync_api import expect

flags = [f"--host-resolver-rules=MAP *.machines.example.com {sys.argv[3]}", "--no-proxy-server"]
with open_tab(flags, ignore_https_errors=True) as tab:
    page = tab.page
    tab.sign_in()
    expect(page.locator("#hosts tr")).to_have_count(3)
    page.get_by_label("New machine's name").fill("wren")
    page.keyboard.press("Enter")
    tab.follow("wren")
    expect(tab.title).to_have_text("wren asleep")
    tab.press("Checkpoint")
    expect(page.locator("#checkpoints tr")).to_have_count(1)

    tab.press("Make a link")
    link = page.locator("#link a").get_attribute("href")
    assert link.startswith("https://"), link
    with page.context.expect_event("response", lambda it: "roost-epoch" in it.headers and "//api." not in it.url):
        page.locator("#link a").click()
    page.bring_to_front()

    with tab.question("Delete wren"):
        tab.press("Delete")
    expect(page.locator("#machines-hint")).to_have_text("There are no machines yet.")

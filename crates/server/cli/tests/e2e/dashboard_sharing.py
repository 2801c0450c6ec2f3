"""Sets up a project from the dashboard, and uses it on a phone with a shaky hand. See dashboard.rs."""

import re
import shutil
import sys

from playwright.sync_api import expect, sync_playwright

url, token = sys.argv[1:]
expect.set_options(timeout=60_000)
OVERFLOWING = """() => [...document.querySelectorAll("button, input, a")]
    .filter((it) => it.getBoundingClientRect().right > (it.closest("section") ?? document.body).getBoundingClientRect().right)
    .map((it) => it.outerHTML)"""


def button(label, within=None):
    return (within or page).get_by_role("button", name=label, exact=True).first


def go_to(view):
    page.get_by_role("link", name=view, exact=True).click()
    expect(page.locator("nav [aria-current]")).to_have_text(view)


def sign_in(secret):
    page.get_by_label("The operator's token").fill(secret)
    button("Sign in").click()
    expect(page.locator("main")).to_be_visible()


def double_click(label, between, within=None):
    """The first click's call is over before the second click."""
    button(label, within).click()
    between()
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)


with sync_playwright() as playwright:
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
    page = browser.new_page(viewport={"width": 360, "height": 640})
    crashes = []
    posts = []
    page.on("pageerror", lambda error: crashes.append(error))
    page.on("dialog", lambda question: question.accept())
    page.on("request", lambda it: it.method == "POST" and posts.append(it.url.rsplit("/", 1)[1]))
    page.goto(url)
    sign_in(token)
    expect(page.locator("#hosts tr").first).to_be_visible()
    assert not page.evaluate(OVERFLOWING)

    go_to("Projects")
    page.get_by_label("New project's name").fill("team")
    page.get_by_label("Quota of machines").fill("50")
    button("Create").click()
    expect(page.locator("#projects")).to_contain_text("team0 of 50")
    go_to("Tokens")
    page.get_by_label("The token's project").fill("team")
    button("Create").click()
    expect(page.locator("#tokens")).to_contain_text("the project team")
    teams = page.locator("#new-token code").inner_text()
    assert not page.evaluate(OVERFLOWING)

    long_name = "n" * 63
    for name in [long_name, *(f"a{index}-wren" for index in range(20))]:
        new = {"name": name, "labels": {"first": name[0]}}
        assert page.request.post(url + "v1/machines", data=new, headers={"Authorization": f"Bearer {teams}"}).ok
    with page.expect_event("load"):
        button("Sign out").click()
    sign_in(teams)
    expect(page.get_by_role("link", name="Projects")).to_be_hidden()
    go_to("Volumes")
    page.get_by_label("New volume's name").fill("data")
    page.get_by_label("Size in MiB").fill("8")
    button("Create").click()
    expect(page.locator("#volumes")).to_contain_text("data8none")
    button("Delete").click()
    button("Refresh").click()
    expect(page.locator("#volumes tr")).to_have_count(0)

    go_to("Fleet")
    machines, title = page.locator("#machines tr"), page.locator("h2.title")
    posts.clear()
    page.get_by_label("New machine's name").fill("wren")
    double_click("Create", lambda: expect(machines.last).to_have_text(re.compile("^wren")))
    double_click("Wake", lambda: expect(machines.last).to_contain_text("Suspend"), machines.last)
    page.mouse.move(0, 0)
    page.get_by_label("Search names").fill("a1")
    expect(machines).to_have_count(11)
    page.get_by_label("Search names").fill("wren")
    expect(machines.first).to_have_text(re.compile("^wren"))
    page.get_by_label("Search names").clear()
    page.get_by_label("Filter by state").select_option("running")
    expect(machines).to_have_text([re.compile("^wren")])
    page.get_by_label("Filter by state").select_option("")
    page.get_by_label("Filter by host").fill("nowhere")
    expect(page.locator("#machines-hint")).to_have_text("No machine matches.")
    page.get_by_label("Filter by host").clear()
    page.get_by_label("Filter by label").fill("first=n")
    expect(machines).to_have_text([re.compile(f"^{long_name}")])
    assert not page.evaluate(OVERFLOWING)

    machines.get_by_role("link").click()
    expect(title).to_contain_text(long_name)
    button("Checkpoint").click()
    expect(button("Restore")).to_be_visible()
    assert not page.evaluate(OVERFLOWING)
    page.get_by_label("Port", exact=True).fill("3000")
    button("Make a link").click()
    expect(page.locator("#notice")).to_contain_text("too long")
    expect(page.locator("#notice")).to_be_in_viewport(ratio=1)
    button("Fork").dblclick()
    expect(title).not_to_contain_text(long_name)
    assert posts == ["machines", "wake", "checkpoints", "links", "fork"], posts
    assert not crashes, crashes

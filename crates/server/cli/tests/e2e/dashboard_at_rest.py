"""The mouse rests, or a question stays open, while the fleet changes. See dashboard.rs."""

import time

from dashboard_tab import URL, open_tab
from playwright.sync_api import expect


def make(*names):
    for name in names:
        tab.api("POST", "machines", name=name, idle_timeout_ms=3_600_000)
        tab.api("POST", f"machines/{name}/wake")


def rest_on(name):
    tab.row("machines", name).get_by_role("button", name="Suspend").hover()


def click_once_there_is(name):
    """Returns the machines that the click has suspended."""
    expect(tab.row("machines", name)).to_be_visible()
    suspended.clear()
    page.mouse.down()
    page.mouse.up()
    expect(page.locator("[aria-busy]")).to_have_count(0)
    return suspended


def until_held(held):
    while not held:
        page.evaluate("new Promise(requestAnimationFrame)")


def after_a_reload():
    rest_on("pike")
    page.reload()
    expect(page.locator("#bytes svg")).to_be_visible()
    expect(tab.row("machines", "pike")).to_be_visible()
    make("newt")
    assert click_once_there_is("newt") in (["pike"], []), suspended
    expect(page.locator("#machines a")).to_have_text(["owl", "pike", "wren", "newt"])


def after_ones_own_slow_create():
    held = []
    page.route("**/v1/machines", lambda it: held.append(it), times=1)
    page.get_by_label("New machine's name").fill("ant")
    tab.press("Create")
    until_held(held)
    rest_on("wren")
    held[0].continue_()
    assert click_once_there_is("ant") == ["wren"], suspended


def on_next():
    make(*(f"zebra-{index:02}" for index in range(12)))
    page.reload()
    expect(page.locator("#bytes svg")).to_be_visible()
    turn = page.get_by_role("button", name="Next")
    expect(turn).to_be_enabled()
    turn.hover()
    make("bee")
    expect(tab.row("machines", "bee")).to_be_visible()
    # The new row has pushed none off the page.
    expect(page.locator("#machines tr:not([aria-disabled])")).to_have_count(16)
    assert click_once_there_is("bee") == [], suspended
    expect(page.locator("#machines a")).to_have_text(["zebra-10", "zebra-11"])


def a_redrawn_button_keeps_its_guard():
    held = []
    tab.api("POST", "machines/owl/checkpoints")
    page.route("**/fork", lambda it: held.append(it))
    page.goto(URL + "#/machines/owl")
    fork = page.locator("#checkpoints").get_by_role("button", name="Fork").first
    expect(fork).to_be_visible()
    tab.api("POST", "machines/owl/checkpoints")
    expect(page.locator("#checkpoints tr")).to_have_count(2)
    fork.press("Enter")
    until_held(held)
    assert fork.get_attribute("aria-busy") == "true"
    fork.press("Enter")
    held[0].fulfill(status=409)
    tab.expect_notice("409")
    expect(page.locator("[aria-busy]")).to_have_count(0)
    assert len(held) == 1


def an_open_question_is_no_outage():
    """The page asks while a reading is under way, as it may at any time."""
    page.evaluate(
        """() => {
            const send = fetch;
            window.fetch = (path, options) => {
                if (path !== "/healthz") return send(path, options);
                window.fetch = send;
                setTimeout(() => confirm("Still there?"), 100);
                return new Promise((go) => setTimeout(() => setTimeout(go, 100), 200)).then(() => {
                    window.wasLate = options.signal.aborted;
                    window.hasRead = true;
                    return send(path, options);
                });
            };
        }"""
    )
    with tab.question("Still there?", meanwhile=lambda: time.sleep(3.5)):
        pass
    tab.until("() => window.hasRead", None)
    assert not page.evaluate("wasLate")


with open_tab(viewport={"width": 1280, "height": 1400}) as tab:
    page, suspended = tab.page, []
    page.on("request", lambda it: it.url.endswith("/suspend") and suspended.append(it.url.split("/")[-2]))
    # A plot's legend may gain a line at any time, which would move the table.
    page.route(URL + "metrics", lambda it: it.fulfill(body=""))
    make("owl", "pike", "wren")
    tab.sign_in()
    after_a_reload()
    after_ones_own_slow_create()
    on_next()
    a_redrawn_button_keeps_its_guard()
    an_open_question_is_no_outage()

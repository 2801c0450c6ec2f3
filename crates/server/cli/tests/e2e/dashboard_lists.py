"""Forms, pages of lists, the console and the plots. See dashboard.rs."""

import re

from dashboard_tab import TOKEN, URL, open_tab
from playwright.sync_api import expect


def a_second_enter_makes_nothing(tab):
    page, name = tab.page, tab.page.get_by_label("New machine's name")
    name.fill("Not a name")
    name.press("Enter")
    assert "column" not in tab.expect_notice("not a valid name")
    name.clear()
    name.press("Enter")
    expect(page.locator("#machines tr")).to_have_count(1)
    expect(page.locator("#create")).not_to_have_attribute("aria-busy", "true")
    page.keyboard.press("Enter")
    expect(page.locator("#create")).not_to_have_attribute("aria-busy", "true")
    assert len(tab.api("GET", "machines")["machines"]) == 1
    expect(page.get_by_label("Search names")).to_have_value("")


def a_wait_for_a_boot_is_plotted(tab):
    boots = iter(range(1_000_000))
    series = 'roost_request_wait_seconds_bucket{wake="boot",le="2"}'
    [machine] = tab.api("GET", "machines")["machines"]
    tab.page.request.get(URL, headers={"Host": machine["name"] + ".localhost", "Roost-Token": TOKEN})
    counted = tab.page.request.get(URL + "metrics").text()
    assert 'roost_request_wait_seconds_count{wake="boot"} 1\n' in counted
    # One boot is in the legend only for a moment, so the page is told of one every second.
    tab.page.route(URL + "metrics", lambda it: it.fulfill(body=f"{series} {next(boots)}\n"))
    expect(tab.page.locator("#waits")).to_contain_text("boot p99 1980")


def a_rescue_ends_when_its_host_returns(tab):
    fleet = tab.api("GET", "hosts")
    ash = {**fleet["hosts"][0], "name": "ash", "status": "dead", "machines": 691}
    tab.page.route("**/v1/hosts", lambda it: it.fulfill(json={**fleet, "hosts": [*fleet["hosts"], ash]}))
    line = tab.page.locator("#events li").filter(has_text="ash is dead")
    expect(line).to_contain_text("0 of 691 rescued")
    ash["status"] = "alive"
    expect(line).to_contain_text("rescued before it was alive")
    expect(line.locator("progress")).to_have_count(0)


def the_console_is_plain_and_a_fork_leaves_another_page_alone(tab):
    page, held = tab.page, []
    tab.api("POST", "machines", name="wren")
    page.route("**/console", lambda it: it.fulfill(json={"text": "[\x1b[0;32m OK \x1b[0m] \x1b]0;title\x07up"}))
    page.route("**/fork", lambda it: held.append(it))
    page.goto(URL + "#/machines/wren")
    expect(page.locator("#console")).to_have_text("[ OK ] up")
    fork = page.get_by_role("button", name="Fork").element_handle()
    fork.click()
    tab.follow("Volumes")
    expect(page.locator("nav [aria-current]")).to_have_text("Volumes")
    while not held:
        page.evaluate("new Promise(requestAnimationFrame)")
    held[0].continue_()
    tab.until("(fork) => !fork.ariaBusy", fork)
    assert len(tab.api("GET", "machines")["machines"]) == 3
    assert page.evaluate("location.hash") == "#/volumes"


def an_emptied_last_page_gives_way_to_the_one_before(tab):
    for index in range(16):
        tab.api("POST", "volumes", name=f"data-{index:02}", size_mib=8)
    tab.press("Next")
    expect(tab.page.locator("#volumes tr")).to_have_text([re.compile("data-15")])
    with tab.question("data-15"):
        tab.press("Delete")
    tab.refresh("volumes")
    expect(tab.page.locator("#volumes tr")).to_have_count(15)


with open_tab() as tab:
    tab.sign_in()
    a_second_enter_makes_nothing(tab)
    a_wait_for_a_boot_is_plotted(tab)
    a_rescue_ends_when_its_host_returns(tab)
    the_console_is_plain_and_a_fork_leaves_another_page_alone(tab)
    an_emptied_last_page_gives_way_to_the_one_before(tab)

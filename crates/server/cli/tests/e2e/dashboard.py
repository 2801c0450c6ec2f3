"""Uses the dashboard in a real browser, as an operator would. See dashboard.rs."""

import os
import re
import shutil
import signal
import sys

from playwright.sync_api import expect, sync_playwright

url, token, victim, victim_pid, victims_machines = sys.argv[1:]
expect.set_options(timeout=60_000)


def press(within, label):
    within.get_by_role("button", name=label, exact=True).first.click()


def sign_in(page, secret):
    page.get_by_label("The operator's token").fill(secret)
    press(page, "Sign in")


with sync_playwright() as playwright:
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
    page = browser.new_page()
    crashes = []
    page.on("pageerror", lambda error: crashes.append(error))
    page.on("dialog", lambda question: question.accept())
    page.goto(url)

    sign_in(page, "wrong")
    expect(page.locator("#sign-in")).to_contain_text("does not know that token")
    sign_in(page, "wr’ong")
    expect(page.locator("#sign-in")).to_contain_text("No token has the character ’")
    expect(page.locator("main")).to_be_hidden()
    sign_in(page, f" “{token}” ")
    hosts, machines = page.locator("#hosts tr"), page.locator("#machines tr")
    expect(hosts).to_have_count(3)
    expect(page.locator("#totals")).to_contain_text("40machines")

    expect(machines.first).to_contain_text("vole-00")
    press(page, "Next")
    expect(machines.first).to_contain_text("vole-15")
    page.get_by_label("Search names").fill("e-3")
    expect(machines).to_have_count(10)

    page.get_by_label("New machine's name").fill("Not a name")
    press(page, "Create")
    expect(page.locator("#notice")).to_contain_text("not a valid name")
    page.get_by_label("New machine's name").fill("heron")
    press(page, "Create")
    expect(machines.last).to_contain_text("heron")
    expect(page.locator("#bytes svg")).to_be_visible()
    machines = machines.filter(has_text="heron")
    press(machines, "Wake")
    expect(machines).to_contain_text("running")

    machines.get_by_role("link").click()
    detail = page.locator("#machines-view")
    press(detail, "Checkpoint")
    expect(detail.locator("tr")).to_have_count(1)
    press(detail, "Restore")
    expect(detail).to_contain_text("epoch2")
    press(detail, "Delete")
    expect(machines).to_have_count(0)

    # Leases are renewed all the time, so there are always writes to plot.
    expect(page.locator("#calls path.series-1")).to_have_attribute("d", re.compile("L"))
    row = hosts.filter(has_text=victim)
    expect(row.locator("td").nth(2)).to_have_text(victims_machines)
    os.kill(int(victim_pid), signal.SIGKILL)
    expect(row).to_contain_text("dead")
    expect(page.locator("#events")).to_contain_text(f"of {victims_machines} rescued")
    expect(row.locator("td").nth(2)).to_have_text("0")
    assert not crashes, crashes

"""Each control that asks no question is pressed twice, in each way. See dashboard.rs."""

from dashboard_tab import open_tab
from playwright.sync_api import expect

COUNT_ACTS = """() => {
    const send = fetch;
    window.acts = 0;
    window.fetch = (path, options) => ((acts += options.method === "POST"), send(path, options));
}"""


def enter_twice(control, between):
    control.press("Enter")
    between()
    page.keyboard.press("Enter")


def space_twice(control, between):
    control.press("Space")
    between()
    page.keyboard.press("Space")


def hold_enter(control, between):
    control.focus()
    page.keyboard.down("Enter")
    between()
    page.keyboard.down("Enter")
    page.keyboard.up("Enter")


def expect_one_act(gesture, within, label, becomes=None):
    def until_it_is_over():
        expect(page.locator("[aria-busy]")).to_have_count(0)
        expect(within.get_by_role("button", name=becomes or label, exact=True).first).to_be_visible()

    before = page.evaluate("acts")
    gesture(within.get_by_role("button", name=label, exact=True).first, until_it_is_over)
    expect(page.locator("[aria-busy]")).to_have_count(0)
    assert page.evaluate("acts") == before + 1, (gesture.__name__, label)


with open_tab() as tab:
    page = tab.page
    page.evaluate(COUNT_ACTS)
    tab.api("POST", "machines", name="wren", idle_timeout_ms=3_600_000)
    tab.sign_in()
    row = page.locator("#machines tr").filter(has=page.get_by_role("link", name="wren", exact=True))
    for gesture in [enter_twice, space_twice, hold_enter]:
        expect_one_act(gesture, row, "Wake", "Suspend")
        expect_one_act(gesture, row, "Suspend", "Wake")
        expect_one_act(gesture, page, "Create")

    # The keyboard keeps its place, but not its aim, when a button's meaning changes.
    row.get_by_role("button", name="Wake").focus()
    before = page.evaluate("acts")
    tab.api("POST", "machines/wren/wake")
    expect(row.get_by_role("button")).to_have_text("Suspend")
    page.keyboard.press("Enter")
    expect(page.locator("[aria-busy]")).to_have_count(0)
    assert page.evaluate("acts") == before
    page.keyboard.press("Tab")
    page.keyboard.press("Enter")
    expect(row).to_contain_text("asleep")

    tab.follow("wren")
    for gesture in [enter_twice, space_twice, hold_enter]:
        for label in ["Wake", "Checkpoint", "Make a link", "Suspend"]:
            expect_one_act(gesture, page.locator("#machines-view"), label)
    assert len(tab.api("GET", "machines/wren/checkpoints")["checkpoints"]) == 3
    assert len(tab.api("GET", "machines")["machines"]) == 4

    # A create whose answer was lost may have made its machine.
    tab.follow("Fleet")
    page.route("**/v1/machines", lambda it: it.fulfill(status=502))
    expect_one_act(enter_twice, page, "Create")

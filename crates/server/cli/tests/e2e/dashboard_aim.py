"""Clicks on machines while others come, go and take their names. See dashboard.rs."""

from dashboard_tab import URL, open_tab
from playwright.sync_api import expect


def a_reused_name_is_left_alone(tab):
    tab.api("POST", "projects", name="acme")
    acmes = tab.api("POST", "tokens", project="acme")["token"]

    def replace():
        tab.api("DELETE", "machines/wren")
        tab.api("POST", "machines", acmes, name="wren")

    def replace_before_a_delete(route):
        if route.request.method == "DELETE":
            replace()
        route.continue_()

    def expect_a_refusal():
        expect(tab.page.locator("#machines-view")).to_contain_text("another machine has its name")
        tab.expect_notice("Nothing was done")
        tab.api("GET", "machines/wren")
        tab.press("Show the new one")
        expect(tab.page.locator("dl")).to_contain_text("projectacme")

    tab.api("POST", "machines", name="wren")
    tab.follow("wren")
    expect(tab.title).to_have_text("wren asleep")
    with tab.question("Delete wren", meanwhile=replace):
        tab.press("Delete")
    expect_a_refusal()

    # A new epoch alone makes it no other machine.
    epoch = tab.api("GET", "machines/wren")["epoch"]
    with tab.question("End every process", meanwhile=lambda: tab.api("POST", "machines/wren/reboot")):
        tab.press("Reboot")
    expect(tab.page.locator("dl")).to_contain_text(f"epoch{epoch + 2}")

    tab.page.route("**/v1/machines/wren", replace_before_a_delete)
    with tab.question("Delete wren"):
        tab.press("Delete")
    expect_a_refusal()


def rows_stay_under_the_pointer(tab):
    page, suspended = tab.page, []
    page.on("request", lambda it: it.url.endswith("/suspend") and suspended.append(it.url.split("/")[-2]))
    for name in ["mole", "newt", "owl", "pike"]:
        tab.api("POST", "machines", name=name, idle_timeout_ms=3_600_000)
        tab.api("POST", f"machines/{name}/wake")
    tab.follow("Fleet")
    expect(tab.row("machines", "Suspend")).to_have_count(4)
    expect(page.locator("#bytes svg")).to_be_visible()
    owls = tab.row("machines", "owl").get_by_role("button")

    # Rows leave and come in the middle of a click.
    owls.hover()
    page.mouse.down()
    tab.api("DELETE", "machines/mole")
    for name in ["ant", "bee"]:
        tab.api("POST", "machines", name=name)
        expect(tab.row("machines", name)).to_be_visible()
    page.mouse.up()
    expect(owls).to_have_text("Wake")
    owls.focus()
    page.mouse.move(0, 0)
    tab.api("POST", "machines/bee/wake")
    expect(tab.row("machines", "bee")).to_contain_text("running")
    expect(page.locator("#machines a")).to_have_text(["mole", "newt", "owl", "pike", "wren", "ant", "bee"])
    expect(owls).to_be_focused()
    expect(tab.row("machines", "mole").get_by_role("button")).to_have_count(0)
    tab.refresh("machines")
    expect(page.locator("#machines a")).to_have_text(["ant", "bee", "newt", "owl", "pike", "wren"])

    # The whole table moves by one row.
    tab.row("machines", "pike").get_by_role("button").hover()
    tab.row("machines", "pike").evaluate("(row) => row.closest('table').style.translate = `0 ${row.offsetHeight}px`")
    page.mouse.down()
    page.mouse.up()
    tab.expect_notice("The list has moved")

    # A click begins on Wake, and the button then turns into Suspend.
    owls.hover()
    page.mouse.down()
    tab.api("POST", "machines/owl/wake")
    expect(owls).to_have_text("Suspend")
    owls.dispatch_event("click", {"detail": 1})
    tab.expect_notice("under the pointer")
    page.mouse.move(0, 0)
    page.mouse.up()

    # The user's own scrolling brings another row under the pointer.
    owls.hover()
    link = tab.row("machines", "wren").get_by_role("link")
    link.evaluate(
        """(link) => {
            link.dispatchEvent(new WheelEvent("wheel", {bubbles: true}));
            link.dispatchEvent(new PointerEvent("pointerdown", {bubbles: true}));
            link.addEventListener("click", (it) => (it.preventDefault(), (window.wasClicked = true)), {once: true});
            link.dispatchEvent(new MouseEvent("click", {bubbles: true, cancelable: true, detail: 1}));
        }"""
    )
    assert page.evaluate("window.wasClicked")
    assert suspended == ["owl"], suspended


def a_damaged_machine_can_be_deleted(tab):
    def as_damaged(route):
        if route.request.method == "GET":
            route.fulfill(status=503, json={"error": {"code": "damaged", "message": "ant is damaged"}})
        else:
            route.continue_()

    tab.page.route("**/v1/machines/ant", as_damaged)
    tab.page.mouse.move(0, 0)
    tab.follow("ant")
    with tab.question("Delete ant"):
        tab.press("Delete")
    expect(tab.page.locator("#machines a").first).to_have_text("bee")


with open_tab(viewport={"width": 1280, "height": 1200}) as tab:
    # A plot's legend may gain a line at any time, which would move the table.
    tab.page.route(URL + "metrics", lambda it: it.fulfill(body=""))
    tab.sign_in()
    a_reused_name_is_left_alone(tab)
    rows_stay_under_the_pointer(tab)
    a_damaged_machine_can_be_deleted(tab)

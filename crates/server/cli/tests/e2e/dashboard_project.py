"""What a project sees. See dashboard.rs, which does what is printed."""

from dashboard_tab import open_tab
from playwright.sync_api import expect

IMAGE = {"template": None, "state": "ready", "build": "1", "memory_mib": 1, "disk_mib": 1, "stored_mib": 1}

with open_tab() as tab:
    page, tokens = tab.page, {}
    for project, machine in [("acme", "wren"), ("zenith", "vole")]:
        tab.api("POST", "projects", name=project)
        tokens[project] = tab.api("POST", "tokens", project=project)["token"]
        tab.api("POST", "machines", tokens[project], name=machine)

    tab.sign_in(tokens["acme"])
    tab.follow("Tokens")
    page.get_by_label("The token's machines").fill("wren")
    tab.press("Create")
    expect(tab.row("tokens", "wren")).to_have_count(1)
    expect(tab.row("tokens", "the project acme")).to_have_count(1)

    tab.api("DELETE", "machines/wren")
    tab.api("POST", "machines", tokens["acme"], name="wren")
    tab.api("POST", "tokens", tokens["acme"], machines=["wren"])
    expect(tab.row("tokens", "wren").locator("td:nth-child(2)")).to_have_text(["an earlier wren (deleted)", "wren"])

    # Real images need Linux guests. dashboard_pull.py has them.
    images = [{**IMAGE, "name": "base"}, {**IMAGE, "name": "own", "project": "acme"}]
    page.route("**/v1/images?*", lambda it: it.fulfill(json={"images": images, "next": None}))
    tab.follow("Images")
    expect(page.locator("#images td:last-child")).to_have_text(["", "LogDelete"])
    page.unroute_all(behavior="wait")

    tab.follow("Fleet")
    tab.follow("wren")
    expect(tab.title).to_contain_text("wren")
    with page.expect_event("load"):
        tab.press("Sign out")
    tab.sign_in(tokens["zenith"])
    expect(page.get_by_role("link", name="vole")).to_be_visible()
    expect(page.locator("main")).not_to_contain_text("wren")

    # A reading that waits is not blamed on a host that answers.
    page.route("**/v1/volumes?*", lambda _: None)
    tab.follow("Volumes")
    tab.expect_notice("waiting for the bucket")
    tab.follow("Fleet")

    input("stop the bucket\n")
    expect(page.locator("#alarm")).to_contain_text("the bucket is not answering")
    input("resume the bucket\n")
    expect(page.locator("#alarm")).to_be_hidden()

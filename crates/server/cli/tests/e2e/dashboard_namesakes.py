"""Others take the names of things that the page shows, while it asks about them. See dashboard.rs."""

from functools import partial

from dashboard_tab import TOKEN, URL, open_tab

with open_tab() as tab:
    page = tab.page
    tab.sign_in()
    for kind, fields in [("volumes", {"size_mib": 8}), ("projects", {})]:
        tab.expect_namesake_spared(kind, "data", partial(tab.api, "POST", kind, name="data", **fields))

    def checkpoint():
        headers = {"Authorization": f"Bearer {TOKEN}", "Idempotency-Key": "nightly"}
        return page.request.post(URL + "v1/machines/wren/checkpoints", headers=headers).json()["id"]

    def replace():
        tab.api("DELETE", f"machines/wren/checkpoints/{name}")
        assert checkpoint() == name

    epoch = tab.api("POST", "machines", name="wren")["epoch"]
    name = checkpoint()
    page.goto(URL + "#/machines/wren")
    for label in ["Drop", "Restore"]:
        shown = tab.row("checkpoints", name).element_handle()
        with tab.question(name, meanwhile=replace):
            tab.press(label)
        tab.expect_notice("is gone")
        tab.refresh("checkpoints")
        tab.until("(row) => !row.isConnected", shown)
    assert len(tab.api("GET", "machines/wren/checkpoints")["checkpoints"]) == 1
    assert tab.api("GET", "machines/wren")["epoch"] == epoch

"""Files and a terminal, while their machine changes under them. See linux/dashboard.rs."""

from dashboard_tab import TOKEN, URL, open_tab
from playwright.sync_api import expect


def connect(label):
    tab.press(label)
    expect(page.get_by_label("Terminal")).to_be_focused()


def run(command, mark):
    page.get_by_label("Terminal").focus()
    page.keyboard.insert_text(f"{command} && echo {mark}''-done\n")
    expect(page.locator("#terminal")).to_contain_text(f"{mark}-done")


def upload(name, text):
    page.locator("input[type=file]").set_input_files({"name": name, "mimeType": "text/plain", "buffer": text})
    expect(page.locator("input[type=file]")).to_have_value("")


def write(path, text):
    headers = {"E2b-Sandbox-Id": "vole", "X-Access-Token": TOKEN, "Content-Type": "application/octet-stream"}
    assert page.request.post(f"{URL}files?path={path}", headers=headers, data=text).ok


with open_tab() as tab:
    page, preview = tab.page, tab.page.locator("#preview")
    tab.sign_in()
    tab.follow("vole")
    connect("Open a terminal")
    run("mkdir other && truncate -s 2M large", "made")
    tab.press("Browse")
    expect(tab.row("files", "other/")).to_be_visible()

    run("echo first >note", "written")
    with tab.question("/note?", agree=False):
        upload("note", b"lost")
    run("echo old >draft", "drafted")
    with tab.question("/draft?", meanwhile=lambda: write("draft", "a newer one")):
        upload("draft", b"lost")
    tab.expect_notice("has changed meanwhile")
    run("grep -q newer draft", "spared")
    page.get_by_label("Directory").fill("~/other")
    upload("note", b"elsewhere")
    run("grep -q first note && grep -q elsewhere other/note", "uploaded")

    with tab.question("end the terminal", agree=False):
        tab.follow("Fleet")
    run("true", "stayed")
    assert page.evaluate("location.hash") == "#/machines/vole"

    tab.press("Checkpoint")
    expect(page.locator("#checkpoints tr")).to_have_count(1)
    run("echo second >note && touch later", "changed")
    tab.press("../")
    expect(tab.row("files", "later")).to_be_visible()
    tab.press("note")
    expect(preview).to_have_text("second")
    with tab.question("Take vole back"):
        tab.press("Restore")
    expect(preview).to_have_text("first")
    expect(page.locator("[aria-busy]")).to_have_count(0)
    expect(preview).to_be_visible()
    expect(tab.row("files", "later")).to_have_count(0)

    # The open directory is gone after a restore.
    connect("Connect again")
    run("mkdir -p new/newer", "nested")
    page.get_by_label("Directory").fill("~/new/newer")
    tab.press("Browse")
    expect(page.locator("#files tr")).to_have_count(1)
    with tab.question("Take vole back"):
        tab.press("Restore")
    expect(tab.row("files", "other/")).to_be_visible()
    expect(page.locator("[aria-busy]")).to_have_count(0)
    assert not page.evaluate("notices.some((it) => it.includes('No such file'))")

    tab.press("large")
    tab.expect_notice("too large")
    expect(preview).to_be_hidden()

    with tab.question("End every process"):
        tab.press("Reboot")
    expect(page.locator("[aria-busy]")).to_have_count(0)
    # A slow boot outlasts the calls that wait for it.
    for call in ["Connect", "Start"]:
        page.route(f"**/process.Process/{call}", lambda it: it.fulfill(status=503), times=1)
    connect("Connect again")
    run("true", "rebooted")
    with tab.question("end the terminal"):
        tab.follow("Fleet")
    expect(page.locator("#machines")).to_be_visible()

"""A browser's tab on the dashboard at argv[1], whose operator has the token argv[2]."""

import shutil
import sys
import time
from contextlib import contextmanager

from playwright.sync_api import expect, sync_playwright

URL, TOKEN = sys.argv[1:3]
expect.set_options(timeout=60_000)
# On a busy computer a warning of slowness can take a notice's place at any time.
KEEP_NOTICES = """window.notices = [];
new MutationObserver((changes) => notices.push(
    ...changes.filter((it) => it.target.id === "notice").flatMap((it) => [...it.addedNodes].map((it) => it.data)),
)).observe(document, { childList: true, subtree: true });"""


class Tab:
    def __init__(self, page):
        self.page, self.title = page, page.locator("h2.title")

    def api(self, method, path, token=TOKEN, **body):
        """Makes a call behind the page's back."""
        headers = {"Authorization": f"Bearer {token}"}
        answer = self.page.request.fetch(f"{URL}v1/{path}", method=method, data=body or None, headers=headers)
        assert answer.ok, answer.text()
        return answer.json() if answer.body() else None

    def press(self, label):
        """The keyboard cannot miss a button that moves."""
        button = self.page.get_by_role("button", name=label, exact=True).first
        expect(button).to_be_enabled()
        button.press("Enter")

    def refresh(self, table):
        self.page.locator(f"table:has(#{table})").get_by_role("button", name="Refresh").press("Enter")

    def follow(self, label):
        self.page.get_by_role("link", name=label, exact=True).press("Enter")

    def expect_notice(self, words):
        """Returns a notice with these words, which has been shown since the last one that was expected."""
        found = "(words) => notices.splice(0).find((it) => it.includes(words))"
        return self.until(found, words)

    def until(self, function, argument):
        """Playwright's own way to wait needs `eval`, which the page's policy forbids."""
        deadline = time.monotonic() + 60
        while not (result := self.page.evaluate(function, argument)):
            assert time.monotonic() < deadline, (function, argument)
            self.page.evaluate("new Promise(requestAnimationFrame)")
        return result

    def row(self, table, text):
        return self.page.locator(f"#{table} tr").filter(has_text=text)

    def sign_in(self, token=TOKEN):
        self.page.get_by_label("The operator's token").fill(token)
        self.press("Sign in")
        expect(self.page.locator("main")).to_be_visible()

    def expect_namesake_spared(self, kind, name, make):
        """Deletes what `make` makes, first while another takes its name, and then undisturbed."""

        def replace():
            self.api("DELETE", f"{kind}/{name}")
            make()

        make()
        self.follow(kind.capitalize())
        delete = self.row(kind, name).get_by_role("button")
        shown = delete.element_handle()
        with self.question(name, meanwhile=replace):
            shown.press("Enter")
        self.expect_notice("another has its name")
        self.api("GET", f"{kind}/{name}")
        self.until("(button) => !button.isConnected || button.closest('[aria-disabled]') !== null", shown)
        with self.question(name):
            delete.press("Enter")
        expect(delete).to_have_count(0)

    @contextmanager
    def question(self, words, agree=True, meanwhile=lambda: None):
        """The page must ask a question, which is answered after `meanwhile`."""

        def answer(dialog):
            meanwhile()
            (dialog.accept if agree else dialog.dismiss)()

        self.page.once("dialog", answer)
        with self.page.expect_event("dialog") as asked:
            yield
        assert words in asked.value.message, asked.value.message
        # The page runs nothing until it has its answer.
        self.page.evaluate("0")


@contextmanager
def open_tab(flags=(), **options):
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=list(flags))
        page, crashes = browser.new_page(**options), []
        page.context.set_default_timeout(60_000)
        page.on("pageerror", lambda error: crashes.append(error))
        page.add_init_script(KEEP_NOTICES)
        page.goto(URL)
        yield Tab(page)
        page.unroute_all(behavior="ignoreErrors")
        assert not crashes, crashes

"""E2B's Python SDK on a sandbox's network. It runs beside the servers of e2e/linux/internet.cjs."""

import unittest

from e2b import ALL_TRAFFIC, Sandbox, SandboxException, Secret, SecretException

HEADERS = {"rules": {"api.test": [{"transform": {"headers": {"A": "b"}}}]}}


def reached(sandbox):
    script = "for name in good evil; do curl -sfo /dev/null http://$name.test && echo $name; done; true"
    return sandbox.commands.run(script).stdout.split()


class Rules(unittest.TestCase):
    def test_rules_are_set_shown_replaced_and_kept_by_a_snapshot(self):
        sandbox = Sandbox.create(network={"allow_out": ["good.test"], "deny_out": [ALL_TRAFFIC]})
        self.assertEqual(reached(sandbox), ["good"])
        network = sandbox.get_info().network
        self.assertEqual((network["allow_out"], network["deny_out"]), (["good.test"], [ALL_TRAFFIC]))
        with self.assertRaisesRegex(SandboxException, "not a CIDR"):
            sandbox.update_network({"deny_out": ["evil.test"]})
        self.assertEqual(reached(Sandbox.create(sandbox.create_snapshot().snapshot_id)), ["good"])
        for network, expected in [
            ({"deny_out": ["203.0.113.2"]}, ["evil"]),
            ({"allow_internet_access": False}, []),
            ({"allow_internet_access": False, "allow_out": ["evil.test"]}, ["evil"]),
            ({}, ["good", "evil"]),
        ]:
            sandbox.update_network(network)
            self.assertEqual(reached(sandbox), expected, network)

    def test_an_empty_list_beside_rules_opens_nothing(self):
        sandbox = Sandbox.create(allow_internet_access=False)
        for empty in ["allow_out", "deny_out"]:
            sandbox.update_network({**HEADERS, empty: []})
            self.assertEqual(reached(sandbox), [], empty)
        sandbox.kill()


class Snapshots(unittest.TestCase):
    def test_a_snapshot_that_denies_all_is_opened_on_request_and_keeps_its_other_denials(self):
        first = Sandbox.create(network={"deny_out": [ALL_TRAFFIC, "203.0.113.2"]})
        snapshot = first.create_snapshot().snapshot_id
        first.kill()
        for network in [None, HEADERS]:
            sandbox = Sandbox.create(snapshot, allow_internet_access=True, network=network)
            self.assertEqual(reached(sandbox), ["evil"], network)
            sandbox.kill()

    def test_empty_rules_take_away_a_snapshots_headers_and_nothing_else(self):
        first = Sandbox.create(network={**HEADERS, "allow_out": ["good.test"]})
        snapshot = first.create_snapshot().snapshot_id
        first.kill()
        for network, keeps in [(None, True), ({"rules": {}}, False)]:
            sandbox = Sandbox.create(snapshot, network=network)
            shown = sandbox.get_info().network
            self.assertEqual((bool(shown.get("rules")), shown["allow_out"]), (keeps, ["good.test"]))
            sandbox.kill()


class NothingWidens:
    """Nothing widens what a sandbox that is made with SHUT reaches, unless it is told to."""

    def check(self, sandbox, expected, *case):
        self.assertEqual(reached(sandbox), expected, case)
        sandbox.kill()

    def test_through_a_snapshot_a_fork_and_a_resume(self):
        sandbox = Sandbox.create(**self.SHUT)
        snapshot = sandbox.create_snapshot().snapshot_id
        for network in [None, HEADERS] + ([] if self.REACHED else [{"deny_out": ["203.0.113.99"]}]):
            self.check(Sandbox.create(snapshot, network=network), self.REACHED, network)
        self.check(Sandbox.create(snapshot, network={"allow_out": ["evil.test"]}), ["evil"])
        sandbox.update_network(HEADERS)
        self.assertEqual(sandbox.get_info().network["rules"], HEADERS["rules"])
        self.check(sandbox.fork()[0], self.REACHED, "a fork")
        sandbox.update_network({"rules": {}})
        self.assertFalse(sandbox.get_info().network.get("rules"))
        sandbox.pause()
        self.check(sandbox.connect(), self.REACHED, "a resume")


class WithoutInternet(NothingWidens, unittest.TestCase):
    SHUT, REACHED = {"allow_internet_access": False}, []


class DenyingAll(NothingWidens, unittest.TestCase):
    SHUT, REACHED = {"network": {"deny_out": [ALL_TRAFFIC]}}, []


class AllowingOne(NothingWidens, unittest.TestCase):
    SHUT, REACHED = {"network": {"allow_out": ["good.test"]}}, ["good"]


class Secrets(unittest.TestCase):
    """The test that runs this checks what the server has heard."""

    def test_secrets_are_kept_and_filled_in_by_either_kind_of_placeholder(self):
        plain = Secret.create("Plain_Key", "one", {"owner": "a"})
        hidden = Secret.create("hidden", "two", randomized_placeholder=True)
        self.assertRaisesRegex(SecretException, "409", Secret.create, "plain_key", "again")
        pages, names = Secret.list(limit=1), []
        while pages.has_next:
            names += [it.name for it in pages.next_items()]
        self.assertEqual(names, ["hidden", "plain_key"])
        self.assertEqual(Secret.get_info(hidden.secret_id), hidden)

        def rule(secret):
            return [{"transform": {"headers": {"Authorization": Secret.fill(secret)}}}]

        self.assertRaisesRegex(SandboxException, "another placeholder", Sandbox.create, network={"rules": {"a.test": rule("hidden")}})
        rules = {"api.test": rule(plain), "good.test": rule(hidden)}
        sandbox = Sandbox.create(network={"rules": rules}, envs={"KEY": Secret.fill(hidden)})
        self.assertEqual(sandbox.get_info().network["rules"]["api.test"], rule(plain))
        self.assertNotIn(Secret.fill(hidden), str(sandbox.get_info()))
        sandbox.commands.run('curl -sS https://api.test/a && curl -sSH "Authorization: $KEY" https://good.test/b')
        updated = Secret.update(plain.secret_id, "three")
        self.assertEqual((updated.version, updated.metadata), (2, {"owner": "a"}))
        sandbox.commands.run("curl -sSH 'Authorization: a guess' https://good.test/c https://api.test/d")
        self.assertEqual([Secret.destroy("plain_key"), Secret.destroy(plain.secret_id), Secret.exists("plain_key")], [True, False, False])


unittest.main()

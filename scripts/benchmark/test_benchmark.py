"""The statistics and the judge, on made-up records:  cd scripts && python3 -B -m unittest benchmark.test_benchmark"""

import contextlib
import io
import unittest

from .judge import digest, wrong_answers
from .record import Call, goodput, moves, true_wakes, usual_again
from .report import Report, percentile


def served(due, wait_s=0.01, machine="m", kind="request", **more):
    return Call(machine, kind, due, began=due, sent=due, ended=due + wait_s, status=200, **more)


class Statistics(unittest.TestCase):
    def test_a_p99_of_under_a_thousand_samples_is_refused(self):
        self.assertIsNone(percentile(range(999), 99))
        self.assertEqual(percentile(range(1000, 0, -1), 99), 990)
        self.assertEqual(percentile([3, 1, 2], 50), 2)
        self.assertIsNone(percentile([], 50))

    def test_the_summary_gives_samples_and_a_p90_for_a_refused_p99(self):
        report = Report()
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            report.begin("kill")
            report.spread("victims", range(1, 101), main=(99,))
            report.spread("others", range(1, 1001), main=(99,))
        self.assertEqual(report.summary(), "kill: victims p90 90ms [100]; others p99 990ms [1000]")
        self.assertRegex(printed.getvalue(), r"victims +p50 50 ms +p90 90 ms +p99 too few +n=100\n")
        self.assertIsNone(report.as_json()["figures"]["kill: victims p99"]["value"])

    def test_a_wait_runs_from_when_the_call_was_due_and_an_unserved_one_is_30_s(self):
        self.assertEqual(Call("m", "request", 1, began=2, sent=3, ended=4, status=200).wait_ms, 3000)
        self.assertEqual(Call("m", "request", 1, ended=1.1, status=503).wait_ms, 30_000)

    def test_goodput_counts_answers_by_when_they_came(self):
        calls = [served(0, 5.5), served(5), served(5, 9), Call("m", "request", 5, ended=5.1, status=503)]
        self.assertEqual(goodput(calls, 5, 7), 1)

    def test_the_fleet_is_usual_again_only_after_its_last_slow_spell(self):
        def taken(*slow_seconds):
            return usual_again([served(it / 50, 1 if it // 50 in slow_seconds else 0.01) for it in range(3000)], 0, 60, 100)

        self.assertEqual(taken(), 0)
        self.assertEqual(taken(0, 1, 2), 3)
        self.assertEqual(taken(0, 30), 31)
        self.assertIsNone(taken(55))
        self.assertIsNone(usual_again([], 0, 60, 100))

    def test_a_wake_needs_both_its_header_and_a_machine_that_was_left_alone(self):
        calls = [served(0, 2, wake="cold"), served(1, wake="cold"), served(2.5, wake="hot")]
        calls += [served(5, wake="none"), served(7, wake="hot")]
        self.assertEqual([it.due for it in true_wakes(calls, 1)], [0, 7])

    def test_moves_are_counted_in_the_order_of_epochs(self):
        seen = [("a", 3, "h0"), ("a", 1, "h0"), ("a", 2, "h1"), ("a", 2, "h1"), ("b", 1, "h0"), ("b", 2, "h0")]
        self.assertEqual(moves(seen), {"a": 2, "b": 0})


def request(at, counter, saw, write, epoch=1, boot="first"):
    """Reads object 1, and then writes it."""
    answer = {"name": "m", "boot_id": boot, "counter": counter, "digest": digest([saw])}
    return served(at, asked={"read": [1], "write": [(1, write)]}, answer=answer, epoch=epoch, host=f"h{epoch}")


def in_doubt(at):
    return Call("m", "request", at, {"read": [], "write": [(2, 9)]}, doubts=1)


def file(at, kind, checksum, epoch=1):
    asked = {"file": "f", "expected": checksum if kind == "edit" else "first"}
    return served(at, kind=kind, asked=asked, answer=checksum, epoch=epoch, host=f"h{epoch}")


class Judge(unittest.TestCase):
    START = [request(0, 1, 0, 10), request(1, 2, 10, 20)]

    def judged(self, *more, crashes=()):
        return " ".join(wrong_answers([*self.START, *more], crashes))

    def test_a_history_that_goes_on_through_a_move_is_right(self):
        self.assertEqual(self.judged(request(2, 3, 20, 30, epoch=2)), "")

    def test_a_stale_object_is_wrong(self):
        self.assertIn("1 digests are wrong", self.judged(request(2, 3, 10, 30)))

    def test_state_goes_back_only_after_a_crash_of_its_own_host(self):
        for back in request(2, 2, 10, 30, epoch=2), request(2, 1, 0, 30, epoch=2, boot="second"):
            self.assertEqual(self.judged(back, crashes=[("m", 1)]), "")
            for crashes in [], [("other", 1)], [("m", 2)]:
                self.assertIn("went back without a crash", self.judged(back, crashes=crashes))

    def test_a_crash_excuses_only_a_state_that_once_was(self):
        self.assertIn("digests are wrong", self.judged(request(2, 2, 20, 30, epoch=2), crashes=[("m", 1)]))
        self.assertIn("digests are wrong", self.judged(request(2, 2, 0, 30, epoch=2), crashes=[("m", 1)]))

    def test_an_unanswered_request_may_take_a_number_after_a_crash(self):
        self.assertEqual(self.judged(in_doubt(1.5), request(2, 3, 10, 30, epoch=2), crashes=[("m", 1)]), "")

    def test_what_one_crash_lost_may_first_be_read_after_the_next(self):
        blind = request(2, 3, 0, 30, epoch=2)
        blind.asked = {"read": [3], "write": [(3, 30)]}
        crashes = [("m", 1), ("m", 2)]
        for saw in 10, 20:
            self.assertEqual(self.judged(in_doubt(1.5), blind, request(3, 4, saw, 40, epoch=3), crashes=crashes), "")
        self.assertIn("digests are wrong", self.judged(in_doubt(1.5), blind, request(3, 4, 7, 40, epoch=3), crashes=crashes))

    def test_only_a_request_in_doubt_explains_a_gap_in_the_counter(self):
        self.assertIn("twice, or one that was refused", self.judged(request(2, 4, 20, 30)))
        self.assertEqual(self.judged(in_doubt(1.5), request(2, 4, 20, 30)), "")

    def test_an_outdated_epoch_is_wrong_even_after_a_crash(self):
        late = request(2, 3, 20, 30, epoch=2), request(3, 3, 20, 40)
        self.assertIn("answered after a later one", self.judged(*late, crashes=[("m", 1)]))

    def test_two_hosts_in_an_epoch_another_machine_and_a_404_are_wrong(self):
        other = request(2, 3, 20, 30)
        other.host, other.answer["name"] = "h9", "other"
        verdict = self.judged(other, Call("m", "read", 3, status=404))
        for words in "two hosts", "another machine", "got 404":
            self.assertIn(words, verdict)

    def test_an_edit_is_lost_only_by_a_crash(self):
        edit, stale = file(2, "edit", "second"), file(3, "command", "first", epoch=2)
        self.assertEqual(self.judged(edit, file(3, "command", "second", epoch=2)), "")
        self.assertIn("gave 'first'", self.judged(edit, stale))
        self.assertEqual(self.judged(edit, stale, crashes=[("m", 1)]), "")
        self.assertIn("gave 'torn'", self.judged(edit, file(3, "read", "torn", epoch=2), crashes=[("m", 1)]))

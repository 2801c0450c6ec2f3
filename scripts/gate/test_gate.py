"""Runs the gate on small stages of its own."""

import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from . import plan

STAGES = """
case $2 in
passes) echo '     Summary [   1.000s] 3 tests run: 3 passed, 0 skipped' ;;
fails) echo 'the reason'; exit 3 ;;
seeded) seq 999; echo 'seed 8: a lease was ended'; echo 'failed seed: --seed 8 --large'; seq 999; exit 1 ;;
dies) kill -KILL $$ ;;
kills_its_supervisor) echo $$ >$STAGE_DIR/pid; kill -KILL $PPID; exec sleep 600 ;;
leaves) setsid sleep 600 & echo $! >$STAGE_DIR/pid ;;
hangs) setsid sleep 600 & echo $! >$STAGE_DIR/new; mv $STAGE_DIR/{new,pid}; exec sleep 600 ;;
*) grep Cpus_allowed_list /proc/self/status ;;
esac
"""


class Scheduling(unittest.TestCase):
    ROWS = ["build shared", "seeds spare", "big 12 build", "middle 8 build", "small 4", "last 2"]

    def waves(self, cores):
        """Starts all that can start, ends it all, and so on."""
        schedule, waves = plan.Schedule(plan.parse(self.ROWS), cores), []
        while wave := list(iter(schedule.start_next, None)):
            waves.append({stage.name: cores for stage, cores in wave})
            for stage, _ in wave:
                schedule.finish(stage, True)
        return waves

    def test_stages_in_real_time_wait_for_the_builds_and_share_no_core(self):
        cores = list(range(100, 116))
        expected = [
            {"build": cores, "seeds": cores},
            {"big": cores[:12], "small": cores[12:]},
            {"middle": cores[:8], "last": cores[8:]},
        ]
        self.assertEqual(self.waves(cores), expected)

    def test_two_cores_run_one_stage_at_a_time(self):
        self.assertEqual(self.waves([5, 9]), [{row.split()[0]: [5, 9]} for row in self.ROWS])

    def test_a_stage_brings_what_it_needs(self):
        self.assertEqual([it.name for it in plan.select(plan.parse(self.ROWS), ["big"])], ["build", "big"])

    def test_a_table_that_could_not_be_run_is_refused(self):
        for rows in (["a 0"], ["a some"], ["a 1 b"], ["a 1", "a 1"], ["a 1", "b shared a"]):
            self.assertRaises(ValueError, plan.parse, rows)


class Running(unittest.TestCase):
    def setUp(self):
        self.logs = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.logs / "stages").write_text(STAGES)
        (self.logs / "seeds").write_text("seeded  --seed 7  # P1\n")

    def start(self, *rows):
        command = [sys.executable, "-B", "run-stages", f"--script={self.logs}/stages", f"--logs={self.logs}"]
        command += ["--seed=5", f"--failed-seeds={self.logs}/seeds"]
        command += [*(f"--row={row}" for row in rows), *(row.split()[0] for row in rows)]
        scripts = Path(__file__).parent.parent
        return self.enterContext(subprocess.Popen(command, cwd=scripts, stdout=subprocess.PIPE, text=True))

    def run_stages(self, *rows):
        gate = self.start(*rows)
        return gate.communicate()[0], gate.returncode

    def is_alive(self, stage):
        return Path("/proc", (self.logs / stage / "pid").read_text().strip()).exists()

    def wait_until(self, condition):
        deadline = time.monotonic() + 120
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.02)

    def test_a_run_that_passes_repeats_the_closing_line_of_nextest(self):
        output, status = self.run_stages("passes 1", "other 1")
        self.assertEqual(status, 0)
        self.assertIn("3 tests run: 3 passed", output.partition("=== summary")[2])

    def test_a_stage_is_kept_to_its_cores(self):
        self.run_stages("first 1", "second 1")
        self.assertEqual((self.logs / "first/log").read_text().split()[1], str(min(os.sched_getaffinity(0))))

    def test_a_failure_is_shown_and_stops_only_the_stages_that_need_it(self):
        output, status = self.run_stages("fails shared", "next shared fails", "later 1 next", "passes 1")
        self.assertEqual(status, 1)
        self.assertIn("the reason", output)
        self.assertIn("These stages did not pass: fails next later.", output)

    def test_the_last_lines_have_each_failures_command_seed_and_evidence(self):
        end = self.run_stages("fails 1", "seeded 1", "passes 1")[0][-1500:]
        self.assertIn(f"SEED=5 {self.logs}/stages fails\nthe reason", end)
        self.assertIn(f"SEED=5 {self.logs}/stages seeded\nfailed seed: seeded --seed 8 --large\nseed 8: a lease was", end)

    def test_a_seed_that_fails_is_kept_once(self):
        for _ in range(2):
            self.run_stages("seeded 1", "passes 1")
        self.assertEqual((self.logs / "seeds").read_text(), "seeded  --seed 7  # P1\nseeded --seed 8 --large\n")

    def test_a_stage_that_is_killed_fails_the_run(self):
        self.assertEqual(self.run_stages("dies 1", "passes 1")[1], 1)

    def test_a_supervisor_that_is_killed_fails_the_run_and_leaves_no_process(self):
        self.assertEqual(self.run_stages("kills_its_supervisor 1")[1], 1)
        self.assertFalse(self.is_alive("kills_its_supervisor"))

    def test_a_process_that_detached_itself_ends_with_its_stage(self):
        self.assertEqual(self.run_stages("leaves 1")[1], 0)
        self.assertFalse(self.is_alive("leaves"))

    def test_a_run_that_is_stopped_or_killed_leaves_no_process(self):
        for number in (signal.SIGTERM, signal.SIGKILL):
            gate = self.start("hangs 1")
            self.wait_until((self.logs / "hangs/pid").exists)
            gate.send_signal(number)
            self.assertNotEqual(gate.wait(), 0)
            self.wait_until(lambda: not self.is_alive("hangs"))
            (self.logs / "hangs/pid").unlink()


class Seeds(unittest.TestCase):
    def test_the_seed_changes_with_the_code_and_with_nothing_else(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run(["git", "init", "--quiet", root], check=True)

        def seed_after(name, text):
            (root / name).parent.mkdir(exist_ok=True)
            (root / name).write_text(text)
            script = f"unset SEED; git add .; source '{Path(__file__).parent.parent}/seeds.sh'; echo $SEED"
            return int(subprocess.check_output(["bash", "-ec", script], cwd=root))

        first = seed_after("src/main.rs", "one")
        for name in (*(f"{it}/a.txt" for it in ("journal", "docs")), "src/README.md", "testing/failed-seeds.txt"):
            self.assertEqual(seed_after(name, "text"), first)
        self.assertNotEqual(seed_after("src/main.rs", "two"), first)
        self.assertEqual(seed_after("src/main.rs", "one"), first)

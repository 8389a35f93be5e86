"""CI must turn red when it should, and must run every test once."""

import contextlib
import io
import os
import shlex
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from gate import rust_tests
from gate.rust_tests import Program, Share
from gate.scheduler import Scheduler, Step


def run(*steps, runs_of=lambda _: 1, seconds=None):
    with tempfile.TemporaryDirectory() as logs, contextlib.redirect_stdout(io.StringIO()):
        results = Scheduler(steps, Path(logs), runs_of, seconds or {}).run()
        return {it.step.name: it for it in results}, {log.stem: log.read_text() for log in Path(logs).glob("*.log")}


class Scheduling(unittest.TestCase):
    def test_a_failure_stops_only_the_steps_that_need_it(self):
        results, logs = run(Step("a", "false\ntrue"), Step("b", "true", ("a",)), Step("c", "true"))
        self.assertEqual({name for name, result in results.items() if result.fault}, {"a", "b"})
        self.assertEqual(set(logs), {"a", "c"})

    def test_an_audit_fails_a_step_that_exited_well(self):
        results, _ = run(Step("a", "echo odd", audit=str.strip))
        self.assertEqual(results["a"].fault, "odd")

    def test_a_chosen_step_brings_only_what_it_needs(self):
        steps = Step("a", "true"), Step("b", "true", ("a",)), Step("c", "true")
        self.assertEqual(set(run(*steps, runs_of="b".__eq__)[0]), {"a", "b"})

    def test_steps_that_judge_time_wait_for_quiet_and_share_no_core(self):
        show = "grep Cpus_allowed_list /proc/self/status"
        timed = [Step(name, show, cores=1, judges_time=True) for name in "ab"[: len(os.sched_getaffinity(0))]]
        results, logs = run(*timed, Step("build", "true", then=lambda: [Step("busy", "sleep 0.3")]))
        for step in timed:
            self.assertGreater(results[step.name].began_s, results["busy"].began_s + 0.3)
        self.assertEqual(len({logs[step.name] for step in timed}), len(timed))

    def test_a_repeated_step_fails_if_one_run_does_and_what_it_needs_runs_once(self):
        with tempfile.TemporaryDirectory() as folder:
            steps = Step("a", "true"), Step("b", f"! mkdir {folder}/first || false", ("a",))
            results, _ = run(*steps, runs_of=lambda name: 3 * (name == "b"))
        self.assertEqual(set(results), {"a", "b", "b@2", "b@3"})
        self.assertEqual(sum(bool(result.fault) for result in results.values()), 1)

    def test_the_runs_of_a_step_that_writes_the_checkout_take_turns(self):
        with tempfile.TemporaryDirectory() as folder:
            command = f"mkdir {folder}/turn; sleep 0.2; rmdir {folder}/turn"
            results, _ = run(Step("a", command, writes_checkout=True), runs_of=lambda _: 3)
        self.assertEqual([result.fault for result in results.values()], [None] * 3)

    def test_a_crowd_shares_its_cores_takes_the_longest_first_and_holds_up_no_longer_step(self):
        cores = len(os.sched_getaffinity(0))
        with tempfile.TemporaryDirectory() as folder:
            meet = f"touch {folder}/$$; until [ $(ls {folder} | wc -l) -ge 2 ]; do sleep 0.1; done"
            crowd = [Step(name, f"timeout 60 bash -c '{meet}'", cores=cores, crowd=2) for name in "abc"]
            longer = Step("longer", "true", cores=1), Step("wide", "true", cores=cores)
            small = Step("small", "true", cores=1, crowd=2)
            seconds = {"longer": 9, "wide": 8, "c": 3, "b": 2, "a": 1, "small": 0}
            results, _ = run(*crowd, *longer, small, seconds=seconds)
        self.assertFalse(any(result.fault for result in results.values()))
        self.assertEqual(sorted(results, key=lambda name: results[name].began_s), list(seconds))
        self.assertGreater(results["a"].began_s, min(results[it].began_s + results[it].wall_s for it in "bc"))

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "it needs two cores")
    def test_a_background_step_leaves_a_timed_step_its_core_and_gets_it_back(self):
        cores = len(os.sched_getaffinity(0))
        with tempfile.TemporaryDirectory() as folder:
            lend = f"until [ $(nproc) = {cores - 1} ]; do sleep 0.1; done; taskset -p $$; touch {folder}/lent"
            take_back = f"until [ $(nproc) = {cores} ]; do sleep 0.1; done"
            borrow = f"until [ -e {folder}/lent ]; do sleep 0.1; done; taskset -p $$"
            results, logs = run(
                Step("background", f"timeout --foreground 60 bash -c '{lend}; {take_back}'", in_background=True),
                Step("timed", f"timeout --foreground 60 bash -c '{borrow}'", cores=1, judges_time=True),
            )
        self.assertEqual([result.fault for result in results.values()], [None, None])
        self.assertEqual(int(logs["background"].split()[-1], 16) & int(logs["timed"].split()[-1], 16), 0)


@mock.patch.dict(os.environ, RUST_TESTS="cargo test")
class Dividing(unittest.TestCase):
    slow = Program("slow", "--test=slow", "slow-1", frozenset({"a", "b", "c", "namesake"}))
    other = Program("other", "--lib", "other-2", frozenset({"d", "namesake"}))

    def steps(self):
        shares = [Share("slow", Step("first", ""), "^a"), Share("slow", Step("slow", ""), parts=2)]
        return list(rust_tests.divide([self.slow, self.other], shares, Step("rest", "")))

    def test_each_test_is_in_one_step(self):
        *apart, rest = (shlex.split(step.command) for step in self.steps())
        for program in (self.slow, self.other):
            for test in program.tests:
                runs = sum(program.selector in words and test in words for words in apart) + (test not in rest)
                self.assertEqual(runs, 1, test)

    def test_a_step_that_ran_too_few_or_too_many_tests_fails(self):
        def output(heading, passed, left_out):
            return f"   {heading}\nok. {passed} passed; 0 failed; 0 ignored; 0 measured; {left_out} filtered out\n"

        audit, running = self.steps()[0].audit, "Running tests/slow.rs (target/debug/deps/slow-1)"
        self.assertIsNone(audit(output(running, 1, 3)))
        for wrong in "", output(running, 0, 4), output(running, 2, 2), output(running.replace("-1", "-9"), 1, 3):
            self.assertIsNotNone(audit(wrong))
        self.assertIsNotNone(audit(output(running, 1, 3) + output("Doc-tests loom", 0, 5)))

    def test_a_command_whose_filter_matches_no_test_fails(self):
        summary = "ok. {} passed; 0 failed; 0 ignored; 0 measured; 4 filtered out\n".format
        self.assertIsNotNone(rust_tests.ran_none(summary(0)))
        self.assertIsNone(rust_tests.ran_none(summary(0) + summary(1)))
        self.assertIsNone(rust_tests.ran_none("1 passed, 0 failed"))

"""CI must turn red when it should, and must run every test once."""

import contextlib
import io
import itertools
import os
import shlex
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from gate import machine, rust_tests
from gate.rust_tests import Program, Share
from gate.scheduler import Scheduler, Step


def run(*steps, runs_of=lambda _: 1, seconds=None, **options):
    with tempfile.TemporaryDirectory() as logs, contextlib.redirect_stdout(io.StringIO()):
        results = Scheduler(steps, Path(logs), runs_of, seconds or {}, **options).run()
        texts = {str(log.relative_to(logs).with_suffix("")): log.read_text() for log in Path(logs).rglob("*.log")}
        return {it.step.name: it for it in results}, texts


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
        timed = [Step(name, show, cores=1) for name in "ab"[: len(os.sched_getaffinity(0))]]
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

    def test_installing_comes_first_and_its_failure_ends_the_run(self):
        results, _ = run(Step("other", "true"), Step("install", "sleep 0.3", installs=True))
        self.assertGreater(results["other"].began_s, 0.3)
        results, logs = run(Step("other", "true"), Step("install", "false", installs=True))
        self.assertTrue(results["other"].fault)
        self.assertEqual(set(logs), {"install"})

    def test_no_short_step_passes_a_longer_one_that_waits_for_cores(self):
        steps = Step("small", "true", cores=1), Step("wide", "true", cores=1000), Step("longest", "sleep 0.3", cores=1)
        seconds = {"longest": 9, "wide": 8, "small": 0}
        results, _ = run(*steps, seconds=seconds)
        self.assertEqual(sorted(results, key=lambda name: results[name].began_s), list(seconds))

    def test_only_a_failed_step_keeps_the_logs_of_its_nodes(self):
        write = 'mkdir "$KEPT_LOGS"; echo why > "$KEPT_LOGS/n0.log"'
        _, logs = run(Step("good", write), Step("bad", f"{write}; false"))
        self.assertEqual(logs, {"good": "", "bad": "", "bad.logs/kept/n0": "why\n"})

    def test_a_spent_folder_goes_only_in_a_whole_run_and_only_if_its_step_has_passed(self):
        for command, removes_spent, stays in ("true", True, False), ("false", True, True), ("true", False, True):
            with tempfile.TemporaryDirectory() as folder:
                os.mkdir(build := f"{folder}/build")
                run(Step("a", command, spends=(build,)), removes_spent=removes_spent)
                self.assertEqual(os.path.exists(build), stays)

    def test_a_step_waits_for_room_in_memory_and_does_not_take_the_disk(self):
        steps = [Step(name, 'sleep 0.3; dirname "$TMPDIR"', cores=1) for name in "ab"]
        with mock.patch.object(
            machine, "has_room_in_memory", side_effect=itertools.chain([True], itertools.repeat(False))
        ):
            results, logs = run(*steps, crowd=2)
        self.assertEqual(set(logs.values()), {f"{machine.MEMORY}\n"})
        self.assertGreater(results["b"].began_s, results["a"].began_s + 0.3)


class Lending(unittest.TestCase):
    def test_two_threads_of_a_core_go_to_one_step_and_a_large_machine_keeps_two(self):
        cores = machine.Cores([(core, core + 8) for core in range(8)])
        loans = [cores.take(3) for _ in range(4)]
        self.assertEqual(loans, [[(1, 9), (2, 10)], [(3, 11), (4, 12)], [(5, 13), (6, 14)], []])
        cores.give_back(loans[1])
        self.assertEqual(cores.take(4), loans[1])

    def test_a_small_machine_gives_all_and_a_crowd_shares_them(self):
        cores = machine.Cores([(0,), (1,)], crowd=2)
        self.assertEqual([cores.take(6) for _ in range(3)], [[(0,), (1,)], [(0,), (1,)], []])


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

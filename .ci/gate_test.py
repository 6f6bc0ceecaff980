"""The gate must fail when a step does, and must run each shared test program once."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

CI = Path(__file__).resolve().parent


class Steps(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def gate(self, first_stage):
        script = f"""
            set -euo pipefail
            source {CI}/steps.sh
            stage_first() {{
                {first_stage}
            }}
            stage_second() {{ step later 'touch later'; }}
            run_stages first second"""
        return subprocess.run(["bash", "-c", script], cwd=self.folder, capture_output=True, check=False, text=True)

    def test_a_stage_ends_only_when_its_steps_have(self):
        done = self.gate("beside step slow 'sleep 0.3; [ ! -e later ]'")
        self.assertEqual(done.returncode, 0, done.stdout)
        self.assertRegex(done.stdout, r"slow +ok .*\nstage first .*\n +later +ok")

    def test_a_failure_of_any_kind_fails_the_gate_and_starts_no_further_stage(self):
        for stage in [
            "step bad false; step good true",
            "beside step bad 'false; true'; beside step good true",
            "beside step good true; beside step bad 'false | cat'",
            "beside step bad 'kill -9 $$'",
            "broken() { false; step never true; }; beside broken; step good 'sleep 0.3'",
        ]:
            with self.subTest(stage):
                self.assertNotEqual(self.gate(stage).returncode, 0)
                self.assertFalse((self.folder / "later").exists())

    def test_a_step_in_the_background_can_be_interrupted(self):
        done = self.gate("beside step interrupted 'kill -INT $$'")
        self.assertRegex(done.stdout, "interrupted +FAILED")

    def test_groups_share_out_their_steps(self):
        self.gate("for _ in 1 2 3 4; do beside step_if_unclaimed shared 'echo ran >>runs'; done")
        self.assertEqual((self.folder / "runs").read_text(), "ran\n")

    def test_a_shared_program_runs_once_and_its_failure_shows(self):
        def status(program, claims=self.folder):
            env = os.environ | {"CLAIMS": str(claims)}
            return subprocess.call([CI / "run-once", program], env=env, stdout=subprocess.DEVNULL)

        self.assertEqual([status("true"), status("false"), status("false")], [0, 1, 0])
        self.assertNotEqual(status("true", self.folder / "missing"), 0)


if __name__ == "__main__":
    unittest.main()

"""Tests of the check itself, which need no cluster: python3 -m unittest discover -s tools/outside-check"""

import json
import subprocess
import tempfile
import unittest

from history import History, Recorder
from tree import TreeClients, TreePlaces
from tree_check import check_tree_was_tried

COMPLAINT = "never seen on several shards"


class FixedStatus:
    """Stands in for the program. Every split succeeds, and `status` shows each volume on the shards given."""

    def __init__(self, volumes, shards):
        places = [{"shard": shard} for shard in shards]
        self.status = json.dumps({"planner": {"volumes": [{"path": path, "places": places} for path in volumes]}})
        self.splits, self.after_second_split = 0, None

    def run(self, command, *_, **__):
        self.splits += command == "split"
        if self.splits == 2:
            self.after_second_split()
        return subprocess.CompletedProcess([], 0, self.status if command == "status" else "", "")


def complaints_without_faults(shards):
    """Runs the client that splits directories as `run record --tree` does, with no runner of faults beside it."""
    with tempfile.NamedTemporaryFile() as file:
        recorder, places = Recorder(file.name), TreePlaces("tag")
        recorder.note("start", is_tree=True)
        program = FixedStatus(places.volumes, shards)
        clients = TreeClients(program, recorder, places)
        program.after_second_split = clients.done.set
        clients.split(None)
        recorder.file.close()
        return " ".join(evidence for _, evidence in check_tree_was_tried(History.load(file.name)))


class RecordingATree(unittest.TestCase):
    def test_volumes_on_several_shards_are_noted_without_a_runner_of_faults(self):
        self.assertNotIn(COMPLAINT, complaints_without_faults(shards=[0, 1]))

    def test_volumes_that_stay_on_one_shard_still_fail_the_run(self):
        self.assertIn(COMPLAINT, complaints_without_faults(shards=[0, 0]))

"""The tables in clients/cases, which the Go client runs too."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import LONG

import gridlog
from gridlog import errors
from gridlog._authority_file import certificates_in, check_lines, decode, revoked_in

CASES = Path(__file__).parents[2] / "cases"
CALLS = json.loads((CASES / "calls.json").read_bytes())
REVOCATIONS = json.loads((CASES / "revocations.json").read_bytes())
NAMES = {kind: name for name, kind in errors.BY_NAME.items()}


class Player:
    def __init__(self, other):
        self.other, self.lease, self.begun = other, None, None

    def outcome(self, files, words):
        try:
            return self.play(files, words) or "ok"
        except errors.Error as error:
            return NAMES[type(error)]

    def play(self, files, words):
        match words:
            case ["other", *call]:
                return self.outcome(self.other, call)
            case ["begin", *call]:
                self.begun = ThreadPoolExecutor().submit(self.outcome, files, call)
            case ["end"]:
                return self.begun.result()
            case ["count", method]:
                return str(files.stat(method).size)
            case ["acquire", path, seconds]:
                self.lease = files.lease(path, int(seconds))
            case ["sleep", seconds]:
                time.sleep(int(seconds))
            case ["import", volume]:
                files.import_entries(volume, [])
            case ["held"]:
                return str(self.lease.held).lower()
            case ["release"]:
                self.lease.release()
            case ["delete_all", path]:
                files.delete(path, recursive=True)
            case ["break_all", path]:
                files.delete(path, recursive=True, break_leases=True)
            case ["set_trash", volume, seconds]:
                files.set_trash(volume, int(seconds))
            case ["stop_collecting", volume]:
                files.set_collection(volume, False)
            case ["abandon_collecting", volume]:
                files.set_collection(volume, False, force=True)
            case [method, *paths]:
                getattr(files, method)(*paths)


@pytest.fixture
def addresses(name, new_cluster):
    if "gateways" not in CALLS[name]:
        yield new_cluster("--plain").addresses
        return
    command = [sys.executable, CASES / "gateway.py", json.dumps(CALLS[name]["gateways"])]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as it:
        yield it.stdout.readline().split()


@pytest.mark.parametrize("name", CALLS)
def test_calls(name, addresses):
    with (
        gridlog.Client(addresses, timeout=CALLS[name].get("timeout", LONG)) as files,
        gridlog.Client(addresses, timeout=LONG) as other,
    ):
        player = Player(other)
        for step in CALLS[name]["steps"]:
            call, _, wanted = step.partition(" -> ")
            assert player.outcome(files, call.split()) == (wanted or "ok"), step


@pytest.mark.parametrize("text", REVOCATIONS)
def test_revocations(text):
    for saved in [text.replace("\n", end) for end in ["\n", "\r\n", "\r"]]:
        marked = [f"\ufeff{saved}".encode(it) for it in ["utf-8", "utf-16-le", "utf-16-be"]]
        for encoded in [saved.encode(), *marked]:
            assert revoked_in(decode(encoded)) == set(REVOCATIONS[text].get("names", []))
            if refusal := REVOCATIONS[text].get("refusal"):
                line, _, words = refusal.partition(": ")
                with pytest.raises(ValueError, match=f"^{line} .*{words}"):
                    certificates_in(decode(encoded))
            else:
                check_lines(decode(encoded))

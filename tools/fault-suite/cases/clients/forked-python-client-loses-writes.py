"""A write that the Python client acknowledges must have happened, also in the child of a fork.

A client is made and used, and then the process forks, as multiprocessing and pre-forking web
servers do. If parent and child go on with the same session and the same next number, the second of
them to write gets the first one's answer. A refusal in the child would be fine too. CONTROL=1 makes
a new client in the child.
"""

import subprocess
import sys

from harness.case import CONTROL, main, need
from harness.cluster import Launched

USER = """
import os, sys
sys.path.insert(0, "clients/python")
import gridlog

def create(files, path):
    try:
        print(path, files.create(path), flush=True)
    except Exception as error:
        print(path, type(error).__name__, flush=True)

files = gridlog.Client([sys.argv[1]])
files.mkdir("/acme")
if os.fork() == 0:
    create(gridlog.Client([sys.argv[1]]) if sys.argv[2] == "new" else files, "/acme/child")
    os._exit(0)
os.wait()
create(files, "/acme/parent")
"""


def scenario():
    with Launched() as cluster:
        user = cluster.spawn(
            "-B",
            "-c",
            USER,
            cluster.gateway()[0],
            "new" if CONTROL else "same",
            program=sys.executable,
            stdout=subprocess.PIPE,
        )
        answers = dict(line.split() for line in user.communicate(timeout=60)[0].splitlines())
        need("/acme/parent" in answers, f"the program said only {answers}")
        ask = cluster.client(timeout=20)
        lost = [path for path, answer in answers.items() if answer.isdigit() and not ask("stat", path=path)["ok"]]
        return bool(lost), f"the creates returned {answers}, and of those acknowledged {lost or 'none'} is missing"


main(scenario)

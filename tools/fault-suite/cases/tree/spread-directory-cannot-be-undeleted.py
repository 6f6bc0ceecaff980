"""A directory that the trash has taken must be able to go back where it was (D103, D14).

A directory 40 names deep is spread over as many partitions as it may have, deleted, and undeleted at its own path.
CONTROL=1 does not spread it.
"""

from harness.case import CONTROL, main, say
from harness.cluster import ONE_OF_EACH, Launched

PATH = "/v" + "/d" * 39


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        ask = cluster.client()
        ask.mkdirs(PATH)
        ask.must("trash_set", path="/v", keep_s=86400)
        for child in "abcd":
            ask.mkdirs(f"{PATH}/{child}")
            cluster.spread(f"{PATH}/{child}", 0 if CONTROL else 120)
        made = ask.must("stat", path=PATH)["id"]
        ask.must("delete", path=PATH, recursive=True)
        back = ask("undelete", id=made, to=PATH)
        say(back)
        elsewhere = back if back["ok"] else ask("undelete", id=made, to="/v/elsewhere")
        return not back[
            "ok"
        ], f"at its own path `undelete` gave {back.get('error', 'ok')}, and at the top {elsewhere.get('error', 'ok')}"


main(scenario)

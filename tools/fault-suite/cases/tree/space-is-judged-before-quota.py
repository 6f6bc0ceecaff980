"""An `undelete` or an exchange that passes a quota, in a volume that is out of memory, gives the wrong error.

docs/namespace.md lists "quota; space" for `undelete` and for renames, and "the first one listed here is given".
It demands `quota_exceeded`, as `create` and a plain rename give. The control leaves the volume room.
"""

import base64

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched

DATA = base64.b64encode(b"x" * 4096).decode()


def scenario():
    with Launched(*ONE_OF_EACH, settings=dict(memory_limit_mib=4)) as cluster:
        ask = cluster.client()
        cluster.load(["/v/q/small", "/w/"])
        ask.must("trash_set", path="/v", keep_s=3600)
        ask.must("quota_set", path="/v/q", bytes=10)
        gone = ask.must("create", path="/v/gone", size=100)["id"]
        ask.must("delete", path="/v/gone")
        ask.must("create", path="/w/large", size=100)
        fills = (ask("create", path=f"/v/{n}", data=DATA).get("error") == "no_space" for n in range(9000))
        need(CONTROL or any(fills), "the volume did not fill")
        ends = {"from": "/w/large", "to": "/v/q/small"}
        answers = dict(
            create=ask("create", path="/v/q/new", size=100),
            rename=ask.rename("/w/large", "/v/q/new"),
            replace=ask("rename", **ends, replace=True),
            exchange=ask("rename", **ends, exchange=True),
            undelete=ask("undelete", id=gone, to="/v/q/new"),
        )
        errors = {name: it.get("error") for name, it in answers.items()}
        return set(errors.values()) != {"quota_exceeded"}, str(errors)


main(scenario)

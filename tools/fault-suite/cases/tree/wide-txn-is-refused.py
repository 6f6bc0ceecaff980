"""A small transaction on large entries is refused for ever in a split volume, and succeeds in a whole one.

128 directories have 4 KiB of data and nearly 4 KiB of extended attributes. One transaction of under 2 KiB exchanges
them in pairs. It demands that this succeeds on an idle cluster. The control does not split the volume.
"""

import base64

from harness.case import CONTROL, main
from harness.cluster import SMALL, Launched


def scenario():
    with Launched(*SMALL, "--shards", 2) as cluster:
        client, paths = cluster.client(timeout=5), [f"/store/f{number:03}" for number in range(127)] + ["/store/z"]
        client.mkdirs("/store")
        data, value = (base64.b64encode(b"x" * size).decode() for size in (4096, 4000))
        for path in paths:
            client.must("mkdir", path=path, data=data, xattrs={"user.a": value})
        if not CONTROL:
            cluster.run("split", "/store", "--at", "m")
        answer = client(
            "txn", ops=[{"op": "rename", "from": a, "to": b, "exchange": True} for a, b in zip(paths[::2], paths[1::2])]
        )
        return not answer["ok"], f"the transaction gave {answer.get('error', 'ok')}"


main(scenario)

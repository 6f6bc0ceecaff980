"""A leased file is renamed to another volume, and then 256 other leased files leave for 256 other volumes.

Its holder must still reach it with `id` and `token` (docs/namespace.md, "Leases"), and the Python client's lease
must follow it. The control sends the other files to 200 volumes.
"""

from harness.case import CONTROL, main, need
from harness.cluster import ONE_OF_EACH, Launched
from harness.languages import gridlog

HOUR_MS = 3_600_000


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        client, files = cluster.client(), gridlog.Client([cluster.gateway()[0]])
        client.must("mkdir", path="/uploads")

        def deliver(name, volume, token=None):
            client.must("mkdir", path=volume, parents=True)
            token = token or client.must("lease_acquire", path=f"/uploads/{name}", ttl_ms=HOUR_MS)["token"]
            client.must("rename", **{"from": f"/uploads/{name}", "to": f"{volume}/{name}"}, token=token)
            return token

        file = client.must("create", path="/uploads/file")["id"]
        client.must("create", path="/uploads/python")
        lease = files.lease("/uploads/python", ttl=3600)
        deliver("python", "/first", lease.token)
        held = dict(path="/uploads/file", id=file, token=deliver("file", "/first"))
        client.must("lease_renew", **held)

        for number in range(256):
            client.must("create", path=f"/uploads/{number}")
            deliver(number, f"/tenant-{number % 200 if CONTROL else number}")

        answers = [client(op, **held).get("error", "ok") for op in ("lease_renew", "set_attr", "lease_release")]
        try:
            lease.release()
            answers.append("ok")
        except gridlog.errors.Error as error:
            answers.append(type(error).__name__)
        alive = [name for name in ("file", "python") if client.must("stat", path=f"/first/{name}").get("lease")]
        need(answers == ["ok"] * 4 or alive, "the leases have really ended")
    return answers != ["ok"] * 4, f"renew, set_attr, release and Python's release gave {answers}; still leased: {alive}"


main(scenario)

"""A holder must reach its leased file wherever renames have taken it.

Each of ten renames puts the file's directories below 15 more of the longest names, which makes a path of 38 KiB. The
holder then renews with the file's `id` and first path. With CONTROL=1 there are seven renames, and 26 KiB.
"""

from harness.case import CONTROL, main, need, short
from harness.cluster import ONE_OF_EACH, Launched

RENAMES = 7 if CONTROL else 10


def scenario():
    with Launched(*ONE_OF_EACH, in_memory=True) as cluster:
        holder, other = cluster.client(), cluster.client()
        holder.mkdirs("/v/0")
        file = holder.must("create", path="/v/0/f")["id"]
        token = holder.must("lease_acquire", path="/v/0/f", ttl_ms=3_600_000)["token"]
        for number in range(RENAMES):
            parent = f"/v/{number + 1}" + f"/{'n' * 255}" * 15
            other.mkdirs(parent)
            need(other.rename(f"/v/{number}", f"{parent}/x")["ok"], "a rename failed")
        answer = holder("lease_renew", path="/v/0/f", id=file, token=token)
    return not answer["ok"], f"the renewal gave {answer.get('error', 'ok')}: {short(answer.get('message', ''))}"


main(scenario)

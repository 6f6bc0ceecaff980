"""`gridlog import` must store the time that the listing gives, to the millisecond.

It imports 1,000 files from one second of June 2004, one for each millisecond. CONTROL=1 takes a
second of 2023.
"""

from harness.case import CONTROL, main, need
from harness.cluster import Launched

SECOND = 1_700_000_000 if CONTROL else 1_087_000_000


def scenario():
    with Launched() as cluster:
        listing = "".join(f"f 0 644 0 {SECOND}.{ms:03}0000000 {ms}\0" for ms in range(1000))
        cluster.run("import", "-", "--into", "/acme", input=listing)
        entries = cluster.client(timeout=20)("list", path="/acme")["entries"]
        need(len(entries) == 1000, "the import is incomplete")
        wrong = [entry for entry in entries if entry["mtime_ms"] != SECOND * 1000 + int(entry["name"])]
        example = f", such as {SECOND}.{int(wrong[0]['name']):03} s as {wrong[0]['mtime_ms']} ms" if wrong else ""
        return bool(wrong), f"{len(wrong)} of 1,000 times were stored wrongly{example}"


main(scenario)

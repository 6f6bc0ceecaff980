"""Two collectors list pages of different lengths, and the shorter is forgotten first.

If forgetting the longer then succeeds, its files must be gone. CONTROL=1 forgets only the longer.
"""

from harness.case import CONTROL, main
from harness.cluster import ONE_OF_EACH, Launched


def scenario():
    with Launched(*ONE_OF_EACH) as cluster:
        ask = cluster.client()
        ask.must("mkdir", path="/v")
        ask.must("collect_set", path="/v", on=True)
        for number in range(4):
            ask.must("create", path=f"/v/{number}")
            ask.must("delete", path=f"/v/{number}")
        shorter, longer = (ask.must("collect_list", path="/v", limit=it)["receipt"] for it in (1, 4))
        if not CONTROL:
            ask.must("collect_forget", path="/v", receipt=shorter)
        answer = ask("collect_forget", path="/v", receipt=longer)
        left = len(ask.must("collect_list", path="/v")["entries"])
        return answer == {"ok": True} and left > 0, f"forgetting gave {answer}, and {left} of its 4 files are left"


main(scenario)

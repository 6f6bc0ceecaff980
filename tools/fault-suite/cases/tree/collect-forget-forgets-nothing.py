"""Two collectors list pages of different lengths, and the shorter is forgotten first.

Forgetting the longer must then answer false, and leave its other files listed.
CONTROL=1 forgets only the longer, which must answer true.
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
        expected = {"ok": True, "forgotten": CONTROL}, 0 if CONTROL else 3
        return (answer, left) != expected, f"forgetting gave {answer}, and {left} of its 4 files are left"


main(scenario)

"""Holds the order that answers reveal against real time. The other checks build on this."""

import bisect
import heapq

from lease_check import token_refusal


def check_rising(promise, calls, place):
    """Checks calls on a value that only rises, in the order in which they began.

    `place(call, floor)` is the least value, from `floor` up, that explains the call, or None.
    Taking the least leaves the most room for later calls, so a failure here is a real one.
    """
    running, floor, witness = [], 0, None
    for index, call in enumerate(calls):
        while running and running[0][0] < call.t0:
            _, _, value, ended = heapq.heappop(running)
            if value > floor:
                floor, witness = value, ended
        value = place(call, floor)
        if value is None:
            yield promise, f"{call}\n  cannot follow {witness}"
        else:
            heapq.heappush(running, (call.t1, index, value, call))


def check_register(calls):
    writes = {call.req["size"]: call for call in calls if call.op == "set_attr"}
    # Versions have gaps, so each is replaced by its rank among those that were seen. The first has rank 1.
    seen = {call.ans["version"] for call in calls if call.ok} | {call.req["if_version"] for call in calls if "if_version" in call.req}
    rank = {version: index + 1 for index, version in enumerate(sorted(seen))}
    yield from check_versions(calls, writes, rank)
    # A rank is reached only once enough writes that may have happened have begun.
    begun = [write.t0 for write in writes.values() if write.may_have_happened]

    def place(call, floor):
        if call.error == "version_mismatch":
            # The version after the guard's may be one that nobody saw.
            version = max(floor, rank[call.req["if_version"]] + 0.5)
        elif call.ok and rank[call.ans["version"]] >= floor + 0.5 * (call.op == "set_attr"):
            version = rank[call.ans["version"]]
        else:
            # Whether a lease can have lived then is for `check_claims` to say.
            is_fenced = not call.ok and call.error == token_refusal(call) and call.path.endswith("/leased")
            return floor if is_fenced else None
        return version if version <= 1 + bisect.bisect(begun, call.t1) else None

    yield from check_rising("linearizable", [call for call in calls if call.settled], place)


def check_versions(calls, writes, rank):
    """Every write has a size of its own, so sizes and versions must pair off."""
    version_of, size_of = {}, {}
    for call in (call for call in calls if call.ok):
        size, version = (call.req if call.op == "set_attr" else call.ans)["size"], call.ans["version"]
        if version_of.setdefault(size, version) != version:
            yield "at most once", f"{call}\n  but that write made version {version_of[size]}"
        if size_of.setdefault(version, size) != size:
            yield "one order", f"{call}\n  but that version had size {size_of[version]}"
        write = writes.get(size)
        if not size and (rank[version] != 1 or version not in (call.ans.get("id"), 1)):
            yield "one order", f"{call}\n  shows the first size with a later version"
        elif size and (write is None or write.t0 > call.t1):
            yield "linearizable", f"{call}\n  shows a size that nobody had sent"
        elif size and not write.may_have_happened:
            yield "definite errors", f"{call}\n  shows the effect of {write}"
        elif size and "if_version" in write.req and rank[write.req["if_version"]] != rank[version] - 1:
            yield "linearizable", f"{call}\n  passed the guard of {write}"

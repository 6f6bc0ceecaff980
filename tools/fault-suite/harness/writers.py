"""A light load that checks its own answers."""

import itertools
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from .case import SetUpFailed, now, within


class Writers:
    """Clients that create files, and others that look for the latest acknowledged ones."""

    def __init__(self, cluster: Any, count: int = 3, pause: float = 0.005, data: str | None = None) -> None:
        self.cluster, self.going, self.pause, self.data = cluster, True, pause, data
        self.acknowledged: dict[str, int] = {}
        self.refused: set[str] = set()
        self.wrong: list[str] = []
        self.times: list[float] = []
        self.latest: list[str | None] = [None] * count
        cluster.client(timeout=30).must("mkdir", path="/v")
        loops = [(loop, me) for loop in (self.write, self.read) for me in range(count)]
        self.threads = [threading.Thread(target=self.keep, args=it, daemon=True) for it in loops]
        for thread in self.threads:
            thread.start()

    def keep(self, loop: Callable[[Any, int, Iterator[int]], None], me: int) -> None:
        numbers = itertools.count()
        while self.going:
            try:
                loop(self.cluster.client(timeout=2), me, numbers)
            except (SetUpFailed, OSError, ValueError):
                time.sleep(0.5)

    def write(self, ask: Any, me: int, numbers: Iterator[int]) -> None:
        while self.going:
            path = f"/v/{me}-{next(numbers)}"
            answer = ask("create", path=path, **({"data": self.data} if self.data else {}))
            if answer["ok"]:
                self.acknowledged[path], self.latest[me] = answer["id"], path
                self.times.append(now())
            elif answer["error"] == "exists":
                self.wrong.append(f"{path} was created twice")
            elif answer["error"] not in ("unknown", "session_expired"):
                self.refused.add(path)
            time.sleep(self.pause)

    def read(self, ask: Any, me: int, _: Iterator[int]) -> None:
        while self.going:
            if path := self.latest[me]:
                answer = ask("stat", path=path)
                if answer.get("error") == "not_found" or answer["ok"] and answer["id"] != self.acknowledged[path]:
                    self.wrong.append(f"{path} gave {answer}")
            time.sleep(self.pause)

    def are_served(self, seconds: float) -> bool:
        before = len(self.times)
        return bool(within(seconds, lambda: len(self.times) > before + 20))

    def longest_gap(self, start: float, end: float) -> float:
        times = [start] + [it for it in self.times if start < it < end] + [end]
        return max(b - a for a, b in zip(times, times[1:]))

    def finish(self) -> list[str]:
        """Stops, and returns all that was wrong."""
        self.going = False
        for thread in self.threads:
            thread.join(20)
        ask = self.cluster.client(timeout=30)
        found: dict[str, int] = {}
        after: dict[str, str] = {}
        while True:
            page = ask.must("list", path="/v", **after)
            found |= {f"/v/{it['name']}": it["id"] for it in page["entries"]}
            if not page["more"]:
                break
            after = {"after": page["entries"][-1]["name"]}
        self.wrong += [f"{path} is lost" for path, id in self.acknowledged.items() if found.get(path) != id]
        self.wrong += [f"{path} was refused, and exists" for path in self.refused if path in found]
        return self.wrong

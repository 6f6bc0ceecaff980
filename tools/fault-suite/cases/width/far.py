"""A small cluster whose clients can be put at a distance from its one batcher."""

from types import SimpleNamespace

from harness.case import wait_for
from harness.cluster import SMALL, Hosts
from harness.delays import Delays


class Far(Hosts):
    def __init__(self, shards, lanes=1, **settings):
        hosts = ["127.0.1.1 batcher", "127.0.1.2 leader,proxy,acceptor,replica"]
        layout = [*SMALL, "--grid", "1x1", "--replicas", 1, "--shards", shards, "--lanes", lanes]
        super().__init__(*layout, hosts=hosts, settings=dict(memory_limit_mib=256, **settings), in_memory=True)
        self.batchers = self.named("batcher")
        only_batchers = {name: self.members[name] for name in self.batchers}
        seen = SimpleNamespace(
            members=only_batchers, flags=self.flags, host=self.host, path=self.path, spawn=self.spawn
        )
        self.delays = Delays(seen)
        self.start_all(ready=self.is_whole)
        wait_for(30, lambda: self.once("stat", path="/")["ok"], "the cluster does not serve")

    def round_trip(self, milliseconds):
        self.delays.between(["client"], self.batchers, milliseconds // 2)

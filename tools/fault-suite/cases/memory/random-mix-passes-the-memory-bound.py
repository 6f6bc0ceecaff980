"""One tenant does a random mix of all that takes memory, while its replica restarts now and then.

It fills its volume with entries of many sizes, deletes most of them, overwrites them under a watch, numbers its
writes and opens sessions. Thousands of small volumes come and go meanwhile. The replica's peak must stay within the
bound, and a tenant whose volume has 2% of the limit must never be refused.

STREAMS=1 does the same with streams. LIMIT_MIB scales it all. CONTROL=1 only restarts the replica.
"""

import asyncio
import contextlib
import itertools
import os
import random
import threading
import time

from harness.case import CONTROL, exceeds, main, need, say
from harness.cluster import ONE_OF_EACH, NodeByNode
from harness.languages import gridlog
from harness.programs import peak_mib
from harness.tenants import b64, flood

LIMIT_MIB = int(os.environ.get("LIMIT_MIB", 300))
LIMIT, BOUND_MIB = LIMIT_MIB << 20, LIMIT_MIB + max(128, LIMIT_MIB * 3 // 7)
IS_STREAMS = os.environ.get("STREAMS") == "1"
ROUNDS = 3


class Files:
    flags = []

    def __init__(self, cluster, free_bytes):
        self.cluster, self.free_bytes, self.numbers, self.paths = cluster, free_bytes, itertools.count(), []
        cluster.run("mkdir", "/loud"), cluster.run("mkdir", "/quiet")
        self.create("quiet", [f"/quiet/old-{n}" for n in range(LIMIT // 50 // 5200)], 4096)
        self.quiet = cluster.client("--as", "quiet", timeout=60)
        self.extras = [self.overwrite_under_a_watch, self.number_writes, self.open_sessions, self.make_volumes]

    def write_quietly(self):
        return self.quiet("create", path=f"/quiet/{time.time_ns()}").get("error")

    def create(self, tenant, paths, size):
        more = f',"xattrs":{{"k":"{b64(bytes(size - 4096))}"}}' if size > 4096 else ""
        fields = f'"data":"{b64(bytes(min(size, 4096)))}"{more}'
        return flood(self.cluster, tenant, (f'{{"op":"create","path":"{it}",{fields}}}' for it in paths))

    def fill(self):
        size = random.randrange(1500, 8000)
        paths = [f"/loud/{next(self.numbers)}" for _ in range(self.free_bytes() * 5 // 6 // size + 100)]
        self.paths += paths
        return size, self.create("loud", paths, size)

    def delete_most(self):
        random.shuffle(self.paths)
        kept = len(self.paths) // random.randrange(4, 10)
        self.paths, doomed = self.paths[:kept], self.paths[kept:]
        return flood(self.cluster, "loud", (f'{{"op":"delete","path":"{it}"}}' for it in doomed))

    def overwrite_under_a_watch(self):
        self.cluster.position("/loud")
        paths, data = random.choices(self.paths, k=LIMIT // 12 // 1500), b64(bytes(1500))
        return flood(self.cluster, "loud", (f'{{"op":"set_attr","path":"{it}","data":"{data}"}}' for it in paths))

    def number_writes(self):
        loud = self.cluster.client("--as", "loud", timeout=1)
        sessions = [it for _ in for_a_while(range(LIMIT_MIB)) if (it := loud("open_session").get("client"))]
        writes = (dict(op="delete", path="/loud/none", client=it, seq=n) for n in range(1, 600) for it in sessions)
        return flood(self.cluster, "loud", for_a_while(writes), timeout=1)

    def open_sessions(self):
        return flood(self.cluster, "loud", for_a_while(['{"op":"open_session"}'] * LIMIT_MIB * 100), timeout=1)

    def make_volumes(self):
        volumes = [f"/small-{next(self.numbers)}" for _ in range(LIMIT_MIB * 20)]
        flood(self.cluster, "admin", (dict(op="mkdir", path=it) for it in volumes))
        return flood(self.cluster, "admin", (dict(op="delete", path=it) for it in volumes[::2]))


class Streams:
    flags = ["--machine", "stream"]

    def __init__(self, cluster, free_bytes):
        self.cluster, self.free_bytes, self.numbers, self.names = cluster, free_bytes, itertools.count(), []
        cluster.run("certs", "gateway")
        self.address = cluster.gateway()[0]
        cluster.run("--as", "quiet", "stream", "append", "quiet/old", input=("x" * 999 + "\n") * (LIMIT // 50_000))
        self.extras = [self.make_volumes]

    def write_quietly(self):
        done = self.cluster.attempt("--as", "quiet", "stream", "--timeout", 60, "append", "quiet/new", input="a\n")
        return done.returncode and done.stderr

    def for_each(self, tenant, names, act):
        async def work(client, names):
            for name in names:
                with contextlib.suppress(gridlog.errors.NoSpace, gridlog.errors.NotFound):
                    await act(client.stream(name))

        async def run(names):
            certs = f"{self.cluster.dir}/certs"
            tls = gridlog.Tls(f"{certs}/ca.pem", f"{certs}/{tenant}.pem")
            async with gridlog.AsyncClient([self.address], tls=tls) as client:
                await asyncio.gather(*(work(client, names) for _ in range(32)))

        asyncio.run(run(iter(names)))
        return len(names)

    def fill(self):
        size = (1 << random.randrange(6, 18)) + random.choice([0, 0, 100])
        records = [bytes(size)] * max(1, random.randrange(20_000, 120_000) // size)
        names = [f"loud/{next(self.numbers)}" for _ in range(self.free_bytes() // (size * len(records)) + 100)]
        self.names += names
        return size, self.for_each("loud", names, lambda stream: stream.append(records))

    def delete_most(self):
        random.shuffle(self.names)
        kept = len(self.names) // random.randrange(4, 10)
        self.names, doomed = self.names[:kept], self.names[kept:]
        return self.for_each("loud", doomed, lambda stream: stream.delete())

    def make_volumes(self):
        names = [f"small-{next(self.numbers)}" for _ in range(LIMIT_MIB * 20)]
        self.for_each("many", names, lambda stream: stream.append([b"first"]))
        return self.for_each("many", names[::2], lambda stream: stream.delete())


def for_a_while(requests):
    """A tenant that is over its share waits for each refusal."""
    end = time.monotonic() + LIMIT_MIB / 60
    return itertools.takewhile(lambda _: time.monotonic() < end, requests)


@contextlib.contextmanager
def writing_quietly(service, refusals):
    is_over = threading.Event()

    def write():
        while not is_over.wait(0.2):
            refusals.append(service.write_quietly())

    thread = threading.Thread(target=write, daemon=True)
    thread.start()
    yield
    is_over.set()
    thread.join()
    refusals.append(service.write_quietly())


def scenario():
    kind = Streams if IS_STREAMS else Files
    with NodeByNode(*ONE_OF_EACH, "--tls", *kind.flags, memory_limit_mib=LIMIT_MIB, trim_slack_s=1) as cluster:
        cluster.start_all()
        [replica], peaks, answers = cluster.named("replica"), [], []
        for name in "loud", "quiet":
            cluster.run("certs", "client", name, "--volume", name)
        cluster.run("certs", "client", "many", "--all-volumes")

        def state_bytes():
            return cluster.part(replica, "replica")["state_bytes"]

        def restart():
            peaks.append(peak_mib(cluster.running[replica].pid))
            cluster.kill(replica)
            cluster.start(replica)
            need(cluster.serve(replica, seconds=LIMIT_MIB / 3), "the replica does not serve")

        service = kind(cluster, lambda: max(0, LIMIT - state_bytes()))
        for _ in range(ROUNDS):
            # Each small volume is an account, so on a full shard they would rightly take the quiet one's room.
            *others, make_volumes = service.extras
            mix = random.sample([*others, restart], len(others) + 1)
            for step in [restart] if CONTROL else [make_volumes, service.fill, *mix, service.delete_most]:
                with contextlib.nullcontext() if step is restart else writing_quietly(service, answers):
                    outcome = step()
                peak = peak_mib(cluster.running[replica].pid)
                say(step.__name__, outcome, "state", state_bytes() >> 20, "peak", peak)
        restart()
        answers.append(service.write_quietly())
        peak, refusals = max(*peaks, peak_mib(cluster.running[replica].pid)), list(filter(None, answers))
        return exceeds(peak, BOUND_MIB) or bool(refusals), (
            f"the peak was {peak} MiB against a bound of {BOUND_MIB}; "
            f"of the quiet tenant's {len(answers)} writes, {len(refusals)} were refused: {refusals[:1]}"
        )


main(scenario)

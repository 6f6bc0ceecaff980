"""Clients for volumes that are spread over partitions, and the places where they work.

- An *abacus* is a directory of files, called beads, of which one at a time is renamed to a random
  place in the order of names. The whole directory follows from the number of steps taken, so a page
  that was joined from parts of different moments fits no step.
- A *caravan* is a directory that moves round the volumes, under a new name at every hop. It has a
  quota, and a file that is written all the while. The large one is too large to be copied.
- The *roomy* directory has a quota that is large enough for escrow, and is filled and emptied.
- The *tidal* volume is filled, split and emptied, so that it is merged into its home partition again.
"""

import collections
import functools
import hashlib
import itertools
import json
import random
import threading

from workloads import FILE_BYTES, VOLUMES, Clients, Places, read_pages

BEADS = 24
# Files in each caravan, besides the one that is written. The second has over 64 KiB of names.
CARGO = [4, 400]
CARAVAN_LIMIT = 1000
ROOMY = 48
TIDE = 16
SPLITS_PER_LOOK = 4
# Some writers have no identity, so that they go straight to the owner. They wait out any fault, so that they have no doubts.
PATIENT_SECONDS = 120


def scattered(number, length=4):
    return hashlib.shake_128(str(number).encode()).hexdigest(length // 2)


def bead(step):
    """The name that a step gives its bead. The first `BEADS` steps create them."""
    return f"{scattered(step)}-{step}"


@functools.lru_cache(maxsize=256)
def beads_after(renames):
    return sorted(bead(step) for step in range(renames, renames + BEADS))


def cargo(caravan):
    return [scattered(index, 200) for index in range(CARGO[caravan])]


class TreePlaces(Places):
    def __init__(self, tag):
        super().__init__(tag)
        v = self.volumes
        self.abaci = [f"{v[0]}/abacus", f"{v[3]}/abacus"]
        self.roads = [[f"{volume}/road{n}" for volume in v] for n in range(len(CARGO))]
        self.roomy = f"{v[0]}/escrow/roomy"
        self.tidal = f"/{tag}-tidal"
        self.hops = [0] * len(CARGO)

    def caravan(self, n, hop):
        return f"{self.roads[n][hop % VOLUMES]}/{hop}"

    def make(self, pipe):
        super().make(pipe)
        outer = self.roomy.removesuffix("/roomy")
        for path in [*self.abaci, *sum(self.roads, []), outer, self.roomy, self.tidal]:
            pipe.insist("setup", "mkdir", path=path)
        pipe.insist("setup", "quota_set", path=outer, bytes=ROOMY * FILE_BYTES)
        for abacus, name in itertools.product(self.abaci, beads_after(0)):
            pipe.insist("setup", "create", path=f"{abacus}/{name}", size=FILE_BYTES)
        for n in range(len(CARGO)):
            pipe.insist("setup", "mkdir", path=self.caravan(n, 0))
            pipe.insist("setup", "quota_set", path=self.caravan(n, 0), names=CARAVAN_LIMIT)
            pipe.insist("setup", "create", path=f"{self.caravan(n, 0)}/register")
            for name in cargo(n):
                pipe.insist("setup", "create", path=f"{self.caravan(n, 0)}/{name}", size=FILE_BYTES)

    def read_all(self, ask):
        super().read_all(ask)
        ask("names", "quota_get", path=self.roomy)
        read_pages(ask, "names", self.roomy)
        for path in self.abaci:
            ask("abacus", "list", path=path)
            ask("abacus", "quota_get", path=path)
        for road in sum(self.roads, []):
            ask("caravan", "quota_get", path=road)
            for entry in ask("caravan", "list", path=road).get("entries", []):
                ask("caravan", "list", path=f"{road}/{entry['name']}")
                ask("caravan", "quota_get", path=f"{road}/{entry['name']}")
                ask("caravan", "stat", path=f"{road}/{entry['name']}/register")

    def boundary(self):
        """A directory in use, and a name at which to split it."""
        numbered = [(path, str(random.randrange(1, 10))) for path in [*self.kept, *self.limited]]
        moving = [self.caravan(n, hop) for n, hop in enumerate(self.hops)]
        hashed = [(path, random.choice("2468ace")) for path in [*self.abaci, self.roomy, *moving] * 2]
        return random.choice([*numbered, *hashed, *((volume, random.choice("lrs")) for volume in self.volumes)])


class TreeClients(Clients):
    def jobs(self):
        jobs = [(self.slide_beads, path) for path in self.places.abaci] + [(self.read_beads,)] * 2
        jobs += [(job, n) for job in (self.lead_caravan, self.follow_caravan, self.write_in_caravan) for n in range(len(CARGO))]
        return super().jobs() + jobs + [(self.fill_roomy,)] * 4 + [(self.count_own_write,)] * 3 + [(self.read_roomy,), (self.split,), (self.tide,)]

    def timeout(self, index, job):
        return PATIENT_SECONDS if job in (self.fill_roomy, self.tide) else super().timeout(index, job)

    def slide_beads(self, pipe, abacus):
        for step in itertools.takewhile(lambda _: self.going(), itertools.count()):
            pipe.insist("abacus", "rename", **{"from": f"{abacus}/{bead(step)}", "to": f"{abacus}/{bead(step + BEADS)}"})

    def read_beads(self, pipe):
        while self.going():
            path = random.choice(self.places.abaci)
            pipe.call("abacus", "list", path=path)
            pipe.call("abacus", "list", path=path, after=scattered(random.random()), limit=random.randint(1, BEADS))
            if random.random() < 0.2:
                pipe.call("abacus", "quota_get", path=path)

    def lead_caravan(self, pipe, n):
        places = self.places
        while self.going():
            pipe.insist("caravan", "rename", **{"from": places.caravan(n, places.hops[n]), "to": places.caravan(n, places.hops[n] + 1)})
            places.hops[n] += 1
            self.done.wait(random.choice([0, 0, 0.3]))  # It rests, so that what is inside can be reached.

    def near(self, n):
        return self.places.caravan(n, max(0, self.places.hops[n] + random.choice([-1, 0, 0, 0, 1])))

    def follow_caravan(self, pipe, n):
        while self.going():
            pipe.call("caravan", random.choice(["list", "quota_get"]), path=random.choice(self.places.roads[n]))
            pipe.call("caravan", "stat", path=f"{self.near(n)}/register")
            if random.random() < 0.1:
                pipe.call("caravan", "quota_get", path=self.near(n))
                pipe.call("caravan", "list", path=self.near(n), after=scattered(random.random()), limit=20)

    def write_in_caravan(self, pipe, n):
        while self.going():
            pipe.call("caravan", "set_attr", path=f"{self.near(n)}/register", owner=next(self.unique))

    def fill_roomy(self, pipe):
        """All writers fill it and press on the limit for three seconds, and then empty it for one."""
        mine = collections.deque()
        while self.going():
            if mine and (self.recorder.now() % 4 < 1 or random.random() < 0.2):
                pipe.insist("names", "delete", path=mine.popleft())
                continue
            number = next(self.unique)
            path = f"{self.places.roomy}/{scattered(number)}-{number}"
            if pipe.call("names", "create", path=path, size=FILE_BYTES)["ok"]:
                mine.append(path)

    def read_roomy(self, pipe):
        while self.going():
            pipe.call("names", "list" if random.random() < 0.05 else "quota_get", path=self.places.roomy)

    def count_own_write(self, pipe):
        """Several clients do this in one directory, so a count is often under way that began before the write."""
        while self.going():
            pipe.call("names", "create", path=f"{self.places.kept[0]}/{next(self.unique)}", size=FILE_BYTES)
            pipe.call("names", "quota_get", path=self.places.kept[0])

    def tide(self, pipe):
        """Each tide is watched afterwards, from before it began."""
        volume = self.places.tidal
        while self.program.run("watch", volume, "--count", 0).returncode != 0 and self.going():
            pass
        while self.going():
            *paths, last = (f"{volume}/{scattered(number)}-{number}" for number in itertools.islice(self.unique, TIDE + 1))
            self.program.run("split", volume, "--at", "8", "--timeout", 3)
            first, *_ = [pipe.insist("tide", "create", path=path) for path in paths]
            after = (first if first["ok"] else pipe.insist("tide", "stat", path=paths[0]))["id"] - 1
            for path in paths:
                pipe.insist("tide", "delete", path=path)
            self.done.wait(random.uniform(0, 4))
            pipe.insist("tide", "create", path=last)
            pipe.insist("tide", "delete", path=last)
            self.replay(volume, after, [*paths, *paths, last])

    def replay(self, volume, after, paths):
        watch, seen = self.program.spawn("watch", volume, "--json", "--from", after), []
        deadline = threading.Timer(PATIENT_SECONDS, watch.kill)
        deadline.start()
        for line in watch.stdout:
            seen.append(json.loads(line).get("path"))
            if seen[-1] == paths[-1]:
                break
        deadline.cancel()
        watch.kill()
        said = watch.communicate()[1]
        if self.program.has_replaced(watch):
            return self.replay(volume, after, paths)
        self.recorder.note("replay", written=paths, seen=seen, said=said)

    def split(self, _pipe):
        """Any of these may fail, since there are faults and the caravans move."""
        for count in itertools.takewhile(lambda _: not self.done.wait(0.2), itertools.count()):
            path, name = self.places.boundary()
            with self.splitting:
                self.recorder.note("split", path=path, status=self.program.run("split", path, "--at", name, "--timeout", 3).returncode)
            if count % SPLITS_PER_LOOK == 0:
                self.note_spread()

    def note_spread(self):
        """Notes which recorded volumes are on several shards. A run in which one never is proves too little."""
        status = json.loads(self.program.run("status", "--json").stdout or "{}")
        volumes = (status.get("planner") or {}).get("volumes", [])
        spread = [v["path"] for v in volumes if v["path"] in self.places.volumes and len({p["shard"] for p in v["places"]}) > 1]
        if spread:
            self.recorder.note("spread", volumes=spread)

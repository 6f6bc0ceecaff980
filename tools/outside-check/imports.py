"""Imports that are repeated under one identity, through the gateway, and the judging of them.

Each makes a few files with new names, on both sides of a split. One file is then deleted, so a second run would show.
Some have an entry in a directory that does not exist, and must stop exactly there.
"""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from faults import Faults
from history import grouped

PROMISE = "imports run once"
PREFIXES = "axbz"
MISSING = "/missing"
# A gateway gives a call no longer than this.
GATEWAY_SECONDS = 10


class Importer:
    def __init__(self, recording, gateway):
        self.program, self.recorder, self.clients = recording.program, recording.recorder, recording.clients
        self.pipes = [gateway.pipe(self.recorder, timeout) for timeout in (5, 0.3)]
        # The judge of the change feed passes over paths with `/once` in them.
        self.volumes = [f"/once{self.clients.places.volumes[0][1:]}-{kind}" for kind in ("whole", "split")]
        for volume in self.volumes:
            self.pipes[0].insist("setup", "mkdir", path=volume)
        self.program.run("split", self.volumes[1], "--at", "m").check_returncode()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def run(self):
        try:
            with ThreadPoolExecutor(2) as pool:
                for number in itertools.takewhile(lambda _: not self.clients.done.wait(0.05), itertools.count()):
                    self.import_and_repeat(pool, self.volumes[number % 2], number)
                    if number % 4 == 0:
                        self.import_and_close(pool, self.volumes[1], number)
        except Exception as error:
            self.recorder.note("trouble", what=f"the importing client failed: {error!r}")

    def import_and_repeat(self, pool, volume, number):
        patient, names = self.pipes[0], [f"{prefix}-{number}" for prefix in PREFIXES]
        entries = [{"directory": volume, "name": name, "kind": "KIND_FILE"} for name in names]
        if number % 5 == 0:
            entries[number // 5 % len(entries)]["directory"] += MISSING
        identity = self.clients.identity(patient)
        send = lambda pipe: pipe.call("import", "import", path=volume, entries=entries, **identity)
        look = lambda: [patient.call("import", "stat", path=f"{volume}/{name}") for name in names]
        list(pool.map(send, self.pipes[:1 + number // 2 % 2]))
        look()
        patient.call("import", "delete", path=f"{volume}/{names[number // 4 % len(names)]}")
        send(patient)
        look()

    def import_and_close(self, pool, volume, number):
        """The session is closed while an import goes to and fro between two partitions. What is missing then must stay missing."""
        patient, names = self.pipes[0], [f"{prefix}-closed-{number}-{n}" for n, prefix in enumerate(PREFIXES * 2)]
        client = self.clients.open_long_session(patient)
        entries = [{"directory": volume, "name": name, "kind": "KIND_FILE"} for name in names]
        racing = pool.submit(patient.call, "setup", "import", path=volume, entries=entries, client=client, seq=1)
        time.sleep(random.uniform(0, 0.02))
        if patient.call("setup", "close_session", client=client)["ok"]:
            patient.call("closed-import", "stat", path=f"{volume}/{names[-1]}")
            racing.result()
            patient.call("closed-import", "stat", path=f"{volume}/{names[-1]}")
        racing.result()


class ImportFaults(Faults):
    def watch_import(self, fault=None):
        """The entries of one import alternate between the partitions of a new volume. Others look at it meanwhile, and it is repeated."""
        pipe, volume = self.gateways.pipe(self.recorder, GATEWAY_SECONDS), f"/once-watched-{self.recorder.now():.2f}"
        self.probe.insist("setup", "mkdir", path=volume)
        for cut in random.sample("bny", random.randint(1, 3)):
            self.order("split", volume, "--at", cut)
        count = random.choice([2, 8, 400, 5000])
        entries = [{"directory": volume, "name": f"{'azmx'[n % 4]}{n}", "kind": "KIND_FILE"} for n in range(count)]
        identity = {"client": self.clients.open_long_session(self.probe), "seq": 1}

        def send():
            t0, answer = self.recorder.now(), pipe.exchange({"op": "import", "path": volume, "entries": entries, **identity})
            self.recorder.note("watched-import", volume=volume, count=count, t0=t0, answer=answer, is_troubled=bool(fault))

        def look():
            pipe.call("watched-import", "quota_get", path=volume)
            pipe.call("watched-import", "list", path=volume, limit=10)
            for entry in random.sample([entries[0], entries[-1], random.choice(entries)], 3):
                pipe.call("watched-import", "stat", path=f"{volume}/{entry['name']}")

        with ThreadPoolExecutor(3) as pool:
            work = [pool.submit(send) for _ in range(random.randint(1, 2))]
            work += [pool.submit(lambda: (time.sleep(random.choice([0.003, 0.05]) * random.random()), fault()))] if fault else []
            while not all(job.done() for job in work):
                look()
            for job in work:
                job.result()
        fault = None
        if self.recovers("an import"):
            send()
            look()

    def watch_troubled_import(self):
        """The same, while the leader, a whole shard or the gateways fail."""
        def kill_gateways():
            for address, process in list(self.gateways.processes.items()):
                process.kill()
                process.wait()
                self.gateways.start(address)
            time.sleep(0.5)  # The check's own channels reconnect.

        shard = self.a_shard()
        self.watch_import(random.choice([self.kill_leader, lambda: self.restart(shard), lambda: self.pause(shard), kill_gateways]))


def share_seen(call, count):
    """How much of an import of `count` entries a read shows: 0, 1, or something between."""
    if call.op == "stat":
        return int(call.ok)
    return call.ans["used_names"] / count if call.op == "quota_get" else len(call.ans["entries"]) / min(count, call.req["limit"])


def check_watched_imports(history):
    looks = grouped((call for call in history.of("watched-import") if call.settled), lambda call: "/" + call.path.split("/")[1])
    for volume, attempts in grouped(history.notes("watched-import"), lambda note: note["volume"]).items():
        count = attempts[0]["count"]
        done = min((note["t"] for note in attempts if note["answer"]["ok"]), default=float("inf"))
        first_seen = None
        for call in looks[volume]:
            share = share_seen(call, count)
            if share < 1 and done < call.t0:
                yield "durable", f"{call}\n  misses entries of an import of {count} that was answered at {done:.4f}"
            elif share not in (0, 1) or share == 0 and first_seen:
                yield "imports are seen whole", f"{call}\n  shows only a part of an import of {count} entries, which first showed in {first_seen or 'this'}"
                break
            first_seen = first_seen or share and call
        for note in attempts:
            answer, about = note["answer"], f"at {note['t']:.1f}: an import of {count} new entries into {volume} gave {note['answer']}"
            if answer["ok"] and (answer["created"], answer["skipped"], answer["stopped"]) != (count, 0, ""):
                yield PROMISE, about
            elif answer.get("error") == "session_expired":
                yield "repeats get the first answer", f"{about}, although its session lived"
            elif not answer["ok"] and not note["is_troubled"]:
                yield "imports finish", f"{about} on a whole cluster"


def check_closed_imports(history):
    for looks in grouped(history.of("closed-import"), lambda call: call.path).values():
        if looks[0].error == "not_found" and looks[-1].ok:
            yield "sessions", f"{looks[-1]}\n  was made after its session had been closed: see {looks[0]}"


def check_imports(history):
    calls = history.of("import")
    of_file = grouped((call for call in calls if call.op != "import"), lambda call: call.path)
    for attempts in grouped((c for c in calls if c.op == "import"), lambda call: (call.req["client"], call.req["seq"])).values():
        entries = attempts[0].req["entries"]
        sound = list(itertools.takewhile(lambda entry: not entry["directory"].endswith(MISSING), entries))
        first_run = (len(sound), 0, len(sound) < len(entries))
        for call in attempts:
            if call.settled and (call.ans.get("created"), call.ans.get("skipped"), bool(call.ans.get("stopped"))) != first_run:
                yield PROMISE, f"{call}\n  is not the answer of a first run, since all its names were new"
        for entry in entries:
            uses = of_file[f"{attempts[0].path}/{entry['name']}"]
            if entry in sound:
                yield from check_file(attempts, uses)
            else:
                yield from ((PROMISE, f"{call}\n  finds an entry from after the error of {attempts[0]}") for call in uses if call.ok)


def check_file(attempts, calls):
    done = min((call.t1 for call in attempts if call.ok), default=float("inf"))
    deletes = [call for call in calls if call.op == "delete" and call.may_have_happened]
    seen = [call for call in calls if call.op == "stat" and call.ok]
    for stat in seen:
        if stat.ans["id"] != seen[0].ans["id"] or any(delete.ok and delete.t1 < stat.t0 for delete in deletes):
            yield PROMISE, f"{stat}\n  shows a file that the repeat of an import has made again"
        if not any(call.may_have_happened for call in attempts):
            yield "definite errors", f"{stat}\n  shows the effect of {attempts[0]}"
    for call in calls:
        if call.error == "not_found" and done < call.t0 and not any(delete.t0 < call.t1 for delete in deletes):
            yield "durable", f"{call}\n  misses a file of {attempts[0]}"

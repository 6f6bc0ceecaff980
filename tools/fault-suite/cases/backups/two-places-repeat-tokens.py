"""Of two backups of one cluster, the second to be restored must refuse the first one's generation, and give out
higher fencing tokens with the next, even if the backups are not side by side.

Each is taken to a folder of its day, and neither is moved. Each is restored as on a machine of its own, so that only
the records can tell. CONTROL=1 takes them side by side.
"""

from harness.case import CONTROL, main, need
from harness.cluster import Launched
from harness.programs import site

DAYS = ["monday", "tuesday"]


def place(day):
    return site.path("backups", day) if CONTROL else site.path("backups", day, "gridlog")


def restore(day, generation):
    into = ["--dir", site.path(day), "--base-port", site.ports()]
    env = site.env | {"XDG_STATE_HOME": site.path(f"state-{day}")}
    return site.attempt("restore", "--from", place(day), "--generation", generation, *into, env=env)


def first_token(day, generation):
    done = restore(day, generation)
    need(done.returncode == 0, f"a sound restore was refused: {done.stderr}")
    with Launched(name=day) as restored:
        return restored.ask("lease_acquire", path="/acme/file", ttl_ms=60000)["token"]


def scenario():
    with Launched("--plain", name="original") as original:
        original.run("mkdir", "/acme")
        original.run("create", "/acme/file")
        for day in DAYS:
            original.run("backup", "--to", place(day))
    first = first_token("monday", 1)
    if "generation 1 has been used" not in (said := restore("tuesday", 1).stderr):
        return True, f"a second restore as generation 1 said: {said}"
    second = first_token("tuesday", 2)
    # A generation has 2^48 positions, and two clusters that share one give out the same tokens.
    return second >> 48 <= first >> 48, f"the restored clusters' first tokens were {first} and then {second}"


main(scenario)

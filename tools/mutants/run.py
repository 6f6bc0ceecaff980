#!/usr/bin/env python3
"""Plants each bug of the folder `bugs` in a scratch copy, and shows which checks catch it.

The checks are the tests of the crate that was changed, and the simulator. The exit status is 1 if
a bug survives both, or can no longer be planted. Needs Python 3.11.

`bugs/NAME.toml` holds the bugs of the crate gridlog-NAME. A bug has a description and a list of
edits. Each edit is [file under crates/, text that must occur once, what to put there]. White space
in the text matches any white space, so reformatting does not break an edit.

A bug that only real processes show names its one check instead. That is a `test`, as a program in
crates/cli/tests and a filter, or a `case` of the fault suite, which needs root.
"""

import argparse
import os
import queue
import re
import shutil
import signal
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUGS = ROOT / "tools" / "mutants" / "bugs"
SCRATCH = ROOT / "target" / "mutants"
LIMIT_SECONDS = 900


class Broken(Exception):
    """The bug could not be planted, or a check could not be run."""


def read_mutants():
    """Every bug by its name, with the crate whose file holds it."""
    mutants = {}
    for file in sorted(BUGS.glob("*.toml")):
        for name, mutant in tomllib.loads(file.read_text()).items():
            if name in mutants:
                raise Broken(f"{name} is in both {mutants[name]['crate']}.toml and {file.name}")
            mutants[name] = mutant | {"crate": file.stem}
    return mutants


def planted(tree, edits):
    """The new text of each file that the edits change."""
    texts = {}
    for name, old, new in edits:
        path = tree / "crates" / name
        if not path.exists():
            raise Broken(f"{name} no longer exists")
        text = texts.get(path) or path.read_text()
        pattern = r"\s*".join(map(re.escape, old.split()))
        texts[path], count = re.subn(pattern, lambda _: new, text)
        if count != 1:
            raise Broken(f"{name} has {count} places like `{old}`")
    return texts


def check_plantable(mutants):
    """Names every bug whose edits no longer match the code."""
    faults = []
    for name, mutant in mutants.items():
        try:
            planted(ROOT, mutant["edits"])
            if (crate := crate_of(mutant["edits"][0][0])) != mutant["crate"]:
                raise Broken(f"it belongs in {crate}.toml")
        except Broken as why:
            faults.append(f"{mutant['crate']}.toml, {name}: {why}")
    if faults:
        raise Broken("\n".join(["update these in tools/mutants/bugs:", *faults]))


def cargo(tree, *args):
    """Returns whether it succeeded, and all that it printed."""
    with subprocess.Popen(
        ["cargo", *args], cwd=tree, text=True, start_new_session=True,
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
    ) as child:
        try:
            output, _ = child.communicate(timeout=LIMIT_SECONDS)
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
            raise Broken(f"`cargo {args[0]}` did not finish") from None
    if "could not compile" in output:
        raise Broken(re.search(r"^error.*", output, re.M)[0])
    return child.returncode == 0, output


def check(tree, crate, options):
    """Returns the tests that fail, and how many seeds of each of the simulator's worlds do."""
    # The protocol's scripted tests run the real replica role too.
    crates = [crate, "protocol"] if crate == "replica" else [crate]
    packages = [f"--package=gridlog-{name}" for name in crates]
    passed, output = cargo(tree, "test", *packages, "--tests", "--no-fail-fast")
    tests = sorted(re.findall(r"^test (\S+) \.\.\. FAILED", output, re.M))
    if not passed and not tests:
        raise Broken("the tests crashed")
    ordinary = simulate(tree, options.seeds, options)
    splitting = simulate(tree, options.tree_seeds, options, "--tree")
    finite = simulate(tree, options.service_seeds, options, "--service", "--collapse")
    lasting = simulate(tree, options.lasting_seeds, options, "--lasting")
    reverts = simulate(tree, options.revert_seeds, options, "--reverts")
    archives = simulate(tree, options.archive_seeds, options, "--archive")
    return tests, ordinary, splitting, finite, lasting, reverts, archives


def passes_named_check(tree, mutant):
    if "test" in mutant:
        passed, output = cargo(tree, "test", "-p", "gridlog-cli", "--test", *mutant["test"].split())
        if "running 0 tests" in output:
            raise Broken(f"no test is named {mutant['test']}")
        return passed
    cargo(tree, "build", "--bin", "gridlog")
    env = os.environ | {"GRIDLOG": str(tree / "target/debug/gridlog")}
    suite = [ROOT / "tools/fault-suite/run", mutant["case"]]
    return subprocess.run(suite, env=env, capture_output=True).returncode == 0


def simulate(tree, seeds, options, *flags):
    """Returns how many seeds fail."""
    flags = ["--seeds", str(seeds), "--threads", str(options.threads), *flags]
    _, output = cargo(tree, "run", "-p", "gridlog-sim", "--", *flags)
    summary = re.search(r"(\d+) seeds passed and (\d+) failed", output)
    if not summary:
        raise Broken("the simulator crashed")
    return int(summary[2])


def crate_of(name: str) -> str:
    manifest = ROOT / "crates" / name.partition("/src/")[0] / "Cargo.toml"
    return tomllib.loads(manifest.read_text())["package"]["name"].removeprefix("gridlog-")


def trial(trees, mutant, options):
    tree = trees.get()
    originals = {}
    named = mutant.get("test") or mutant.get("case")
    try:
        if named and not passes_named_check(tree, mutant):
            raise Broken(f"{named} fails with no bug planted")
        for path, text in planted(tree, mutant["edits"]).items():
            originals[path] = path.read_text()
            path.write_text(text)
        if named:
            return [] if passes_named_check(tree, mutant) else [named], *[None] * 6
        return check(tree, mutant["crate"], options)
    finally:
        for path, text in originals.items():
            path.write_text(text)
        trees.put(tree)


def scratch_copy(number, options):
    """A copy of the sources that is known to pass. Its build is kept from run to run."""
    tree = SCRATCH / str(number)
    # Some tests read the workloads, the documents and the files for deployment.
    for folder in ["crates", "deploy", "docs", "proto", "workloads"]:
        shutil.rmtree(tree / folder, ignore_errors=True)
        shutil.copytree(ROOT / folder, tree / folder, copy_function=shutil.copy)
    for name in ["Cargo.toml", "Cargo.lock"]:
        shutil.copy(ROOT / name, tree)
    for crate in ["protocol", "execution"]:
        if any(check(tree, crate, options)):
            sys.exit("the checks fail with no bug planted")
    return tree


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument("--jobs", type=int, default=1, help="how many to try at once")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="for each of those")
    parser.add_argument("--seeds", type=int, default=2000)
    parser.add_argument("--tree-seeds", type=int, default=600, help="seeds that split a tree")
    parser.add_argument("--service-seeds", type=int, default=200, help="seeds of finite capacity")
    parser.add_argument("--lasting-seeds", type=int, default=96, help="seeds with lasting faults")
    parser.add_argument("--revert-seeds", type=int, default=120, help="seeds with a revert")
    parser.add_argument("--archive-seeds", type=int, default=200, help="seeds with an archive")
    parser.add_argument("--dry-run", action="store_true", help="only see that each can be planted")
    options = parser.parse_args()
    os.environ["CARGO_BUILD_JOBS"] = str(options.threads)
    os.environ.pop("CARGO_TARGET_DIR", None)

    mutants = read_mutants()
    mutants = {name: mutants[name] for name in options.names or mutants}
    check_plantable(mutants)
    if options.dry_run:
        return 0

    trees, escaped = queue.Queue(), []
    with ThreadPoolExecutor(options.jobs) as pool:
        for tree in pool.map(lambda number: scratch_copy(number, options), range(options.jobs)):
            trees.put(tree)
        trials = {name: pool.submit(trial, trees, mutants[name], options) for name in mutants}
        for name, outcome in trials.items():
            print(f"{name}: {mutants[name]['bug']}")
            try:
                tests, seeds, tree_seeds, collapses, lasting, reverts, archives = outcome.result()
                if seeds is not None:
                    print(f"    simulator: {seeds} of {options.seeds} seeds fail")
                    print(f"    with a tree: {tree_seeds} of {options.tree_seeds} seeds fail")
                    print(f"    with finite capacity: {collapses} of {options.service_seeds} collapse")
                    print(f"    with lasting faults: {lasting} of {options.lasting_seeds} seeds fail")
                    print(f"    with a reverted machine: {reverts} of {options.revert_seeds} seeds fail")
                    print(f"    with an archive: {archives} of {options.archive_seeds} seeds fail")
                print("".join(f"    {test}\n" for test in tests), end="", flush=True)
                escaped += [] if any(outcome.result()) else [name]
            except Broken as why:
                print(f"    NOT JUDGED: {why}", flush=True)
                escaped.append(name)
    print(f"{len(mutants) - len(escaped)} of {len(mutants)} caught", *escaped, sep="\n    not: ")
    return 1 if escaped else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Broken as why:
        sys.exit(str(why))

#!/usr/bin/env python3
"""Prints this machine's counters as one line of JSON every few seconds, for table.py."""

import argparse
import json
import re
import time
import tomllib
import urllib.request
from pathlib import Path

PERIOD_SECONDS = 5
PROC = Path("/proc")
METRIC = re.compile(r'^gridlog_(\w+)\{(?:.*le="([^"]+)")?.*\} (\S+)$', re.MULTILINE)


def processor_ticks() -> list[int]:
    """User, nice, system, idle, I/O wait, interrupts, soft interrupts and withheld by the hypervisor."""
    return [int(ticks) for ticks in (PROC / "stat").read_text().split()[1:9]]


def disks() -> dict[str, list[int]]:
    """For each disk, the bytes read, the bytes written and the milliseconds in which it was busy."""
    rows = (line.split() for line in (PROC / "diskstats").read_text().splitlines())
    return {row[2]: [int(row[5]) * 512, int(row[9]) * 512, int(row[12])] for row in rows if int(row[12]) > 0}


def interfaces() -> dict[str, list[int]]:
    """For each interface, the bytes and packets received, and those sent."""
    rows = (line.replace(":", " ").split() for line in (PROC / "net/dev").read_text().splitlines()[2:])
    return {row[0]: [int(row[column]) for column in (1, 2, 9, 10)] for row in rows if row[0] != "lo"}


def threads() -> dict[str, list[int]]:
    """For each thread that has run, as `PROGRAM THREAD ID`, its milliseconds on a core and waiting for one."""
    times = {}
    for process in PROC.glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            program = words[1] if "gridlog" in Path(words[0]).name and len(words) > 1 else "other"
            for thread in (process / "task").iterdir():
                running, waiting = (int(ns) // 10**6 for ns in (thread / "schedstat").read_text().split()[:2])
                name = (thread / "comm").read_text().strip().replace(" ", "_")
                if running >= 100:
                    times[f"{program} {name} {thread.name}"] = [running, waiting]
        except (FileNotFoundError, ProcessLookupError):
            continue  # It has just ended.
    return times


def metrics(address: str) -> dict[str, float]:
    """A node's metrics, summed over all labels but a histogram's bounds. A node that is down has none."""
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=2) as page:
            text = page.read().decode()
    except OSError:
        return {}
    values: dict[str, float] = {}
    for name, bound, value in METRIC.findall(text):
        key = f"{name} {bound}".strip()
        values[key] = values.get(key, 0) + float(value)
    return {key: value for key, value in values.items() if value}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the cluster's file")
    parser.add_argument("--host", required=True, help="this machine's name in it")
    parser.add_argument("--once", action="store_true", help="print one sample, and end")
    arguments = parser.parse_args()
    nodes = tomllib.loads(arguments.config.read_text())["node"]
    own = [node for node in nodes if node["address"].rpartition(":")[0] == arguments.host]
    while True:
        sample = {
            "time": time.time(),
            "roles": sorted({role for node in own for role in node["roles"]}),
            "ticks": processor_ticks(),
            "disks": disks(),
            "interfaces": interfaces(),
            "threads": threads(),
            "nodes": {node["name"]: metrics(node["http"]) for node in own},
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        if arguments.once:
            return
        time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)


if __name__ == "__main__":
    main()

"""Faults of the network, all inside the case's own namespace."""

import contextlib
import re
import socket
import subprocess
import threading
import time
import uuid
from pathlib import Path

from .case import now, shell


def firewall(*rules, hook="input", kind="filter", priority=0, table="faults"):
    """Replaces all the nftables rules of a table with these."""
    chain = "\n".join([f"type {kind} hook {hook} priority {priority}", *rules])
    table = f"table ip {table}"
    script = f"{table}\ndelete {table}\n{table} {{\nchain rules {{\n{chain}\n}}\n}}\n"
    shell("nft", "-f", "-", input=script)


def counted_packets():
    """How many packets each rule that has a `counter` has met."""
    return [int(count) for count in re.findall(r"counter packets (\d+)", shell("nft", "list", "ruleset"))]


def towards(sources, targets, action="drop"):
    """The rule that applies `action` to packets from some addresses to others."""
    return f"ip saddr {{ {', '.join(sources)} }} ip daddr {{ {', '.join(targets)} }} {action}"


def between(these, those, action="drop"):
    """The rules that apply `action` to packets between two groups of addresses, both ways."""
    return [towards(these, those, action), towards(those, these, action)]


def cut(cluster, these, those, action="drop"):
    """Applies `action` to packets between two groups of nodes, in place of any earlier rules."""
    firewall(*between([cluster.host[it] for it in these], [cluster.host[it] for it in those], action))


def throttle(cluster, names, rate, side):
    """Limits what these nodes together send (`src`) or receive (`dst`).

    Small packets go first, as under Linux's default fq_codel. Segmentation offload stays on, since without
    it every link costs so much processor time that a heavy load can fail with no thin link at all. TCP sizes
    its bursts by each connection's rate alone, so those on the thin link have two segments.
    """
    shell(*"ip link set lo mtu 1500".split())
    larger_bursts_when_near = Path("/proc/sys/net/ipv4/tcp_tso_rtt_log")  # Since Linux 5.18.
    if larger_bursts_when_near.exists():
        larger_bursts_when_near.write_text("0")
    match = "filter add dev lo parent 1: prio {} protocol ip u32 match {} flowid 1:{}".format
    for command in [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500",
        "qdisc add dev lo parent 1:1 pfifo limit 40",
        match(1, "u16 0 0xff00 at 2", 0),
        *(match(2, f"ip {side} {cluster.host[name]}/32", 1) for name in names),
    ]:
        shell("tc", *command.split())


def heal():
    """Ends every rule and every limit."""
    subprocess.run("tc qdisc del dev lo root".split(), stderr=subprocess.DEVNULL)
    firewall()


def address(verb, host):
    """With `add` or `del`, gives this machine an address or takes it away."""
    shell("ip", "addr", verb, f"{host}/32", "dev", "lo")


def add_machines(numbers):
    """Makes a network namespace dbN with the address 10.9.0.N for each number. They share a bridge."""
    shell(*"mount -t tmpfs tmpfs /run".split())
    commands = ["link add lan type bridge", "addr add 10.9.0.100/24 dev lan", "link set lan up"]
    for n in numbers:
        commands += [
            f"netns add db{n}",
            f"link add to{n} type veth peer name eth0 netns db{n}",
            f"link set to{n} master lan up",
            f"-n db{n} addr add 10.9.0.{n}/24 dev eth0",
            f"-n db{n} link set eth0 up",
            f"-n db{n} link set lo up",
        ]
    for command in commands:
        shell("ip", *command.split())
    for n in numbers:
        Path(f"/run/boot-db{n}").write_text(f"{uuid.uuid4()}\n")


def spawn_on(cluster, number, *command, container_of=None, **more):
    """Runs a program on the machine dbN, which has its own boot ID unless it is a container of another."""
    script = f'mount --bind /run/boot-db{container_of or number} /proc/sys/kernel/random/boot_id && exec "$@"'
    return cluster.spawn("netns", "exec", f"db{number}", "sh", "-c", script, "-", *command, program="ip", **more)


class SlowLink:
    """Carries each connection to a node at `rate` bytes a second each way, and loses nothing.

    Make it before the node starts.
    """

    def __init__(self, cluster, name, rate):
        self.rate, self.carried = rate, 0
        host, port = cluster.members[name]["address"].split(":")
        self.target = host, int(port) + 1000
        cluster.flags[name] = ["--listen", "{}:{}".format(*self.target)]
        listener = socket.create_server((host, int(port)))
        threading.Thread(target=self.accept, args=[listener], daemon=True).start()

    def accept(self, listener):
        while True:
            caller = listener.accept()[0]
            try:
                callee = socket.create_connection(self.target)
            except OSError:
                caller.close()
                continue
            for ends in (caller, callee), (callee, caller):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        due = 0
        with contextlib.suppress(OSError):
            while data := source.recv(16 << 10):
                due = max(due, now() - 0.005) + len(data) / self.rate
                if due > now() + 0.001:
                    time.sleep(max(0, due - now()))
                sink.sendall(data)
                self.carried += len(data)
        for side in source, sink:
            with contextlib.suppress(OSError):
                side.shutdown(socket.SHUT_RDWR)

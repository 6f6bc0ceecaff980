"""Partitions between processes, addresses that lead to another process, and thin links, by nftables.

`Cluster.cut` tells nodes apart by their ports, which two processes of one node share. Here a process is known by its group ID.
"""

import itertools
import subprocess


def any_of(groups):
    return "meta skgid { " + ", ".join(map(str, sorted(set(groups)))) + " }"


class Firewall:
    def __init__(self):
        self.marks = itertools.count(1)

    def between(self, these, those, verdict):
        """The rules that apply `verdict` to every connection on which both sets of groups have sent."""
        ours, theirs, both = itertools.islice(self.marks, 3)
        return [f"{any_of(these)} ct mark {theirs} ct mark set {both}", f"{any_of(those)} ct mark {ours} ct mark set {both}",
                f"ct mark {both} {verdict}", f"ct mark {both} accept",
                f"{any_of(these)} ct mark set {ours}", f"{any_of(those)} ct mark set {theirs}"]

    def redirect(self, callers, address, to_host):
        host, port = address.split(":")
        return f"{any_of(callers)} ip daddr {host} tcp dport {port} dnat to {to_host}"

    def apply(self, rules=(), redirects=()):
        """Replaces all earlier rules at once. With none, the network is whole again."""
        lines = ["table ip check", "delete table ip check", "table ip check {",
                 "chain redirects {", "type nat hook output priority -100", *redirects, "}",
                 "chain rules {", "type filter hook output priority 0", *rules, "}", "}", ""]
        subprocess.run(["nft", "-f", "-"], input="\n".join(lines), text=True, check=True)

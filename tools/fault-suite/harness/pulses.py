"""Plays a server that has heard more from a node than the node has sent."""

from typing import Any

from . import wire
from .case import need


def call_as(cluster: Any, node: str, peer: str) -> Any:
    """Calls `node` as `peer`, which must be down."""
    address, certs = cluster.members[node]["address"], f"{cluster.dir}/certs"
    return wire.Line(address, certs, peer, cluster.members[peer]["id"], wire.Line(address, certs, peer))


def echo(cluster: Any, node: str, peer: str, ahead: int) -> Any:
    """Calls `node` as `peer`, and echoes a pulse that is so far `ahead` of the node's own."""
    line = call_as(cluster, node, peer)
    opening = line.receive()
    log_epoch_and_kind = opening.take(9) + wire.var(opening.var(), opening.var())
    incarnation, count = opening.take(8), opening.var()
    need(opening.var() == 1, "the node's opening has no echo")
    line.send(log_epoch_and_kind + opening.rest() + b"\1" + incarnation + wire.var(count + ahead))
    return line

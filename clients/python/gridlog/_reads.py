"""The requests of the operations that make one read. Each takes the arguments of its operation."""

from ._requests import build
from .v1 import namespace_pb2 as pb


def stat(path: str, *, full: bool = False) -> pb.StatRequest:
    return build(pb.StatRequest, path=path, full=full)


def quota(path: str) -> pb.QuotaGetRequest:
    return build(pb.QuotaGetRequest, path=path)


def list_page(path: str, *, after: str | None = None, full: bool = False) -> pb.ListRequest:
    return build(pb.ListRequest, path=path, after=after, full=full)


def scan_page(
    path: str, *, start: str = "", prefix: str = "", limit: int | None = None, full: bool = False
) -> pb.ScanRequest:
    return build(pb.ScanRequest, path=path, start=start, prefix=prefix, limit=limit, full=full)

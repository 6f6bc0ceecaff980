"""A client of the gridlog file-metadata service, by way of its gateways."""

from . import errors
from ._tls import Tls
from .aio import AsyncClient
from .batch import Batch
from .client import Client
from .lease import Lease
from .stream import AsyncStream, Stream
from .txn import Txn
from .watch import AsyncWatch, Watch

__all__ = [
    "AsyncClient",
    "AsyncStream",
    "AsyncWatch",
    "Batch",
    "Client",
    "Lease",
    "Stream",
    "Tls",
    "Txn",
    "Watch",
    "errors",
]

"""The Python and Go clients of this checkout, and the gateway's own interface."""

import os
import shutil
import sys

import grpc

from .case import shell

sys.path.insert(0, os.path.abspath("clients/python"))

import gridlog  # noqa: E402
from gridlog.v1 import namespace_pb2, namespace_pb2_grpc  # noqa: E402

__all__ = ["go_program", "gridlog", "namespace_pb2", "stub"]


def stub(address):
    """A connection to a gateway with no client library between: the stub, and its messages."""
    channel = grpc.insecure_channel(address, [("grpc.use_local_subchannel_pool", 1)])
    return namespace_pb2_grpc.NamespaceStub(channel), namespace_pb2


def go_program(folder, source):
    """Builds a Go program against a copy of clients/go, and returns its path."""
    shutil.copytree("clients/go", f"{folder}/go")
    os.mkdir(f"{folder}/go/program")
    with open(f"{folder}/go/program/main.go", "w") as file:
        file.write(source)
    offline = dict(os.environ, GOPROXY="off", GOTOOLCHAIN="local")
    shell("go", "build", "-trimpath", "-o", f"{folder}/program", "./program", cwd=f"{folder}/go", env=offline)
    return f"{folder}/program"

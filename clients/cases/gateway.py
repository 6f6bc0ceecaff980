"""Gateways that answer from scripts, for the cases in calls.json.

The argument is a JSON list of scripts. It prints the gateways' addresses, and serves until its input
ends. A script gives a method's outcomes in turn, of which the last repeats:

  ok              an answer, which is the default
  NAME            the error of that name
  break           a failure that is not the gateway's word
  silence         no answer
  old             what a gateway from before 0.2.0 says to a health check
  ... after M     the same, once a call of the method M has come
"""

import json
import os
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import grpc
from google.protobuf.message import Message
from gridlog.v1 import namespace_pb2 as pb
from grpc_health.v1 import health_pb2

OLD_SERVICES = ["", "gridlog.v1.Namespace"]


class ScriptedGateway(grpc.GenericRpcHandler):
    def __init__(self, script: dict[str, list[str]]):
        self._script = script
        self._counts = Counter[str]()
        self._called = threading.Condition()

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        method = details.method.rpartition("/")[2]
        if method == "Share":
            return grpc.stream_stream_rpc_method_handler(lambda _, it: refuse("overloaded", it))
        return grpc.unary_unary_rpc_method_handler(lambda *call: self._serve(method, *call))

    def _serve(self, method: str, request: bytes, context: grpc.ServicerContext) -> bytes:
        context.send_initial_metadata([("gridlog-cluster", "0000000000000007")])
        outcome = self._next_outcome(method)
        if outcome == "break":
            context.abort(grpc.StatusCode.UNAVAILABLE, "the connection broke")
        elif outcome == "silence":
            threading.Event().wait()
        elif outcome == "old":
            if health_pb2.HealthCheckRequest.FromString(request).service not in OLD_SERVICES:
                context.abort(grpc.StatusCode.NOT_FOUND, "service not registered")
        elif outcome != "ok":
            refuse(outcome, context)
        answer = self._answer(method, request)
        return answer.SerializeToString() if answer else b""

    def _next_outcome(self, method: str) -> str:
        outcomes = self._script.get(method, ["ok"])
        with self._called:
            turn = min(self._counts[method], len(outcomes) - 1)
            outcome, _, awaited = outcomes[turn].partition(" after ")
            self._counts[method] += 1
            self._called.notify_all()
            self._called.wait_for(lambda: not awaited or self._counts[awaited])
        return outcome

    def _answer(self, method: str, request: bytes) -> Message | None:
        match method:
            case "Check":
                return health_pb2.HealthCheckResponse(status="SERVING")
            case "OpenSession":
                return pb.OpenSessionResponse(client=self._counts[method], idle_ms=600_000)
            case "LeaseAcquire":
                return pb.LeaseAcquireResponse(token=self._counts[method])
            case "Stat":
                # The step `count` gives a method's name in place of a path.
                count = self._counts[pb.StatRequest.FromString(request).path]
                return pb.StatResponse(attributes=pb.Attributes(size=count))
        return None


def refuse(name: str, context: grpc.ServicerContext) -> None:
    context.set_trailing_metadata([("gridlog-error", name)])
    context.abort(grpc.StatusCode.FAILED_PRECONDITION, f"{name}: the script says so")


def main() -> None:
    scripts = json.loads(sys.argv[1])
    servers = [grpc.server(ThreadPoolExecutor(256), [ScriptedGateway(it)]) for it in scripts]
    ports = [server.add_insecure_port("127.0.0.1:0") for server in servers]
    for server in servers:
        server.start()
    print(*(f"127.0.0.1:{port}" for port in ports), flush=True)
    sys.stdin.read()
    # Calls may still be waiting for one that will never come.
    os._exit(0)


if __name__ == "__main__":
    main()

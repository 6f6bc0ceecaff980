"""Clients that share two `gridlog gateway` processes, and so sessions with many writes in flight.

A `gridlog pipe` has only one. These speak bare gRPC, and answer in the JSON that a pipe would.
"""

import base64
import os
import random
import sys
from pathlib import Path

os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"  # Or it complains of every process that is started.
os.environ["GRPC_VERBOSITY"] = "ERROR"  # Or it reports every connection that a fault breaks.
sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python"))

import gridlog
import grpc
from gridlog.v1 import namespace_pb2 as messages

from history import READS
from program import Pipe

# No outgoing connection comes from this address, so a gateway finds its port free when it starts again.
HOST = "127.0.8.1"


class Gateways:
    def __init__(self, cluster):
        self.cluster, self.processes, self.tls = cluster, {}, None
        if (certs := cluster.folder / "certs").exists():
            cluster.program.run("certs", "gateway").check_returncode()
            self.tls = gridlog.Tls(certs / "ca.pem", certs / "admin.pem")
        self.channels = [self.dial(self.start(f"{HOST}:0")) for _ in range(2)]

    def start(self, address):
        with open(self.cluster.folder / "gateway.log", "a") as log:
            process = self.cluster.program.spawn("gateway", "--listen", address, stderr=log)
        address = process.stdout.readline().split()[1]
        self.processes[address] = process
        return address

    def dial(self, address):
        options = [("grpc.enable_http_proxy", 0), ("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 200)]
        if not self.tls:
            return grpc.insecure_channel(address, options)
        authority, own = (Path(path).read_bytes() for path in (self.tls.authority, self.tls.identity))
        return grpc.secure_channel(address, grpc.ssl_channel_credentials(authority, own, own), [*options, ("grpc.ssl_target_name_override", "gateway.gridlog")])

    def dial_again(self):
        """A channel keeps the certificates that it was made with. The old ones stay open for the calls in flight."""
        self.channels[:] = map(self.dial, self.processes)

    def pipe(self, recorder, timeout):
        return GatewayPipe(self.channels, recorder, timeout)

    def library(self, timeout):
        return gridlog.Client(list(self.processes), tls=self.tls, timeout=timeout)

    def close(self):
        for channel in self.channels:
            channel.close()
        for process in self.processes.values():
            process.kill()
            process.wait()


class GatewayPipe(Pipe):
    """Sends each request to either gateway, so that a repeat often goes through the other one."""

    def __init__(self, channels, recorder, timeout):
        self.channels, self.recorder, self.timeout = channels, recorder, timeout

    def exchange(self, request):
        fields = {"path" if name == "from" else name: value for name, value in request.items()}
        method = fields.pop("op").title().replace("_", "")
        if "seq" in fields:
            fields["identity"] = {"client": fields.pop("client"), "seq": fields.pop("seq")}
        body = getattr(messages, f"{method}Request")(**fields).SerializeToString()
        try:
            reply = random.choice(self.channels).unary_unary(f"/gridlog.v1.Namespace/{method}")(body, timeout=self.timeout)
        except grpc.RpcError as error:
            no_verdict = "unavailable" if request["op"] in READS else "unknown"
            return {"ok": False, "error": dict(error.trailing_metadata() or ()).get("gridlog-error", no_verdict)}
        return {"ok": True, **flattened(getattr(messages, f"{method}Response").FromString(reply))}

    def close(self):
        pass


def flattened(message):
    fields = {name: getattr(message, name) for name in message.DESCRIPTOR.fields_by_name.keys()}
    if "data" in fields:
        fields["data"] = base64.b64encode(message.data).decode()
    if "xattrs" in fields:
        fields["xattrs"] = {name: base64.b64encode(value).decode() for name, value in message.xattrs.items()}
    if "lease" in fields:
        fields["lease"] = flattened(message.lease) if message.HasField("lease") else None
    if "attributes" in fields:
        fields.update(flattened(fields.pop("attributes")))
    if "entries" in fields:
        fields["entries"] = [flattened(entry) for entry in fields["entries"]]
    return fields

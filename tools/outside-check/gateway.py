"""Clients that share one `gridlog gateway`, and so one session with many writes in flight.

A `gridlog pipe` has only one. These speak bare gRPC, and answer in the JSON that a pipe would.
"""

import os
import sys
from pathlib import Path

os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"  # Or it complains of every process that is started.

import grpc

from program import Pipe

sys.path.append(str(Path(__file__).resolve().parents[2] / "clients/python/gridlog/v1"))
import namespace_pb2 as messages


class Gateway:
    def __init__(self, cluster):
        if has_tls := (cluster.folder / "certs").exists():
            cluster.program.run("certs", "gateway").check_returncode()
        with open(cluster.folder / "gateway.log", "w") as log:
            self.process = cluster.program.spawn("gateway", "--listen", "127.0.0.1:0", stderr=log)
        address = self.process.stdout.readline().split()[1]
        if not has_tls:
            self.channel = grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)])
            return
        authority, own = ((cluster.folder / "certs" / name).read_bytes() for name in ("ca.pem", "admin.pem"))
        options = [("grpc.ssl_target_name_override", "gateway.gridlog"), ("grpc.enable_http_proxy", 0)]
        self.channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(authority, own, own), options)

    def pipe(self, recorder, timeout):
        return GatewayPipe(self.channel, recorder, timeout)

    def close(self):
        self.channel.close()
        self.process.kill()
        self.process.wait()


class GatewayPipe(Pipe):
    def __init__(self, channel, recorder, timeout):
        self.channel, self.recorder, self.timeout = channel, recorder, timeout

    def exchange(self, request):
        fields = {"path" if name == "from" else name: value for name, value in request.items()}
        method = fields.pop("op").title().replace("_", "")
        if "seq" in fields:
            fields["identity"] = {"client": fields.pop("client"), "seq": fields.pop("seq")}
        body = getattr(messages, f"{method}Request")(**fields).SerializeToString()
        try:
            reply = self.channel.unary_unary(f"/gridlog.v1.Namespace/{method}")(body, timeout=self.timeout)
        except grpc.RpcError as error:
            return {"ok": False, "error": dict(error.trailing_metadata() or ()).get("gridlog-error", "unknown")}
        return {"ok": True, **flattened(getattr(messages, f"{method}Response").FromString(reply))}

    def close(self):
        pass


def flattened(message):
    fields = {name: getattr(message, name) for name in message.DESCRIPTOR.fields_by_name.keys()}
    if "lease" in fields:
        fields["lease"] = flattened(message.lease) if message.HasField("lease") else None
    if "attributes" in fields:
        fields.update(flattened(fields.pop("attributes")))
    if "entries" in fields:
        fields["entries"] = [flattened(entry) for entry in fields["entries"]]
    return fields

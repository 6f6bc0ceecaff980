"""Just enough of the wire protocol to speak to a node directly, with one of the cluster's keys."""

import ctypes
import re
import select
import socket
import ssl
import struct
import subprocess
import time

HANDSHAKE = open("crates/log/transport/src/handshake.rs").read()
VERSION = int(re.search(r"WIRE_VERSION: u16 = (\d+)", HANDSHAKE)[1])
# The oldest and the newest log format that is served.
FORMATS = bytes([5, 6])
# A request with the tag 2, and its refusal.
OPEN_SESSION, UNAVAILABLE = b"\x09\2", b"\1\2\1"
CONFIRM_SESSION = 12
TCP_ESTABLISHED = 1
MESSAGES = open("crates/log/protocol/src/wire/message.rs").read().split("pub enum Message {")[1]
INTRODUCTION = re.findall(r"(?m)^    (\w+)", MESSAGES).index("Introduction")
ECDSA_P256 = 0x0403


def xxh3(data, seed=0):
    """The checksum of gridlog's files and frames, from the system's libxxhash."""
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    function.restype = ctypes.c_uint64
    function.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    return function(bytes(data), len(data), seed)


def var(*numbers):
    out = bytearray()
    for number in numbers:
        while number > 127:
            out.append(number & 127 | 128)
            number >>= 7
        out.append(number)
    return bytes(out)


def blob(data):
    data = data.encode() if isinstance(data, str) else data
    return var(len(data)) + data


def frame(payload):
    return struct.pack("<II", len(payload), xxh3(payload) & 0xFFFFFFFF) + payload


def handshake(body):
    """A greeting, or the reply to one."""
    return b"gridlog\0" + struct.pack("<H", VERSION) + frame(body + FORMATS)


def partition_of(volume):
    return 1 + xxh3(volume.encode()) % 65535


def principal(kind, name):
    return xxh3(f"gridlog:{kind}:{name}".encode())


def introduction(members, certs, client, sidecar, signer=None, at=None):
    """The message by which a sidecar shows that a client has called it. The `signer` should be that client.

    Any key but a tenant's must also sign the time `at`, in seconds since 1970.
    """
    pem = re.search(r"(?s)-+BEGIN CERTIFICATE.*?END CERTIFICATE-+", open(f"{certs}/{client}.pem").read())[0]
    signing = ["openssl", "dgst", "-sha256", "-sign", f"{certs}/{signer or client}.pem"]
    context, signed = b"gridlog, client of the sidecar\0", var(0)
    if at is not None:
        context, signed = b"gridlog, for now a client of the sidecar\0" + struct.pack("<Q", at), var(2, at)
    signature = subprocess.check_output(signing, input=context + sidecar.encode())
    proof = blob(ssl.PEM_cert_to_DER_cert(pem)) + var(0) + signed + var(ECDSA_P256) + blob(signature)
    return members.log + var(members.epoch, INTRODUCTION) + blob(proof)


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        return self.data[self.at - count : self.at]

    def var(self):
        number = shift = 0
        while True:
            byte = self.take(1)[0]
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number

    def blob(self):
        return self.take(self.var())

    def rest(self):
        return self.data[self.at :]


class Refused(Exception):
    pass


class Line:
    """A connection with the certificate `name`. It speaks as a client, or else as the node with ID `node`.

    A node must name its callee, so it needs `callee`, which is a client's line to the same address.
    """

    def __init__(self, address, certs, name, node=None, callee=None):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(f"{certs}/ca.pem")
        context.load_cert_chain(f"{certs}/{name}.pem")
        host, port = address.rsplit(":", 1)
        plain = socket.create_connection((host, int(port)), timeout=10)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = context.wrap_socket(plain, server_hostname="node.gridlog")
        if node is None:
            greeting = var(0, 0, 0, 1, 0)
        else:
            greeting = var(1, callee.cluster, 1) + callee.machine + var(1, callee.genesis, 0, node, 1, 1, callee.id)
        self.socket.sendall(handshake(greeting))
        assert self.exactly(10) == b"gridlog\0" + struct.pack("<H", VERSION), "another wire version"
        reply = self.receive()
        if reply.var() != 0:
            raise Refused(reply.rest())
        self.cluster, self.machine = reply.var(), blob(reply.blob()) + var(reply.var())
        self.genesis, self.id = reply.var(), reply.var()

    def exactly(self, count):
        data = b""
        while len(data) < count:
            more = self.socket.recv(count - len(data))
            if not more:
                raise ConnectionError("the node hung up")
            data += more
        return data

    def send(self, payload):
        self.socket.sendall(frame(payload))

    def is_open(self):
        """Whether the node has yet to hang up."""
        return self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED

    def receive(self):
        return Reader(self.exactly(struct.unpack("<II", self.exactly(8))[0]))

    def membership(self):
        self.send(var(6, 0))
        answer = self.receive()
        assert (answer.var(), answer.var()) == (4, 0), "no membership"
        return Membership(answer)


class Session:
    """One tenant's session at one batcher, which is its unbatcher too.

    A batcher that has waited over a second for the replicas to start refuses until it hears from them.
    So a refusal as `unavailable` is retried, for the 2 s within which service must be normal again.
    """

    def __init__(self, address, certs, tenant):
        self.line, self.tenant, self.seq = Line(address, certs, tenant), tenant, 0
        self.line.send(b"\4\1\0")
        welcome = self.line.receive()
        assert welcome.take(2) == b"\3\1", "there is no welcome"
        self.line.send(b"\5" + var(welcome.var()) + welcome.take(8) + OPEN_SESSION)
        end = time.monotonic() + 2
        while (opened := self.line.receive()).data == UNAVAILABLE and time.monotonic() < end:
            time.sleep(0.05)
            self.line.send(OPEN_SESSION)
        assert opened.take(2) == b"\2\2", f"no session is opened: {opened.data!r}"
        self.client = opened.var()
        self.line.send(var(CONFIRM_SESSION, 2, self.client))
        assert (confirmed := self.line.receive()).data == b"\0\2\0", f"it is not confirmed: {confirmed.data!r}"

    def write(self, partitions, command, floor=None):
        """The next write's request. Unless a floor is given, it claims to be its session's oldest."""
        self.seq += 1
        route = var(0, *partitions) if len(partitions) == 1 else var(1, len(partitions), *partitions)
        return var(0, self.seq + 2, self.client, self.seq, floor or self.seq) + route + b"\1" + blob(command)


def flood(streams, seconds, evenly=False):
    """Sends each session its bytes, at once or spread over the time, and throws the answers away."""
    left = {session.line.socket: memoryview(data) for session, data in streams.items()}
    sizes = {it: len(data) for it, data in left.items()}
    for it in left:
        it.setblocking(False)
    end = time.monotonic() + seconds
    while time.monotonic() < end and left:
        later = (end - time.monotonic()) / seconds if evenly else 0
        due = [it for it in left if len(left[it]) > later * sizes[it]]
        readable, writable, _ = select.select(left, due, [], 0.01)
        for it in {*readable, *writable}:
            try:
                if it in writable:
                    left[it] = left[it][it.send(left[it][: 16 << 10]) :]
                while it.recv(1 << 20):
                    pass
                del left[it]
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            except OSError:
                del left[it]


class Membership:
    """`members` maps each ID to its encoded member, and `tail` is all that follows `next_id`."""

    def __init__(self, reader):
        self.format = reader.var()
        self.log = b"\1" + reader.take(8) if reader.var() else b"\0"
        self.epoch, self.since, self.members, self.names = reader.var(), reader.var(), {}, {}
        for _ in range(reader.var()):
            node, start = reader.var(), reader.at
            self.names[reader.blob().decode()] = node
            for _ in ["address", "http", "zone", "roles"]:
                reader.blob()
            reader.var() and reader.var()
            self.members[node] = reader.data[start : reader.at]
        self.next_id, self.tail = reader.var(), reader.rest()

    def encode(self):
        members = b"".join(var(node) + member for node, member in sorted(self.members.items()))
        head = var(self.format) + self.log + var(self.epoch, self.since, len(self.members))
        return head + members + var(self.next_id) + self.tail

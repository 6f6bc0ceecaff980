"""A link with a long round trip and no other fault."""

import queue
import socket
import threading
import time
from contextlib import suppress

# Bytes on their way, each piece with the time at which it arrives. None ends them.
Held = queue.SimpleQueue[tuple[float, bytes] | None]


def distant(address: str, round_trip_ms: float) -> str:
    """Returns a loopback address whose bytes reach `address`, and come back, after half the round trip each."""
    host, port = address.rsplit(":", 1)
    listener = socket.create_server(("127.0.0.1", 0))

    def take(source: socket.socket, held: Held) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 20):
                held.put((time.monotonic() + round_trip_ms / 2000, data))
        held.put(None)

    def give(held: Held, sink: socket.socket) -> None:
        with suppress(OSError):
            while item := held.get():
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_WR)

    def accept() -> None:
        while True:
            ends = listener.accept()[0], socket.create_connection((host, int(port)))
            for source, sink in ends, ends[::-1]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                held: Held = queue.SimpleQueue()
                threading.Thread(target=take, args=[source, held], daemon=True).start()
                threading.Thread(target=give, args=[held, sink], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"

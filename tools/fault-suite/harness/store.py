"""A stand-in for an S3 bucket on the loopback address, whose credentials may not delete."""

import os
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from xml.sax.saxutils import escape


class Store:
    """`before` is told the size of each request, and may delay it. Commands reach it with `env`."""

    def __init__(self, cluster, before=lambda size: None):
        self.objects, store = {}, self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def serve(self):
                url = urllib.parse.urlsplit(self.path)
                key, query = (
                    urllib.parse.unquote(url.path).lstrip("/").partition("/")[2],
                    dict(urllib.parse.parse_qsl(url.query)),
                )
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                before(len(body))
                status, answer = store.do(self.command, key, query, self.headers, body)
                self.send_response(status)
                self.send_header("Content-Length", str(len(answer)))
                self.send_header("ETag", '"0"')
                self.send_header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
                self.end_headers()
                self.wfile.write(answer)

            do_GET = do_PUT = do_DELETE = do_POST = serve

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.env = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("AWS_") and "proxy" not in name.lower()
        }
        self.env.update(
            AWS_ENDPOINT=f"http://127.0.0.1:{server.server_port}",
            AWS_ALLOW_HTTP="true",
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="dummy",
            AWS_SECRET_ACCESS_KEY="dummy",
            GRIDLOG_CONFIG=cluster.config,
        )

    def do(self, method, key, query, headers, body):
        if method == "PUT":
            if headers.get("If-None-Match") and key in self.objects:
                return 412, b""
            self.objects[key] = body
            return 200, b""
        if method != "GET":
            return 403, b""
        if "list-type" in query:
            keys = sorted(key for key in list(self.objects) if key.startswith(query.get("prefix", "")))
            entries = "".join(
                f"<Contents><Key>{escape(key)}</Key><Size>{len(self.objects[key])}</Size>"
                "<LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents>"
                for key in keys
            )
            return 200, f"<ListBucketResult>{entries}</ListBucketResult>".encode()
        return (200, self.objects[key]) if key in self.objects else (404, b"")

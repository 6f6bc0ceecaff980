"""Backups to an S3 bucket that fails now and then. The bucket is a stand-in on the loopback address, and its credentials are dummies."""

import collections
import contextlib
import email.utils
import hashlib
import os
import random
import shutil
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from xml.sax.saxutils import escape

from faults import RECOVERY_SECONDS, Faults
from restores import restore

PAGE = 5  # Keys in a page of a listing.
# A request is refused or cut off before it has any effect, or it takes effect and its answer is an error, is lost or is cut short.
MISHAPS = ["refused", "dropped", "done but refused", "done but dropped", "cut short"]
Stored = collections.namedtuple("Stored", "body time")


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def serve(self):
        bucket, url = self.server, urllib.parse.urlsplit(self.path)
        key = urllib.parse.unquote(url.path).lstrip("/").partition("/")[2]
        body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
        mishap = random.choice(MISHAPS) if random.random() < bucket.failure_rate else None
        if len(body) < length:
            mishap = "dropped"
        with bucket.lock:
            bucket.requests[mishap or "served"] += 1
            is_done = mishap not in ("refused", "dropped")
            status, headers, answer = bucket.do(self.command, key, dict(urllib.parse.parse_qsl(url.query)), self.headers, body) if is_done else (503, {}, b"")
        self.close_connection = mishap is not None
        if mishap in ("dropped", "done but dropped"):
            return
        if mishap == "done but refused":
            status, headers, answer = 500, {}, b""
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(answer), **({"Connection": "close"} if mishap else {})}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(answer[:len(answer) // 2] if mishap == "cut short" else answer)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    def log_message(self, *_):
        pass


def describe(stored):
    return {"ETag": f'"{hashlib.md5(stored.body).hexdigest()}"', "Last-Modified": email.utils.formatdate(stored.time, usegmt=True)}


class Bucket(ThreadingHTTPServer):
    """It has conditional writes, ranges and paged listings. Its credentials may not delete."""

    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects, self.lock, self.failure_rate, self.requests = {}, threading.Lock(), 0, collections.Counter()
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("AWS_") and "proxy" not in name.lower()}
        self.without_keys = inherited | {"AWS_ENDPOINT": f"http://127.0.0.1:{self.server_port}", "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
        self.env = self.without_keys | {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """A caller that was killed leaves a broken connection."""

    @contextlib.contextmanager
    def failing(self, rate):
        self.failure_rate = rate
        try:
            yield
        finally:
            self.failure_rate = 0

    def do(self, method, key, query, headers, body):
        if method == "PUT":
            if headers.get("If-None-Match") and key in self.objects:
                return 412, {}, b""
            self.objects[key] = Stored(body, time.time())
            return 200, describe(self.objects[key]), b""
        if method not in ("GET", "HEAD"):
            return 403, {}, b""
        if "list-type" in query:
            return 200, {}, self.listing(query).encode()
        if not (stored := self.objects.get(key)):
            return 404, {}, b""
        if wanted := headers.get("Range"):
            first, last = map(int, wanted.removeprefix("bytes=").split("-"))
            return 206, describe(stored) | {"Content-Range": f"bytes {first}-{last}/{len(stored.body)}"}, stored.body[first:last + 1]
        return 200, describe(stored), stored.body

    def listing(self, query):
        keys = sorted(key for key in self.objects if key.startswith(query.get("prefix", "")) and key > query.get("continuation-token", ""))
        stamp = lambda key: time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(self.objects[key].time))
        entries = "".join(f"<Contents><Key>{escape(key)}</Key><Size>{len(self.objects[key].body)}</Size><LastModified>{stamp(key)}</LastModified></Contents>"
                          for key in keys[:PAGE])
        more = f"<NextContinuationToken>{escape(keys[PAGE - 1])}</NextContinuationToken>" if len(keys) > PAGE else ""
        return f"<ListBucketResult>{entries}{more}</ListBucketResult>"


class BucketFaults(Faults):
    def __init__(self, *args):
        super().__init__(*args)
        self.bucket = None

    def backup_to_bucket(self):
        """One or two commands copy to one prefix. The bucket fails some requests, or all from some moment on, and the leader and the sources may restart."""
        cluster, t0 = self.cluster, self.recorder.now()
        bucket = self.bucket = self.bucket or Bucket()
        place = f"s3://vault/backups/at-{t0:.0f}"
        self.must_contact_nothing(place)
        rivals, rate = random.choice([1, 1, 2]), random.choice([0, 0.03, 0.1])
        meanwhile = random.choice(["nothing", "sources restart", "sources restart", "the bucket fails", "a command is killed"])
        self.say(f"{rivals} backups, a failure rate of {rate}, and meanwhile {meanwhile}", [])
        with bucket.failing(rate), cluster.hooks.ordering(cluster.named("replica"), read_delay_us=20_000):
            commands = [cluster.program.spawn("backup", "--to", place, "--timeout", RECOVERY_SECONDS, env=bucket.env) for _ in range(rivals)]
            time.sleep(random.uniform(0, 0.5))
            if meanwhile == "sources restart":
                self.restart([self.leader(), *(random.choice(self.replicas_of(shard)) for shard in self.shards())])
            elif meanwhile == "the bucket fails":
                bucket.failure_rate = 1
                time.sleep(3)
                bucket.failure_rate = rate
            elif meanwhile == "a command is killed":
                commands[0].kill()
            said = ["".join(command.communicate(timeout=8 * RECOVERY_SECONDS)) for command in commands]
        statuses, t1 = [command.returncode for command in commands], self.recorder.now()
        self.recorder.note("bucket", statuses=statuses, said=said, requests=bucket.requests)
        is_accepted = cluster.program.run("restore", "--from", place, "--check", env=bucket.env).returncode == 0
        if statuses.count(0) == 2:
            self.trouble(f"two backups to one prefix both succeeded: {said}", "backup")
        if 0 in statuses or is_accepted and min(statuses) < 0:
            self.backups.append((place, t0, t1))
        elif is_accepted:
            self.trouble(f"a backup that failed can be restored: {said}", "backup")
        elif any("could not copy shard" in words for words in said) or not rate and meanwhile in ("nothing", "sources restart"):
            self.trouble(f"no backup succeeded, and the bucket was not the reason: {said}", "backups finish")

    def restore_from_bucket(self, place, folder, generation):
        """A restore may fail with the bucket, but must succeed once that is sound."""
        attempt = lambda: restore(self.cluster.program.binary, place, folder, generation, env=self.bucket.env)
        with self.bucket.failing(0.03):
            said = attempt()
        if said.returncode != 0:
            shutil.rmtree(folder, ignore_errors=True)
            said = attempt()
        return said

    def must_contact_nothing(self, place):
        before = self.bucket.requests.total()
        said = self.cluster.program.run("backup", "--to", place, env=self.bucket.without_keys)
        if said.returncode == 0 or self.bucket.requests.total() > before:
            self.trouble(f"a backup without credentials contacted the bucket, or succeeded: {said.stderr}", "backup")

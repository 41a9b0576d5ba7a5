"""The machines' files behind one S3 interface, so that a run needs no further service.

Each machine serves its own folder, for reading only, and each node has its own machine for an endpoint. A key such as
`calls/HOST/0.parquet` is redirected to that host. A listing asks all hosts, and leaves out those that do not answer.
Nothing asks for a password, so this is for a private network.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit
from urllib.request import urlopen

PORT = 9000
BUCKET = "larkspur"
MODIFIED = ("2027-01-02T00:00:00Z", "Sat, 02 Jan 2027 00:00:00 GMT")


def ask_all(hosts, path, timeout_s=5):
    """The JSON at this path, from each host that gives it."""

    def ask(host):
        try:
            with urlopen(f"http://{host}:{PORT}/{path}", timeout=timeout_s) as reply:
                return host, json.load(reply)
        except OSError:
            return host, None

    with ThreadPoolExecutor(64) as pool:
        return {host: reply for host, reply in pool.map(ask, hosts) if reply is not None}


def serve(folder, hosts, keepers, usage):
    """`keepers` are the hosts that have calls. `/usage` tells what the function of that name gives."""

    def own_files(prefix):
        files = ((str(path.relative_to(folder)), path) for path in folder.rglob("*.parquet"))
        return {key: path.stat().st_size for key, path in files if key.startswith(prefix)}

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self):
            url = urlsplit(self.path)
            place, _, key = unquote(url.path).lstrip("/").partition("/")
            owner = next((name for name in key.split("/") if name in hosts), None)
            if place == "usage":
                self.reply(200, json.dumps(usage()))
            elif place == "files":
                self.reply(200, json.dumps(own_files(key)))
            elif not key:
                self.list(parse_qs(url.query).get("prefix", [""])[0])
            elif ".." not in key and not key.startswith("/") and (folder / key).is_file():
                self.send_file(folder / key)
            elif owner and not (folder / key).parent.exists() and not self.headers["Host"].startswith(f"{owner}:"):
                self.reply(307, Location=f"http://{owner}:{PORT}{self.path}")
            else:
                self.reply(404)

        do_HEAD = do_GET

        def list(self, prefix):
            sizes = own_files(prefix)
            if prefix.startswith(("calls", "hot_calls", "next_day")):
                sizes = {key: size for own in ask_all(keepers, f"files/{prefix}", timeout_s=20).values() for key, size in own.items()}
            entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>{}</LastModified><ETag>1</ETag></Contents>"
            entries = (entry.format(key, size, MODIFIED[0]) for key, size in sorted(sizes.items()))
            self.reply(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>")

        def send_file(self, path):
            size = path.stat().st_size
            first, end, headers = 0, size, {"Last-Modified": MODIFIED[1], "ETag": "1"}
            if asked := re.fullmatch(r"bytes=(\d*)-(\d*)", self.headers["Range"] or ""):
                first = int(asked[1]) if asked[1] else max(0, size - int(asked[2]))
                end = min(size, int(asked[2]) + 1) if asked[1] and asked[2] else size
                headers["Content-Range"] = f"bytes {first}-{end - 1}/{size}"
            self.reply(206 if asked else 200, length=end - first, **headers)
            if self.command == "GET":
                with path.open("rb") as file:
                    self.connection.sendfile(file, first, end - first)

        def reply(self, status, text="", length=None, **headers):
            self.send_response(status)
            for name, value in {**headers, "Content-Length": len(text) if length is None else length}.items():
                self.send_header(name, value)
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(text.encode())

        def log_message(self, *_):
            pass

    ThreadingHTTPServer.request_queue_size = 1024
    ThreadingHTTPServer(("0.0.0.0", PORT), Handler).serve_forever()

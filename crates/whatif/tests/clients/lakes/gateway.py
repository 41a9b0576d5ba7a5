"""The front of an Iceberg REST catalog: it gives out OAuth tokens, checks them, and can be out."""

import json
import threading
import uuid
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl

# The tests look for this in every error and log.
SECRET = "sec/ret"
CLIENT = {"client_id": "nodes", "client_secret": f"a {SECRET}&b", "scope": "PRINCIPAL_ROLE:ALL"}

Answer = tuple[int, object]


class Gateway(ThreadingHTTPServer):
    """`behind` answers each GET that `admits` lets through, by its path below /api."""

    daemon_threads, request_queue_size = True, 128

    def __init__(self, behind: Callable[[str], Answer]) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.address = f"http://127.0.0.1:{self.server_port}/api"
        self.behind = behind
        self.admits: Callable[[Request], bool] = self.has_token
        self.tokens: set[str] = set()
        self.granted = 0
        self.refusal = 401
        # A status for all requests, or 0 to hang up.
        self.outage: int | None = None
        self.redirect: str | None = None
        self.seen: list[str] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def has_token(self, request: "Request") -> bool:
        return request.headers.get("Authorization", "").removeprefix("Bearer ") in self.tokens

    def grant(self, form: str) -> Answer:
        if dict(parse_qsl(form)) != {"grant_type": "client_credentials", **CLIENT}:
            return 401, {"error": "invalid_client", "error_description": str(parse_qsl(form))}
        token = f"{SECRET}{uuid.uuid4().hex}"
        self.tokens.add(token)
        self.granted += 1
        return 200, {"access_token": token, "token_type": "bearer", "expires_in": 3600}


class Request(BaseHTTPRequestHandler):
    server: Gateway

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        gateway, form = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        gateway.seen.append(f"{self.requestline}\n{self.headers}{parse_qsl(form)}")
        # As some catalogs do, a refusal repeats what was sent.
        refusal = {"error": {"message": str(self.headers), "type": "Refused"}}
        if gateway.outage == 0:
            return
        if gateway.outage or gateway.redirect:
            status, body = gateway.outage or 307, refusal
        elif self.command == "POST":
            status, body = gateway.grant(form) if self.path.endswith("/oauth/tokens") else (404, refusal)
        elif gateway.admits(self):
            status, body = gateway.behind(self.path.removeprefix("/api"))
        else:
            status, body = gateway.refusal, refusal
        content = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        if gateway.redirect:
            self.send_header("Location", gateway.redirect + self.path.removeprefix("/api"))
        self.end_headers()
        self.wfile.write(content)

    do_POST = do_GET

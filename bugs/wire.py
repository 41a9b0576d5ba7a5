"""A client of the extended protocol, for `history.py`. libpq cannot suspend a portal, and psycopg hides when it prepares."""
import itertools, re, socket, struct

PREPARED_MAX, INTEGER_BYTES = 200, {21: 2, 23: 4, 20: 8}
STRING = r"'[^']*'"
# The literals that a driver's user would bind. Any other string is matched only so that nothing inside it is.
BOUND = re.compile(rf"((?<=rate \* )[\d.]+|(?<=id % )\d+|(?<=name = ){STRING}|(?<=what_if\('rev', ){STRING})|{STRING}")


class Refused(Exception):
    def __init__(self, code, message): self.code, self.message = code, message


def split(text):
    """The statements of a message."""
    depth, start = 0, 0
    for token in re.finditer(rf"{STRING}|[();]", text):
        depth += {"(": 1, ")": -1}.get(token[0], 0)
        if token[0] == ";" and not depth:
            yield text[start:token.start()].strip()
            start = token.end()
    yield text[start:].strip()


def parameterised(text):
    """(The text with `$1` and so on for some of its literals, their values.) None are offered in DDL, or in a statement in FROM."""
    if not text.startswith(("SELECT", "WHAT IF", "INSERT", "UPDATE", "DELETE")) or "FROM (WHAT IF" in text: return text, []
    values = []
    def bind(found):
        if not found[1]: return found[0]
        values.append(found[1].strip("'"))
        return f"${len(values)}"
    return BOUND.sub(bind, text), values


class Wire:
    """One connection that needs no password. A statement stays prepared, whatever becomes of what it names."""

    def __init__(self, address, user="whatif", database="whatif"):
        """The address is a port on loopback, or the path of PostgreSQL's socket."""
        if isinstance(address, int):
            self.socket = socket.create_connection(("127.0.0.1", address), timeout=30)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        else:
            self.socket = socket.socket(socket.AF_UNIX)
            self.socket.connect(address)
        self.input, self.prepared, self.names = self.socket.makefile("rb"), {}, itertools.count()
        self.send(b"", struct.pack("!i", 3 << 16), "user", user, "database", database, "")
        self.await_readiness()
        self.socket.settimeout(None)

    def close(self): self.input.close(), self.socket.close()

    def send(self, kind, *parts):
        body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
        self.socket.sendall(kind + struct.pack("!i", len(body) + 4) + body)

    def receive(self, last):
        """The messages up to one of the kinds in `last`."""
        messages = []
        while not messages or messages[-1][0] not in last:
            head = self.input.read(5)
            length = int.from_bytes(head[1:]) - 4
            if len(head) < 5 or len(body := self.input.read(length)) < length: raise ConnectionError("the node hung up")
            if head[:1] == b"E":
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
                raise Refused(fields[b"C"], fields[b"M"])
            messages.append((head[:1], body))
        return messages

    def query(self, text): self.send(b"Q", text), self.await_readiness()

    def sync(self):
        """Ends the pipeline, and so commits it."""
        self.send(b"S"), self.await_readiness()

    def await_readiness(self):
        self.is_readiness_due = True
        self.receive(b"Z")
        self.is_readiness_due = False

    def recover(self):
        """After an error a node skips all up to the next Sync, unless that is what failed."""
        self.await_readiness() if self.is_readiness_due else self.sync()

    def prepare(self, text):
        """(Its name, the types of its columns.)"""
        if text not in self.prepared:
            if len(self.prepared) == PREPARED_MAX: self.forget(next(iter(self.prepared)))
            name = f"statement {next(self.names)}"
            self.send(b"P", name, text, bytes(2)), self.send(b"D", b"S", name), self.send(b"H")
            description = self.receive(b"Tn")[-1][1]
            self.prepared[text] = name, [int.from_bytes(oid) for oid in re.findall(rb"[^\0]*\0.{6}(.{4}).{8}", description[2:], re.S)]
        return self.prepared[text]

    def forget(self, text):
        if text in self.prepared: self.send(b"C", b"S", self.prepared.pop(text)[0])

    def execute(self, text, values, portion=0, between=lambda: None):
        """Yields the rows, as text. They are fetched `portion` at a time, and integers come in binary, as they were described."""
        name, types = self.prepare(text)
        bound = [struct.pack("!i", len(value)) + value.encode() for value in values]
        formats = struct.pack(f"!h{len(types)}h", len(types), *(oid in INTEGER_BYTES for oid in types))
        self.send(b"B", "", name, struct.pack("!hh", 0, len(values)), *bound, formats)
        while True:
            self.send(b"E", "", struct.pack("!i", portion)), self.send(b"H")
            messages = self.receive(b"CIs")
            yield from (decode(body, types) for kind, body in messages if kind == b"D")
            if messages[-1][0] != b"s": return
            between()


def decode(body, types):
    cells, at = [], 2
    if int.from_bytes(body[:2]) != len(types): return ["not the columns that were described"]
    for oid in types:
        (length,), at = struct.unpack_from("!i", body, at), at + 4
        value, at = body[at:at + length], at + max(length, 0)
        if length < 0: cells.append(None)
        elif oid not in INTEGER_BYTES: cells.append(value.decode(errors="replace"))
        else: cells.append(str(int.from_bytes(value, signed=True)) if length == INTEGER_BYTES[oid] else "not the type that was described")
    return cells

"""How a client gets in: the CA that it trusts, and for each request the one token that should open it."""
import re
import ssl
from pathlib import Path

DUTIES = ("ingest", "read", "plan", "admin")
COMMAND_DUTIES = {"ingest": "ingest", "plan": "plan", "verify": "plan", "backup": "plan"}


def duty_of(method: str, path: str) -> str:
    if re.search(r"^/v1/admin/|/retract|/erasures/|/expiries/", path) or method == "DELETE" and path.startswith("/v1/plans"):
        return "admin"
    return "ingest" if "/batches" in path or "/loads/" in path else "plan"


class Access:
    """From a directory such as `depot up --secure` makes: a token for each duty, and `ca.crt` if there is TLS."""

    def __init__(self, folder: Path | None = None) -> None:
        self.folder = folder
        self.tokens = {duty: (folder / f"{duty}-token").read_text().strip() for duty in DUTIES} if folder else {}
        self.ca = folder / "ca.crt" if folder and (folder / "ca.crt").exists() else None
        self.context = self.new_context() if self.ca else None

    def new_context(self, identity: Path | None = None) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.ca)
        if identity:
            context.load_cert_chain(identity / "node.crt", identity / "node.key")
        return context

    def headers(self, method: str, path: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[duty_of(method, path)]}"} if self.tokens else {}

    def options(self, command: str) -> list[str]:
        token = [f"--token-file={self.folder}/{COMMAND_DUTIES.get(command, 'admin')}-token"] if self.tokens else []
        return token + ([f"--ca-file={self.ca}"] if self.ca else [])

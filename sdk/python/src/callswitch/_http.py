"""HTTP/1.1 on asyncio's streams, for which the standard library has no client."""

import asyncio
import io
import ssl
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from http.client import HTTPException, parse_headers
from time import monotonic
from typing import Any, cast
from urllib.parse import urlsplit

from callswitch._errors import CallswitchError, convert_problem
from callswitch._json import parse_json
from callswitch.types import Outcome, Problem

_READ_BYTES = 64 * 1024
_MAX_IDLE_CONNECTION_COUNT = 256
# Below the idle timeouts of nodes and proxies, whose close would give a request an unknown outcome.
_MAX_IDLE_SECONDS = 4


class Response:
    def __init__(self, reader: asyncio.StreamReader, head: bytes) -> None:
        status_line, _, header_lines = head.partition(b"\r\n")
        headers = parse_headers(io.BytesIO(header_lines))
        self.status = int(status_line.partition(b" ")[2][:3])
        self.media_type = headers.get_content_type()
        self._reader = reader
        self._chunked = headers.get("transfer-encoding", "").lower() == "chunked"
        self._ends_at_close = not self._chunked and "content-length" not in headers
        self._keeps_alive = not self._ends_at_close and headers.get("connection", "").lower() != "close"
        self._remaining_bytes = 0 if self._chunked else int(headers.get("content-length", 0))

    @property
    def leaves_connection_reusable(self) -> bool:
        return self._keeps_alive and not self._chunked and self._remaining_bytes == 0

    async def read_bytes(self) -> bytes:
        """Returns the next part of the body, which is empty at its end."""
        if self._ends_at_close:
            return await self._reader.read(_READ_BYTES)
        if self._chunked and self._remaining_bytes == 0:
            await self._read_chunk_size()
        if self._remaining_bytes == 0:
            return b""
        content = await self._reader.read(min(self._remaining_bytes, _READ_BYTES))
        if not content:
            raise EOFError(f"The response lacks its last {self._remaining_bytes} bytes")
        self._remaining_bytes -= len(content)
        return content

    async def read_json(self) -> Any:
        parts = []
        while part := await self.read_bytes():
            parts.append(part)
        return parse_json(b"".join(parts).decode())

    async def _read_chunk_size(self) -> None:
        line = await self._reader.readuntil(b"\r\n")
        if line == b"\r\n":  # The end of the previous chunk
            line = await self._reader.readuntil(b"\r\n")
        self._remaining_bytes = int(line.partition(b";")[0], 16)
        if self._remaining_bytes == 0:
            while await self._reader.readuntil(b"\r\n") != b"\r\n":
                pass
            self._chunked = False


class Attempt:
    """One request to the node at `url`."""

    def __init__(self, url: str) -> None:
        self.url = url
        self.is_sent = False

    def create_failure(self, cause: str) -> CallswitchError:
        """Only a failure to connect proves that the attempt had no effect."""
        message = f"The request to {self.url} failed: {cause}"
        if self.is_sent:
            return CallswitchError("outcome_unknown", "unknown", message)
        return CallswitchError("unavailable", "refused", message)


class ConnectionPool:
    """Sends one request at a time on each connection, and follows no redirect."""

    def __init__(self, token: str, ssl_context: ssl.SSLContext | None, tenant: str | None = None) -> None:
        self._token = token
        self._tenant_headers = {} if tenant is None else {"callswitch-tenant": tenant}
        self._ssl_context = ssl_context
        self._idle_by_url: dict[str, list[tuple[asyncio.StreamReader, asyncio.StreamWriter, float]]] = {}

    @asynccontextmanager
    async def open_response(
        self, attempt: Attempt, method: str, path: str, media_type: str, headers: Mapping[str, str], body: bytes = b""
    ) -> AsyncIterator[Response]:
        """Yields a successful response of `media_type`. Any other one, or a failed read, raises a CallswitchError."""
        parts = urlsplit(attempt.url)
        fields = {
            "host": parts.netloc,
            "authorization": f"Bearer {self._token}",
            "content-length": len(body),
            **self._tenant_headers,
            **headers,
        }
        lines = [f"{method} {parts.path}{path} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())]
        response = writer = None
        try:
            reader, writer = await self._acquire_connection(attempt.url)
            attempt.is_sent = True
            writer.write("\r\n".join([*lines, "", ""]).encode() + body)
            response = Response(reader, await reader.readuntil(b"\r\n\r\n"))
            if response.status != 200 or response.media_type != media_type:
                raise await _read_error(attempt.url, response)
            yield response
        except (OSError, EOFError, ValueError, HTTPException, asyncio.LimitOverrunError) as cause:
            raise attempt.create_failure(repr(cause)) from cause
        finally:
            idle = self._idle_by_url.setdefault(attempt.url, [])
            if writer and response and response.leaves_connection_reusable and len(idle) < _MAX_IDLE_CONNECTION_COUNT:
                idle.append((reader, writer, monotonic()))
            elif writer:
                writer.transport.abort()

    def close(self) -> None:
        for idle in self._idle_by_url.values():
            while idle:
                idle.pop()[1].transport.abort()

    async def _acquire_connection(self, url: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        idle = self._idle_by_url.get(url)
        while idle:
            reader, writer, release_time = idle.pop()
            if monotonic() - release_time < _MAX_IDLE_SECONDS and not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        parts = urlsplit(url)
        if parts.scheme == "http":
            return await asyncio.open_connection(parts.hostname, parts.port or 80)
        self._ssl_context = self._ssl_context or ssl.create_default_context()
        return await asyncio.open_connection(parts.hostname, parts.port or 443, ssl=self._ssl_context)


async def _read_error(url: str, response: Response) -> CallswitchError:
    """A body with no `outcome` is a proxy's, even if it is a problem document."""
    body = await response.read_json() if response.media_type == "application/problem+json" else None
    if isinstance(body, dict) and "outcome" in body:
        return convert_problem(cast(Problem, body))
    message = f"{url} returned the unexpected status {response.status} or content type {response.media_type}"
    outcome: Outcome = "refused" if 300 <= response.status < 500 else "unknown"
    return CallswitchError("invalid_response", outcome, message, response.status)

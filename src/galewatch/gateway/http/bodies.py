"""Request bodies in and large answers out, each within a size, a deadline and its share of memory."""

import asyncio
import contextlib
import mmap
import zlib
from collections.abc import Callable

import cramjam
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gateway.http.connections import reading_body
from galewatch.gateway.http.garbage import Garbage
from galewatch.gateway.http.transfers import STEP_BYTES, Room, Transfers

UPLOADS = web.AppKey("uploads", Transfers)
DOWNLOADS = web.AppKey("downloads", Transfers)
GARBAGE = web.AppKey("garbage", Garbage)
WHOLE = web.RequestKey("whole", bytes)
"""The body, if it had all arrived before its route was called."""

UPLOAD_ROOM_BYTES = 64 << 20
DOWNLOAD_ROOM_BYTES = 128 << 20
COMPRESSED_ROOM_BYTES = 64 << 20
"""For bodies that wait for a thread to decompress them."""
UPLOAD_PATIENCE_S = 60.0
"""For a whole body."""
DOWNLOAD_PATIENCE_S = 30.0
"""For each step of an answer."""
INFLATE_IN_LINE_BYTES_MAX = 256 << 10
KEPT_ROOM_BYTES = 1 << 20

_SNAPPY_STREAM = b"\xff\x06\x00\x00sNaPpY"
"""How snappy's framed format begins. No valid block does."""


def _zlib_into(body: bytes, plain: mmap.mmap) -> int:
    """The format has one stream. cramjam would ignore whatever follows it."""
    stream = zlib.decompressobj()
    inflated = stream.decompress(body, len(plain) + 1)
    if len(inflated) > len(plain):
        raise _too_large(len(plain))
    if stream.unused_data or not stream.eof:
        raise zlib.error("more follows the end of its stream" if stream.eof else "it lacks its end")
    plain[: len(inflated)] = inflated
    return len(inflated)


_CODECS: dict[str, Callable[[bytes, mmap.mmap], int]] = {
    "gzip": cramjam.gzip.decompress_into,
    "x-gzip": cramjam.gzip.decompress_into,
    "deflate": _zlib_into,
    "zlib": _zlib_into,
    "lz4": cramjam.lz4.decompress_into,
    "zstd": cramjam.zstd.decompress_into,
    "snappy": cramjam.snappy.decompress_raw_into,
    "x-snappy-framed": cramjam.snappy.decompress_into,
}
_OUT_OF_ROOM = "failed to write whole buffer", "is smaller than required"
"""cramjam has one exception for everything, so only its words tell a body that is too large."""
_threads = asyncio.Semaphore(2)
_compressed = Room(COMPRESSED_ROOM_BYTES, "compressed bodies")
_kept_room = mmap.mmap(-1, KEPT_ROOM_BYTES)
"""For the event loop's thread only. Fresh pages for each body cost more than decompressing it does."""


def encoding_of(request: web.Request) -> str:
    return request.headers.get("Content-Encoding", "").strip().lower() or "identity"


def media_type_of(request: web.Request) -> str:
    """Without its parameters, which no route needs. The server's own parser fails on some broken ones."""
    return request.headers.get("Content-Type", "").partition(";")[0].strip().lower()


async def read_body(request: web.Request, limit: int) -> bytes:
    """The whole body, decompressed. The limit holds both before and after."""
    encoding = encoding_of(request)
    if encoding != "identity" and encoding not in _CODECS:
        raise web.HTTPUnsupportedMediaType(
            text=f"Content-Encoding {encoding!r}: send gzip, deflate, zstd, lz4 or snappy"
        )
    if (request.content_length or 0) > limit:
        raise _too_large(limit)
    try:
        body = request[WHOLE] if WHOLE in request else await _receive(request, limit)
    except TimeoutError:
        raise web.HTTPRequestTimeout(text=f"the body did not arrive within {UPLOAD_PATIENCE_S:g} s") from None
    except (HttpProcessingError, web.RequestPayloadError, ConnectionError) as error:
        raise InvalidInput(f"the body cannot be read: {error}") from None
    if encoding == "identity":
        return body
    if len(body) <= INFLATE_IN_LINE_BYTES_MAX:
        body = _inflate_in_line(body, encoding, limit)
    else:
        with _compressed.hold(len(body)):
            async with _threads:
                body = await asyncio.to_thread(inflate, body, encoding, limit)
    request.app[GARBAGE].note(len(body))
    return body


async def _receive(request: web.Request, limit: int) -> bytes:
    stream, uploads, size = request.content, request.app[UPLOADS], 0
    reading_body(request)
    if stream.is_eof() and stream.total_bytes <= limit:
        return stream.read_nowait()  # A small body comes with its headers, and needs no timer.
    chunks: list[bytes] = []
    deadline, is_cut_off = asyncio.timeout(UPLOAD_PATIENCE_S), False

    def cut_off() -> None:
        """The stream stays sound, because the server reads the rest of it after the answer."""
        nonlocal is_cut_off
        is_cut_off = True
        chunks.clear()
        if not deadline.expired():
            deadline.reschedule(0)

    try:
        async with deadline:
            with uploads.open(cut_off) as upload:
                while not is_cut_off and (chunk := await stream.readany()):
                    chunks.append(chunk)
                    if (size := size + len(chunk)) > limit:
                        raise _too_large(limit)
                    uploads.moved(upload, len(chunk))
                    uploads.hold(upload, size)
        if error := stream.exception():
            raise error
        if not is_cut_off:
            return b"".join(chunks)
    except TimeoutError:
        if not is_cut_off:
            raise
    finally:
        chunks.clear()  # A stream keeps its exception, and that keeps this frame.
    raise Unavailable("overloaded: too many bodies are arriving, or this one stalled")


def inflate(body: bytes, encoding: str, limit: int) -> bytes:
    """Every member or frame of the body. One that lacks its end is an error, and yields nothing."""
    with mmap.mmap(-1, limit) as plain:  # Only the pages that are written take memory.
        return _inflate_through(plain, body, encoding)


def _inflate_in_line(body: bytes, encoding: str, limit: int) -> bytes:
    if limit >= len(_kept_room):
        with contextlib.suppress(web.HTTPRequestEntityTooLarge):
            return _inflate_through(_kept_room, body, encoding)
    return inflate(body, encoding, limit)


def _inflate_through(plain: mmap.mmap, body: bytes, encoding: str) -> bytes:
    if encoding == "snappy" and body.startswith(_SNAPPY_STREAM):
        encoding = "x-snappy-framed"  # The OpenTelemetry Collector called it snappy before 0.131.
    try:
        return plain[: _CODECS[encoding](body, plain)]
    except (cramjam.DecompressionError, zlib.error) as error:
        if any(words in str(error) for words in _OUT_OF_ROOM):
            raise _too_large(len(plain)) from None
        raise InvalidInput(f"the body is not whole, valid {encoding}: {error}") from None


def _too_large(limit: int) -> web.HTTPError:
    return web.HTTPRequestEntityTooLarge(
        limit, limit + 1, text=f"the body is larger than the limit of {limit} bytes"
    )


@web.middleware
async def bounded_answers(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Sends a large answer a step at a time. Left to itself, the server would keep two copies for ever."""
    whole = await handler(request)
    body = whole.body if isinstance(whole, web.Response) and request.method != "HEAD" else None
    if not isinstance(body, bytes | bytearray) or len(body) <= STEP_BYTES:
        return whole
    response, downloads = (
        web.StreamResponse(status=whole.status, headers=whole.headers),
        request.app[DOWNLOADS],
    )
    response.content_length = len(body)

    def cut_off() -> None:
        if response.prepared and request.transport:
            request.transport.abort()

    with downloads.open(cut_off) as download:
        if not downloads.hold(download, len(body)):
            raise Unavailable("overloaded: too many large answers are being read")
        try:
            await response.prepare(request)
            for start in range(0, len(body), STEP_BYTES):
                async with asyncio.timeout(DOWNLOAD_PATIENCE_S):
                    await response.write(body[start : start + STEP_BYTES])
                downloads.moved(download, STEP_BYTES)
        except (TimeoutError, ConnectionError):
            cut_off()
    return response

"""An HTTP server's connection that never repeats a malformed request, which may hold a secret."""

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.http_exceptions import BadStatusLine, InvalidURLError, LineTooLong


class RequestHandler(web.RequestHandler):
    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        return super().handle_error(request, status, exc, _fault(exc) or message)

    def log_exception(self, *args: object, exc_info: BaseException | None = None, **_: object) -> None:
        if fault := _fault(exc_info):
            self.logger.warning("a request was refused: %s", fault)
        else:
            super().log_exception(*args, exc_info=exc_info or True)


def _fault(error: BaseException | None) -> str | None:
    """In place of the parser's own words, which quote the line."""
    if isinstance(error, LineTooLong):
        return "the URL or a header is too long"
    if isinstance(error, BadStatusLine | InvalidURLError):
        return "the request's first line is not valid HTTP"
    if isinstance(error, HttpProcessingError | web.RequestPayloadError):
        return "the request is not valid HTTP. Look for a stray line end in a header, as after a token"
    return None

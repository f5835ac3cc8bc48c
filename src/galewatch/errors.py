"""Errors, sorted by what the caller must do next."""

MAY_BE_FORGOTTEN = "it may have been forgotten"
"""In the message of a `gap` that does not show the batch to be new."""
NOT_FOUND = "not_found"
"""The code of a `Refusal` that HTTP gives as 404."""
FORBIDDEN = "forbidden"
"""Likewise for 403."""


class InvalidInput(Exception):
    """The input is wrong, and will be wrong again. The message names the place and the cause."""


class Unavailable(Exception):
    """No quorum, not caught up, or overloaded. The outcome is unknown: send the same request again."""


class Expired(Unavailable):
    """Those entries of the log were deleted under `retention_s`, so asking again is of no use.

    A reader that can do without entries that are out of reach need not tell the two apart.
    """


class Malformed(Exception):
    """Bytes from a peer or a disk do not decode. That connection or file is abandoned, nothing more."""


class Refusal(InvalidInput):
    """An order that is well formed, and that every gate refuses alike for what came before it."""

    def __init__(self, code: str, message: str, prefix: int | None = None) -> None:
        """`prefix` is the one with which the order would lift what is in force now."""
        super().__init__(message)
        self.code, self.prefix = code, prefix

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.code, str(self), self.prefix)

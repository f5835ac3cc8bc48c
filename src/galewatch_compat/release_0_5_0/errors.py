"""Errors, sorted by what the caller must do next."""


class InvalidInput(Exception):
    """The input is wrong, and will be wrong again. The message names the place and the cause."""


class Unavailable(Exception):
    """No quorum, not caught up, or overloaded. The outcome is unknown: send the same request again."""


class Malformed(Exception):
    """Bytes from a peer or a disk do not decode. That connection or file is abandoned, nothing more."""


class Refusal(InvalidInput):
    """An order that is well formed, and that every gate refuses alike for what came before it."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code

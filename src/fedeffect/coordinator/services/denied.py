"""The error for a call that is refused."""


class Denied(Exception):
    """`status` is the HTTP status; the message is for the caller to read."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status

"""What a request raises."""

from typing import Any, Optional

TRANSIENT_STATUSES = {408, 429, 500, 502, 503, 504}


class DepotError(Exception):
    """A refusal, or no answer in time.

    `status` is the HTTP status, or None if no node answered. `problem` is the body of the refusal,
    which may have the `missing` partitions or the bad `row`.
    """

    def __init__(
        self, message: str, status: Optional[int] = None, problem: Optional[dict[str, Any]] = None
    ) -> None:
        super().__init__(message)
        self.status = status
        self.problem = problem or {}

    @property
    def is_transient(self) -> bool:
        # A problem with a state is a request's final refusal, which a retry would only repeat.
        return self.status is None or (
            self.status in TRANSIENT_STATUSES and "state" not in self.problem
        )


class NoReply(DepotError):
    """`dead` says that nothing listens at the address, as opposed to something slow."""

    def __init__(self, message: str, dead: bool = False) -> None:
        super().__init__(message)
        self.dead = dead

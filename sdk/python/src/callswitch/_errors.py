from typing import Literal

from callswitch.types import ErrorCode, Outcome, Problem

Code = ErrorCode | Literal["aborted", "handler_timeout", "invalid_response"]

_TRANSIENT_STATUSES = (0, 408, 429, 503)


class CallswitchError(Exception):
    """A failed request or stream. `outcome` says whether the request may have taken effect.

    The code `invalid_response` means that something other than a node has answered, such as a proxy.
    """

    def __init__(self, code: Code, outcome: Outcome, message: str, status: int = 0) -> None:
        super().__init__(message)
        self.code: Code = code
        self.outcome: Outcome = outcome
        self.status = status
        """The HTTP status, or 0 if there was no response."""
        self.successors: list[str] = []
        """For `call_superseded`, the calls that replaced the addressed one."""
        self.retry_after = 0.0
        """The seconds that an overloaded cluster asks its clients to wait."""
        self.offset_lost = False
        """For `cursor_expired`, whether the cause is a restore, a recovery or an offset of another cluster."""
        self.request_id: str | None = None
        """The id of a failed command. After the outcome `unknown`, send the command again with this id."""

    @property
    def retryable(self) -> bool:
        """Whether the same request may succeed later or on another node."""
        return self.outcome == "unknown" or (self.outcome == "refused" and self.status in _TRANSIENT_STATUSES)


def convert_problem(problem: Problem) -> CallswitchError:
    error = CallswitchError(problem["code"], problem["outcome"], problem["detail"], problem["status"])
    error.successors = problem.get("successors", [])
    error.retry_after = problem.get("retry_after_ms", 0) / 1000
    error.offset_lost = problem.get("offset_lost", False)
    return error

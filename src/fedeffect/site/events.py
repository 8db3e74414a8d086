"""What a site tells its own operator: JSON lines on standard error, and Prometheus metrics on loopback."""

import logging
import traceback
from pathlib import Path

from prometheus_client import CollectorRegistry, Counter, Gauge, ProcessCollector, start_http_server

from fedeffect.data.sources.source import NotRefreshed, TableError
from fedeffect.identity.addresses import HomeError

_log = logging.getLogger(__name__)
_WARNINGS = (
    "trouble",
    "retrying",
    "fault",
    "damaged",
    "record_lost",
    "policy_restored",
    "not_sealing",
    "waits_to_seal",
)


class Events:
    def __init__(self) -> None:
        self._registry = registry = CollectorRegistry()
        self._count = Counter("fedeffect_site_events", "Lines logged.", ["event"], registry=registry)
        self.sent_bytes = Counter(
            "fedeffect_site_sent_bytes", "Bytes delivered.", ["kind"], registry=registry
        )
        self.busy_seconds = Counter("fedeffect_site_busy_seconds", "Time computing.", registry=registry)
        self.tasks = Gauge("fedeffect_site_tasks", "Tasks in hand.", ["state"], registry=registry)
        self.last_contact = Gauge(
            "fedeffect_site_last_contact_seconds", "Unix time of the last answered poll.", registry=registry
        )

    def serve_metrics(self, port: int) -> None:
        ProcessCollector(registry=self._registry)
        try:
            start_http_server(port, "127.0.0.1", self._registry)
        except OSError as error:
            raise HomeError(f"cannot listen on `metrics_port` {port}: {error.strerror}") from error

    def log(self, event: str, **fields: object) -> None:
        self._count.labels(event).inc()
        _log.log(logging.WARNING if event in _WARNINGS else logging.INFO, event, extra=fields)


def cause(error: Exception) -> str:
    """The text of an expected error. A reader's complaint about a table may quote a row, so is left out."""
    if isinstance(error, TableError) and not isinstance(error, NotRefreshed):
        return "the table cannot be read; `fedeffect site check` says why"
    return str(error)


def fault(error: BaseException) -> dict[str, object]:
    """An unexpected exception's type and place. Its message may quote a patient's value, so is left out."""
    frames = [*traceback.extract_tb(error.__traceback__), *getattr(error, "frames_elsewhere", ())]
    return {
        "error": type(error).__name__,
        "at": [f"{Path(frame.filename).name}:{frame.lineno} {frame.name}" for frame in frames],
    }

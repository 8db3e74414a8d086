"""A study as a reader sees it: the answer to `api.SHOW`, with types."""

from dataclasses import dataclass, field
from functools import cached_property
from typing import TYPE_CHECKING

import msgspec

from fedeffect.wire.api import State, Status, Wire

if TYPE_CHECKING:
    from fedeffect.estimation.estimate.types import Estimate


class NotPublished(ValueError):
    """An estimate was asked of a study that has none."""


class Publication(Wire, frozen=True):
    """What the network says of an estimate. None of it is under the digest."""

    version: int
    digest: str
    replicas: int
    extract_dates: dict[str, str | None] = msgspec.field(default_factory=dict)


@dataclass(frozen=True)
class Shown:
    """Each part is decoded on first use: at 1,000 sites the estimate holds a million transfer weights."""

    json: bytes = field(repr=False)

    @cached_property
    def status(self) -> Status:
        return msgspec.json.decode(self.json, type=Status)

    @property
    def id(self) -> str:
        return self.status.study

    @property
    def state(self) -> State:
        return self.status.state

    @property
    def has_estimate(self) -> bool:
        return self.state == "published" and not self.status.dry_run

    @cached_property
    def publication(self) -> Publication:
        self._require_estimate()
        return msgspec.json.decode(self.json, type=Publication)

    @cached_property
    def estimate(self) -> "Estimate":
        # Here, so that passing an answer on as JSON does not load NumPy.
        from fedeffect.estimation.estimate.types import Estimate

        self._require_estimate()
        return Estimate.decode(self.json)

    def _require_estimate(self) -> None:
        if not self.has_estimate:
            state = "a dry run" if self.status.dry_run else self.state
            cause = f" {self.status.reason}" if self.status.reason else ""
            raise NotPublished(f"Study {self.id} has no estimate: it is {state}.{cause}")

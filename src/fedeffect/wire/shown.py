"""A study as a reader sees it: the answer to `api.SHOW`, with types."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import msgspec

from fedeffect.dictionary.guesses import ListedGuess
from fedeffect.study.model import Terms
from fedeffect.support.caching import cached_property
from fedeffect.wire.api import State, Wire
from fedeffect.wire.study_api import Status

if TYPE_CHECKING:
    from fedeffect.combining.estimate.types import Estimate, Totals

_FACTORED = b'"transfer":{"factors":'  # no text can hold this, since its quotes would be escaped


class NotPublished(ValueError):
    """An estimate was asked of a study that has none."""


class Publication(Wire, frozen=True):
    """What a coordinator adds to an estimate when it publishes it. The digest covers none of this."""

    version: int
    digest: str
    replicas: int
    extract_dates: dict[str, str | None] = msgspec.field(default_factory=dict)
    terms: Terms = msgspec.field(default_factory=Terms)
    guesses: tuple[ListedGuess, ...] = ()


@dataclass(frozen=True)
class Shown:
    """A study's JSON. Each part is decoded on first use: at 1,000 sites an estimate is megabytes long."""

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
        from fedeffect.combining.estimate.types import Estimate

        self._require_estimate()
        return Estimate.decode(self.json)

    @cached_property
    def totals(self) -> "Totals | None":
        """A finished dry run's totals. One stored by release 0.2.0 or earlier has none."""
        if self.status.totals is None:
            return None
        from fedeffect.combining.estimate.types import Totals

        return msgspec.convert(self.status.totals, Totals)

    def in_full(self) -> Iterator[bytes]:
        """The JSON in pieces, with `transfer.weights` written out if the estimate holds their factors."""
        head, key, rest = self.json.partition(_FACTORED)
        if key:
            yield head + b'"transfer":{"weights":'
            for number, block in enumerate(self.estimate.transfer.blocks()):
                yield (b"," if number else b"[") + msgspec.json.encode(block.tolist())[1:-1]
        yield b'],"factors":' + rest if key else head

    def _require_estimate(self) -> None:
        if not self.has_estimate:
            state = "a dry run" if self.status.dry_run else self.state
            cause = f" {self.status.reason}" if self.status.reason else ""
            raise NotPublished(f"Study {self.id} has no estimate: it is {state}.{cause}")

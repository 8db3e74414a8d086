"""Makes a site's decoys count for more or less in its Score sums. `disclosure/decoys.py` says why."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any, cast

import numpy as np

from fedeffect.disclosure.decisions import always_enough
from fedeffect.disclosure.decoys import PARTS, Decoys
from fedeffect.disclosure.draft import Draft
from fedeffect.disclosure.noise import Noise
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.sealed import score_layout
from fedeffect.messages.sums import Layout, Vector
from fedeffect.study.conditions import Mask
from fedeffect.study.omop.events import CohortTable, Events


def with_decoys(
    score: Callable[[CohortTable], Draft], request: Message, site: str, table: CohortTable, limits: Limits
) -> Draft:
    """What the decoys of either sign add to the sums is found by leaving them out."""
    asked, draft = PooledScore.read(request), score(table)
    decoys = None if Noise(limits).is_off else Decoys.of(asked.question, table)
    if decoys is None:
        return draft
    signs = decoys.signs(site, table.keys(0, table.rows))
    without = (_Without(table, asked.question.outcome, signs == sign) for sign in (1, -1))
    drafts = [draft, *(score(cast(CohortTable, each)) for each in without)]
    arrays, floor = {**draft.summary.arrays}, always_enough(limits)
    own, *others = (asked.own_plan(each.summary) for each in drafts)
    if own and others == [own, own]:  # trimming can make them differ
        arrays["own"] = _moved(score_layout(own), [each.summary.arrays["own"] for each in drafts], floor)
    sums = _moved(asked.layout, [cast(Vector, each.sums) for each in drafts], 0 if limits.seals else floor)
    return replace(draft, summary=Message({}, arrays), sums=sums)


def _moved(layout: Layout, vectors: list[Vector], floor: int) -> Vector:
    """A count under `floor` stays exact, since the site itself must tell whether it is enough."""
    exact, low, high = vectors
    moved: Vector = exact + np.rint((high - low) / PARTS).astype(np.int64)
    few = np.flatnonzero(layout.patients(np.minimum(exact, moved)) < floor)
    moved[few] = exact[few]
    return moved


class _Without:
    """The table, as if some more of its rows had had an outcome before."""

    def __init__(self, table: CohortTable, outcome: str, rows: Mask) -> None:
        self._table, self._outcome, self._rows = table, outcome, rows

    def events(self, outcome: str, start: int, stop: int) -> Events | None:
        events = self._table.events(outcome, start, stop)
        if events is None or outcome != self._outcome:
            return events
        return events._replace(excluded=np.union1d(events.excluded, np.flatnonzero(self._rows[start:stop])))

    def __getattr__(self, name: str) -> Any:
        return getattr(self._table, name)

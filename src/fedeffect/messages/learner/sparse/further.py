"""The sparse models that a study needs beyond those of its main outcome's treatment and censoring.

Each outcome has its own patients and its own loss, and one coefficient for a flag cannot serve them all.
journal/outcomes-apart.md has the trials.
"""

import math
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from fedeffect.study.model import Question
from fedeffect.study.omop.measures import measures_behind
from fedeffect.study.other_outcomes import every_outcome, for_every_outcome

Kind = Literal["prior", "later", "lost", "untested"]
"""
prior      the treatment of those who had the main outcome by day 0, and so count only for the others
later      censoring once a patient is not at risk of the main outcome
lost       the end of follow-up, in a study of counts
untested   the lack of a value
"""

_MOST_UNTESTED = 6  # pairs of models. The last serves all the values that are left
_OF_SHARING = 2.0  # so that all the sharing models together tell a quarter as much as one


class FurtherTarget(Struct, frozen=True):
    kind: Kind
    arm: Literal[0, 1] | None = None
    """The only one that it is fitted in."""
    measures: tuple[str, ...] = ()
    """For "untested"."""


def further_targets(question: Question) -> tuple[FurtherTarget, ...]:
    """The main outcome's come first."""
    if for_every_outcome(question) != question:
        return FurtherTarget("prior"), FurtherTarget("later", 0), FurtherTarget("later", 1)
    if not question.measures:
        return ()
    read = dict.fromkeys(
        name
        for text, kind, _ in every_outcome(question)
        for name in measures_behind(question, text, is_number=kind == "continuous")
    )
    values = [name for name in read if question.measures[name].take == "latest"]
    pooled = tuple(values[_MOST_UNTESTED - 1 :])

    def label(name: str) -> tuple[Kind, tuple[str, ...]]:
        if name not in values:
            return "lost", ()
        return "untested", pooled if name in pooled else (name,)

    labels = dict.fromkeys(map(label, read))
    return tuple(FurtherTarget(kind, arm, names) for kind, names in labels for arm in (0, 1))


def noise_multiples(targets: Sequence[FurtherTarget]) -> list[float]:
    """A patient is in all of her arm's models, so those after the first share one allowance of privacy."""
    arms = [each.arm for each in targets]
    return [
        1.0 if arms.index(arm) == at else _OF_SHARING * math.sqrt(arms.count(arm) - 1)
        for at, arm in enumerate(arms)
    ]

"""Secondary outcomes of a survival study that take the main outcome's time, since they name none.

One column of times can serve events of which either is a kind of the other, or which exclude each other, as
causes of death do. It cannot serve two events that patients have both together and apart.
"""

from collections.abc import Iterator

import numpy as np

from ...combining.totals.network import Network
from ...study.grammar import parse_condition
from ...study.other_outcomes import untimed
from ...study.spelling import some_of

_SURE = 3.0  # standard deviations of the noise
_STRAY = 0.01  # of the rarer event's patients, who may be slips in the records
_MOST_NAMED = 8


def mistimed(network: Network) -> list[str]:
    """Those that the counts show to need a time of their own."""
    part = network.everyone.totals.part("concurrent")
    if part is None:
        return []
    main = part.values[0]
    both, alone = part.values[1:].reshape(-1, 2).T
    least = _SURE * np.sqrt(2 * part.variances[0]) + _STRAY * np.minimum(main, both + alone)
    are_separate = np.min([both, alone, main - both], axis=0) > least
    return [
        name
        for name, is_separate in zip(untimed(network.request.question), are_separate, strict=True)
        if is_separate
    ]


def timing_warnings(network: Network) -> Iterator[str]:
    question = network.request.question
    if question.follow_up is None:
        return
    time = question.follow_up.time
    if wrong := mistimed(network):
        yield (
            f"There is no estimate for {some_of(wrong, _MOST_NAMED)}. Patients have it both with the main "
            f"outcome and apart from it, so {time!r} cannot be the time of both. Name its own in "
            "`follow_up.times`."
        )
    endings = (question.outcome, question.follow_up.competing)
    timed = {column for text in endings if text for column in parse_condition(text).columns()}
    assumed = [
        name
        for name in untimed(question)
        if name not in wrong and timed.isdisjoint(parse_condition(name).columns())
    ]
    if assumed:
        yield (
            f"The figures for {some_of(assumed, _MOST_NAMED)} hold only if {time!r} is its time too. "
            "Name its column in `follow_up.times`, even if it is the same."
        )

"""What the account of an OMOP site's records tells of a patient, which sets the noise on its counts."""

from collections.abc import Iterator

from msgspec.structs import replace

from fedeffect.messages.protocol import Limits
from fedeffect.study.model import Question
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.design import outcomes_of
from fedeffect.study.omop.events import Provenance

ACCOUNT_COST = 0.02
"""Of mu squared, for a patient who is counted once in each of a group of concept sets."""
MOST_ACCOUNT_COST = 2 * ACCOUNT_COST


def for_database(limits: Limits, stated: Provenance, name: str | None) -> Limits:
    """The limits for a set's count in the whole database, whose noise is then the same in every design.

    A count that depends on the design keeps the cohort's key. If two such counts shared their noise, they
    could be compared exactly.
    """
    if name in stated.by_design or not stated.extract:
        return limits
    return replace(limits, secret=limits.lasting_secret + stated.extract)


def accounted_sets(question: Question) -> Iterator[tuple[str | None, int]]:
    """Each set, or None for all records, with the size of the group that shares one `ACCOUNT_COST`.

    A set's noise is drawn once for each size, however many studies name it.
    """
    further = {*outcomes_of(question)[1:]}
    for group in (further, {*(question.concepts or ()), None} - further - {*unused_sets(question)}):
        yield from ((each, len(group)) for each in group)

"""The grids of modifiers' cells in which a site measures the variation that the effect basis misses."""

from itertools import combinations

from ...messages.methods import OFF_BASIS
from ...messages.request import ScoreRequest

ROWS = 1 << 16
"""A site measures on its first rows, which are a random sample. So many are enough:
journal/profile-intervals.md."""
_MOST_SINGLES, _MOST_PAIRS = 6, 10  # grids of one modifier and of two: judgements, which bound the time


def grids(request: ScoreRequest) -> list[tuple[int, ...]]:
    """Each grid's covariates: a number alone, or any two. Modifiers that were listed first come first."""
    if not OFF_BASIS.applies(request.method):
        return []
    terms = [term for term in request.basis.terms if term.kind != "subgroup"]
    sources = list(dict.fromkeys(term.source for term in terms))
    pairs = sorted(combinations(range(len(sources)), 2), key=sum)[:_MOST_PAIRS]
    singles = [(term.source,) for term in terms if term.kind == "number"][:_MOST_SINGLES]
    return [*singles, *((sources[first], sources[second]) for first, second in pairs)]

"""The grids of modifiers' cells in which a site measures the variation that the effect basis misses."""

from itertools import combinations

from fedeffect.messages.request import ScoreRequest

ROWS = 1 << 16
"""A site measures on its first rows, which are a random sample. So many are enough:
journal/profile-intervals.md."""
_MOST_SINGLES, _MOST_PAIRS, _MOST_TRIPLES = 6, 10, 4
"""Grids of one modifier, of two and of three: judgements, which bound the time."""


def grids(request: ScoreRequest) -> list[tuple[int, ...]]:
    """Each grid's covariates: a number alone, or any two or three. Those listed first come first."""
    terms = [term for term in request.basis.terms if term.kind != "subgroup"]
    sources = list(dict.fromkeys(term.source for term in terms))
    singles = [(term.source,) for term in terms if term.kind == "number"][:_MOST_SINGLES]
    found = list[tuple[int, ...]](singles)
    for size, most in ((2, _MOST_PAIRS), (3, _MOST_TRIPLES)):
        chosen = sorted(combinations(range(len(sources)), size), key=sum)[:most]
        found += [tuple(sources[at] for at in places) for places in chosen]
    return found

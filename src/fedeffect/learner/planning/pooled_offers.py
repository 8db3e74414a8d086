"""The terms that a round of the pooled search offers to the sites, given the evidence so far.

A site may send few sums, so the offers come in order of promise, and each round goes on from the last. They
are the shapes of clinical judgement: a cut in one measurement, a count of such signs, a threshold on a
weighted sum, and products. Constants are judgements; journal/bugs/small-study-ward-rule.md has the gain.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain, combinations, islice, zip_longest

import numpy as np

from fedeffect.exact.features import FULL_SCALE, WEIGHT_UNIT, Shape
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.terms import (
    MOST_ATOMS,
    REACH,
    Atom,
    DesignColumns,
    Source,
    Term,
    column,
    opposite,
    product,
    rung,
    unit,
)
from fedeffect.support.caching import cached_property

STRIDE = 3 * CODE_UNIT // 8
"""Between the cuts on offer. A small site has too few patients between nearer ones to send both sums."""
_CUTS = tuple(STRIDE * at for at in (2, -2, 0, 4, -4, 1, -1, 3, -3, 5, -5))  # the likeliest first
_POINT = WEIGHT_UNIT // 4  # a sign's weight in a count, which then rises by FULL_SCALE for each
_MOST_SIGNS, _MOST_PARTNERS = 7, 8
HINT = 8.0  # the chi-square from which a term is built on, or offered again


@dataclass(frozen=True)
class Evidence:
    """Each term's latest z scores in the guiding models, and the main effects' coefficients in the first."""

    columns: DesignColumns
    z: Mapping[Term, Floats]
    slopes: Floats

    def worth(self, term: Term) -> float:
        return float(dot(self.z[term], self.z[term])) if term in self.z else 0.0

    def rising(self, atom: Atom) -> Atom:
        """The atom or its opposite: whichever goes with being treated."""
        first, last = self.z[atom,][[0, -1]]
        return atom if first + self._alike * last > 0 else opposite(atom)

    @cached_property
    def _alike(self) -> int:
        """1 if what makes treatment likelier mostly raises the outcome, and otherwise -1."""
        first, last = np.array([z for term, z in self.z.items() if len(term) == 1]).T[[0, -1]]
        return 1 if dot(first, last) >= 0 else -1


def screens(columns: DesignColumns) -> list[Term]:
    """The main effects, and a curve in each number, lest cuts be taken for one."""
    return [*linear_terms(columns), *((rung(column(index), 2),) for index in columns.curved)]


def first_offers(columns: DesignColumns) -> Iterator[Term]:
    return chain(screens(columns), _cuts(list(map(column, columns.curved))))


def _cuts(numbers: Sequence[Source]) -> Iterator[Term]:
    return ((_step(number, cut),) for cut in _CUTS for number in numbers)


def _cuts_of_curves(evidence: Evidence, kept: Sequence[Term]) -> Iterator[Term]:
    """A kept curve may stand for cuts in its number, for which the first round had no room."""
    curved = [term[0].source for term in kept if term == (rung(term[0].source, 2),)]
    return (term for term in _cuts(curved) if term not in evidence.z)


def ends_of_curves(columns: DesignColumns, terms: Sequence[Term]) -> Iterator[Term]:
    """A cut towards either end of each number in which the terms have a curve, and no cut that way.

    Beside a curve, a cut stands for so few of a small site's patients that its sums are withheld. So a site
    gets these to place on its own rows.
    """
    cuts = {(a.source, a.start > 0) for term in terms for a in term if len(term) == 1 and _is_step(a)}
    for index in range(columns.numbers):
        source = column(index)
        shapes = (term for term in terms if subject(columns, term) == {index})
        if any(term[0].source != source or not _is_step(term[0]) for term in shapes):
            ends = (cut for cut in (-CODE_UNIT, CODE_UNIT) if (source, cut > 0) not in cuts)
            yield from ((_step(source, cut),) for cut in ends)


def later_offers(
    evidence: Evidence, kept: Sequence[Term], proposed: Sequence[Term], room: int
) -> list[tuple[Term, Term | None]]:
    """Terms, each with the kept term that it would replace, if any. A kept term is its own rival."""
    columns, signs = evidence.columns, _signs(evidence, kept)
    offers: dict[Term, Term | None] = {term: term for term in kept}
    variants = ([(each, term) for each in _variants(columns, term, signs)] for term in kept)
    for variant, term in islice(filter(None, chain.from_iterable(zip_longest(*variants))), room // 2):
        offers.setdefault(variant, term)
    partners = _partners(evidence, signs)

    def is_fresh(term: Term) -> bool:
        if term in offers or is_main(columns, term) or (term in evidence.z and evidence.worth(term) <= HINT):
            return False
        return not any(is_near(columns, term, other) for other in kept)

    for kind, share in (
        (_cuts_of_curves(evidence, kept), 2),
        (_counts(signs), 4),
        (_along_risk(evidence), 8),
        (_pairs(signs), 8),
        (sorted((term for term in evidence.z if not is_main(columns, term)), key=evidence.worth)[::-1], 12),
        (iter(proposed), 8),
        (_grown(columns, kept, partners[:_MOST_PARTNERS]), 6),
        (_pairs(partners), 1),
        (first_offers(columns), 1),
    ):
        offers |= dict.fromkeys(islice(filter(is_fresh, kind), room // share))
    return list(offers.items())[:room]


def is_main(columns: DesignColumns, term: Term) -> bool:
    source = term[0].source
    return len(term) == len(source) == 1 and term[0] == columns.linear(source[0][0])


def subject(columns: DesignColumns, term: Term) -> set[int]:
    """The columns that a term reads."""
    return {columns.linear(index).source[0][0] for atom in term for index, _ in atom.source}


def _step(source: Source, cut: int) -> Atom:
    return Atom(source, Shape.RAMP, cut, 1)


def _is_step(atom: Atom) -> bool:
    return atom.shape == Shape.RAMP and abs(atom.width) == 1


def _signs(evidence: Evidence, kept: Sequence[Term]) -> list[Atom]:
    """Flags and cuts that go with being treated, the clearest first. A number has at most one each way."""
    columns = evidence.columns
    singles = [
        term
        for term in evidence.z
        if len(term) == len(term[0].source) == 1
        and (_is_step(term[0]) or columns.is_indicator(term[0].source))
        and evidence.worth(term) > HINT
    ]
    counted = [sign for term in kept for sign in _points(columns, term)]
    ranked = sorted(singles, key=lambda term: (term not in kept, -evidence.worth(term)))
    sure = [term for term in ranked if term in kept or is_main(columns, term)]
    best: dict[tuple[Source, bool], Atom] = {}
    for sign in [*counted, *(evidence.rising(atom) for (atom,) in sorted(sure, key=evidence.worth)[::-1])]:
        best.setdefault((sign.source, sign.width > 0), sign)
    for (atom,) in ranked:
        if (rung(atom.source, 2),) in kept or all(source != atom.source for source, _ in best):
            best.setdefault((atom.source, evidence.rising(atom).width > 0), evidence.rising(atom))
    return list(best.values())[:_MOST_SIGNS]


def _partners(evidence: Evidence, signs: Sequence[Atom]) -> list[Atom]:
    """Every column's line or indicator, and the signs, in order of the evidence for their columns."""
    columns, strongest = evidence.columns, np.zeros(evidence.columns.treatment)
    for term in evidence.z:
        for index in subject(columns, term) if len(term[0].source) == 1 else ():
            strongest[index] = max(strongest[index], evidence.worth(term))
    cuts = [sign for sign in signs if _is_step(sign)]
    atoms = [*(columns.linear(at) for at in range(columns.treatment) if at not in columns.tails), *cuts]
    return sorted(atoms, key=lambda atom: -strongest[atom.source[0][0]])


def _pairs(atoms: Sequence[Atom]) -> Iterator[Term]:
    for at, atom in enumerate(atoms):
        yield from (product(other, atom) for other in atoms[:at] if other.source != atom.source)


def _grown(columns: DesignColumns, kept: Sequence[Term], partners: Sequence[Atom]) -> Iterator[Term]:
    parents = [term for term in kept if len(term) < MOST_ATOMS and len(subject(columns, term)) > 1]
    for atom in partners:
        yield from (product(*t, atom) for t in parents if atom.source[0][0] not in subject(columns, t))


def _count(points: Mapping[Atom, int], least: int) -> list[Term]:
    """The rule that the signs' points come to `least` or more, if that can go either way."""
    if len(points) < 2 or not 0 < least <= sum(points.values()):
        return []
    source = tuple(sorted((unit(sign), _POINT * each) for sign, each in points.items()))
    return [(_step(source, FULL_SCALE * least - FULL_SCALE // 2),)]


def _points(columns: DesignColumns, term: Term) -> dict[Atom, int]:
    """The signs of a term that `_count` made, or else none."""
    source = term[0].source
    is_count = len(term) == 1 and _is_step(term[0]) and min(source)[0] > columns.treatment
    return {columns.linear(index): max(weight // _POINT, 1) for index, weight in source} if is_count else {}


def is_near(columns: DesignColumns, term: Term, other: Term) -> bool:
    """Whether two terms differ only in cuts that are within a stride of each other."""
    (form, cuts), (other_form, other_cuts) = _outline(columns, term), _outline(columns, other)
    return form == other_form and all(abs(a - b) <= STRIDE for a, b in zip(cuts, other_cuts, strict=True))


@lru_cache(maxsize=4096)
def _outline(columns: DesignColumns, term: Term) -> tuple[object, list[int]]:
    points = _points(columns, term)
    atoms = sorted(points or term, key=lambda atom: (atom.source, atom.width, atom.start))
    form = [(atom._replace(start=0) if _is_step(atom) else atom, points.get(atom)) for atom in atoms]
    return (form, points and _least(term)), [atom.start for atom in atoms]


def _counts(signs: Sequence[Atom]) -> Iterator[Term]:
    for least in (2, 1, 3, 4):
        for size in range(3, len(signs) + 1):
            yield from _count(dict.fromkeys(signs[:size], 1), least)
    for three in combinations(signs[:5], 3):
        yield from (*_count(dict.fromkeys(three, 1), 2), product(*three))


def _along_risk(evidence: Evidence) -> Iterator[Term]:
    """Cuts and hinges along the numbers' main effects: the strongest two, and all that are clear."""
    columns = evidence.columns
    worth = np.array([evidence.worth((columns.linear(index),)) for index in range(columns.numbers)])
    clear = np.argsort(-worth, kind="stable")[: np.count_nonzero(worth > HINT)][:_MOST_SIGNS]
    sources = []
    for some in (np.sort(clear[:2]), np.sort(clear)) if len(clear) > 1 else ():
        slopes = evidence.slopes[some]
        weights = np.rint(WEIGHT_UNIT * slopes / np.sqrt(dot(slopes, slopes) + 1e-12)).astype(int).tolist()
        sources.append(tuple(pair for pair in zip(some.tolist(), weights, strict=True) if pair[1]))
    for cut in _CUTS[:5]:
        for width in (1, REACH):
            yield from ((Atom(source, Shape.RAMP, cut, width),) for source in sources if len(source) > 1)


def _variants(columns: DesignColumns, term: Term, signs: Sequence[Atom]) -> Iterator[Term]:
    """Terms that may fit better in its place, the likeliest first."""
    yield from chain.from_iterable(either_side(columns, term).values())
    if points := _points(columns, term):
        yield from _recounted(points, _least(term), signs)
        return
    changes = ([{atom: new} for new in _reshaped(columns, atom, is_alone=len(term) == 1)] for atom in term)
    for change in filter(None, chain.from_iterable(zip_longest(*changes))):
        yield with_atoms(columns, term, change)


def _recounted(points: dict[Atom, int], least: int, signs: Sequence[Atom]) -> Iterator[Term]:
    rests = {sign: {other: each for other, each in points.items() if other != sign} for sign in points}
    for sign in signs:
        if all((sign.source, sign.width) != (other.source, other.width) for other in points):
            yield from _count(points | {sign: 1}, least)
    for sign, rest in rests.items():
        yield from (*_count(rest, least), *_count(rest | {sign: points[sign] % 2 + 1}, least))
    for sign, rest in rests.items():
        yield from (*_count(rest | {sign: points[sign] + 1}, least + 1), *_count(rest, least - 1))


def _reshaped(columns: DesignColumns, atom: Atom, *, is_alone: bool) -> list[Atom]:
    if columns.is_indicator(atom.source):
        return [] if is_alone else [opposite(atom)]
    if atom.shape == Shape.LINE:
        hinge = atom._replace(shape=Shape.RAMP)
        steps = [_step(atom.source, cut) for cut in _CUTS[:3]]
        return [atom._replace(shape=Shape.SIGMOID, width=CODE_UNIT), *steps, hinge, opposite(hinge)]
    if _is_step(atom):
        return [] if is_alone else [opposite(atom)]
    return [] if atom.shape == Shape.SINUSOID else [moved(atom, -STRIDE), moved(atom, STRIDE)]


def either_side(columns: DesignColumns, term: Term) -> dict[Atom, tuple[Term, Term]]:
    """For each of its cuts, the term with that cut a stride lower, and a stride higher."""
    return {
        cut: (
            with_atoms(columns, term, {cut: moved(cut, -STRIDE)}),
            with_atoms(columns, term, {cut: moved(cut, STRIDE)}),
        )
        for cut in _points(columns, term) or term
        if _is_step(cut)
    }


def moved(atom: Atom, codes: int) -> Atom:
    return atom._replace(start=min(max(atom.start + codes, -REACH), REACH))


def with_atoms(columns: DesignColumns, term: Term, changes: Mapping[Atom, Atom]) -> Term:
    """The term with some of its atoms, or a count with some of its signs, changed."""
    if points := _points(columns, term):
        return [
            *_count({changes.get(sign, sign): each for sign, each in points.items()}, _least(term)),
            term,
        ][0]
    return product(*(changes.get(atom, atom) for atom in term))


def _least(count: Term) -> int:
    return count[0].start // FULL_SCALE + 1

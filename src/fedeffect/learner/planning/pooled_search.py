"""A search for terms on all the sites' rows at once, for a study whose sites are too small to search alone.

In each round the sites send their evidence for some terms on offer. The coordinator adds it up, and keeps,
replaces or drops terms as one site with all the rows would. Then it offers terms that build on those.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.learner.planning import pooled_offers
from fedeffect.learner.planning.pooled_offers import (
    HINT,
    STRIDE,
    Evidence,
    either_side,
    is_main,
    is_near,
    moved,
    subject,
    with_atoms,
)
from fedeffect.messages.learner.design import NO_RIVAL, Design
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.terms import Atom, DesignColumns, Term, opposite, pack, unpack

Arrays = Mapping[str, NDArray[Any]]
Offers = Mapping[Term, Term | None]
"""Each term on offer, with the kept term that it would replace. A kept term is its own rival."""
Listed = list[tuple[Term, Term | None]]

_MOST_ROUNDS, _MOST_KEPT = 6, 24  # judgements, which bound a study's time and the sums that a site sends
_MOST_MAINS = 8  # a judgement, which bounds the noise of fitting them at every small site
_TO_ENTER, _TO_STAY, _TO_REPLACE = 20.0, 12.0, 4.0
"""Chi-squares, summed over the models. The best of a round's null offers reaches the first once in 100."""
_TO_CONFOUND = 3.0  # a z score in each model. To free a term that moves only one would add noise for nothing
_LEAST_FALL = 2.0  # in that chi-square over a stride: what a cut's present place counts for
_SURE_WORTH = 7  # a site that found a term with a chi-square of 64 has placed its cuts better than sums can
_PENALTY = 0.25  # on a coefficient, so that a term of which the sites know next to nothing is not chosen


@dataclass(frozen=True)
class Turn:
    """The next round's design, and what to remember until it closes."""

    design: Design
    memo: Message


def begin(design: Design, room: int, *, is_apart: bool = False) -> Turn:
    """`design` holds the terms that the sites proposed, and `room` is the most offers in a round.

    If the design has a `loose_below`, what is found becomes its loose terms. A search that `is_apart` does
    only that, and leaves the map as it is.
    """
    offers = _screening(design.columns, islice(pooled_offers.first_offers(design.columns), room))
    arrays: Arrays = {"worth": design.worth, **pack(design.learned, design.columns)}
    design = replace(design, learned=[], is_narrow=room < 2 * design.columns.treatment)
    meta = {"room": room, "round": 1, "screened": room, "sharpness": {}, "apart": is_apart}
    return Turn(_offering(design, offers), Message(meta, arrays))


def advance(design: Design, memo: Message, answers: Sequence[Arrays]) -> Turn | Design:
    """The next turn; or the design with its terms, once a round has changed nothing."""
    columns, terms, (offered, rivals) = design.columns, design.offerable, design.offers.T
    offers = {
        terms[at]: None if to == NO_RIVAL else terms[to] for at, to in zip(offered, rivals, strict=True)
    }
    score, information = _pooled(columns, offers, answers, len(design.plan.problem.guides))
    z = np.zeros((len(terms), len(score)))
    earlier = memo.arrays.get("z", z[:0])
    z[: len(earlier)] = earlier
    z[offered] = (score / np.sqrt(information + _PENALTY)).T
    slopes, lines = memo.arrays.get("slopes", np.zeros(columns.numbers)).copy(), offered < columns.numbers
    slopes[offered[lines]] = (score / (information + _PENALTY))[0, lines]
    evidence = Evidence(columns, dict(zip(terms, z, strict=True)), slopes)
    meta = {**memo.meta, "sharpness": dict(memo.meta["sharpness"])}
    kept, proposed = _chosen(evidence, offers, meta["sharpness"]), unpack(memo.arrays, columns)
    evidence = replace(evidence, z={**evidence.z, **{term: evidence.z[old] for term, old in kept.items()}})
    room, is_over = meta["room"], False
    if unscreened := pooled_offers.screens(columns)[meta["screened"] :]:
        later: Listed = [(term, term) for term in list(kept)[: room // 2]]
        meta["screened"] += room - len(later)
        later += _screening(columns, unscreened[: room - len(later)])
    else:
        later = _screening(columns, _clear_mains(evidence)[: room // 5 * design.is_narrow])
        proposals = [] if meta["apart"] else proposed
        later += pooled_offers.later_offers(evidence, list(kept), proposals, room - len(later))
        held = {term for term in offers if offers[term] == term and not is_main(columns, term)}
        least = _least_rounds_apart(columns, room) if meta["apart"] else 2
        is_over = meta["round"] == _MOST_ROUNDS or (meta["round"] >= least and {*kept.values()} == held)
        meta["round"] += 1
    if not is_over and later and information.any():
        return Turn(_offering(design, later), Message(meta, {**memo.arrays, "z": z, "slopes": slopes}))
    loose = _confounders(evidence, list(kept)) if design.loose_below else ()
    design = replace(design, offers=design.offers[:0], is_narrow=False)
    design = replace(design, loose=loose, loose_below=design.loose_below * bool(loose))
    if meta["apart"]:
        return replace(design, learned=proposed, worth=memo.arrays["worth"])
    worth = dict(zip(proposed, memo.arrays["worth"].tolist(), strict=True))
    return _with_map(design, evidence, list(kept), worth)


def _screening(columns: DesignColumns, terms: Iterable[Term]) -> Listed:
    return [(term, term if is_main(columns, term) else None) for term in terms]


def _least_rounds_apart(columns: DesignColumns, room: int) -> int:
    """Such a search has no site's proposals to go by. So it offers every pair of columns, if it can."""
    pairs = math.comb(columns.treatment, 2)
    return min(2 + 2 * pairs // room, _MOST_ROUNDS) if pairs < room * _MOST_ROUNDS else 2


def _offering(design: Design, offers: Sequence[tuple[Term, Term | None]]) -> Design:
    """`learned` gains the new terms, so that a site can check them against all that it was ever offered."""
    places = {term: at for at, term in enumerate(dict.fromkeys([*design.offerable, *dict(offers)]))}
    pairs = [(places[term], NO_RIVAL if rival is None else places[rival]) for term, rival in offers]
    learned = list(places)[design.columns.treatment :]
    worth = np.zeros(len(learned), np.uint8)
    return replace(design, task="offers", learned=learned, worth=worth, offers=np.array(pairs, np.int16))


def _pooled(columns: DesignColumns, offers: Offers, answers: Sequence[Arrays], models: int) -> Floats:
    """(score or information, models, offers).

    So that a term and its rival are judged on the same patients, a site that withheld either counts as if the
    two were one. So it does for a cut moved either way, unless it sent both.
    """
    places = {term: at for at, term in enumerate(offers)}
    rival = np.array([places[other or term] for term, other in offers.items()])
    twin = np.arange(len(offers))
    for term in (term for term in offers if offers[term] == term):
        for sides in either_side(columns, term).values():
            if all(side in places for side in sides):
                twin[[places[side] for side in sides]] = [places[side] for side in reversed(sides)]
    sums = np.zeros((2, models, len(offers)))
    for arrays in answers:
        sent = np.array([arrays["score"], arrays["information"]])
        has_sent = sent[1].any(axis=0)
        sums += np.where(has_sent & has_sent[rival] & has_sent[twin], sent, sent[:, :, rival])
    return sums


def _chosen(evidence: Evidence, offers: Offers, sharpness: dict[str, float]) -> dict[Term, Term]:
    """The terms to keep, best first, each with the offer from which it comes by moving cuts.

    The sums do not show how alike two offers are. So of terms in much the same columns, a round adds only
    the best and drops only the worst.
    """
    columns, worth = evidence.columns, {term: evidence.worth(term) for term in offers}
    ranked = sorted((term for term in offers if not is_main(columns, term)), key=lambda term: -worth[term])
    successors = {term: term for term in ranked if offers[term] == term}
    sides = {side for term in successors for pair in either_side(columns, term).values() for side in pair}
    for term in (term for term in ranked if term not in sides):
        if (old := offers[term]) and successors[old] == old and worth[term] > worth[old] + _TO_REPLACE:
            successors[old] = term
    weak = [term for term in reversed(successors.values()) if worth[term] < _TO_STAY]
    dropped = _unlike(columns, weak)
    added = _unlike(columns, [term for term in ranked if offers[term] is None and worth[term] > _TO_ENTER])
    moves = _moves(columns, [*successors, *added], worth, sharpness)
    kept = sorted((t for t in [*successors.values(), *added] if t not in dropped), key=lambda t: -worth[t])
    found: dict[Term, Term] = {}
    for term in kept[:_MOST_KEPT]:
        new = with_atoms(columns, term, moves)
        found |= {} if any(is_near(columns, new, other) for other in found) else {new: term}
    return found


def _moves(
    columns: DesignColumns, terms: Sequence[Term], worth: Mapping[Term, float], sharpness: dict[str, float]
) -> dict[Atom, Atom]:
    """Each cut's best place, for every term that has it. This updates the cuts' `sharpness`.

    A term's worth falls off in a straight line on both sides of the true cut, so three values give the peak.
    Its precision is as the fall, so the peaks of all terms and rounds are averaged by their falls.
    """
    peaks = defaultdict(list)
    for term in terms:
        for cut, sides in either_side(columns, term).items():
            if all(side in worth for side in sides):
                lower, higher = (worth[side] for side in sides)
                fall = max(worth[term] - min(lower, higher), 0.0)
                peaks[min(cut, opposite(cut))].append((fall, min(max((higher - lower) / 2, -fall), fall)))
    moves: dict[Atom, Atom] = {}
    for cut, found in peaks.items():
        fall, pull = total(np.array(found).T).tolist()
        fall += sharpness.get(repr(cut), _LEAST_FALL)
        new = moved(cut, round(STRIDE * pull / fall))
        moves |= {cut: new, opposite(cut): opposite(new)}
        sharpness[repr(new)] = fall
    return moves


def _unlike(columns: DesignColumns, terms: Sequence[Term]) -> list[Term]:
    """The terms, less each that shares two columns with an earlier one, or its only column."""
    found: dict[Term, set[int]] = {}
    for term in terms:
        own = subject(columns, term)
        if all(len(own & other) < min(len(own), len(other), 2) for other in found.values()):
            found[term] = own
    return list(found)


def _clear_mains(evidence: Evidence) -> list[Term]:
    mains = sorted(linear_terms(evidence.columns), key=lambda term: -evidence.worth(term))[:_MOST_MAINS]
    return [term for term in mains if evidence.worth(term) > _TO_ENTER]


def _confounders(evidence: Evidence, kept: Sequence[Term]) -> tuple[Term, ...]:
    """With no shape, and few columns, there is nothing to free: every site may set so few main effects."""
    shapes, mains = (
        [term for term in terms if np.abs(evidence.z[term]).min() > _TO_CONFOUND]
        for terms in (kept, _clear_mains(evidence))
    )
    if not shapes and evidence.columns.treatment <= _MOST_MAINS:
        return ()
    return *shapes, *pooled_offers.ends_of_curves(evidence.columns, shapes), *mains


def _with_map(
    design: Design, evidence: Evidence, kept: Sequence[Term], proposed: Mapping[Term, int]
) -> Design:
    """The kept terms, and then the sites' own, less their rough copies of those.

    In the fit, small sites would send one term's sums for its near twin, which confuses the two coefficients.
    """
    columns, sure = design.columns, [term for term, worth in proposed.items() if worth >= _SURE_WORTH]
    found = {
        next((own for own in sure if is_near(columns, term, own)), term): int(
            evidence.worth(term) + 1
        ).bit_length()
        for term in kept
        if term not in design.ladders
    }
    subjects = [subject(columns, term) for term in found]
    for term, worth in proposed.items():
        is_spent = evidence.worth(term) <= HINT and subject(columns, term) in subjects
        if term in sure or not (is_spent or any(is_near(columns, term, other) for other in kept)):
            found.setdefault(term, worth)
    worths = np.array(list(found.values())[: design.plan.learned], np.uint8)
    return replace(design, learned=list(found)[: design.plan.learned], worth=worths)

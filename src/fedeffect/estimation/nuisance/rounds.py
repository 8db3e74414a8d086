"""The coordinator's half of the Map and Fit rounds.

    Map   a few sites search their rows for terms; the map is the union of their best
    Fit   a few sites fit the map and send their loss's curvature; its minimum is the pooled fit
    Fit   every site large enough sends its exact score there, for one Newton step

A round that no site can answer is skipped, and a site always fits what it was not given.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance import plan as planning
from fedeffect.estimation.nuisance import pooling, triangle
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import Problem
from fedeffect.estimation.nuisance.newton import factorise
from fedeffect.estimation.nuisance.pooling import Expansion
from fedeffect.estimation.nuisance.proposals import merge
from fedeffect.estimation.nuisance.terms import unpack
from fedeffect.exact.message import Message

_HOPEFUL_WIDTH = 96
_LEAST_WEIGHT = 1e-3
_LEAST_DEPARTURE, _USUAL_DEPARTURE = 0.003, 0.03


@dataclass(frozen=True)
class Round:
    name: Literal["map", "fit"]
    request: Message
    memo: Message
    asked: tuple[str, ...]


@dataclass(frozen=True)
class Shared:
    """The part of the Score request that holds the models, and their features beyond the linear terms."""

    message: Message
    features: int


def begin(problem: Problem, sizes: Mapping[str, int]) -> Round | Shared:
    sizes = {site: int(rows) for site, rows in sizes.items() if rows > 0}
    design = Design("search", planning.make_plan(problem, sizes))
    if not design.plan.proposed:
        return _ask_for_curvature(design, sizes)
    return Round("map", design.message(), Message({"sizes": sizes}), planning.searching_sites(problem, sizes))


def advance(request: Message, memo: Message, summaries: Mapping[str, Message]) -> Round | Shared:
    design, sizes = Design.of(request), memo.meta["sizes"]
    arrays = [summaries[site].arrays for site in sorted(summaries)]
    if design.task == "search":
        return _ask_for_curvature(_with_proposals(design, arrays), sizes)
    if design.task == "curvature":
        return _ask_for_scores(design, sizes, arrays)
    return _shared(_stepped(design, memo, arrays))


def _with_proposals(design: Design, summaries: list[Mapping[str, NDArray[Any]]]) -> Design:
    given, proposals = set(design.terms), []
    for arrays in summaries:
        terms = unpack(arrays["terms"], arrays["directions"], design.columns.treatment)
        proposals.append(
            [pair for pair in zip(terms, arrays["worth"].tolist(), strict=True) if pair[0] not in given]
        )
    merged, count = merge(proposals), design.plan.learned
    return replace(
        design, learned=list(merged)[:count], worth=np.array(list(merged.values())[:count], np.uint8)
    )


def _ask_for_curvature(design: Design, sizes: Mapping[str, int]) -> Round | Shared:
    """Where the usual limits leave no room even for the linear terms, first try whether sites allow more."""
    if len(sizes) < 2:
        return _shared(design)
    width = planning.pooled_width(design.plan.problem, design.plan.folds, sizes)
    if not design.width and width < min(2 + design.columns.treatment, _HOPEFUL_WIDTH):
        width = _HOPEFUL_WIDTH
    width = min(width, len(design.terms))
    if width < 3 or 0 < design.width <= width:
        return _shared(replace(design, width=0))
    design = replace(design, task="curvature", width=width)
    entries = sum(triangle.entries(len(index)) for index in design.pooled)
    asked = planning.curvature_sites(design.plan, sizes, width, entries)
    return Round("fit", design.message(), Message({"sizes": sizes}), asked)


def _ask_for_scores(
    design: Design, sizes: Mapping[str, int], summaries: list[Mapping[str, NDArray[Any]]]
) -> Round | Shared:
    prior, end = design.prior, 0
    kept: dict[str, NDArray[Any]] = {}
    coefficients = np.zeros((design.plan.folds, design.parts[-1].stop))
    for m, (index, part) in enumerate(zip(design.pooled, design.parts, strict=True)):
        entries = slice(end, end := end + triangle.entries(len(index)))
        if not (senders := [arrays for arrays in summaries if arrays["weight"][m] > _LEAST_WEIGHT]):
            continue
        dispersion = np.sort([arrays["dispersion"][m] for arrays in senders])[len(senders) // 2]
        sites = [
            Expansion(
                triangle.square(arrays["factor"][entries], arrays["steps"][part]) / dispersion,
                arrays["score"][:, part] / dispersion,
                arrays["weight"][m] / dispersion,
            )
            for arrays in senders
        ]
        pool = pooling.combine(sites, prior.of(index))
        coefficients[:, part] = pooling.minimise(pool, prior.of(index), sum(sizes.values()))
        kept[f"{m}.factor"], kept[f"{m}.steps"] = triangle.narrow(
            factorise(pool.curvature, np.full(len(index), 1e-6))
        )
        kept[f"{m}.scale"] = np.array([pool.weight, dispersion])
    if not kept:
        return _ask_for_curvature(design, sizes)
    design = replace(
        design,
        task="gradient",
        candidates=coefficients[None],
        departures=(_USUAL_DEPARTURE,) * len(design.models),
    )
    asked = tuple(planning.fitting_sites(design.plan, sizes, design.width))
    return Round("fit", design.message(), Message({"sizes": sizes}, kept), asked)


def _stepped(design: Design, memo: Message, summaries: list[Mapping[str, NDArray[Any]]]) -> Design:
    """Both the step and its starting point go to the sites, which keep whichever fits them better."""
    prior, (before,) = design.prior, design.candidates
    after, departures, rows = before.copy(), list(design.departures), sum(memo.meta["sizes"].values())
    for m, (index, part) in enumerate(zip(design.pooled, design.parts, strict=True)):
        senders = [arrays for arrays in summaries if arrays["weight"][m] > _LEAST_WEIGHT]
        if senders and f"{m}.scale" in memo.arrays:
            weight, dispersion = memo.arrays[f"{m}.scale"]
            curvature = triangle.square(memo.arrays[f"{m}.factor"], memo.arrays[f"{m}.steps"])
            score, weights, loss = (
                np.array([arrays[name][..., place] for arrays in senders])
                for name, place in (("score", part), ("weight", m), ("loss", m))
            )
            spare = weights - 1 if design.models[m].link == "identity" else None
            sites = pooling.Scores(score / dispersion, weights / dispersion, loss / dispersion, spare)
            pool = Expansion(curvature, before[:, part], weight)
            after[:, part] = pooling.step(pool, prior.of(index), before[:, part], sites, rows)
            if len(senders) > 2:
                found = pooling.departure(pool, prior.of(index), sites)
                departures[m] = min(max(found, _LEAST_DEPARTURE), 1.0)
    return replace(design, candidates=np.array([after, before]), departures=tuple(departures))


def _shared(design: Design) -> Shared:
    plan, learned = design.plan, len(design.learned)
    return Shared(replace(design, task="score").message(), plan.ladders + learned + plan.seeded(learned))

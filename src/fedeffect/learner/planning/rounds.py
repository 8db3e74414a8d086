"""The coordinator's half of the Map and Fit rounds.

    Map   a few sites search their rows for terms; the map is the union of their best
    Map   where sites are small, they sum the evidence for terms on offer, in up to six rounds
    Map   or else they do so for terms that each fits alone, if larger sites outweigh them or columns are many
    Map   where terms cannot follow the models, large sites take turns at training a network
    Fit   a few sites fit the map and send their loss's curvature; its minimum is the pooled fit
    Fit   every site large enough sends its exact score there, for one Newton step
    Fit   with Fourier features, large sites send their gradient, and then curvature along a few directions

A round that no site can answer is skipped, and a site always fits what it was not given.

Constants that name no source are judgements, with no recorded tuning.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from fedeffect.disclosure.pooled_gradient import GradientNoise
from fedeffect.exact.maths import total
from fedeffect.exact.message import Message, sha256
from fedeffect.learner.planning import fourier_fit, neural_averaging, pooled_search, pooling, sizing
from fedeffect.learner.planning.pooling import Expansion
from fedeffect.learner.planning.proposals import merge, seconded
from fedeffect.learner.planning.reversed_flags import disputed_models
from fedeffect.messages.learner import packed_curvature
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.problem import NuisanceProblem
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.terms import unpack

Arrays = Mapping[str, NDArray[Any]]

_HOPEFUL_WIDTH = 96  # terms to ask for first, where the default limits leave too little room
_SMALL_REACH = 8000  # with fewer effective rows in the search, a guessed term needs several sites' support
_LEAST_WEIGHT = 1e-3
"""A model with no more weight counts as withheld."""
_ROUGH = 2.0
"""The first fit is too rough to offer to sites if the Newton step rests on this many times its rows. See
journal/quick-planning.md."""
_LEAST_DEPARTURE, _USUAL_DEPARTURE = 0.003, 0.03
"""The floor on `Design.departures`, and its value where too few sites answer to estimate it."""


@dataclass(frozen=True)
class NuisanceRound:
    name: Literal["map", "fit"]
    request: Message
    memo: Message
    asked: tuple[str, ...]


@dataclass(frozen=True)
class SharedModels:
    """The part of the Score request that holds the models, and their features beyond the linear terms."""

    message: Message
    features: int


def begin(problem: NuisanceProblem, sizes: Mapping[str, int]) -> NuisanceRound | SharedModels:
    sizes = {site: int(rows) for site, rows in sizes.items() if rows > 0}
    design = Design("search", sizing.make_plan(problem, sizes))
    if not design.plan.room.terms:
        return _after_search(design, sizes)
    return NuisanceRound(
        "map", design.message(), Message({"sizes": sizes}), sizing.searching_sites(problem, sizes)
    )


def advance(
    request: Message, memo: Message, summaries: Mapping[str, Message]
) -> NuisanceRound | SharedModels:
    design, sizes = Design.of(request), memo.meta["sizes"]
    answers = {site: summaries[site].arrays for site in sorted(summaries)}
    if design.task == "search":
        return _after_search(_with_proposals(design, sizes, answers), sizes)
    if design.task == "offers":
        return _after_offers(design, memo, answers)
    if design.task == "train":
        return _after_turn(design, memo, answers)
    if design.task == "gradient":
        return _ask_for_fourier(_stepped(design, memo, answers), memo)
    if design.task == "waves":
        return _after_fourier(design, memo, answers)
    sent = [
        any(arrays["weight"][m] > _LEAST_WEIGHT for arrays in answers.values())
        for m in range(len(design.models))
    ]
    lacking = any(model.guides and not done for model, done in zip(design.models, sent, strict=True))
    if answers and lacking and not memo.meta["narrowed"]:
        return _ask_for_curvature(design, sizes)
    return _ask_for_scores(design, sizes, answers) if any(sent) else _shared(replace(design, width=0))


def _with_proposals(design: Design, sizes: Mapping[str, int], answers: Mapping[str, Arrays]) -> Design:
    """The design, with the sites' proposals merged into its map.

    `reach` counts the sites that did search, not those that were asked, since the allowance for bias rests on
    it.
    """
    given, proposals = set(design.terms), {}
    for site, arrays in answers.items():
        terms = unpack(arrays, design.columns)
        if any(terms) or arrays["worth"].any():
            pairs = zip(terms, arrays["worth"].tolist(), strict=True)
            proposals[site] = [(term, worth) for term, worth in pairs if term not in given]
    reach = sizing.reach_of(design.plan.problem, [sizes.get(site, 0) for site in proposals])
    offers = seconded(list(proposals.values())) if reach < _SMALL_REACH else list(proposals.values())
    merged, count = merge(offers), design.plan.learned
    worth = np.array(list(merged.values())[:count], np.uint8)
    deep = neural_averaging.start(design.plan.problem, sizes, list(proposals.values()))
    return replace(design, learned=list(merged)[:count], worth=worth, reach=reach, deep=deep)


def _after_search(design: Design, sizes: Mapping[str, int]) -> NuisanceRound | SharedModels:
    room, asked = sizing.pooled_searchers(design, sizes)
    if asked and not design.deep:
        design = replace(design, loose_below=sizing.outweighed_limit(design, sizes))
        return _ask_for_evidence(pooled_search.begin(design, room), sizes, asked)
    below, room, asked = sizing.searchers_apart(design, sizes)
    if asked:
        design = replace(design, loose_below=below)
        return _ask_for_evidence(pooled_search.begin(design, room, is_apart=True), sizes, asked)
    return _ask_for_turn(design, sizes, sizes)


def _ask_for_evidence(
    turn: pooled_search.Turn, sizes: Mapping[str, int], asked: tuple[str, ...]
) -> NuisanceRound:
    memo = Message({**turn.memo.meta, "sizes": sizes}, turn.memo.arrays)
    return NuisanceRound("map", turn.design.message(), memo, asked)


def _after_offers(
    design: Design, memo: Message, answers: Mapping[str, Arrays]
) -> NuisanceRound | SharedModels:
    """The round after one of the pooled search. A site that sent nothing is not asked again."""
    sizes = memo.meta["sizes"]
    sent = {site: arrays for site, arrays in answers.items() if arrays["information"].any()}
    then = pooled_search.advance(design, memo, list(sent.values()))
    if isinstance(then, Design):
        return _ask_for_turn(then, sizes, sizes)
    return _ask_for_evidence(then, sizes, tuple(sent))


def _ask_for_turn(
    design: Design, sizes: Mapping[str, int], willing: Mapping[str, int]
) -> NuisanceRound | SharedModels:
    if not design.deep or design.deep.schedule.done == design.deep.schedule.turns:
        return _ask_for_curvature(design, sizes)
    asked = neural_averaging.trainers(design.plan.problem, willing, design.deep.schedule.done)
    memo = Message({"sizes": sizes, "willing": willing, "asked": asked})
    return NuisanceRound("map", replace(design, task="train").message(), memo, asked)


def _after_turn(design: Design, memo: Message, answers: Mapping[str, Arrays]) -> NuisanceRound | SharedModels:
    """The round after a turn of training.

    A site that missed its turn is not asked again. If all did, the training ends where it stands.
    """
    results = {site: arrays["weights"] for site, arrays in answers.items() if arrays["weights"].any()}
    sizes, deep = memo.meta["sizes"], design.deep
    if not (deep and results):
        return _ask_for_curvature(replace(design, deep=deep if deep and deep.schedule.done else None), sizes)
    missing = set(memo.meta["asked"]) - set(results)
    willing = {site: rows for site, rows in memo.meta["willing"].items() if site not in missing}
    return _ask_for_turn(
        replace(design, deep=neural_averaging.averaged(deep, list(results.values()))), sizes, willing
    )


def _ask_for_curvature(design: Design, sizes: Mapping[str, int]) -> NuisanceRound | SharedModels:
    """The round that asks for curvature.

    The coordinator does not know the sites' limits, so it may have to ask again for fewer terms. Where the
    default limits leave no room even for the linear terms, it first asks for more, in case theirs are looser.
    """
    usual, narrowed = sizing.pooled_width(design.plan.problem, design.plan.folds, sizes), design.width > 0
    if narrowed:
        width = usual if usual < design.width else design.width // 3
    else:
        width = _HOPEFUL_WIDTH if usual < min(2 + design.columns.treatment, _HOPEFUL_WIDTH) else usual
    design = replace(design, task="curvature", width=min(width, len(design.terms)))
    if (len(sizes) < 2 and not design.plan.fourier(len(design.learned))) or design.width < 3:
        return _shared(replace(design, width=0))
    entries = sum(packed_curvature.entries(len(index)) for index in design.pooled)
    asked = sizing.curvature_sites(design.plan, sizes, design.width, entries)
    return NuisanceRound("fit", design.message(), Message({"sizes": sizes, "narrowed": narrowed}), asked)


def _ask_for_scores(
    design: Design, sizes: Mapping[str, int], answers: Mapping[str, Arrays]
) -> NuisanceRound | SharedModels:
    prior, end, summaries, key = design.prior, 0, list(answers.values()), _noise_key(answers)
    caution = max(float(arrays["caution"][0]) for arrays in summaries)
    kept: dict[str, NDArray[Any]] = {}
    coefficients = np.zeros((design.plan.folds, design.parts[-1].stop))
    for m, (index, part) in enumerate(zip(design.pooled, design.parts, strict=True)):
        entries = slice(end, end := end + packed_curvature.entries(len(index)))
        if not (senders := [arrays for arrays in summaries if arrays["weight"][m] > _LEAST_WEIGHT]):
            continue
        dispersion = np.sort([arrays["dispersion"][m] for arrays in senders])[len(senders) // 2]
        sites = [
            Expansion(
                packed_curvature.square(arrays["factor"][entries], arrays["steps"][part]) / dispersion,
                arrays["score"][:, part] / dispersion,
                arrays["weight"][m] / dispersion,
            )
            for arrays in senders
        ]
        pool = pooling.combine(sites, prior.of(index))
        noise = GradientNoise(f"{key} {m}", caution, design.plan.folds, dispersion)
        coefficients[:, part] = pooling.minimise(pool, prior.of(index), sum(sizes.values()), noise)
        kept[f"{m}.factor"], kept[f"{m}.steps"] = packed_curvature.narrow(
            factorise(pool.curvature, np.full(len(index), 1e-6))
        )
        kept[f"{m}.scale"] = np.array([pool.weight, dispersion])
    design = replace(
        design,
        task="gradient",
        candidates=coefficients[None],
        departures=(_USUAL_DEPARTURE,) * len(design.models),
    )
    asked = tuple(sizing.fitting_sites(design.plan, sizes, design.width))
    memo = {"sizes": sizes, "key": key, "caution": caution, "expanded": list(answers)}
    memo["disputed"] = disputed_models(design, answers)
    return NuisanceRound("fit", design.message(), Message(memo, kept), asked)


def _noise_key(answers: Mapping[str, Arrays], name: str = "score") -> str:
    """A key for the pooled fit's noise, hashed from summaries that only coordinators see.

    So every coordinator draws the same noise, and nobody else can.
    """
    return sha256(b"noise" + b"".join(arrays[name].tobytes() for arrays in answers.values()))


def _stepped(design: Design, memo: Message, answers: Mapping[str, Arrays]) -> Design:
    """The design after the Newton step.

    The step's starting point goes to the sites too, and each keeps whichever fits it better. A start from far
    fewer rows is left out, since a site's own quirks would often favour it. Over the same sites both get the
    same noise, since two draws could be averaged.
    """
    summaries = list(answers.values())
    key = memo.meta["key"] if set(answers) == set(memo.meta["expanded"]) else _noise_key(answers)
    prior, (before,) = design.prior, design.candidates
    after, departures, rows = before.copy(), list(design.departures), sum(memo.meta["sizes"].values())
    is_rough = False
    for m, (index, part) in enumerate(zip(design.pooled, design.parts, strict=True)):
        senders = [arrays for arrays in summaries if arrays["weight"][m] > _LEAST_WEIGHT]
        if senders and f"{m}.scale" in memo.arrays:
            weight, dispersion = memo.arrays[f"{m}.scale"]
            curvature = packed_curvature.square(memo.arrays[f"{m}.factor"], memo.arrays[f"{m}.steps"])
            score, weights, loss = (
                np.array([arrays[name][..., place] for arrays in senders])
                for name, place in (("score", part), ("weight", m), ("loss", m))
            )
            spare = weights - 1 if design.models[m].link == "identity" else None
            sites = pooling.SiteGradients(score / dispersion, weights / dispersion, loss / dispersion, spare)
            pool = Expansion(curvature, before[:, part], weight)
            noise = GradientNoise(f"{key} {m}", memo.meta["caution"], design.plan.folds, dispersion)
            after[:, part] = pooling.step(pool, prior.of(index), before[:, part], sites, rows, noise)
            is_rough |= m == 0 and bool(total(sites.weight) > _ROUGH * weight)
            if len(senders) > 2:
                found = pooling.departure(pool, prior.of(index), sites)
                departures[m] = min(max(found, _LEAST_DEPARTURE), 1.0)
    candidates = np.array([after] if is_rough else [after, before])
    return replace(design, candidates=candidates, departures=tuple(departures))


def _ask_for_fourier(design: Design, memo: Message) -> NuisanceRound | SharedModels:
    count, guides = design.plan.fourier(len(design.learned)), design.plan.problem.guides
    free, asked = sizing.fourier_sites(design.plan, memo.meta["sizes"], design.width, count)
    if free < 2 or not all(f"{m}.scale" in memo.arrays for m in guides):
        return _shared(design)
    design = replace(
        design, task="waves", fourier=fourier_fit.first_fourier(design, memo.arrays, count, free)
    )
    return NuisanceRound("fit", design.message(), memo, asked)


def _after_fourier(
    design: Design, memo: Message, answers: Mapping[str, Arrays]
) -> NuisanceRound | SharedModels:
    """The round after an iteration on the Fourier features. A site that missed one is not asked again."""
    assert design.fourier
    sent = {site: arrays for site, arrays in answers.items() if arrays["weight"].any()}
    key, caution = _noise_key(sent, "sums"), memo.meta["caution"]
    fourier, kept = fourier_fit.advance(
        design, design.fourier, memo.arrays, list(sent.values()), key, caution
    )
    design = replace(design, fourier=fourier)
    return (
        _shared(design)
        if kept is None
        else NuisanceRound("fit", design.message(), Message(memo.meta, kept), tuple(sent))
    )


def _shared(design: Design) -> SharedModels:
    features = design.fourier.law.count if design.fourier else design.plan.ladders + len(design.learned)
    return SharedModels(replace(design, task="score").message(), features)

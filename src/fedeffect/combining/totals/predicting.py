"""The effect for each of a reader's profiles, from a study's totals."""

from collections.abc import Mapping, Sequence
from itertools import chain

import numpy as np

from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.estimate.unseen import Findings, PredictionError, first_causes, unlike_any_patient
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.profiles import Profiles
from fedeffect.combining.totals.site_profiles import at_site
from fedeffect.combining.totals.sites import site_entries
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.encoding import Category, Codes, Number
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.effect_traits import MOST_LEVELS, Bins, Trait, lopsided_subgroups
from fedeffect.messages.sums import Total
from fedeffect.study.grammar import parse_condition
from fedeffect.study.spelling import unknown
from fedeffect.study.table import Labels, Table, read_columns


def predicted(
    request: Message,
    summaries: Mapping[str, Message],
    totals: Sequence[Total],
    profiles: Table,
    site: str | None,
) -> list[Interval | str]:
    """A profile for which the study has no effect gets a sentence that says why."""
    asked = PooledScore.read(request)
    try:
        bins = _bins(asked, profiles)
    except ValueError as error:
        raise PredictionError(str(error)) from error
    network = Network.of(asked, summaries, totals)
    if site is not None and site not in network.sites:
        raise PredictionError(unknown("contributing site", site, network.sites))
    entry = next(each for each in site_entries(network, ()) if each.site == site) if site else None
    function = Profiles.of(network)
    findings = unlike_any_patient(asked, profiles, [network.rows_of(each) for each in network.sites])
    if function is None or not bins or not profiles.rows:
        overall = (entry.effect or entry.borrowed) if entry else network.stated(network.headline)
        assert overall is not None
        effects = [overall] * profiles.rows
        cause = "The study has too few patients to say how the effect varies."
        findings = chain(findings, [(np.full(profiles.rows, bool(bins)), cause)])
    else:
        effects = at_site(function, bins, entry) if entry else function.at(bins)
        findings = chain(findings, _unseen(function, bins, site))
    causes = first_causes(profiles.rows, chain(findings, _in_small_subgroups(asked, profiles)))
    return [cause or effect for cause, effect in zip(causes, effects, strict=True)]


def _bins(request: PooledScore, profiles: Table) -> dict[Trait, Bins]:
    """For every modifier, and for each subgroup whose columns the profiles give."""
    columns = [each for each in request.encoding.columns if each.name in request.question.modifiers]
    codes = {column.name: _encoded(column, profiles) for column in columns}
    inside = _given_subgroups(request, profiles)
    bins = {}
    for trait in request.features.traits if request.features else ():
        given = codes if trait.column else inside
        if trait.name in given:
            bins[trait] = trait.bins(given[trait.name])
    return bins


def _given_subgroups(request: PooledScore, profiles: Table) -> dict[str, Codes]:
    inside = {}
    for name, text in request.question.subgroups.items():
        condition = parse_condition(text)
        if all(column in profiles.kinds for column in condition.columns()):
            columns = read_columns(profiles, condition.columns(), 0, profiles.rows)
            inside[name] = condition.evaluate(columns).holds.astype(np.int16)
    return inside


def _encoded(column: Number | Category, profiles: Table) -> Codes:
    if column.name not in profiles.kinds:
        raise ValueError(
            f"The profiles have no column {column.name!r}, which is one of the study's modifiers."
        )
    values = profiles.read(column.name, 0, profiles.rows)
    if isinstance(column, Category):
        # An unnamed value may be a rare level. But in a flag, or with no known value, it is a mistake.
        positions = column.positions(values)
        named = len(column.levels)
        if (positions == named).any() and (column.levels == ("0", "1") or not (positions < named).any()):
            known = ", ".join(map(repr, column.levels[:MOST_LEVELS])) or "none that enough patients share"
            raise ValueError(f"Column {column.name!r} has values that the study lacks. It has {known}.")
        return column.encode(values)
    if isinstance(values, Labels):
        raise ValueError(f"Column {column.name!r} holds text in the profiles, but numbers in the study.")
    return column.encode(values)


def _unseen(function: Profiles, bins: Mapping[Trait, Bins], site: str | None) -> Findings:
    for trait, its in bins.items():
        is_unseen = ~function.seen(trait, its)
        off_scale = function.off_scale(trait)
        if trait.column is None:
            yield is_unseen, _too_few(trait.name)
        elif site in off_scale:
            yield (
                np.ones_like(is_unseen),
                f"Column {trait.name!r} is not on the network's scale at this site.",
            )
        elif off_scale:
            yield (
                is_unseen,
                f"Column {trait.name!r} is not on one scale at enough sites that have this value.",
            )
        else:
            yield is_unseen, f"Column {trait.name!r} has a value that next to nobody in the study had."


def _in_small_subgroups(request: PooledScore, profiles: Table) -> Findings:
    smaller_sides = lopsided_subgroups(request.question, request.plan)
    for name, inside in _given_subgroups(request, profiles).items():
        if name in smaller_sides:
            yield inside == smaller_sides[name], _too_few(name)


def _too_few(subgroup: str) -> str:
    return f"The study has too few patients on this side of the subgroup {subgroup!r}."

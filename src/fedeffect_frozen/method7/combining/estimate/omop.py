"""What an estimate says of the OMOP tables behind it: their versions, and what was adjusted for."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from itertools import chain

import msgspec

from ...exact.message import Message
from ...messages.cohort.provenance import SiteProvenance, read_provenance
from ...study.model import Question
from ...study.omop import columns
from ...study.omop.checks import unused_sets
from ...study.omop.design import design_of
from ...study.omop.domains import Domain
from ...study.omop.reasons import REASONS
from ...study.spelling import some_of

_MANY_UNMAPPED_PERCENT = 20  # a judgement
_MOST_NAMED = 8
_LACKS_TABLE = "some of its concepts belong in a table that is absent, empty or not allowed there"


class OmopSource(msgspec.Struct, frozen=True, kw_only=True):
    """One site's tables. A version that they do not state is null."""

    release: str | None
    vocabulary: str | None
    unmapped_percent: dict[Domain, int]
    """Of its patients' records in the covariates' windows, to the nearest 10."""
    differing_sets: tuple[str, ...]
    """The concept sets that resolve to other concepts than at most sites."""
    unusable_sets: tuple[str, ...]


class SetAccount(msgspec.Struct, frozen=True, kw_only=True):
    """One concept set's records, over all sites. Counts are rough, and a site omits a small one."""

    name: str | None
    """None for the doubts about deaths, observation periods and people."""
    people: int | None
    """In the sites' whole databases, with a record that counts."""
    doubts: dict[str, int]
    """By reason, the patients whose records were dropped or cut short, or nearly matched."""


class Labels(msgspec.Struct, frozen=True):
    """What a reader should call the arms, and the measurements among the covariates."""

    treated: str
    control: str
    covariates: dict[str, str]
    row: str | msgspec.UnsetType = msgspec.UNSET
    """What is counted, unless it is a patient."""


def labels(question: Question, summaries: Mapping[str, Message]) -> Labels:
    names: dict[str, str] = {}
    for site in sorted(summaries):
        names = read_provenance(question, summaries[site]).measurement_names | names
    design = design_of(question)
    first, second = design.arms
    if not design.entry:
        return Labels(first, second, names)
    return Labels(second, f"no {second}", names, "episode" if design.takes_all_episodes else msgspec.UNSET)


def describe(question: Question, summaries: Mapping[str, Message]) -> tuple[dict[str, OmopSource], list[str]]:
    """Each site's source, and the warnings about them and about the concept sets."""
    sites = {site: read_provenance(question, summaries[site]) for site in sorted(summaries)}
    usual = {}
    for name in sorted(question.concepts or ()):
        votes = Counter(_meaning(site, name) for site in sites.values() if site.set_hashes[name])
        usual[name] = max(votes, key=votes.__getitem__, default=None)
    sources = {
        name: OmopSource(
            release=site.release or None,
            vocabulary=site.vocabulary or None,
            unmapped_percent=site.unmapped_percent,
            differing_sets=tuple(
                each for each in usual if site.set_hashes[each] and _meaning(site, each) != usual[each]
            ),
            unusable_sets=tuple(each for each in usual if not site.set_hashes[each]),
        )
        for name, site in sites.items()
    }
    warnings = (
        _of_sets(question, sites, sources),
        _of_unrecorded(sites),
        _of_doubts(sites),
        _of_unmapped(sources),
    )
    return sources, [*chain(*warnings)]


def account(question: Question, summaries: Mapping[str, Message]) -> tuple[SetAccount, ...]:
    """For each concept set that the study uses."""
    people, doubts = Counter[str | None](), defaultdict[str | None, Counter[str]](Counter)
    for site in (read_provenance(question, summary) for summary in summaries.values()):
        people.update(site.people)
        for (name, reason), patients in site.doubts.items():
            doubts[name][reason] += patients
    used = sorted({*(question.concepts or ())} - {*unused_sets(question)})
    return tuple(
        SetAccount(name=name, people=people[name] or None, doubts=dict(sorted(doubts[name].items())))
        for name in [*used, *[None] * (None in doubts)]
    )


def _meaning(site: SiteProvenance, name: str) -> tuple[int, int | None]:
    return site.set_hashes[name], site.local_names.get(name)


def adjustment_warning(question: Question) -> str:
    """For a cohort that is too small for the sparse stage."""
    named = [name for name in question.covariates if not columns.measured(name)]
    measurements = len(question.covariates) - len(named)
    adjusted = some_of(named, _MOST_NAMED)
    if measurements:
        adjusted += f", and the latest value of {measurements} measurement{'s' * (measurements > 1)}"
    return (
        f"The estimate is adjusted only for {adjusted}. Too few patients share any other condition, drug or "
        "procedure for it to be used, so the estimate may be confounded by those. To adjust for a concept "
        "set, list it in `covariates`."
    )


def _of_sets(
    question: Question, sites: Mapping[str, SiteProvenance], sources: Mapping[str, OmopSource]
) -> Iterator[str]:
    unused = unused_sets(question)
    if unused:
        yield f"The study defines concept sets that it does not use: {some_of(unused, _MOST_NAMED)}."
    used = sorted({*(question.concepts or ())} - {*unused})
    differing = {name: [site for site in sources if name in sources[site].differing_sets] for name in used}
    unusable = {name: [site for site in sources if name in sources[site].unusable_sets] for name in used}
    if any(differing.values()):
        yield (
            "Some concept sets stand for other concepts at some sites than at the rest, as in another "
            f"version of the vocabulary, or under a local id: {_by_set(differing)}."
        )
    if any(unusable.values()):
        yield (
            "Some concept sets are blank at some sites, which do not allow them, lack their table, or do not "
            f"have each of their ids as a standard concept: {_by_set(unusable)}. Check the ids."
        )
    recorded = set().union(*(site.recorded_sets for site in sites.values()))
    if rare := [name for name in used if name not in recorded and len(unusable[name]) < len(sites)]:
        yield (
            "No site has more than a few patients with a record in these concept sets: "
            f"{some_of(rare, _MOST_NAMED)}. If that is a surprise, check their ids."
        )


def _by_set(sites: Mapping[str, list[str]]) -> str:
    listed = (f"{name} (at {some_of(where, _MOST_NAMED)})" for name, where in sites.items() if where)
    return some_of(listed, _MOST_NAMED, "; ")


def _of_unrecorded(sites: Mapping[str, SiteProvenance]) -> Iterator[str]:
    outcomes = sorted(set().union(*(its.unrecorded_outcomes for its in sites.values())))
    if outcomes:
        where = {
            name: [site for site in sites if name in sites[site].unrecorded_outcomes] for name in outcomes
        }
        yield (
            "Some sites record an outcome only in part, or have next to no record of one that others record, "
            f"so they are left out of it: {_by_set(where)}."
        )
    if interrupted := [site for site, its in sites.items() if its.has_outage]:
        yield (
            "A table that the study reads has next to no records for months at "
            f"{some_of(interrupted, _MOST_NAMED)}, or none with a standard concept, though observation "
            "periods go on. Those months count neither as prior observation nor, if the table holds the "
            "outcome, as time at risk."
        )
    if deathless := [site for site, its in sites.items() if not its.has_deaths]:
        yield (
            f"The death table is absent or empty at {some_of(deathless, _MOST_NAMED)}. Nobody counts as "
            "having died there, so death does not compete with the outcome, and risks may be misstated."
        )


def _of_doubts(sites: Mapping[str, SiteProvenance]) -> Iterator[str]:
    for reason, (finding, _, remedy, _) in REASONS.items():
        where = defaultdict(list)
        for site, its in sites.items():
            for name in (name for name, why in its.weighty_doubts if why == reason):
                where[name or "the cohort"].append(site)
        if where:
            cause = _LACKS_TABLE if "{table}" in finding else finding.format(example="")
            yield f"Records of {_by_set(dict(sorted(where.items())))} may be lost or misread: {cause}." + (
                f" {remedy}." if remedy else ""
            )


def _of_unmapped(sources: Mapping[str, OmopSource]) -> Iterator[str]:
    many = [
        f"about {percent}% of {domain} records at {site}"
        for site, source in sources.items()
        for domain, percent in source.unmapped_percent.items()
        if percent >= _MANY_UNMAPPED_PERCENT
    ]
    if many:
        yield (
            f"Many records have no standard concept: {some_of(many, _MOST_NAMED, '; ')}. They match no "
            "concept set, so outcomes and history are undercounted there."
        )

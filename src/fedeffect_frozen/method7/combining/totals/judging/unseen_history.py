"""What a site of OMOP tables cannot see of the history that other sites adjust for."""

from collections.abc import Callable, Mapping

from ....exact.message import Message
from ....messages.cohort.provenance import read_provenance
from ....messages.pooled import PooledScore
from ....study.omop.design import design_of
from ....study.omop.domains import CORE_DOMAINS

Divides = Callable[[set[str]], float]
"""How clearly the effects of some sites differ from those of the rest, as a squared z score."""


def unseen_history(
    request: PooledScore, summaries: Mapping[str, Message], divides: Divides
) -> dict[str, tuple[str, ...]]:
    """In words, for each site that misses anything. What no site can see sets none apart.

    Nor does an optional domain, unless the other sites' records of it may sway the treatment.
    """
    question = request.question
    needed = CORE_DOMAINS + (request.sparse.decisive_domains if request.sparse else ())
    sites = {site: read_provenance(question, summaries[site]) for site in sorted(summaries)}
    design = design_of(question)
    used = [domain for domain in needed if any(domain in its.used_domains for its in sites.values())]
    adjusted = [
        name
        for name in design.concepts
        if {*design.columns_of(name)} & {*question.covariates}
        and any(name in its.recorded_sets for its in sites.values())
    ]
    barring = _barring({site: its.barred for site, its in sites.items()}, divides)
    unseen = {}
    for site, its in sites.items():
        parts = [f"{domain} records" for domain in used if domain not in its.domains]
        parts += [f"the concept set {name!r}" for name in adjusted if not its.set_hashes[name]]
        if site in barring:
            parts.append("concepts that its policy bars")
        if parts:
            unseen[site] = tuple(parts)
    return unseen


def _barring(barred: Mapping[str, frozenset[int]], divides: Divides) -> set[str]:
    """The sites that bar what others see.

    If that is all of them, none could show the others' bias. They are then those that bar the one concept
    which best divides the sites' effects.
    """
    marks = frozenset.union(*barred.values()) - frozenset.intersection(*barred.values())
    barring = {site for site, its in barred.items() if its & marks}
    if len(barring) < len(barred):
        return barring
    return max(({site for site in barred if mark in barred[site]} for mark in sorted(marks)), key=divides)

"""What a site of OMOP tables cannot see of the history that other sites adjust for."""

from collections.abc import Mapping

from ...exact.message import Message
from ...messages.cohort.provenance import read_provenance
from ...study.model import Question
from ...study.omop.design import design_of
from ...study.omop.events import HISTORY_DOMAINS


def unseen_history(question: Question, summaries: Mapping[str, Message]) -> dict[str, tuple[str, ...]]:
    """In words, for each site that misses anything. What no site can see sets none apart."""
    sites = {site: read_provenance(question, summaries[site]) for site in sorted(summaries)}
    design = design_of(question)
    used = [domain for domain in HISTORY_DOMAINS if any(domain in its.used_domains for its in sites.values())]
    adjusted = [
        name
        for name in design.concepts
        if {*design.columns_of(name)} & {*question.covariates}
        and any(name in its.recorded_sets for its in sites.values())
    ]
    do_all_bar = all(its.bars_history for its in sites.values())
    unseen = {}
    for site, its in sites.items():
        parts = [f"{domain} records" for domain in used if domain not in its.domains]
        parts += [f"the concept set {name!r}" for name in adjusted if not its.set_hashes[name]]
        if its.bars_history and not do_all_bar:
            parts.append("concepts that its policy bars")
        if parts:
            unseen[site] = tuple(parts)
    return unseen

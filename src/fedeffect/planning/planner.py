"""The order of a study's rounds: Profile, the learner's, Census and Score."""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from fedeffect.exact.message import Message
from fedeffect.messages.cohort.concept_counts import ConceptName
from fedeffect.messages.cohort.conventions import Convention
from fedeffect.messages.cohort.encoding import Number, SourceColumn
from fedeffect.messages.cohort.profile_summary import read_profile
from fedeffect.messages.cohort.provenance import homes_of_sets, usual_names, usual_outcomes
from fedeffect.messages.request import Header, header_of
from fedeffect.planning import pooled
from fedeffect.planning.cohort.agreed_conventions import agree_conventions, units_of_lookbacks
from fedeffect.planning.cohort.consensus import AgreedColumns
from fedeffect.planning.cohort.dated import dated_covariates
from fedeffect.planning.cohort.declared import as_read, for_requests
from fedeffect.planning.cohort.measurements import with_common_measurements
from fedeffect.planning.cohort.registered import RegisteredSite, RegisteredSites
from fedeffect.planning.cohort.secondary_bounds import agree_secondary
from fedeffect.planning.cohort.unheard import Conversion, Unheard, conversions
from fedeffect.planning.step import Step
from fedeffect.planning.width import check_least_width
from fedeffect.study.model import Question
from fedeffect.study.outcomes import continuous_outcomes
from fedeffect.study.roles import profile_sources


class _Standing(msgspec.Struct, frozen=True):
    """The first step's memo: what the standing profiles give. It is renewed once the round has closed."""

    conventions: tuple[Convention, ...] = ()
    columns: AgreedColumns | None = None
    unheard: tuple[Unheard, ...] = ()
    conversions: tuple[Conversion, ...] = ()
    source_columns: tuple[SourceColumn, ...] = ()
    dated: tuple[int, ...] = ()
    outcomes_in_tables: dict[str, Number] = {}
    concept_names: tuple[ConceptName, ...] = ()
    people: dict[str, int] = {}
    """Of each site that was heard, if any was not and tables are made for the study."""


def first_step(question: Question, registered: RegisteredSites | None = None, dry_run: bool = False) -> Step:
    """The Profile round. Raises StudyError if the sites' codings conflict."""
    registered = registered or RegisteredSites()
    chosen = registered.chosen_by(question)
    if question.intake.is_mapped:
        standing = _Standing(agree_conventions(question, chosen.declaring(registered.dictionary)))
    else:
        sizes = {name: site.rows for name, site in chosen.sites.items()}
        heard = sorted(sizes.keys() - registered.unheard) if registered.unheard & sizes.keys() else ()
        standing = _Standing(
            concept_names=chosen.concept_names(), people={name: sizes[name] for name in heard}
        )
        chosen = RegisteredSites(
            {name: RegisteredSite(sizes[name], None, _nothing, _nothing) for name in sizes}
        )
    dictionary = for_requests(registered.dictionary, question, chosen.sites)
    dated = dated_covariates(question, chosen)
    chosen = as_read(chosen, registered.dictionary)
    if (columns := chosen.columns(question)) and not dry_run:
        check_least_width(question, columns)
    silent = ((name, site) for name, site in chosen.sites.items() if name in registered.unheard)
    unheard = tuple(Unheard.of(question, name, site, bool(columns)) for name, site in silent)
    converted = tuple(conversions(question, chosen)) if unheard and not columns else ()
    sources = map(chosen.source, profile_sources(question))
    standing = replace(standing, columns=columns, unheard=unheard, conversions=converted)
    standing = replace(standing, source_columns=tuple(filter(None, sources)), dated=dated)
    wholes = {name: chosen.agreed(name, measured=True) for name in continuous_outcomes(question)}
    numbers = {name: each.column for name, each in wholes.items() if each and isinstance(each.column, Number)}
    standing = replace(standing, outcomes_in_tables=numbers)
    counts_only = dry_run or standing.columns is not None
    header = Header(
        "profile", question, standing.conventions, dictionary, counts_only=counts_only, dry_run=dry_run
    )
    if question.intake.is_mapped and not counts_only:
        header = replace(header, room=chosen.room(question))
    return Step("profile", header.request(), memo=Message(msgspec.to_builtins(standing)))


def _nothing(column: str) -> None:
    return None


def next_step(step: Step, summaries: Mapping[str, Message]) -> Step:
    """The round after `step`. Any of the sites asked may be missing from `summaries`, or all of them."""
    if step.final:
        raise ValueError("No round follows the Score round.")
    if header_of(step.request).step != "profile":
        return pooled.advance(step, summaries)
    header, sizes = profiled(step, summaries)
    standing = msgspec.convert(step.memo.meta, _Standing)
    rows = max(sum(sizes.values()), 1)
    treated = sum(int(summaries[site].arrays["rows"][1]) for site in sizes)
    # A site that has not answered is taken to have as large a share of its table in the cohort as the others.
    outside = sum(max(int(summaries[site].arrays["attrition"][0]), 0) for site in sizes)
    in_tables = rows + outside
    if not header.question.intake.is_mapped:  # its attrition begins with a part of those who are registered
        in_tables = max(sum(standing.people.get(site, 0) for site in sizes), rows)
    unheard = sum(site.rows for site in standing.unheard) * rows / in_tables
    return pooled.begin(header, sizes, unheard, (treated + 1) / (rows + 2), standing.concept_names)


def profiled(step: Step, summaries: Mapping[str, Message]) -> tuple[Header, dict[str, int]]:
    """The header once the Profile round has closed, and the cohort's size at each site that answered."""
    header = header_of(step.request)
    standing, question = msgspec.convert(step.memo.meta, _Standing), header.question
    read = {site: read_profile(summaries[site]) for site in sorted(summaries)}
    for conversion in standing.conversions:
        if conversion.site in read:
            read[conversion.site] = conversion.of_profile(read[conversion.site])
    unheard = [(site.rows, site.described) for site in standing.unheard]
    if question.intake.has_provenance:
        header = replace(header, usual_outcomes=usual_outcomes(question, summaries.values()))
        header = replace(header, homes=homes_of_sets(question, summaries.values()))
        header = replace(header, local_names=usual_names(question, summaries.values()))
        units = units_of_lookbacks(question, [summaries[site] for site in sorted(summaries)])
        standing = replace(standing, conventions=tuple(units))
        question, read, unheard = with_common_measurements(question, read, summaries, unheard)
        header = replace(header, question=question)
    profiles, sizes = [*read.values()], {site: profile.rows for site, profile in read.items()}
    columns = standing.columns or AgreedColumns.of_cohort(question, profiles, unheard)
    columns = replace(columns, outcome_in_tables=standing.outcomes_in_tables.get(question.outcome))
    may_lack_outcomes = any(site.may_lack_outcomes for site in standing.unheard)
    encoding = columns.encoding(header, profiles, may_lack_outcomes, standing.dated)
    encoding = replace(encoding, others=agree_secondary(header, profiles, standing.outcomes_in_tables))
    header = replace(
        header, conventions=standing.conventions, counts_only=False, room=None, encoding=encoding
    )
    header = replace(header, source_columns=standing.source_columns)
    return header, sizes

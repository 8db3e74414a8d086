"""`site check` for a source of OMOP tables. Nothing here leaves the site."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from fedeffect.data.omop import bars, survey, vocabulary
from fedeffect.data.omop.opening import opened
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.dictionary.guesses import Guess
from fedeffect.site.access.policy import Policy
from fedeffect.site.copies import cohorts_folder
from fedeffect.site.findings import Finding
from fedeffect.site.home import SiteHome
from fedeffect.site.omop.cohorts import allowance, versions_in
from fedeffect.support.checked import Damaged

_SPILL = "tmp_spill__"  # a name that `copies.sweep_checks` knows
_RECENT, _FEW = 5, 11  # cohorts, and patients


def check_omop(
    source: Source,
    policy: Policy,
    scratch: Path,
    draft: Callable[[Sequence[Guess]], Iterable[Finding]] = lambda _: (),
) -> list[Finding]:
    """`draft` is given what the settings left open."""
    access = policy.omop_access()
    with opened(source, allowance(policy.resources), scratch / _SPILL) as (engine, tables):
        tables.store.check(access)
        sample = survey.draw_sample(engine, tables)
        vocabulary_version, _ = vocabulary.versions(engine, tables)
        barred = vocabulary.names_of(engine, tables, list(access.barred))
        open_bars = bars.unenforceable(engine, tables, access)
        faults = list(survey.faults(engine, tables, access))
    overview = (
        f"The OMOP tables have {sample.people:,} people. Vocabulary: {vocabulary_version or 'not stated'}."
    )
    if sample.sampled < sample.people:
        overview += f" Their records were checked for a random {sample.sampled:,}."
    findings = [Finding("note", None, overview), *draft(tables.store.guesses(access))]
    if denial := policy.omop_denial():
        advice = (
            denial if policy.omop.domains else "No domain is allowed. List some under [omop] in policy.toml."
        )
        findings.append(Finding("error", None, advice))
    for concept in access.barred:
        if concept in barred and concept not in open_bars:
            findings.append(
                Finding("note", None, f"{concept} {barred[concept]} is barred, with its descendants.")
            )
    findings += [Finding("error", None, sentence) for sentence in open_bars.values()]
    return findings + [
        Finding("warning" if each.is_serious else "note", each.table, each.message) for each in faults
    ]


def recent_doubts(home: SiteHome) -> Iterator[Finding]:
    """The exact counts behind the cohorts that were last used. Studies are told only rough ones."""
    said = set()
    for version in versions_in(cohorts_folder(home))[:_RECENT]:
        try:
            cohort = StoredCohort(cohorts_folder(home) / version, has_history=False)
        except Damaged:  # or the node has just deleted it
            continue
        stated, (first, second) = cohort.provenance, cohort.manifest.design.arms
        for doubt in sorted(stated.doubts, key=lambda each: not each.could_matter):
            name = doubt.concept_set
            if doubt.patients is None or (about := (stated.set_hashes.get(name or ""), doubt.reason)) in said:
                continue
            said.add(about)
            used = f" {stated.set_people.get(name, 0):,} people have a record that counts." if name else ""
            example = f" The commonest is {doubt.example[0]}." if doubt.example else ""
            bound = (
                "You have accepted it." if doubt.tolerated is None else f"It counts from {doubt.tolerated:,}."
            )
            yield Finding(
                "warning" if doubt.could_matter and doubt.patients >= _FEW else "note",
                doubt.column or name,
                f"Patients with {doubt.reason}, in the cohort of {first} and {second}: {doubt.patients:,}."
                f"{example}{used} {bound}",
            )

"""`site check` for a source of OMOP tables. Nothing here leaves the site."""

from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from fedeffect.data.omop import bars, survey, vocabulary
from fedeffect.data.omop.opening import opened
from fedeffect.data.sources.source import Source
from fedeffect.dictionary.guesses import Guess
from fedeffect.site.access.policy import Policy
from fedeffect.site.findings import Finding
from fedeffect.site.omop.cohorts import allowance

_SPILL = "tmp_spill__"  # a name that `copies.sweep_checks` knows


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

"""A paper's tables and figures, in order. A name is both an anchor on the page and a file's stem."""

from collections import Counter
from dataclasses import replace

from fedeffect.console.exhibits import Exhibit, TextTable, is_figure
from fedeffect.console.guesses import guesses_table
from fedeffect.console.paper import checks, effects, limits, patients, sites
from fedeffect.console.paper.answer import Paper

_WITHOUT_EFFECTS = ("diagnostics", "omissions", "guesses", "concept-sets", "site-checks", "transfer")


def sections(paper: Paper) -> dict[str, dict[str, Exhibit]]:
    """By heading, the exhibits that have anything in them, with numbered titles."""
    numbers: Counter[str] = Counter()
    found: dict[str, dict[str, Exhibit]] = {}
    for heading, drafts in _drafts(paper).items():
        for name, exhibit in drafts.items():
            if exhibit is None or (isinstance(exhibit, TextTable) and not exhibit.lines):
                continue
            kind = "Figure" if is_figure(exhibit) else "Table"
            numbers[kind] += 1
            title = f"{kind} {numbers[kind]}. {exhibit.title}"
            notes = [*exhibit.notes]
            if heading != "Patients" and name not in _WITHOUT_EFFECTS:
                notes += limits.notes(
                    paper.estimate, paper.outcome, of_every_outcome=name.endswith("outcomes")
                )
            found.setdefault(heading, {})[name] = replace(exhibit, title=title, notes=notes)
    return found


def exhibits(paper: Paper) -> dict[str, Exhibit]:
    return {name: exhibit for section in sections(paper).values() for name, exhibit in section.items()}


def _drafts(paper: Paper) -> dict[str, dict[str, Exhibit | None]]:
    modifiers = enumerate(paper.estimate.modifiers, 1)
    return {
        "Patients": {
            "flow": patients.flow(paper),
            "preference": patients.preference(paper),
            "table-one": patients.table_one(paper),
            "history": patients.common_history(paper),
            "trimming": patients.trimming(paper),
            "balance": patients.balance(paper),
        },
        "Results": {
            "curves": effects.curves(paper),
            "rates": effects.rates(paper),
            "outcomes": effects.outcomes(paper),
            "further-outcomes": effects.further_outcomes(paper),
            "other-measures": effects.other_measures(paper),
        },
        "Variation": {
            "subgroups": effects.subgroups(paper),
            "subgroup-arms": effects.subgroup_arms(paper),
            "contrasts": effects.contrasts(paper),
            **{f"modifier-{place}": effects.modifier(paper, name) for place, name in modifiers},
        },
        "Checks": {
            "calibration": checks.calibration(paper),
            "sensitivity": checks.sensitivity(paper),
            "negative-controls": checks.negative_controls(paper),
            "diagnostics": checks.diagnostics(paper),
            "omissions": checks.omissions(paper),
            "guesses": guesses_table(paper.publication.guesses, len(paper.estimate.sites)),
            "concept-sets": patients.concept_sets(paper.estimate),
        },
        "Hospitals": {
            "sites": sites.effects(paper),
            "site-checks": sites.failed_checks(paper),
            "site-ratios": sites.ratios(paper),
            "transfer": sites.transfer(paper),
        },
    }

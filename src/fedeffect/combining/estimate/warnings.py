"""The sentences that a reader must see beside the headline."""

from collections.abc import Callable, Iterator, Sequence

from msgspec import UNSET

from fedeffect.combining.estimate.types import Diagnostic, Interval, Site
from fedeffect.study.model import Question
from fedeffect.study.spelling import some_of

DISCORDANT = (
    "Discordant with the other sites, for like patients: {}. The headline replaces each by what the others "
    "imply for its patients, and its interval also spans face_value, which takes every site as it reports. "
    "The data cannot tell bias from a true difference."
)
FAMILIES = (
    "The sites form {} families with different effects for like patients. Nobody is replaced, and the "
    "headline averages over them: read each site's own effect."
)

_MOST_NAMED = 12
_MISSING = {"absent": "absent", "declined": "declined", "not_estimable": "not estimable"}


def chosen(question: Question) -> Iterator[str]:
    if (choice := question.sites) is not UNSET:
        what = f"use only {names_of(choice.only)}" if choice.only else f"leave out {names_of(choice.exclude)}"
        yield f"The study chose to {what}. No figure, share or range here speaks for the sites left out."


def missing(rows: int, sites: Sequence[Site]) -> Iterator[str]:
    groups = {word: [s.site for s in sites if s.status == status] for status, word in _MISSING.items()}
    count = sum(map(len, groups.values()))
    if count:
        share = rows / (rows + sum(site.expected_rows or 0 for site in sites))
        listed = "; ".join(f"{word}: {names_of(names)}" for word, names in groups.items() if names)
        yield (
            f"{count} of {len(sites)} sites did not contribute ({listed}). The effect is for the other "
            f"sites' patients, {100 * share:.4g}% of all; whole_network allows for the rest."
        )


def calibration(spanned: Interval | None) -> Iterator[str]:
    if spanned is not None:
        yield (
            f"With a bias like the negative controls', the effect is {spanned.estimate:.3g} "
            f"({spanned.low:.3g} to {spanned.high:.3g}). The headline's interval spans that too."
        )


def failed_at_sites(
    sites: Sequence[Site], checks: Sequence[Diagnostic], hold_much: Callable[[Sequence[str]], bool]
) -> Iterator[str]:
    """Names the sites at which each check failed.

    Among many sites, some small one fails some check in nearly every study. So a check must
    also fail for the network, or at sites with many of the patients.
    """
    overall = {check.name for check in checks if check.verdict == "fail"}
    failed: dict[str, list[str]] = {}
    for site in sites:
        for check in site.diagnostics:
            if check.verdict == "fail":
                failed.setdefault(check.name, []).append(site.site)
    for name, where in sorted(failed.items()):
        if name in overall or (name != "model_bias" and hold_much(where)):
            yield f"The {name.replace('_', ' ')} check failed at {names_of(where)}."


def names_of(names: Sequence[str]) -> str:
    return some_of((f"'{name}'" for name in names), _MOST_NAMED)

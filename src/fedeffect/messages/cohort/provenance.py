"""What a site says of the OMOP tables behind its Profile and Score summaries.

A site makes these arrays safe to send as they are, so they get no further noise.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache
from itertools import compress

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fedeffect.exact.message import Message, sha256
from fedeffect.messages import layout
from fedeffect.messages.gaps import shares_of
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import outcomes_of
from fedeffect.study.omop.domains import DOMAINS, Domain
from fedeffect.study.omop.reasons import REASONS
from fedeffect.study.omop.sections import folded

VERSION_BYTES = 48
NAME_BYTES = 112
BARRED_MARKS = 1024
"""A concept's mark is its place among those that a request lists, modulo this."""
LEAST_VALUES = 100
"""The patients with a value, from whom a site nearly always tells a lone lookback's scale."""
_DIGITS = (10, 11, 12, 13, 14, 16, 18, 20, 22, 25, 28, 32, 36, 40, 45, 50, 56, 63, 70, 80, 90)
STEPS = np.array([*range(10), *(digits * 10**power for power in range(9) for digits in _DIGITS)])
"""The counts to which a site rounds its account of records."""

OFFERED_MEASUREMENTS = 24
"""In Profile, a site describes this many of its commonest measurements after the covariates. A judgement."""


@dataclass(frozen=True)
class SiteProvenance:
    vocabulary: str
    release: str
    set_hashes: dict[str, int]
    """0 for a concept set that the site cannot use."""
    recorded_sets: set[str]
    """Those in which enough patients have a record."""
    unmapped_percent: dict[Domain, int]
    measurement_names: dict[str, str]
    """For those among the covariates of which enough patients have a value."""
    domains: set[Domain]
    """Those that it allows, and whose table has a row."""
    used_domains: set[Domain]
    """Those in which enough of its cohort have a history with standard concepts."""
    has_deaths: bool
    has_outage: bool
    barred: frozenset[int]
    """In Score: the marks of the concepts that the sparse model reads and its policy bars."""
    outcomes: dict[str, tuple[float, Domain]]
    """For those that enough of its people have: a lower bound on their share, and the usual domain."""
    unrecorded_outcomes: set[str]
    """In Score: those that it is left out of."""
    local_names: dict[str, int]
    """The `mark_of_names` of each set that lists local ids."""
    scales: dict[str, tuple[float, float]]
    """In Profile: a rough median and spread of each tested one of the `latest_values` that many have."""
    people: dict[str, int]
    """About how many in its whole database have a record of each set. 0 if they are too few to show."""
    doubts: dict[tuple[str | None, str], int]
    """About how many patients each reason touches, by concept set. None is for people and deaths."""
    weighty_doubts: set[tuple[str | None, str]]
    """Those that could move the answer, though the site has stayed in."""


class UsualOutcome(Struct, frozen=True):
    """How the sites that record an outcome do so, in their whole databases."""

    least_share: float
    domains: tuple[Domain, ...]


def shapes(question: Question, describes: bool) -> layout.Shapes:
    """Concept sets are in the order of their names. A measurement is its concept and its unit."""
    if not question.intake.has_provenance:
        return {}
    sets = len(question.concepts or ())
    outcomes = len(outcomes_of(question))
    return {
        "omop_domains": ("uint8", (len(DOMAINS),)),
        "omop_used_domains": ("uint8", (len(DOMAINS),)),
        "omop_has_deaths": ("uint8", (1,)),
        "omop_has_outage": ("uint8", (1,)),
        "omop_barred": ("uint8", (BARRED_MARKS // 8,)),
        "omop_outcome_shares": ("uint8", (outcomes,)),  # as `halvings`
        "omop_outcome_domains": ("uint8", (outcomes,)),
        "omop_unrecorded": ("uint8", (outcomes,)),
        "omop_versions": ("uint8", (2, VERSION_BYTES)),
        "omop_set_hashes": ("int64", (sets,)),
        "omop_recorded_sets": ("uint8", (sets,)),
        "omop_local_names": ("int64", (sets,)),
        "omop_account": (
            "uint8",
            (sets + 1, 1 + len(REASONS)),
        ),  # places in `STEPS`, of those used and doubted
        "omop_weighty": ("int64", (sets + 1,)),  # a bit for each reason
        "omop_scales": ("float64", (len(latest_values(question)), 2)),
        "omop_homes": ("uint8", (sets,)),  # a bit for each domain
        "omop_unmapped_percent": ("uint8", (len(DOMAINS),)),
        "omop_names": ("uint8", (len(measurements_of(question)), NAME_BYTES)),
        "omop_measurements": ("int64", (OFFERED_MEASUREMENTS * describes, 2)),
    }


def check(summary: Message) -> None:
    layout.check_range(summary, "omop_versions", ord(" "), ord("~"))
    layout.check_range(summary, "omop_names", ord(" "), ord("~"))
    for name in (
        "recorded_sets",
        "domains",
        "used_domains",
        "has_deaths",
        "has_outage",
        "unrecorded",
    ):
        layout.check_range(summary, f"omop_{name}", 0, 1)
    layout.check_range(summary, "omop_outcome_domains", 0, len(DOMAINS) - 1)
    layout.check_range(summary, "omop_scales", [-1e40, 0], 1e40)
    layout.check_range(summary, "omop_account", 0, len(STEPS) - 1)
    layout.check_range(summary, "omop_unmapped_percent", 0, 100)
    layout.check_range(summary, "omop_measurements", 0, columns.LARGEST_ID)


def read_provenance(question: Question, summary: Message) -> SiteProvenance:
    arrays = summary.arrays
    vocabulary, release = (each.tobytes().decode().strip() for each in arrays["omop_versions"])
    sets = sorted(question.concepts or ())
    names = (each.tobytes().decode().strip() for each in arrays["omop_names"])
    outcomes = outcomes_of(question)
    shares = (shares_of(arrays["omop_outcome_shares"]) / 2).tolist()
    recorded = zip(outcomes, shares, arrays["omop_outcome_domains"].tolist(), strict=True)
    rows = [*sets, None]
    scales = zip(latest_values(question), arrays["omop_scales"].tolist(), strict=True)
    account = STEPS[arrays["omop_account"]]
    return SiteProvenance(
        vocabulary,
        release,
        dict(zip(sets, arrays["omop_set_hashes"].tolist(), strict=True)),
        {name for name, is_recorded in zip(sets, arrays["omop_recorded_sets"], strict=True) if is_recorded},
        dict(zip(DOMAINS, arrays["omop_unmapped_percent"].tolist(), strict=True)),
        {column: name for column, name in zip(measurements_of(question), names, strict=True) if name},
        domains=set(compress(DOMAINS, arrays["omop_domains"])),
        used_domains=set(compress(DOMAINS, arrays["omop_used_domains"])),
        has_deaths=bool(arrays["omop_has_deaths"][0]),
        has_outage=bool(arrays["omop_has_outage"][0]),
        barred=frozenset(np.flatnonzero(np.unpackbits(arrays["omop_barred"])).tolist()),
        outcomes={name: (share, DOMAINS[domain]) for name, share, domain in recorded if share},
        unrecorded_outcomes=set(compress(outcomes, arrays["omop_unrecorded"])),
        local_names={
            name: mark for name, mark in zip(sets, arrays["omop_local_names"].tolist(), strict=True) if mark
        },
        scales={column: (centre, spread) for column, (centre, spread) in scales if spread},
        people=dict(zip(sets, account[:-1, 0].tolist(), strict=True)),
        doubts={
            (rows[row], [*REASONS][at]): int(account[row, 1 + at]) for row, at in np.argwhere(account[:, 1:])
        },
        weighty_doubts={
            (row, reason)
            for row, bits in zip(rows, arrays["omop_weighty"].tolist(), strict=True)
            if bits
            for at, reason in enumerate(REASONS)
            if bits >> at & 1
        },
    )


def latest_values(question: Question) -> list[str]:
    """The lookbacks and measures of a latest value."""
    summed_up = (question.lookbacks or {}) | (question.measures or {})
    return sorted(name for name, each in summed_up.items() if each.units)


@lru_cache(maxsize=4096)
def mark_of_names(names: str) -> int:
    """A hash of what a site calls a set's local ids, which is never 0."""
    return int(sha256(folded(names).encode())[:14], 16) + 1


def usual_names(question: Question, summaries: Iterable[Message]) -> dict[str, int]:
    """For each set that lists local ids, the mark that most sites give it, or 0 if they are split."""
    sites = [read_provenance(question, summary).local_names for summary in summaries]
    usual = {}
    for name in sorted({name for site in sites for name in site}):
        marks = Counter(site[name] for site in sites if name in site)
        [(mark, votes)] = marks.most_common(1)
        usual[name] = mark if 2 * votes > marks.total() else 0
    return usual


def usual_outcomes(question: Question, summaries: Iterable[Message]) -> dict[str, UsualOutcome]:
    """For the outcomes that some site records."""
    sites = [read_provenance(question, summary).outcomes for summary in summaries]
    usual = {}
    for name in outcomes_of(question):
        if stated := [site[name] for site in sites if name in site]:
            shares, domains = zip(*stated, strict=True)
            usual[name] = UsualOutcome(min(shares), tuple(sorted({*domains})))
    return usual


def homes_of_sets(question: Question, summaries: Iterable[Message]) -> dict[str, tuple[Domain, ...]]:
    """The domains, other than those of its listed ids, in which any site has many of a set's records."""
    marks = np.bitwise_or.reduce([summary.arrays["omop_homes"] for summary in summaries])
    return {
        name: tuple(domain for at, domain in enumerate(DOMAINS) if mark >> at & 1)
        for name, mark in zip(sorted(question.concepts or ()), marks.tolist(), strict=True)
        if mark
    }


def measurements_of(question: Question) -> list[str]:
    return [name for name in question.covariates if columns.measured(name)]


def offered(summary: Message) -> list[str]:
    """The columns that a Profile summary describes after the covariates. Concept 0 is padding."""
    return [columns.measurement(*pair) for pair in summary.arrays["omop_measurements"].tolist()]


def padding(count: int) -> list[str]:
    return [columns.measurement(0, unit) for unit in range(count)]


def with_measurements(question: Question, measurements: list[str]) -> Question:
    return replace(question, covariates=(*question.covariates, *measurements))


def with_room_for_measurements(question: Question) -> Question:
    """A question with as many columns as a Profile summary describes."""
    return with_measurements(question, padding(OFFERED_MEASUREMENTS * question.intake.has_history))


def without_measurements(question: Question) -> Question:
    """The question as a hospital approves it, whichever measurements the planner then adds."""
    if not question.intake.has_history:
        return question
    kept = (name for name in question.covariates if name in question.modifiers or not columns.measured(name))
    return replace(question, covariates=tuple(kept))

"""What the sites' own effects say: who borrows from whom, and who is unlike the rest.

It reads only the summaries' open parts, so it can decide which sites are opened together. A site's *level* is
its own effect less what the shared models expect for its patients, so a different mix is no disagreement.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

import numpy as np

from fedeffect.combining.estimate.apart import lying_apart
from fedeffect.combining.estimate.discordance import MARGIN, judge
from fedeffect.combining.totals.figures import Pooled
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.unseen_history import unseen_history
from fedeffect.combining.transfer.evidence import EvidenceSums, Flags
from fedeffect.combining.transfer.posterior import Borrowing, borrow
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.conventions import site_mark
from fedeffect.messages.gaps import gaps_of, shares_of
from fedeffect.messages.pooled import PooledScore
from fedeffect.study.derived import sources
from fedeffect.study.roles import formulas

Standing = Literal["agreeing", "discordant", "apart", "lacking"]
"""A site is `apart` if it is unlike others that are too few to overrule it. One that is `lacking` a covariate
may have a bias that the others do not."""


@dataclass(frozen=True)
class Level:
    """In standardised units."""

    estimate: float
    standard_error: float
    degrees_of_freedom: float
    allowance: float


@dataclass(frozen=True)
class Agreement:
    """Its arrays run over `names`, the sites that have an effect of their own."""

    names: tuple[str, ...]
    own: tuple[Reading, ...]
    expected: Floats
    borrowing: Borrowing | None
    """Of the levels. It is None if no site has one."""
    standing: dict[str, Standing]
    """Of every site."""
    has_majority: bool
    gaps: dict[str, tuple[int, ...]]
    """The covariates that each site lacks, if any, and that may have guided its treatment."""
    unmeasured: dict[str, tuple[int, ...]]
    """Those that the dictionary says that it never measures, which guided nobody."""
    unseen: dict[str, tuple[str, ...]]
    """What each site of OMOP tables cannot see, if anything, of all that other sites adjust for."""

    @classmethod
    def of(cls, request: PooledScore, summaries: Mapping[str, Message]) -> "Agreement":
        own = {}
        filled = {}
        for site in sorted(summaries):
            summary = summaries[site]
            filled[site] = shares_of(summary.arrays["filled"])
            if plan := request.own_plan(summary):
                reading = Reading(
                    Pooled(plan, [request.own_total(site, summary, plan)]), request.encoding, 0.0
                )
                if reading.headline is not None:
                    own[site] = reading
        # A measurement that OMOP tables lack was never made, so it guided nobody.
        lacked = [] if request.question.is_omop else gaps_of(floats([*filled.values()]))
        gaps = {}
        unmeasured = {}
        for site, gap in zip(filled, lacked, strict=False):
            if never := tuple(at for at in gap if _is_never_measured(request, site, at)):
                unmeasured[site] = never
            if others := tuple(at for at in gap if at not in never):
                gaps[site] = others
        unseen = unseen_history(request.question, summaries) if request.question.is_omop else {}
        standing: dict[str, Standing] = {
            site: "lacking" if site in gaps or site in unseen else "agreeing" for site in filled
        }
        if not own:
            return cls((), (), np.zeros(0), None, standing, True, gaps, unmeasured, unseen)

        expected = floats([_expected(reading) for reading in own.values()])
        levels = [_level(reading, mean) for reading, mean in zip(own.values(), expected, strict=True)]
        sums = _evidence(levels, floats([reading.rows[0] + reading.rows[1] for reading in own.values()]))
        borrowing = borrow(sums)
        found = judge(borrowing, levels)
        discordant = found.discordant
        if discordant.any():  # they would bias their own replacement
            borrowing = borrow(sums, off_support=discordant)
        apart = _apart(levels, ~discordant, MARGIN * borrowing.evidence.scaling.unit)
        for site, is_discordant, is_apart in zip(own, discordant, apart, strict=True):
            if is_discordant or is_apart:
                standing[site] = "discordant" if is_discordant else "apart"
        return cls(
            tuple(own),
            tuple(own.values()),
            expected,
            borrowing,
            standing,
            found.has_majority,
            gaps,
            unmeasured,
            unseen,
        )

    def is_lacking(self, site: str) -> bool:
        return site in self.gaps or site in self.unseen

    def sites(self, standing: Standing) -> list[str]:
        return [site for site, its in self.standing.items() if its == standing]


def _is_never_measured(request: PooledScore, site: str, covariate: int) -> bool:
    """A derived covariate is so if one of its columns is, and none was merely left out."""
    question = request.question
    columns = sources([question.covariates[covariate]], formulas(question))
    notes = {request.header.dictionary.entry(column).at.get(site_mark(site)) for column in columns}
    return "never measured" in notes and "left out" not in notes


def _expected(reading: Reading) -> float:
    expected = reading.totals.part("expected")
    assert expected is not None and reading.headline is not None
    return float(expected.values[0] / reading.headline.arms.denominators[0])


def _level(reading: Reading, expected: float) -> Level:
    effect = reading.headline
    assert effect is not None
    return Level(effect.estimate - expected, effect.standard_error, effect.arms.degrees, effect.allowance)


def _evidence(levels: list[Level], rows: Floats) -> EvidenceSums:
    """For a basis that has only the intercept."""
    own = floats([level.estimate for level in levels])
    errors = floats([level.standard_error for level in levels])
    return EvidenceSums(
        rows, own, errors * errors, rows[:, None], rows[:, None, None], (rows * own)[:, None], 1
    )


def _apart(levels: list[Level], among: Flags, immaterial: float) -> Flags:
    chosen = [level for level, is_among in zip(levels, among, strict=True) if is_among]
    errors = floats([level.standard_error for level in chosen])
    found = np.zeros(len(levels), bool)
    found[among] = lying_apart(
        floats([level.estimate for level in chosen]),
        errors * errors,
        floats([level.degrees_of_freedom for level in chosen]),
        np.zeros(len(chosen)),
        floats([immaterial + level.allowance for level in chosen]),
    )
    return found

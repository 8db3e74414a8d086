"""Agrees one encoding from the sites' profiles. Each site has one vote, so no large one imposes its coding.

journal/encoding.md gives the design. Constants that name no source are judgements, with no recorded tuning.
"""

import math
import operator
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from statistics import median_low

import numpy as np
from msgspec import UNSET, Struct
from msgspec.structs import replace

from fedeffect.exact.maths import Floats, total
from fedeffect.messages.cohort.conventions import Recorded
from fedeffect.messages.cohort.description import (
    FEW_VALUES,
    MOST_LEVELS,
    NORMAL_SCORES,
    PROBABILITIES,
    Description,
    Kind,
)
from fedeffect.messages.cohort.encoding import (
    LARGE_FACTOR,
    MOST_MERGED,
    Category,
    Encoding,
    Number,
    Outcome,
    Typical,
)
from fedeffect.messages.cohort.profile_summary import Profile
from fedeffect.messages.learner.problem import CODE_UNIT, ROWS_TO_SEND_TAILS
from fedeffect.messages.request import Header
from fedeffect.planning.cohort.outcome_bounds import agree_outcome
from fedeffect.study.codes import as_number
from fedeffect.study.model import Question
from fedeffect.study.omop.columns import CARE_SITE
from fedeffect.study.seasons import SEASON_TERMS

_MASS = np.diff(np.r_[0.0, (PROBABILITIES[1:] + PROBABILITIES[:-1]) / 2, 1.0])
"""The probability that each quantile stands for."""
_MOST_UNCROWDED = 48
"""With more levels, shrinking their terms leaves confounding, so the models also get each level's rate of
treatment. journal/coding.md has the remedy's trials, though not of this threshold."""
_NAMES_MOST = 5000  # patients, from which a site can name nearly all of its levels
_NEGLIGIBLE = 0.001
"""A share of unknown outcomes up to which they need no model."""
_MOST_PLAIN, _ROWS_TO_LEARN_SHAPES = 24, 2_000_000
"""The most skewed covariates that the models also see on their own scale, and the cohort's size from which
none are. A second scale slows the search, and a large study can learn the shape without it."""
_ROWS_TO_LEARN_TAILS = 10_000
"""Smaller sites cannot learn what happens past the end of a scale, so their scales reach further."""
_HEAVY, _HEAVY_IF_SMALL = 5.5, 4.0
"""A covariate whose outermost quantile is so many standard deviations out gets a tail, in a study of any
size. Small sites' quantiles end sooner. See journal/bugs/skewed-confounders.md."""
_RARE = 3  # the place of the quantile below which lie 3 patients in 1,000
_MOST_MIXED = 64  # sites whose quantiles are mixed, which bounds the time
_REACH = 3.9
"""The furthest that a knot may lie from the centre, in units of CODE_UNIT."""


@dataclass(frozen=True)
class AgreedColumn:
    """One column's encoding."""

    column: Number | Category
    is_crowded: bool

    @classmethod
    def of(
        cls,
        name: str,
        sites: Sequence[Description],
        measured: bool = False,
        unheard: Sequence[Description] = (),
    ) -> "AgreedColumn":
        """`sites` has the largest first, which settles ties. A `measured` column is always a number.

        The `unheard` are described by their whole tables, so they only add to what the column can express.
        """
        heard, sites = len(sites), [*sites, *unheard]
        # If a measurement varies at some sites, one with a single value has filled in its blanks.
        if any(site.width for site in sites):
            sites = [Description(Kind.BLANK, s.patients, s.patients) if s.is_constant else s for s in sites]
        column = _column(name, sites, measured, heard)
        if not isinstance(column, Category):
            return cls(column, False)
        recorded = Recorded.of(name, sites)
        if recorded and any(map(recorded.says_no, sites)):  # a site that does not record it codes it as blank
            column = replace(column, blanks=True)
        return cls(column, _is_crowded(column, sites))


class AgreedColumns(Struct, frozen=True):
    """All of an encoding that does not depend on the cohort's size."""

    described: tuple[Number | Category, ...]
    outcome: Number | None  # if it is continuous
    crowded: tuple[int, ...]
    outcome_in_tables: Number | None = None

    @classmethod
    def of(cls, question: Question, agreed: Sequence[AgreedColumn]) -> "AgreedColumns":
        """`agreed` has the described columns, and then a continuous outcome."""
        covariates, outcome = agreed[: len(question.covariates)], None
        if question.outcome_type == "continuous" and isinstance(found := agreed[-1].column, Number):
            outcome = found
        return cls(
            tuple(each.column for each in agreed[: len(question.described)]),
            outcome,
            tuple(
                at
                for at, each in enumerate(covariates)
                if each.is_crowded or _has_own_ids(question, each.column)
            ),
        )

    @classmethod
    def of_cohort(
        cls,
        question: Question,
        profiles: Sequence[Profile],
        unheard: Sequence[tuple[int, Sequence[Description]]],
    ) -> "AgreedColumns":
        """`unheard` has the rows of each site that sent no profile, and its columns in the order of `of`."""
        profiles = sorted(profiles, key=lambda profile: -profile.rows)
        agreed = [
            AgreedColumn.of(
                name,
                [profile.covariates[index] for profile in profiles],
                unheard=[columns[index] for _, columns in unheard],
            )
            for index, name in enumerate(question.described)
        ]
        if question.outcome_type == "continuous":
            heard = [profile.outcome for profile in profiles]
            others = [columns[-1] for _, columns in unheard]
            if not question.cohort:  # a whole table's description is then the cohort's
                heard, others = heard + others, []
            agreed.append(AgreedColumn.of(question.outcome, heard, measured=True, unheard=others))
        return cls.of(question, agreed)

    def encoding(
        self, header: Header, profiles: Sequence[Profile], unknown: bool, dated: Sequence[int]
    ) -> Encoding:
        """`unknown` says that outcomes may be missing at a site that sent no profile. `dated` has the
        covariates that are dates."""
        question = header.question
        split = len(question.covariates)
        columns, further = self.described[:split], self.described[split:]
        unknown |= any(profile.unknown > _NEGLIGIBLE * profile.rows for profile in profiles)
        skewed = [
            at for at, c in enumerate(columns) if isinstance(c, Number) and c.continuous and len(c.knots) > 2
        ]
        rows = sum(profile.rows for profile in profiles)
        heavy = _HEAVY if any(profile.rows >= ROWS_TO_SEND_TAILS for profile in profiles) else _HEAVY_IF_SMALL
        may_have_tails = question.outcome_type == "continuous"
        tails = [at for at in skewed[:_MOST_PLAIN] if may_have_tails and _reaches(columns[at], heavy)]
        plain = skewed[:_MOST_PLAIN] if rows < _ROWS_TO_LEARN_SHAPES else tails
        far = bool(plain) and all(profile.rows < _ROWS_TO_LEARN_TAILS for profile in profiles)
        outcome = Outcome()
        if self.outcome:
            declared = header.dictionary.entry(question.outcome)
            outcome = agree_outcome(
                question, self.outcome, declared, profiles, in_tables=self.outcome_in_tables
            )
        outcome = replace(outcome, unknown=unknown)
        seasons = [at for at in dated if isinstance(columns[at], Number) for _ in range(SEASON_TERMS)]
        extra = (*plain, *seasons, *tails)
        encoding = Encoding(columns, outcome, further, extra, self.crowded, far, len(tails), len(seasons))
        return replace(encoding, design_effects=_design_effects(profiles))


def _design_effects(profiles: Sequence[Profile]) -> tuple[tuple[int, int], ...]:
    """The sites' mean, by their rows, since the variances of their sums add up."""
    rows = [profile.rows for profile in profiles]
    by_covariate = zip(*(profile.design_doublings for profile in profiles), strict=True)
    means = (sum(map(operator.lshift, rows, doublings)) // sum(rows) for doublings in by_covariate)
    return tuple((at, mean) for at, mean in enumerate(means) if mean > 1)


def _reaches(column: Number | Category, deviations: float) -> bool:
    return isinstance(column, Number) and any(
        abs(bound - column.mean) > deviations * column.scale for bound in column.bounds
    )


def _is_crowded(column: Category, sites: Sequence[Description]) -> bool:
    """Whether a category has too many levels, or leaves too many of some site's patients unnamed.

    The limit is tighter at large sites, which can name levels that a small one cannot.
    """
    numbers = {*map(as_number, column.levels)}
    for place, site in enumerate(sites):
        if site.kind == Kind.FLAG:
            continue
        unnamed = site.filled - sum(site.levels.get(level, 0) for level in column.levels)
        is_small = place and site.patients < _NAMES_MOST
        most = max(0.2 * site.patients, 100) if is_small else max(MOST_MERGED * site.patients / 2, 33)
        if site.kind == Kind.TEXT and unnamed > most:
            return True
        if len({*site.cuts} - numbers) > 1:
            return True
    return len(column.levels) > _MOST_UNCROWDED


def _has_own_ids(question: Question, column: Number | Category) -> bool:
    """A care site's id is another place at each hospital, so no term that they share can adjust for it."""
    index = question.new_users or question.entry
    is_read = index is not UNSET and CARE_SITE in (index.labelled or ())
    return is_read and column.name == CARE_SITE and isinstance(column, Category)


def _column(name: str, sites: Sequence[Description], measured: bool, heard: int) -> Number | Category:
    """The first `heard` sites have described the cohort itself."""
    votes = Counter(site.kind for site in sites)
    blanks = any(site.blanks for site in sites)
    worded = any(site.kind == Kind.TEXT and site.levels for site in sites) and not votes[Kind.NUMBER]
    # A leading zero makes a code text at one site, and shows that it is no measurement at the others.
    padded = any(level.isdigit() and level[0] == "0" != level for site in sites for level in site.levels)
    outvoted = votes[Kind.TEXT] and votes[Kind.TEXT] >= votes[Kind.FLAG] + votes[Kind.NUMBER]
    if (worded or padded or outvoted) and not measured:
        return _text(name, [site for site in sites[:heard] if site.levels], sites[heard:], blanks)
    if votes[Kind.FLAG] > votes[Kind.NUMBER] and not measured:
        return Category(name, ("0", "1"), bool(votes[Kind.NUMBER] or votes[Kind.TEXT]), blanks, expected=2)
    is_described = any(site.kind == Kind.NUMBER for site in sites[:heard])
    return _number(name, sites[:heard] if is_described else sites, blanks)


def _text(name: str, sites: Sequence[Description], unheard: Sequence[Description], blanks: bool) -> Category:
    """Levels that several sites use come first, so one site's private codes cannot crowd them out."""
    users = Counter(level for site in sites for level in site.levels)
    patients = sum((Counter(site.levels) for site in sites), Counter[str]())
    levels = sorted(users, key=lambda level: (users[level] < 2, -patients[level], level))[:MOST_LEVELS]
    shared = sum(users[level] >= 2 for level in levels)
    complete = len(sites) >= 3 and len(users) <= MOST_LEVELS
    others = sum((Counter(site.levels) for site in unheard), Counter[str]())
    levels += sorted(others.keys() - {*levels}, key=lambda level: (-others[level], level))
    return Category(name, tuple(levels[:MOST_LEVELS]), True, blanks, expected=shared if complete else 0)


def _number(name: str, sites: Sequence[Description], blanks: bool) -> Number:
    """A near-symmetric column is only standardised. A skewed one goes to normal scores."""
    sites = [site for site in sites if site.numeric]
    if not sites:
        return Number(name, (0.0, 1.0), (0.0, CODE_UNIT), 0.0, 1.0, (0.0, 1.0), True, False, None)
    typical = typical_of(sites)
    sites = [site for site in sites if not typical.in_other_units(site.centre, site.spread)] or sites[:1]
    # The largest stand for the rest, but the codes must reach the sites at either end too.
    ends = (end(sites, key=lambda site: site.centre) for end in (min, max))
    sites = [*sites[:_MOST_MIXED], *(site for site in ends if site not in sites[:_MOST_MIXED])]
    quantiles = _mixture(sites)
    mean, deviation = _mean_and_deviation(quantiles)
    scale = max(deviation, typical.spread) or max(abs(mean), 1.0)
    values = np.unique([site.quantiles for site in sites])
    few = len(values) <= FEW_VALUES and all(site.patients >= 30 * len(values) for site in sites[:1])
    below, above = mean - quantiles[0], quantiles[-1] - mean
    # The ratio of the tails' lengths that counts as skewed. It is larger in a small sample, by chance alone.
    lopsided = 1.3 + 12 / math.sqrt(sum(site.patients for site in sites))
    if len(values) == 1 or (
        not few and max(below, above) <= min(_REACH * scale, lopsided * min(below, above))
    ):
        knots, scores = np.array([mean, mean + max(scale, abs(mean) * 1e-9)]), np.array([0.0, 1.0])
    else:
        knots = values if few else np.unique(quantiles)
        scores = _scores(knots, quantiles, standardise=few)
    bounds = (float(quantiles[0]), float(quantiles[-1]))
    return Number(
        name, _plain(knots), _plain(scores * CODE_UNIT), mean, scale, bounds, blanks, not few, typical
    )


def _plain(values: Iterable[float]) -> tuple[float, ...]:
    return tuple(map(float, values))


def typical_of(sites: Sequence[Description]) -> Typical:
    voters = sites[: len(sites) - 1 + len(sites) % 2]  # an odd number, so that the median is a site's
    centre = median_low(site.centre for site in voters)
    between = 1.5 * median_low(abs(site.centre - centre) for site in voters)
    low, high = (float(median_low(site.quantile(at) for site in voters)) for at in (_RARE, -1 - _RARE))
    if centre <= FEW_VALUES and all(float(each).is_integer() for each in (low, centre)) and low in (0, 1):
        high = max(high, LARGE_FACTOR * centre)  # only a unit of time could rescale a small count
    return Typical(centre, median_low(site.spread for site in voters), between, low, high)


def _mean_and_deviation(quantiles: Floats) -> tuple[float, float]:
    middle = quantiles[len(quantiles) // 2]
    mean = float(middle + total(_MASS * (quantiles - middle)))
    return mean, math.sqrt(total(_MASS * (quantiles - mean) * (quantiles - mean)))


def _scores(knots: Floats, quantiles: Floats, standardise: bool) -> Floats:
    """Each knot's normal score: equal steps, centred on the mean as far as the range of codes allows."""
    steps = np.arange(len(knots)) * (NORMAL_SCORES[1] - NORMAL_SCORES[0])
    mean, deviation = _mean_and_deviation(steps[np.searchsorted(knots[:-1], quantiles)])
    if standardise:
        return (steps - mean) / max(deviation, max(mean, steps[-1] - mean) / (_REACH - 1))
    return steps - min(max(mean, steps[-1] - _REACH + 0.2), _REACH - 0.2)


def _mixture(sites: Sequence[Description]) -> Floats:
    """Quantiles of the sites' distributions mixed together, with weights that grow slowly with size."""
    values = np.unique([site.quantiles for site in sites])
    weights = np.sqrt([site.patients for site in sites])
    shares = np.array([_distribution(site.quantiles, values) for site in sites])
    mixed = np.maximum.accumulate(total(weights[:, None] * shares, 0) / total(weights))
    points = np.repeat(values, 2)
    above = np.clip(np.searchsorted(mixed, PROBABILITIES), 1, len(points) - 1)
    along = (PROBABILITIES - mixed[above - 1]) / np.maximum(mixed[above] - mixed[above - 1], 1e-300)
    along = np.clip(np.rint(along * 1024) / 1024, 0, 1)
    return np.where(
        along == 1, points[above], points[above - 1] + along * (points[above] - points[above - 1])
    )


def _distribution(quantiles: Floats, values: Floats) -> Floats:
    """P(X < v) and then P(X <= v) for each value, with straight lines between the quantiles."""
    sides = []
    for above in (np.searchsorted(quantiles, values, "left"), np.searchsorted(quantiles, values, "right")):
        high = np.clip(above, 1, len(quantiles) - 1)
        gap = quantiles[high] - quantiles[high - 1]
        along = np.clip(values - quantiles[high - 1], 0, gap) / np.where(gap > 0, gap, 1.0)
        share = PROBABILITIES[high - 1] + along * (PROBABILITIES[high] - PROBABILITIES[high - 1])
        sides.append(np.where(above == 0, 0.0, np.where(above == len(quantiles), 1.0, share)))
    return np.stack(sides, 1).ravel()

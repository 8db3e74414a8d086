"""An estimate, as readers see it. docs/results.md describes every field.

Effects are treated minus control, on the outcome's own scale, with 95% intervals. `None` stands where
nothing can be estimated or released; no number is ever NaN or infinite. A field is unset, and so absent from
the JSON, in an estimate whose method is older than the field.
"""

from collections.abc import Iterator
from typing import Literal

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType

from ...combining.estimate.omop import Labels, OmopSource, SetAccount
from ...exact.maths import Floats, total
from ...exact.message import canonical_json, sha256
from ...messages.cohort.encoding import BoundsSource
from ...study.model import Estimand, SiteChoice
from ...support.caching import cached_property

Status = Literal["included", "discordant", "absent", "declined", "not_estimable"]
Verdict = Literal["pass", "fail", "not_evaluated"]

BALANCE_LIMIT = 0.1
"""The largest standardised difference after weighting that passes a balance check. It is OHDSI's limit."""
_BLOCK_ROWS = 256


class Range(msgspec.Struct, frozen=True):
    low: float
    high: float


class Interval(msgspec.Struct, frozen=True):
    estimate: float
    low: float
    high: float


class Arm(msgspec.Struct, frozen=True):
    """`outcome` is adjusted: the mean had everyone been in this arm. `events` is `None` under 11."""

    outcome: Interval | None
    rows: int
    events: int | None


class Arms(msgspec.Struct, frozen=True):
    treated: Arm
    control: Arm


class Subgroup(msgspec.Struct, frozen=True):
    """The interval's three numbers are `None` if no site could release its part."""

    estimate: float | None
    low: float | None
    high: float | None
    rows: int
    omitted: tuple[str, ...]
    simultaneous: Range | None = None
    arms: Arms | UnsetType | None = UNSET
    risk_ratio: Interval | UnsetType | None = UNSET
    hazard_ratio: Interval | UnsetType | None = UNSET
    rate_ratio: Interval | UnsetType | None = UNSET


class OutcomeBounds(msgspec.Struct, frozen=True):
    """A continuous outcome beyond these counts as the nearer one.

    `cut` is the patients with such a value, or `None` if they are too few to tell from none.
    """

    low: float
    high: float
    source: BoundsSource
    cut: int | None
    cut_at_most: int


class RowLimit(msgspec.Struct, frozen=True):
    """The most rows for which one patient counts: as the study stated, or as the privacy noise allows."""

    most: int
    source: Literal["study", "privacy"]
    has_repeats: bool
    """Whether any patients are known, or were stated, to have several rows."""


class SecondaryOutcome(msgspec.Struct, frozen=True):
    """A `simultaneous` range holds at 95% together with those of all the study's other outcomes."""

    effect: Interval | None
    risk_ratio: Interval | None
    hazard_ratio: Interval | None
    arms: Arms | None
    simultaneous: Range | None
    simultaneous_hazard_ratio: Range | None
    outcome_bounds: OutcomeBounds | None = None
    rate_ratio: Interval | None = None
    simultaneous_risk_ratio: Range | None = None
    calibrated_risk_ratio: Interval | None = None
    calibrated_hazard_ratio: Interval | None = None


class Contrast(msgspec.Struct, frozen=True):
    """The effect in `subgroup` minus that in `against`; `None` means all patients outside it."""

    subgroup: str
    against: str | None
    difference: Interval
    omitted: tuple[str, ...] | UnsetType = UNSET


class Omission(msgspec.Struct, frozen=True):
    """Contributing sites that one `part` of the result leaves out. The part is named by its path."""

    part: str
    sites: tuple[str, ...]


class Attrition(msgspec.Struct, frozen=True):
    """One step on the way from the tables to the scored rows. `None` is a count too small to release."""

    step: str
    lost: int | None
    remaining: int | None


class Criterion(msgspec.Struct, frozen=True):
    """Of the rows that the criteria before it kept, those that `failed` it, and those lost to a `blank`.

    With no `condition`, it stands for rows that sites lost in numbers too small to give by criterion.
    """

    condition: str | None
    failed: int
    blank: int
    remaining: int


class ArmFigure(msgspec.Struct, frozen=True):
    """A mean or a share in one arm. `margin` is how far noise and sampling may have moved it, at 95%.

    Before weighting, `rows` counts those with a number, or with the level. A share of too few patients, or
    of all but a few, has no `value` and lies `within` a range.
    """

    value: float | None
    sd: float | None
    rows: int | None
    margin: float | None
    within: Range | None


class Comparison(msgspec.Struct, frozen=True):
    """`difference` is standardised, and `margin` is as in `ArmFigure`."""

    treated: ArmFigure
    control: ArmFigure
    difference: float | None
    margin: float | None


class Characteristic(msgspec.Struct, frozen=True):
    """One line of Table 1. Means and levels' shares are of the rows that have a value.

    A number beyond its `limits` counts as the nearer one.
    """

    covariate: str
    statistic: Literal["mean", "share", "blank"]
    level: str | None
    before: Comparison
    after: Comparison
    limits: Range | None


class TableOne(msgspec.Struct, frozen=True):
    """The covariates by arm, before and after weighting. `sentence` says whom it describes."""

    treated_rows: int
    control_rows: int
    sampled_rows: int
    sentence: str
    lines: tuple[Characteristic, ...]
    before_matching: tuple[int, int] | UnsetType = UNSET
    """The treated and the control rows that `before` describes, if some were then left unmatched."""


class Distinction(msgspec.Struct, frozen=True):
    """A line of Table 1 in which some patients differ from the others. `difference` is standardised."""

    covariate: str
    statistic: Literal["mean", "share", "blank"]
    level: str | None
    theirs: ArmFigure
    others: ArmFigure
    difference: float


class Trimmed(msgspec.Struct, frozen=True):
    """The rows that `trim` removed at one end. A count is `None` if it is too small to show."""

    side: Literal["below", "above"]
    propensity: float
    treated: int | None
    control: int | None
    differences: tuple[Distinction, ...]
    sentence: str


class Diagnostic(msgspec.Struct, frozen=True):
    name: str
    value: float | None
    verdict: Verdict
    sentence: str


class Balance(msgspec.Struct, frozen=True):
    """A covariate's standardised difference between the arms, before and after weighting."""

    covariate: str
    before: float | None
    after: float | None


class FlagBalance(msgspec.Struct, frozen=True):
    """The standardised differences of many flags between the arms."""

    usual: float
    """Their root mean square, less the part that is noise."""
    largest: float
    imbalanced: int
    """How many pass the limit by more than chance and noise explain."""


class NamedBalance(msgspec.Struct, frozen=True):
    """The standardised differences of one concept in one window of `days`, treated minus control."""

    concept: int
    name: str
    days: tuple[int, int]
    before: float
    after: float


class CommonConcept(NamedBalance, frozen=True):
    """`share` is of both arms together, among the patients on whom the models were fitted."""

    domain: str
    share: float


class HistoryBalance(msgspec.Struct, frozen=True):
    """The adjustment for the concepts in patients' histories. A flag is a concept in one window."""

    flags: int
    """Those that are common enough for their balance to be measured."""
    selected: int
    """Those that the propensity model uses."""
    before: FlagBalance
    after: FlagBalance
    worst: tuple[NamedBalance, ...] = ()
    """The worst balanced after weighting, of `common` and the concepts that most affect treatment."""
    common: tuple[CommonConcept, ...] = ()
    """The commonest conditions and drugs."""


class Overlap(msgspec.Struct, frozen=True):
    """Patients of each arm by propensity score. There is one more edge than there are bins."""

    edges: tuple[float, ...]
    treated: tuple[int, ...]
    control: tuple[int, ...]


class ModifierPoint(msgspec.Struct, frozen=True):
    value: float | str
    effect: Interval


class Factors(msgspec.Struct, frozen=True):
    """Off the diagonal, a weight is `unit` times the dot product of `borrower[s]` and `lender[t]`."""

    borrower: tuple[tuple[int, ...], ...]
    lender: tuple[tuple[int, ...], ...]
    unit: float


class Transfer(msgspec.Struct, frozen=True, dict=True):
    """`weights[s][t]` is how far site s's effect moves when site t's scores all move by one.

    Beyond 200 sites, an estimate holds `factors` in their place. Rows sum to 1, which gives the diagonal.
    """

    sites: tuple[str, ...]
    in_full: tuple[tuple[float, ...], ...] | UnsetType = msgspec.field(default=UNSET, name="weights")
    factors: Factors | UnsetType = UNSET

    @cached_property
    def weights(self) -> tuple[tuple[float, ...], ...]:
        return tuple(tuple(row) for block in self.blocks() for row in block.tolist())

    def blocks(self) -> Iterator[Floats]:
        """The matrix, a few hundred rows at a time."""
        if self.factors is UNSET:
            yield np.array(self.in_full)
            return
        borrower, lender = np.array(self.factors.borrower, float), np.array(self.factors.lender, float)
        for start in range(0, len(borrower), _BLOCK_ROWS):
            # Sums of these whole numbers are exact in any order.
            block = (borrower[start : start + _BLOCK_ROWS] @ lender.T) * self.factors.unit
            yield rounded_rows(block, 1e6, start)


def rounded_rows(weights: Floats, scale: float, first: int = 0) -> Floats:
    """Rows from the `first` on. Running sums are rounded, and the diagonal makes each total exactly 1."""
    units = np.diff(np.rint(np.add.accumulate(weights, 1) * scale), prepend=0.0, axis=1)
    rows = np.arange(len(units))
    units[rows, first + rows] += scale - total(units)
    return units / scale + 0.0


class Site(msgspec.Struct, frozen=True):
    """`expected_rows` is the size at which a site that did not contribute is counted."""

    site: str
    status: Status
    reason: str | None = None
    rows: int | None = None
    expected_rows: int | None = None
    family: int | None = None
    summary: str | None = None
    summary_bytes: int | None = None
    own: Interval | None = None
    effect: Interval | None = None
    borrowed: Interval | None = None
    attrition: tuple[Attrition, ...] = ()
    diagnostics: tuple[Diagnostic, ...] = ()
    hazard_ratio: Interval | UnsetType | None = UNSET
    rate_ratio: Interval | UnsetType | None = UNSET


class NumberNeeded(msgspec.Struct, frozen=True):
    """Patients to treat for one event `fewer` or `more`. `high` is `None` if there may be no effect."""

    events: Literal["fewer", "more"]
    estimate: float
    low: float
    high: float | None


class Estimands(msgspec.Struct, frozen=True):
    """Other ways to state the effect. The ratios and the number needed to treat need a risk."""

    risk_ratio: Interval | None = None
    odds_ratio: Interval | None = None
    number_needed_to_treat: NumberNeeded | None = None
    treated: Interval | None = None
    overlap: Interval | None = None
    equal_hospitals: Interval | None = None
    hazard_ratio: Interval | UnsetType | None = UNSET
    rate_ratio: Interval | UnsetType | None = UNSET
    # These are as in `SecondaryOutcome`, and are set if the study has any.
    simultaneous: Range | UnsetType | None = UNSET
    simultaneous_risk_ratio: Range | UnsetType | None = UNSET
    simultaneous_hazard_ratio: Range | UnsetType | None = UNSET


class Heterogeneity(msgspec.Struct, frozen=True):
    """Whether the effect varies with the modifiers at all, and how far like patients differ between sites."""

    statistic: float | None
    degrees_of_freedom: int
    p_value: float | None
    site_spread: float | None


class Bound(msgspec.Struct, frozen=True):
    """Where the effect lies if a confounder explains `strength` of what is left of outcome and weights."""

    strength: float
    effect: Range
    interval: Range


class Calibration(msgspec.Struct, frozen=True):
    """The negative controls' hazard ratios in a survival study, and otherwise their risk ratios.

    `bias` is their mean, in the range where the bias of one more outcome would lie.
    """

    ratios: dict[str, Interval | None]
    bias: Interval | None


class Sensitivity(msgspec.Struct, frozen=True):
    """How strong an unmeasured confounder would have to be to erase the estimate, or its interval."""

    robustness_value: float | None
    robustness_value_interval: float | None
    bounds: tuple[Bound, ...]
    e_value: float | None
    e_value_interval: float | None
    calibrated: Interval | None
    calibrated_risk_ratio: Interval | UnsetType | None = UNSET
    calibrated_hazard_ratio: Interval | UnsetType | None = UNSET


class AtRisk(msgspec.Struct, frozen=True):
    """Rows that are still followed, unweighted. A count is `None` if it is too small to show."""

    treated: int | None
    control: int | None


class SurvivalPoint(msgspec.Struct, frozen=True):
    """The adjusted risk of the event by `time`, in each arm."""

    time: float
    treated: Interval | None
    control: Interval | None
    difference: Interval | None
    at_risk: AtRisk | UnsetType = UNSET


class ArmRate(msgspec.Struct, frozen=True):
    """Crude: events for each unit of time at risk. `events` is `None` under 11."""

    person_time: float
    events: int | None
    rate: Interval | None


class Rates(msgspec.Struct, frozen=True):
    treated: ArmRate
    control: ArmRate
    ratio: Interval | None


class Survival(msgspec.Struct, frozen=True):
    """Differences, up to the horizon, in time free of any event and in time lost to the outcome."""

    restricted_mean: Interval | None
    curve: tuple[SurvivalPoint, ...]
    time_lost: Interval | None = None


class Estimate(msgspec.Struct, frozen=True, kw_only=True):
    """A pure function of one Score request, its summaries, their opening, and the sites that sent none.

    It holds no study id, time or replica count, so equal studies give equal bytes in any network.
    """

    method: int
    round: str  # SHA-256 of the request that every summary answers
    features: int
    outcome_type: str
    rows: int
    effect: Interval
    face_value: Interval
    consensus: Interval
    standard_error: float  # of `face_value`, from sampling alone
    bias_allowance: float  # what its interval allows for the models' remaining bias
    whole_network: Range
    whole_network_assumes: str
    arms: Arms
    warnings: tuple[str, ...]
    diagnostics: tuple[Diagnostic, ...]
    attrition: tuple[Attrition, ...]
    balance: tuple[Balance, ...]
    overlap: Overlap | None
    subgroups: dict[str, Subgroup]
    contrasts: tuple[Contrast, ...]
    modifiers: dict[str, tuple[ModifierPoint, ...]]
    negative_controls: dict[str, Interval | None]
    estimands: Estimands
    heterogeneity: Heterogeneity
    sensitivity: Sensitivity
    survival: Survival | None
    sites: tuple[Site, ...]
    transfer: Transfer
    omissions: tuple[Omission, ...] | UnsetType = UNSET
    table_one: TableOne | UnsetType | None = UNSET
    criteria: tuple[Criterion, ...] | UnsetType = UNSET
    rates: Rates | UnsetType | None = UNSET
    estimand: Estimand | UnsetType = UNSET
    trimming: tuple[Trimmed, ...] | UnsetType = UNSET
    secondary_outcomes: dict[str, SecondaryOutcome] | UnsetType = UNSET
    site_choice: SiteChoice | UnsetType = UNSET
    omop: dict[str, OmopSource] | UnsetType = UNSET  # for each site that sent a summary
    concept_sets: tuple[SetAccount, ...] | UnsetType = UNSET
    labels: Labels | UnsetType = UNSET
    history: HistoryBalance | UnsetType = UNSET
    calibration: Calibration | UnsetType = UNSET
    opening: str | UnsetType = UNSET  # SHA-256 of what opens the sealed summaries, if there are any
    outcome_bounds: OutcomeBounds | UnsetType | None = UNSET
    rows_per_patient: RowLimit | UnsetType = UNSET

    def encode(self) -> bytes:
        """The canonical bytes, which are JSON."""
        return canonical_json(self)

    @classmethod
    def decode(cls, data: bytes) -> "Estimate":
        return msgspec.json.decode(data, type=cls)

    def digest(self) -> str:
        return sha256(self.encode())

"""A Score summary, decoded. `None` stands for a part that the site withheld."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from ...exact.maths import Floats
from ...messages.score.bias_evidence import BiasEvidence
from ...messages.score.moments import Effect, Moments


@dataclass(frozen=True)
class BasisSums:
    """Sums over the effect basis psi, with G the effect's score. A small site withholds the matrices.

    A flag that only a few patients have, or lack, is replaced in every sum by its rough mean at the site;
    `levelled` lists those columns. The site then says nothing about them, but its mix is still transported.
    The centred sums are scaled down to the effective sample size that the privacy noise leaves.
    """

    mix: Floats  # sum psi; (q,)
    scores: Floats  # b = sum psi G; (q,)
    bias: Floats  # sum psi times each bias term; (terms, q)
    gram: Floats | None  # A = sum psi psi'
    variance: Floats | None  # C = sum psi psi' v(x), for the score variance v that the models predict
    levelled: tuple[int, ...]
    arms: Floats | None = None  # sum z z' in each arm, with z = (psi, Y - a centre); (2, q + 1, q + 1)
    off_basis: Floats | None = None  # the variance of the effect that psi misses, and its error; (grids, 2)
    crossed: Floats | None = None  # the subgroups' rows of A and C, for all the patients; (2, subgroups, q)
    squares: Floats | None = (
        None  # the covariance of psi with the squared score, over the latter's mean; (q,)
    )
    squares_error: float = 0.0  # the variance of each entry of that, were psi whitened
    excess: Floats | None = None  # set by the combiner: what C lacks, where the scores vary more than it says
    effective: Floats | None = None  # likewise: A and then b, as if noisier patients were fewer; (q + 1, q)

    def row(self, column: int) -> Floats:
        """The sum of psi over everyone, for column 0, or over a subgroup. It needs the matrices."""
        assert self.gram is not None
        return self.gram[column] if self.crossed is None or column == 0 else self.crossed[0, column - 1]


@dataclass(frozen=True)
class FourierSums:
    """Sums over the shared Fourier features z, and the variance of the noise on each entry."""

    mix: Floats  # sum z
    scores: Floats  # sum z (G - the site's mean of G)
    cells: Floats  # the rows in each cell of each modifier in turn
    cell_noise: float
    mix_noise: float
    score_noise: float


@dataclass(frozen=True)
class Support:
    """How far the arms resemble each other. Counts are of rows, and approximate."""

    equipoise: int  # preference score from 0.3 to 0.7
    never_treated: int  # propensity near 0
    always_treated: int  # propensity near 1
    capped: int  # whose weight, in the arm that they are least likely to be in, is capped
    effective: tuple[int, int]  # (sum w)^2 / sum w^2
    off_support: tuple[int, int] = (0, 0)  # of a kind of which this arm has nobody
    off_support_by: tuple[str | None, ...] = (None, None)
    unobserved: int = 0  # of a kind whose outcome some arm never records, or never follows to the horizon
    unobserved_by: str | None = None  # the outcome, if that is so of a whole arm


@dataclass(frozen=True)
class Checks:
    """The evidence for a site's diagnostics."""

    lost: tuple[int | None, ...] = ()  # rows at each attrition step; None for a few
    unknown: tuple[int, int] = (0, 0)  # outcomes missing or censored, rounded
    reached: tuple[int, int] = (0, 0)  # followed to the horizon, rounded
    odd_columns: tuple[str, ...] = ()  # coded unlike the network's
    explained: tuple[float, float] | None = None  # out-of-fold R^2 of the treatment and outcome models
    support: Support | None = None
    histogram: NDArray[np.int64] | None = None  # rounded rows by arm and propensity
    balance: Floats | None = None  # standardised differences (before, after) by term; NaN if withheld
    proxies: Floats | None = None  # their correlation, their strength, and the imbalance left in them
    event_noise: float = 0.0  # the variance of the noise in each arm's count of events
    balance_rows: int = 1  # the most rows on which the differences were measured
    balance_noise: float = 0.0  # the variance of the noise in each difference


@dataclass(frozen=True)
class Baseline:
    """A site's part of Table 1, as `baseline_terms` lays it out."""

    means: Floats  # (before and after weighting, arms, terms)
    noise: Floats  # the noise's variance in a flag's mean; (before and after weighting, arms)
    comparable: NDArray[np.bool_]  # the covariates that it describes
    clustering: float = 1.0  # how many times more its sample varies than one of single rows


@dataclass(frozen=True)
class Excluded:
    """The rows that each of the cohort's criteria excludes. A count that noise could have made is zero."""

    rows: NDArray[np.int64]  # those that fail it, and those with a blank; (criteria, 2)
    noise: float  # the variance of the noise in each count


@dataclass(frozen=True)
class Lack:
    """Covariates that a site lacks, and the bias of leaving them out, as other sites measure it."""

    columns: tuple[str, ...]
    bias: float
    allowance: float  # infinite if nobody could measure it
    uneven: float = 0.0  # the bias's standard deviation over the site's patients
    by_mix: float = 0.0  # the part of the allowance that is for the site's own mix of patients
    by_chance: float = 0.0  # as much of it as the noise on the measures could explain
    in_time: tuple[float, float] | None = (
        None  # with a competing event: the restricted mean's bias and allowance
    )
    controls: tuple[tuple[float, float], ...] = ()  # the same for each negative control, if it was measured


@dataclass(frozen=True)
class SiteSums:
    """What one site's patients say about the effect. Pairs run (control, treated)."""

    rows: int
    arm_rows: tuple[int, int]
    events: tuple[int, int] | None  # None unless the outcome is an event
    everyone: Effect
    subgroups: dict[str, Effect | None]  # an Effect of 0 rows if the site has nobody in the subgroup
    treated: Effect | None
    overlap: Effect | None
    sensitivity: Moments | None  # means: the effect, sigma^2 = E (Y - m)^2, nu^2 = E alpha^2
    controls: dict[str, Effect | None]  # negative controls
    restricted_mean: Effect | None  # survival: time with neither the event nor the competing one
    curve: tuple[Effect, ...] | None  # survival: risk at each of the request's `times`
    basis: BasisSums | None
    time_lost: Effect | None = None  # survival: time after the event, which is the area under `curve`
    checks: Checks = Checks()
    fourier: FourierSums | None = None
    bias: BiasEvidence = field(default_factory=BiasEvidence)
    filled: Floats | None = None  # the rough share of patients who have each covariate
    ablations: Floats | None = None  # see `site.score.ablation.measure`
    time_ablations: Floats | None = None  # its further rows, for a competing event
    control_ablations: Floats | None = None  # and those for each negative control in turn
    baseline: Baseline | None = None
    excluded: Excluded | None = None
    tallies: NDArray[np.int64] | None = None  # each subgroup's events by arm, and its treated rows
    tally_noise: float = 0.0  # the variance of the noise in each of those counts of events
    at_risk: Floats | None = None  # see `disclosure.counts.at_risk`
    off_scale: tuple[str, ...] = ()  # modifiers that are on a scale of its own; it then has no basis
    lack: Lack | None = None  # set by the combiner, which has then corrected the sums for it

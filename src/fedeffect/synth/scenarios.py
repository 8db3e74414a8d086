"""The named scenarios: each is a set of hospitals, a shape of confounding, and any twists."""

from __future__ import annotations

import math
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedeffect.synth import blind, severity, shapes, twists, unseen
from fedeffect.synth.care import network
from fedeffect.synth.causes import Pair, assays, confounded_by, odds_ratio, whole_chart
from fedeffect.synth.follow_up import censoring, delayed_treatment
from fedeffect.synth.latent import hidden_confounder
from fedeffect.synth.meridian import full_tables
from fedeffect.synth.model import Formula, Twist, World

# However small the scale, a hospital keeps this many rows.
MIN_SITE_ROWS = 100


@dataclass(frozen=True)
class Sizes:
    """Hospitals' rows at scale 1: log sizes fall along the power curve that gives this total."""

    sites: int
    smallest: int
    largest: int
    total: int

    def rows(self, scale: float) -> list[int]:
        position = np.linspace(1, 0, self.sites)
        low, high = 0.01, 100.0
        for _ in range(60):
            power = math.sqrt(low * high)
            sizes = self.smallest * (self.largest / self.smallest) ** position**power
            low, high = (power, high) if sizes.sum() > self.total else (low, power)
        rows = np.rint(sizes).astype(int)
        rows[1] += self.total - rows.sum()
        return [max(MIN_SITE_ROWS, round(size * scale)) for size in rows.tolist()]


@dataclass(frozen=True)
class Scenario:
    """A recipe for worlds. The accuracy benchmark skips one that is ``held_out`` unless asked for it.

    Of those, the ``blind`` ones were used in tuning. The ``unseen`` ones may judge an estimator, and must
    never tune it.
    """

    description: str
    sizes: Sizes
    severity: Formula
    twists: tuple[Twist, ...] = ()
    confounding: float = 1.0
    variety: float = 1.0
    held_out: bool = False

    def world(self, scale: float = 1.0, seed: int = 0) -> World:
        """``scale`` multiplies rows. ``seed`` redraws the hospitals and random laws, with the patients."""
        if not 0 < scale < math.inf:
            raise ValueError(f"The scale must be a positive number, not {scale}.")
        if seed < 0:
            raise ValueError(f"The seed must be zero or more, not {seed}.")
        world = network(self.sizes.rows(scale), seed, self.severity, self.confounding, self.variety)
        for twist in self.twists:
            world = twist(world)
        return world


MERIDIAN = Sizes(40, 20_000, 8_000_000, 60_000_000)
THOUSAND = Sizes(1_000, 10_000, 1_500_000, 200_000_000)
ORDINARY = Sizes(12, 600, 16_000, 60_000)
REGIONAL = Sizes(40, 400, 30_000, 200_000)

_MILD = Scenario("Mild, linear confounding", ORDINARY, severity.linear, confounding=0.4, variety=0.5)
_BEDSIDE = Scenario("U-shaped risks, thresholds and informative blanks", ORDINARY, severity.bedside)
_REGIONAL = Scenario("", REGIONAL, severity.bedside, confounding=0.6, variety=0.7)
_LINEAR = replace(_MILD, confounding=0.7)


def _twisted(base: Scenario, description: str, *changes: Twist) -> Scenario:
    return replace(base, description=description, twists=changes)


def _paired(description: str, pair: Pair, confounding: float, *changes: Twist) -> Scenario:
    return Scenario(
        description, ORDINARY, severity.linear, (*changes, partial(confounded_by, pair)), confounding
    )


def _latent(description: str, *, treatment: bool, outcome: bool) -> Scenario:
    twist = partial(hidden_confounder, curved_treatment=treatment, curved_outcome=outcome)
    return _twisted(_LINEAR, f"A hidden confounder with proxies: {description}", twist)


SCENARIOS = {
    "demo": Scenario(
        "Eight unlike hospitals, in seconds", Sizes(8, 2_000, 40_000, 120_000), severity.bedside
    ),
    "meridian": Scenario("40 hospitals with 50 covariates", MERIDIAN, severity.full_chart, (full_tables,)),
    "thousand": Scenario(
        "Meridian's tables at 1,000 hospitals", THOUSAND, severity.full_chart, (full_tables,)
    ),
    "mild": _MILD,
    "bedside": _BEDSIDE,
    "steps": Scenario("Confounding by threshold rules", ORDINARY, severity.steps),
    "waves": Scenario("Confounding by oblique sinusoids", ORDINARY, severity.waves, (twists.continuous,)),
    "products": Scenario("Confounding by interactions", ORDINARY, severity.products),
    "layers": Scenario("Confounding by a random two-layer network", ORDINARY, severity.layers),
    "pockets": Scenario("Confounding by local syndromes", ORDINARY, severity.pockets, (twists.continuous,)),
    "warning-score": Scenario("Confounding by a points score", ORDINARY, severity.warning_score),
    "mixed-terms": _paired(
        "Polynomials, steps and their products, in 50 covariates", shapes.mixed_terms, 1.4, whole_chart
    ),
    "friedman": _paired(
        "Friedman's function, among 50 covariates", shapes.friedman, 1.2, assays, twists.continuous
    ),
    "organs": _paired(
        "Clinical formulas, with an effect on the odds", shapes.organs, 0.5, whole_chart, odds_ratio
    ),
    "protocols": _paired("Decision trees, some of them each hospital's own", shapes.protocols, 1.2),
    **{
        f"blind-{number}": Scenario(
            "Confounding laws written apart from the estimator",
            ORDINARY,
            severity.linear,
            changes,
            held_out=True,
        )
        for number, changes in enumerate(blind.TWISTS, 1)
    },
    **{
        f"unseen-{number}": Scenario(
            "Held out, and kept out of all tuning", ORDINARY, severity.linear, (story,), held_out=True
        )
        for number, story in enumerate(unseen.STORIES, 1)
    },
    "shared": _twisted(_REGIONAL, "One effect function at every hospital", twists.continuous),
    "shared-thousand": _twisted(
        replace(_REGIONAL, sizes=Sizes(1_000, 300, 20_000, 1_500_000)),
        "One effect function at 1,000 small hospitals",
        twists.continuous,
    ),
    "varied": _twisted(_REGIONAL, "Hospitals vary around one effect function", twists.sites_vary),
    "family": _twisted(_REGIONAL, "The smallest third has an effect of its own", twists.small_family),
    "strays": _twisted(_MILD, "Only the smallest third of hospitals vary", twists.small_strays),
    "corrupt": _twisted(
        _REGIONAL, "The largest hospital and a tenth of the rest are corrupt", twists.corrupt
    ),
    "sound": _twisted(_REGIONAL, "The hospitals of corrupt, with nothing wrong"),
    "miscoded": _twisted(_REGIONAL, "The largest hospital sends a lab in other units", twists.other_units),
    "absent": _twisted(
        _REGIONAL,
        "Hospitals vary, and the largest are marked absent",
        twists.sites_vary,
        twists.largest_absent,
    ),
    "rare": _twisted(_BEDSIDE, "A rare outcome and no effect", twists.rare_and_null),
    "heavy-tails": _twisted(_BEDSIDE, "Costs with a heavy tail", twists.heavy_tails),
    "poor-overlap": _twisted(_BEDSIDE, "Many propensities near 0 or 1", twists.poor_overlap),
    "contraindicated": _twisted(_BEDSIDE, "Nobody over 85 is treated", twists.contraindication),
    "missing": _twisted(_BEDSIDE, "Outcomes missing by arm and severity", twists.missing_outcomes),
    "jagged": _twisted(_MILD, "An effect with jumps, off any smooth basis", twists.jagged_effect),
    "tangle": _twisted(
        replace(_REGIONAL, severity=severity.layers),
        "A jagged effect, varying hospitals and missing outcomes at once",
        twists.jagged_effect,
        twists.sites_vary,
        twists.missing_outcomes,
    ),
    "latent": _latent("both bridges simple", treatment=False, outcome=False),
    "latent-curved": _latent("both bridges curved", treatment=True, outcome=True),
    "latent-curved-treatment": _latent("the treatment bridge curved", treatment=True, outcome=False),
    "latent-curved-outcome": _latent("the outcome bridge curved", treatment=False, outcome=True),
    "censored": _twisted(_BEDSIDE, "Informative censoring, with death competing", censoring),
    "landmark": _twisted(_BEDSIDE, "As censored, with treatment starting up to day 7", delayed_treatment),
    "repeated": _twisted(_LINEAR, "Several admissions a patient", twists.repeated_admissions),
    "wide": _twisted(_LINEAR, "1,000 covariates, mostly rare flags", twists.rare_flags),
}


def make_world(scenario: str, scale: float = 1.0, seed: int = 0) -> World:
    """The world of a named scenario."""
    if scenario not in SCENARIOS:
        raise ValueError(f"No scenario is named {scenario!r}. Choose from: {', '.join(SCENARIOS)}.")
    return SCENARIOS[scenario].world(scale, seed)

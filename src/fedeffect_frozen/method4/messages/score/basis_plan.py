"""Which functions make up the effect basis, as the Score request lists them.

The sizes are judgements, which trade how finely the effect can vary against a summary's size and noise.
"""

from typing import Literal

from msgspec import Struct, field

MOST_TERMS, MOST_LEVELS, MOST_PRODUCTS = 100, 11, 18
"""The most plain terms, flags for one category, and products of two terms."""
LEAST_SINUSOIDS = {(1, 0): 8, (1, 1): 2, (2, 0): 4}
"""The fewest Fourier features for each set of modifiers, by its count of (numbers, flags)."""
TURN_BITS = 20
"""A phase is a whole number of 2^-20 turns."""


class BasisTerm(Struct, frozen=True, array_like=True):
    """`source` counts subgroups in name order for a subgroup, and covariates otherwise.

    A category's "rest" flags the codes from `level` up that have no term, and any level that the site
    withholds. Without it, they would count as the first level, which is the reference.
    """

    kind: Literal["subgroup", "number", "blank", "level", "rest"]
    source: int
    level: int = 0


class Sinusoid(Struct, frozen=True, array_like=True):
    """cos(phase + sum of frequency x code + shift x flag), in 2^-20 turns. `flag` is a term's column or 0."""

    covariates: tuple[int, ...]
    frequencies: tuple[int, ...]
    phase: int
    flag: int = 0
    shift: int = 0


class BasisPlan(Struct, frozen=True):
    terms: tuple[BasisTerm, ...]
    products: tuple[tuple[int, int], ...]  # of two terms' columns
    sinusoids: tuple[Sinusoid, ...] = field(name="waves")
    by_arm: bool
    """Whether sites also send each arm's regression of the outcome on psi. That is free of confounding only
    if psi has every covariate, and is worth its size only where scores are too few to shape a function."""
    fourier: int = 0
    """The most shared Fourier features for `predict`; see `modifier_features`."""

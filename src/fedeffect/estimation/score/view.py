"""A Score summary, decoded. `None` stands for a part that the site withheld."""

from dataclasses import dataclass

from fedeffect.estimation.score.moments import Effect, Floats, Moments


@dataclass(frozen=True)
class BasisSums:
    """Sums over the effect basis psi, with G the effect's score. A small site withholds the matrices.

    A flag that would single out a few patients is replaced, in every sum, by its rough mean at the site;
    `levelled` lists those columns. The site then says nothing about them, but its mix is still transported.
    """

    mix: Floats  # sum psi; (q,)
    scores: Floats  # b = sum psi G; (q,)
    modelled: Floats  # sum psi (m1 - m0); (q,)
    bias: Floats  # sum psi times each bias term; (terms, q)
    gram: Floats | None  # A = sum psi psi'
    variance: Floats | None  # C = sum psi psi' v(x), for the score variance v that the models predict
    levelled: tuple[int, ...]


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
    restricted_mean: Effect | None  # survival: time free of the event, up to the horizon
    curve: tuple[Effect, ...] | None  # survival: risk at each of the request's `times`
    basis: BasisSums | None

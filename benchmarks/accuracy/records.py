"""What one draw of a world leaves behind: each estimate beside its truth."""

from msgspec import Struct

from fedeffect.combining.estimate.types import Interval, Range

Z = 1.959963984540054


class Target(Struct, frozen=True):
    """A true effect, and how well sampling alone lets an oracle with the true models estimate it."""

    truth: float
    oracle: float
    oracle_error: float


class Scored(Struct, frozen=True):
    truth: float
    interval: Interval | None
    oracle_error: float | None = None

    @property
    def covers(self) -> bool:
        """Giving no interval counts as a miss."""
        return self.interval is not None and self.interval.low <= self.truth <= self.interval.high

    @property
    def error(self) -> float:
        return float("nan") if self.interval is None else self.interval.estimate - self.truth

    @property
    def width(self) -> float:
        """As a multiple of the oracle's."""
        if self.interval is None or not self.oracle_error:
            return float("nan")
        return (self.interval.high - self.interval.low) / (2 * Z * self.oracle_error)


class SiteRecord(Struct, frozen=True):
    """``departure`` is from the common effect function, in worlds where sites vary around one."""

    rows: int
    status: str
    target: Target
    departure: float
    own: Scored
    effect: Scored
    borrowed: Scored

    @property
    def contributed(self) -> bool:
        return self.status in ("included", "discordant")


class Product(Struct, frozen=True):
    """The headline, subgroups and profiles are scored for the patients that they claim to describe."""

    headline: Scored
    whole_network: Range | None
    whole_truth: float
    subgroups: dict[str, Scored]
    profiles: tuple[Scored, ...]
    sites: dict[str, SiteRecord]
    seconds: float
    world: str = ""
    warnings: tuple[str, ...] = ()


class Fit(Struct, frozen=True):
    estimate: float
    standard_error: float

    @property
    def interval(self) -> Interval:
        margin = Z * self.standard_error
        return Interval(self.estimate, self.estimate - margin, self.estimate + margin)


class SiteFit(Struct, frozen=True):
    """A peer's work at one site. It has no fit if an arm is too thin to split."""

    rows: int
    fit: Fit | None


class Peers(Struct, frozen=True):
    """``shrunk`` is each site's best linear prediction under the random-effects model."""

    alone: dict[str, Fit]
    shrunk: dict[str, float]
    meta_analysis: Fit
    pool: Fit


class Draw(Struct, frozen=True):
    product: Product
    peers: Peers | None
    pooled: Fit | None = None

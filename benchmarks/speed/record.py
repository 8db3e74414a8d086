"""What a load run saw."""

from msgspec import Struct


class Version(Struct):
    after_s: float
    digest: str
    effect: tuple[float, float, float]
    """Estimate, low and high."""
    contributors: list[str]
    bundle_bytes: int = 0
    audited: bool = False


class Outcome(Struct):
    study: int
    analyst: int
    id: str
    at_s: float
    forced_s: float
    """How long the coverage rule itself made the study wait for a site that was absent."""
    versions: list[Version]
    failure: str | None = None


class Read(Struct):
    at_s: float
    took_s: float
    id: str
    version: int
    digest: str
    failure: str | None = None


class Record(Struct):
    outcomes: list[Outcome]
    reads: list[Read]

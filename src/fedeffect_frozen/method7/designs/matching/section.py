"""The section [matching]."""

from typing import TYPE_CHECKING, ClassVar

from msgspec import UNSET, UnsetType

from ...designs.section import Section

if TYPE_CHECKING:
    from ...study.model import Estimand


class Matching(Section, frozen=True, kw_only=True):
    """Once it is normalised, it has either `strata`, or both `ratio` and `caliper`."""

    folder: ClassVar[str] = "matching"
    has_other_estimands: ClassVar[bool] = False
    selects_by_covariates: ClassVar[bool] = True

    ratio: int | UnsetType = UNSET
    """The most controls for each treated patient."""
    caliper: float | UnsetType = UNSET
    """In standard deviations of the logit of the propensity score."""
    strata: int | UnsetType = UNSET

    @property
    def estimand(self) -> "Estimand":
        return "ate" if self.strata else "att"

    @property
    def remedy(self) -> str:
        return "Narrow the cohort, or set `trim`." if self.ratio else ""

    @property
    def has_inverse_weights(self) -> bool:
        return bool(self.strata)

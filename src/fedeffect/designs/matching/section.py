"""The section [matching]."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, ClassVar

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from fedeffect.designs.section import Section

if TYPE_CHECKING:
    from fedeffect.study.model import Estimand, Study

MAX_RATIO = MAX_STRATA = 100
MAX_CALIPER = 100.0
USUAL_CALIPER = 0.2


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

    def normalised(self, study: "Study") -> "Study":
        if self.strata is not UNSET:
            return study
        ratio = 1 if self.ratio is UNSET else self.ratio
        caliper = USUAL_CALIPER if self.caliper is UNSET else self.caliper
        return replace(study, matching=Matching(ratio=ratio, caliper=caliper))

    def faults(self, study: "Study") -> Iterator[str]:
        if self.strata is not UNSET:
            if self.ratio is not UNSET or self.caliper is not UNSET:
                yield "[matching] takes either `strata`, or `ratio` and `caliper`."
            if not 2 <= self.strata <= MAX_STRATA:
                yield f"`matching.strata` must be from 2 to {MAX_STRATA}."
            return
        if not 1 <= (self.ratio or 0) <= MAX_RATIO:
            yield f"`matching.ratio` must be from 1 to {MAX_RATIO}."
        if not 0 < (self.caliper or 0) <= MAX_CALIPER:
            yield f"`matching.caliper` must be above 0, and at most {MAX_CALIPER:g} standard deviations."
        if study.estimand:
            yield "With `matching.ratio`, the effect is for the matched treated patients. Remove `estimand`."

"""A study as its analyst wrote it. `parse_study` is the way to get a checked one."""

from typing import Literal

from msgspec import UNSET, Struct, UnsetType, field

IDENTIFIER = "patient_id"

OutcomeType = Literal["binary", "continuous", "survival"]


class StudyError(ValueError):
    """A study that cannot be run as written. The message names the cause."""


class _Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Proxies(_Section, frozen=True, kw_only=True):
    """Stand-ins for an unmeasured confounder, on the treatment's side and on the outcome's."""

    treatment: tuple[str, ...]
    outcome: tuple[str, ...]


class FollowUp(_Section, frozen=True, kw_only=True):
    """Time to the outcome. The horizon and the landmark are in the time column's units."""

    time: str
    horizon: float
    competing: str | None = None
    treatment_time: str | None = None
    landmark: float | None = None


class SiteChoice(_Section, frozen=True, kw_only=True):
    """The sites that a study is for: `only` these, or all but those in `exclude`."""

    only: tuple[str, ...] = ()
    exclude: tuple[str, ...] = ()


class Question(_Section, frozen=True, kw_only=True):
    """All that decides an estimate's value, given the sites. Only this part enters requests.

    An UNSET key is not written, so a study that does not use it has the same bytes in every release.
    """

    treatment: str
    outcome: str
    outcome_type: OutcomeType
    covariates: tuple[str, ...]
    cohort: str | None = None
    modifiers: tuple[str, ...] = ()
    negative_controls: tuple[str, ...] = ()
    features: int | None = None
    seed: int = 0
    subgroups: dict[str, str] = field(default_factory=dict)
    proxies: Proxies | None = None
    follow_up: FollowUp | None = None
    fit_cohort: str | UnsetType = UNSET
    fit_horizon: float | UnsetType = UNSET
    noise: int | UnsetType = UNSET
    derived: dict[str, str] | UnsetType = UNSET
    sites: SiteChoice | UnsetType = UNSET

    @property
    def described(self) -> tuple[str, ...]:
        """The columns that sites describe and encode: the covariates, then each side's proxies."""
        return self.covariates + (self.proxies.treatment + self.proxies.outcome if self.proxies else ())

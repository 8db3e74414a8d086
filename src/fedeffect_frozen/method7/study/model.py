"""A study as its analyst wrote it. `parse_study` is the way to get a checked one."""

from typing import Literal

from msgspec import UNSET, Struct, UnsetType, field

from ..designs.grace.section import Grace
from ..designs.matching.section import Matching
from ..designs.proxies.section import Proxies
from ..designs.section import Section
from ..study.errors import StudyError as StudyError
from ..study.intake import COMPILED, STORED, Intake
from ..study.omop.sections import ConceptIds, Entry, Lookback, NewUsers
from ..study.omop.sets import ConceptSet

IDENTIFIER = "patient_id"

OutcomeType = Literal["binary", "continuous", "survival"]
Estimand = Literal["ate", "att", "overlap"]


class _Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class OnTreatment(_Section, frozen=True, kw_only=True):
    """Ends follow-up when treatment does. Its columns hold times, with a blank for one that never came."""

    stop: str | None = None
    lag: float = 0.0
    """The time at risk after the stop."""
    switch: str | None = None

    @property
    def columns(self) -> tuple[str, ...]:
        return tuple(column for column in (self.stop, self.switch) if column)


class FollowUp(_Section, frozen=True, kw_only=True):
    """Time to the outcome. The horizon and the landmark are in the time column's units."""

    time: str
    horizon: float
    competing: str | None = None
    competing_time: str | UnsetType = UNSET
    """The column that dates the competing event. Without it, `time` does."""
    treatment_time: str | None = None
    landmark: float | None = None
    times: dict[str, str] | UnsetType = UNSET
    """The time column of each secondary outcome or negative control that has its own."""
    on_treatment: OnTreatment | UnsetType = UNSET
    origin: Literal["entry", "discharge"] | UnsetType = field(default=UNSET, name="from")
    """In a study of OMOP tables, whether days at risk count from day 0 or from the entry episode's end."""

    @property
    def endings(self) -> tuple[str, ...]:
        """The columns of the times at which follow-up can end."""
        stops = self.on_treatment.columns if self.on_treatment else ()
        competing = (self.competing_time,) if self.competing_time else ()
        return (self.time, *(self.times or {}).values(), *competing, *stops)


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
    """Up to release 0.4.0, these two named a wider study whose models were used. Parsing drops them."""
    noise: int | UnsetType = UNSET
    derived: dict[str, str] | UnsetType = UNSET
    sites: SiteChoice | UnsetType = UNSET
    outcome_bounds: tuple[float, float] | UnsetType = UNSET
    """A continuous outcome beyond these counts as the nearer one."""
    secondary_bounds: dict[str, tuple[float, float]] | UnsetType = UNSET
    rows_per_patient: int | UnsetType = UNSET
    """A patient with more rows in the cohort counts for a random sample of so many."""
    cluster: str | UnsetType = UNSET
    """A column. The rows of a site that share its value are not independent."""
    estimand: Estimand | UnsetType = UNSET
    trim: tuple[float, float] | UnsetType = UNSET
    """Patients whose propensity is outside these count in no figure."""
    secondary_outcomes: tuple[str, ...] | UnsetType = UNSET
    matching: Matching | UnsetType = UNSET
    concepts: dict[str, ConceptIds | ConceptSet] | UnsetType = UNSET
    lookbacks: dict[str, Lookback] | UnsetType = UNSET
    measures: dict[str, Lookback] | UnsetType = UNSET
    new_users: NewUsers | UnsetType = UNSET
    entry: Entry | UnsetType = UNSET

    @property
    def is_omop(self) -> bool:
        """Whether each site compiles the study's table from its OMOP tables."""
        return bool(self.new_users or self.entry)

    @property
    def intake(self) -> Intake:
        return COMPILED if self.is_omop else STORED

    @property
    def designs(self) -> list[Section]:
        """Those that it names. A checked study has at most one."""
        grace = Grace(days=self.entry.grace_days) if self.entry and self.entry.grace_days else None
        return [each for each in (self.proxies, self.matching, grace) if each]

    @property
    def design(self) -> Section:
        return next(iter(self.designs), Section())

    @property
    def counts_episodes(self) -> bool:
        """Whether its rows are episodes of care, of which a site has registered only the patients."""
        return bool(self.entry and self.entry.episodes == "all")

    @property
    def resolved_estimand(self) -> Estimand:
        return self.estimand or self.design.estimand

    @property
    def described(self) -> tuple[str, ...]:
        """The columns that sites describe and encode: the covariates, then the design's own."""
        return self.covariates + tuple(name for _, name in self.design.columns)

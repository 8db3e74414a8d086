"""All in a study that decides the cohort which a site compiles for it."""

import math
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

from msgspec import UNSET, Struct, UnsetType

from fedeffect.exact.message import canonical_json, sha256
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.definitions import Definitions, is_helper, with_helpers
from fedeffect.study.omop.domains import DOMAINS, Domain, Particular
from fedeffect.study.omop.measures import measured_sets
from fedeffect.study.omop.sections import Entry, Lookback, NewUsers, Window
from fedeffect.study.omop.sets import ConceptSet, as_set
from fedeffect.support.caching import cached_property


class CovariateWindow(NamedTuple):
    """The days, and the domains, whose records make one set of flags in a patient's history."""

    days: Window
    domains: tuple[Domain, ...] = DOMAINS


DEFAULT_WINDOWS = (
    CovariateWindow((-365, -1)),
    CovariateWindow((-30, -1)),
    # The indication is often first coded on day 0. What is given or done then may be the treatment.
    CovariateWindow((0, 0), ("condition", "measurement", "observation", "visit")),
)


class Design(Struct, frozen=True, dict=True):
    """It holds no condition, so studies that differ in `cohort`, subgroups or modifiers share one table."""

    new_users: NewUsers | None
    entry: Entry | None
    concepts: dict[str, ConceptSet]
    """With their helpers, in the order of their names."""
    lookbacks: dict[str, Lookback]
    outcomes: tuple[str, ...]
    """The main outcome first, then the secondary ones and the negative controls."""
    horizon: int
    from_discharge: bool = False
    """Whether the horizon and the days at risk count from the entry episode's last day."""
    measures: tuple[str, ...] | UnsetType = UNSET
    """The `lookbacks` that are outcomes. If there are any, `outcomes` has the sets that they read."""

    @cached_property
    def definitions(self) -> Definitions:
        return Definitions(self.concepts)

    @cached_property
    def digest(self) -> str:
        return sha256(canonical_json(self))

    @property
    def named(self) -> list[str]:
        """The concept sets that the analyst wrote."""
        return [name for name in self.concepts if not is_helper(name)]

    @property
    def index(self) -> NewUsers | Entry:
        section = self.new_users or self.entry
        assert section
        return section

    @property
    def baseline(self) -> tuple[CovariateWindow, ...]:
        listed = self.index.covariate_days
        return DEFAULT_WINDOWS if listed is UNSET else tuple(map(CovariateWindow, listed))

    def last_baseline_day(self, domain: Domain) -> int:
        return max(days[1] for days, domains in self.baseline if domain in domains)

    @property
    def windows(self) -> tuple[CovariateWindow, ...]:
        """The `baseline`, and then one for what has become known in a grace period."""
        return *self.baseline, *[CovariateWindow((0, self.grace - 1))] * bool(self.grace)

    @property
    def arms(self) -> tuple[str, str]:
        """The concept sets that decide day 0 and the treatment."""
        if isinstance(self.index, NewUsers):
            return self.index.target, self.index.comparator
        return self.index.event, self.index.treatment

    @property
    def openers(self) -> tuple[str, ...]:
        """Those of them whose records can be a day 0."""
        return self.arms[:1] if self.entry else self.arms

    @property
    def unadjusted(self) -> set[str]:
        """Those that are left out of the history. An entry event is common to both arms, and may confound.

        So may earlier use of an entry's treatment, which is left out only from day 0.
        """
        arms = self.arms[1:] if self.entry else self.arms
        own = self.definitions.with_origins(arms)
        settings = {setting for name in own if (setting := self.concepts[name].during)}
        drugs = arms if self.new_users else ()
        return {*drugs, *(settings - {*self.arms}), *(self.index.excluded_covariates or ())}

    @property
    def lasting(self) -> set[str]:
        """Those whose records' ends matter."""
        reads = (*self.lookbacks.values(), *chain(*self.definitions.readers.values()))
        names = {each.concepts for each in reads if each.take == "days" and each.concepts}
        if self.index.washout_days is not UNSET:
            names |= {*self.arms}
        return self.definitions.with_origins(names.union(self.timed))

    @property
    def timed(self) -> tuple[str, ...]:
        """Those of them whose records' ends decide a patient's time at risk."""
        if self.from_discharge or self.nexts:
            return self.arms[:1]
        return self.arms if self.new_users and self.new_users.on_treatment else ()

    @property
    def landmark(self) -> int:
        """Time at risk starts after this day."""
        return self.index.landmark_days or 0

    @property
    def has_landmark(self) -> bool:
        """An entry's arms are decided after it even on day 0, which a patient must therefore outlive."""
        return bool(self.landmark or (self.entry and self.entry.landmark_days is not UNSET))

    @property
    def grace(self) -> int:
        """The last day of the grace period, or 0 if there is none."""
        return (self.entry and self.entry.grace_days) or 0

    @property
    def takes_all_episodes(self) -> bool:
        return bool(self.entry and self.entry.episodes == "all")

    @property
    def last_start(self) -> int:
        """The last day on which an entry's treatment can start, and still be known by the landmark."""
        return self.grace or self.landmark - self.definitions.days_ahead(self.arms[1])

    def known_by(self, lookback: Lookback) -> int:
        """The last day that it may read. One that reads nothing after day 0 can describe patients."""
        return self.landmark if lookback.days[1] + self.definitions.days_ahead(lookback.concepts) > 0 else 0

    @property
    def censoring(self) -> tuple[str, ...]:
        return self.index.censor_at or ()

    @property
    def nexts(self) -> list[str]:
        """The concept sets that are the entry event's next episode."""
        return [name for name, each in self.concepts.items() if each.next]

    @property
    def qualified(self) -> list[str]:
        """The concept sets whose records are not told by their concepts alone."""
        return [
            name
            for name, each in self.concepts.items()
            if each.results or each.discharged_to or each.death or each.during or each.is_derived
        ]

    @property
    def demographics(self) -> tuple[str, ...]:
        return *columns.DEMOGRAPHICS, *[columns.STUDY_DAY] * bool(self.index.study_period), *self.labelled

    @property
    def labelled(self) -> tuple[Particular, ...]:
        return self.index.labelled or ()

    @property
    def discharges(self) -> list[str]:
        """The outcomes whose episodes are the ends of visits."""
        listing = {name for name, each in self.concepts.items() if each.discharged_to}
        return [name for name in self.outcomes if listing & self.definitions.with_origins([name])]

    @property
    def particulars(self) -> set[Particular]:
        """All that it reads."""
        found = {*self.labelled}
        if any(each.discharged_to for each in self.concepts.values()):
            found.add("discharge_destination")
        if any(each.cause for each in self.concepts.values()):
            found.add("cause_of_death")
        return found

    @property
    def rules(self) -> tuple[str, ...]:
        """The flags that a patient needs, in the order in which attrition counts them."""
        applies = {
            columns.ONE_DRUG: self.new_users is not None,
            columns.IN_PERIOD: self.index.study_period is not None,
            columns.UNTREATED: False,  # which is a study's choice
            columns.STAYED: self.from_discharge and not self.grace,
            columns.FOLLOWED: bool(self.measures) and self.has_landmark,
            columns.NO_PRIOR_OUTCOME: not self.measures,
        }
        return tuple(rule for rule in columns.RULES if applies.get(rule, True))

    @cached_property
    def later_columns(self) -> set[str]:
        """Those that are known only after day 0."""
        timed = map(columns.days_to, self.outcomes)
        return {*columns.AFTER_DAY_0, *self.outcomes, *timed, *(self.measures or ())}

    @property
    def counting(self) -> list[str]:
        """The `measures` that count records, and so need follow-up."""
        return [name for name in self.measures or () if self.lookbacks[name].take != "latest"]

    @property
    def baseline_rule(self) -> str:
        """The flag of those who had not had the main outcome by day 0, for which other outcomes adjust."""
        return columns.NO_OUTCOME_BY_DAY_0 if self.landmark else columns.NO_PRIOR_OUTCOME

    def places(self, names: Iterable[str]) -> list[int]:
        """The numbers by which queries know these concept sets, in rising order."""
        wanted = set(names)
        return [place for place, name in enumerate(self.concepts) if name in wanted]

    def with_settings(self, names: Iterable[str]) -> set[str]:
        """These concept sets, and all that they read."""
        return self.definitions.with_operands(names)

    def flag(self, name: str) -> str:
        """The column that says whether a concept set was recorded before day 0."""
        return columns.prior(name) if name in self.outcomes else name

    def columns_of(self, name: str) -> list[str]:
        """Every column that is worked out from this concept set."""
        found = [self.flag(name)]
        if name in self.outcomes:
            found += [name, columns.days_to(name)]
        if name == self.outcomes[0]:
            found += dict.fromkeys([columns.NO_PRIOR_OUTCOME, self.baseline_rule])
        found += [column for column, lookback in self.lookbacks.items() if lookback.concepts == name]
        return found


def design_of(question: Question) -> Design:
    """For a question that `is_omop`."""
    concepts = with_helpers({name: as_set(given) for name, given in (question.concepts or {}).items()})
    follow_up, measures = question.follow_up, question.measures or {}
    lookbacks = dict(sorted(((question.lookbacks or {}) | measures).items()))
    horizon = math.floor(follow_up.horizon) if follow_up else max(each.days[1] for each in measures.values())
    return Design(
        question.new_users or None,
        question.entry or None,
        concepts,
        lookbacks,
        outcomes_of(question),
        horizon,
        bool(follow_up and follow_up.origin == "discharge"),
        tuple(sorted(measures)) or UNSET,
    )


def outcomes_of(question: Question) -> tuple[str, ...]:
    if question.measures:
        return tuple(dict.fromkeys(measured_sets(question)))
    return tuple(
        dict.fromkeys((question.outcome, *(question.secondary_outcomes or ()), *question.negative_controls))
    )

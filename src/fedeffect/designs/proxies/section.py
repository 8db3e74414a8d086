"""The section [proxies]."""

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, ClassVar

from msgspec.structs import replace

from fedeffect.designs.section import Section

if TYPE_CHECKING:
    from fedeffect.study.model import Study
    from fedeffect.study.roles import Role

MAX_PROXIES = 16  # a side; a judgement


class Proxies(Section, frozen=True, kw_only=True):
    """Stand-ins for an unmeasured confounder, on the treatment's side and on the outcome's."""

    folder: ClassVar[str] = "proxies"
    rests_on_covariates: ClassVar[bool] = False
    has_other_estimands: ClassVar[bool] = False

    treatment: tuple[str, ...]
    outcome: tuple[str, ...]

    @property
    def columns(self) -> "tuple[tuple[Role, str], ...]":
        return tuple(("proxy", name) for name in self.treatment + self.outcome)

    def normalised(self, study: "Study") -> "Study":
        from fedeffect.study.table import fold  # it loads NumPy, which most commands do without

        treatment, outcome = (tuple(map(fold, side)) for side in (self.treatment, self.outcome))
        return replace(study, proxies=Proxies(treatment=treatment, outcome=outcome))

    def with_columns_renamed(self, study: "Study", names: Mapping[str, str]) -> "Study":
        treatment, outcome = (
            tuple(names.get(each, each) for each in side) for side in (self.treatment, self.outcome)
        )
        return replace(study, proxies=Proxies(treatment=treatment, outcome=outcome))

    def faults(self, study: "Study") -> Iterator[str]:
        for key, names in (("proxies.treatment", self.treatment), ("proxies.outcome", self.outcome)):
            if not 1 <= len(names) <= MAX_PROXIES:
                yield f"`{key}` has {len(names):,} entries, but must have 1 to {MAX_PROXIES}."
            yield from (f"`{key}` lists {name!r} twice." for name in names if names.count(name) > 1)
        if both := {*self.treatment} & {*self.outcome}:
            yield f"Column {min(both)!r} cannot be both a treatment proxy and an outcome proxy."
        if study.trim:
            yield "`trim` cannot be used with [proxies], whose effect is for all patients."
        if study.cluster:
            yield "`cluster` cannot be used with [proxies]."
        if study.resolved_estimand != "ate" or study.secondary_outcomes:
            yield (
                "A study with [proxies] has one outcome, and its effect is for all patients. Remove "
                "`estimand` and `secondary_outcomes`."
            )
        if study.follow_up:
            yield (
                '[proxies] cannot be used with outcome_type = "survival". If few are censored, study the '
                "event by the horizon as a binary outcome."
            )
        if study.negative_controls:
            yield (
                "[proxies] cannot be used with `negative_controls`. A negative control can serve as an "
                "outcome proxy: list it in `proxies.outcome`, or check it as the outcome of a study of its "
                "own."
            )

"""The key `grace_days` of [entry]."""

from collections.abc import Iterator
from typing import TYPE_CHECKING, ClassVar

from fedeffect.designs.section import Section
from fedeffect.study.omop.columns import measured

if TYPE_CHECKING:
    from fedeffect.study.model import Study


class Grace(Section, frozen=True, kw_only=True):
    folder: ClassVar[str] = "grace"
    has_other_estimands: ClassVar[bool] = False

    days: int

    @property
    def title(self) -> str:
        return "`grace_days`"

    @property
    def remedy(self) -> str:
        return "Narrow the cohort, shorten `grace_days`, or use a landmark."

    @property
    def has_inverse_weights(self) -> bool:
        return False  # they follow from several chances, so its Census counts the weights themselves

    def faults(self, study: "Study") -> Iterator[str]:
        from fedeffect.study.omop.design import design_of  # these two import the study, which imports this
        from fedeffect.study.roles import uses

        if self.days >= (design := design_of(study)).horizon and not design.from_discharge:
            yield "`grace_days` must be before the horizon."
        for role, column in uses(study):
            if measured(column) and role in ("cohort", "subgroup"):
                yield (
                    f"{column!r} changes during a grace period, so it cannot be used in the role {role!r}. "
                    "Use one of [lookbacks]."
                )
        given = {
            "estimand": study.resolved_estimand != "ate",
            "trim": study.trim,
            "rows_per_patient": study.rows_per_patient,
        }
        for key in filter(given.get, given):
            yield f"With `grace_days`, the effect is for everyone who entered. Remove `{key}`."

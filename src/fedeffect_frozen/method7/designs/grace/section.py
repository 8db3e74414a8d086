"""The key `grace_days` of [entry]."""

from typing import TYPE_CHECKING, ClassVar

from ...designs.section import Section

if TYPE_CHECKING:
    pass


class Grace(Section, frozen=True, kw_only=True):
    folder: ClassVar[str] = "grace"
    has_other_estimands: ClassVar[bool] = False

    days: int

    @property
    def remedy(self) -> str:
        return "Narrow the cohort, shorten `grace_days`, or use a landmark."

    @property
    def has_inverse_weights(self) -> bool:
        return False  # they follow from several chances, so its Census counts the weights themselves

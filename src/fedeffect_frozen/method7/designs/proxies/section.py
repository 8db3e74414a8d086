"""The section [proxies]."""

from typing import TYPE_CHECKING, ClassVar

from ...designs.section import Section

if TYPE_CHECKING:
    from ...study.roles import Role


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

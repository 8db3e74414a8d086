"""A design's section of the study file, and what the rest of a study must know of the design."""

from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, ClassVar

from msgspec import Struct

if TYPE_CHECKING:
    from fedeffect.study.model import Estimand, Study
    from fedeffect.study.roles import Role


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    folder: ClassVar[str] = ""
    rests_on_covariates: ClassVar[bool] = True
    """Whether it assumes no unmeasured confounding."""
    has_other_estimands: ClassVar[bool] = True
    """Whether its weights can be tilted to give the effect in other populations too."""
    selects_by_covariates: ClassVar[bool] = False
    """Whether the covariates decide who counts, so that a hospital must allow them in the role "cohort"."""

    @property
    def title(self) -> str:
        """As a study file has it."""
        return f"[{self.folder}]"

    @property
    def remedy(self) -> str:
        """For poor overlap, if it is not another estimand."""
        return ""

    @property
    def estimand(self) -> "Estimand":
        """Unless the study states one."""
        return "ate"

    @property
    def has_inverse_weights(self) -> bool:
        """Whether its weights are about the inverse of each row's chance of its arm, and so may be heavy."""
        return self.rests_on_covariates

    @property
    def columns(self) -> "tuple[tuple[Role, str], ...]":
        """Those that it reads beyond the study's own. Sites encode them as they do covariates."""
        return ()

    def normalised(self, study: "Study") -> "Study":
        """With names as tables hold them, and with the keys that the design implies."""
        return study

    def with_columns_renamed(self, study: "Study", names: Mapping[str, str]) -> "Study":
        """With these names in place of its `columns`."""
        return study

    def faults(self, study: "Study") -> Iterator[str]:
        """Each reason why the study cannot be run with this design."""
        yield from ()

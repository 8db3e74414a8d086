"""What the nuisance models are told about a study, and how they read a site's rows."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Literal, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.protocol import Workspace
from fedeffect.exact import lines

CODE_UNIT = 512
"""A numeric code is about this many times the value's normal score."""

CODE_LIMIT = lines.CODE_LIMIT
"""Numeric codes lie within plus or minus this, which is 12 bits."""

BLANK = lines.BLANK
"""The code of a blank numeric value. A blank category is a level like any other."""

LOTS = 60
"""Patients are dealt into this many lots, so that any number of folds up to six divides them evenly."""


class Covariate(msgspec.Struct, frozen=True):
    """One row of `Rows.codes`: a number if `levels` is 0, otherwise a level in range(levels).

    A flag has two levels. `blanks` says that some site has blanks in a numeric covariate.
    """

    levels: int = 0
    blanks: bool = False


class Model(msgspec.Struct, frozen=True):
    """A regression of one label on the covariates, over the rows where that label is known.

    Logistic labels lie in [0, 1]. Identity labels must be centred and scaled alike at every site, to a
    standard deviation near 1. A model `by_arm` also depends on the treatment, and predicts for both
    arms. The feature map is learned for the models that `guide` it; the others use it as it is.
    """

    name: str
    link: Literal["logistic", "identity"]
    by_arm: bool = False
    guides: bool = False


class Problem(msgspec.Struct, frozen=True):
    """Everything that the Map and Fit rounds need to know of a study. `features` None lets them choose.

    The seed also picks the sites that do the heavier work, so it should differ between questions.
    """

    covariates: tuple[Covariate, ...]
    models: tuple[Model, ...]
    features: int | None
    seed: int

    @property
    def guides(self) -> tuple[int, ...]:
        """The places of the models that guide the map."""
        return tuple(m for m, model in enumerate(self.models) if model.guides)


@dataclass(frozen=True)
class Rows:
    """A block of n consecutive cohort rows."""

    codes: NDArray[np.int16]  # (covariates, n)
    treated: NDArray[np.bool_]  # (n,)
    labels: NDArray[np.float64]  # (models, n); any finite value where not known
    known: NDArray[np.bool_]  # (models, n)
    lots: NDArray[np.uint8]  # (n,) in range(LOTS), by a hash of the patient, unrelated to row order
    first: NDArray[np.bool_]  # (n,) a patient's first row, by which release limits count


class Cohort(Protocol):
    """A site's encoded cohort, in an order in which every prefix is a uniform sample.

    It is read many times over and from several threads, so `read` should be little more than a copy.
    """

    @property
    def rows(self) -> int: ...

    @property
    def workspace(self) -> Workspace: ...

    def read(self, start: int, stop: int) -> Rows: ...


@dataclass(frozen=True)
class Derived:
    """A cohort with the same rows as another."""

    cohort: Cohort

    @property
    def rows(self) -> int:
        return self.cohort.rows

    @property
    def workspace(self) -> Workspace:
        return self.cohort.workspace


@dataclass(frozen=True)
class OneThread(Derived):
    """For short passes, which a second thread only makes dearer. See journal/quick-planning.md."""

    @property
    def workspace(self) -> Workspace:
        return replace(self.cohort.workspace, threads=1)

    def read(self, start: int, stop: int) -> Rows:
        return self.cohort.read(start, stop)


@dataclass(frozen=True)
class Recoded(Derived):
    """The same cohort, with each block's codes replaced by a function of the block."""

    codes: Callable[[Rows], NDArray[np.int16]]

    def read(self, start: int, stop: int) -> Rows:
        rows = self.cohort.read(start, stop)
        return replace(rows, codes=self.codes(rows))

"""What the nuisance models are told about a study: its covariates' codes, and the regressions to fit."""

from typing import Literal

import msgspec

from fedeffect.exact import lines

CODE_UNIT = 512
"""A numeric code is about this many times the value's normal score."""

TAIL_UNIT = 32
"""A tail's code is this many times the standard deviations by which a value passes its scale."""
ROWS_TO_SEND_TAILS = 3500
"""A smaller site has too few patients in a tail to send its sums, so it fits the tail's line by itself."""

CODE_LIMIT = lines.CODE_LIMIT
"""Numeric codes lie within plus or minus this, which is 12 bits."""

BLANK = lines.BLANK
"""The code of a blank numeric value. A blank category is a level like any other."""


class Covariate(msgspec.Struct, frozen=True):
    """One row of `ModelRows.codes`: a number if `levels` is 0, otherwise a level in range(levels).

    A flag has two levels. `blanks` says that some site has blanks in a numeric covariate. A number that
    `is_tail` is zero for nearly everyone: see `Encoding.tails`.
    """

    levels: int = 0
    blanks: bool = False
    is_tail: bool | msgspec.UnsetType = msgspec.UNSET  # so that it takes no bytes in most requests
    overfit: float | msgspec.UnsetType = msgspec.UNSET
    """For a score fitted to these rows: the share of each code that is chance's doing."""
    design_effect: int | msgspec.UnsetType = msgspec.UNSET
    """For a number that describes a cluster: how many rows tell as much of it as one independent row."""


class Model(msgspec.Struct, frozen=True):
    """A regression of one label on the covariates, over the rows where that label is known.

    Logistic labels lie in [0, 1]. Identity labels must be centred and scaled alike at every site, to a
    standard deviation near 1. A log link is for a hazard: its label is an ending, and its mean is for each
    whole follow-up. A model `by_arm` also depends on the treatment, and predicts for both
    arms. The feature map is learned for the models with `guides` set; the others use it as it is.
    """

    name: str
    link: Literal["logistic", "identity", "log"]
    by_arm: bool = False
    guides: bool = False

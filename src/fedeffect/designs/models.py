"""The shared models that a design needs beyond those of the treatment and the outcome."""

from typing import ClassVar

import numpy as np
from msgspec import UNSET, UnsetType

from fedeffect.designs.parts import part_of
from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.encoding import Codes, Encoding
from fedeffect.messages.learner.problem import Covariate, Model
from fedeffect.study.model import Question


class Models:
    features: ClassVar[int | None] = None
    """The Fourier features to balance, unless the study says. None lets the learner choose."""
    reads_site_fits: ClassVar[bool] = True
    """Whether the shared models may read codes that a site has fitted, which one patient can move."""
    usual_rows: int | UnsetType = UNSET
    """As a `Problem`'s."""
    covariates: tuple[Covariate, ...] = ()
    """Those that all models read beyond the study's own. The design's `View` has their codes."""

    def __init__(self, question: Question, encoding: Encoding) -> None:
        self.models: list[Model] = []

    def labels(self, codes: Codes) -> Floats:
        """From the codes of the design's columns, a row for each of `models`, with NaN for a blank."""
        return np.empty((0, codes.shape[1]))


def models_of(question: Question, encoding: Encoding) -> Models:
    return part_of(question.design.folder, Models)(question, encoding)

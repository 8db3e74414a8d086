"""Several models' linear predictors on one feature map."""

import numpy as np
from numpy.typing import NDArray

from ...exact import features as exact
from ...exact.features import FULL_SCALE
from ...exact.maths import Floats
from ...messages.learner.terms import Map

Index = NDArray[np.intp]
Features = NDArray[np.int8]


class Linear:
    """Coefficients (models, features), rounded to 16 bits so that their products with features are exact."""

    def __init__(self, coefficients: Floats) -> None:
        step = np.maximum(np.abs(coefficients).max(axis=1, keepdims=True), 1e-9) / 32767
        self.whole, self.unit = np.rint(coefficients / step).astype(np.int16), step / FULL_SCALE

    def __call__(self, features: Features, places: Index | None = None) -> Floats:
        return exact.predict(features, self.whole, self.unit[:, 0], places)

    def of_codes(self, fmap: Map, codes: NDArray[np.int16]) -> Floats:
        return fmap.predict(codes, self.whole, self.unit[:, 0])

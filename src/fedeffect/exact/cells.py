"""Sums of many features within the cells of a few small cross-tables.

A cell's sums take one addition a row, however many steps and flags tell the cells apart. So a feature's
products with all of those cost a half to a third of the product of matrices. See journal/quick-planning.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import native
from fedeffect.exact.features import weigh

CELLS = 64


def cell_sums(
    block: NDArray[np.int8],
    weights: NDArray[np.int16],
    dither: NDArray[np.int16],
    steps: NDArray[np.int8],
    strides: NDArray[np.uint8],
    total: NDArray[np.int32],
) -> None:
    """Add to `total`, (tables, CELLS, models, features), the block as `weigh` weighs it for each model.

    A row's cell adds up the table's `strides`, (tables, steps), of those `steps` that are not zero there,
    modulo CELLS. Cell 0 is left out. `total` can hold 2**24 rows.
    """
    if native.kernels:
        native.kernels.cell_sums(*native.dense(block, weights, dither, steps, strides), total)
        return
    cells = (strides.astype(np.float32) @ (steps != 0)).astype(np.intp) % CELLS
    for model, own in enumerate(weights):
        weighed = weigh(block, own, dither)
        for table, places in zip(total, cells, strict=True):
            for cell in np.unique(places[places > 0]):
                table[cell, model] += weighed[:, places == cell].sum(axis=1, dtype=np.int32)

"""Adding rows into the cells of several grids at once."""

import numpy as np

from fedeffect.exact import native
from fedeffect.exact.maths import Floats
from fedeffect.exact.rows import Shorts

CELLS = 1 << 16


def tally(coordinates: Shorts, strides: Shorts, values: Floats, grids: Floats) -> None:
    """Add 1 and the row's value to its cell of each grid. `grids` is (grids, CELLS, 2).

    A row's cell is `strides` (grids, axes) times its `coordinates` (axes, rows), modulo CELLS. The values
    must be whole numbers, or the sums would depend on the order of the rows.
    """
    if native.kernels:
        native.kernels.tally(*native.dense(coordinates, strides, values), grids)
        return
    for grid, cells in zip(grids, (strides @ coordinates).view(np.uint16), strict=True):
        np.add.at(grid, cells, np.column_stack([np.ones(len(values)), values]))

"""Names the flags that do most to decide the treatment, so that the result can say which stay imbalanced.

The names are those that sites have registered as common. So no rare code is shown, and no site sends more.
"""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fedeffect.exact.sparse import concept_hashes
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.model import NamedFlag, SparseModel
from fedeffect.messages.learner.sparse.request import SHARE_UNIT

_MOST_NAMED = 100


def named(model: SparseModel, names: Mapping[int, str]) -> SparseModel:
    """`names` are by concept, with the commonest first. Of two in one cell, the commoner names it."""
    concepts = list(reversed(list(names)))
    histories = model.histories
    cells = concept_hashes(np.array(concepts, np.int64)) >> np.uint64(64 - histories.bits)
    in_cell = dict(zip(cells.tolist(), concepts, strict=True))
    shares = model.shares * SHARE_UNIT
    strengths = np.abs(model.coefficients[TREATMENT, model.checked]) * np.sqrt(shares * (1 - shares))
    flags = []
    for place in np.argsort(-strengths, kind="stable")[:_MOST_NAMED].tolist():
        cell = int(histories.listed[model.checked[place] // histories.windows])
        if cell in in_cell:
            flags.append(NamedFlag(place, in_cell[cell], names[in_cell[cell]]))
    return replace(model, named=tuple(flags))

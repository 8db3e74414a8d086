"""One term for all the flags that only a few of a site's patients have.

No site may send such a flag's sums, and none can learn its coefficient from so few. But rare conditions
mostly point one way, so their count can be learned, as in a comorbidity index. It never leaves the site.
"""

import numpy as np

from fedeffect.exact.features import INDICATOR, WEIGHT_BUDGET, WEIGHT_UNIT, Shape
from fedeffect.exact.maths import Floats
from fedeffect.messages.learner.terms import MOST_MIXED, Atom, DesignColumns, Term

# Both are judgements.
_FEW = 20  # rows, with which a flag's sums are usually withheld
_LEAST_FLAGS = 3  # fewer have main effects that are free enough
_WEIGHT = WEIGHT_BUDGET // MOST_MIXED


def counts_of_rare_flags(columns: DesignColumns, shares: Floats, rows: int) -> tuple[Term, ...]:
    """Each is 0, a half or 1 for none, one or more of its flags. `shares` are the indicators' means."""
    is_flag = columns.level[columns.numbers : columns.treatment] == 1
    rare = columns.numbers + np.flatnonzero(is_flag & (shares > 0) & (shares * rows < _FEW))
    if len(rare) < _LEAST_FLAGS:
        return ()
    groups = np.array_split(rare, -(-len(rare) // MOST_MIXED))
    sources = (tuple((index, _WEIGHT) for index in group.tolist()) for group in groups)
    return tuple((Atom(source, Shape.RAMP, 0, 2 * INDICATOR * _WEIGHT // WEIGHT_UNIT),) for source in sources)

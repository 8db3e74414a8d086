"""Which sites are opened together, and under what protection.

A round's batches are a list in the ledger that only grows, and no holder gives a share of any other batch.
The list's order alone decides each batch's noise, so a holder need not know why a batch was added.
"""

import math
from collections.abc import Iterable

from ...messages.sealed import Protection


def protection_for(asked: Iterable[Protection], repeat: int) -> Protection:
    """The most that any member asks for. The noise's variance doubles with each repeat, so that all the
    totals that ever hold a site's sums tell less than twice what one at the usual noise does."""
    wanted = ((each.min_cell, each.noise_scale, each.noise_scale * each.spared) for each in asked)
    min_cell, scale, on_outcomes = map(max, zip(*wanted, strict=True))
    return Protection(int(min_cell), scale * math.sqrt(2**repeat), on_outcomes / scale if scale else 1.0)

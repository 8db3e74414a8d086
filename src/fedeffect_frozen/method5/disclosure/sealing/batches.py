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
    min_cells, noise_scales = zip(*((each.min_cell, each.noise_scale) for each in asked), strict=True)
    return Protection(max(min_cells), max(noise_scales) * math.sqrt(2**repeat))

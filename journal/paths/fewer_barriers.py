# Runs at commit a52c61a.
"""Studies with fewer rounds before Score, or a lighter search, judged by the bias that their models leave.

    python -m journal.paths.fewer_barriers VARIANT [--seed 0] WORLD...

See journal/fast-fits.md for the results.
"""

import sys
from contextlib import ExitStack
from dataclasses import replace
from unittest.mock import patch

from benchmarks import model_bias
from fedeffect.estimation.messages.nuisance.design import Design
from fedeffect.estimation.messages.nuisance.plan import FIT_ROWS
from fedeffect.estimation.planning.nuisance import rounds, sizing
from fedeffect.estimation.site.nuisance import map_and_fit

ask_for_scores, answer = rounds._ask_for_scores, map_and_fit.answer


def without_gradient(*arguments):
    """The first pooled fit goes straight to the Score round."""
    return rounds._shared(Design.of(ask_for_scores(*arguments).request))


def without_pooling(design, sizes):
    """The Map round alone: each site fits the shared terms for itself."""
    return rounds._shared(replace(design, width=0))


def with_light_curvature(request, *rest):
    """The first pooled fit rests on 200,000 rows a site, and the exact step on all of them."""
    rows = 200_000 if Design.of(request).task == "curvature" else FIT_ROWS
    with patch.object(map_and_fit, "fit_rows", lambda problem: rows):
        return answer(request, *rest)


VARIANTS = {
    "chosen": [],
    "no-gradient": [(rounds, "_ask_for_scores", without_gradient)],
    "light-curvature": [(map_and_fit, "answer", with_light_curvature)],
    "map-only": [(rounds, "_ask_for_curvature", without_pooling)],
    "half-search": [(sizing, "SEARCH_ROWS", 200_000)],
}

if __name__ == "__main__":
    with ExitStack() as stack:
        for change in VARIANTS[sys.argv[1]]:
            stack.enter_context(patch.object(*change))
        model_bias.main(sys.argv[2:])

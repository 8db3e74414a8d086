"""What a Score summary says of the bias that a site's models leave, and the samples that it rests on."""

from typing import NamedTuple

PROBE_FEATURES, MOST_PROBE_ROWS = 1000, 400_000
"""The size of the probe, which measures bias directly in a study with a neural network. See
journal/sharp-intervals.md."""

BIAS_TERMS = 1
USUAL_REACH = 30_000
"""The search's effective rows at which the rules for bias need no scaling. A larger search misses fewer faint
confounders, and a smaller one more. It is one of the constants fitted in journal/sharp-intervals.md."""
SMALL_REACH = 20_000
"""After a search of fewer effective rows, sites pool their evidence for terms, and test their residuals. A
larger one finds what those could. A site with fewer rows tests its residuals in any study."""
_OUTWEIGHED = 8  # sites with so many times fewer rows than others have next to no say in a search or a test

SAMPLE_ROWS = 8192  # the most rows on which a site gauges the bias: a judgement, which trades noise for time
LEAST_REACH = 1000
"""A floor on the search's effective rows, by judgement, since the rules divide by them."""


def outweighed_below(rows: float) -> float:
    """The size under which a site's own confounding is lost beside so many rows of others."""
    return min(rows / _OUTWEIGHED, SMALL_REACH)


class BiasEvidence(NamedTuple):
    """A site's evidence on the bias of its mean score.

    The first `SIZES` fields are in the outcome's units.
    """

    learned: float = 0.0  # the bias implied by learned terms that are faint, or late in a long map
    fixed: float = 0.0  # that implied by the fixed terms, which are weaker evidence of missed ones
    least: float = 0.0
    """A floor on the allowance, for learned terms whose biases cancel."""
    measured: float = 0.0  # the bias that the probe measured, or zero if there was no probe
    misfit: float = 0.0  # the statistic of the kernel test of the residuals, or zero if there was no test
    misfit_noise: float = 0.0  # the variance of the privacy noise in that statistic

    def scaled(self, unit: float) -> "BiasEvidence":
        return BiasEvidence(*(unit * size for size in self[:SIZES]), *self[SIZES:])


SIZES = BiasEvidence._fields.index("misfit")

"""What a Score summary says of the bias that a site's models leave, and the samples that it rests on."""

from typing import NamedTuple

PROBE_FEATURES, MOST_PROBE_ROWS = 1000, 400_000

BIAS_TERMS = 1
USUAL_REACH = 30_000
"""A search of more rows than this misses fewer faint confounders, and one of fewer rows more."""

SAMPLE_ROWS, LEAST_REACH = 8192, 1000


class BiasEvidence(NamedTuple):
    """What a site knows of the bias in each row's score. The first `SIZES` are in the outcome's units."""

    learned: float = 0.0  # as the faint and the late learned terms imply it
    fixed: float = 0.0  # as the fixed ones do. They are shrunk rather than missed, and only hint at a crowd
    least: float = 0.0  # the allowance, however the learned terms offset one another
    measured: float = 0.0  # by the probe, or zero if there was none
    misfit: float = 0.0  # the test of the residuals, or zero if there was none
    misfit_noise: float = 0.0  # the variance that privacy adds to that

    def scaled(self, unit: float) -> "BiasEvidence":
        return BiasEvidence(*(unit * size for size in self[:SIZES]), *self[SIZES:])


SIZES = BiasEvidence._fields.index("misfit")

"""The terms that need no learning, and the prior on coefficients in a site's own search.

Constants that name no source are judgements, with no recorded tuning.
"""

from ...messages.learner.terms import (
    DesignColumns,
    Term,
)


def linear_terms(columns: DesignColumns) -> list[Term]:
    return [(columns.linear(index),) for index in range(columns.treatment)]

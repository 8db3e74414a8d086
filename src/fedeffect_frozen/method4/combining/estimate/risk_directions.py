"""How a site's patients move its outcome, by the shared outcome model and the site's part of Table 1."""

import numpy as np

from ...exact import lines
from ...exact.linalg import matvec
from ...exact.maths import Floats, exp, logit, total
from ...messages.cohort.conventions import OUTCOME
from ...messages.cohort.encoding import Number
from ...messages.nuisance.design import Design
from ...messages.nuisance.linear import Linear
from ...messages.nuisance.problem import BLANK
from ...messages.request import ScoreRequest
from ...messages.score.baseline_terms import column_terms

LEAST_RISK = 1e-6


def moves(request: ScoreRequest, means: list[Floats], level: float | None) -> Floats:
    """(site, covariate): what the site's values add to the usual log odds, or to the standardised outcome.

    `means` has each covariate's terms of Table 1, as (sites and then the usual, terms). `level` is the usual
    log odds, or None for a continuous outcome. One covariate varies at a time, and a number stands one
    standard deviation either side of its mean. A crowded category's levels are not all named, so it gets 0.
    """
    encoding, design = request.encoding, Design.of(request.message)
    found = np.zeros((len(means[0]) - 1, len(means)))
    if not design.candidates.size:
        return found
    used = [at for at, term in enumerate(design.terms[: design.width]) if design.columns.arm not in term]
    fmap = design.columns.compile([design.terms[at] for at in used])
    model = Linear(design.spread(design.candidates[0, 0])[OUTCOME : OUTCOME + 1, used])
    for index, (terms, mean) in enumerate(zip(column_terms(encoding), means, strict=True)):
        if index in encoding.crowded:
            continue
        column, rows = terms.column, {}
        if isinstance(column, Number):
            filled = np.clip(1 - mean[:, 2], 0.01, 1.0) if column.blanks else np.ones(len(mean))
            centre = mean[:, 0] / filled
            spread = np.sqrt(np.maximum(mean[:, 1] / filled - centre * centre, 0.0))
            values = column.mean + column.scale * np.r_[centre - spread, centre + spread]
            rows[index] = np.r_[column.encode(values), BLANK * column.blanks]
            if index in encoding.plain:
                place = encoding.plain.index(index)
                rows[len(means) + place] = np.r_[lines.encode(values, *encoding.plain_line(place)), 0]
        else:
            rows[index] = np.array([*range(len(terms.levels)), *[len(column.labels) - 1] * column.blanks])
        # The last probe is the reference patient, and the last row is the arm.
        codes = np.zeros((len(design.plan.problem.covariates) + 1, len(rows[index]) + 1), np.int16)
        for at, row in rows.items():
            codes[at, :-1] = row
        odds = model.of_codes(fmap, codes)[0]
        risks = odds[:-1] if level is None else 1 / (1 + exp(odds[-1] - odds[:-1] - level))
        if isinstance(column, Number):
            risk = risks[-1] + filled * (total(risks[:-1].reshape(2, -1), 0) / 2 - risks[-1])
        else:
            risk = risks[0] + matvec(mean, risks - risks[0])
        risk = risk if level is None else logit(np.clip(risk, LEAST_RISK, 1 - LEAST_RISK))
        found[:, index] = risk[:-1] - risk[-1]
    return found

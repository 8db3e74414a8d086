"""Finds an outcome that is recorded the other way round, where its rate alone would not show it.

The patients whom the network takes for the sickest then seem to fare best, in both arms. The treatment's
effect plays no part in the test, so a hospital where the treatment truly does harm passes it.
"""

import numpy as np

from fedeffect.estimation.cohort.conventions import reversed_flag
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import Cohort
from fedeffect.estimation.nuisance.likelihood import Linear
from fedeffect.estimation.nuisance.sample import with_arm
from fedeffect.estimation.protocol import NotEstimable
from fedeffect.exact.maths import total
from fedeffect.exact.message import Message
from fedeffect.study.model import Question
from fedeffect.study.roles import uses

_ROWS = 8192
_LEAST_Z = 3.5  # an outcome that nothing predicts then fails at 1 site in 4,000, and others far less often
_LEAST_CORRELATION = 0.05
_OUTCOME = 1  # its place among the models


def check(question: Question, request: Message, cohort: Cohort) -> None:
    design = Design.of(request)
    if not design.candidates.size:
        return
    rows = cohort.read(0, min(_ROWS, cohort.rows))
    kept = np.flatnonzero(rows.first & rows.known[_OUTCOME])
    coefficients = design.spread(design.candidates[0, 0])[_OUTCOME, : design.width]
    used = [at for at, term in enumerate(design.terms[: design.width]) if design.columns.arm not in term]
    fmap = design.columns.compile([design.terms[at] for at in used])
    risk = Linear(coefficients[None, used]).of_codes(fmap, with_arm(rows, kept, True))[0]
    pairs = np.array([risk, rows.labels[_OUTCOME, kept]])
    for arm in (rows.treated[kept], ~rows.treated[kept]):
        pairs[:, arm] -= total(pairs[:, arm])[:, None] / max(int(arm.sum()), 1)
    products = pairs[0] * pairs[1]
    chance = _LEAST_Z * np.sqrt(total(products * products))
    slight = _LEAST_CORRELATION * np.sqrt(total(pairs[0] * pairs[0]) * total(pairs[1] * pairs[1]))
    if -total(products) > max(chance, slight):
        raise NotEstimable(
            reversed_flag(next(column for role, column in uses(question) if role == "outcome"))
        )

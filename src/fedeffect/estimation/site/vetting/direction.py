"""Finds a flag that is recorded the other way round, where its rate alone would not show it.

The site's labels then correlate negatively with the pooled model: those whom it takes for the sickest seem to
fare best, in both arms. The treatment's effect plays no part, so a hospital where it truly does harm passes.
Only a model that is clearly more than noise is used (`Header.sure`), since a sound site could disagree with
noise.
"""

import numpy as np

from fedeffect.estimation.disclosure.decisions import slack
from fedeffect.estimation.messages.cohort.conventions import (
    OUTCOME,
    TREATMENT,
    Prescribing,
    reversed_flag,
    site_mark,
)
from fedeffect.estimation.messages.nuisance.design import Design
from fedeffect.estimation.messages.nuisance.linear import Linear
from fedeffect.estimation.messages.protocol import Limits, NotEstimable
from fedeffect.estimation.messages.request import Header, core_of, header_of
from fedeffect.estimation.site.nuisance.fit_sample import with_arm
from fedeffect.estimation.site.nuisance.rows import Cohort
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message, sha256
from fedeffect.study.conditions import Mask
from fedeffect.study.roles import uses

# These are judgements, between missing a reversed flag and refusing a sound site.
_ROWS = 8192
_LEAST_Z = 3.5  # a label that nothing predicts then fails at 1 site in 4,000, and others far less often
_LEAST_CORRELATION = 0.05


def check_named(header: Header, site: str) -> None:
    """Refuses if the request names this site as one that `reversed_flags.opposed_sites` found."""
    if (model := header.opposed.get(site_mark(site))) is not None:
        raise _refusal(header, model)


def _refusal(header: Header, model: int) -> NotEstimable:
    wanted = "outcome" if model == OUTCOME else "treatment"
    return NotEstimable(reversed_flag(next(name for role, name in uses(header.question) if role == wanted)))


def check(request: Message, cohort: Cohort, limits: Limits) -> None:
    header, design = header_of(request), Design.of(request)
    if not header.sure:
        return
    rows = cohort.read(0, min(_ROWS, cohort.rows))
    used = [at for at, term in enumerate(design.terms[: design.width]) if design.columns.arm not in term]
    fmap = design.columns.compile([design.terms[at] for at in used])
    models = Linear(design.spread(design.candidates[0, 0])[: OUTCOME + 1, used])
    expected = models.of_codes(fmap, with_arm(rows, np.arange(len(rows.first)), True))
    strictness = 1 + slack(limits, "direction", sha256(core_of(request).encode())) / 5
    counted = rows.first & rows.known[OUTCOME]
    if OUTCOME in header.sure and _runs_against(
        expected[OUTCOME], rows.labels[OUTCOME], strictness, counted & rows.treated, counted & ~rows.treated
    ):
        raise _refusal(header, OUTCOME)
    for each in header.conventions:
        if (
            isinstance(each, Prescribing)
            and TREATMENT in header.sure
            and _runs_against(expected[TREATMENT], rows.labels[TREATMENT], strictness, rows.first)
        ):
            raise _refusal(header, TREATMENT)


def _runs_against(expected: Floats, found: Floats, strictness: float, *groups: Mask) -> bool:
    """Whether their correlation within the groups is negative, both significantly and by enough to matter."""
    parts = [np.array([expected[group], found[group]]) for group in groups]
    x, y = np.hstack([part - total(part)[:, None] / max(part.shape[1], 1) for part in parts])
    chance = _LEAST_Z * np.sqrt(total(x * y * x * y))
    return bool(
        -total(x * y) > strictness * max(chance, _LEAST_CORRELATION * np.sqrt(total(x * x) * total(y * y)))
    )

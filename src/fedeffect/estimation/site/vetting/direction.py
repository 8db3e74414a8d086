"""Finds a flag that is recorded the other way round, where its rate alone would not show it.

The site's labels then correlate negatively with the pooled model: those whom it takes for the sickest seem to
fare best, in both arms. The treatment's effect plays no part, so a hospital where it truly does harm passes.
Only a model that is clearly more than noise is used (`Header.sure`), since a sound site could disagree with
noise. Nor does a covariate count on which the site's patients lie apart from the others': among children the
youngest are the sickest.
"""

from collections.abc import Sequence

import numpy as np

from fedeffect.estimation.disclosure.decisions import counted_by, is_enough, slack
from fedeffect.estimation.messages.cohort.conventions import (
    OUTCOME,
    TREATMENT,
    Prescribing,
    reversed_flag,
    site_mark,
)
from fedeffect.estimation.messages.cohort.encoding import Number
from fedeffect.estimation.messages.nuisance.design import Design
from fedeffect.estimation.messages.nuisance.linear import Linear
from fedeffect.estimation.messages.protocol import Limits, NotEstimable
from fedeffect.estimation.messages.request import Header, core_of, header_of
from fedeffect.estimation.site.nuisance.fit_sample import with_arm
from fedeffect.estimation.site.nuisance.rows import Cohort, ModelRows
from fedeffect.estimation.site.profile.sample import PatientSample
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message, sha256
from fedeffect.study.conditions import Mask
from fedeffect.study.roles import uses
from fedeffect.study.table import Labels, Table

# These are judgements, between missing a reversed flag and refusing a sound site.
_ROWS = 8192
_LEAST_Z = 3.5  # a label that nothing predicts then fails at 1 site in 4,000, and others far less often
_LEAST_CORRELATION = 0.05
_APART_SPREADS, _APART_PATIENTS = 2.0, 1024  # half of a sample of this size lie so far from the usual median


def check_named(header: Header, site: str, table: Table, limits: Limits) -> None:
    """Refuses if the request names this site as one that `reversed_flags.opposed_sites` found.

    That comparison used every covariate. So a site whose patients lie apart on one is left to `check`.
    """
    if (model := header.opposed.get(site_mark(site))) is not None and not _apart(header, table, limits):
        raise _refusal(header, model)


def _apart(header: Header, table: Table, limits: Limits) -> list[int]:
    """The models' covariates on which most of the cohort lies far to one side of other sites' patients."""
    assert header.encoding is not None
    question, columns, found = header.question, header.encoding.columns, []
    sample = PatientSample.of(question, table, _APART_PATIENTS)
    for at, column in enumerate(columns):
        if isinstance(column, Number) and column.continuous and (usual := column.typical) and usual.spread:
            if isinstance(values := sample.read(column.name), Labels):
                continue
            gaps = (values[~np.isnan(values)] - usual.centre) / usual.spread
            far = int(max(np.count_nonzero(side * gaps > _APART_SPREADS) for side in (-1, 1)))
            about = "apart", column.name, usual, counted_by(question), question.derived or {}
            found += [at] * is_enough(far, limits, *about, least=len(gaps) / 2)
    return found + [len(columns) + place for place, at in enumerate(header.encoding.plain) if at in found]


def _refusal(header: Header, model: int) -> NotEstimable:
    wanted = "outcome" if model == OUTCOME else "treatment"
    return NotEstimable(reversed_flag(next(name for role, name in uses(header.question) if role == wanted)))


def check(request: Message, cohort: Cohort, table: Table, limits: Limits) -> None:
    header = header_of(request)
    if not header.sure:
        return
    rows = cohort.read(0, min(_ROWS, cohort.rows))
    model = _reversed(request, rows, (), limits)
    if model is not None and (apart := _apart(header, table, limits)):
        model = _reversed(request, rows, apart, limits)
    if model is not None:
        raise _refusal(header, model)


def _reversed(request: Message, rows: ModelRows, held: Sequence[int], limits: Limits) -> int | None:
    """The model that the labels run against, with the `held` covariates at the site's median."""
    header, design = header_of(request), Design.of(request)
    used = [at for at, term in enumerate(design.terms[: design.width]) if design.columns.arm not in term]
    fmap = design.columns.compile([design.terms[at] for at in used])
    models = Linear(design.spread(design.candidates[0, 0])[: OUTCOME + 1, used])
    codes = with_arm(rows, np.arange(len(rows.first)), True)
    for at in held:
        codes[at] = np.sort(codes[at])[len(rows.first) // 2]
    expected = models.of_codes(fmap, codes)
    strictness = 1 + slack(limits, "direction", sha256(core_of(request).encode()), *held) / 5
    counted = rows.first & rows.known[OUTCOME]
    if OUTCOME in header.sure and _runs_against(
        expected[OUTCOME], rows.labels[OUTCOME], strictness, counted & rows.treated, counted & ~rows.treated
    ):
        return OUTCOME
    if (
        any(isinstance(each, Prescribing) for each in header.conventions)
        and TREATMENT in header.sure
        and _runs_against(expected[TREATMENT], rows.labels[TREATMENT], strictness, rows.first)
    ):
        return TREATMENT
    return None


def _runs_against(expected: Floats, found: Floats, strictness: float, *groups: Mask) -> bool:
    """Whether their correlation within the groups is negative, both significantly and by enough to matter."""
    parts = [np.array([expected[group], found[group]]) for group in groups]
    x, y = np.hstack([part - total(part)[:, None] / max(part.shape[1], 1) for part in parts])
    chance = _LEAST_Z * np.sqrt(total(x * y * x * y))
    return bool(
        -total(x * y) > strictness * max(chance, _LEAST_CORRELATION * np.sqrt(total(x * x) * total(y * y)))
    )

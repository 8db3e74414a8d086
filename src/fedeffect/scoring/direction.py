"""Finds a flag that is recorded the other way round, where its rate alone would not show it.

The site's labels then correlate negatively with the pooled model: those whom it takes for the sickest seem to
fare best, in both arms. The treatment's effect plays no part, so a hospital where it truly does harm passes.
Only a model that is clearly more than noise is used (`Header.sure`), since a sound site could disagree with
noise. Nor does a covariate count on which the site's patients lie apart from the others': among children the
youngest are the sickest.

Outcomes that were joined to the wrong patients follow the model not at all. Among five sites or more, discord
finds those.
"""

from collections.abc import Sequence

import numpy as np

from fedeffect.cohort.model_rows import Cohort, ModelRows
from fedeffect.cohort.profile.sample import PatientSample
from fedeffect.cohort.vetting.inquiry import asking_site
from fedeffect.disclosure.decisions import counted_by, is_enough, slack
from fedeffect.exact.maths import Floats, expit, floats, logit, total
from fedeffect.exact.message import Message, sha256
from fedeffect.learner.site.fit_sample import with_arm
from fedeffect.messages.cohort.conventions import OUTCOME, REVERSED, TREATMENT, Prescribing, site_mark
from fedeffect.messages.cohort.encoding import Number
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header, core_of, header_of
from fedeffect.study.conditions import Mask
from fedeffect.study.roles import uses
from fedeffect.study.table import Labels, Table

# These are judgements, between missing a reversed flag and refusing a sound site.
_ROWS, _HALVINGS = 8192, 20
_LEAST_Z = 3.5  # a label that nothing predicts then fails at 1 site in 4,000, and others far less often
_LEAST_CORRELATION = 0.05
_LEAST_SLOPE, _CLEAR_CORRELATION = 0.5, 0.2
"""Unrelated outcomes surely have under this share of a slope that would give this correlation."""
_APART_SPREADS, _APART_PATIENTS = 2.0, 1024  # half of a sample of this size lie so far from the usual median


def check_named(header: Header, site: str, table: Table, limits: Limits) -> None:
    """Refuses if the request names this site as one that `reversed_flags.opposed_sites` found.

    That comparison used every covariate. So a site whose patients lie apart on one is left to `check`.
    """
    model = header.opposed.get(site_mark(site))
    if model is not None and not _is_checked(header, model, site) and not _apart(header, table, limits):
        raise asking_site(_column(header, model), REVERSED, site)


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


def _is_checked(header: Header, model: int, site: str) -> bool:
    return header.dictionary.entry(_column(header, model)).is_checked_at(site_mark(site))


def _column(header: Header, model: int) -> str:
    wanted = "outcome" if model == OUTCOME else "treatment"
    return next(name for role, name in uses(header.question) if role == wanted)


def check(request: Message, site: str, cohort: Cohort, table: Table, limits: Limits) -> None:
    header = header_of(request)
    if not header.sure:
        return
    rows = cohort.read(0, min(_ROWS, cohort.rows))
    refusal = _fault(request, site, rows, (), limits)
    if refusal and (apart := _apart(header, table, limits)):
        refusal = _fault(request, site, rows, apart, limits)
    if refusal:
        raise refusal


def _fault(
    request: Message, site: str, rows: ModelRows, held: Sequence[int], limits: Limits
) -> NotEstimable | None:
    """How the labels depart from the shared models, with the `held` covariates at the site's median."""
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
    groups = counted & rows.treated, counted & ~rows.treated
    outcomes = _centred(expected[OUTCOME], rows.labels[OUTCOME], *groups)
    doubted = [model for model in header.sure if not _is_checked(header, model, site)]
    if OUTCOME in doubted and _runs_against(*outcomes, strictness):
        return asking_site(_column(header, OUTCOME), REVERSED, site)
    if not any(isinstance(each, Prescribing) for each in header.conventions):
        return None
    arms = _centred(expected[TREATMENT], rows.labels[TREATMENT], rows.first)
    if (
        TREATMENT in doubted
        and _runs_against(*arms, strictness)
        and not (header.by_two and _is_slight(*arms))
    ):
        return asking_site(_column(header, TREATMENT), REVERSED, site)
    is_logistic = design.models[OUTCOME].link == "logistic"
    # Where the covariates sway neither the treatment nor the outcome, the patients may be of another kind.
    is_swayed = TREATMENT in header.sure and _runs_against(-arms[0], arms[1], strictness)
    is_unrelated = is_swayed and OUTCOME in doubted and _is_unrelated(*outcomes, is_logistic, strictness)
    # The shared model may merely fit badly here, so no covariate may predict the outcome by itself either.
    alone = (_centred(floats(each), rows.labels[OUTCOME], *groups) for each in rows.codes)
    if is_unrelated and not any(_runs_against(side * x, y, strictness) for x, y in alone for side in (-1, 1)):
        finding = "is unrelated here to the covariates that predict it at other sites, as after a wrong join"
        return asking_site(_column(header, OUTCOME), finding, site)
    return None


def _centred(expected: Floats, found: Floats, *groups: Mask) -> tuple[Floats, Floats]:
    """Each less its mean within the groups."""
    parts = [np.array([expected[group], found[group]]) for group in groups]
    x, y = np.hstack([part - total(part)[:, None] / max(part.shape[1], 1) for part in parts])
    return x, y


def _is_slight(x: Floats, y: Floats) -> bool:
    """Whether the arms run against the model far less than swapped ones would. Two sites' policies are no
    norm, so a third may differ by this much."""
    untreated = np.count_nonzero(y < 0) / len(y)  # who would be the treated, were the arms swapped
    low, high = float(logit(untreated)) - x.max(), float(logit(untreated)) - x.min()
    for _ in range(_HALVINGS):  # to the level at which the model treats as many
        level = (low + high) / 2
        low, high = (level, high) if total(expit(x + level)) < untreated * len(x) else (low, level)
    return bool(-total(x * y) < _LEAST_SLOPE * total(x * expit(x + low)))


def _is_unrelated(x: Floats, y: Floats, is_logistic: bool, strictness: float) -> bool:
    """Whether the covariance is what chance gives, and surely a small part of what the model expects."""
    if not (variance := total(y * y) / max(len(y), 1)):
        return False
    slope = (
        variance if is_logistic else min(float(np.sqrt(variance)), 1.0)
    )  # outcomes that vary less follow it less
    expected, chance = slope * total(x * x), np.sqrt(total(x * y * x * y))
    return bool(
        expected > _CLEAR_CORRELATION * np.sqrt(total(x * x) * total(y * y))
        and total(x * y) < _LEAST_Z * chance / strictness
        and total(x * y) + strictness * _LEAST_Z * chance < _LEAST_SLOPE * expected
    )


def _runs_against(x: Floats, y: Floats, strictness: float) -> bool:
    """Whether their correlation is negative, both significantly and by enough to matter."""
    chance = _LEAST_Z * np.sqrt(total(x * y * x * y))
    return bool(
        -total(x * y) > strictness * max(chance, _LEAST_CORRELATION * np.sqrt(total(x * x) * total(y * y)))
    )

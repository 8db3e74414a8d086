"""Names the flags that do most to decide the treatment, and the commonest conditions and drugs.

The names are those that sites have registered as common. So no rare code is shown, and no site sends more.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedeffect.exact.sparse import concept_hashes
from fedeffect.messages.cohort.concept_counts import ConceptName
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.model import NamedFlag, SparseModel
from fedeffect.messages.learner.sparse.request import COEFFICIENT_UNIT, SHARE_UNIT
from fedeffect.study.omop.domains import OPTIONAL_DOMAINS

_MOST_DECISIVE = 100
_MOST_COMMON = 15  # in each domain
_CLEARLY = 4.0  # standard errors of a coefficient


def named(model: SparseModel, concepts: Sequence[ConceptName], baseline: int) -> SparseModel:
    """The commonest of `concepts` are first. Of two in one cell, the commoner names it.

    Only the first `baseline` windows describe the patients.
    """
    histories = model.histories
    ids = np.array([each.id for each in reversed(concepts)], np.int64)
    cells = concept_hashes(ids) >> np.uint64(64 - histories.bits)
    in_cell = dict(zip(cells.tolist(), reversed(concepts), strict=True))
    checked_cells = histories.listed[model.checked // histories.windows].tolist()
    known = {place: in_cell[cell] for place, cell in enumerate(checked_cells) if cell in in_cell}
    shares = model.shares * SHARE_UNIT
    strengths = np.abs(model.coefficients[TREATMENT, model.checked]) * np.sqrt(shares * (1 - shares))
    decisive = np.argsort(-strengths, kind="stable")[:_MOST_DECISIVE].tolist()
    chosen = {place: "" for place in decisive if place in known}
    in_fullest_window: dict[ConceptName, int] = {}
    for place in sorted(known, key=lambda place: -shares[place]):
        if model.checked[place] % histories.windows < baseline:
            in_fullest_window.setdefault(known[place], place)
    for domain in ("Condition", "Drug"):
        places = [place for concept, place in in_fullest_window.items() if concept.domain == domain]
        chosen |= dict.fromkeys(places[:_MOST_COMMON], domain)
    flags = [NamedFlag(place, known[place].id, known[place].name, among) for place, among in chosen.items()]
    clear = np.flatnonzero(strengths * COEFFICIENT_UNIT * np.sqrt(model.information) > _CLEARLY).tolist()
    found = {known[place].domain.lower() if place in known else "" for place in clear}
    domains = tuple(domain for domain in OPTIONAL_DOMAINS if found & {domain, ""})
    return replace(model, named=tuple(flags), decisive_domains=domains)

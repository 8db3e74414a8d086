"""A cohort as the dense learner reads it once there is a sparse model: with the scores among its codes."""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.model_rows import Derived, ModelRows
from fedeffect.exact.rows import Shorts
from fedeffect.exact.sparse import SparseFlags
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.messages.learner.problem import CODE_LIMIT
from fedeffect.messages.learner.sparse.model import OF_TREATMENT, SparseModel


@dataclass(frozen=True)
class Scored(Derived):
    scores: Shorts  # (SCORES, rows), which is four bytes a row

    @classmethod
    def of(cls, model: SparseModel, source: CohortHistory) -> "Scored":
        def of_rows(flags: SparseFlags, rows: slice) -> Shorts:
            codes = model.codes(flags)
            return model.apart(codes, source.prior(rows.start, rows.stop)) if model.of_prior else codes

        def scores() -> Shorts:
            return np.hstack(list(source.flags(model.histories).each(of_rows)))

        return cls(source.cohort, source.recall(model.message(), scores))

    def read(self, start: int, stop: int) -> ModelRows:
        rows = self.cohort.read(start, stop)
        return replace(rows, codes=np.vstack([rows.codes, self.scores[:, start:stop]]))


@dataclass(frozen=True)
class WithOwnArms(Derived):
    """A `Scored` cohort as matching reads it, with the arms as far apart as they would be with no noise.

    Each score moves by the patient's own arm alone. A site's own steps would let her move every other's.
    """

    model: SparseModel

    def read(self, start: int, stop: int) -> ModelRows:
        rows = self.cohort.read(start, stop)
        codes = rows.codes.copy()
        scores = codes[-self.model.scores :]
        moved = scores[OF_TREATMENT] + self.model.blurs[:, None] * (rows.treated - 0.5)
        scores[OF_TREATMENT] = np.rint(moved).clip(-CODE_LIMIT, CODE_LIMIT)
        return replace(rows, codes=codes)

"""A cohort as the dense learner reads it once there is a sparse model: with the scores among its codes."""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort.model_rows import Derived, ModelRows
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.sparse.history import CohortHistory
from fedeffect.messages.learner.sparse.model import SparseModel


@dataclass(frozen=True)
class Scored(Derived):
    scores: Shorts  # (SCORES, rows), which is four bytes a row

    @classmethod
    def of(cls, model: SparseModel, source: CohortHistory) -> "Scored":
        def fields(start: int, stop: int) -> list[Shorts]:
            return [model.codes(source.flags(start, stop, model.histories))]

        stored = source.kept(model.message(), source.cohort.rows, fields)
        return cls(source.cohort, np.hstack([stored.field(at, 0) for at in range(stored.chunks)]))

    def read(self, start: int, stop: int) -> ModelRows:
        rows = self.cohort.read(start, stop)
        return replace(rows, codes=np.vstack([rows.codes, self.scores[:, start:stop]]))

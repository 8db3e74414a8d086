"""Adjusts for a covariate with more levels than can each have a term, such as a diagnosis code.

Each patient gets the share of treated patients among those at the site with the same level, herself included.
Given that share, which of them were treated is unrelated to anything that the level stands for. So one number
removes the confounding by any count of levels, and no level's name leaves the site. This is Mundlak's device.

A rare level may by chance hold one arm only. Its patients are *unmatched*. That is no positivity violation,
so they take the effect that the outcome model finds in the others, and do not count against overlap.
"""

import numpy as np
from msgspec import Struct

from fedeffect.cohort.flat.levels import Levels, places
from fedeffect.cohort.flat.selection import select
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.decisions import counted_by, is_enough
from fedeffect.exact.maths import logit
from fedeffect.messages.cohort.encoding import Codes
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.table import Table, Values, spans

# journal/coding.md compares the designs. These limits are judgements, and were not tuned.
_BY_CHANCE = 8  # an empty arm is put down to chance in a level that expects fewer patients than this in it
_MOST_UNMATCHED = 0.3  # beyond this share, too much would rest on the model, so they do count against overlap
_MOST_ALONE = 0.25
"""The share of patients who may have a level to themselves, and so nobody to be compared with."""
_CODE_LOGITS = 1.5  # to a unit of code, so that codes reach a share of 1 in 400


class LevelRates(Struct, frozen=True):
    """One column's share treated in each level, as a code of its log odds."""

    column: str
    numbers: bytes  # the distinct values, at a site where every level is a number
    codes: bytes  # by level

    @classmethod
    def of(
        cls, column: str, question: Question, table: Table, limits: Limits, workspace: Workspace
    ) -> "LevelRates":
        levels = Levels.of(table, column)
        numbers, size = levels.numbers, levels.size
        counts = np.zeros(2 * size, np.int64)
        for span in spans(table, max(1 << 17, size)):
            workspace.checkpoint()
            selection = select(question, table, *span)
            cells = 2 * places(table.read(column, *span), numbers) + selection.treated
            counts += np.bincount(cells[selection.kept], minlength=len(counts))
        treated, rows = counts[1::2], counts[::2] + counts[1::2]
        alone, about = (
            int(np.count_nonzero(rows == 1)),
            (column, counted_by(question), question.derived or {}),
        )
        if is_enough(alone, limits, "alone", about, least=_MOST_ALONE * rows.sum()):
            raise NotEstimable(
                f"The covariate {column!r} cannot be adjusted for here: too many patients have a value "
                "that nobody else has. Group its values in the site's mapping, or leave it out."
            )
        odds = logit(np.clip(treated / np.maximum(rows, 1), 1e-6, 1 - 1e-6))
        codes = np.clip(np.rint(odds * (CODE_UNIT / _CODE_LOGITS)), 1 - CODE_LIMIT, CODE_LIMIT - 1)
        share = treated.sum() / rows.sum()
        expected = np.where(treated == 0, share, 1 - share) * rows
        unmatched = ((treated == 0) | (treated == rows)) & (expected < _BY_CHANCE)
        if rows[unmatched].sum() <= _MOST_UNMATCHED * rows.sum():
            codes[unmatched] = np.sign(codes[unmatched]) * CODE_LIMIT
        return cls(column, numbers.tobytes(), codes.astype(np.int16).tobytes())

    def encode(self, values: Values) -> Codes:
        return np.frombuffer(self.codes, np.int16)[places(values, np.frombuffer(self.numbers))]


def matched(codes: Codes) -> Mask:
    """Which rows are matched in every such covariate. The two end codes mark the unmatched."""
    return np.all(np.abs(codes) < CODE_LIMIT, axis=0) if len(codes) else np.ones(codes.shape[1], bool)

"""The pass in which every cohort row is read, predicted, scored and summed."""

from collections.abc import Sequence
from dataclasses import dataclass

from fedeffect.cohort.blocks import Span
from fedeffect.cohort.rows import Block
from fedeffect.exact.maths import Floats
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score.balance_terms import LEADING_ROWS
from fedeffect.scoring.score import checks, sampled_figures
from fedeffect.scoring.score.fixed_point import Integers
from fedeffect.scoring.score.fourier_sums import FourierAccumulator
from fedeffect.scoring.score.kept_predictions import KeptPredictions
from fedeffect.scoring.score.row_sums import RowSums, Scored
from fedeffect.support.caching import cached_property


@dataclass(frozen=True)
class RowPass:
    """Several threads may sum runs of blocks at once."""

    request: ScoreRequest
    predictions: KeptPredictions
    row_sums: RowSums
    fourier: FourierAccumulator | None
    reads_all: bool  # whether scoring needs covariates that are in no basis

    def sums(self, run: Sequence[Span]) -> list[dict[str, Integers]]:
        found = []
        for block, packed in self.predictions.blocks(run, None if self.reads_all else self._in_bases):
            sums, effect = self.row_sums(block, packed)
            found.append(sums)
            self._add_fourier(block, effect)
        return found

    def leading_sums(
        self, run: Sequence[Span]
    ) -> tuple[list[dict[str, Integers]], list[tuple[Block, Scored]]]:
        """For the blocks with the leading rows, which are also kept for `sampled_figures.measure`."""
        found, kept = [], []
        for (block, packed), (start, _) in zip(self.predictions.blocks(run, None), run, strict=True):
            sums, scored = self.row_sums.with_rows(block, packed)
            balance = checks.balance_sums(block, scored.weight, self.request.encoding, LEADING_ROWS - start)
            found.append(sums | {"balance": balance})
            kept.append(sampled_figures.kept(block, scored, self.request))
            self._add_fourier(block, scored.effect)
        return found, kept

    def _add_fourier(self, block: Block, effect: Floats) -> None:
        if self.fourier:
            self.fourier.add(block.codes, effect)

    @cached_property
    def _in_bases(self) -> list[int]:
        basis = self.request.basis
        return sorted({*basis.covariates, *(axis.source for axis in basis.fourier.axes)})

"""The pass in which every cohort row is read, predicted, scored and summed."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from fedeffect.caching import cached_property
from fedeffect.estimation.blocks import Span
from fedeffect.estimation.cohort.encoded import Block
from fedeffect.estimation.request import ScoreRequest
from fedeffect.estimation.score import checks, leading
from fedeffect.estimation.score.fixed import Integers
from fedeffect.estimation.score.fourier_sums import FourierSums
from fedeffect.estimation.score.kept_predictions import KeptPredictions
from fedeffect.estimation.score.row_sums import RowSums, Scored


@dataclass(frozen=True)
class RowPass:
    """Several threads may sum runs of blocks at once."""

    request: ScoreRequest
    predictions: KeptPredictions
    row_sums: RowSums
    fourier: FourierSums | None
    reads_all: bool  # whether scoring needs covariates that are in no basis
    _first_rows: dict[int, tuple[Block, Scored]] = field(default_factory=dict)

    def sums(self, run: Sequence[Span]) -> list[dict[str, Integers]]:
        return [self._block(start, stop) for start, stop in run]

    def first_rows(self) -> list[tuple[Block, Scored]]:
        """For `leading.measure`, once they have been summed."""
        return [self._first_rows[start] for start in sorted(self._first_rows)]

    def _block(self, start: int, stop: int) -> dict[str, Integers]:
        wanted = leading.ROWS - start
        block, packed = self.predictions.block(
            start, stop, None if self.reads_all or wanted > 0 else self._in_bases
        )
        if wanted > 0:
            sums, scored = self.row_sums.with_rows(block, packed)
            sums["balance"] = checks.balance_sums(block, scored.weight, self.request.encoding, wanted)
            self._first_rows[start], effect = leading.kept(block, scored, self.request), scored.effect
        else:
            sums, effect = self.row_sums(block, packed)
        if self.fourier:
            self.fourier.add(block.codes, effect)
        return sums

    @cached_property
    def _in_bases(self) -> list[int]:
        basis = self.request.basis
        return sorted({*basis.covariates, *(axis.source for axis in basis.fourier.axes)})

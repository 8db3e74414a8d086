"""Networks of site sums with known effects, drawn from rows but with no models to fit."""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.combining.transfer.evidence import EvidenceSums
from fedeffect.local.inprocess import _opened
from fedeffect.messages.protocol import Limits


def basis(x):
    sinusoids = [np.cos(1.2 * x[:, j] + phase) for j in (0, 1) for phase in (0, np.pi / 2)]
    return np.column_stack([np.ones(len(x)), x, *sinusoids])


def common_effect(x):
    return 0.1 * x[:, 0] - 0.05 * x[:, 1] + 0.05 * np.cos(1.2 * x[:, 0])


@dataclass
class Draw:
    sums: EvidenceSums
    truth: np.ndarray

    def error(self, estimates, sites=slice(None)):
        return np.mean((estimates - self.truth)[sites] ** 2)


def draw(seed, sites=24, shifts=0.0, bias=0.0, largest=8000):
    """Site 0 is the largest. Mixes differ enough to move a site's effect by several standard errors."""
    rng = np.random.default_rng(seed)
    rows = np.geomspace(largest, 300, sites).round()
    shifts, bias = np.broadcast_to(shifts, sites), np.broadcast_to(bias, sites)
    parts = []
    for n, shift, slip in zip(rows.astype(int), shifts, bias, strict=True):
        x = rng.normal(size=2) * 0.8 + rng.normal(size=(n, 2))
        psi, effect = basis(x), common_effect(x) + shift
        score = effect + slip + rng.normal(size=n)
        parts.append((score.mean(), score.var() / n, psi.T @ psi, psi.T @ score, effect.mean()))
    *sums, truth = map(np.array, zip(*parts, strict=True))
    return Draw(EvidenceSums(rows, *sums, 0 * rows, 0 * rows), truth)


def summed(seed, rows, shifts=0.0, bias=0.0, sign=1.0):
    """The like for sites of any size: a thousand patients give the mix, and the noise is drawn at once.

    The effect is a little off the basis, which millions of rows can show. `sign` flips what is recorded.
    """
    rng, rows = np.random.default_rng(seed), np.round(rows)
    parts = []
    for n, shift, slip, flip in np.broadcast(rows, shifts, bias, sign):
        x = rng.normal(size=2) * 0.6 + rng.normal(size=(1000, 2))
        psi, effect = basis(x), common_effect(x) + 0.02 * np.sin(2 * x[:, 1]) - 0.1 + shift
        gram = psi.T @ psi * n / 1000
        pull = psi.T @ (flip * effect + slip) * n / 1000 + np.linalg.cholesky(gram) @ rng.normal(size=7)
        parts.append((pull[0] / n, 1 / n, gram, pull, effect.mean()))
    *sums, truth = map(np.array, zip(*parts, strict=True))
    return Draw(EvidenceSums(rows, *sums, 0 * rows, 0 * rows), truth)


def weights_of(borrowing):
    factors = borrowing.low_rank()
    return factors.left @ factors.right.T + np.diag(factors.own)


def outside(borrowing):
    """The sites whose probability of being in the main family's core is under 0.1."""
    return borrowing.model.next.core[:, borrowing.labels[0]] < 0.1


def reopened(study, summaries, non_contributors=()):
    """The study, had its Score round closed on these summaries."""
    opening = _opened(study.request, summaries, Limits())
    return replace(study, summaries=summaries, non_contributors=tuple(non_contributors), opening=opening)

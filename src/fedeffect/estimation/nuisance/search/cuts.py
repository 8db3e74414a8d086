"""Moving each rule's cuts to where the outcome or the treatment really jumps."""

from dataclasses import replace

import numpy as np

from fedeffect.estimation.nuisance.inputs import BLANK
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.terms import Atom, product
from fedeffect.exact import features as exact
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.maths import total

_WINDOW = 200  # codes either side, which is 0.4 standard deviations
_UNIT = 2**16
_LEAST_GAIN = 2.5  # in log likelihood; noise alone offers about 1


def sharpen(state: State) -> State:
    """Move the one cut of each term that gains most, with the coefficients held fixed.

    Switching a term on for a row adds r j - w j^2 / 2 to the log likelihood, where j is the jump. So
    running sums of those over the codes near a cut give the gain from every possible move.
    """
    cuts = [(t, a) for t, term in enumerate(state.learned) for a, atom in enumerate(term) if _is_cut(atom)]
    if not cuts:
        return state
    atoms = [state.learned[t][a] for t, a in cuts]
    others = state.columns.compile([state.learned[t][:a] + state.learned[t][a + 1 :] for t, a in cuts])
    covariate = state.columns.covariate[[atom.source[0][0] for atom in atoms]]
    below = np.array([min(atom.start, atom.start + atom.width) for atom in atoms], np.int16)[:, None]
    jumps = state.coefficients[:, [len(state.given) + t for t, _ in cuts]] * [atom.width for atom in atoms]
    gains = np.zeros(len(cuts) * 2 * _WINDOW)
    for codes, residual, weight in state.residuals():
        rest = exact.features(others, codes)
        place = (codes * (codes != BLANK))[covariate] - (below - (_WINDOW - 1))
        cut, row = np.nonzero((place.view(np.uint16) < 2 * _WINDOW) & (rest != 0))
        near = place[cut, row]
        jump = jumps[:, cut] * (rest[cut, row] * np.where(near < _WINDOW, 1, -1) / FULL_SCALE)
        gain = total(jump * (residual[:, row] - weight[:, row] * jump / 2), axis=0)
        gains += np.bincount(cut * (2 * _WINDOW) + near, np.rint(gain * _UNIT), len(gains))
    lower, upper = gains.reshape(len(cuts), 2, _WINDOW).transpose(1, 0, 2)
    moves = np.hstack([lower[:, ::-1].cumsum(axis=1), upper.cumsum(axis=1)]) / _UNIT
    shifts = np.concatenate([-1 - np.arange(_WINDOW), 1 + np.arange(_WINDOW)])[moves.argmax(axis=1)]
    learned, best = list(state.learned), np.full(len(state.learned), _LEAST_GAIN)
    for (t, a), atom, shift, worth in zip(cuts, atoms, shifts.tolist(), moves.max(axis=1), strict=True):
        moved = product(
            *state.learned[t][:a], *state.learned[t][a + 1 :], atom._replace(start=atom.start + shift)
        )
        if worth > best[t] and moved not in learned:
            learned[t], best[t] = moved, worth
    return replace(state, learned=learned)


def _is_cut(atom: Atom) -> bool:
    return abs(atom.width) == 1 and len(atom.source) == 1

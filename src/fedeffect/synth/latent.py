"""A confounder that no table holds, seen only through two noisy proxies, with both bridges in closed form.

With U hidden, Z = U + m(X) + s e and W = U + n(X) + s e', for standard normal e and e'.

* If P(A = 1 | U, X) = expit(g + b U), the treatment bridge is q = 1 + exp(-t (g + b (Z - m)) - b^2 s^2 / 2)
  with t = 2 A - 1, since then E[q | U, A, X] = 1 / P(A | U, X).
* If the outcome's mean holds U, U^2 and sin U, the outcome bridge h holds V = W - n, V^2 - s^2 and
  exp(s^2 / 2) sin V in their places, since then E[h | U, A, X] = E[Y | U, A, X].
"""

from __future__ import annotations

from dataclasses import replace

import numpy as np

from fedeffect.synth.care import POINTS_PER_RISK, RECOVERY, TREATMENT
from fedeffect.synth.model import Array, Formula, PatientChunk, World, expit
from fedeffect.synth.severity import bedside
from fedeffect.synth.twists import continuous

PROXY_NOISE = 0.7


def _treatment_side(bend: float) -> dict[str, Formula]:
    def bridge(rows: PatientChunk) -> Array:
        sign, pull = 2 * rows[TREATMENT] - 1, rows["hidden.pull"]
        odds = rows["hidden.odds"] + pull * (rows["triage_score"] - rows["triage_score.shift"])
        return 1 + np.exp(-sign * odds - (pull * PROXY_NOISE) ** 2 / 2)

    return {
        "hidden.odds": lambda rows: 0.6 * rows[f"{TREATMENT}.preference"] + 0.5 * bend * bedside(rows),
        "hidden.pull": lambda rows: 0.7 + 0.35 * bend * np.tanh(rows["z.age"]),
        f"{TREATMENT}.propensity": lambda rows: expit(
            rows["hidden.odds"] + rows["hidden.pull"] * rows["hidden"]
        ),
        "triage_score.shift": lambda rows: 0.3 * rows["z.heart_rate"] + bend * np.sin(1.5 * rows["z.age"]),
        "treatment_bridge": bridge,
    }


def _outcome_side(bend: float) -> dict[str, Formula]:
    def outcome(rows: PatientChunk, hidden: Array, square: Array, sine: Array) -> Array:
        curved = 2 * bedside(rows) + 0.6 * square + 2 * sine + np.tanh(rows["z.creatinine"]) * hidden
        gain = POINTS_PER_RISK * rows[TREATMENT] * rows["effect"]
        return 60 - 4 * rows["prognosis"] - 3 * hidden - bend * curved + gain

    def mean(rows: PatientChunk) -> Array:
        return outcome(rows, rows["hidden"], rows["hidden"] ** 2, np.sin(rows["hidden"]))

    def bridge(rows: PatientChunk) -> Array:
        seen = rows["grip_loss"] - rows["grip_loss.shift"]
        return outcome(rows, seen, seen**2 - PROXY_NOISE**2, np.sin(seen) * np.exp(PROXY_NOISE**2 / 2))

    return {
        "grip_loss.shift": lambda rows: 0.3 * rows["z.age"] + 0.6 * bend * np.abs(rows["z.bmi"]),
        f"{RECOVERY}.mean": mean,
        "outcome_bridge": bridge,
    }


def _proxy(name: str) -> Formula:
    return lambda rows: np.round(rows["hidden"] + rows[f"{name}.shift"] + PROXY_NOISE * rows.normal(name), 2)


def _proximal_score(rows: PatientChunk) -> Array:
    """h(1) - h(0) + t q (Y - h(A)), with the true bridges."""
    weighted = (
        (2 * rows[TREATMENT] - 1) * rows["treatment_bridge"] * (rows[RECOVERY] - rows["outcome_bridge"])
    )
    return weighted + POINTS_PER_RISK * rows["effect"]


def hidden_confounder(world: World, *, curved_treatment: bool = False, curved_outcome: bool = False) -> World:
    """Unless curved, the outcome bridge is linear at each site, and the treatment bridge log-linear."""
    variables: dict[str, Formula] = {
        "hidden": lambda rows: 0.3 * rows["z.age"] + 0.3 * rows.trait("hidden") + rows.normal("hidden"),
        "triage_score": _proxy("triage_score"),
        "grip_loss": _proxy("grip_loss"),
        f"{RECOVERY}.score": _proximal_score,
        **_treatment_side(float(curved_treatment)),
        **_outcome_side(float(curved_outcome)),
    }
    world = continuous(world.having(variables))
    proxies = {"proxies": {"treatment": ["triage_score"], "outcome": ["grip_loss"]}}
    columns = (*world.columns, "triage_score", "grip_loss")
    return replace(world, columns=columns, study=replace(world.study, sections=proxies))

# ruff: noqa
"""Worlds with true risks, for the sparse stage alone."""

import sys, pickle
from pathlib import Path
import numpy as np
from scipy import sparse
from scipy.special import expit

sys.path.insert(0, "journal/paths/fewer-rounds")
import hardworld
from tests.learner.sparse.network import World
from tests.learner.sparse.test_stage import make
from benchmarks.accuracy.outside_worlds.omop import _code_effects


def laws(kind):
    shares = np.geomspace(0.3, 0.03, 200)
    slopes = 0.25 * (-1) ** np.arange(200)
    if kind == "harsh":
        return shares, 0.8 * slopes, 0.7 * slopes
    if kind == "half":
        return shares, 0.4 * slopes, 0.7 * slopes
    if kind == "none":
        return shares, 0 * slopes, 0.7 * slopes
    many = np.append(shares, np.geomspace(0.03, 0.001, 3000))
    rare = 0.25 * (-1) ** np.arange(3000)
    if kind == "idle":
        return many, np.append(0.8 * slopes, 0 * rare), np.append(0.7 * slopes, 0 * rare)
    if kind == "rare":
        both = np.append(slopes, rare) / 1.5
        return many, 0.8 * both, 0.7 * both
    few = np.zeros(len(many))
    few[:150:15] = (-1) ** np.arange(10)
    if kind == "few":
        return many, 0.8 * few, 0.7 * few
    if kind == "mix":
        return (
            many,
            0.6 * few + np.append(0.4 * slopes, 0.2 * rare),
            0.5 * few + np.append(0.35 * slopes, 0.18 * rare),
        )
    if kind == "instr":
        return many, 0.8 * few + np.append(0.4 * slopes, 0 * rare), np.append(0.7 * slopes, 0 * rare)
    if kind == "prog":
        return many, 0.25 * few, few


def one_window(has):
    c = sparse.csr_array(1.0 * has)
    return sparse.csr_array(
        (c.data, c.indices.astype(np.int64) * 2, c.indptr), (has.shape[0], 2 * has.shape[1])
    )


def world(name, seed):
    """The world, its true propensities' predictor if known, and true risks (rows, outcomes)."""
    kind, rows, sites = name.split("_")
    rows, sites = int(rows), int(sites)
    sizes = [rows * 3 // 5, rows * 2 // 5] if sites == 2 else [rows // sites] * sites
    rng = np.random.default_rng([seed, rows])
    site = np.repeat(np.arange(sites), sizes)
    n = len(site)
    if kind == "null":
        w, s = make(seed, sizes=sizes, strength=0.0, ageing=0.0)
        return w, np.full((n, 1), 0.5)
    if kind == "faint":
        w, s = make(seed, sizes=sizes, strength=0.3, ageing=0.0)
        return w, expit(s - s.mean())[:, None]
    if kind.startswith("hard"):
        f = Path(f"scratch/cache/{name}-{seed}.pkl")
        if not f.exists():
            w = hardworld.make(sizes, seed, strength=float(kind[4:]), outcomes=10)
            f.write_bytes(pickle.dumps((w.flags.astype(np.int8), w.site, w.age, w.treated, w.risks)))
        *w, risks = pickle.loads(f.read_bytes())
        return World(*w), risks
    age = rng.normal(size=n)
    if kind == "out":
        fr, a, b = _code_effects(100)
        has = (
            rng.random((n, 600))
            < np.exp(age * 0.22 + rng.normal(-0.1, 0.4, n) + rng.normal(0, 0.3, sites)[site])[:, None] * fr
        )
        e = expit(0.33 * age + (has - fr) @ a + rng.normal(-0.2, 0.5, sites)[site])
        risk = expit(-2.3 + 0.33 * age + (has - fr) @ b)
        has = np.hstack([has, has.reshape(n, 60, 10).any(2)])
        both = np.stack([has, has & (rng.random(has.shape) < 0.09)], 2).reshape(n, -1)
        return World(sparse.csr_array(1.0 * both), site, age, rng.random(n) < e), risk[:, None]
    sh, a, b = laws(kind)
    has = rng.random((n, len(sh)), np.float32) < sh
    X = sparse.csr_array(1.0 * has)
    return World(one_window(has), site, age, rng.random(n) < expit(X @ a - sh @ a)), -np.expm1(
        -0.73 * np.exp(X @ b - sh @ b)
    )[:, None]


def lines(Z, t, offset=0.0):
    b = np.zeros(Z.shape[1])
    for _ in range(30):
        p = expit(offset + Z @ b)
        move = np.linalg.solve((Z.T * (p * (1 - p))) @ Z + 0.01 * np.eye(len(b)), Z.T @ (t - p) - 0.01 * b)
        size = np.abs(move).max()
        b += move / max(1, size)
        if size < 1e-3:
            break
    return expit(offset + Z @ b)


def judge(w, risks, score, breadth, *more):
    """AIPW on the score, with true risks for outcomes: its bias and its error, in a trial's standard errors."""
    t = 1.0 * w.treated
    Z = np.column_stack(
        [
            np.eye(w.site[-1] + 1)[w.site],
            w.age,
            breadth - breadth.mean(),
            (score - score.mean()) / (score.std() + 1e-9),
            *[(m - m.mean()) / (m.std() + 1e-9) for m in more],
        ]
    )
    p = lines(Z, t).clip(0.03, 0.97)
    c = np.linalg.lstsq(np.column_stack([t, Z]), risks)[0]
    rest = risks - np.column_stack([t, Z]) @ c
    a, b = t / p, (1 - t) / (1 - p)
    g = a / a.sum() - b / b.sum()
    v = risks * (1 - risks)
    trial = np.sqrt(v.mean(0) * (1 / t.sum() + 1 / (1 - t).sum()))
    return ((c[0] + g @ rest) / trial).mean(), (np.sqrt((g * g) @ v) / trial).mean()

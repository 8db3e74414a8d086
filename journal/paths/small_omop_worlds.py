# ruff: noqa: B905, E501, F841, RET503, RUF059
"""Small OMOP studies beside pooled double selection: WORLD... [--draws N] [--first SEED]. The drug does nothing."""

import argparse
import pickle
import time
import warnings
import shutil
import os
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
import numpy as np
from scipy import sparse
from scipy.special import expit
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.messages.learner.sparse.model import SparseModel
from fedeffect.study.parse import parse_study
from fedeffect.learner.planning.sparse import pipeline as P
from tests.data.omop import records as cdm

P.LEAK = []


def _spy(model, request, fits, true=P._with_fits):
    """What the coefficients show of the gradient, in units of one step's whole gradient."""
    d = fits[0].descent
    P.LEAK.append(np.mean((d.at != 0) * request.noise**2 / fits[0].rows ** 2 / d.gradient.variances))
    return true(model, request, fits)


P._with_fits = _spy

STUDY = cdm.study(
    secondary_outcomes=["nail"], concepts={"nail": [cdm.NAIL]}, new_users=eval(os.environ.get("DESIGN", "{}"))
)
CACHE = Path(os.environ.get("CACHE", "scratch/cache"))


def laws(kind):
    """Each code's share, and its slopes on treatment and on the log hazard."""
    rng = np.random.default_rng(1)
    shares = np.geomspace(0.3, 0.03, 200)
    slopes = 0.25 * (-1) ** np.arange(200)
    if kind == "harsh":
        return shares, 0.8 * slopes, 0.7 * slopes
    if kind == "strong":
        return shares, 1.12 * slopes, 0.7 * slopes
    if kind == "faint":
        return shares, 0.4 * slopes, 0.7 * slopes
    if kind == "none":
        return shares, 0 * slopes, 0.7 * slopes
    if kind == "instruments":
        return shares, 0.8 * slopes, 0.7 * rng.permutation(slopes)
    many = np.append(shares, np.geomspace(0.03, 0.001, 3000))
    rare = 0.25 * (-1) ** np.arange(3000)
    if kind == "idle-rare":
        return many, np.append(0.8 * slopes, 0 * rare), np.append(0.7 * slopes, 0 * rare)
    if kind == "rare":
        both = np.append(slopes, rare) / 1.5
        return many, 0.8 * both, 0.7 * both
    few = np.zeros(len(many))
    few[:150:15] = (-1) ** np.arange(10)
    if kind == "few":
        return many, 0.8 * few, 0.7 * few
    if kind == "prognostic":
        return many, 0.25 * few, 1.0 * few


def draw(kind, sizes, seed):
    rng = np.random.default_rng([seed, len(sizes), sum(sizes)])
    shares, on_t, on_y = laws(kind)
    for n in sizes:
        has = rng.random((n, len(shares))) < shares
        chances = expit((has - shares) @ on_t)
        treated = rng.random(n) < chances
        bleeds, nails = np.ceil(rng.exponential(500 * np.exp(-(has - shares) @ on_y), (2, n))).clip(1, 900)
        yield has, chances, treated, bleeds, nails, np.ceil(rng.exponential(1200, n)).clip(1, 900)


def cohorts(world, seed):
    kind, sizes = parsed(world)
    folder = CACHE / f"{world}-{seed}"
    tables = {}
    if not (folder / "done").exists():
        shutil.rmtree(folder, ignore_errors=True)
        for at, (has, _, treated, bleeds, nails, leaves) in enumerate(draw(kind, sizes, seed)):
            database = cdm.Database()
            database.rows["concept"] += [
                (1000 + c, f"Code {c}", "Condition", "S") for c in range(has.shape[1])
            ]
            for p in range(len(has)):
                found = (
                    (cdm.TARGET_PILL if treated[p] else cdm.COMPARATOR_PILL, 0, None, 90),
                    (cdm.GUT_BLEED, bleeds[p]),
                    (cdm.NAIL, nails[p]),
                )
                database.patient(p, *found, periods=[(-500, leaves[p])], born=1920 + p % 60)
                database.rows["condition_occurrence"] += [
                    (p, 1000 + int(c), -100) for c in np.flatnonzero(has[p])
                ]
            (folder / str(at)).mkdir(parents=True)
            cdm.compiled(database, folder / str(at), STUDY)
            shutil.rmtree(folder / str(at) / "cdm")
        (folder / "done").touch()
    return {f"site{at}": StoredCohort(folder / str(at) / "cohort-0") for at in range(len(sizes))}


def parsed(world):
    kind, rows, sites = world.split("_")
    rows, sites = int(rows), int(sites)
    return kind, ([rows * 3 // 5, rows * 2 // 5] if sites == 2 else [rows // sites] * sites)


def double_selection(world, seed):
    """Cross-validated lassos for the treatment and the outcome, and least squares on all that either keeps."""
    path = Path("scratch/ref") / f"{world}-{seed}"
    if path.exists():
        return pickle.loads(path.read_bytes())
    from sklearn.linear_model import LassoCV

    warnings.simplefilter("ignore")
    has, _, t, bleeds, _, leaves = map(np.concatenate, zip(*draw(*parsed(world), seed)))
    x = 1.0 * has[:, has.sum(0) >= 3]
    end = np.minimum(bleeds, 365)
    seen = leaves >= end
    w = seen * np.exp((end - 1) / 1200)
    y = 1.0 * (bleeds <= 365)
    xs = sparse.csc_matrix(x)
    kept = LassoCV(cv=5, alphas=15, eps=0.05, tol=1e-3).fit(xs, 1.0 * t).coef_ != 0
    kept |= LassoCV(cv=5, alphas=15, eps=0.05, tol=1e-3).fit(xs[seen], y[seen]).coef_ != 0
    z = np.column_stack([np.ones(len(t)), x[:, kept]])
    pseudo = w * (y - np.average(y, weights=w))
    rt, ry = (v - z @ np.linalg.lstsq(z, v)[0] for v in (1.0 * t, pseudo))
    b = rt @ ry / (rt @ rt)
    se = np.linalg.norm(rt * (ry - b * rt)) / (rt @ rt) * np.sqrt(len(t) / (len(t) - z.shape[1]))
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(pickle.dumps((b, se)))
    return b, se


def one(world, seed):
    run = run_study(parse_study(STUDY), cohorts(world, seed), limits=Limits(secret=str(seed)))
    e = run.estimate
    s = e.secondary_outcomes["nail"].effect
    m = SparseModel.of(run.request)
    has, chances, t, bleeds, nails, _ = map(np.concatenate, zip(*draw(*parsed(world), seed)))
    return (
        e.effect.estimate,
        e.effect.low,
        e.effect.high,
        e.standard_error,
        s.estimate,
        s.low,
        s.high,
        *double_selection(world, seed),
        np.count_nonzero(m.coefficients[0]) if m else 0,
        P.LEAK[-1] if getattr(P, "LEAK", 0) else 0,
        m.optimism if m else 0,
        e.bias_allowance,
    )


if __name__ == "__main__":
    p = argparse.ArgumentParser()
    p.add_argument("worlds", nargs="+")
    p.add_argument("--draws", type=int, default=24)
    p.add_argument("--first", type=int, default=0)
    a = p.parse_args()
    exec(os.environ.get("PATCH", ""))
    with ProcessPoolExecutor(4) as pool:
        for world in a.worlds:
            t0 = time.time()
            b, lo, hi, se, sb, slo, shi, rb, rse, k, leak, op, al = np.array(
                list(pool.map(partial(one, world), range(a.first, a.first + a.draws)))
            ).T
            print(
                f"{world:20} bias {b.mean():+.3f} sd {b.std():.3f} se {se.mean():.3f} width {(hi - lo).mean():.3f} cover {np.mean((lo < 0) & (hi > 0)):.2f} (plain {np.mean(abs(b) < 1.96 * se):.2f}) | 2nd {sb.mean():+.3f} {(shi - slo).mean():.3f} {np.mean((slo < 0) & (shi > 0)):.2f} | pooled {rb.mean():+.3f} sd {rb.std():.3f} w {3.92 * rse.mean():.3f} {np.mean(abs(rb) < 1.96 * rse):.2f} | k {k.mean():.0f} leak {leak.mean():.1f} opt {op.mean():.2f} allow {al.mean():.4f} {time.time() - t0:.0f}s",
                flush=True,
            )

# ruff: noqa: E401, E501, E741, PTH123, SIM115
"""table.py LABEL...: gap from the oracle or the pooled analysis, width, coverage and rounds, on shared draws."""

import json, sys, collections
import numpy as np


def kind(w):
    if w.startswith(("omop", "plasmode")):
        return w
    if "/" in w or w.endswith("-1m"):
        return "large"
    return (
        "blind"
        if w.startswith("blind")
        else "ordinary-" + w.split("-")[-1]
        if w.endswith(("-60k", "-small"))
        else "harsh"
    )


runs = {
    l: {(d["world"], d["seed"]): d for d in map(json.loads, open(f"out/{l}.jsonl"))} for l in sys.argv[1:]
}
keys = collections.defaultdict(list)
for k in set.intersection(*map(set, runs.values())):
    keys[kind(k[0])].append(k)
for name, ks in sorted(keys.items()):
    print(name, len(ks))
    first = None
    for l, run in runs.items():
        per = []
        for k in ks:
            r = np.array([x[1:] for x in run[k]["rows"] if x[0] != "subgroup"], float)
            t, o, se, e, lo, hi = r.T
            se = np.where(se > 0, se, (hi - lo) / 3.92)
            if name.startswith("plas"):
                se = np.mean([(x := runs[sys.argv[1]][j]["rows"][0])[6] - x[5] for j in ks]) / 3.92
            m = np.array([x[0].startswith("main") for x in run[k]["rows"] if x[0] != "subgroup"])
            per.append(
                [
                    np.mean(((e - o) / se) ** 2),
                    np.mean(((e - t) / se) ** 2),
                    np.mean((e - t) / se),
                    np.median((hi - lo) / 3.92 / se),
                    np.mean((lo <= t) & (t <= hi)),
                    len(run[k]["rounds"]),
                    sum(x[2] for x in run[k]["rounds"]) / 1e6,
                    sum(x[4] for x in run[k]["rounds"]),
                    np.mean(((e - t) / se)[m]),
                    np.mean(
                        (
                            (e - np.array([x[4] for x in runs[sys.argv[1]][k]["rows"] if x[0] != "subgroup"]))
                            / se
                        )
                        ** 2
                    )
                    if len(run[k]["rows"]) == len(runs[sys.argv[1]][k]["rows"])
                    else np.nan,
                ]
            )
        per = np.array(per)
        first = per if first is None else first
        m = per.mean(0)
        d = (per - first).std(0) / np.sqrt(len(ks))
        print(
            f"  {l:10} gap {m[0] ** 0.5:.3f}±{d[0] / 2 / m[0] ** 0.5:.3f} error {m[1] ** 0.5:.3f}±{d[1] / 2 / m[1] ** 0.5:.3f} bias {m[2]:+.2f}±{d[2]:.2f} main {m[8]:+.2f}±{d[8]:.2f} width {m[3]:.3f}±{d[3]:.3f} covers {m[4]:.3f} rounds {m[5]:.1f} MB {m[6]:.2f} cpu {m[7]:.1f} moved {m[9] ** 0.5:.2f}"
        )

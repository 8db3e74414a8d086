"""Three small hospitals and a study of them, for tests that are about the system and not the statistics."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import tomli_w

ROWS = {"st_marys": 3000, "county": 1500, "north": 900}
STUDY = {
    "title": "Early treatment and readmission",
    "treatment": "early",
    "outcome": "readmitted",
    "outcome_type": "binary",
    "covariates": ["age", "payer"],
    "modifiers": ["age"],
    "subgroups": {"old": "age >= 70"},
}


def true_effect(age):
    return -0.1 - 0.004 * (age - 65)


def table(name):
    draw, rows = np.random.default_rng(list(ROWS).index(name)), ROWS[name]
    age = draw.integers(40, 91, rows)
    early = draw.random(rows) < 0.5 + 0.008 * (age - 65)
    readmitted = draw.random(rows) < 0.4 + 0.008 * (age - 65) + early * true_effect(age)
    return pa.table(
        {
            "patient_id": [f"{name}-{row}" for row in range(rows)],
            "age": age,
            "payer": draw.choice(["medicare", "private"], rows),
            "early": early.astype(int),
            "readmitted": readmitted.astype(int),
        }
    )


def write_sites(folder):
    folder.mkdir()
    pyarrow.parquet.write_table(table("st_marys"), folder / "st_marys.parquet")
    for name in ("county", "north"):
        pyarrow.csv.write_csv(table(name), folder / f"{name}.csv")
    return folder


def write_study(path, **changes):
    path.write_text(tomli_w.dumps(STUDY | changes))
    return path

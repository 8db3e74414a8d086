import numpy as np
from statsmodels.duration.hazard_regression import PHReg

from fedeffect.cohort.flat.selection import select
from fedeffect.cohort.rows import Ending
from fedeffect.study.parse import parse_study
from tests.omop import eunomia
from tests.omop.records import compiled


def test_eunomia_gives_the_published_counts_and_crude_hazard_ratio(tmp_path):
    table = compiled(eunomia.unpacked(tmp_path), tmp_path, eunomia.GI_BLEED)
    rows = select(parse_study(eunomia.GI_BLEED).question(), table, 0, table.rows)
    treated, bled = rows.treated[rows.kept], rows.ending[rows.kept] == Ending.EVENT
    assert (table.rows, treated.sum(), (~treated).sum()) == (2694, 1800, 830)
    assert (bled[treated].sum(), bled[~treated].sum()) == (355, 124)
    fit = PHReg(rows.outcome[rows.kept], treated.astype(float)[:, None], bled).fit()
    assert round(float(np.exp(fit.params[0])), 5) == 1.34612
    assert table.provenance.vocabulary == "v5.0 18-JAN-19"
    assert table.provenance.release == "CDM v5.3.1, 2019-05-25"

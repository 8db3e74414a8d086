import numpy as np
import pytest
from statsmodels.duration.hazard_regression import PHReg

from benchmarks.accuracy.omop.reference import Arm, cox
from fedeffect.cohort.flat.selection import select
from fedeffect.cohort.rows import Ending
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.parse import parse_study
from tests.data.omop import eunomia
from tests.data.omop.records import compiled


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


def test_exact_weights_for_an_earlier_ulcer_give_the_reference_for_everyone(tmp_path):
    table = compiled(eunomia.unpacked(tmp_path), tmp_path, eunomia.BY_ULCER)
    kept = select(parse_study(eunomia.BY_ULCER).question(), table, 0, table.rows).kept
    names = ("treated", "peptic_ulcer", "days_to_gi_bleed", "gi_bleed", "died")
    treated, ulcer, *course = (table.read(name, 0, table.rows)[kept].astype(int) for name in names)
    arms = []
    for arm in (treated == 0, treated == 1):
        weights = np.bincount(ulcer) / np.bincount(ulcer[arm])
        arms.append(Arm(*(each[arm] for each in course), weights[ulcer[arm]]))
    assert np.exp(cox(arms)[0]) == pytest.approx(eunomia.RATIO_IN_EVERYONE, abs=0.001)


@pytest.mark.parametrize(
    ("study", "reference"),
    [
        (eunomia.AS_OHDSI, eunomia.PUBLISHED_RATIO),
        (eunomia.BY_ULCER, eunomia.RATIO_IN_EVERYONE),
        (eunomia.BY_HISTORY, eunomia.RATIO_IN_EVERYONE),
    ],
)
def test_over_several_draws_of_noise_the_adjusted_hazard_ratio_is_the_references(tmp_path, study, reference):
    tables = {"only": compiled(eunomia.unpacked(tmp_path), tmp_path, study)}
    runs = [run_study(parse_study(study), tables, limits=Limits(secret=str(draw))) for draw in range(6)]
    ratios = [run.estimate.estimands.hazard_ratio.estimate for run in runs]
    assert np.mean(ratios) == pytest.approx(reference, abs=0.075)

"""A coverage rule that the true counts only just meet."""

import pyarrow as pa
import pyarrow.csv

from tests.end_to_end.hospitals import table
from tests.end_to_end.network import fedeffect


def test_a_study_publishes_if_its_sites_truly_hold_just_over_the_share_needed(tmp_path, study):
    (sites := tmp_path / "sites").mkdir()
    rows = table("st_marys")
    pyarrow.csv.write_csv(rows.slice(0, 410), sites / "large.csv")
    for at in range(4):
        one_arm = rows.slice(500 + 25 * at, 25).drop(["early"]).append_column("early", pa.array([0] * 25))
        pyarrow.csv.write_csv(one_arm, sites / f"small_{at}.csv")
    fedeffect("run", study, "--sites", sites)

"""The head start forks, so each test runs it in a process of its own."""

import subprocess
import sys

import pytest

from tests.data.omop import records as cdm

_SCRIPT = """
import sys
from pathlib import Path
from fedeffect.local.head_start import head_start
from fedeffect.site.tables import snapshots
from fedeffect.data.sources.site_folder import find_sources

sites, kept = map(Path, sys.argv[1:])
with head_start(sites) as ahead:
    [site] = ahead.ended
    ahead.hand_over(site, kept.parents[1])
snapshots.ingest = None
rows = kept.exists() and snapshots.Snapshots(kept, find_sources(sites)[site]).current().rows
print(site, rows, ahead.home.exists())
"""


@pytest.mark.parametrize(("last_row", "said"), [("3,4", "large 51 False"), ("3,4,5", "large False False")])
def test_the_largest_table_is_handed_over_whole_or_not_at_all(tmp_path, last_row, said):
    (sites := tmp_path / "sites").mkdir()
    (sites / "small.csv").write_text("a,b\n1,2\n")
    (sites / "large.csv").write_text("a,b\n" + "1,2\n" * 50 + f"{last_row}\n")
    command = [sys.executable, "-c", _SCRIPT, sites, tmp_path / "data" / "snapshots"]
    done = subprocess.run(command, capture_output=True, text=True, check=True)
    assert (done.stdout.strip(), done.stderr) == (said, "")


_OMOP_SCRIPT = """
import os, sys
from pathlib import Path
from fedeffect.local.head_start import head_start

sites, homes = map(Path, sys.argv[1:])
os.sched_getaffinity = lambda _: range(4)
with head_start(sites) as ahead:
    for site in ahead.ended:
        (homes / site).mkdir(parents=True)
        print(site, ahead.hand_over(site, homes / site))

from fedeffect.data.omop import loader, survey
from fedeffect.data.sources.site_folder import find_sources
from fedeffect.identity.home import write_toml
from fedeffect.site.access.policy import open_policy
from fedeffect.site.copies import cohorts_folder
from fedeffect.site.home import SiteHome, SiteSettings
from fedeffect.site.loading.loader import Loader
from fedeffect.site.omop.cohorts import Cohorts
from fedeffect.site.omop.offer import Offer

loader.load = survey.survey = None
home, source = SiteHome(homes / "large"), find_sources(sites)["large"]
write_toml(home.settings_file, SiteSettings(source))
offer = Offer(Cohorts(cohorts_folder(home), None, None))
print(offer.survey(source, Loader(home, open_policy).store(), open_policy()).inventory.sample.people)
"""


def test_the_largest_omop_sites_need_not_load_or_survey_unless_that_failed(tmp_path):
    (sites := tmp_path / "sites").mkdir()
    for name, people in {"large": 900, "faulty": 300, "small": 1}.items():
        database = cdm.Database()
        for person in range(people):
            database.patient(person, (cdm.BLEED, person))
        database.write(sites / name)
    (faulty := sites / "faulty" / "person.parquet").write_bytes(bytes(faulty.stat().st_size))
    command = [sys.executable, "-c", _OMOP_SCRIPT, sites, tmp_path / "homes"]
    done = subprocess.run(command, capture_output=True, text=True, check=True)
    assert (done.stdout, done.stderr) == ("large True\nfaulty False\n900\n", "")


def test_a_site_that_has_no_table_to_read_does_not_load_arrow():
    script = "import sys, fedeffect.cli.local, fedeffect.site.node; print('pyarrow' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, text=True).stdout == "False\n"

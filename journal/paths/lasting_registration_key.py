# Runs at commit 5ee98d03.
"""Does keying a registration's noise by a lasting secret, and not by the extract, stop it averaging away?"""

import tempfile
from pathlib import Path

import numpy as np

from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable

EXTRACTS = 1500


def errors(secret, is_lasting, is_growing, folder):
    """Each registered count of zeros, less what it would be if the patient had the flag."""
    found = []
    for extract in range(EXTRACTS):
        rows = 1000 + extract * is_growing
        table = MemoryTable.of({"flag": (np.arange(rows) < 100 + secret) * 1.0})
        limits = Limits(secret="the site's" if is_lasting else f"{secret} {extract}")
        tally = standing_profile(table, ["flag"], limits, Workspace(folder))["flag"].tally
        found.append(tally.running[1] * tally.step - (rows - 101))
    return np.array(found)


for is_lasting, is_growing in ((False, False), (True, False), (True, True)):
    with tempfile.TemporaryDirectory() as folder:
        without, found = (errors(secret, is_lasting, is_growing, Path(folder)) for secret in (0, 1))
    error = np.sqrt((without.var() + found.var()) / EXTRACTS)
    gap = without.mean() - found.mean()
    print(f"lasting {is_lasting}, growing {is_growing}: gap {gap:.2f}, standard error {error:.2f}")

"""Sealed sums on real networks."""

import shutil
import signal
import zipfile

import numpy as np

from fedeffect.combining.bundle import read_bundle
from fedeffect.disclosure.sealing.totals import unpacked
from fedeffect.messages.sealed import is_sealed
from fedeffect.site.home import SiteHome
from tests.end_to_end.network import Network, eventually, fedeffect, fedeffect_json


def test_any_majority_opens_the_same_study_even_after_losing_its_keys(tmp_path):
    sites, bundle = tmp_path / "sites", tmp_path / "bundle.zip"
    study = sites / "study.toml"
    fedeffect("synth", "demo", "--out", sites, "--scale", 0.05)
    study.write_text(f'estimand = "att"\n{study.read_text()}')
    with Network(sites, tmp_path / "home", "--replicas", 3) as network:
        coordinators = network.names("coordinator")
        first, *_, last = network.names("site")
        twin = SiteHome(tmp_path / "alone" / "nodes" / "sites" / first)
        twin.keys.mkdir(parents=True)
        twin.secret_file.write_bytes(SiteHome(network.home_of(first)).pin_secret())
        twin.policy_file.write_text('[columns]\nany = ["*"]\n[release]\nseal = true\nsite_secret = true\n')
        with Network(sites, tmp_path / "alone", "--replicas", 3) as undisturbed:
            alone = undisturbed.json("submit", study, "--wait")
        deployed = network.home_of(first) / "site.toml"
        deployed.write_text(deployed.read_text().replace("local_network = true", ""))
        network.signal(last, signal.SIGSTOP)
        waiting = network.json("submit", study, "--key", "waits")["study"]

        def sent(kind):
            log = fedeffect_json("site", "log", "--home", network.home_of(first), "--study", waiting)
            return [entry for entry in log if entry["kind"] == kind and entry["note"].endswith("score")]

        eventually(lambda: network.json("show", waiting)["waiting_for"] == [last] and sent("summary"))
        for name in coordinators:
            network.kill(name)
            (network.home_of(name) / "keys" / "envelope-key").unlink()
            network.restart(name)
        network.signal(last, signal.SIGCONT)
        assert network.json("submit", study, "--key", "waits", "--wait")["state"] == "published"
        assert len({entry["sha256"] for entry in sent("envelopes")}) > 1
        assert len({entry["sha256"] for entry in sent("summary")}) == 1

        network.kill(coordinators[0])
        result = network.json("submit", study, "--wait")
        assert (result["digest"], result["missed_planning"]) == (alone["digest"], [])
        network.command("export", result["study"], "--out", bundle)

        command = "site", "coordinators", "--home", network.home_of(first)
        assert "Accepted: coordinator-1 (seat 0), coordinator-2" in fedeffect(*command).stdout
        fedeffect(*command, "--accept", "coordinator-1,coordinator-2,another", expect=2)
        fedeffect(*command, "--accept", ",".join(coordinators))

        policy = network.home_of(first) / "policy.toml"
        policy.write_text(policy.read_text().replace("seal = true", ""))
        mixed = network.json("submit", study, "--wait")
        assert {site["status"] for site in mixed["sites"]} == {"included"}
        assert (result["unsealed"], mixed["unsealed"]) == ([], [first])
        network.command("export", mixed["study"], "--out", tmp_path / "mixed.zip")
    fedeffect("audit", tmp_path / "mixed.zip")
    summaries = read_bundle(tmp_path / "mixed.zip").summaries
    assert [site for site, summary in summaries.items() if not is_sealed(summary)] == [first]
    fedeffect("audit", bundle)
    summaries = read_bundle(bundle).summaries
    assert len(zipfile.ZipFile(bundle).namelist()) == len(summaries) + 4
    for summary in summaries.values():
        assert is_sealed(summary) and np.median(np.abs(summary.arrays["sealed"] / 2**63)) > 0.2
        assert np.median(np.abs(summary.arrays["sealed_narrow"] / 2**31)) > 0.2


def test_a_restore_keeps_each_batchs_noise_and_a_late_site_adds_a_batch(tmp_path):
    sites = tmp_path / "sites"
    fedeffect("synth", "demo", "--out", sites, "--scale", 0.05)
    strict, lenient = tmp_path / "strict.toml", tmp_path / "lenient.toml"
    question = (sites / "study.toml").read_text().partition("[coverage]")[0]
    strict.write_text(f'estimand = "att"\n{question}')
    lenient.write_text(f"{strict.read_text()}\n[coverage]\nwait_s = 0\nmin_patient_share = 0.5\n")
    with Network(sites, tmp_path / "home") as network:
        (coordinator,) = network.names("coordinator")
        *early, late = network.names("site")
        network.kill(late)
        published = network.json("submit", lenient, "--wait")["study"]
        pending = network.json("submit", strict)["study"]

        def has_scored():
            log = fedeffect_json("site", "log", "--home", network.home_of(early[0]), "--study", pending)
            return any(entry["note"] == "score" for entry in log)

        eventually(has_scored)
        home = network.home_of(coordinator)
        fedeffect("coordinator", "backup", "--home", home, "--out", tmp_path / "backup")
        network.kill(coordinator)
        shutil.rmtree(home / "data" / "ledger")
        fedeffect("coordinator", "restore", tmp_path / "backup", "--home", home)
        network.restart(coordinator)
        network.restart(late)
        network.json("status")
        fedeffect("site", "rejoin", "--home", network.home_of(late))  # it was off during the restore

        def batches(study, version):
            eventually(lambda: network.json("show", study)["versions"] >= version)
            network.command("export", study, "--version", version, "--out", tmp_path / "bundle")
            fedeffect("audit", tmp_path / "bundle")
            opened = unpacked(read_bundle(tmp_path / "bundle").opening)
            return [(batch.sites, batch.repeat, batch.share.tobytes()) for batch in opened]

        first = batches(published, 1)
        *kept, added = batches(published, 2)
        assert (kept, added[:2]) == (first, ((late,), 0))
        whole = batches(pending, 1)
        assert sorted(site for sites, _, _ in whole for site in sites) == [*early, late]
        assert {repeat for _, repeat, _ in [*first, *whole]} == {0}

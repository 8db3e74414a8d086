"""Which method makes an estimate, while a network is upgraded and after."""

import pytest
from msgspec import structs

from fedeffect.combining.bundle import AuditError, audit, read_bundle, write_bundle
from fedeffect.messages.methods import METHOD
from tests.combining.studies import sound
from tests.fixtures.stored_predictions import FOLDER


def audited(folder, estimate, request, summaries, opening=None):
    encoded = {site: summary.encode() for site, summary in summaries.items()}
    write_bundle(
        folder / "bundle", estimate.encode(), request.encode(), encoded, study="s", version=1, opening=opening
    )
    return audit(folder / "bundle").estimate


def test_a_new_study_uses_the_newest_method():
    assert sound().estimate.method == sound().request.meta["method"] == METHOD


def test_a_new_study_cannot_be_passed_off_under_an_old_method(tmp_path):
    run = sound()
    with pytest.raises(AuditError, match="not method 4"):
        audited(
            tmp_path,
            structs.replace(run.estimate, method=4),
            run.request,
            run.summaries,
            run.opening.encode(),
        )


def test_an_estimate_cannot_claim_a_method_that_its_request_did_not_allow(tmp_path):
    old = read_bundle(FOLDER / "method1-families.zip")
    with pytest.raises(AuditError, match="not method 2"):
        audited(tmp_path, structs.replace(old.estimate, method=2), old.request, old.summaries)

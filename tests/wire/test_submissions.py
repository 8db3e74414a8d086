"""A submission's every key counts, since one that is ignored changes what is run."""

import msgspec
import pytest

from fedeffect.wire import study_api


def test_an_unknown_key_beside_a_study_is_refused():
    with pytest.raises(msgspec.ValidationError, match="dryRun"):
        msgspec.json.decode(b'{"key": "k", "study": {}, "dryRun": true}', type=study_api.Submission)

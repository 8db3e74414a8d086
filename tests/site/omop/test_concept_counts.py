"""The bound that an OMOP site's registration puts on a cohort."""

import msgspec
import numpy as np
import pytest

from fedeffect.data.omop.survey import Counted, Inventory, Sample
from fedeffect.messages.cohort.concept_counts import ROOM_BYTES
from fedeffect.messages.protocol import Limits
from fedeffect.site.omop.offer import concept_counts


@pytest.mark.parametrize(("concepts", "most"), [(12_000, 21), (60_000, 300)])
def test_a_rare_drug_does_not_count_as_the_commonest_concept_that_had_no_room(concepts, most):
    """Ingredients take most of the room for names, as they do at a large hospital."""
    draws = np.random.default_rng(0)
    ids = draws.choice(45_000_000, concepts, replace=False).tolist()
    exact = {id: 2_000_000 // (rank + 10) for rank, id in enumerate(ids)} | {50_000_000: 9}
    counted = [Counted(id, "n" * 40, "Drug", id % 5 == 0, patients) for id, patients in exact.items()]
    counts = concept_counts(Inventory(Sample(200_000, 200_000), counted, True), Limits())
    assert len(msgspec.json.encode(counts)) <= ROOM_BYTES
    assert counts._most_patients([50_000_000], 200_000) <= most
    for id in ids[:: concepts // 60]:
        assert exact[id] <= counts._most_patients([id], 200_000) <= max(1.2 * (exact[id] + 33), most)

"""A key of release 0.6.0, which stored its default windows, can be repeated. All times here are virtual."""

import msgspec
import pytest
from msgspec.structs import replace

from fedeffect.coordinator.services import series
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.services.studies import StudyService
from fedeffect.coordinator.state import records
from fedeffect.wire import api, site_api, study_api
from tests.data.omop.records import study

WINDOWS = [[-365, -1], [-30, -1]]
VARIANTS = {"variants": {f"seed_{seed}": {"seed": seed} for seed in (1, 2, 3)}}


def as_in_060(record, encode=records.encode):
    return encode(replace(record, protocol=0) if isinstance(record, records.Submitted) else record)


async def start(net):
    await net.start({})
    concepts = {"concepts": [], "sampled": None, "raised_by": 0, "unlisted": None}
    offer = site_api.Registration(rows=1000, columns=(), concepts=concepts, protocol=api.PROTOCOL)
    await net.analyst.call(lambda c: c.sites.register("north", offer))


def submit(net, service, document):
    submission = study_api.Submission(key="k", study=document)
    return net.analyst.call(lambda c: getattr(c, service).submit("ann", submission), 5)


@pytest.mark.parametrize("is_old", [True, False])
def test_a_study_is_the_same_under_the_defaults_of_the_release_that_took_it(simulated, monkeypatch, is_old):
    @simulated(replicas=1)
    async def _(net):
        await start(net)
        with monkeypatch.context() as earlier:
            if is_old:
                earlier.setattr(records, "encode", as_in_060)
            first = await submit(net, "studies", study(new_users={"covariate_days": WINDOWS}))
        if is_old:
            assert (await submit(net, "studies", study())).id == first.id
        with pytest.raises(Denied, match="already names another study"):
            await submit(net, "studies", study(seed=9) if is_old else study())


def test_a_series_that_the_upgrade_cut_short_is_finished_with_the_windows_it_began_with(
    simulated, monkeypatch
):
    async def cut_short(self, id, owner, member, *arguments, queue=StudyService.queue):
        if member.seed == 3:
            raise Denied(429, "The coordinator stopped.")
        await queue(self, id, owner, member, *arguments)

    @simulated(replicas=1)
    async def _(net):
        await start(net)
        with monkeypatch.context() as earlier, pytest.raises(Denied, match="partly queued"):
            earlier.setattr(records, "encode", as_in_060)
            earlier.setattr(StudyService, "queue", cut_short)
            earlier.setattr(series, "_digest", lambda studies: "of other keys")
            await submit(net, "series", study(new_users={"covariate_days": WINDOWS}) | VARIANTS)
        with pytest.raises(Denied, match="already names another series"):
            await submit(net, "series", study(cohort="age > 50") | VARIANTS)
        last = (await submit(net, "series", study() | VARIANTS)).members[-1]
        found = await net.analyst.call(lambda c: c.studies.find(last.study))
        assert msgspec.json.decode(found.submitted.study)["new_users"]["covariate_days"] == WINDOWS

"""What `shrink` is told while a coordinator leaves."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from fedeffect.coordinator.web.handlers import Handlers
from fedeffect.identity.addresses import Replica
from fedeffect.wire import network_api


async def test_one_whose_vote_has_just_gone_is_leaving_until_the_home_has_dropped_it():
    health = network_api.Health(
        coordinator="c1", release="", replicas=1, reachable=("c1",), sites_online=0, pending_studies=0
    )
    listed = SimpleNamespace(leaving=(Replica("c3", "c3.example"),))
    handlers = SimpleNamespace(
        _book=SimpleNamespace(try_latest=AsyncMock(), lingering=set, network=listed),
        _network=SimpleNamespace(coordinators=AsyncMock(return_value=health)),
    )
    assert (await Handlers._coordinators(handlers, None)).leaving == ("c3",)
    listed.leaving = ()
    assert (await Handlers._coordinators(handlers, None)).leaving == ()

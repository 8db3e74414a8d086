"""Which sites' cohorts a coordinator bounds. All times here are virtual."""

from fedeffect.coordinator.scheduling import bounds
from fedeffect.coordinator.state import roster
from fedeffect.wire import site_api


def test_only_sites_that_do_not_tell_their_cohorts_count_at_a_bound(simulated, monkeypatch):
    tables = set()
    monkeypatch.setattr(roster, "most_rows", lambda question, profile, rows, pairs: tables.add(rows) or 7)
    monkeypatch.setattr(bounds, "BOUNDS_AT_ONCE", 1)

    @simulated
    async def _(net):
        declines = site_api.Refusal(status="declined", reason="No.")
        large = {"off1": {"rows": 10**6}, "off2": {"rows": 10**7}, "no": {"rows": 10**8, "refusal": declines}}
        await net.start({f"s{n}": {"rows": 1000} for n in range(5)} | large)
        net.sites["off1"].stop()
        net.sites["off2"].stop()
        rule = {"min_site_share": 0.6, "min_patient_share": 0.99, "wait_s": 0}
        await net.analyst.until(study := await net.analyst.submit("k", coverage=rule))
        assert [site["rows"] for site in (await net.analyst.result(study))["bystanders"]] == [7, 7, 7]
        assert tables == {10**6, 10**7, 10**8}

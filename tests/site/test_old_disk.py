"""A site that comes back with an old copy of its home, among real coordinators."""

import shutil
from contextlib import contextmanager

import pytest

from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.site import operator
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome
from tests.end_to_end.hospitals import write_sites, write_study
from tests.end_to_end.network import Network, eventually, fedeffect
from tests.end_to_end.test_deploying import running
from tests.site.decisions.test_earlier import NOTE


@pytest.fixture
def network(tmp_path):
    with Network(write_sites(tmp_path / "sites"), tmp_path / "home") as running:
        yield running


def is_withdrawn(home):
    return DecisionStore(SiteHome(home)).is_withdrawn()


def bars_early(home):
    return not DecisionStore(SiteHome(home)).policy().columns.roles("early")


def exchange(home):
    """Returns once the running node and the network have reconciled their logs."""
    (site := SiteHome(home)).exchange_asked_file.touch()
    eventually(lambda: not (site.exchange_asked_file.exists() or site.exchange_begun_file.exists()))


def until_policy_is_kept(home):
    store = DecisionStore(site := SiteHome(home))
    eventually(lambda: store.has_settled(store.read(), site.policy()))
    exchange(home)


def copy_of_home(network, image):
    network.kill("county")
    shutil.copytree(network.home_of("county"), image)
    network.restart("county")
    return image


def go_back_to(network, image, part="."):
    network.kill("county")
    shutil.rmtree(network.home_of("county") / part)
    shutil.copytree(image / part, network.home_of("county") / part)
    network.restart("county")


def test_the_log_regains_every_summary_once_and_before_the_next(network, tmp_path):
    def publish(seed):
        network.json("submit", write_study(tmp_path / "s.toml", seed=seed), "--wait")

    def summaries():
        log = operator.release_log(network.home_of("county"))
        return [(e.study, e.round, e.analyst, e.sha256, e.recovered) for e in log if e.kind == "summary"]

    publish(1)
    image, kept = copy_of_home(network, tmp_path / "image"), summaries()
    publish(2)
    whole = summaries()
    assert not any(recovered for *_, recovered in whole)
    go_back_to(network, image, "record")
    publish(3)
    regained = [(*names, True) for *names, _ in dict.fromkeys(whole[len(kept) :])]
    assert summaries()[: len(kept) + len(regained)] == kept + regained

    whole = summaries()
    network.kill("county")
    (network.home_of("county") / "record" / "release-log.jsonl").unlink()
    network.restart("county")
    publish(4)
    assert {entry[:4] for entry in whole} == {entry[:4] for entry in summaries() if entry[4]}
    assert "restored" in fedeffect("site", "log", "--home", network.home_of("county")).stdout


def test_no_old_disk_ends_a_withdrawal_even_one_that_had_rejoined(network, tmp_path):
    def state():
        return next(site["state"] for site in network.json("status")["sites"] if site["site"] == "county")

    home = network.home_of("county")
    for turn in range(2):
        image = copy_of_home(network, tmp_path / f"image-{turn}")
        operator.withdraw(home)
        eventually(lambda: state() == "withdrawn")
        go_back_to(network, image)
        eventually(lambda: is_withdrawn(home))
        assert state() == "withdrawn"
        sent = operator.release_log(home)[len(operator.release_log(image)) :]
        assert "registration" not in {entry.kind for entry in sent}
        operator.rejoin(home)
        eventually(lambda: state() == "online")


def test_a_site_that_has_lost_its_record_hands_out_no_new_budget(network, tmp_path):
    def submit(seed, *options):
        return network.json("submit", write_study(tmp_path / "s.toml", seed=seed, **aimed), *options)

    home = network.home_of("county")
    # One such study fits the budget, and two do not.
    aimed = {"outcome": "readmitted AND age = 120", "covariates": ["payer"], "modifiers": [], "subgroups": {}}
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\n[approval]\nbudget = 1.5')
    submit(1, "--wait")
    network.kill("county")
    shutil.rmtree(home / "record")
    network.restart("county")
    submit(2)
    eventually(lambda: [each.over_budget for each in operator.held_studies(home)] == [True])


def test_a_withdrawal_spends_a_rejoining_that_the_network_never_saw(network, tmp_path):
    home = network.home_of("county")
    network.kill("county")
    operator.withdraw(home)
    operator.rejoin(home)
    shutil.copytree(home, tmp_path / "image")
    operator.withdraw(home)
    shutil.rmtree(home)
    shutil.copytree(tmp_path / "image", home)
    network.restart("county")
    eventually(lambda: is_withdrawn(home))


def test_a_running_site_that_is_removed_stays_out_until_it_is_restarted(network, tmp_path):
    def states():
        return {site["site"]: site["state"] for site in network.json("status")["sites"]}

    network.json("submit", write_study(tmp_path / "s.toml", seed=1), "--wait")
    said = fedeffect("network", "remove", "county", "--home", network.home / "operator").stderr
    for seed in (2, 3):
        result = network.json("submit", write_study(tmp_path / "s.toml", seed=seed), "--wait")
        assert "county" not in {site["site"] for site in result["sites"]}
    assert states()["county"] == "withdrawn" and "restart" in said
    network.kill("county")
    network.restart("county")
    eventually(lambda: set(states().values()) == {"online"})


def test_an_old_disk_does_not_allow_a_column_that_has_since_been_denied(network, tmp_path):
    def status(seed):
        study = write_study(tmp_path / "s.toml", seed=seed, coverage={"min_patient_share": 0.5})
        sites = network.json("submit", study, "--wait")["sites"]
        return next(site["status"] for site in sites if site["site"] == "county")

    image = copy_of_home(network, tmp_path / "image")
    (network.home_of("county") / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    denied = status(1)
    go_back_to(network, image)
    home, logged = network.home_of("county"), len(operator.release_log(image))
    assert (denied, status(2)) == ("declined", "declined")
    later = [each for each in operator.release_log(home)[logged:] if each.kind == "registration"]
    assert not any(b'"early"' in operator.released_bytes(home, each.sha256) for each in later)

    assert (home / "policy.toml").read_bytes() == (image / "policy.toml").read_bytes()
    assert "site policy" in (home / "node.log").read_text()
    assert "early" in fedeffect("site", "policy", "--home", home).stdout
    assert "site policy" in operator.check_table(home)[0].message
    assert "early" not in fedeffect("site", "policy", "--accept", "--home", home).stdout
    network.kill("county")
    network.restart("county")
    assert status(3) == "included"


@pytest.mark.parametrize("restarts", [False, True])
def test_a_column_that_is_denied_while_the_table_is_out_of_reach_stays_denied(network, tmp_path, restarts):
    image, home = copy_of_home(network, tmp_path / "image"), network.home_of("county")
    eventually(
        lambda: '"registered"' in (home / "node.log").read_text()[(image / "node.log").stat().st_size :]
    )
    (table := network.sites / "county.csv").rename(away := tmp_path / "away")
    if restarts:
        network.kill("county")
        network.restart("county")
    eventually(lambda: "stuck" in {site["state"] for site in network.json("status")["sites"]})
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    until_policy_is_kept(home)
    network.kill("county")
    away.rename(table)
    go_back_to(network, image)
    eventually(lambda: bars_early(home))


def test_a_bar_that_site_policy_shows_on_a_stopped_machine_has_reached_the_network(network, tmp_path):
    image, home = copy_of_home(network, tmp_path / "image"), network.home_of("county")
    network.kill("county")
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    assert "NOT" not in fedeffect("site", "policy", "--home", home).stderr
    with running("site", image):
        exchange(image)
    assert bars_early(image)
    network.kill(network.names("coordinator")[0])
    assert "NOT been told" in fedeffect("site", "policy", "--home", home).stderr


def state_of_county(network):
    return next(site["state"] for site in network.json("status")["sites"] if site["site"] == "county")


def test_a_rejoining_that_a_standby_never_spent_does_not_undo_a_later_withdrawal(network, tmp_path):
    home, standby = network.home_of("county"), copy_of_home(network, tmp_path / "standby")
    for command in (operator.withdraw, operator.rejoin):
        for each in (home, standby):
            command(each)
    eventually(lambda: state_of_county(network) == "online")
    operator.withdraw(home)
    go_back_to(network, standby)
    eventually(lambda: is_withdrawn(home) or state_of_county(network) == "online")
    assert state_of_county(network) == "withdrawn"
    operator.rejoin(home)
    eventually(lambda: state_of_county(network) == "online")


def test_a_standby_that_repeats_a_withdrawal_does_not_undo_a_rejoining(network, tmp_path):
    home, standby = network.home_of("county"), copy_of_home(network, tmp_path / "standby")
    operator.withdraw(home)
    with running("site", standby):
        eventually(lambda: is_withdrawn(standby))
        operator.rejoin(home)
        eventually(lambda: state_of_county(network) == "online" or is_withdrawn(home))
        eventually(lambda: not is_withdrawn(standby))
        assert state_of_county(network) == "online"
        assert operator.withdraw(standby)
        eventually(lambda: is_withdrawn(home))


def test_a_standby_with_a_secret_of_its_own_does_not_erase_the_kept_policy(network, tmp_path):
    def starts_from(image):
        before = (image / "node.log").read_text().count('"registered"')
        go_back_to(network, image)
        eventually(lambda: (home / "node.log").read_text().count('"registered"') > before)

    home, image = network.home_of("county"), copy_of_home(network, tmp_path / "image")
    strict, standby = (
        shutil.copytree(image, tmp_path / "strict"),
        shutil.copytree(image, tmp_path / "standby"),
    )
    (strict / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    for name in ("keys/pin-secret", "decisions.json"):
        (standby / name).unlink()
    for each in (strict, standby, image):
        starts_from(each)
    assert bars_early(home)


def test_a_column_that_is_denied_while_the_site_is_removed_stays_denied(network, tmp_path):
    image, home = copy_of_home(network, tmp_path / "image"), network.home_of("county")
    network.json("submit", write_study(tmp_path / "s.toml", seed=1), "--wait")
    fedeffect("network", "remove", "county", "--home", network.home / "operator")
    eventually(lambda: "has removed this site" in (home / "node.log").read_text())
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    until_policy_is_kept(home)
    assert state_of_county(network) == "withdrawn"
    go_back_to(network, image)
    eventually(lambda: bars_early(home))


def is_denied(network, tmp_path):
    study = write_study(tmp_path / "s.toml", seed=9, coverage={"min_patient_share": 0.5})
    sites = {site["site"]: site["status"] for site in network.json("submit", study, "--wait")["sites"]}
    return sites["county"] == "declined" and bars_early(network.home_of("county"))


def withdraw_county(network):
    operator.withdraw(home := network.home_of("county"))
    exchange(home)


def test_a_column_that_is_denied_while_the_site_is_withdrawn_stays_denied(network, tmp_path):
    image, home = copy_of_home(network, tmp_path / "image"), network.home_of("county")
    withdraw_county(network)
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    until_policy_is_kept(home)
    assert state_of_county(network) == "withdrawn"
    operator.rejoin(image)
    go_back_to(network, image)
    assert is_denied(network, tmp_path)


def after_two_repeats(network, home):
    """The site's state, once the node in that home has twice said that it has withdrawn."""
    for _ in range(2):
        exchange(home)
    return state_of_county(network)


def backed_up(network, file="backup"):
    name, backup = network.names("coordinator")[0], network.home.parent / file
    fedeffect("coordinator", "backup", "--home", network.home_of(name), "--out", backup)
    return backup


def restore(network, backup):
    name = network.names("coordinator")[0]
    network.kill(name)
    restore_stopped(network, name, backup)


def restore_stopped(network, name, backup):
    shutil.rmtree(network.home_of(name) / "data")
    fedeffect("coordinator", "restore", backup, "--home", network.home_of(name))
    network.restart(name)


@contextmanager
def losing_records(network):
    """The coordinator goes back to before the block."""
    backup = backed_up(network)
    yield
    restore(network, backup)


def test_a_policy_that_was_kept_without_the_table_is_sent_again_after_a_restore(network, tmp_path):
    home = network.home_of("county")
    backup = backed_up(network)
    (network.sites / "county.csv").rename(tmp_path / "away")
    eventually(lambda: state_of_county(network) == "stuck")
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    until_policy_is_kept(home)
    network.kill(coordinator := network.names("coordinator")[0])
    for file in (kept := network.home_of(coordinator) / "record" / "decisions").glob("*.json"):
        file.unlink()
    restore_stopped(network, coordinator, backup)
    (policy,) = DecisionStore(SiteHome(home)).read().log.standing("policy")
    eventually(lambda: any(policy.name in file.read_text() for file in kept.glob("*.json")))


def test_a_restore_does_not_let_a_standby_undo_a_rejoining(network, tmp_path):
    home = network.home_of("county")
    with losing_records(network):
        withdraw_county(network)
        standby = copy_of_home(network, tmp_path / "standby")
        operator.rejoin(home)
        eventually(lambda: state_of_county(network) == "online")
        network.json("submit", write_study(tmp_path / "s.toml", seed=1), "--wait")
    network.json("submit", write_study(tmp_path / "s.toml", seed=2), "--wait")
    with running("site", standby):
        exchange(standby)
        assert state_of_county(network) == "online"


@pytest.mark.parametrize("keeper", ["both", "the node", "the coordinator's home"])
def test_a_restore_keeps_a_denial_from_while_the_site_was_withdrawn(network, tmp_path, keeper):
    image, home = copy_of_home(network, tmp_path / "image"), network.home_of("county")
    withdraw_county(network)
    with losing_records(network):
        (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
        until_policy_is_kept(home)
        after_two_repeats(network, home)
        if keeper == "the node":
            for file in network.home_of(network.names("coordinator")[0]).glob("record/decisions/*.json"):
                file.unlink()
        elif keeper == "the coordinator's home":
            network.kill("county")
    if keeper != "the coordinator's home":
        exchange(home)
    for other in {*network.names("site")} - {"county"} if keeper == "the node" else ():
        assert operator.rejoin(network.home_of(other))
    operator.rejoin(image)
    go_back_to(network, image)
    assert is_denied(network, tmp_path)


def test_a_restore_that_loses_two_withdrawals_does_not_let_the_first_count_again(network, tmp_path):
    with losing_records(network):
        for turn in range(2):
            withdraw_county(network)
            copy_of_home(network, tmp_path / f"standby{turn}")
            operator.rejoin(network.home_of("county"))
            network.json("submit", write_study(tmp_path / "s.toml", seed=turn), "--wait")
            eventually(lambda: state_of_county(network) == "online")
    eventually(lambda: state_of_county(network) == "online")
    network.json("submit", write_study(tmp_path / "s.toml", seed=2), "--wait")
    with running("site", standby := tmp_path / "standby0"):
        exchange(standby)
        assert state_of_county(network) == "online"


def test_two_restores_do_not_replay_a_removal_that_the_site_has_returned_from(network, tmp_path):
    def publish(seed):
        return network.json("submit", write_study(tmp_path / "s.toml", seed=seed), "--wait")

    def remove():
        fedeffect("network", "remove", "county", "--home", network.home / "operator")
        eventually(lambda: removals() > before)

    def removals():
        return (network.home_of("county") / "node.log").read_text().count("has removed this site")

    publish(1)
    member, before = backed_up(network, "member"), 0
    remove()
    removed = backed_up(network, "removed")
    network.kill("county")
    network.restart("county")
    eventually(lambda: state_of_county(network) == "online")
    publish(2)
    restore(network, member)
    publish(3)
    before = removals()
    restore(network, removed)
    eventually(lambda: state_of_county(network) == "online" or removals() > before)
    assert state_of_county(network) == "online"
    publish(4)
    remove()
    assert state_of_county(network) == "withdrawn"


def test_a_site_that_enrolled_again_does_not_show_as_revoked_after_a_restore(network, tmp_path):
    authority, home = network.home / "authority", network.home_of("county")
    with losing_records(network):
        revoke = ("network", "revoke", "site", "county", "--authority", authority)
        fedeffect(*revoke, "--home", network.home / "operator")
        network.kill("county")
        Authority(authority).enrol(home, Identity("site", "county"))
        network.restart("county")
        eventually(lambda: state_of_county(network) == "online")
        network.json("submit", write_study(tmp_path / "s.toml", seed=1), "--wait")
    network.json("submit", write_study(tmp_path / "s.toml", seed=2), "--wait")
    assert state_of_county(network) == "online"


def test_a_restore_does_not_undo_a_rejoining_on_a_machine_that_missed_the_withdrawal(network, tmp_path):
    standby = copy_of_home(network, tmp_path / "standby")
    with losing_records(network):
        withdraw_county(network)
        first = copy_of_home(network, tmp_path / "first")
        operator.rejoin(standby)
        go_back_to(network, standby)
        eventually(lambda: state_of_county(network) == "online")
        network.json("submit", write_study(tmp_path / "s.toml", seed=1), "--wait")
    with running("site", standby):
        exchange(standby)
    operator.rejoin(network.home_of("county"))  # the standby was off during the restore
    network.json("submit", write_study(tmp_path / "s.toml", seed=2), "--wait")
    with running("site", first):
        exchange(first)
        assert state_of_county(network) == "online"


def test_a_withdrawn_standby_does_not_take_on_the_other_machines_passing_denial(network, tmp_path):
    home = network.home_of("county")
    withdraw_county(network)
    standby = copy_of_home(network, tmp_path / "standby")
    policy = (standby / "policy.toml").read_text()
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    until_policy_is_kept(home)
    with running("site", standby):
        eventually(lambda: len(DecisionStore(SiteHome(standby)).read().entries) == 3)
        after_two_repeats(network, standby)
    assert (standby / "policy.toml").read_text() == policy


def test_a_later_backup_that_has_the_withdrawal_regains_a_denial_from_after_it(network, tmp_path):
    image, home = copy_of_home(network, tmp_path / "image"), network.home_of("county")
    with losing_records(network):
        withdraw_county(network)
        tuesday = backed_up(network, "tuesday")
    (home / "policy.toml").write_text('[columns]\nany = ["*"]\nnever = ["early"]')
    until_policy_is_kept(home)
    after_two_repeats(network, home)
    network.kill("county")
    restore(network, tuesday)
    operator.rejoin(image)
    go_back_to(network, image)
    assert is_denied(network, tmp_path)


def test_a_site_that_goes_back_to_a_disk_from_its_withdrawal_takes_part_once_a_person_says_so(
    network, tmp_path
):
    operator.withdraw(home := network.home_of("county"))
    image = copy_of_home(network, tmp_path / "image")
    operator.rejoin(home)
    go_back_to(network, image)
    after_two_repeats(network, home)
    assert is_withdrawn(home)
    operator.rejoin(home)
    result = network.json("submit", write_study(tmp_path / "s.toml"), "--wait")
    assert {site["status"] for site in result["sites"]} == {"included"}


def test_a_standby_does_not_undo_a_rejoining_when_the_disk_and_the_network_both_go_back(network, tmp_path):
    home, image = network.home_of("county"), copy_of_home(network, tmp_path / "image")
    with losing_records(network):
        withdraw_county(network)
        standby = copy_of_home(network, tmp_path / "standby")
        operator.rejoin(home)
        eventually(lambda: state_of_county(network) == "online")
        go_back_to(network, image)
    eventually(lambda: state_of_county(network) != "offline")
    operator.rejoin(home)  # it may not have run throughout
    network.json("submit", write_study(tmp_path / "s.toml"), "--wait")
    with running("site", standby):
        assert after_two_repeats(network, standby) == "online"


def test_a_disk_from_a_withdrawal_stays_out_though_the_network_last_heard_a_rejoining(network, tmp_path):
    """The hospital has withdrawn again, while the network was down."""
    home, coordinator = network.home_of("county"), network.names("coordinator")[0]
    withdraw_county(network)
    image = copy_of_home(network, tmp_path / "image")
    operator.rejoin(home)
    eventually(lambda: state_of_county(network) == "online")
    exchange(home)
    network.kill(coordinator)
    assert not operator.withdraw(home)
    go_back_to(network, image)
    network.restart(coordinator)
    eventually(lambda: after_two_repeats(network, home) in ("online", "withdrawn"))
    assert is_withdrawn(home)


def test_a_standby_does_not_undo_a_rejoining_after_a_withdrawal_that_has_no_stamp(network, tmp_path):
    """One that was made under 0.3.0 has none. Each machine carries it over by itself."""
    network.kill("county")
    ((home := network.home_of("county")) / "decisions.json").unlink()
    SiteHome(home).withdrawn_file.write_text(NOTE)
    standby = shutil.copytree(home, tmp_path / "standby")
    network.restart("county")
    eventually(lambda: state_of_county(network) == "withdrawn")
    operator.rejoin(home)
    eventually(lambda: state_of_county(network) == "online")
    with running("site", standby):
        assert after_two_repeats(network, standby) == "online"
        assert is_withdrawn(standby) and not is_withdrawn(home)
        operator.rejoin(home)
        eventually(lambda: not is_withdrawn(standby))

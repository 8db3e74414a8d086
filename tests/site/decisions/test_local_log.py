"""What machines make of each other's entries. The simulator's `decisions` scenario draws whole histories."""

import secrets

from msgspec.structs import replace

from fedeffect.identity.pki import new_key
from fedeffect.site.access.policy import Approval, Policy
from fedeffect.site.decisions.keys import Seal
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.policies import Policies
from fedeffect.wire.decisions import PAGE_BYTES, Decision, Exchanged, Lease, Log
from tests.simulation.decision_scenario import SEAL, SIGNER, denied_by, policy_denying, signer

POLICIES = Policies(SIGNER, SEAL, "main")


def entered(local_log, policy, seal=SEAL):
    return Policies(SIGNER, seal, "main").enter(local_log, policy, secrets.token_hex(8))


def edited(local_log, *denied, seal=SEAL):
    return entered(local_log, policy_denying(denied), seal)


def accepted(local_log, *denied):
    return POLICIES.accept(local_log, policy_denying(denied), secrets.token_hex(8))


def denied_once_caught_up(local_log, own, *others):
    for other in others:
        local_log = local_log.learn(SIGNER, other.entries)
    return denied_by(POLICIES.in_force(local_log, policy_denying(own)))


def test_restrictions_that_two_machines_made_apart_both_hold():
    first = edited(LocalLog())
    assert denied_once_caught_up(first, (), edited(first, "ward"), edited(first, "hiv")) == {"ward", "hiv"}


def test_a_standby_keeps_its_stricter_file_but_does_not_undo_a_relaxing():
    standby = edited(LocalLog(), "ward")
    main = accepted(standby)
    assert denied_once_caught_up(main, (), standby) == set()
    assert denied_once_caught_up(standby, ["ward"], main) == {"ward"}


def test_a_new_machines_bar_binds_the_others_whatever_its_date():
    main = accepted(edited(LocalLog(), "ward"))
    assert denied_once_caught_up(main, (), edited(LocalLog(), "ward")) == {"ward"}


def test_a_machine_with_a_secret_of_its_own_ends_no_other_policy():
    strict = edited(first := edited(LocalLog()), "ward")
    assert denied_once_caught_up(first, (), edited(strict, seal=Seal(b"another secret"))) == {"ward"}


def test_a_policy_with_no_limit_on_the_budget_is_sealed_whole():
    policy = Policy(approval=Approval(budget=float("inf")))
    (entry,) = entered(LocalLog(), policy).entries
    assert SEAL.opened(entry) == policy


def test_only_the_hospitals_signature_ends_a_withdrawal():
    left = LocalLog().withdraw(SIGNER, "1")
    rejoining = left.rejoin(SIGNER, "2").entries[-1]
    for forged in (
        replace(rejoining, signature=b""),
        signer("mercy").signed(rejoining),
        replace(rejoining, number=9),
    ):
        assert left.learn(SIGNER, [forged]).log.standing("withdrawal")
    assert not left.learn(signer(), [rejoining]).log.standing("withdrawal")


def test_a_long_log_travels_in_pages_and_no_part_revives_an_ended_entry():
    entries = [
        Decision(kind="policy", name=str(n), number=n, ends=(str(n - 1),), content=bytes(PAGE_BYTES // 4))
        for n in range(1, 11)
    ]
    whole, part, pages = Log(entries), Log(), 0
    while page := whole.page_without(part.entries):
        part, pages = Log((*part.entries.values(), *page)), pages + 1
        assert part.standing("policy") == entries[-1:]
    assert part.digest == whole.digest and pages > 2


def test_a_policy_file_that_is_put_back_beside_the_present_local_log_undoes_no_restriction():
    local_log = edited(edited(LocalLog()), "ward")
    for _ in range(2):
        local_log = edited(local_log)
        assert denied_once_caught_up(local_log, ()) == {"ward"}
        local_log = edited(local_log, "ward")
    assert denied_once_caught_up(edited(local_log), ()) == {"ward"}


def test_a_standby_that_cannot_check_an_earlier_authoritys_rejoining_does_not_withdraw_anew():
    main, later = (
        LocalLog().under(SIGNER).withdraw(SIGNER, "1").rejoin(SIGNER, "2"),
        signer(root_key=new_key()),
    )

    def told(standby, local_log):
        reply = Exchanged(entries=local_log.entries, lease=Lease(node="standby.1"))
        return standby.exchanged(later, reply, "standby.1", is_news=True)

    assert (standby := told(LocalLog(), main)).is_withdrawn
    assert not told(standby, main.under(later)).is_withdrawn


def test_a_file_that_needs_no_cut_is_not_entered_again():
    own = Policy(approval=Approval(budget=4))
    standby = entered(LocalLog(), own)
    local_log = POLICIES.note(entered(LocalLog(), own).learn(SIGNER, standby.entries), own)
    assert entered(local_log, own) == local_log


def test_a_machine_that_stays_out_does_not_withdraw_because_a_restore_gave_it_the_lease():
    withdrawn = LocalLog().withdraw(SIGNER, "1")
    local_log, entries = withdrawn, withdrawn.rejoin(SIGNER, "2").entries
    for holder in ("standby.1", "main.1", "main.1"):
        local_log = local_log.exchanged(
            SIGNER, Exchanged(entries=entries, lease=Lease(node=holder)), "main.2", is_news=False
        )
    assert local_log.stays_out and local_log.entries == entries


def test_a_standby_that_signs_an_outdated_acceptance_again_does_not_revive_it():
    standby, later = (
        LocalLog().accept_seating(SIGNER, "1", b"three").under(SIGNER),
        signer(root_key=new_key()),
    )
    main = standby.accept_seating(SIGNER, "2", b"five").under(later)
    for own, other in [(main, standby.under(later)), (standby.under(later), main)]:
        standing = own.learn(later, other.entries).log.standing("seating")
        assert [each.content for each in standing if later.is_hospitals(each)] == [b"five"]


def test_a_draft_that_no_node_has_read_lifts_no_bar_until_it_is_accepted():
    local_log = edited(edited(LocalLog(), "ward"), "hiv")
    assert denied_once_caught_up(local_log, ["hiv"]) == {"ward", "hiv"}
    assert denied_once_caught_up(accepted(local_log, "hiv"), ["hiv"]) == {"hiv"}

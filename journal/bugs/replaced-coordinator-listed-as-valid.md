# A replaced coordinator's certificate was listed as valid

**Found by** a lead in the list of known bugs.

**The cause.** `network members` read only revocations, and such a certificate is refused by the list of coordinators.

**The fix.** With `--home` it reads that list too, and the table says `removed`.

**Tests:** an assertion in `test_a_lost_machine_is_replaced_by_one_command_on_each_side_though_the_network_has_stopped`.

# A standby's unspent rejoining undid a later withdrawal

Found by a model tester of the operator's tools. Script: `cold_standby_undoes_withdrawal`.

- **How it showed.** `site rejoin` was given on a standby that was off. Started after the hospital's last withdrawal, it answered studies.
- **Cause.** The network honoured any rejoining that it had not seen, however old.
- **Fix.** Withdrawals and rejoinings are stamped with the machine's clock, or just after the last that it knows of. A rejoining must be no earlier than every withdrawal. A new withdrawal always counts.
- **Test.** `test_a_rejoining_that_a_standby_never_spent_does_not_undo_a_later_withdrawal`
- **Cost.** Between two machines that have not heard of each other's word, the hospital's clocks decide. If one is behind by more than the gap, `site rejoin` must be given twice there; if ahead, its rejoining counts as the later.
- **Not chosen.** A rejoining that names the withdrawal it ends. A stopped node, or an old disk, does not know the latest.

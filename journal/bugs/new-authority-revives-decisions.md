# A new authority revived ended decisions

**Found by** the list of known bugs: `new_authority_revives_old_decisions`, and the lead on `seatings`. A new standby withdrew, and another cut its policy.

**The cause.** A machine can check only signatures under the present root.

**The fix.** The book notes its root. When that changes, the machine signs again all that it had proved ended, and its acceptance. Handing out the old root was not chosen, since an authority is replaced because it was stolen. A hospital that has lost every earlier machine must decide again.

**Tests:** `test_what_a_hospital_had_ended_or_accepted_outlasts_a_change_of_authority`.

# A copy left by a killed node kept its site stuck for ever

Found by a model tester of the hospital's controls. Script: `killed_while_refreshing_sticks`.

- **How it showed.** After one SIGKILL, a site with room for 2.8 copies of its table never refreshed again. A new site with room for 1.7 never started.
- **Cause.** The half-made copy was swept only after the next one had been made.
- **Fix.** It is swept before.
- **Test.** `test_the_copy_that_a_killed_node_left_makes_room_for_the_next`
- **Cost.** None.

# Repeated admissions with a rare outcome were taken for start and stop rows

A model analyst gave patients 2.9 admissions each and a risk of 1%. Sites with 93% of the patients asked whether a row was an interval of one follow-up, since
hardly anyone had two events. With so rare an outcome, hardly anyone would.

A patient with an event now also shows that rows are episodes if another of her rows is longer, and reaches the horizon. Pieces of one follow-up have no such row.
The test is `test_nor_do_episodes_whose_event_is_too_rare_to_come_twice`.

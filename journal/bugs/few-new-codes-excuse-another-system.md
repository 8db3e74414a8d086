# A few ICD-10 rows excused a site that still writes ICD-9

**Found by** a model tester of privacy and the recent fixes. With 0.2 to 0.4% of its rows in ICD-10, such a site was included under `dx LIKE 'I50%'` or `dx = 'I50.9'`: -0.066 (-0.073 to -0.060) for -0.100, with no warning.

**The cause.** Six patients with a matching code excused a site, though 6,000 were due. Before [the die](code-checks-read-one-patient.md) one was enough, but only among the 200 commonest codes, which hid the fault up to about 2%.

**The fix.** A site is refused if it has under a tenth of the patients due, both with the needed code and with the network's known codes. The die moves both thresholds. The tester's site is now refused at 0.4% and at 2%.

**The cost.** A specialist hospital that is under a tenth on both counts is refused too, as it was if it had nobody with the code. A site with more than a tenth of its rows in the new system is not found by this rule.

**Test:** `test_a_few_of_the_usual_codes_do_not_excuse_another_system`.

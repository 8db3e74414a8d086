# A subgroup by dose made the other subgroups seven times as wide

**Found by** me, while trying [the subgroups' models](../subgroup-models.md) on other inputs. No release has it.

**How it showed.** Women's interval was 0.365 wide, where 0.5.0 gave 0.052.

**Cause.** Its indicator decided the treatment, so the models found no overlap for its patients.

**Fix.** Such a subgroup is withheld, and the models are learned again without it.

**Test.** `test_a_subgroup_of_treated_patients_alone_does_not_spoil_the_other_figures`.

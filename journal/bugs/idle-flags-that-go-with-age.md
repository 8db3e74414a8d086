# Idle flags that go with age made profiles 7 to 10 times as wide

Found by a model tester of the last fixes to estimates. Script: `pair_allowance_for_idle_flags`.

- **Cause.** [The allowance for unseen pairs](unseen-pairs-of-flags.md) took a flag's own effect as the gap between all who have it and all who do not, which holds age's effect too.
  It also took a site at which one flag is constant, such as a teaching hospital, to hide their product.
- **Fix.** The gap is among patients with the same other modifiers. A site with a constant flag hides nothing, if the other sites fill every cell.
  In 12 draws of four sites of 10,000, the half-width with both idle flags fell from 1.54 to 0.15, and with a hospital's trait at eight of 3,000 from 0.80 to 0.11. All covered.
- **What failed.** Where one flag nearly always comes with the other, its effect among like patients hardly shows, and its rare cell covered in 62% of 60 draws, against 72%.
  So closely related flags both count if either does, and it covers in 97%.
- **Tests.** `test_pair_allowance.py`.
- **Cost.** An idle flag that is closely related to one with an effect still gets an allowance.

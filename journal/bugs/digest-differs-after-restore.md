# A pending study's digest differed after a restore with a withdrawn site (no bug)

**A lead** from an earlier round of testing. On real processes, a study of four sites was backed up while it waited in Score. One site then withdrew, and the study published. After the restore it published again, with another digest.

**The cause.** A backup has no answers to open rounds. The first time, the site had told its cohort's size before it left: 2,279. The second time it could not, and counted at the bound from its registration: 2,287.

**Why it stands.** The effect and its interval had the same bits. Only that size differed, with the shares and `whole_network` that follow from it, and on the safe side. The bundle passed its audit, and the restore had abandoned the first version.
With no withdrawal, or one before the study, the digests were equal.

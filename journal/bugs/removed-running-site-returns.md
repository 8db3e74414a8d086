# `network remove` reported success for a site that rejoined at once

**Found by** a model tester of removed sites, in `removed_running_site_returns`. The command said that new studies no longer include the site. Its running node registered again within a second.

**The cause.** A poll said only that the site was not registered, and a node answers that by registering, as it must after a restore.

**What 0.3.0 promised.** That the command "takes it out of new studies", and that the site "rejoins if it registers again". So a registration must still end a removal, and a site that had only been cut off must still come back by itself.

**The fix** (`site/node.py`). The poll also says that an operator removed the site. A node that was in contact then logs that, and does not register until it is restarted. One that had heard nothing for 20 s registers as before.
So does one whose own registration is not the record just before the removal, since a restore has then undone its return.

**What failed first.** Changing only the command's message. Refusing the command was rejected: a site that has just died shows as online for some seconds, and scripts remove it then.

**The cost.** A running site that is removed by mistake needs a restart. Only revoking keeps a site out for good.

**Tests:** `test_a_running_site_that_is_removed_stays_out_until_it_is_restarted`, on real processes, which replaces a test of the message; and `test_a_site_registers_again_after_a_removal_that_is_not_of_its_last_registration`.

"""Who a member is: the certificate authority, certificates, and the folder that holds a member's keys."""

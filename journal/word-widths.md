# The bits of a sealed sum

Masked words do not compress, so each sum is sent in the bits that its bound needs.

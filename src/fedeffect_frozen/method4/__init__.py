"""Methods 1 to 4, as release 0.4.0 had them."""

"""What a network declares that its columns mean. Sites and studies are checked against it."""

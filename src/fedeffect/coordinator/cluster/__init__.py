"""What coordinators know of each other and of the sites, and how they pass it on."""

"""What is run by hand before a release."""

"""The promises, each held against a decoded record."""

"""Scripted disasters and outages under light traffic, for the promises beyond the first four."""

"""An audit of the promises that shares no code with the product."""

"""The kinds of fault. Each is a function that plays a `Scene`."""
